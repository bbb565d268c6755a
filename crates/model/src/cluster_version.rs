//! What all nodes of a cluster are known to understand.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Distribution, Error, Result, SqlState, Table, TableColumn, Type, View};

/// The newest set of formats and meanings that every member's build has. The catalog keeps it, and it never falls.
///
/// A node may store or send something only once the cluster has reached the version that its `since` names. So no
/// member meets what it cannot read. `compatibility/README.md` says when to add a version.
///
/// It is a number and not an enum, so that a build can read the version of a cluster that it is too old for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    /// That of a cluster which has recorded none: catalog format 12 and segment format 3.
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);
    pub const V6: Self = Self(6);
    pub const V7: Self = Self(7);
    pub const V8: Self = Self(8);
    pub const V9: Self = Self(9);
    pub const V10: Self = Self(10);
    /// The last that this build has.
    pub const NEWEST: Self = Self::V10;

    /// The first version that has all of these.
    pub fn of_all(versions: impl IntoIterator<Item = Self>) -> Self {
        versions.into_iter().max().unwrap_or_default()
    }

    /// Refuses a statement's `feature` in a cluster of this version, if that is before `needed`.
    pub fn require(self, needed: Self, feature: &str) -> Result<()> {
        if self >= needed {
            return Ok(());
        }
        let message = format!("{feature} needs cluster version {needed}");
        Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint("Upgrade all nodes first."))
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::V1
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Type {
    /// The first cluster version in which a table or a view may have a column of this type.
    pub fn since(self) -> ClusterVersion {
        match self {
            Self::Boolean
            | Self::SmallInt
            | Self::Integer
            | Self::BigInt
            | Self::Numeric(_)
            | Self::Real
            | Self::Double
            | Self::Text
            | Self::Varchar(_)
            | Self::Bytea
            | Self::Date
            | Self::Timestamp
            | Self::TimestampTz
            | Self::Interval
            | Self::Uuid
            | Self::Unknown
            | Self::LongNumeric => ClusterVersion::V1,
            Self::Rounded(..) | Self::Time | Self::Char(_) | Self::Bpchar => ClusterVersion::V2,
            Self::Enum(_) => ClusterVersion::V3,
            Self::Array(_) | Self::Json | Self::Jsonb | Self::Oid | Self::Name | Self::Letter | Self::Reg(_) => {
                ClusterVersion::V3
            }
        }
    }
}

impl TableColumn {
    pub fn since(&self) -> ClusterVersion {
        self.ty.since()
    }
}

impl Table {
    pub fn since(&self) -> ClusterVersion {
        let distribution = match self.distribution {
            Distribution::Hashed(_) | Distribution::Replicated => ClusterVersion::V1,
        };
        ClusterVersion::of_all(self.columns.iter().map(TableColumn::since))
            .max(distribution)
            .max(self.properties.since())
    }
}

impl View {
    pub fn since(&self) -> ClusterVersion {
        let of_id = self.id.map(|_| ClusterVersion::V7);
        ClusterVersion::of_all(self.columns.iter().map(TableColumn::since).chain(of_id)).max(self.properties.since())
    }
}
