//! The rows that are the same in every cluster: types, functions, collations and the like.

use std::{collections::BTreeMap, sync::LazyLock};

use expression::oids;
use itertools::Itertools;
use model::Result;

use super::{entries, rows::Rows};

/// The types whose name in SQL is not their name in `pg_type`, besides our own.
const SQL_NAMES: [(&str, &str); 3] = [("any", "\"any\""), ("timetz", "time with time zone"), ("varbit", "bit varying")];

const CSTRING: u32 = 2275;
const INTERNAL: u32 = 2281;
const BYTEA: u32 = 17;

#[derive(Clone)]
pub struct TypeEntry {
    pub oid: u32,
    pub name: String,
    /// As SQL spells it.
    pub sql_name: String,
    pub length: i16,
    kind: &'static str,
    category: &'static str,
    is_preferred: &'static str,
    element: u32,
    array: u32,
    input: &'static str,
    pub alignment: &'static str,
    pub storage: &'static str,
    pub collation: &'static str,
}

impl TypeEntry {
    pub fn is_by_value(&self) -> bool {
        matches!(self.length, 1 | 2 | 4 | 8)
    }

    /// The names of the functions for its text and binary formats: in, out, in and out.
    fn formats(&self) -> [String; 4] {
        ["in", "out", "recv", "send"].map(|task| format!("{}{task}", self.input.strip_suffix("in").unwrap_or_default()))
    }

    fn of_arrays(&self) -> Option<Self> {
        (self.array != 0).then(|| Self {
            oid: self.array,
            name: format!("_{}", self.name),
            sql_name: format!("{}[]", self.sql_name),
            length: -1,
            kind: "b",
            category: "A",
            is_preferred: "f",
            element: self.oid,
            array: 0,
            input: "array_in",
            alignment: if self.alignment == "d" { "d" } else { "i" },
            storage: "x",
            collation: self.collation,
        })
    }
}

pub static TYPES: LazyLock<BTreeMap<u32, TypeEntry>> = LazyLock::new(|| {
    let read = |line: &'static str| {
        let [oid, name, length, kind, category, is_preferred, element, array, input, alignment, storage, collation] =
            line.split(' ').collect_array()?;
        let (oid, element, array, length) =
            (oid.parse().ok()?, element.parse().ok()?, array.parse().ok()?, length.parse().ok()?);
        let other = SQL_NAMES.iter().find(|(short, _)| *short == name).map_or(name, |(_, long)| long);
        let (name, sql_name) = (name.into(), oids::type_of(oid, -1).map_or(other.into(), |ty| ty.to_string()));
        Some(TypeEntry {
            oid,
            name,
            sql_name,
            length,
            kind,
            category,
            is_preferred,
            element,
            array,
            input,
            alignment,
            storage,
            collation,
        })
    };
    let scalars = include_str!("types.txt").lines().filter_map(read);
    scalars.flat_map(|entry| [entry.of_arrays(), Some(entry)]).flatten().map(|entry| (entry.oid, entry)).collect()
});

pub struct FunctionEntry {
    pub name: String,
    pub parameters: Vec<u32>,
    pub result: u32,
    is_strict: bool,
    is_volatile: bool,
}

/// Those of ours whose parameters have fixed types, and those that `pg_type` names, by which drivers tell arrays from other
/// types. A function's OID is its position from one.
pub static FUNCTIONS: LazyLock<Vec<FunctionEntry>> = LazyLock::new(|| {
    let formats = TYPES.values().unique_by(|ty| ty.input).flat_map(|ty| {
        let types = [(CSTRING, ty.oid), (ty.oid, CSTRING), (INTERNAL, ty.oid), (ty.oid, BYTEA)];
        ty.formats().into_iter().zip(types).map(|(name, (parameter, result))| FunctionEntry {
            name,
            parameters: vec![parameter],
            result,
            is_strict: true,
            is_volatile: false,
        })
    });
    let ours = expression::plain_functions().map(|(name, parameters, result, is_strict, is_volatile)| FunctionEntry {
        name: name.into(),
        parameters: parameters.iter().map(|&ty| oids::oid(ty)).collect(),
        result: oids::oid(result),
        is_strict,
        is_volatile,
    });
    formats.chain(ours).collect()
});

/// The `regproc` of a function that `pg_type` names.
pub fn named_function(name: &str) -> Vec<u8> {
    let at = FUNCTIONS.iter().position(|function| function.name == name);
    expression::named_oid(at.map_or(0, |at| at as u32 + 1), name)
}

pub fn fill(table: &str, rows: &mut Rows) -> Result<()> {
    let listed = match table {
        "pg_am" => "2 heap t, 403 btree i, 405 hash i, 783 gist i, 2742 gin i, 3580 brin i, 4000 spgist i",
        "pg_collation" => "100 default d C C.UTF-8, 950 C c C C",
        "pg_language" => "12 internal f, 13 c f, 14 sql t",
        "pg_tablespace" => "1663 pg_default, 1664 pg_global",
        "pg_type" => return TYPES.values().try_for_each(|ty| add_type(ty, rows)),
        "pg_proc" => {
            return FUNCTIONS.iter().zip(1_u32..).try_for_each(|(it, oid)| {
                let (volatility, types) = (if it.is_volatile { 'v' } else { 's' }, it.parameters.iter().join(" "));
                let (count, none) = (it.parameters.len(), super::rows::NO_VALUE);
                #[rustfmt::skip]
                let added = rows.add(&[
                    &oid, &it.name, &11, &10, &12, &1, &0, &it.is_strict, &false, &volatility, &'s', &count, &it.result,
                    &types, &none, &"", &none,
                ]);
                added
            });
        }
        "pg_get_keywords()" => {
            return entries(include_str!("keywords.txt")).try_for_each(|(category, words)| {
                words.split_whitespace().try_for_each(|word| rows.add(&[&word, &&category[..1], &&category[2..]]))
            });
        }
        _ => return Ok(()),
    };
    listed.split(", ").try_for_each(|row| {
        let cells = row.split(' ').collect_vec();
        rows.add(&cells.iter().map(|cell| cell as _).collect_vec())
    })
}

fn add_type(ty: &TypeEntry, rows: &mut Rows) -> Result<()> {
    let TypeEntry {
        oid,
        name,
        length,
        kind,
        category,
        is_preferred,
        element,
        array,
        alignment,
        storage,
        collation,
        ..
    } = ty;
    let [input, output, receive, send] = &ty.formats();
    #[rustfmt::skip]
    let cells: [&dyn std::fmt::Display; _] = [
        oid, name, &11, &10, length, &ty.is_by_value(), kind, category, is_preferred, element, array, input, output, receive, send,
        alignment, storage, collation,
    ];
    rows.add(&cells)
}
