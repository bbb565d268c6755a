//! The definition of a new table, and the parts of it that ALTER TABLE shares.

use model::{
    Distribution, Error, Formula, FullName, Generated, IndexHint, Result, Sequence, SequenceId, SqlState, Table,
    TableColumn, Type, UniqueKey,
};

use super::{
    DefinitionBinder, fail,
    keys::{check_keys, distribute_by_key},
};
use crate::{
    OnCommit, Statement,
    bind::{
        query::{Rows, is_c, rename_outputs},
        resolve::{Named, check_unique, positions_in_parent},
    },
    limits::MAX_COLUMNS,
    lower::tree,
    parse::{
        CheckDefinition, ColumnDefinition, Contents, Distributed, Element, Including, KeyDefinition, Layout, Name,
        SequenceDefinition,
    },
};

impl DefinitionBinder<'_, '_> {
    pub fn create_table(
        &mut self,
        name: FullName,
        if_not_exists: bool,
        contents: &Contents,
        layout: &Layout,
        on_commit: Option<OnCommit>,
    ) -> Result<Statement> {
        let mut table = Table::new(Default::default(), name, Vec::new(), Distribution::Hashed(vec![0]));
        let query = self.table_contents(&mut table, contents)?;
        table.properties.has_undeclared_distribution = matches!(layout.distributed, Distributed::Unsaid);
        let is_like =
            matches!(contents, Contents::Columns(all) if all.iter().any(|it| matches!(it, Element::Like(..))));
        distribute_by_key(&mut table, is_like);
        distribute(&mut table, &layout.distributed)?;
        layout.partition_by.iter().try_for_each(|key| self.partition_by(&mut table, key, contents))?;
        check_keys(&table)?;
        cluster(&mut table, &layout.cluster_by)?;
        check_columns(&table)?;
        self.record_needs(&mut table);
        let query = query.map(|query| self.writer().finish_new_rows(&table, query)).transpose()?;
        Ok(Statement::CreateTable { table, if_not_exists, query, on_commit, replaced: None })
    }

    fn table_contents(&mut self, table: &mut Table, contents: &Contents) -> Result<Option<Rows>> {
        match contents {
            Contents::Columns(elements) => self.elements(table, elements).map(|()| None),
            Contents::Query { names, query, with_data } => {
                let mut rows = self.queries.query_to_store(query)?;
                rename_outputs(&mut rows, names)?;
                if !with_data {
                    rows.plan = tree::filter(rows.plan, [model::Expr::FALSE]);
                }
                for (name, value) in &mut rows.outputs {
                    *value = self.queries.typed(value.clone())?;
                    if expression::marks::is_in_c(std::slice::from_ref(value), &|it| {
                        self.queries.builder.in_c.contains(it)
                    }) {
                        table.properties.in_c.insert(table.columns.len());
                    }
                    table.columns.push(TableColumn { name: name.clone(), ty: value.ty(), not_null: false });
                }
                Ok(Some(rows))
            }
        }
    }

    fn elements(&mut self, table: &mut Table, elements: &[Element]) -> Result<()> {
        // A constraint may name columns that come after it.
        let (mut constraints, mut is_first_like) = (Vec::new(), true);
        for element in elements {
            match element {
                Element::Column(definition) => {
                    self.add_column(table, definition)?;
                    constraints.extend(&definition.constraints);
                }
                Element::Constraint(constraint) => constraints.push(constraint),
                Element::Like(source, including) => {
                    let distribution = self.copy_definition(table, source, including)?;
                    // As in Greenplum, so that a table and its copy are colocated.
                    if let (Some(distribution), true) = (distribution, std::mem::take(&mut is_first_like)) {
                        table.distribution = distribution;
                    }
                    check_columns(table)?;
                }
            }
        }
        check_columns(table)?;
        self.add_constraints(table, &constraints)
    }

    /// Without its CHECK constraints and keys.
    pub fn add_column(&mut self, table: &mut Table, definition: &ColumnDefinition) -> Result<()> {
        let position = table.columns.len();
        let ty = definition
            .user_type
            .as_ref()
            .map_or(Ok(definition.column.ty), |written| self.queries.type_written(written))?;
        table.columns.push(TableColumn { ty, ..definition.column.clone() });
        if let Some(collation) = &definition.collation
            && is_c(collation, ty.scalar())?
        {
            table.properties.in_c.insert(position);
        }
        definition.sequence.iter().try_for_each(|sequence| self.add_sequence(table, position, sequence))?;
        definition.default.iter().try_for_each(|default| self.set_default(table, position, default))
    }

    pub fn set_sequence(&self, table: &mut Table, position: usize, sequence: Sequence) -> Result<()> {
        let (ty, invalid) = (table.columns[position].ty, |message| fail(SqlState::INVALID_PARAMETER_VALUE, message));
        let Some((least, greatest)) = Sequence::range_of(ty) else {
            return invalid("identity column type must be smallint, integer, or bigint".into());
        };
        let (min, max) = sequence.limits(ty);
        // A backup may have a sequence that has given out its last value.
        let starts =
            [sequence.start.into()].into_iter().chain((!self.schema.is_being_restored()).then_some(sequence.first));
        if sequence.increment == 0 {
            return invalid("INCREMENT must not be zero".into());
        } else if min < least || max > greatest {
            return invalid(format!("MINVALUE or MAXVALUE is out of range for sequence data type {ty}"));
        } else if min >= max {
            return invalid(format!("MINVALUE ({min}) must be less than MAXVALUE ({max})"));
        } else if let Some(start) = { starts }.find(|start: &i128| !(min.into()..=max.into()).contains(start)) {
            return invalid(format!("START value ({start}) must lie between MINVALUE ({min}) and MAXVALUE ({max})"));
        }
        table.properties.sequences.insert(position, sequence);
        Ok(())
    }

    /// Gives the distribution of a source that is a table. A random one has no key yet.
    fn copy_definition(
        &mut self,
        table: &mut Table,
        source: &Name,
        including: &Including,
    ) -> Result<Option<Distribution>> {
        let (named, first) = (self.queries.resolver.source(source)?.1, table.columns.len());
        self.resolver().need_to_read(&named);
        let comments =
            named.visible_columns().into_iter().map(|(at, _)| named.properties().comments.get(&Some(at)).cloned());
        table.properties.comments.extend(
            (first..).zip(comments).filter_map(|(new, text)| Some((Some(new), text.filter(|_| including.comments)?))),
        );
        let partition = if let Named::View(view) = &named { self.resolver().as_partition(view.clone()) } else { None };
        let named = partition.as_ref().map_or(named, |it| Named::Table(it.parent.clone()));
        let columns = match &partition {
            Some(it) => positions_in_parent(&it.view).into_iter().map(|at| (at, &it.parent.columns[at])).collect(),
            None => named.visible_columns(),
        };
        let properties = named.properties();
        let moved = |old: usize| columns.iter().position(|(at, _)| *at == old).map(|index| first + index);
        for (new, (old, column)) in (first..).zip(&columns) {
            table.columns.push(TableColumn::clone(column));
            table.properties.in_c.extend(properties.in_c.contains(old).then_some(new));
            let default = properties.defaults.get(old).filter(|_| including.defaults);
            table.properties.defaults.extend(default.map(|formula| (new, formula.clone())));
            let drawn_from = properties.drawn_from.get(old).filter(|_| including.defaults);
            table.properties.drawn_from.extend(drawn_from.map(|&sequence| (new, sequence)));
            match (properties.sequences.get(old).cloned(), &named) {
                (Some(Sequence { generated: Generated::Serial, .. }), Named::Table(source)) if including.defaults => {
                    // The text gets the sequence's name whenever it is shown.
                    table.properties.drawn_from.insert(new, SequenceId { origin: source.origin, position: *old });
                    self.set_default(table, new, &Formula { sql: "nextval(''::regclass)".into(), written: None })?;
                }
                (Some(mut sequence), _) if including.identity && sequence.generated != Generated::Serial => {
                    sequence.restart(None);
                    self.add_sequence(table, new, &SequenceDefinition { sequence, name: None })?;
                }
                _ => {}
            }
        }
        for (name, check) in properties.checks.iter().filter(|_| including.constraints) {
            self.queries.draws.is_copy = true;
            self.add_check(table, &CheckDefinition { name: Some(name.clone()), condition: check.condition.clone() })?;
        }
        for IndexHint { method, keys } in properties.indexes.values().filter(|_| including.indexes) {
            let keys = keys.iter().filter_map(|&(old, order)| Some((moved(old)?, order))).collect();
            self.add_index(table, None, IndexHint { method: method.clone(), keys })?;
        }
        let Named::Table(source) = &named else { return Ok(None) };
        for key in properties.keys.values().filter(|_| including.indexes) {
            let UniqueKey { kind, nulls_distinct, is_enforced, .. } = *key;
            let columns = key.columns.iter().map(|&at| source.columns[at].name.clone()).collect();
            self.add_key(table, &KeyDefinition { name: None, kind, columns, nulls_distinct, is_enforced })?;
        }
        Ok(Some(match &source.distribution {
            Distribution::Hashed(key) => Distribution::Hashed(key.iter().filter_map(|&old| moved(old)).collect()),
            Distribution::Replicated => Distribution::Replicated,
        }))
    }
}

pub fn check_columns(table: &Table) -> Result<()> {
    check_unique(table.visible().map(|(_, column)| &column.name))?;
    if table.visible().next().is_none() {
        return Err(Error::unsupported("a table with no columns"));
    } else if let Some(column) = table.columns.iter().find(|column| matches!(column.ty.scalar(), model::Type::Reg(_))) {
        // Its values hold names, which a rename would outdate.
        return Err(
            Error::unsupported(format!("a stored column of type {}", column.ty)).with_hint("Cast it to text or oid.")
        );
    } else if table.visible().any(|(_, column)| column.ty == model::Type::VECTOR) {
        return Err(
            Error::unsupported("a stored column of type int2vector").with_hint("Cast it to smallint[] or text.")
        );
    } else if table.columns.len() > MAX_COLUMNS {
        return fail(SqlState::TOO_MANY_COLUMNS, format!("tables can have at most {MAX_COLUMNS} columns"));
    }
    Ok(())
}

pub fn distribute(table: &mut Table, distributed: &Distributed) -> Result<()> {
    table.properties.has_undeclared_distribution &= matches!(distributed, Distributed::Unsaid);
    table.distribution = match distributed {
        Distributed::Implied(said) => {
            return distribute(table, said).map(|()| table.properties.has_undeclared_distribution = true);
        }
        Distributed::Unsaid if table.distribution != Distribution::Hashed(Vec::new()) => return Ok(()),
        Distributed::Randomly if table.random_key().is_some() => return Ok(()),
        Distributed::Unsaid | Distributed::Randomly => add_random_key(table),
        Distributed::Replicated => Distribution::Replicated,
        Distributed::By(names) => Distribution::Hashed(positions(table, names, "DISTRIBUTED BY")?),
    };
    Ok(())
}

pub fn cluster(table: &mut Table, names: &[String]) -> Result<()> {
    table.properties.cluster_by = positions(table, names, "CLUSTER BY")?;
    Ok(())
}

pub fn positions(table: &Table, names: &[String], clause: &str) -> Result<Vec<usize>> {
    let position = |name: &String| match table.position(name) {
        Some(at) => Ok(at),
        None => fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" named in {clause} does not exist")),
    };
    check_unique(names.iter())?;
    names.iter().map(position).collect()
}

/// Splits and deletions find a row's shard by its key, so even a random distribution needs one.
fn add_random_key(table: &mut Table) -> Distribution {
    let position = table.columns.len();
    table.columns.push(TableColumn { name: "(random)".into(), ty: Type::Integer, not_null: false });
    table.properties.hidden.insert(position);
    Distribution::Hashed(vec![position])
}
