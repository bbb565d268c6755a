//! What keeps a hostile or runaway statement from exhausting a stack or a node's memory.

use model::{Error, Result, SqlState};

/// Tokens and syntax trees take up to about 250 bytes for each byte of text, so this is the most that is parsed in
/// one piece. The rows of an INSERT are parsed a few at a time, and do not count.
pub const MAX_PIECE_BYTES: usize = 256 << 10;

/// The rows of a long INSERT are parsed in pieces of about this size.
pub const ROWS_PIECE_BYTES: usize = 16 << 10;

/// The text of all statements that are parsed together. An INSERT's values take about ten times their text.
pub const MAX_TEXT_BYTES: usize = 4 << 20;

/// What a statement takes from its text to its plan, as measured on long lists of conditions, values and rows.
pub const BYTES_PER_TOKEN: usize = 1000;
pub const BYTES_PER_INSERT_TOKEN: usize = 300;
pub const BYTES_PER_TEXT_BYTE: usize = 16;

/// A column in the SOURCES of a view is at least two raw tokens, and takes about 80 bytes however short its name is.
pub const BYTES_PER_SOURCE_TOKEN: usize = 32;

/// Beside its tokens. `sqlparser`'s nodes for a query have room for every clause of every dialect.
pub const BYTES_PER_QUERY: usize = 16 << 10;

/// `sqlparser` makes a token of every blank, and of every character that is not a letter, in a list that grows by copying.
pub const BYTES_PER_RAW_TOKEN: usize = 140;

/// COPY TO writes it for every NULL of a row, and a row is encoded whole.
pub const MAX_NULL_TEXT_BYTES: usize = 1024;

/// A view counts as a constant of this fraction of its memory. The longest view that can be made can then be read.
pub const BYTES_PER_WRITTEN_OUT_BYTE: usize = 32;

/// Bounds the depth of a syntax tree, which is dropped recursively on whatever stack its last owner has.
pub const MAX_SYNTAX_DEPTH: usize = 1500;

/// Tokens in a row that no comma, AND, OR, WHEN, join or set operation parts, counted through the brackets among them.
/// Each could add a level to the tree. This allows ten for each level of an expression of `MAX_DEPTH`.
pub const MAX_RUN_TOKENS: usize = 10 * MAX_DEPTH;

/// The parser backtracks. This many tries for each token allow for that, and stop it from taking exponential time.
pub const MAX_TRIES_PER_TOKEN: usize = 50;

/// The depth of the operators and of the expressions that we hand on: planners and executors recurse over both.
pub const MAX_DEPTH: usize = 300;

/// Tables, views, subqueries and copies of them, in one statement.
pub const MAX_RELATIONS: usize = 3000;

/// An expression that would grow by more than this when it is written out twice is computed as a column instead.
pub const MAX_INLINED_NODES: usize = 500;

/// As in PostgreSQL.
pub const MAX_COLUMNS: usize = 1600;

/// As in PostgreSQL.
pub const MAX_GROUPING_SETS: usize = 4096;

/// As many as the protocol can carry.
pub const MAX_PARAMETERS: usize = u16::MAX as usize;

/// Room for the recursion that `interrupt::poll` allows, and for what the limits above allow between two polls. Only the
/// pages that are touched cost memory.
pub const STACK_BYTES: usize = 64 << 20;

pub fn on_large_stack<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    stacker::maybe_grow(STACK_BYTES / 2, STACK_BYTES, || model::interrupt::shallow(work))
}

pub fn too_complex(detail: impl Into<String>) -> Error {
    Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex").with_detail(detail)
}
