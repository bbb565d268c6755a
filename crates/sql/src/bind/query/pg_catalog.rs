//! The relations and functions of `pg_catalog` and `information_schema`.
//!
//! What they say is fixed by the statement's snapshot. So it is written into the plan, as arrays, and no node that runs the
//! plan needs to know any of the catalog.

use std::rc::Rc;

use expression::{Coercion, array::Draft};
use itertools::{Itertools, izip};
use model::{
    Error, Expr, FullName, Result, SqlState, TableColumn, Type, Value,
    logical::{Logical, Unnest},
};

use super::{
    QueryBinder, Rows,
    expr::quoted,
    function::no_such_function,
    row_order::RowOrder,
    scope::{Clause, Field, Scope},
};
use crate::{
    MemorySchema, Parameters,
    lower::tree,
    parse::{Syntax, expr_in, parse},
    pg_catalog::{self, Definition, Directory, Relation},
};

/// A statement may take so many values' worth of the catalog. Its plan is copied a few times.
const CATALOG_VALUES: usize = 3;

#[derive(Default)]
pub struct State<'a> {
    directory: Option<Rc<Directory<'a>>>,
    bytes: usize,
    /// Those of the functions that are being written out, innermost last.
    pub arguments: Vec<Vec<Expr>>,
    /// What the WHERE of the SELECT whose FROM is being bound says of the catalog's tables.
    pub wanted: Vec<super::one_relation::Wanted>,
    /// Whether the statement reads one of its relations.
    pub is_read: bool,
    /// Whether it has asked about definitions, also by a function such as `to_regclass`.
    pub is_consulted: bool,
    /// The type of the elements, if the statement has called `_pg_expandarray`.
    expanded: Option<Type>,
}

impl Relation {
    pub fn table_columns(&'static self) -> &'static [TableColumn] {
        self.columns.get_or_init(|| {
            let schema = MemorySchema::default();
            let mut binder = QueryBinder::new(&schema, &Default::default(), Parameters::NONE);
            binder.is_outlining = true;
            let outputs =
                binder.catalog_relation(self, None).expect("the catalog's views are valid").outputs.into_iter();
            let column = |(name, value): (_, Expr)| TableColumn {
                name,
                ty: expression::oids::without_modifier(value.ty()),
                not_null: false,
            };
            outputs.map(column).collect()
        })
    }
}

impl<'a> QueryBinder<'a> {
    fn directory(&mut self) -> Rc<Directory<'a>> {
        self.catalog.directory.get_or_insert_with(|| Rc::new(Directory::new(self.schema, &self.environment))).clone()
    }

    fn count_catalog(&mut self, bytes: usize) -> Result<()> {
        let limit_bytes = CATALOG_VALUES * expression::value_limit_bytes();
        self.catalog.bytes += bytes;
        if self.catalog.bytes <= limit_bytes {
            return Ok(());
        }
        Err(Error::new(SqlState::OUT_OF_MEMORY, "the catalog is too large for this node to answer this query on it")
            .with_detail(format!("With this node's memory, a statement may read {limit_bytes} bytes of it."))
            .with_hint("shardline.tables lists the tables. For more, give the node more memory."))
    }

    /// `only` is as for `Directory::rows`.
    pub fn catalog_relation(&mut self, relation: &'static Relation, only: Option<u32>) -> Result<Rows> {
        self.catalog.is_read = true;
        let rows = match &relation.definition {
            Definition::Table(constants) => self.catalog_table(relation, constants, only)?,
            Definition::View(text) => {
                let parsed = parse(text)?;
                let Syntax::Query(query) = parsed[0].syntax() else {
                    return Err(Error::internal("a view is no query"));
                };
                let outside =
                    (std::mem::take(&mut self.blocks), std::mem::take(&mut self.ctes), self.notes.respellings.take());
                let was_in_view = std::mem::replace(&mut self.resolver.is_in_catalog_view, true);
                let rows = self.query(query);
                ((self.blocks, self.ctes, self.notes.respellings), self.resolver.is_in_catalog_view) =
                    (outside, was_in_view);
                rows?
            }
        };
        self.builder.in_c.extend(rows.outputs.iter().flat_map(|(_, output)| output.columns()));
        Ok(rows)
    }

    fn catalog_table(
        &mut self,
        relation: &'static Relation,
        constants: &[Option<&str>],
        only: Option<u32>,
    ) -> Result<Rows> {
        let (mut outputs, mut varying, mut fixed) = (Vec::new(), Vec::new(), Vec::new());
        for (TableColumn { name, ty, .. }, constant) in izip!(relation.table_columns(), constants) {
            let column = self.builder.names.column(format!("{}.{name}", relation.name.name), *ty);
            outputs.push((name.clone(), column.into()));
            match *constant {
                None => varying.push(column),
                Some(pg_catalog::NULL) => fixed.push((column, tree::null(*ty))),
                Some(text) => {
                    fixed.push((
                        column,
                        Expr::Literal(expression::parse_text(text.as_bytes(), *ty, &self.environment)?, *ty),
                    ));
                }
            }
        }
        let (mut pieces, mut rows_each) = (Vec::new(), 0);
        if !self.is_outlining && self.parameters.will_run() {
            let (directory, types) = (self.directory(), varying.iter().map(|column| column.ty).collect_vec());
            self.catalog.is_consulted = true;
            let count = &mut |bytes| self.count_catalog(bytes);
            let rows = directory.rows((&relation.name.name, only), &types, count)?;
            (pieces, rows_each) = (rows.pieces, rows.longest_piece_rows as u64);
        }
        let plan = if pieces.is_empty() {
            Logical::Values { columns: varying, rows: pieces }
        } else {
            let names = &mut self.builder.names;
            let sets = varying.into_iter().map(|member| {
                // An array that is a member of a set is held as a bytea is.
                let ty = member.ty.array().unwrap_or(Type::Array(model::Element::Bytea));
                (names.column(names.of(member).to_owned(), ty), member)
            });
            let (sets, ordinality) = (sets.collect(), self.builder.names.column("ordinality", Type::BigInt));
            let unnest = Unnest { sets, ordinality, keeps_empty: false, rows_each, is_regular: true };
            Logical::Unnest { input: Box::new(Logical::Values { columns: unnest.reads(), rows: pieces }), unnest }
        };
        Ok(Rows { plan: tree::map(plan, fixed), outputs, order: RowOrder::default() })
    }

    /// pg_dump tells objects apart by this system column, and their own OID.
    pub fn with_tableoid(&mut self, mut bound: super::from::Relation, relation: &Relation) -> super::from::Relation {
        if let Definition::Table(_) = relation.definition {
            let column = self.builder.names.column("tableoid", Type::Oid);
            bound.plan =
                tree::map(bound.plan, vec![(column, Expr::Literal(Value::Int(relation.oid.into()), Type::Oid))]);
            bound.scope.tables[0].system_fields.push(Field { name: "tableoid".into(), column });
        }
        bound
    }

    /// Each element of the array is `name=value`, or a name alone.
    pub fn options_to_table(&mut self, args: Vec<Expr>) -> Result<Rows> {
        let [options] = &args[..] else { return no_such_function("pg_options_to_table", &args) };
        let options = self.cast(options.clone(), Type::TEXTS, Coercion::Implicit)?;
        let elements = self.set_function("unnest", vec![options], false, &None)?;
        let part = |(name, pattern): (&str, _)| {
            Ok((name.into(), self.call("substring", vec![elements.scope.fields[0].column.into(), quoted(pattern)])?))
        };
        let outputs =
            [("option_name", "^[^=]*"), ("option_value", "=(.*)")].map(part).into_iter().collect::<Result<_>>()?;
        Ok(Rows { plan: elements.plan, outputs, order: elements.order })
    }

    /// The OIDs that `pg_partition_ancestors` or `pg_partition_tree` returns, as an array.
    pub fn partition_kin(&mut self, name: &str, args: &[Expr]) -> Result<Expr> {
        match pg_catalog::functions(name.trim_start_matches("pg")).find(|it| it.parameters.len() == args.len()) {
            Some(function) => self.write_out_function(function, args),
            None => no_such_function(name, args),
        }
    }

    /// No partition has partitions, so whatever has a parent is a leaf.
    pub fn partition_tree(&mut self, args: &[Expr]) -> Result<Rows> {
        let all = self.partition_kin("pg_partition_tree", args)?;
        let each = self.set_function("unnest", vec![all], true, &None)?;
        let [oid, position] = [0, 1].map(|at| Expr::from(each.scope.fields[at].column));
        let ancestors = self.partition_kin("pg_partition_ancestors", std::slice::from_ref(&oid))?;
        let parent = expression::subscript(ancestors, vec![quoted("2")], &self.environment)?;
        let is_below = self.call(">", vec![position, quoted("1")])?;
        let outputs = vec![
            ("relid".into(), self.scalar_function("regclass", vec![oid])?),
            ("parentrelid".into(), self.scalar_function("regclass", vec![parent.clone()])?),
            ("isleaf".into(), tree::not(tree::is_null(parent))),
            ("level".into(), self.cast(is_below, Type::Integer, Coercion::Explicit)?),
        ];
        Ok(Rows { plan: each.plan, outputs, order: each.order })
    }

    pub fn rows_of_ancestors(&mut self, args: &[Expr], with_ordinality: bool) -> Result<Rows> {
        let all = self.partition_kin("pg_partition_ancestors", args)?;
        let each = self.set_function("unnest", vec![all], with_ordinality, &None)?;
        let relid = self.scalar_function("regclass", vec![each.scope.fields[0].column.into()])?;
        let ordinality = each.scope.fields.get(1).map(|field| (field.name.clone(), field.column.into()));
        let outputs = [("relid".into(), relid)].into_iter().chain(ordinality).collect();
        Ok(Rows { plan: each.plan, outputs, order: each.order })
    }

    /// The relation that stands for a function without parameters, as for `pg_get_keywords`.
    pub fn catalog_table_function(name: &str) -> Option<&'static Relation> {
        pg_catalog::relation(&FullName::new("pg_catalog", &format!("{name}()")))
    }

    /// None if the catalog has no function of this name.
    pub fn catalog_function(&mut self, name: &str, args: &[Expr]) -> Option<Result<Expr>> {
        if name.starts_with('_') && self.catalog.arguments.is_empty() && !self.resolver.is_in_catalog_view {
            return None;
        }
        let mut functions = pg_catalog::functions(name).peekable();
        if functions.peek().is_none() {
            return match name.strip_prefix('_')? {
                "look_up" => Some(self.look_up_in_map(args)),
                name => Some(expression::catalog_call(name, args.to_vec(), &self.environment)),
            };
        }
        let takes = |(arg, &ty): (&Expr, &Type)| match (arg.ty(), ty) {
            (from, Type::Reg(_)) if from.is_string() => true,
            (from, to) => to == Type::Unknown || expression::least_coercion(from, to) == Some(Coercion::Implicit),
        };
        let function = functions.find(|it| it.parameters.len() == args.len() && izip!(args, &it.parameters).all(takes));
        Some(function.map_or_else(|| no_such_function(name, args), |function| self.write_out_function(function, args)))
    }

    fn write_out_function(&mut self, function: &pg_catalog::Function, args: &[Expr]) -> Result<Expr> {
        let pass = |(arg, &ty): (&Expr, &Type)| {
            let arg = self.cast(arg.clone(), expression::oids::without_modifier(ty), Coercion::Explicit)?;
            Ok(self.once(arg))
        };
        let args = izip!(args, &function.parameters).map(pass).collect::<Result<_>>()?;
        self.catalog.arguments.push(args);
        let value =
            self.within(Scope::default(), Clause::Plain("a function"), |binder| binder.expr(&expr_in(function.body)?));
        self.catalog.arguments.pop();
        match (value?, function.result) {
            (value, ty @ Type::Reg(_)) => Ok(expression::retyped(value, ty)),
            (value, ty) => self.cast(value, ty, Coercion::Explicit),
        }
    }

    /// To `regclass` or one of its kin. As in PostgreSQL, a constant that names nothing fails even if no row needs it.
    pub fn cast_to_registry(&mut self, value: Expr, to: Type, coercion: Coercion) -> Result<Expr> {
        if expression::least_coercion(value.ty(), to).is_none_or(|least| coercion < least) {
            return expression::cast(value, to, coercion, &self.environment);
        }
        let is_literal = matches!(value, Expr::Literal(..));
        let named = self.catalog_function(&to.to_string(), &[value]).expect("each of these types has its function")?;
        Ok(if is_literal { Expr::Literal(self.constant(named, "a name")?, to) } else { named })
    }

    /// Only a key that is not a constant needs the whole map in the plan.
    fn look_up_in_map(&mut self, args: &[Expr]) -> Result<Expr> {
        let [name @ Expr::Literal(Value::Text(map), _), key] = args else {
            return Err(Error::internal("a map has no name"));
        };
        let key = self.cast(key.clone(), Type::Text, Coercion::Explicit)?;
        let key = if key.columns().is_empty() { expression::fold(key) } else { key };
        self.catalog.is_consulted |= &**map != "setting";
        let (mut found, mut entries) = (Value::Null, Draft::default());
        match &key {
            Expr::Literal(Value::Null, _) => {}
            _ if self.is_outlining => {}
            Expr::Literal(Value::Text(wanted), _) => self.directory().map(map, Some(wanted), |_, value| {
                found = Value::Text(value.into());
                self.count_catalog(value.len())
            })?,
            _ if !self.parameters.will_run() => {}
            _ => self.directory().map(map, None, |key, value| {
                [key, value].into_iter().for_each(|text| entries.push_text(Some(text)));
                self.count_catalog(key.len() + value.len())
            })?,
        }
        if let Expr::Literal(..) = key {
            return Ok(Expr::Literal(found, Type::Text));
        }
        let entries = Expr::Literal(Value::LongNumeric(entries.finish(<[u8]>::to_vec)), Type::TEXTS);
        expression::catalog_call("look_up", vec![name.clone(), key, entries], &self.environment)
    }

    /// `information_schema._pg_expandarray`, with which JDBC reads `pg_index`. Its rows `(x,n)` are texts here.
    pub fn expand_array(&mut self, args: Vec<Expr>) -> Result<Expr> {
        let element = match &args[..] {
            [array] => array.ty().element().filter(|ty| matches!(ty, Type::SmallInt | Type::Integer | Type::Oid)),
            _ => None,
        };
        self.catalog.expanded =
            Some(element.ok_or_else(|| Error::unsupported("_pg_expandarray of anything but integers"))?);
        // It counts from one, even in a vector.
        let args = vec![expression::slice(args[0].clone(), None, None, &self.environment)?];
        let x = self.set_in_select_list("unnest", args.clone(), None)?;
        let n = self.set_in_select_list("generate_subscripts", vec![args[0].clone(), quoted("1")], None)?;
        self.call("concat", vec![quoted("("), x, quoted(","), n, quoted(")")])
    }

    /// `(row).field`, which only a row of `expand_array` can be asked for.
    pub fn field_of_expanded(&mut self, row: Expr, field: &str) -> Result<Expr> {
        let (place, ty) = match (field, self.catalog.expanded, row.ty()) {
            ("x", Some(ty), Type::Text) => ("1", ty),
            ("n", Some(_), Type::Text) => ("2", Type::Integer),
            _ => return Err(Error::unsupported("a field of a row")),
        };
        let fields = self.call("btrim", vec![row, quoted("()")])?;
        let text = self.call("split_part", vec![fields, quoted(","), quoted(place)])?;
        let text = self.call("nullif", vec![text, quoted("")])?;
        self.cast(text, ty, Coercion::Explicit)
    }
}
