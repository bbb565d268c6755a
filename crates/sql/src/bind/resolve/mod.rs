//! What names mean, and what using them takes. It knows no expression and builds no plan.

mod columns;
mod enums;
mod foreign_keys;
mod functions;
mod partition_bounds;
mod partitions;
mod past;
mod policies;
mod relations;
mod rights;
mod sequences;
mod temporary;

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    sync::Arc,
};

pub use columns::{check_unique, no_such_column, position};
pub use enums::with_labels;
use expression::{Environment, KnownEnums};
pub use foreign_keys::{action_text, referenced_by};
use model::{FullName, TableId, View, ViewSource, partitions::PartitionUse};
pub use partition_bounds::{NULL, any_of, bound_text, condition, first_values, quick_condition, scheme_of};
pub use partitions::{Partition, partition_query, positions_in_parent};
pub use past::Then;
pub use policies::{as_table, hides_as_much, is_changed, policies_for};
pub use relations::{Named, cannot_change, only_of_parent, permission_denied};
pub use rights::may_use;
pub use sequences::Found;

use super::{fail, refuse};
use crate::{Schema, parse::ListedSource, rights::Need};

pub struct Resolver<'a> {
    schema: &'a dyn Schema,
    database: String,
    search_path: Vec<String>,
    /// Shared with the statement's `Environment`.
    enums: KnownEnums,
    /// The views that are being expanded, outermost first. The last says what names mean.
    pub open_views: Vec<Arc<View>>,
    /// Whether one of the catalog's views is being written out, in which a name means nothing of a user's.
    pub is_in_catalog_view: bool,
    /// The view whose definition this is, and what its own text has named so far.
    pub defined_view: Option<(FullName, Vec<ViewSource>)>,
    /// What its definition says that names in that text mean.
    pub listed_sources: Vec<ListedSource>,
    /// Those of the columns that the statement defines. They hide others of their names, but cannot be drawn from yet.
    pub new_sequences: Vec<FullName>,
    /// The text is our own, and moves rows for a change of a definition. It must find all of them, whatever policies hide.
    pub moves_rows: bool,
    pub needs: RefCell<Vec<Need>>,
    pub partition_uses: RefCell<Vec<(TableId, PartitionUse)>>,
    pub has_found_partitioned: Cell<bool>,
    /// As in `Premises`.
    pub rests_on_names: Cell<bool>,
    /// The stored names under which a function was looked for in vain.
    pub missed_functions: RefCell<std::collections::BTreeSet<FullName>>,
    /// For each name that the statement's own text has called: whether a user's function has it.
    function_names: RefCell<HashMap<String, bool>>,
}

impl<'a> Resolver<'a> {
    pub fn new(schema: &'a dyn Schema, environment: &Environment) -> Self {
        Self {
            schema,
            database: environment.database.clone(),
            search_path: environment.search_path.clone(),
            enums: environment.enums.clone(),
            open_views: Vec::new(),
            is_in_catalog_view: false,
            defined_view: None,
            listed_sources: Vec::new(),
            new_sequences: Vec::new(),
            moves_rows: false,
            needs: RefCell::default(),
            partition_uses: RefCell::default(),
            has_found_partitioned: false.into(),
            rests_on_names: false.into(),
            missed_functions: RefCell::default(),
            function_names: RefCell::default(),
        }
    }
}
