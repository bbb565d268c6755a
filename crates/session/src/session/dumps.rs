//! A statement of a dump whose failure would leave a table that answers wrongly.

use coordinator::Outcome;
use model::Result;
use sql::Parsed;

use super::Session;

impl Session {
    /// Every dump begins by turning this off, and nothing else has a use for it here.
    pub(super) fn is_loading_dump(&self) -> bool {
        self.show("check_function_bodies") == Ok("off")
    }

    /// Each of the two is a transaction by itself.
    pub(super) async fn execute_or_record(&mut self, parsed: &Parsed, record: &Parsed) -> Result<Outcome> {
        let outcome = self.execute(parsed, &[]).await;
        if outcome.is_err()
            && let Err(error) = self.execute(record, &[]).await
        {
            tracing::warn!(%error, "the failure of a dump's statement was not recorded");
        }
        outcome
    }
}
