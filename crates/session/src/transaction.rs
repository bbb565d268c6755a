use access::Login;
use catalog::{Premise, Ticket};
use coordinator::{Scope, TemporarySchema, Transaction, View};
use model::{ClusterVersion, Error, Result, Right, SqlState};
use system::{Caller, Listing};

use crate::Engine;

/// A transaction, with the part of it that depends on who is asking. Dropping it undoes its work.
pub struct UserTransaction {
    pub work: Transaction,
    /// Its row in `shardline.transactions`.
    listing: Option<Listing>,
    /// The most that its statements have needed.
    right: Option<Right>,
    pub relied: access::Relied,
    /// Its client asks for the commit apart from the last statement, and so perhaps after somebody's REVOKE.
    pub commits_later: bool,
    /// It has a statement that changes rights, which the audit record must have before anybody hears of the commit.
    pub changes_rights: bool,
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
        Self {
            work,
            listing: None,
            right: None,
            relied: Default::default(),
            commits_later: false,
            changes_rights: false,
            has_written_blindly: false,
            is_one_statement: false,
            append: None,
        }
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
    pub fn note_reads(&mut self, premises: sql::Premises) -> Result<()> {
        if premises.locks_rows && self.work.read_only == Some(true) {
            let message = "cannot execute SELECT FOR UPDATE or FOR SHARE in a read-only transaction";
            return Err(Error::new(SqlState::READ_ONLY_TRANSACTION, message));
        }
        // A lock would end before the client has the rows of a query that is all of its transaction. Whether the first of a
        // pipeline is that shows only when another follows.
        let (is_writing, is_staged, serial) = (self.work.is_writing(), self.work.is_staged(), &mut self.work.serial);
        serial.has_locked |=
            serial.has_locked_unless_alone || premises.locks_rows && (!self.is_one_statement || is_writing);
        serial.has_locked_unless_alone = premises.locks_rows;
        serial.note(premises, is_writing && !is_staged)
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

    /// The catalog checks the user's own rights, and `commit` the privileges, for which this node must be up to date.
    async fn hear_of_revokes(&mut self, engine: &Engine, login: &Login, scope: &Scope) -> Result<()> {
        let Some(right) = self.right.filter(|_| self.work.is_writing()) else { return Ok(()) };
        let latest = engine.catalog().latest();
        if let Some(id) = login.user_id().filter(|_| latest.cluster_version() >= ClusterVersion::V10) {
            self.work.of_user = Some(Premise::UserHas(login.name().into(), id, right));
        }
        if !self.relied.is_empty() {
            engine.coordinator.catch_up(&scope.user).await?;
        }
        Ok(())
    }

    pub async fn commit(mut self, engine: &Engine, login: &Login, scope: &Scope) -> Result<()> {
        if self.commits_later {
            Box::pin(self.hear_of_revokes(engine, login, scope)).await?;
        }
        if self.changes_rights {
            engine.system.history.save_audit().await?;
        }
        if let Some(right) = self.right.filter(|_| self.work.is_writing()) {
            login.require(engine.authenticator(), right)?;
            if let Some(pinned) = self.work.pinned() {
                model::interrupt::caught(|| self.relied.check(pinned, &engine.catalog().latest()))??;
            }
            if self.commits_later {
                model::interrupt::caught(|| self.relied.check_policies(&engine.catalog().latest()))??;
            }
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
