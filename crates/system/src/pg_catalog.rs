//! Statements on `pg_catalog` and `information_schema`, which the clerk answers from what we tell it of the snapshot.

use coordinator::View;
use introspection::{Answer, Inventory, Kind, Relation, Role};
use model::{Error, FullName, Result, Right, SYSTEM_SCHEMAS, SqlState, ViewSource, temporary};
use sql::{Parameters, Parsed};

use crate::{Caller, System, bind::definition};

/// What `pg_settings` and `pg_cursors` list.
pub struct SessionState {
    pub settings: Vec<(String, String)>,
    pub cursors: Vec<(String, bool)>,
}

/// For a statement that our binder has refused with `refusal`. That stands, unless the statement is about the catalog.
pub async fn answer_from_pg_catalog(
    system: &System,
    caller: &Caller,
    session: SessionState,
    view: &View,
    parsed: &Parsed,
    parameters: Parameters<'_>,
    refusal: Error,
) -> Result<Answer> {
    let (path, own) = (&caller.environment.search_path, view.snapshot.temporary_schema());
    let exists = |schema: &str, name: &String| {
        let name = FullName::new(temporary::resolve(schema, own), name);
        view.snapshot.table(&name).is_some() || view.snapshot.view(&name).is_some()
    };
    let is_ours = |name: &[String]| match name {
        [.., schema, name] => schema == "shardline" || exists(schema, name),
        _ => name.iter().any(|name| temporary::lookup_path(path, own).any(|schema| exists(schema, name))),
    };
    if !introspection::is_for_clerk(parsed, is_ours)? {
        return Err(refusal);
    }
    if parsed.part().is_some() {
        return Err(coordinator::part_refusal());
    }
    Box::pin(system.clerk.ask(parsed.text(), parameters, |limit_bytes| inventory(caller, &session, view, limit_bytes)))
        .await
}

fn inventory(caller: &Caller, session: &SessionState, view: &View, limit_bytes: usize) -> Result<Inventory> {
    let (snapshot, environment) = (&view.snapshot, &caller.environment);
    let tables = snapshot.tables().map(|table| Relation {
        schema: table.schema.clone(),
        name: table.name.clone(),
        columns: table.columns.clone(),
        properties: table.properties.clone(),
        kind: Kind::Table {
            id: table.origin,
            distribution: table.distribution.clone(),
            rows: snapshot.rows(table.id),
            bytes: snapshot.size(table.id).bytes,
        },
    });
    let present_name = |source: &ViewSource| match source.table.and_then(|origin| snapshot.table_by_origin(origin)) {
        Some(table) => [table.schema.clone(), table.name.clone()],
        None => [source.name.schema.clone(), source.name.name.clone()],
    };
    let views = snapshot.views().map(|defined| Relation {
        schema: defined.name.schema.clone(),
        name: defined.name.name.clone(),
        columns: defined.columns.clone(),
        properties: defined.properties.clone(),
        kind: Kind::View {
            text: definition(caller, view, &defined),
            reads: defined.sources.iter().map(present_name).collect(),
        },
    });
    let (mut relations, mut bytes) = (Vec::new(), 0);
    let mut count = |more| {
        bytes += more;
        if bytes > limit_bytes {
            let message = "the catalog is too large for this node to answer queries on it";
            return Err(Error::new(SqlState::OUT_OF_MEMORY, message)
                .with_detail(format!("With this node's memory, the definitions may take {limit_bytes} bytes."))
                .with_hint("shardline.tables lists the tables. For more, give the node more memory."));
        }
        Ok(())
    };
    for relation in tables.chain(views) {
        count(size_of::<Relation>() + size_of_val(&relation.columns[..]) + model::encoded_len(&relation))?;
        relations.push(relation);
    }
    let comments = snapshot.schemas().filter_map(|name| Some((snapshot.schema_comment(&name)?, name)));
    let schema_comments =
        comments.map(|(text, name)| count(text.len()).map(|()| (name, text))).collect::<Result<_>>()?;
    let role = |name: &str, right| Role { name: name.into(), right };
    let mut roles: Vec<_> = snapshot.users().map(|user| role(&user.name, user.right)).collect();
    // A cluster without users lets anybody do anything.
    if roles.is_empty() {
        roles.push(role(&environment.user, Right::Admin));
    }
    let schemas: Vec<_> = snapshot.schemas().collect();
    let is_schema = |name: &&String| schemas.contains(name) || SYSTEM_SCHEMAS.contains(&name.as_str());
    Ok(Inventory {
        user: environment.user.clone(),
        database: environment.database.clone(),
        now: environment.now,
        statement_start: environment.statement_start,
        time_zone: environment.time_zone.to_string(),
        backend_pid: environment.backend_pid,
        settings: session.settings.clone(),
        cursors: session.cursors.clone(),
        search_path: environment.search_path.iter().filter(is_schema).cloned().collect(),
        roles,
        relations,
        schemas,
        schema_comments,
    })
}
