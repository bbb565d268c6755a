//! Apache Iceberg, in its format versions 1 to 3.

mod append;
mod avro;
mod commit;
mod manifests;
mod metadata;
mod schema;
mod target;
mod transform;
mod values;

pub use append::{Addition, NewDataFile, NextSnapshot};
pub use avro::limit_blocks;
pub use manifests::snapshot;
pub use metadata::{Metadata, Numbered};
pub use target::{Definition, Target};
pub use transform::Transform;
pub use values::bucket;
