//! What the node and its clerk say to each other, through pipes. Each message follows its length.

use model::{Error, Result, SqlState, Type, Value};
use serde::{Deserialize, Serialize};

use crate::Inventory;

/// The node decodes one reply at a time, and none that is longer. It holds the text of the longest view.
pub const REPLY_LIMIT_BYTES: usize = 512 << 10;

/// Others wait for their turn meanwhile. It also ends a clerk whose node has died.
pub const RUN_LIMIT_SECONDS: u32 = 20;

#[derive(Serialize, Deserialize)]
pub struct Question {
    pub text: String,
    pub parameters: Parameters,
    pub inventory: Inventory,
}

#[derive(Serialize, Deserialize)]
pub enum Parameters {
    /// The statement is only to be described.
    Declared(Vec<Option<Type>>),
    Values(Vec<(Value, Type)>),
}

/// One `Shape`, any number of `Rows`, and an `End`. An error may come at any point.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    Shape { parameters: Vec<Type>, columns: Vec<(String, Type)> },
    Rows(Vec<Vec<Value>>),
    End(Result<()>),
}

pub fn framed(message: &impl Serialize) -> Result<Vec<u8>> {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).map_err(Error::internal)?;
    let length = u32::try_from(bytes.len() - 4).map_err(Error::internal)?;
    bytes[..4].copy_from_slice(&length.to_be_bytes());
    Ok(bytes)
}

/// The clerk says so if it can. Mostly it dies, and the node does.
pub fn out_of_memory() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "this query on the catalog needs more memory than it may have")
        .with_hint("Ask for less at once, or give the node more memory.")
}
