//! A statement with writes in its WITH. Each write is bound as a statement of its own, and so is what follows the WITH.
//!
//! The rows of a RETURNING pass through the coordinator, which gives them to a later part as the input of its first query.

use std::collections::BTreeSet;

use expression::Environment;
use itertools::Itertools;
use model::{Error, Result, SqlState, logical::Query};

use super::{
    fail,
    query::{QueryBinder, Traits, returned_in},
    refuse,
    statements::StatementBinder,
};
use crate::{
    Bound, Parameters, Parsed, Premises, Schema, Statement,
    limits::too_complex,
    parse::{Chain, Link, Syntax, identifier},
};

/// Each binds all queries before it again.
const MAX_WRITES: usize = 32;

pub fn bind(
    parsed: &Parsed,
    chain: &Chain,
    schema: &dyn Schema,
    environment: &Environment,
    given: Parameters,
) -> Result<Bound> {
    let name_of = |link: &Link| match link {
        Link::Query(with) => identifier(&with.cte_tables[0].alias.name),
        Link::Write { name, .. } => name.clone(),
    };
    if let Some(name) = chain.links.iter().map(name_of).duplicates().next() {
        return fail(SqlState::DUPLICATE_ALIAS, format!("WITH query name \"{name}\" specified more than once"));
    }
    let writes = chain.links.iter().enumerate().filter_map(|(at, link)| match link {
        Link::Write { write, .. } => Some((&chain.links[..at], &**write)),
        Link::Query(_) => None,
    });
    if writes.clone().count() > MAX_WRITES {
        return Err(too_complex(format!("Its WITH has more than {MAX_WRITES} writes.")));
    }
    let (mut parts, mut needs, mut partition_uses, mut reads_catalog) = (Vec::new(), Vec::new(), Vec::new(), false);
    let (mut known_types, mut parameter_types, mut computed) = (None::<Vec<_>>, Ok(Vec::new()), BTreeSet::new());
    let (mut premises, mut returned, mut sequences) = (Premises::default(), Vec::new(), Default::default());
    for (links, syntax) in writes.chain([(&chain.links[..], &chain.last)]) {
        let parameters = known_types.as_deref().filter(|_| matches!(given, Parameters::Declared(_)));
        let mut visible = Vec::new();
        let prepare = &mut |binder: &mut QueryBinder| {
            binder.draws.used = Clone::clone(&sequences);
            bind_links(binder, links, &parts, &returned).map(|all| visible = all)
        };
        let (statement, mut queries) = StatementBinder::bind(
            (parsed, syntax),
            schema,
            environment,
            parameters.map_or(given, Parameters::Declared),
            prepare,
        )?;
        for at in needed(&visible, &queries.named_ctes) {
            match &visible[at] {
                Visible { is_readable: false, .. } => {
                    let message = format!("WITH query \"{}\" does not have a RETURNING clause", name_of(&links[at]));
                    return fail(SqlState::FEATURE_NOT_SUPPORTED, message);
                }
                Visible { is_repeatable, .. } => {
                    let what =
                        "a WITH query that may not give the same rows twice, in more than one write of a statement,";
                    refuse(&[(!computed.insert(at) && !is_repeatable, what)])?
                }
            }
        }
        check_apart(&statement, syntax, &parts)?;
        for (earlier, _) in &parts {
            if let Statement::Write(write) = earlier {
                queries.check_not_read_after(write)?;
            }
        }
        returned.push(std::mem::take(&mut queries.returned));
        sequences = std::mem::take(&mut queries.draws.used);
        let input = input_of(&statement)?;
        parts.push((statement, input));
        needs.extend(queries.resolver.needs.take());
        partition_uses.extend(queries.resolver.partition_uses.take());
        premises.add(queries.premises());
        reads_catalog |= queries.reads_catalog();
        parameter_types = queries.parameter_types();
        known_types = Some(queries.parameter_types_so_far());
    }
    Ok(Bound {
        statement: Statement::Chain(parts),
        parameter_types: parameter_types?,
        needs,
        partition_uses,
        reads_catalog,
        premises,
    })
}

/// An item of the WITH, as one part of the statement sees it.
struct Visible {
    /// The positions of the earlier items that it reads.
    reads: Vec<usize>,
    is_readable: bool,
    is_repeatable: bool,
}

fn bind_links(
    binder: &mut QueryBinder,
    links: &[Link],
    earlier: &[(Statement, Option<usize>)],
    returned: &[Vec<Traits>],
) -> Result<Vec<Visible>> {
    let (mut visible, mut writes) = (Vec::new(), earlier.iter().enumerate());
    for link in links {
        let (is_readable, is_repeatable) = match link {
            Link::Query(with) => binder.with(with).map(|()| (true, binder.last_cte_is_repeatable()))?,
            Link::Write { name, columns, .. } => {
                let Some((number, (Statement::Write(write), _))) = writes.next() else {
                    return Err(Error::internal("a write of a WITH has not been bound"));
                };
                binder.name_returned_rows((name, columns), number, (write, &returned[number]))?;
                (!write.returning.is_empty(), true)
            }
        };
        let reads = binder.named_ctes.drain(..).filter(|&at| at < visible.len()).collect();
        visible.push(Visible { reads, is_readable, is_repeatable });
    }
    Ok(visible)
}

/// The items that are `named`, and those that they read in turn.
fn needed(visible: &[Visible], named: &[usize]) -> BTreeSet<usize> {
    let mut all = BTreeSet::from_iter(named.iter().copied().filter(|&at| at < visible.len()));
    for (at, item) in visible.iter().enumerate().rev() {
        if all.contains(&at) {
            all.extend(&item.reads);
        }
    }
    all
}

/// A part does not see what the earlier ones have done. So it could delete a row again, or miss a key that they have added.
fn check_apart(statement: &Statement, syntax: &Syntax, earlier: &[(Statement, Option<usize>)]) -> Result<()> {
    let Statement::Write(write) = statement else { return Ok(()) };
    let only_adds = matches!(syntax, Syntax::Insert(insert) if insert.on_conflict.is_none());
    let is_written =
        earlier.iter().any(|it| matches!(&it.0, Statement::Write(other) if other.table.id == write.table.id));
    refuse(&[(
        is_written && !only_adds,
        "anything but a plain INSERT on a table that the statement's WITH has changed",
    )])
}

fn input_of(statement: &Statement) -> Result<Option<usize>> {
    let queries: Vec<&Query> = match statement {
        Statement::Query { query, .. } | Statement::CreateTable { query: Some(query), .. } => vec![query],
        Statement::Write(write) => write.steps.iter().map(|step| &step.query).chain([&write.query]).collect(),
        _ => return Err(Error::unsupported("this statement beside a write in a WITH")),
    };
    let is_read_late = queries[1..].iter().any(|query| !returned_in(query).is_empty());
    let read = returned_in(queries[0]);
    refuse(&[
        (is_read_late, "reading the rows of a write in a WITH in this clause"),
        (read.len() > 1, "reading the rows of two writes of a WITH in one query"),
    ])?;
    Ok(read.first().copied())
}
