//! Text to syntax. Queries, expressions and types are read by `sqlparser`. The statements around them are read
//! here, because it lacks ours, and accepts many dialects' clauses that we would have to find and refuse one by one.

mod alter;
mod annotations;
mod batches;
mod chain;
mod copy;
mod cursors;
mod depth;
mod derived;
mod dialect;
mod enums;
mod escapes;
mod exclusion;
mod files;
mod functions;
mod grants;
mod history;
mod insert;
mod keys;
mod materialized;
mod merge;
mod modify;
mod names;
mod new_words;
mod offsets;
mod partitions;
mod policies;
mod prepared;
mod reader;
mod resource_groups;
mod select_into;
mod sequences;
mod session;
mod signals;
mod split;
mod statements;
mod subscriptions;
mod table;
mod tokens;
mod types;
mod users;
mod view;
mod word_order;

use std::sync::Arc;

pub use alter::{Action, ColumnChange};
pub use annotations::{Commented, IndexDefinition};
pub use chain::{Chain, Link};
pub use derived::DerivedSyntax;
pub use dialect::{BETWEEN_SYMMETRIC, NOT_BETWEEN_SYMMETRIC};
pub use enums::TypeCommand;
pub use exclusion::split_exclusion;
pub use functions::{FunctionCommand, FunctionDefinition, FunctionName, FunctionResult, stored_name};
pub use grants::Targets;
pub use history::HistoryCommand;
pub use insert::{Arbiter, Insert, OnConflict};
use itertools::Itertools;
pub use keys::{ForeignKeyDefinition, KeyDefinition, Referencing};
pub use materialized::MaterializedDefinition;
pub use merge::{Merge, MergeAction};
use model::{Error, FullName, NodeId, Result, Right, files::FileOptions, partitions::PartitionStrategy};
pub use modify::{Assignments, Modify};
pub use names::{names_in_list, quote_name, relation_name};
pub use offsets::respelled;
pub use partitions::{PartitionCommand, partition_of};
pub use policies::{PolicyCommand, PolicyDefinition};
pub use prepared::{PreparedAt, is_untyped};
pub use reader::{MAX_NAME_BYTES, Name, ends_in_collate, expr_in, identifier};
pub use resource_groups::GroupCommand;
pub use sequences::{SequenceAction, SequenceCommand, SequenceDefinition, SequenceOptions};
pub use signals::Signal;
pub use split::{controls_transaction, has_begin, memory_needed, names_after_only};
use sqlparser::ast;
pub use subscriptions::{ConnectionString, NewSubscription, SubscriptionCommand, SubscriptionVerb};
pub use table::{CheckDefinition, ColumnDefinition, Constraint, Element, Existing, Including, Lifetime};
pub use tokens::asks_for_role;
pub use types::{declared_type, sql_type, type_name, type_named};
pub use view::{ListedSource, ViewDefinition};

use crate::{
    CopyOptions, Declaration, LocationCommand, Part, SessionCommand,
    limits::{MAX_TEXT_BYTES, on_large_stack, too_complex},
    rights::{AclCommand, RoleName, UserCommand},
};

/// Splits `text` into its statements, of which there may be none.
pub fn parse(text: &str) -> Result<Vec<Parsed>> {
    if text.len() > MAX_TEXT_BYTES {
        return Err(too_complex(format!("Its text is longer than {MAX_TEXT_BYTES} bytes."))
            .with_hint("Load many rows with COPY."));
    }
    if text.contains('\0') {
        return Err(model::Error::new(model::SqlState::INVALID_ENCODING, "a statement cannot hold a zero byte"));
    }
    without_panics(|| {
        let statements = split::split(text).into_iter();
        statements.map(|text| Ok(Parsed::new(text.whole, signals::with_signals(statements::read(&text)?)))).collect()
    })
}

/// The statements of `text`, each as it was written.
pub fn statements_in(text: &str) -> impl Iterator<Item = &str> {
    split::split(text).into_iter().map(|statement| statement.whole)
}

/// The places of the columns that have a default or a sequence, in a definition from `shardline.definitions`.
pub fn defaulted_columns(definition: &str) -> Result<Vec<usize>> {
    let create = statements_in(definition).next().filter(|first| first.starts_with("CREATE TABLE")).unwrap_or_default();
    // A default that draws from the table's own sequence is set once that exists.
    let mut set_later = Vec::new();
    for statement in statements_in(definition).filter(|it| it.contains("SET DEFAULT")) {
        if let Some(Syntax::AlterTable { actions, .. }) = parse(statement)?.first().map(Parsed::syntax)
            && let [Action::AlterColumn { name, change: ColumnChange::Default(Some(_)) }] = &actions[..]
        {
            set_later.push(name.clone());
        }
    }
    let is_defaulted = |element: &Element| matches!(element, Element::Column(it) if it.default.is_some() || it.sequence.is_some() || set_later.contains(&it.column.name));
    Ok(match parse(create)?.first().map(Parsed::syntax) {
        Some(Syntax::CreateTable { contents: Contents::Columns(elements), .. }) => {
            elements.iter().positions(is_defaulted).collect()
        }
        _ => Vec::new(),
    })
}

/// A bug in the parser fails one statement, and not its connection. Parsing changes nothing that could be left half done.
fn without_panics<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| on_large_stack(work))).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(Error::internal(format!("the parser panicked: {}", text.unwrap_or("no message"))))
    })
}

/// One statement whose names are not yet resolved. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Parsed(Arc<(String, Syntax)>, Option<PreparedAt>);

impl Parsed {
    fn new(text: &str, syntax: Syntax) -> Self {
        let shown = match &syntax {
            Syntax::User(command) => command.without_password(),
            Syntax::Location(command) => command.without_settings(),
            Syntax::Subscription(command) => command.without_connection(),
            _ => None,
        };
        Self(Arc::new((shown.unwrap_or_else(|| text.into()), syntax)), None)
    }

    /// A statement that no text stands for.
    pub fn replicating(changes: crate::ReplicatedChanges) -> Self {
        Self::new(&format!("apply changes to {}", changes.table), Syntax::Replicate(Box::new(changes)))
    }

    /// Its name, if it cannot be part of a larger transaction.
    pub fn commits_by_itself(&self) -> Option<&'static str> {
        let Syntax::Subscription(command) = self.syntax() else { return None };
        command.commits_by_itself().then(|| command.tag())
    }

    /// Has its quoted times read as of its preparation. Definitions and COPY read theirs when they run, as in PostgreSQL.
    pub fn prepared(self, at: PreparedAt) -> Self {
        let is_analyzed = matches!(
            self.0.1,
            Syntax::Query(_)
                | Syntax::Insert(_)
                | Syntax::Modify(_)
                | Syntax::Merge(_)
                | Syntax::Chain(_)
                | Syntax::Declare { .. }
                | Syntax::Explain { .. }
                | Syntax::CreateTable { contents: Contents::Query { .. }, .. }
        );
        Self(self.0, is_analyzed.then_some(at))
    }

    pub(crate) fn prepared_at(&self) -> Option<PreparedAt> {
        self.1
    }

    /// The statement as the client wrote it, but for a password.
    pub fn text(&self) -> &str {
        &self.0.0
    }

    /// The statement, if it concerns the session alone and so needs no snapshot to be bound.
    pub fn session_command(&self) -> Option<&SessionCommand> {
        match self.syntax() {
            Syntax::Session(command) => Some(command),
            _ => None,
        }
    }

    /// The share of its table's shards that a COPY TO is to read.
    pub fn part(&self) -> Option<Part> {
        if let Syntax::CopyTo { part, .. } = self.0.1 { part } else { None }
    }

    /// The options of a COPY TO. It is bound and run as its query, and differs only in how the rows are sent.
    pub fn copy_to(&self) -> Option<&CopyOptions> {
        match &self.0.1 {
            Syntax::CopyTo { options, .. } => Some(options),
            _ => None,
        }
    }

    /// The cursor of a DECLARE, which is also bound and run as its query.
    pub fn declares(&self) -> Option<&Declaration> {
        match &self.0.1 {
            Syntax::Declare { cursor, .. } => Some(cursor),
            _ => None,
        }
    }

    /// The columns of its answer that hold the process ids of sessions which are to get a signal.
    pub fn signals(&self) -> &[(usize, Signal)] {
        if let Syntax::Signal { calls, .. } = &self.0.1 { calls } else { &[] }
    }

    /// What its client is to be told if it succeeds, after the severity.
    pub fn notice(&self) -> Option<(&'static str, &'static str)> {
        let unchecked = |constraints: &[Constraint]| {
            let expects_checks =
                constraints.iter().any(|it| matches!(it, Constraint::Foreign(key) if key.expects_checks));
            expects_checks.then_some(("WARNING", "foreign keys are not enforced: no row is checked against this one"))
        };
        match self.syntax() {
            Syntax::CreateIndex(index) if index.unique.is_none() => {
                Some(("NOTICE", "no index is built: it is recorded as a hint"))
            }
            Syntax::Policy(_, PolicyCommand::Create(policy)) if policy.has_subquery() => {
                Some(("WARNING", "a policy cannot have a subquery: every statement that this one governs will fail"))
            }
            Syntax::CreateTable { contents: Contents::Columns(elements), .. } => {
                elements.iter().find_map(|it| match it {
                    Element::Column(column) => unchecked(&column.constraints),
                    Element::Constraint(constraint) => unchecked(std::slice::from_ref(constraint)),
                    Element::Like(..) => None,
                })
            }
            Syntax::AlterTable { actions, .. } => actions.iter().find_map(|action| match action {
                Action::AddColumn { definition, .. } => unchecked(&definition.constraints),
                Action::AddConstraint(constraint) => unchecked(std::slice::from_ref(constraint)),
                _ => None,
            }),
            _ => None,
        }
    }

    /// The referenced table, if the statement only adds a foreign key, and names that table with its schema.
    pub fn referenced_table(&self) -> Option<FullName> {
        let Syntax::AlterTable { actions, .. } = self.syntax() else { return None };
        let [Action::AddConstraint(Constraint::Foreign(key))] = &actions[..] else { return None };
        Some(FullName::new(key.table.schema.as_ref()?, &key.table.name))
    }

    /// Whether it is an INSERT with ON CONFLICT, or a TRUNCATE. By itself, neither fails because of other writers.
    pub fn may_run_again(&self) -> bool {
        matches!(self.syntax(), Syntax::Insert(insert) if insert.on_conflict.is_some())
            || matches!(self.syntax(), Syntax::Truncate { .. })
    }

    /// PostgreSQL's name for it, if it is a write that may have RETURNING.
    pub fn write_tag(&self) -> Option<&'static str> {
        match if let Syntax::Chain(chain) = self.syntax() { &chain.last } else { self.syntax() } {
            Syntax::Insert(_) => Some("INSERT"),
            Syntax::Modify(modify) => Some(modify.tag()),
            _ => None,
        }
    }

    /// Whether it is a query and nothing more.
    pub fn is_query(&self) -> bool {
        matches!(self.syntax(), Syntax::Query(_))
    }

    /// As `is_query`, without a COPY, a cursor or a signal around it.
    pub(crate) fn is_plain_query(&self) -> bool {
        matches!(self.0.1, Syntax::Query(_))
    }

    /// The query that it is, or whose rows it would store or explain.
    pub fn query(&self) -> Option<&ast::Query> {
        let syntax = match self.syntax() {
            Syntax::Explain { statement, .. } => statement,
            other => other,
        };
        match syntax {
            Syntax::Insert(insert) if let Source::Query(query) = &insert.source => Some(query),
            Syntax::Query(query)
            | Syntax::CreateTable { contents: Contents::Query { query, .. }, .. }
            | Syntax::CreateView(ViewDefinition { query, .. }) => Some(query),
            _ => None,
        }
    }

    /// Whether running it changes tables, views or statistics.
    pub fn writes(&self) -> bool {
        let syntax = match self.syntax() {
            Syntax::Explain { analyze: true, statement } => statement,
            other => other,
        };
        !matches!(
            syntax,
            Syntax::Query(_)
                | Syntax::CopyToFiles { .. }
                | Syntax::Explain { .. }
                | Syntax::Session(_)
                | Syntax::ReadLock(_)
                | Syntax::CreateExtension
                | Syntax::CancelQuery(_)
        )
    }

    /// Its kind in `shardline.audit`, which has all writes but those of rows.
    pub fn audited_as(&self) -> Option<&'static str> {
        match if let Syntax::Explain { statement, .. } = self.syntax() { statement } else { self.syntax() } {
            _ if !self.writes() => None,
            Syntax::Chain(chain) => {
                matches!(&chain.last, Syntax::CreateTable { lifetime, .. } if !lifetime.is_temporary)
                    .then_some("definition")
            }
            Syntax::Query(_) | Syntax::Insert(_) | Syntax::Merge(_) | Syntax::Modify(_) | Syntax::Replicate(_) => None,
            Syntax::Copy { .. } | Syntax::CopyFromFiles { .. } | Syntax::Refresh { .. } | Syntax::Analyze(_) => None,
            Syntax::User(_) | Syntax::Acl { .. } | Syntax::Policy(..) | Syntax::Location(_) => Some("rights"),
            _ => Some("definition"),
        }
    }

    /// The least that its role must have in the whole cluster. `Bound::needs` says what it takes on single objects.
    pub fn right(&self) -> Right {
        match if let Syntax::Explain { statement, .. } = self.syntax() { statement } else { self.syntax() } {
            Syntax::Derived(_) => Right::Admin,
            Syntax::DrainNode(..) | Syntax::Location(_) => Right::Admin,
            Syntax::ResourceGroup(_) | Syntax::Subscription(_) => Right::Admin,
            Syntax::Bookmark { .. } => Right::Write,
            _ => Right::None,
        }
    }

    pub(crate) fn syntax(&self) -> &Syntax {
        match &self.0.1 {
            Syntax::CopyTo { query, .. } | Syntax::Declare { query, .. } | Syntax::Signal { query, .. } => query,
            other => other,
        }
    }
}

#[derive(Debug)]
pub enum Syntax {
    Query(Box<ast::Query>),
    Insert(Box<Insert>),
    Merge(Box<Merge>),
    Sequence(Box<SequenceCommand>),
    Type(Box<TypeCommand>),
    CreateExtension,
    Modify(Box<Modify>),
    Copy { table: Name, columns: Option<Vec<String>>, options: CopyOptions },
    CopyTo { query: Box<Syntax>, options: CopyOptions, part: Option<Part> },
    CopyFromFiles { table: Name, columns: Option<Vec<String>>, paths: Vec<String>, options: FileOptions },
    CopyToFiles { query: Box<Syntax>, path: String, options: FileOptions },
    Declare { query: Box<Syntax>, cursor: Declaration },
    Signal { query: Box<Syntax>, calls: Vec<(usize, Signal)> },
    CreateTable { name: Name, existing: Existing, contents: Contents, layout: Layout, lifetime: Lifetime },
    CreateView(ViewDefinition),
    CreateMaterialized(Box<MaterializedDefinition>),
    Refresh { name: Name, with_data: bool },
    AlterMaterialized(Box<Syntax>),
    Drop { kind: RelationKind, names: Vec<Name>, if_exists: bool, cascade: bool },
    AlterTable { only_view: bool, name: Name, if_exists: bool, actions: Vec<Action> },
    CreateSchema { name: String, if_not_exists: bool, owner: Option<RoleName> },
    DropSchema { names: Vec<String>, if_exists: bool, cascade: bool },
    CreateIndex(IndexDefinition),
    DropIndex { names: Vec<Name>, if_exists: bool, cascade: bool },
    Comment { on: Commented, text: Option<String> },
    Truncate { names: Vec<Name>, restarts: bool, referencing: Referencing },
    Partition(Box<PartitionCommand>),
    DrainNode(String, Option<NodeId>),
    CancelQuery(Box<ast::Expr>),
    Bookmark { name: String, is_dropped: bool, is_lenient: bool },
    Analyze(Vec<Name>),
    Policy(Name, PolicyCommand),
    ReadLock(Vec<Name>),
    Derived(DerivedSyntax),
    Explain { analyze: bool, statement: Box<Syntax> },
    Session(SessionCommand),
    User(UserCommand),
    Acl { tag: &'static str, command: AclCommand, targets: Targets },
    Location(LocationCommand),
    ResourceGroup(GroupCommand),
    Subscription(SubscriptionCommand),
    Replicate(Box<crate::ReplicatedChanges>),
    History(Box<HistoryCommand>),
    Function(Box<FunctionCommand>),
    Chain(Box<Chain>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RelationKind {
    Table,
    View,
    Materialized,
    Sequence,
    Type,
}

impl RelationKind {
    pub const ALL: [Self; 5] = [Self::Table, Self::View, Self::Materialized, Self::Sequence, Self::Type];

    pub fn name(self) -> &'static str {
        match self {
            Self::Table => "table",
            Self::View => "view",
            Self::Materialized => "materialized view",
            Self::Sequence => "sequence",
            Self::Type => "type",
        }
    }
}

#[derive(Debug)]
pub enum Source {
    Rows(Vec<Vec<Cell>>),
    Query(Box<ast::Query>),
}

/// Whose value an identity column does not get, where an INSERT gives it one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Overriding {
    Nothing,
    SystemValue,
    UserValue,
}

/// One value of an INSERT. Most are literals, which take a tenth of the room of a syntax tree's node.
#[derive(Debug, PartialEq, Eq, Hash)]
pub enum Cell {
    Default,
    Null,
    Number(Box<str>),
    Text(Box<str>),
    Expr(Box<ast::Expr>),
}

#[derive(Debug)]
pub enum Contents {
    Columns(Vec<Element>),
    Query { names: Vec<String>, query: Box<ast::Query>, with_data: bool },
}

#[derive(Debug)]
pub struct Layout {
    pub distributed: Distributed,
    pub cluster_by: Vec<String>,
    pub partition_by: Option<(PartitionStrategy, Vec<String>)>,
}

#[derive(Debug)]
pub enum Distributed {
    Unsaid,
    Randomly,
    By(Vec<String>),
    Replicated,
    /// How a backup gives a distribution that nobody has declared.
    Implied(Box<Self>),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_is_an_internal_error() {
        let error = without_panics::<()>(|| panic!("no token")).unwrap_err();
        assert_eq!(error.to_string(), "the parser panicked: no token (XX000)");
    }
}
