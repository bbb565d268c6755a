//! A constant such as `'t'::regclass` in a view keeps the schema that it meant when the view was made.

use std::ops::ControlFlow;

use itertools::{Itertools, izip};
use model::{FullName, Registry, Result, Type, temporary::is_temporary};
use sqlparser::ast;

use super::{
    Binder,
    expr::unnested,
    function::{built_in, plain_call},
};
use crate::{
    parse::{Syntax, ViewDefinition, parse, relation_name, respelled},
    pg_catalog,
};

impl Binder<'_> {
    /// The definition with a schema in each such constant, so that no reader's search path counts. None if none lacks one.
    pub fn with_qualified_constants(&self, definition: &ViewDefinition) -> Result<Option<ViewDefinition>> {
        if self.schema.is_being_restored() || self.qualified_constants(&definition.query).is_empty() {
            return Ok(None);
        }
        // The places in `definition.query` are those in the whole statement.
        let text = respelled(&definition.text, self.qualified_constants(&*query_in(&definition.text)?));
        Ok(Some(ViewDefinition { query: query_in(&text)?, text, ..definition.clone() }))
    }

    fn qualified_constants(&self, query: &ast::Query) -> Vec<(sqlparser::tokenizer::Span, String)> {
        let qualified = |constant: &ast::Expr| {
            let ast::Expr::Value(value) = unnested(constant) else { return None };
            let name = relation_name(&value.value.clone().into_string()?).ok().filter(|name| name.schema.is_none())?;
            let mut candidates = self.schemas_for(&name).into_iter().map(|schema| FullName::new(schema, &name.name));
            let full = candidates.find(|full| self.find(full).is_some() || self.names_a_part(full))?;
            let text = format!("{}.{}", expression::quote_ident(&full.schema), expression::quote_ident(&full.name));
            (!full.is_system() && !is_temporary(&full.schema))
                .then(|| (value.span, format!("'{}'", text.replace('\'', "''"))))
        };
        let mut found = Vec::new();
        let _ = ast::visit_expressions(query, |expr| {
            found.extend(relation_operands(expr).into_iter().filter_map(qualified));
            ControlFlow::<()>::Continue(())
        });
        found.into_iter().sorted().dedup().collect()
    }
}

/// Those that the expression takes as a `regclass`.
fn relation_operands(expr: &ast::Expr) -> Vec<&ast::Expr> {
    match expr {
        ast::Expr::Cast { expr, data_type, .. } => {
            let is_regclass = ["regclass", "pg_catalog.regclass"].contains(&&*data_type.to_string().to_lowercase());
            Vec::from_iter(is_regclass.then_some(&**expr))
        }
        // In PostgreSQL, `has_table_privilege` and its kin take a text, and look it up at each call.
        ast::Expr::Function(function)
            if let Ok(name) = built_in(&function.name)
                && !name.starts_with("has_") =>
        {
            let args = plain_call(expr, &name).unwrap_or_default();
            let function = pg_catalog::functions(&name).find(|it| it.parameters.len() == args.len());
            let typed = izip!(args, function.iter().flat_map(|it| &it.parameters));
            typed.filter(|(_, ty)| **ty == Type::Reg(Registry::Class)).map(|(arg, _)| arg).collect()
        }
        _ => Vec::new(),
    }
}

fn query_in(text: &str) -> Result<Box<ast::Query>> {
    match parse(text)?.first().map(|parsed| parsed.syntax()) {
        Some(Syntax::Query(query)) => Ok(query.clone()),
        _ => Err(model::Error::internal("a view's text is not a query")),
    }
}
