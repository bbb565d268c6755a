//! Tables and views, written back as the statements that make them.

use expression::{ColumnWriter, TimeZone};
use itertools::Itertools;
use model::{
    CounterId, Distribution, Error, Formula, FullName, Generated, IndexHint, IndexOrder, KeyKind, Properties, Result,
    Sequence, SqlState, Table, TableColumn, Type, UniqueKey, Value, View, ViewClock, ViewSource,
    dependencies::{Mention, Needed},
    foreign_keys::ForeignKey,
    partitions::PartitionStrategy,
};

use crate::{
    Schema, Statement,
    bind::{action_text, bound_text, referenced_by},
    function_script::{self, create_function},
    limits::{MAX_PIECE_BYTES, MAX_TEXT_BYTES},
    parse::MAX_NAME_BYTES,
};

pub fn schema_definition(name: &str, schema: &dyn Schema) -> String {
    let comment = schema.schema_comment(name).map(|text| comment("SCHEMA", &quote(name), &text));
    [format!("CREATE SCHEMA IF NOT EXISTS {}", quote(name))].into_iter().chain(comment).join(";\n")
}

pub fn table_definition(table: &Table, schema: &dyn Schema) -> String {
    table_statements(table, |counter| schema.drawn(counter), schema, false).join(";\n")
}

/// As if nothing had been drawn from its sequences.
pub(crate) fn unused_definition(table: &Table, schema: &dyn Schema) -> String {
    table_statements(table, |_| model::Counter::default(), schema, false).join(";\n")
}

/// It also keeps sequences' last values, and a distribution undeclared. The tools of earlier releases cannot parse that.
pub(crate) fn exact_definition(table: &Table, schema: &dyn Schema) -> String {
    table_statements(table, |counter| schema.drawn(counter), schema, true).join(";\n")
}

/// CREATE TABLE, and then what that cannot say.
fn table_statements(
    table: &Table,
    drawn: impl Fn(CounterId) -> model::Counter,
    schema: &dyn Schema,
    is_exact: bool,
) -> Vec<String> {
    let (name, properties) = (quote_full_name(&table.full_name()), &table.properties);
    if let Some(labels) = &properties.labels {
        let labels = labels.names().map(|label| format!("'{}'", label.replace('\'', "''"))).join(", ");
        return [vec![format!("CREATE TYPE {name} AS ENUM ({labels})")], comments("TYPE", &name, &[], properties)]
            .concat();
    } else if properties.is_sequence {
        let (ty, sequence) = (table.columns[0].ty, &properties.sequences[&0]);
        let (first, draw) = resumption(table, 0, &drawn, is_exact);
        let create = format!("CREATE SEQUENCE {name} AS {ty} {} RESTART WITH {first}", sequence_options(sequence));
        return [create]
            .into_iter()
            .chain(draw)
            .chain(comments("SEQUENCE", &name, &table.columns, properties))
            .collect();
    }
    let (mut elements, mut later) = (Vec::new(), Vec::new());
    for (at, column) in table.visible() {
        let mut alter =
            |change| later.push(format!("ALTER TABLE {name} ALTER COLUMN {} {change}", quote(&column.name)));
        let (sequence, mut later_options) = (properties.sequences.get(&at), None);
        let mut default = crate::bind::default_as_written_now(table, at, schema, |name| {
            let id = properties.drawn_from[&at];
            let mut namesakes = schema.tables_mentioning(Mention::Part(name.clone())).chain(schema.table(name));
            let is_shared = namesakes.any(|other| other.origin != id.origin) || schema.view(name).is_some();
            let owner = schema.table_by_origin(id.origin).filter(|_| is_shared && is_exact);
            owner.map_or_else(|| quote_full_name(name), |owner| column_name(&owner, id.position))
        });
        if let Some(default) =
            default.take_if(|_| properties.drawn_from.get(&at).is_some_and(|it| it.origin == table.origin))
        {
            alter(format!("SET DEFAULT {}{}", default.sql, clock_text(&default)));
        }
        elements.push(match (sequence, &default) {
            (Some(sequence @ Sequence { generated: Generated::Serial, .. }), _) => {
                if !column.not_null {
                    alter("DROP NOT NULL".into());
                }
                let options = Some(sequence_options(sequence))
                    .filter(|it| *it != sequence_options(&Sequence::new(Generated::Serial)));
                later_options = options.clone().filter(|_| !is_exact);
                let options = options.filter(|_| is_exact).map(|it| format!(" SEQUENCE ({it})")).unwrap_or_default();
                format!("{} serial{}{options}", quote(&column.name), expression::oids::length(column.ty))
            }
            (Some(sequence), _) => format!("{} {}", column_text(column, schema), identity_text(sequence)),
            (_, Some(default)) => {
                format!("{} DEFAULT {}{}", column_text(column, schema), default.sql, clock_text(default))
            }
            (None, None) => column_text(column, schema),
        });
        if let Some(element) = elements.last_mut().filter(|_| properties.in_c.contains(&at)) {
            // Before the default, which would take it for its own.
            element.insert_str(column_text(column, schema).len(), " COLLATE \"C\"");
        }
        if let (Some(element), Some(own)) = (elements.last_mut(), sequence.and(properties.sequence_names.get(&at))) {
            *element += &format!(" SEQUENCE NAME {}", quote(own));
        }
        if let Some(sequence) = sequence {
            let (first, draw) = resumption(table, at, &drawn, is_exact);
            if let Some(options) = later_options {
                let own = quote_full_name(&FullName::new(&table.schema, &table.sequence_name(at)));
                later.push(format!("ALTER SEQUENCE {own} {options} RESTART WITH {first}"));
            } else if first != sequence.start.into() {
                alter(format!("RESTART WITH {first}"));
            }
            later.extend(draw);
        }
    }
    for (name, check) in &properties.checks {
        let condition = &check.condition;
        elements.push(format!("CONSTRAINT {} CHECK ({}){}", quote(name), condition.sql, clock_text(condition)));
    }
    // Foreign keys rest on the oldest of equal keys, so the others come later, and in their order.
    for (own, key) in properties.keys.iter().sorted_by_key(|(_, key)| key.seniority()) {
        let is_oldest = Needed::Key(table.origin, key.columns.clone()).key_in(table).is_some_and(|it| it.0 == own);
        let constraint = format!("CONSTRAINT {} {}", quote(own), key_definition(key, &table.columns, quote));
        match key.kind {
            KeyKind::Index => later.push(unique_index_definition(own, key, &table.full_name(), &table.columns, quote)),
            _ if is_oldest => elements.push(constraint),
            _ => later.push(format!("ALTER TABLE {name} ADD {constraint}")),
        }
    }
    for (sequence, &at) in
        properties.owned_sequences.iter().filter_map(|(&it, at)| Some((schema.table_by_origin(it)?, at)))
    {
        let (sequence, column) = (quote_full_name(&sequence.full_name()), quote(&table.columns[at].name));
        later.push(format!("ALTER SEQUENCE {sequence} OWNED BY {name}.{column}"));
    }
    let indexes = properties.indexes.iter();
    later.extend(indexes.map(|(own, index)| index_definition(own, index, &table.full_name(), &table.columns, quote)));
    later.extend(row_security(&name, properties));
    later.extend(comments("TABLE", &name, &table.columns, properties));
    let mut create = create_table_of(&name, elements);
    if let Some(scheme) = &properties.partitioned {
        let strategy = if scheme.strategy == PartitionStrategy::Range { "RANGE" } else { "LIST" };
        create += &format!(" PARTITION BY {strategy} ({})", column_list(table, &scheme.columns));
    }
    let implied = if is_exact && properties.has_undeclared_distribution { " IMPLIED" } else { "" };
    // Keys that lack the distribution key are accepted only where that is not declared.
    if is_exact || properties.enforced_keys().all(|(_, key)| table.keeps_together(&key.columns)) {
        create += &format!(" DISTRIBUTED {}{implied}", distribution_text(table));
    }
    if !properties.cluster_by.is_empty() {
        create += &format!(" CLUSTER BY ({})", column_list(table, &properties.cluster_by));
    }
    [create].into_iter().chain(later).collect()
}

/// The policies come with the grants. Without them, the table shows no rows.
fn row_security(name: &str, properties: &Properties) -> Vec<String> {
    let all = properties.row_security.iter();
    let said = all.flat_map(|it| [it.is_enabled.then_some("ENABLE"), it.is_forced.then_some("FORCE")]);
    said.flatten().map(|word| format!("ALTER TABLE {name} {word} ROW LEVEL SECURITY")).collect()
}

/// Where a sequence is to restart. If that is its last value, also the statement that draws it again.
fn resumption(
    table: &Table,
    at: usize,
    drawn: impl Fn(CounterId) -> model::Counter,
    is_exact: bool,
) -> (i128, Option<String>) {
    let sequence = &table.properties.sequences[&at];
    let (counter, (min, max)) =
        (sequence.counter.map(drawn).unwrap_or_default(), sequence.limits(table.columns[at].ty));
    let (sequence, drawn) = (counter.applied_to(sequence), counter.drawn);
    let last = sequence.value(drawn.wrapping_sub(1));
    match is_exact && counter.is_called && (min.into()..=max.into()).contains(&last) {
        true => (last, Some(format!("SELECT nextval('{}')", column_name(table, at).replace('\'', "''")))),
        false => (sequence.value(drawn), None),
    }
}

pub(crate) fn column_name(table: &Table, at: usize) -> String {
    format!("{}.{}", quote_full_name(&table.full_name()), quote(&table.columns[at].name))
}

/// They are apart from `table_definition`, since they must wait until all tables exist.
pub fn foreign_key_statements(table: &Table, schema: &dyn Schema) -> Vec<String> {
    let statement = |(name, key): (&String, &ForeignKey)| {
        let other = referenced_by(table, key, schema)?;
        let [own, theirs] = [table, &other].map(|it| quote_full_name(&it.full_name()));
        let is_to_primary_key = table.properties.to_primary_key.contains(name)
            && Needed::PrimaryKey(other.origin, key.referenced.clone()).is_in(&other);
        let referenced =
            if is_to_primary_key { String::new() } else { format!(" ({})", column_list(&other, &key.referenced)) };
        let (name, columns) = (quote(name), column_list(table, &key.columns));
        let actions = [("DELETE", key.on_delete), ("UPDATE", key.on_update)];
        let actions = actions.into_iter().filter_map(|(event, action)| Some(action_text(event, action?))).join(" ");
        // See `DefinitionBinder::may_mean_own_table`.
        let is_meant = table.properties.needs.contains(&Needed::Columns(other.origin, key.referenced.clone()));
        let mark = if is_meant && table.was_namesake_of(&other) { " NOT VALID" } else { "" };
        let end = if key.acts() { format!(" {actions}{mark}") } else { format!("{mark} NOT ENFORCED") };
        Some(format!(
            "ALTER TABLE {own} ADD CONSTRAINT {name} FOREIGN KEY ({columns}) REFERENCES {theirs}{referenced}{end}"
        ))
    };
    table.properties.foreign_keys.iter().filter_map(statement).collect()
}

fn column_list(table: &Table, positions: &[usize]) -> String {
    positions.iter().map(|&at| quote(&table.columns[at].name)).join(", ")
}

fn identity_text(sequence: &Sequence) -> String {
    let when = if sequence.generated == Generated::Always { "ALWAYS" } else { "BY DEFAULT" };
    format!("GENERATED {when} AS IDENTITY ({})", sequence_options(sequence))
}

fn sequence_options(Sequence { start, increment, min, max, .. }: &Sequence) -> String {
    let limit = |word, value: &Option<i64>| value.map(|value| format!(" {word} {value}")).unwrap_or_default();
    format!("START WITH {start} INCREMENT BY {increment}{}{}", limit("MINVALUE", min), limit("MAXVALUE", max))
}

pub(crate) fn clock_text(formula: &Formula) -> String {
    formula.written.as_ref().map(written_at).unwrap_or_default()
}

/// As PostgreSQL's `pg_indexes` has it, if `quote` is its `quote_ident`.
pub fn index_definition(
    name: &str,
    IndexHint { method, keys }: &IndexHint,
    table: &FullName,
    columns: &[TableColumn],
    quote: impl Fn(&str) -> String,
) -> String {
    let key = |&(at, IndexOrder { descending, nulls_first }): &(usize, _)| {
        let order = match (descending, nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, false) => " DESC NULLS LAST",
            (true, true) => " DESC",
        };
        quote(&columns[at].name) + order
    };
    let (name, schema, table) = (quote(name), quote(&table.schema), quote(&table.name));
    format!("CREATE INDEX {name} ON {schema}.{table} USING {method} ({})", keys.iter().map(key).join(", "))
}

/// As PostgreSQL's `pg_get_constraintdef` has it, if `quote` is its `quote_ident`.
pub fn key_definition(key: &UniqueKey, columns: &[TableColumn], quote: impl Fn(&str) -> String) -> String {
    let (columns, nulls, enforced) = key_clauses(key, columns, quote);
    format!("{}{nulls} ({columns}){enforced}", if key.kind == KeyKind::Primary { "PRIMARY KEY" } else { "UNIQUE" })
}

/// As `index_definition`.
pub fn unique_index_definition(
    name: &str,
    key: &UniqueKey,
    table: &FullName,
    columns: &[TableColumn],
    quote: impl Fn(&str) -> String,
) -> String {
    let (columns, nulls, enforced) = key_clauses(key, columns, &quote);
    let (name, schema, table) = (quote(name), quote(&table.schema), quote(&table.name));
    format!("CREATE UNIQUE INDEX {name} ON {schema}.{table} USING btree ({columns}){nulls}{enforced}")
}

fn key_clauses(
    key: &UniqueKey,
    columns: &[TableColumn],
    quote: impl Fn(&str) -> String,
) -> (String, &'static str, &'static str) {
    (
        key.columns.iter().map(|&at| quote(&columns[at].name)).join(", "),
        if key.nulls_distinct { "" } else { " NULLS NOT DISTINCT" },
        if key.is_enforced { "" } else { " NOT ENFORCED" },
    )
}

/// `name` is SQL already.
fn comments(kind: &str, name: &str, columns: &[TableColumn], properties: &Properties) -> Vec<String> {
    let statement = |(column, text): (&Option<usize>, &String)| match column {
        None => comment(kind, name, text),
        Some(at) => comment("COLUMN", &format!("{name}.{}", quote(&columns[*at].name)), text),
    };
    properties.comments.iter().map(statement).collect()
}

fn comment(kind: &str, name: &str, text: &str) -> String {
    format!("COMMENT ON {kind} {name} IS '{}'", text.replace('\'', "''"))
}

pub fn view_definition(view: &View, schema: &dyn Schema) -> String {
    let table_of = |source: &ViewSource| schema.table_by_origin(source.table?);
    if let Some(bound) = &view.properties.partition_bound
        && let Some(parent) = table_of(&view.sources[0])
    {
        let own = || view.columns.iter().map(|column| quote(&column.name));
        let is_in_order = own().eq(parent.visible().map(|(_, column)| quote(&column.name)));
        let order = if is_in_order { String::new() } else { format!(" ({})", own().join(", ")) };
        let [name, parent] = [&view.name, &parent.full_name()].map(quote_full_name);
        let create = format!("CREATE TABLE {name} PARTITION OF {parent}{order} {}", bound_text(bound));
        return [create]
            .into_iter()
            .chain(row_security(&name, &view.properties))
            .chain(comments("TABLE", &name, &view.columns, &view.properties))
            .join(";\n");
    }
    // The tables' own statements leave their hidden columns out.
    let mut view = view.clone();
    for source in &mut view.sources {
        if let Some(table) = table_of(source) {
            source.columns = table.visible().filter_map(|(at, _)| source.columns.get(at).cloned()).collect();
        }
    }
    let create = view_or_function(&view, schema, |source| match table_of(source) {
        Some(table) => Some((table.full_name(), table.visible().map(|(_, own)| own.name.clone()).collect())),
        None => match schema.view_read_by(source) {
            Some(view) => Some((view.name.clone(), view.columns.iter().map(|column| column.name.clone()).collect())),
            // A system view may have more columns by now, or in the release that restores this. So they are always listed.
            None if source.name.schema == "shardline" => Some((source.name.clone(), Vec::new())),
            None => source.table.is_none().then(|| (source.name.clone(), source.columns.clone())),
        },
    });
    let rows = schema.table(&view.name).and_then(|table| table.properties.materialized);
    let create = if rows == Some(model::Materialized::Rows { is_populated: false }) {
        create + "\nWITH NO DATA"
    } else {
        create
    };
    let comments = comments("VIEW", &quote_full_name(&view.name), &view.columns, &view.properties);
    // The view's text may end in a comment that runs to the end of its line.
    [create].into_iter().chain(comments).join("\n;\n")
}

/// Refuses to make a table or view that a backup could not bring back, on a node whose statements may take `most_bytes`.
/// A view's statement grows when the view or its sources are altered, so it counts as the longest that it can become.
pub fn check_restorable(statement: &Statement, most_bytes: usize) -> Result<()> {
    let check = |statements: Vec<String>, first_bytes: usize| {
        let limits = [first_bytes].into_iter().chain(std::iter::repeat(MAX_PIECE_BYTES));
        let is_long = |(text, limit): (&String, usize)| text.len() > limit || crate::memory_needed(text) > most_bytes;
        if statements.iter().zip(limits).any(is_long)
            || statements.join("\n;\n").len() > expression::value_limit_bytes()
        {
            return Err(Error::new(
                SqlState::STATEMENT_TOO_COMPLEX,
                "the definition is too long for a backup to restore",
            )
            .with_hint("Use fewer or shorter names, or give the nodes more memory."));
        }
        Ok(())
    };
    let check_table = |table| {
        check(
            table_statements(table, |_| model::Counter::plain(i64::MAX as u64), &crate::MemorySchema::default(), true),
            MAX_PIECE_BYTES,
        )
    };
    match statement {
        Statement::Explain { statement, .. } => check_restorable(statement, most_bytes),
        Statement::Steps { steps, .. } => steps.iter().try_for_each(|step| check_restorable(step, most_bytes)),
        Statement::Chain(parts) => parts.iter().try_for_each(|(part, _)| check_restorable(part, most_bytes)),
        Statement::CreateTable { table, .. } => check_table(table),
        Statement::AlterTable(Some(alteration)) => {
            let added = alteration.dependents.new_partition.clone();
            let added = added.map(|view| Statement::CreateView { view, or_replace: false });
            added.iter().try_for_each(|step| check_restorable(step, most_bytes))?;
            check_table(&alteration.new)
        }
        Statement::Annotate { tables, .. } => tables.iter().try_for_each(|(_, new)| check_table(new)),
        Statement::CommentOnSchema { name, text: Some(text) } => {
            check(vec![comment("SCHEMA", &quote(name), text)], MAX_PIECE_BYTES)
        }
        Statement::CreateView { view, .. } | Statement::AnnotateView { new: view, .. } => {
            let word = "\"".repeat(MAX_NAME_BYTES);
            let name = FullName::new(&word, &word);
            let renamed = View { name: name.clone(), ..View::clone(view) };
            let create =
                view_or_function(&renamed, &crate::MemorySchema::default(), |_| Some((name.clone(), Vec::new())));
            let comments = comments("VIEW", &quote_full_name(&name), &view.columns, &view.properties);
            check([vec![create], comments].concat(), if view.is_function() { MAX_PIECE_BYTES } else { MAX_TEXT_BYTES })
        }
        _ => Ok(()),
    }
}

/// `name` and `distribution` are SQL already.
pub fn create_table(name: &str, columns: &[TableColumn], distribution: &str) -> String {
    create_table_of(name, columns.iter().map(|column| column_text(column, &crate::MemorySchema::default())).collect())
        + " DISTRIBUTED "
        + distribution
}

fn create_table_of(name: &str, elements: Vec<String>) -> String {
    format!("CREATE TABLE {name} (\n    {}\n)", elements.join(",\n    "))
}

pub(crate) fn type_text(ty: Type, schema: &dyn Schema) -> String {
    match ty.scalar() {
        Type::Enum(id) if let Some(definition) = schema.table_by_origin(id.origin()) => {
            quote_full_name(&definition.full_name()) + if ty.is_array() { "[]" } else { "" }
        }
        _ => declaration(ty),
    }
}

fn column_text(column: &TableColumn, schema: &dyn Schema) -> String {
    let ty = type_text(column.ty, schema);
    let not_null = if column.not_null { " NOT NULL" } else { "" };
    format!("{} {ty}{not_null}", quote(&column.name))
}

/// What follows DISTRIBUTED.
pub fn distribution_text(table: &Table) -> String {
    match &table.distribution {
        _ if table.random_key().is_some() => "RANDOMLY".into(),
        Distribution::Hashed(key) => {
            format!("BY ({})", column_list(table, key))
        }
        Distribution::Replicated => "REPLICATED".into(),
    }
}

/// To be run with `public` as the search path. `now` gives a source's present name and columns. Where those are no
/// longer what the view's text says, SOURCES tells the difference.
pub fn create_view(view: &View, now: impl Fn(&ViewSource) -> Option<(FullName, Vec<String>)>) -> String {
    view_or_function(view, &crate::MemorySchema::default(), now)
}

fn view_or_function(
    view: &View,
    schema: &dyn Schema,
    now: impl Fn(&ViewSource) -> Option<(FullName, Vec<String>)>,
) -> String {
    let listed = |(written, source): (_, &ViewSource)| {
        let ((name, columns), source) = (now(source)?, source.called(written));
        // Only a function that is listed takes calls from a built-in one.
        let is_function = name.name.ends_with(model::functions::NAME_ENDING);
        let is_found = !is_function && (source.is_qualified || crate::pg_catalog::needs_no_schema(&name));
        let written = match source.is_qualified {
            true => quote_full_name(&source.name),
            false => format!("{} IN {}", quote(&source.name.name), quote(&source.name.schema)),
        };
        let known = source.columns.iter().map(|column| quote(column)).join(", ");
        let is_plain = is_found && name == source.name && columns == source.columns;
        (!is_plain).then(|| format!("{written} ({known}) AS {}", quote_full_name(&name)))
    };
    let sources = match view.sources_as_written().filter_map(listed).join(", ") {
        sources if sources.is_empty() => sources,
        sources => format!(" SOURCES ({sources})"),
    };
    let written = view.written.as_ref().map(written_at).unwrap_or_default();
    if view.is_function() {
        let (name, clauses) = (quote_full_name(&view.name) + " ", sources + &written);
        let as_written =
            |(name, it): (_, &ViewSource)| if it.is_qualified { quote_full_name(name) } else { quote(&name.name) };
        let ty = &|ty| type_text(ty, schema);
        let result = function_script::result(view, view.returned_source().map(as_written), &quote, ty);
        return create_function(view, (&name, &result, &clauses, &view.sql), &quote, ty);
    }
    let kind = if view.is_plain() { "" } else { " PREBUILT MATERIALIZED" };
    format!("CREATE{kind} VIEW {}{sources}{written} AS {}", quote_full_name(&view.name), view.sql)
}

fn written_at(ViewClock { now, time_zone }: &ViewClock) -> String {
    let (column, mut instant) = (Value::to_array(Type::TimestampTz, [&Value::Int(*now)]), Vec::new());
    ColumnWriter::new(&column, Type::TimestampTz, TimeZone::default()).write_text(0, &mut instant);
    format!(" WRITTEN AT '{}' IN '{time_zone}'", String::from_utf8_lossy(&instant))
}

/// The type with its length, or its precision and scale.
pub fn declaration(ty: Type) -> String {
    match ty.modifier_text() {
        _ if let Some(element) = ty.element() => declaration(element) + "[]",
        // Only the catalog knows its name.
        _ if let Type::Enum(_) = ty => "text".into(),
        // A bare `character` would be one of a single character.
        modifier if modifier.is_empty() && ty != Type::Bpchar => expression::oids::without_modifier(ty).to_string(),
        modifier => format!("{}{modifier}", expression::oids::type_name(ty)),
    }
}

pub fn quote_full_name(name: &FullName) -> String {
    format!("{}.{}", quote(&name.schema), quote(&name.name))
}

/// Always in quotes: a backup must still be read when more words have become keywords.
pub fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
