//! Asks for every feature of a library that any crate of the workspace asks for.
//!
//! Cargo picks a library's features from the crates that are being built, so `cargo test -p planner` and
//! `cargo test -p operators` would each build their own Arrow. Every crate has this one as a dev-dependency, so all
//! tests share one build of each library, and the released binary is not affected.
//!
//! After a change of dependencies, `cargo hakari generate` rewrites the manifest. A stale one only costs time.
