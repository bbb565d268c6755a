//! `shardline.roles`, from which a backup takes them.

use model::{Type, Value, role::Attribute};
use sql::SystemTable;

use super::facts::{Facts, table, text};

impl Facts<'_> {
    /// Whoever has a verifier can try passwords at leisure, so only admins see them.
    pub fn roles(&self) -> SystemTable {
        let snapshot = &self.view.snapshot;
        let rows = snapshot.users().map(|user| {
            let is_shown = self.actor.is_admin() && !user.has(Attribute::NoPassword);
            [
                text(&user.name),
                text(user.right),
                text(sql::role_definition(user)),
                text(sql::role_additions(user, snapshot.roles())),
                if is_shown { text(access::verifier_text(&user.verifier)) } else { Value::Null },
            ]
        });
        table(["name", "rights", "statement", "later_statements", "verifier"].map(|name| (name, Type::Text)), rows)
    }
}
