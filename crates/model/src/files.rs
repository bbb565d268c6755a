//! Files outside the cluster: where nodes may reach them, and what a statement reads or writes there.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use crate::{
    Assignment, Column, Error, Expr, NodeId, Result, SqlState, TableColumn, TableStats,
    lake::{LakeHead, LakeTable},
};

/// Names in lower case, with their values as they were written. The crate `files` knows what they mean.
pub type FileOptions = BTreeMap<String, String>;

/// A folder that an admin has opened to the nodes, with all below it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeclaredLocation {
    pub name: String,
    /// An absolute path or `s3://bucket/prefix`, with no `/` at its end.
    pub url: String,
    pub settings: StoreSettings,
    pub grants: Vec<Grant>,
}

/// How S3 and an Iceberg catalog are reached. It holds credentials, so it is never shown.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreSettings(pub BTreeMap<String, String>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// A user's id, or None for everybody.
    pub user: Option<u64>,
    pub access: Access,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Access {
    Read,
    Write,
}

impl DeclaredLocation {
    pub fn new(name: String, url: &str, settings: StoreSettings) -> Result<Self> {
        let url = url.strip_suffix('/').unwrap_or(url);
        let is_bucket = |name: &str| name.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_".contains(&it));
        let in_s3 = url.strip_prefix("s3://").filter(|rest| rest.split('/').next().is_some_and(is_bucket));
        if !in_s3.or(url.strip_prefix('/')).is_some_and(is_plain_path) || url.len() > StoreSettings::MOST_BYTES {
            return Err(invalid("the URL of a location must be s3://bucket/prefix, or the absolute path of a folder"));
        }
        let location = Self { name, url: url.into(), settings, grants: Vec::new() };
        location.check_settings().map(|()| location)
    }

    /// No error quotes a setting, since a credential may have been written in its place.
    pub fn check_settings(&self) -> Result<()> {
        let StoreSettings(settings) = &self.settings;
        let is_host = |host: &str| host.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_:[]".contains(&it));
        let is_endpoint = |url: &String| {
            let host = url.strip_prefix("https://").or(url.strip_prefix("http://"));
            host.is_some_and(|host| !host.is_empty() && is_host(host.strip_suffix('/').unwrap_or(host)))
        };
        let is_address = |url: &String| {
            let host_bytes = url.match_indices('/').nth(2).map_or(url.len(), |it| it.0);
            is_endpoint(&url[..host_bytes].into()) && !url.contains(['?', '#'])
        };
        let (has, names) =
            (|name| settings.contains_key(name), [&StoreSettings::NAMES[..], &StoreSettings::OF_CATALOG].concat());
        Err(invalid(
            if !self.is_in_s3() && !settings.keys().all(|name| StoreSettings::OF_CATALOG.contains(&name.as_str())) {
                "only a location in S3 has settings, but for those of a catalog".into()
            } else if !settings.keys().all(|name| names.contains(&name.as_str())) {
                format!("the settings of a location are {}", names.join(", "))
            } else if !has("catalog") && StoreSettings::OF_CATALOG.into_iter().any(has) {
                "the settings of a catalog need its address, which is called catalog".into()
            } else if !["catalog", "oauth_endpoint"].into_iter().filter_map(|name| settings.get(name)).all(is_address) {
                "a catalog's address must be https://host or http://host, with an optional port and path".into()
            } else if settings.values().map(String::len).sum::<usize>() > StoreSettings::MOST_BYTES {
                format!("the settings of a location may take {} bytes", StoreSettings::MOST_BYTES)
            } else if !settings.values().all(|value| value.bytes().all(|it| it.is_ascii_graphic())) {
                "the settings of a location must be ASCII, without spaces".into()
            } else if !settings.get("endpoint").is_none_or(is_endpoint) {
                "an endpoint must be https://host or http://host, with an optional port".into()
            } else if !settings.get("region").is_none_or(|it| is_host(it) && !it.contains(':')) {
                "a region is a name such as eu-west-1".into()
            } else if has("access_key_id") != has("secret_access_key") || has("session_token") && !has("access_key_id")
            {
                "access_key_id and secret_access_key must be given together".into()
            } else {
                return Ok(());
            },
        ))
    }

    pub fn is_in_s3(&self) -> bool {
        self.url.starts_with("s3://")
    }

    /// The rest of `path`, if it lies in this location. It is empty for the location itself.
    pub fn below<'a>(&self, path: &'a str) -> Option<&'a str> {
        match path.strip_suffix('/').unwrap_or(path).strip_prefix(&self.url)? {
            "" => Some(""),
            rest => rest.strip_prefix('/').filter(|rest| is_plain_path(rest)),
        }
    }

    pub fn has_catalog(&self) -> bool {
        self.settings.get("catalog").is_some()
    }

    /// The name of a table, if the path is `catalog://location/table` with this location's name.
    pub fn table_in_catalog<'a>(&self, path: &'a str) -> Option<&'a str> {
        let name = path.strip_prefix(CATALOG_SCHEME)?.strip_prefix(&self.name)?.strip_prefix('/')?;
        (self.has_catalog() && is_plain_path(name) && !name.contains('/')).then_some(name)
    }

    pub fn holds(&self, path: &str) -> bool {
        self.below(path).or(self.table_in_catalog(path)).is_some()
    }

    pub fn allows(&self, actor: &crate::role::Actor, access: Access) -> bool {
        self.grants
            .iter()
            .any(|grant| grant.access == access && grant.user.is_none_or(|id| actor.inherited.contains(&id)))
    }
}

/// How the path of a table in a location's catalog begins.
pub const CATALOG_SCHEME: &str = "catalog://";

/// Whether each of its parts is one step down.
fn is_plain_path(path: &str) -> bool {
    path.split('/').all(|part| !matches!(part, "" | "." | "..")) && !path.contains(char::is_control)
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

impl StoreSettings {
    const NAMES: [&str; 5] = ["endpoint", "region", "access_key_id", "secret_access_key", "session_token"];

    /// These came with `ClusterVersion::V8`.
    const OF_CATALOG: [&str; 8] = [
        "catalog",
        "namespace",
        "warehouse",
        "catalog_prefix",
        "catalog_token",
        "catalog_credential",
        "oauth_endpoint",
        "oauth_scope",
    ];

    /// Every node keeps all locations in memory. A session token may take two kilobytes.
    const MOST_BYTES: usize = 4096;

    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }
}

impl fmt::Debug for StoreSettings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("***")
    }
}

impl Access {
    pub const ALL: [Self; 2] = [Self::Read, Self::Write];

    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
        }
    }
}

/// The files that a statement names.
#[derive(Clone, Debug, PartialEq)]
pub struct FileRequest {
    /// Files, folders and patterns, all in one location.
    pub paths: Vec<String>,
    pub options: FileOptions,
    /// None if the files are to decide.
    pub shape: Option<Shape>,
}

/// The columns that files are read as.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub columns: Vec<TableColumn>,
    /// The positions of those that have a default or a sequence.
    pub defaulted: Vec<usize>,
    /// Those that come from a folder such as `month=3`, unless a file has them itself. So a filter on them can rule a
    /// file out by its header or footer.
    pub from_folders: Vec<usize>,
    pub others: OtherColumns,
}

/// What a column of a file means if it is not among those of the `Shape`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OtherColumns {
    /// The statement has listed those that it wants.
    Ignored,
    /// An error: a load into this table would lose it.
    NotInTable(String),
    /// An error: the columns were taken from a few of the files, which lack it.
    Unforeseen,
    /// It has been dropped: the files are those of a table, whose log says which column is which and which rows count.
    /// It came with `ClusterVersion::V8`.
    OfTable(std::sync::Arc<LakeTable>),
}

/// What a `FileRequest` has come to, for the binder and the planner.
#[derive(Debug)]
pub struct FoundFiles {
    /// What EXPLAIN calls them.
    pub name: String,
    pub set: std::sync::Arc<FileSet>,
    /// From a few of the files.
    pub stats: TableStats,
    /// Only for a table of Iceberg or Delta Lake.
    pub table: Option<(Option<LakeHead>, Prune)>,
}

/// Gives the files that a scan of these columns with these conditions must read, and their statistics. It does no I/O.
pub type Prune = fn(&FoundFiles, &[(usize, Column)], &[Expr]) -> FoundFiles;

impl PartialEq for FoundFiles {
    fn eq(&self, other: &Self) -> bool {
        self.set == other.set
    }
}

/// The files of a scan, with their versions. They are fixed when the statement is bound, so every attempt reads the
/// same rows or fails.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSet {
    /// The name of a `DeclaredLocation`. Each node finds the credentials in its own catalog.
    pub location: String,
    pub files: Vec<ListedFile>,
    pub options: FileOptions,
    pub shape: Shape,
    /// The columns for which the sampled files have nothing. Of the defaulted ones, no file may have these, and all must
    /// have the others. Where the files gave the types, no file may have values of another type for these.
    pub left_out: Vec<usize>,
    /// Moves the splits along the nodes, so that small sets do not all land on the first.
    pub rotation: u16,
    pub estimated_rows: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedFile {
    /// Below the location.
    pub path: String,
    /// How many bytes at the end of `path` are below the folder that the statement named.
    pub below_bytes: u32,
    pub bytes: u64,
    /// It changes when the file does. It is empty for a table's file, which never changes.
    pub tag: String,
    /// The number of splits that it is divided into.
    pub splits: u32,
}

impl FileSet {
    pub fn table(&self) -> Option<&LakeTable> {
        if let OtherColumns::OfTable(table) = &self.shape.others { Some(table) } else { None }
    }

    /// The splits are numbered through all files in order. This gives the node of each.
    pub fn readers(&self, assignment: &Assignment) -> impl ExactSizeIterator<Item = NodeId> {
        let (owners, first) = (assignment.owners(), usize::from(self.rotation));
        let splits: usize = self.files.iter().map(|file| file.splits as usize).sum();
        (first..first + splits).map(move |split| owners[split % owners.len()])
    }
}

/// Where `COPY .. TO` writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Export {
    /// As in `FileSet`.
    pub location: String,
    /// As the statement gives it.
    pub path: String,
    pub is_one_file: bool,
    pub options: FileOptions,
    pub columns: Vec<TableColumn>,
    /// Random. It is in the hidden names that files have until the export ends.
    pub id: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_in_a_location_only_if_it_leads_straight_down() {
        let location = DeclaredLocation::new("lake".into(), "s3://lake/in/", StoreSettings::default()).unwrap();
        for (path, below) in [("s3://lake/in", ""), ("s3://lake/in/", ""), ("s3://lake/in/a/*.csv", "a/*.csv")] {
            assert_eq!(location.below(path), Some(below));
        }
        for path in ["s3://lake/inner", "s3://lake/in/../out", "s3://lake/in//a", "s3://lake/in/./a", "s3://lake"] {
            assert_eq!(location.below(path), None, "{path}");
        }
        for url in ["/", "data", "/data/../etc", "s3://", "s3://a@b/c", "http://lake/in"] {
            assert!(DeclaredLocation::new("lake".into(), url, StoreSettings::default()).is_err(), "{url}");
        }
    }
}
