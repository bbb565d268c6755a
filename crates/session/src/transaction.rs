use access::Login;
use catalog::Ticket;
use coordinator::{Scope, TemporarySchema, Transaction, View};
use model::{Error, Result, Right, SqlState, TableId};
use system::{Caller, Listing};

use crate::Engine;

/// A transaction, with the part of it that depends on who is asking. Dropping it undoes its work.
pub struct UserTransaction {
    pub work: Transaction,
    /// Its row in `shardline.transactions`.
    listing: Option<Listing>,
    /// The most that its statements have needed.
    right: Option<Right>,
    /// It has changed a table of which its role may not read every row.
    pub has_written_blindly: bool,
    /// Its present statement is all of it, and so may commit outside the cluster.
    pub is_one_statement: bool,
    /// To an Iceberg table. It commits with the transaction, and no other statement may come between.
    pub append: Option<Box<system::Append>>,
}

impl UserTransaction {
    pub fn new(temporary: &TemporarySchema) -> Self {
        let mut work = Transaction::default();
        work.temporary = temporary.clone();
        Self { work, listing: None, right: None, has_written_blindly: false, is_one_statement: false, append: None }
    }

    /// As `Transaction::view`.
    pub async fn view(&mut self, engine: &Engine, caller: &Caller, writes: bool) -> Result<(View, Option<Ticket>)> {
        let view = self.work.view(&engine.coordinator, &caller.scope.user, writes).await;
        if let (None, Some(snapshot)) = (&self.listing, self.work.pinned()) {
            self.listing = Some(engine.system.transactions.list(&caller.environment, snapshot.clone()));
        }
        view
    }

    /// For a statement that has been bound.
    pub fn note_reads(&mut self, tables: Vec<TableId>, locks_rows: bool) -> Result<()> {
        if locks_rows && self.work.read_only == Some(true) {
            let message = "cannot execute SELECT FOR UPDATE or FOR SHARE in a read-only transaction";
            return Err(Error::new(SqlState::READ_ONLY_TRANSACTION, message));
        }
        self.work.serial.named.extend(tables);
        // A lock would end before the client has the rows of a query that is all of its transaction.
        self.work.serial.has_locked |= locks_rows && (!self.is_one_statement || self.work.is_writing());
        Ok(())
    }

    /// The user must have the right now, and still have it at the commit.
    pub fn require(&mut self, engine: &Engine, login: &Login, right: Right) -> Result<()> {
        self.right = self.right.max(Some(right));
        login.require(engine.authenticator(), right)
    }

    /// As `Transaction::commit_piece_if_full`.
    pub async fn commit_piece_if_full(&mut self, scope: &Scope) -> Result<()> {
        self.work.commit_piece_if_full(scope).await?;
        self.listing.take_if(|_| self.work.pinned().is_none());
        Ok(())
    }

    pub async fn commit(self, engine: &Engine, login: &Login, scope: &Scope) -> Result<()> {
        if let Some(right) = self.right.filter(|_| self.work.is_writing()) {
            login.require(engine.authenticator(), right)?;
        }
        let tell = self.teller();
        if let Some(append) = self.append {
            login.require(engine.authenticator(), self.right.unwrap_or(Right::None))?;
            Box::pin(append.commit()).await?;
        }
        self.work.commit(scope).await.map_err(tell)
    }

    /// Gives an error as its client may see it. A doubled key's detail quotes values that the statement need not have named.
    pub fn teller(&self) -> impl Fn(Error) -> Error + use<> {
        let hides_keys = self.has_written_blindly;
        move |error| match error.state {
            SqlState::UNIQUE_VIOLATION | SqlState::SERIALIZATION_FAILURE if hides_keys => {
                Error::new(error.state, &error.message)
            }
            _ => error,
        }
    }
}
