//! How DataFusion calls a function of ours: for one row at a time, with arguments of whatever types.

use std::{
    hash::{Hash, Hasher},
    sync::Arc,
};

use datafusion::{
    arrow::{array::new_empty_array, datatypes::DataType},
    common::ScalarValue,
    logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature, Volatility},
};
use model::{Error, Result, SqlState};

use super::{arrays, directory::Directory, output::raise, syntax::quoted, values};

pub fn function(name: &str, body: Body, directory: &Arc<Directory>) -> ScalarUDF {
    Function {
        name: name.into(),
        signature: any_arguments(),
        body: Unkeyed(body),
        directory: Unkeyed(directory.clone()),
    }
    .into()
}

/// Each gives NULL if its first argument is NULL.
#[derive(Clone, Copy, Debug)]
pub enum Body {
    Boolean(fn(&Call) -> Result<Option<bool>>),
    Integer(fn(&Call) -> Result<Option<i32>>),
    /// An OID, and the name as which it prints.
    Named(fn(&Call) -> Result<Option<i32>>, fn(&Directory, i32) -> Option<String>),
    Size(fn(&Call) -> Result<Option<i64>>),
    Text(fn(&Call) -> Result<Option<String>>),
    Texts(fn(&Call) -> Vec<String>),
}

pub struct Call<'a> {
    pub directory: &'a Directory,
    pub args: &'a [ScalarValue],
}

impl Call<'_> {
    pub fn text(&self, at: usize) -> Option<String> {
        match self.args.get(at).filter(|arg| !arg.is_null())? {
            ScalarValue::Struct(named) => {
                ScalarValue::try_from_array(named.column(0), 0).ok().map(|oid| oid.to_string())
            }
            other => Some(other.to_string()),
        }
    }

    /// The first argument is an array, or the text of one.
    pub fn items(&self) -> Result<Vec<Option<String>>> {
        match self.args.first() {
            Some(ScalarValue::List(list)) => values::printed(&list.value(0)),
            _ => arrays::read(&self.text(0).unwrap_or_default()),
        }
    }

    pub fn number(&self, at: usize) -> Option<i64> {
        self.text(at)?.parse().ok()
    }

    pub fn oid(&self, at: usize) -> Option<i32> {
        self.number(at)?.try_into().ok()
    }

    /// The first argument, split at its dots. Unlike in SQL, a part needs no quotes to begin with a digit or hold a sign.
    pub fn name(&self) -> Option<Vec<String>> {
        let (text, mut parts) = (self.text(0)?, Vec::new());
        let mut rest = text.trim_ascii();
        loop {
            let mut part = String::new();
            if rest.starts_with('"') {
                // A doubled quote stands for one.
                while let Some(inside) = rest.strip_prefix('"') {
                    let piece;
                    (piece, rest) = inside.split_once('"')?;
                    part.push_str(piece);
                    part.extend(rest.starts_with('"').then_some('"'));
                }
            } else {
                let end = rest.find(|letter: char| letter == '.' || letter.is_ascii_whitespace());
                let word;
                (word, rest) = rest.split_at(end.unwrap_or(rest.len()));
                part = word.to_ascii_lowercase();
            }
            parts.push(sql::identifier(&quoted(Some(part).filter(|part| !part.is_empty())?)));
            if rest.is_empty() {
                return Some(parts);
            }
            rest = rest.trim_ascii_start().strip_prefix('.')?.trim_ascii_start();
        }
    }

    /// The first argument is an OID already, or a name that must exist.
    pub fn look_up(&self, by_name: fn(&Call) -> Option<i32>, state: SqlState, what: &str) -> Result<Option<i32>> {
        let missing = || Error::new(state, format!("{what} \"{}\" does not exist", self.text(0).unwrap_or_default()));
        self.oid(0).or_else(|| by_name(self)).ok_or_else(missing).map(Some)
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Function {
    name: String,
    signature: Signature,
    body: Unkeyed<Body>,
    directory: Unkeyed<Arc<Directory>>,
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> datafusion::error::Result<DataType> {
        Ok(match self.body.0 {
            Body::Boolean(_) => DataType::Boolean,
            Body::Integer(_) => DataType::Int32,
            Body::Named(..) => DataType::Struct(values::named_oid_fields()),
            Body::Size(_) => DataType::Int64,
            Body::Text(_) => DataType::Utf8,
            Body::Texts(_) => DataType::new_list(DataType::Utf8, true),
        })
    }

    fn invoke_with_args(&self, all: ScalarFunctionArgs) -> datafusion::error::Result<ColumnarValue> {
        for_each_row(&all, |args| {
            let call = Call { directory: &self.directory.0, args };
            let value = match self.body.0 {
                _ if args.first().is_some_and(ScalarValue::is_null) => return all.return_type().try_into(),
                Body::Boolean(body) => body(&call).map(ScalarValue::Boolean),
                Body::Integer(body) => body(&call).map(ScalarValue::Int32),
                Body::Named(body, name) => match body(&call).map_err(raise)? {
                    Some(0) => Ok(values::named_oid(0, "-".into())),
                    Some(oid) => Ok(values::named_oid(oid, name(call.directory, oid).unwrap_or(oid.to_string()))),
                    None => return all.return_type().try_into(),
                },
                Body::Size(body) => body(&call).map(ScalarValue::Int64),
                Body::Text(body) => body(&call).map(ScalarValue::Utf8),
                Body::Texts(body) => {
                    let texts: Vec<_> = body(&call).into_iter().map(ScalarValue::from).collect();
                    Ok(ScalarValue::List(ScalarValue::new_list_nullable(&texts, &DataType::Utf8)))
                }
            };
            value.map_err(raise)
        })
    }
}

/// DataFusion compares and hashes functions. This is a part of one that its name already decides.
#[derive(Debug)]
pub struct Unkeyed<T>(pub T);

impl<T> PartialEq for Unkeyed<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<T> Eq for Unkeyed<T> {}

impl<T> Hash for Unkeyed<T> {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

pub fn any_arguments() -> Signature {
    Signature::one_of(vec![TypeSignature::VariadicAny, TypeSignature::Nullary], Volatility::Stable)
}

pub fn for_each_row(
    call: &ScalarFunctionArgs,
    value: impl Fn(&[ScalarValue]) -> datafusion::error::Result<ScalarValue>,
) -> datafusion::error::Result<ColumnarValue> {
    let row = |at: usize| {
        let args = call.args.iter().map(|arg| match arg {
            ColumnarValue::Array(array) => ScalarValue::try_from_array(array, at),
            ColumnarValue::Scalar(value) => Ok(value.clone()),
        });
        value(&args.collect::<datafusion::error::Result<Vec<_>>>()?)
    };
    if call.args.iter().all(|arg| matches!(arg, ColumnarValue::Scalar(_))) {
        return row(0).map(ColumnarValue::Scalar);
    }
    let values = (0..call.number_rows).map(row).collect::<datafusion::error::Result<Vec<_>>>()?;
    let array =
        if values.is_empty() { new_empty_array(call.return_type()) } else { ScalarValue::iter_to_array(values)? };
    Ok(ColumnarValue::Array(array))
}
