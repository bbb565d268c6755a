//! Apache Iceberg, in its format versions 1 to 3.

mod avro;
mod manifests;
mod metadata;
mod schema;
mod values;

pub use manifests::snapshot;
pub use metadata::Metadata;
pub use values::bucket;
