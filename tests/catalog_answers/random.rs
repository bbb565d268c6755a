//! Random queries on `c`, from a grammar of templates. In one, `{int}` stands for any template of that kind.

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

/// Below this depth every kind takes one of its leaves.
const DEPTH: usize = 3;

/// Each kind with its leaves and its other templates. `@` is the name of a table that is in sight, and `$` that of a
/// subquery's own.
const KINDS: [(&str, &[&str], &[&str]); 8] = [
    (
        "int",
        &["@.n", "@.n", "@.p", "@.p", "@.l", "0", "2", "(-3)", "32", "NULL::int", "'7'::int"],
        &[
            "({int} + {int})",
            "({int} - {int})",
            "({int} * {int})",
            "({int} / nullif({int}, 0))",
            "({int} % nullif({int}, 0))",
            "(- {int})",
            "({int} & {int})",
            "abs({int})",
            "({int}::bigint * 3000000000 / 2999999999)::int",
            "({int} / 4.0)::int",
            "({int}::float8 / 2)::int",
            "round({int} * 1.5)::int",
            "{bool}::int",
            "length({text})",
            "position('a' IN {text})",
            "coalesce({int}, {int})",
            "nullif({int}, {int})",
            "greatest({int}, {int})",
            "CASE WHEN {bool} THEN {int} ELSE {int} END",
            "CASE {int} WHEN {int} THEN {int} WHEN 2 THEN 5 END",
            "(ARRAY[{int}, {int}])[{int}]::int",
            "(SELECT count(*)::int FROM c $ WHERE {bool})",
            "(SELECT max($.p + {int}) FROM c $ WHERE {bool})",
            "(SELECT {int} FROM c $ WHERE {bool} ORDER BY 1 DESC LIMIT 1)",
        ],
    ),
    (
        "text",
        &["@.name", "@.name", "@.t", "@.nullable", "'id'::text", "''::text", "NULL::text"],
        &[
            "({text} || {text})",
            "({text} || {int})",
            "concat({text}, {int}, {bool})",
            "upper({text})",
            "substr({text}, {int}, 2)",
            "left({text}, {int})",
            "replace({text}, 'a', {text})",
            "quote_ident({text})",
            "{int}::text",
            "{bool}::text",
            "{text}::varchar(2)",
            "coalesce({text}, 'none')",
            "CASE WHEN {bool} THEN {text} ELSE 'x' END",
            "ARRAY[{text}, {text}]::text",
            "array_to_string(ARRAY(SELECT {text} FROM c $ WHERE {bool} ORDER BY 1 LIMIT 3), '/')",
            "(SELECT min($.name || {text}) FROM c $ WHERE {bool})",
        ],
    ),
    (
        "bool",
        &[
            "(@.n {op} @.n)",
            "(@.p {op} 32)",
            "(@.t = @.t)",
            "(@.p = @.p)",
            "(@.l IS NULL)",
            "(@.name < 'id')",
            "NULL::bool",
        ],
        &[
            "({int} {op} {int})",
            "({int} {op} '12')",
            "({int} {op} 2.5)",
            "({text} {op} {text})",
            "({bool} AND {bool})",
            "({bool} OR {bool})",
            "(NOT {bool})",
            "({bool} IS NOT TRUE)",
            "({bool} = {bool})",
            "({int} IS NULL)",
            "({int} IS DISTINCT FROM {int})",
            "({int} {not} BETWEEN {int} AND {int})",
            "({int} {not} IN (1, 32, {int}))",
            "({text} {not} IN ('id', {text}))",
            "({text} {not} LIKE '%a_%')",
            "({text} ~* '^[a-n]')",
            "({int} {op} {all} (ARRAY[{int}, {int}]))",
            "({int} {op} {all} ('{2,NULL,32}'))",
            "(@.p {not} IN (SELECT {int} FROM c $ WHERE {bool}))",
            "(@.n {op} {all} (SELECT {int} FROM c $ WHERE {bool}))",
            "({not} EXISTS (SELECT 1 FROM c $ WHERE {bool}))",
        ],
    ),
    ("op", &["=", "=", "<>", "<", "<=", ">"], &[]),
    ("not", &["", "NOT"], &[]),
    ("all", &["ANY", "ALL"], &[]),
    ("join", &["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"], &[]),
    ("way", &["", "DESC", "NULLS FIRST", "DESC NULLS LAST"], &[]),
];

/// Each with the tables that its expressions see. Those that end in a LIMIT are wholly ordered.
const QUERIES: [(&str, &[&str]); 14] = [
    ("SELECT {int}, {text}, {bool} FROM c a", &["a"]),
    ("SELECT a.name, {int} FROM c a WHERE {bool} AND {bool}", &["a"]),
    ("SELECT DISTINCT {int}, {bool} FROM c a WHERE {bool}", &["a"]),
    ("SELECT {int} AS x, {text} AS y FROM c a ORDER BY x {way}, 2 {way} OFFSET 1 LIMIT 12", &["a"]),
    ("SELECT a.t, a.n FROM c a ORDER BY a.n + {int} {way}, a.t, a.n LIMIT 9", &["a"]),
    ("SELECT a.n + {int}, count(*), sum({int}), min({text}), avg(a.p), bool_or({bool}) FROM c a GROUP BY 1", &["a"]),
    ("SELECT count({int}), sum(DISTINCT a.p), max(a.n) FILTER (WHERE {bool}) FROM c a WHERE {bool}", &["a"]),
    ("SELECT a.t, string_agg({text}, ',' ORDER BY a.n) FROM c a GROUP BY a.t HAVING max({int}) > 1", &["a"]),
    ("SELECT a.name, rank() OVER (ORDER BY a.p + {int} {way}), sum({int}) OVER (PARTITION BY a.t) FROM c a", &["a"]),
    ("SELECT a.name, b.name, {int} FROM c a {join} c b ON a.p = b.p AND {bool} WHERE {bool}", &["a", "b"]),
    (
        "SELECT a.n, b.n, d.n FROM c a {join} c b ON a.p = b.n * 8 {join} c d ON d.l = b.l WHERE {bool}",
        &["a", "b", "d"],
    ),
    ("SELECT n, a.name, b.p FROM c a LEFT JOIN (SELECT * FROM c WHERE p > 20) b USING (n) WHERE {bool}", &["a", "b"]),
    ("SELECT {int}, {text} FROM c a EXCEPT SELECT {int}, {text} FROM c a UNION SELECT {int}, NULL FROM c a", &["a"]),
    ("SELECT * FROM (SELECT {int} AS x FROM c a INTERSECT SELECT {int} FROM c a) s WHERE x IS NULL OR x > 1", &["a"]),
];

/// With whether the order of its rows is fixed.
pub fn query(mut rng: StdRng) -> (String, bool) {
    let (template, tables) = QUERIES.choose(&mut rng).unwrap();
    let tables: Vec<_> = tables.iter().map(|name| name.to_string()).collect();
    (expand(template, &tables, 0, &mut rng), template.contains("LIMIT"))
}

fn expand(template: &str, outer: &[String], depth: usize, rng: &mut StdRng) -> String {
    let (own, mut inner) = (format!("s{depth}"), outer.to_vec());
    inner.extend(template.contains('$').then(|| own.clone()));
    let template = template.replace('$', &own);
    let (mut text, mut rest) = (String::new(), template.as_str());
    while let Some(letter) = rest.chars().next() {
        let kind = KINDS.iter().find_map(|kind| Some((kind, rest.strip_prefix(&format!("{{{}}}", kind.0))?)));
        if let Some(((_, leaves, others), after)) = kind {
            let is_leaf = others.is_empty() || depth >= DEPTH || rng.random_ratio(depth as u32 + 1, 5);
            text += &expand(if is_leaf { leaves } else { others }.choose(rng).unwrap(), &inner, depth + 1, rng);
            rest = after;
        } else {
            text += if letter == '@' { outer.choose(rng).unwrap() } else { &rest[..1] };
            rest = &rest[1..];
        }
    }
    text
}
