use std::{collections::BTreeMap, sync::Arc};

use model::{
    FullName, NodeId, QueryId, Table, TableColumn, TableId, Type, Value, View,
    acl::Acl,
    files::{Access, DeclaredLocation, FileOptions, StoreSettings},
    logical::Query,
};

use crate::rights::{AclCommand, Need, Secured, UserCommand};

/// A statement whose names are resolved and whose expressions are typed.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "a session has one at a time")]
pub enum Statement {
    /// `columns` is what the client is told of each of the query's outputs. A numeric may be of the other kind there.
    Query {
        query: Query,
        columns: Vec<(String, Type)>,
    },
    /// A query that calls `nextval` or `setval`, in its step.
    Drawing {
        step: Box<Step>,
        query: Query,
        columns: Vec<(String, Type)>,
    },
    /// INSERT, UPDATE, DELETE or MERGE.
    Write(Box<Write>),
    /// The writes of a WITH, and last the statement that it belongs to. None sees what another has done.
    /// Each comes with the position of the one whose RETURNING is the `Logical::Input` of its first query.
    Chain(Vec<(Statement, Option<usize>)>),
    /// As an INSERT, with a query that reads `Logical::Input`. The client sends `columns`, in that order.
    /// The input has one more column for each of `draws`.
    Copy {
        table: Arc<Table>,
        columns: Vec<TableColumn>,
        options: CopyOptions,
        query: Query,
        draws: Vec<Draw>,
    },
    /// Whether the name is taken is left to the catalog. The table has no id yet. The query delivers its columns.
    CreateTable {
        table: Table,
        if_not_exists: bool,
        query: Option<Query>,
        on_commit: Option<OnCommit>,
        /// The DROP of the table whose name it takes. The query may read that table.
        replaced: Option<Box<Statement>>,
    },
    /// The names that it takes are left to the catalog. With IF EXISTS there may be no table.
    AlterTable(Option<Box<Alteration>>),
    /// Tables before and after a change of their comments or index hints.
    Annotate {
        tag: &'static str,
        tables: Vec<(Arc<Table>, Table)>,
    },
    /// A view before and after a change of its comments, or of a name in its text.
    AnnotateView {
        old: Arc<View>,
        new: Arc<View>,
    },
    CommentOnSchema {
        name: String,
        text: Option<String>,
    },
    CreateSchema {
        name: String,
        if_not_exists: bool,
        acl: Option<Arc<Acl>>,
    },
    /// All that goes: what was named and exists, and what depends on that.
    Drop {
        tag: &'static str,
        views: Vec<FullName>,
        tables: Vec<Arc<Table>>,
        dependents: Dependents,
        schemas: Vec<String>,
    },
    Truncate {
        tables: Vec<Arc<Table>>,
        /// Whether their sequences begin again.
        restarts: bool,
    },
    CreateView {
        view: Arc<View>,
        or_replace: bool,
    },
    RenameView {
        tag: &'static str,
        old: Arc<View>,
        new: Arc<View>,
        /// The views that read it by name, for lack of an id.
        readers: Vec<FullName>,
    },
    DrainNode {
        name: String,
        /// Tells apart the members that have this name.
        id: Option<NodeId>,
    },
    CancelQuery(QueryId),
    Derived(DerivedCommand),
    /// Unless it is dropped, it comes to name the snapshot of the transaction.
    Bookmark {
        name: String,
        is_dropped: bool,
    },
    /// No tables means all of them.
    Analyze {
        tables: Vec<Arc<Table>>,
    },
    /// Of a `Query`, a `Write`, or a `CreateTable` with a query.
    Explain {
        analyze: bool,
        statement: Box<Statement>,
    },
    Session(SessionCommand),
    /// Each sees what those before it have done.
    Steps {
        tag: &'static str,
        steps: Vec<Statement>,
    },
    User(UserCommand),
    /// A change of owners or grants. DROP OWNED first does `dropped`, which may take some of the objects.
    Acl {
        tag: &'static str,
        command: Box<AclCommand>,
        objects: Vec<Secured>,
        dropped: Option<Box<Statement>>,
    },
    Location(LocationCommand),
    Subscription(crate::SubscriptionCommand),
    ResourceGroup(crate::GroupCommand),
    /// COPY from files. It is the INSERT of their rows, under another name.
    Load(Box<Statement>),
    /// COPY to files. `columns` is as for a `Query`, but a literal without a type is `Unknown`, and `not_null` unless it is NULL.
    /// Whether the user may write there is left to the session.
    Export {
        query: Query,
        columns: Vec<TableColumn>,
        path: String,
        options: FileOptions,
    },
    Clone(Box<Cloning>),
    /// Erases the past states of the tables with these origins.
    Purge(Vec<TableId>),
}

/// CLONE, or UNDROP.
#[derive(Clone, Debug)]
pub struct Cloning {
    /// It may be the hidden table of a past state.
    pub source: Arc<Table>,
    /// It has no id yet. One that is brought back has its old origin.
    pub table: Table,
    /// The clone is of a time, and so not of whatever rows the source has at the commit.
    pub must_not_change: bool,
    /// These two come back with a dropped table. Each sequence has its old origin, and goes on from the count.
    pub sequences: Vec<(Table, model::Counter)>,
    pub partitions: Vec<Arc<View>>,
}

/// In `users`, None is everybody.
#[derive(Clone, Debug)]
pub enum LocationCommand {
    Create(DeclaredLocation),
    Alter { name: String, settings: StoreSettings },
    Drop { name: String, if_exists: bool },
    Grant { name: String, revokes: bool, accesses: Vec<Access>, users: Vec<Option<String>> },
}

/// What a commit does to a temporary table that does not preserve its rows.
#[derive(Clone, Copy, Debug)]
pub enum OnCommit {
    DeleteRows,
    Drop,
}

#[derive(Clone, Debug)]
pub struct Alteration {
    pub tag: &'static str,
    pub old: Arc<Table>,
    pub new: Table,
    pub rows: OldRows,
    pub dependents: Dependents,
}

/// What a DROP or an ALTER TABLE does to other objects than those that it names.
#[derive(Clone, Debug, Default)]
pub struct Dependents {
    /// These are dropped.
    pub views: Vec<FullName>,
    /// So are these, with the columns that own them.
    pub sequences: Vec<Arc<Table>>,
    /// By origin, before and after.
    pub tables: BTreeMap<TableId, (Arc<Table>, Table)>,
    /// The named sequences that take the place of serial columns' own. They have their ids.
    pub released: Vec<Table>,
    /// The partitions that change with their parent, as they become.
    pub partitions: Vec<Arc<View>>,
    /// If there is one, its bound is all that the parent gains.
    pub new_partition: Option<Arc<View>>,
}

impl Dependents {
    /// What becomes of the table.
    pub(crate) fn latest<'a>(&'a self, table: &'a Table) -> &'a Table {
        self.tables.get(&table.origin).map_or(table, |(_, new)| new)
    }

    pub(crate) fn altering(&mut self, table: Arc<Table>) -> &mut Table {
        &mut self.tables.entry(table.origin).or_insert_with(|| (table.clone(), Table::clone(&table))).1
    }
}

/// What an ALTER TABLE does with the rows that the table has.
#[derive(Clone, Debug)]
pub enum OldRows {
    Keep,
    /// The query has no rows. It fails if one of the table's breaks a new constraint.
    Validate(Query),
    /// They are written under a new id, as by an INSERT.
    Rewrite(Vec<Step>, Query),
}

#[derive(Clone, Debug)]
pub struct Write {
    pub tag: &'static str,
    pub table: Arc<Table>,
    pub steps: Vec<Step>,
    /// It delivers all of the table's columns, cast, checked and in order. NOT NULL is left to the writer.
    ///
    /// With three more columns, each row is a change, as `Sink::Write` takes it. One that only deletes has the old row's
    /// distribution key. No id comes twice.
    pub query: Query,
    pub keys: KeyUse,
    /// The name and the type of each column of RETURNING, and its place among the outputs of the last step.
    pub returning: Vec<((String, Type), usize)>,
    /// For a batch with ON CONFLICT. It then returns the position in the batch of each statement that has changed a row.
    pub rounds: Option<Rounds>,
    /// It fails with this if it changes more than one row.
    pub if_several_rows: Option<model::Error>,
}

/// A batch's rows are written in rounds, each of which sees those before it.
#[derive(Clone, Debug)]
pub struct Rounds {
    /// So many of the write's steps run only once. They give the row that each statement proposes, in order.
    pub proposing_steps: usize,
    pub apart: Apart,
    /// Each statement changes a row, and an update only copies values, which cannot fail. So of the statements with one key,
    /// only the first and the last leave a trace.
    pub overwrites: bool,
}

/// The statements of a batch that must be in different rounds, in their order.
#[derive(Clone, Debug, PartialEq)]
pub enum Apart {
    None,
    /// Those whose proposed rows are equal in these columns.
    ByKey(Vec<usize>),
    All,
}

/// What a write means for its table's unique keys.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KeyUse {
    /// Each new row has the keys of the row that it replaces.
    Keeps,
    Adds,
    /// It would have done something else had it seen the key, so a race for one is a failure to serialize.
    AddsIfAbsent,
    /// As that, and it has looked for each key that it adds. So it can only double one of a concurrent writer.
    AddsAbsent,
}

/// A part of a write whose rows pass through the coordinator, which alone draws from sequences and answers the client. It
/// takes the answer of `query`, adds a column for each of `draws`, and gives those rows to the next query as its
/// `Logical::Input`.
#[derive(Clone, Debug)]
pub struct Step {
    pub query: Query,
    pub draws: Vec<Draw>,
}

/// A column of bigints from a sequence.
#[derive(Clone, Debug)]
pub struct Draw {
    /// The table that has the sequence, unless it is the one that is written.
    pub owner: Option<Arc<Table>>,
    /// That of the column whose sequence it is.
    pub position: usize,
    /// For a `setval`, the columns of the input with the value, and with 1 if that counts as given out.
    pub sets: Option<[usize; 2]>,
    pub session: expression::LastValues,
    /// A boolean column of the input. Rows in which it is false get NULL, and use up no value.
    pub only_where: Option<usize>,
}

/// A statement that concerns the session alone. Names of settings are in lower case.
#[derive(Clone, Debug, PartialEq)]
pub enum SessionCommand {
    /// `local` is SET LOCAL. A list of values is joined with ", ".
    Set {
        name: String,
        value: String,
        local: bool,
    },
    /// `SELECT set_config(..)`, which is a SET that answers with the new value.
    SetConfig {
        name: String,
        value: String,
        local: bool,
    },
    /// No name means all settings. `SET name TO DEFAULT` also becomes this.
    Reset {
        name: Option<String>,
    },
    /// No name means all settings.
    Show {
        name: Option<String>,
    },
    Begin(TransactionModes),
    /// Begins a transaction that only creates and fills, but may be of any size. A restore is one.
    BeginStaged,
    SetTransaction(TransactionModes),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// This and `Execute` are for the frontend, which keeps the prepared statements.
    Prepare {
        name: String,
        types: Vec<Type>,
        text: String,
    },
    /// The arguments are SQL.
    Execute {
        name: String,
        arguments: Vec<String>,
    },
    /// No name means all prepared statements.
    Deallocate {
        name: Option<String>,
    },
    DiscardAll,
    DiscardTemporary,
    /// It does nothing, since there is no LISTEN. Pools send it when they take a connection back.
    Unlisten,
    /// Without `gives_rows`, it is MOVE.
    Fetch {
        name: String,
        motion: Motion,
        gives_rows: bool,
    },
    /// No name means all cursors.
    Close {
        name: Option<String>,
    },
}

/// Of a cursor.
#[derive(Clone, Debug, PartialEq)]
pub struct Declaration {
    pub name: String,
    /// Whether it outlives its transaction.
    pub with_hold: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Motion {
    Forward(u64),
    All,
    /// To the one row with this number, or this far ahead.
    Absolute(u64),
    Relative(u64),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct TransactionModes {
    pub isolation: Option<Isolation>,
    pub read_only: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Isolation {
    /// Also READ UNCOMMITTED, as in PostgreSQL.
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

/// How the rows of a COPY are written, with the format's defaults filled in.
#[derive(Clone, Debug, PartialEq)]
pub struct CopyOptions {
    pub format: CopyFormat,
    pub delimiter: u8,
    pub null: String,
    /// Whether the first line names the columns.
    pub header: bool,
    pub quote: u8,
    pub escape: u8,
    pub force_quote: ForceQuote,
    /// The columns in which the text for NULL means NULL even in quotes.
    pub force_null: Vec<String>,
    /// The columns in which it does not, even without.
    pub force_not_null: Vec<String>,
}

impl CopyOptions {
    /// PostgreSQL's defaults for the format.
    pub fn of(format: CopyFormat) -> Self {
        let (delimiter, null) = if format == CopyFormat::Csv { (b',', "") } else { (b'\t', "\\N") };
        Self {
            format,
            delimiter,
            null: null.into(),
            header: false,
            quote: b'"',
            escape: b'"',
            force_quote: ForceQuote::None,
            force_null: Vec::new(),
            force_not_null: Vec::new(),
        }
    }
}

/// One of `count` shares of a table, counted from one. Within a snapshot, they hold each of its rows once.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Part {
    pub number: usize,
    pub count: usize,
}

/// The columns whose values COPY TO puts in quotes even if they need none.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum ForceQuote {
    #[default]
    None,
    Columns(Vec<String>),
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyFormat {
    Text,
    Csv,
    Binary,
    /// Ours: the binary format, with a block of rows in each tuple.
    Columns,
}

impl CopyFormat {
    pub fn is_binary(self) -> bool {
        matches!(self, Self::Binary | Self::Columns)
    }
}

#[derive(Clone, Debug)]
pub struct Bound {
    pub statement: Statement,
    /// The types of `$1`, `$2` and so on.
    pub parameter_types: Vec<Type>,
    /// They must be checked each time that it runs.
    pub needs: Vec<Need>,
    /// For the commit to check. Each comes with the origin of the parent.
    pub partition_uses: Vec<(model::TableId, model::partitions::PartitionUse)>,
    /// Whether it reads a relation of `pg_catalog` or `information_schema`.
    pub reads_catalog: bool,
    pub premises: Premises,
}

/// What a statement reads, and its transaction may have to find unchanged at the commit.
#[derive(Clone, Debug, Default)]
pub struct Premises {
    /// Also those that it reads through views and functions.
    pub tables: Vec<model::TableId>,
    /// The views and functions that have been written out in it, and the functions that would have been if they existed.
    pub views: Vec<FullName>,
    /// Those of the search path that do not exist.
    pub absent_schemas: Vec<String>,
    /// Whether it asks the catalog about definitions, which may be any.
    pub reads_definitions: bool,
    /// Whether it depends on which names exist, as with IF EXISTS, or a table that is not in the first schema of the path.
    pub rests_on_names: bool,
    /// Whether it reads files or a view in `shardline`, whose changes no commit could notice.
    pub reads_unversioned: bool,
    /// Whether it has a FOR UPDATE or a FOR SHARE.
    pub locks_rows: bool,
}

impl Premises {
    pub fn add(
        &mut self,
        Self { tables, views, absent_schemas, reads_definitions, rests_on_names, reads_unversioned, locks_rows }: Self,
    ) {
        self.tables.extend(tables);
        self.views.extend(views);
        self.absent_schemas.extend(absent_schemas);
        self.reads_definitions |= reads_definitions;
        self.rests_on_names |= rests_on_names;
        self.reads_unversioned |= reads_unversioned;
        self.locks_rows |= locks_rows;
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Parameters<'a> {
    /// To describe a statement: the types that the client left open are inferred. The result must not be run.
    Declared(&'a [Option<Type>]),
    Values(&'a [(Value, Type)]),
    /// To run two or more statements as one, of which each `Parsed::may_join` the first. The result has the effect of all
    /// in their order, or fails. It may fail although none of them would.
    Batch(&'a [Call]),
}

/// A statement, with the values of its parameters.
pub type Call = (crate::Parsed, Vec<(Value, Type)>);

impl Parameters<'_> {
    pub const NONE: Self = Self::Values(&[]);
}

#[derive(Clone, Debug)]
pub enum DerivedCommand {
    Create(Box<NewDerived>),
    Refresh(String),
    Rebuild(String),
    Drop { name: String, if_exists: bool },
    Pause(bool),
}

/// Columns go by their positions among the query's outputs. What is not said is for the planner to choose.
#[derive(Clone, Debug)]
pub struct NewDerived {
    pub name: String,
    pub query: Query,
    pub distribution: Option<model::Distribution>,
    pub order: Vec<usize>,
    /// The whole statement, in the form in which views are stored. A later build makes the table again from this.
    pub recipe: Arc<View>,
}
