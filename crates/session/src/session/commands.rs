//! The statements that concern the session alone: its settings, its cursors, and the ends of its transaction.

use coordinator::{Outcome, Scope, text_rows};
use model::{Error, Result, Right, SqlState};
use sql::{Isolation, SessionCommand, TransactionModes};

use super::{Block, ISOLATION, Session, SettingsAtEnd, TransactionStatus, needs_block};
use crate::{
    savepoints::{Savepoint, Savepoints},
    settings::{SESSION_AUTHORIZATION, Settings, is_identity},
};

/// Those in force, those that RESET goes back to, and those for either end of a transaction.
const SETTINGS_COPIES: usize = 4;

impl Session {
    pub(super) async fn command(&mut self, command: &SessionCommand) -> Result<Outcome> {
        if !matches!(command, SessionCommand::Commit | SessionCommand::Rollback | SessionCommand::RollbackTo(_)) {
            self.check_not_failed()?;
        }
        let tag = match command {
            SessionCommand::Show { name: Some(name) } => {
                let (name, value) = self.shown(name)?;
                return text_rows(&[name], [vec![value.into()]]);
            }
            SessionCommand::Show { name: None } => {
                let rows = self.settings.all().map(|(name, value)| vec![name.into(), value.into()]);
                return text_rows(&["name", "setting"], rows);
            }
            SessionCommand::Set { name, value, local } => {
                self.set_by_statement(name, value, *local).await?;
                "SET"
            }
            SessionCommand::SetConfig { name, value, local } => {
                let changed = self.set_by_statement(name, value, *local).await?;
                return text_rows(&["set_config"], [vec![changed.show(name)?.1.into()]]);
            }
            SessionCommand::Reset { name } => {
                let startup = self.startup.clone();
                self.change_settings(false, |settings| match name {
                    Some(name) => settings
                        .set(name, startup.show(name)?.1)
                        .map(|()| settings.identify_roles(|it| startup.id_of_role(it))),
                    None => startup.all().try_for_each(|(name, value)| settings.set(name, value)),
                })?;
                "RESET"
            }
            SessionCommand::Fetch { name, motion, gives_rows } => {
                self.cursors.check_zone(name, self.settings.time_zone)?;
                let Scope { canceller, deadline, .. } = self.scope();
                // A held cursor is read in a new transaction, which must heed every change of users before it.
                canceller.guard(deadline, crate::turns::in_turn(self.snapshot())).await?;
                return canceller
                    .guard(deadline, crate::turns::in_turn(self.cursors.fetch(name, *motion, *gives_rows)))
                    .await;
            }
            SessionCommand::Close { name } => {
                self.cursors.close(name.as_deref())?;
                if name.is_some() { "CLOSE CURSOR" } else { "CLOSE CURSOR ALL" }
            }
            SessionCommand::DiscardTemporary => self.discard_temporary_tables().await.map(|()| "DISCARD TEMP")?,
            SessionCommand::DiscardAll if self.is_in_script || matches!(self.block, Block::Explicit { .. }) => {
                let message = "DISCARD ALL cannot run inside a transaction block";
                return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message));
            }
            SessionCommand::DiscardAll => {
                self.discard_temporary_tables().await?;
                self.cursors.close(None)?;
                self.last_values = Default::default();
                let startup = self.startup.clone();
                self.change_settings(false, |settings| {
                    settings.clone_from(&startup);
                    Ok(())
                })?;
                "DISCARD ALL"
            }
            SessionCommand::Prepare { .. } | SessionCommand::Execute { .. } => {
                return Err(Error::unsupported("PREPARE or EXECUTE in this place"));
            }
            SessionCommand::Unlisten => "UNLISTEN",
            SessionCommand::Deallocate { name: Some(_) } => "DEALLOCATE",
            SessionCommand::Deallocate { name: None } => "DEALLOCATE ALL",
            SessionCommand::Begin(modes) => {
                self.open_block();
                // A refusal leaves a failed block, or the statements that were sent behind it would each commit.
                self.set_modes(modes)?;
                self.transaction.work.is_interactive = true;
                self.transaction.work.start(self.settings.read_only, self.settings.is_serializable);
                "BEGIN"
            }
            SessionCommand::BeginStaged => {
                if matches!(self.block, Block::Explicit { .. }) || self.transaction.work.pinned().is_some() {
                    return Err(Error::unsupported("BEGIN STAGED within a transaction"));
                }
                self.transaction.require(&self.engine, &self.login, Right::Write)?;
                let Scope { canceller, deadline, .. } = self.scope();
                canceller.guard(deadline, self.transaction.work.stage(&self.engine.coordinator)).await?;
                return Box::pin(self.command(&SessionCommand::Begin(TransactionModes::default()))).await;
            }
            SessionCommand::Savepoint(_) if self.transaction.work.is_staged() => {
                return Err(Error::unsupported("SAVEPOINT in a staged transaction"));
            }
            SessionCommand::Savepoint(name) => {
                let Block::Explicit { savepoints, .. } = &mut self.block else {
                    return Err(needs_block("SAVEPOINT"));
                };
                let (transaction, cursors) = (self.transaction.work.mark(), self.cursors.mark());
                let on_commit = self.settings_at_end.as_ref().map_or(&self.settings, |at_end| &at_end.on_commit);
                let (settings, on_commit) = (self.settings.clone(), on_commit.clone());
                let relied = self.transaction.relied.mark();
                savepoints.add(name, Savepoint { transaction, relied, cursors, settings, on_commit }, &self.memory)?;
                "SAVEPOINT"
            }
            SessionCommand::Release(name) => {
                let Block::Explicit { savepoints, .. } = &mut self.block else {
                    return Err(needs_block("RELEASE SAVEPOINT"));
                };
                savepoints.release(name)?;
                "RELEASE"
            }
            SessionCommand::RollbackTo(name) => {
                let Block::Explicit { savepoints, failed } = &mut self.block else {
                    return Err(needs_block("ROLLBACK TO SAVEPOINT"));
                };
                let savepoint = savepoints.go_back(name)?;
                self.transaction.work.go_back(savepoint.transaction);
                self.transaction.relied.go_back(savepoint.relied);
                self.cursors.close_since(savepoint.cursors);
                (self.settings, *failed) = (savepoint.settings, false);
                if let Some(at_end) = &mut self.settings_at_end {
                    at_end.on_commit = savepoint.on_commit;
                }
                "ROLLBACK"
            }
            SessionCommand::SetTransaction(modes) => {
                if !matches!(self.block, Block::Statement) {
                    self.set_modes(modes)?;
                }
                "SET"
            }
            SessionCommand::Commit if self.transaction_status() != TransactionStatus::Failed => {
                self.block = Block::Statement;
                self.transaction.commits_later = true;
                self.end_statement(&self.scope()).await?;
                "COMMIT"
            }
            SessionCommand::Commit | SessionCommand::Rollback => {
                self.block = Block::Statement;
                self.end_transaction(false);
                "ROLLBACK"
            }
        };
        Ok(Outcome::done(tag))
    }

    /// Gives the settings with that change, even if it is `local` outside a block.
    async fn set_by_statement(&mut self, name: &str, value: &str, local: bool) -> Result<Settings> {
        let mut changed = self.settings.clone();
        changed.set(name, value)?;
        if is_identity(changed.show(name)?.0) {
            self.check_may_become(&mut changed).await?;
        }
        let id_of = |role: &str| changed.id_of_role(role);
        self.change_settings(local, |settings| settings.set(name, value).map(|()| settings.identify_roles(id_of)))?;
        Ok(changed)
    }

    async fn check_may_become(&mut self, changed: &mut Settings) -> Result<()> {
        let Scope { canceller, deadline, .. } = self.scope();
        let view = crate::turns::in_turn(self.transaction.work.peek(&self.engine.coordinator));
        let roles = canceller.guard(deadline, view).await?.roles_in(&self.engine.catalog().latest())?;
        changed.identify_roles(|name| Some(roles.named(name).ok()?.id));
        let assumed = ([changed.session_user.as_deref(), changed.role.as_deref()], changed.role_ids);
        self.login.identity(self.engine.authenticator(), &roles, assumed).map(drop).map_err(|error| match error.state {
            SqlState::UNDEFINED_OBJECT => Error::new(SqlState::INVALID_PARAMETER_VALUE, &error.message),
            _ => error,
        })
    }

    async fn discard_temporary_tables(&mut self) -> Result<()> {
        let scope = self.scope();
        Box::pin(self.transaction.work.discard_temporary_tables(&scope)).await?;
        self.transaction.work.count_changes(&self.memory)?;
        self.end_statement(&scope).await
    }

    /// From now on only COMMIT or ROLLBACK ends the transaction, even if it fails.
    pub fn open_block(&mut self) {
        if !matches!(self.block, Block::Explicit { .. }) {
            self.block = Block::Explicit { failed: false, savepoints: Savepoints::default() };
        }
    }

    /// libpq and pgJDBC ask for `transaction_read_only` when they choose among several hosts.
    pub(super) fn shown(&self, name: &str) -> Result<(&'static str, &str)> {
        const READ_ONLY: &str = "transaction_read_only";
        if name == SESSION_AUTHORIZATION {
            return Ok((SESSION_AUTHORIZATION, self.settings.session_user.as_deref().unwrap_or(self.login.name())));
        }
        if name == ISOLATION && self.is_serializable() {
            return Ok((ISOLATION, "serializable"));
        }
        let read_only = self.transaction.work.read_only.unwrap_or(self.settings.read_only);
        if name == READ_ONLY { Ok((READ_ONLY, if read_only { "on" } else { "off" })) } else { self.settings.show(name) }
    }

    /// A `local` change lasts only until the end of the transaction.
    pub(super) fn change_settings(&mut self, local: bool, change: impl Fn(&mut Settings) -> Result<()>) -> Result<()> {
        let mut changed = self.settings.clone();
        change(&mut changed)?;
        let bytes = self.settings_memory.bytes().max(SETTINGS_COPIES * changed.memory_bytes());
        self.settings_memory.resize(bytes, "such long settings")?;
        match self.block {
            Block::Statement if local => return Ok(()),
            Block::Statement => {}
            Block::Batch | Block::Explicit { .. } => {
                // The transaction has begun, so a new default for whether it may write is too late for it.
                self.transaction.work.start(self.settings.read_only, self.settings.is_serializable);
                let at_end = self.settings_at_end.get_or_insert_with(|| {
                    Box::new(SettingsAtEnd { on_commit: self.settings.clone(), on_rollback: self.settings.clone() })
                });
                if !local {
                    change(&mut at_end.on_commit)?;
                }
            }
        }
        self.settings = changed;
        Ok(())
    }

    /// Every transaction reads one snapshot, which is at least what the weaker levels ask for.
    fn set_modes(&mut self, modes: &TransactionModes) -> Result<()> {
        let has_savepoint = matches!(&self.block, Block::Explicit { savepoints, .. } if !savepoints.is_empty());
        let is_under_way = has_savepoint || self.transaction.work.pinned().is_some();
        if is_under_way && self.transaction.work.read_only == Some(true) && modes.read_only == Some(false) {
            let message = "transaction read-write mode must be set before any query or savepoint";
            return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message));
        }
        if let Some(wanted) = modes.isolation.map(|level| level == Isolation::Serializable) {
            if is_under_way && wanted != self.is_serializable() {
                let message = "the transaction's isolation level must be set before any query or savepoint";
                return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message));
            }
            self.transaction.work.serial.is_asked_for = Some(wanted);
        }
        self.transaction.work.read_only = modes.read_only.or(self.transaction.work.read_only);
        Ok(())
    }
}
