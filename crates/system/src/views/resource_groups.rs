use catalog::Snapshot;
use model::{Type, Value};
use sql::SystemTable;

use super::facts::{table, text};
use crate::Viewer;

/// Only an admin sees which group another user is in.
pub fn resource_groups(snapshot: &Snapshot, viewer: Option<Viewer>) -> SystemTable {
    let all = snapshot.resource_groups();
    let number = |number: Option<i64>| number.map_or(Value::Null, Value::Int);
    let rows = all.groups.iter().map(|(name, limits)| {
        let shown = snapshot.users().filter(|user| viewer.is_some_and(|it| it.is_admin || it.user_id == Some(user.id)));
        let members = shown.filter(|user| all.members.get(&user.id) == Some(name)).map(|user| user.name.as_str());
        [
            text(name),
            number(Some(limits.weight.into())),
            number(limits.concurrency.map(i64::from)),
            number(limits.memory_mib.map(i64::from)),
            text(Vec::from_iter(members).join(", ")),
        ]
    });
    let [weight, concurrency, memory] = ["cpu_weight", "concurrency", "memory_quota"].map(|name| (name, Type::BigInt));
    table([("name", Type::Text), weight, concurrency, memory, ("roles", Type::Text)], rows)
}
