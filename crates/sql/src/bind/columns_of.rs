//! `shardline.columns_of('name')`, which describes one table or view. Unlike `pg_catalog`, it reads no other
//! definition, so it works however large the catalog is.

use model::{Error, Expr, Result, Type, Value, logical::Logical};

use super::{Binder, scope::Field};
use crate::parse::relation_name;

const FIELDS: [(&str, Type); 6] = [
    ("schema", Type::Text),
    ("relation", Type::Text),
    ("position", Type::Integer),
    ("name", Type::Text),
    ("type", Type::Text),
    ("not_null", Type::Boolean),
];

impl Binder<'_> {
    /// There are no rows if nothing has the name.
    pub fn columns_of(&mut self, label: &str, args: &[Expr]) -> Result<(Logical, Vec<Field>)> {
        let [Expr::Literal(Value::Text(written), _)] = args else {
            return Err(Error::unsupported("shardline.columns_of with anything but one quoted name"));
        };
        // The name would be looked up in the search path of whoever reads the view.
        super::refuse(&[(self.defined_view.is_some(), "shardline.columns_of in a view")])?;
        let name = relation_name(written)?;
        self.check_database(&name)?;
        let mut rows = Vec::new();
        if let Some((found, named)) = self.look_up(&name) {
            for (column, position) in named.columns().iter().zip(1..) {
                rows.push(vec![
                    Value::Text(found.schema.clone()),
                    Value::Text(found.name.clone()),
                    Value::Int(position),
                    Value::Text(column.name.clone()),
                    Value::Text(crate::declaration(column.ty)),
                    Value::Boolean(column.not_null),
                ]);
            }
        }
        let field = |(name, ty): (&str, Type)| Field {
            name: name.into(),
            column: self.builder.names.column(format!("{label}.{name}"), ty),
        };
        let fields = Vec::from(FIELDS.map(field));
        Ok((Logical::Values { columns: fields.iter().map(|field| field.column).collect(), rows }, fields))
    }
}
