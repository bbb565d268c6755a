//! MOVE and CLOSE also take the name of one of the protocol's portals. asyncpg skips rows so.

use futures::{FutureExt, future::BoxFuture};
use model::{Error, Result};
use sql::{Motion, SessionCommand};

use super::{Connection, Prepared, Progress};

impl Prepared {
    /// The portal that the command names, if any.
    pub fn portal_in<'c>(&self, command: &'c SessionCommand) -> Option<&'c str> {
        let (SessionCommand::Fetch { name, .. } | SessionCommand::Close { name: Some(name) }) = command else {
            return None;
        };
        self.portals.contains_key(name).then_some(name)
    }
}

impl Connection {
    pub(in crate::postgres) fn command_portal<'a>(
        &'a mut self,
        name: &'a str,
        command: &'a SessionCommand,
    ) -> BoxFuture<'a, Result<()>> {
        let work = async move {
            self.session.check_not_failed()?;
            let mut portal = self.prepared.portals.remove(name).ok_or_else(|| super::no_portal(name))?;
            let rows = match *command {
                SessionCommand::Close { .. } => {
                    self.completed = Some("CLOSE CURSOR".into());
                    return Ok(());
                }
                SessionCommand::Fetch { motion: Motion::Forward(rows @ 1..), gives_rows: false, .. } => rows,
                SessionCommand::Fetch { motion: Motion::All, gives_rows: false, .. } => u64::MAX,
                _ => return Err(Error::unsupported("anything but MOVE FORWARD and CLOSE on a portal of the protocol")),
            };
            if matches!(portal.progress, Progress::NotRun) && portal.statement.is_query {
                portal.progress = self.run(&portal.statement, &portal.parameters, portal.formats.clone()).await?;
            }
            let Progress::Rows(cursor) = &mut portal.progress else {
                return Err(Error::unsupported("MOVE in a portal that has no query"));
            };
            let moved =
                self.session.while_answering(self.session.times_out_at(), cursor.skip(&mut self.wire, rows)).await?;
            self.prepared.portals.insert(name.into(), portal);
            self.completed = Some(format!("MOVE {moved}"));
            Ok(())
        };
        work.boxed()
    }
}
