//! `shardline.columns_of('name')` and `shardline.definition_of('name')`, which describe one table or view. Unlike
//! `pg_catalog`, they read no other definition, so they work however large the catalog is. So does
//! `shardline.objects(first, count)`, which lists a few names.

use model::{Error, Expr, FullName, Result, Type, Value, acl::Privileges, logical::Logical};

use super::{QueryBinder, scope::Field};
use crate::{
    bind::resolve::{Named, as_table},
    parse::{Name, relation_name},
    rights_script::{container_rights, policies, relation_rights, sequence_grants},
};

const FIELDS: [(&str, Type); 6] = [
    ("schema", Type::Text),
    ("relation", Type::Text),
    ("position", Type::Integer),
    ("name", Type::Text),
    ("type", Type::Text),
    ("not_null", Type::Boolean),
];

impl QueryBinder<'_> {
    /// There are no rows if nothing has the name.
    pub fn columns_of(&mut self, label: &str, args: &[Expr]) -> Result<(Logical, Vec<Field>)> {
        let mut rows = Vec::new();
        if let Some((found, named)) = self.described("shardline.columns_of", args)? {
            let partition = self.schema.view(&found).and_then(|view| self.resolver.as_partition(view));
            for (at, column) in named.visible_columns() {
                let of_parent =
                    partition.as_ref().and_then(|it| it.parent.columns.get(it.parent.position(&column.name)?));
                rows.push(vec![
                    Value::Text(found.schema.clone()),
                    Value::Text(found.name.clone()),
                    Value::Int(at as i64 + 1),
                    Value::Text(column.name.clone()),
                    Value::Text(crate::declaration(column.ty)),
                    Value::Boolean(of_parent.unwrap_or(column).not_null),
                ]);
            }
        }
        Ok(self.description(label, &FIELDS, rows))
    }

    /// The statement of `shardline.definitions`, or no row. With `'schema'` as a second argument, the name is a schema's.
    /// With `'exact'`, a table's or a sequence's statements are those of a backup.
    /// With `'rights'`, `'schema rights'` or `'database rights'`, the statements are those for its owner and grants.
    pub fn definition_of(&mut self, label: &str, args: &[Expr]) -> Result<(Logical, Vec<Field>)> {
        let statement = match args {
            [name, Expr::Literal(Value::Text(kind), _)] if kind == "schema" => {
                let name = self.name_given("shardline.definition_of", std::slice::from_ref(name))?;
                let exists = name.schema.is_none() && self.schema.has_schema(&name.name);
                exists.then(|| crate::schema_definition(&name.name, self.schema))
            }
            [name, Expr::Literal(Value::Text(kind), _)] => {
                self.definition_of_kind(self.name_given("shardline.definition_of", std::slice::from_ref(name))?, kind)?
            }
            _ => match self.relation_or_function(&self.name_given("shardline.definition_of", args)?) {
                Some((_, Named::Table(table))) if !self.may_see_positions(&table) => {
                    Some(self.with_foreign_keys(crate::script::unused_definition(&table, self.schema), &table))
                }
                Some((_, Named::Table(table))) => {
                    self.need_for_positions(&table);
                    Some(self.with_foreign_keys(crate::table_definition(&table, self.schema), &table))
                }
                Some((_, Named::View(view))) => Some(crate::view_definition(&view, self.schema)),
                _ => None,
            },
        };
        let rows = statement.into_iter().map(|statement| vec![Value::Text(statement)]).collect();
        Ok(self.description(label, &[("statement", Type::Text)], rows))
    }

    /// How far a sequence has got takes SELECT, as `currval` does.
    fn may_see_positions(&self, table: &model::Table) -> bool {
        let (kind, acl) = (crate::rights::Secured::of(table).kind(), table.properties.acl());
        self.schema.identity().is_none_or(|it| it.actor.privileges(kind, &acl).contains(Privileges::SELECT))
    }

    fn need_for_positions(&self, table: &model::Table) {
        if !table.properties.sequences.is_empty() {
            self.resolver.need(table, Privileges::SELECT);
        }
    }

    /// A function goes by its stored name here.
    fn relation_or_function(&self, name: &Name) -> Option<(FullName, Named)> {
        self.resolver.look_up(name).or_else(|| self.resolver.look_up_function(name))
    }

    fn with_foreign_keys(&self, definition: String, table: &model::Table) -> String {
        [vec![definition], crate::foreign_key_statements(table, self.schema)].concat().join(";\n")
    }

    fn definition_of_kind(&self, name: Name, kind: &str) -> Result<Option<String>> {
        if kind == "exact" {
            let Some((_, Named::Table(table))) = self.resolver.look_up(&name) else { return Ok(None) };
            self.need_for_positions(&table);
            return Ok(Some(self.with_foreign_keys(crate::script::exact_definition(&table, self.schema), &table)));
        }
        if kind == "materialized view" {
            let query = self.resolver.look_up(&name).and_then(|(full, _)| self.schema.view(&full));
            return Ok(query.map(|view| crate::view_definition(&view, self.schema)));
        }
        let Some(roles) = self.schema.roles() else { return Ok(None) };
        let of_container = |schema| container_rights(schema, &self.schema.acl(schema), roles);
        Ok(match kind {
            "rights" => self.relation_or_function(&name).filter(|(full, _)| !full.is_system()).map(|(full, named)| {
                let grants =
                    relation_rights(&crate::quote_full_name(&full), &named.properties(), named.columns(), roles);
                let policies = match named {
                    Named::Table(table) => [sequence_grants(&table, roles), policies(&table, roles)].concat(),
                    Named::View(view) => policies(&as_table(&view), roles),
                    _ => Vec::new(),
                };
                [vec![grants], policies].concat().join(";\n")
            }),
            "schema rights" => self.schema.has_schema(&name.name).then(|| of_container(Some(&name.name))),
            "database rights" => Some(of_container(None)),
            _ => return Err(Error::unsupported(format!("a definition of the kind '{kind}'"))),
        })
    }

    pub fn objects(&mut self, label: &str, args: &[Expr]) -> Result<(Logical, Vec<Field>)> {
        super::refuse(&[(self.resolver.defined_view.is_some(), "shardline.objects in a view")])?;
        let objects = match *args {
            [Expr::Literal(Value::Int(first @ 1..), _), Expr::Literal(Value::Int(count @ 0..), _)] => {
                self.schema.objects(first as usize, count as usize)
            }
            _ => None,
        };
        let objects =
            objects.ok_or_else(|| Error::unsupported("shardline.objects with anything but a position and a count"))?;
        let fields: Vec<_> = objects.columns.iter().map(|column| (column.name.as_str(), column.ty)).collect();
        Ok(self.description(label, &fields, objects.rows))
    }

    fn described(&self, function: &str, args: &[Expr]) -> Result<Option<(FullName, Named)>> {
        Ok(self.resolver.look_up(&self.name_given(function, args)?))
    }

    pub fn name_given(&self, function: &str, args: &[Expr]) -> Result<Name> {
        let [Expr::Literal(Value::Text(written), _)] = args else {
            return Err(Error::unsupported(format!("{function} with anything but one quoted name")));
        };
        // The name would be looked up in the search path of whoever reads the view.
        super::refuse(&[(self.resolver.defined_view.is_some(), &format!("{function} in a view"))])?;
        let name = relation_name(written)?;
        self.resolver.check_database(&name).map(|()| name)
    }

    fn description(&mut self, label: &str, fields: &[(&str, Type)], rows: Vec<Vec<Value>>) -> (Logical, Vec<Field>) {
        let field = |&(name, ty): &(&str, Type)| Field {
            name: name.into(),
            column: self.builder.names.column(format!("{label}.{name}"), ty),
        };
        let fields: Vec<_> = fields.iter().map(field).collect();
        (Logical::Values { columns: fields.iter().map(|field| field.column).collect(), rows }, fields)
    }
}
