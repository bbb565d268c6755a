//! SQL that is too long, too deep, too wide or too slow, written from the templates in `shapes.txt`.

use itertools::Itertools;

use super::values::Values;

const SHAPES: &str = include_str!("shapes.txt");

/// A repeated part grows to about this much text, which is more than any statement may have.
const LONGEST_BYTES: usize = 5 << 20;

/// The places in which a function can be computed: while planning, in a scan, a join, a sort key or a write.
const PLACES: [&str; 9] = [
    "SELECT {CONSTANT}",
    "SELECT {CONSTANT} IS NULL",
    "SELECT count({CALL}) FROM {ROWS} t",
    "SELECT count({CALL}) FROM {ROWS} t",
    "SELECT count(*) FROM {ROWS} t WHERE {CALL} IS NULL",
    "SELECT {CALL} FROM {ROWS} t",
    "SELECT x FROM {ROWS} t ORDER BY {CALL} LIMIT 5",
    "SELECT count(*) FROM small t JOIN (SELECT x AS y FROM small) u ON {CALL} IS NULL OR x = -y",
    "SELECT count({CONSTANT}) FROM pg_class",
];

pub struct Statement {
    pub title: String,
    pub setup: Vec<String>,
    pub sql: String,
}

pub fn call(values: &Values) -> Statement {
    write(values, values.dice.pick(&PLACES))
}

pub fn shape(values: &Values) -> Statement {
    write(values, values.dice.pick(&shapes()))
}

pub fn shapes() -> Vec<&'static str> {
    SHAPES.lines().filter(|line| !line.is_empty() && !line.starts_with("--")).collect()
}

pub fn write(values: &Values, template: &str) -> Statement {
    let folded = fill(values, template);
    let repeated_bytes: usize = repetitions(&folded).map(|(_, pattern)| pattern.len()).sum();
    let most = values.dice.pick(&[1600, LONGEST_BYTES]).min(LONGEST_BYTES / repeated_bytes.max(1));
    let times = values.size(most);
    unfold(folded, times)
}

/// Writes out a template that has no `{NAME}` left.
pub fn unfold(folded: String, times: usize) -> Statement {
    let sql = repetitions(&folded).map(|(before, pattern)| before.to_string() + &repeat(pattern, times)).join("");
    let sql = sql.replace("$n", &times.to_string());
    let mut parts: Vec<_> = sql.split(" => ").map(String::from).collect();
    let title = if folded.contains('«') { format!("{folded} -- each «..» {times} times") } else { folded };
    if parts.len() > 1 {
        parts.insert(0, "DROP SCHEMA IF EXISTS scratch CASCADE; CREATE SCHEMA scratch".into());
    }
    Statement { title, sql: parts.pop().unwrap_or_default(), setup: parts }
}

/// Replaces each `{NAME}`.
fn fill(values: &Values, template: &str) -> String {
    let Some((before, rest)) = template.split_once('{') else { return template.into() };
    let (name, after) = rest.split_once('}').expect("a template closes its braces");
    let scalar = |per_row| if values.dice.chance(85) { values.call(per_row) } else { values.operation(per_row) };
    let value = match name {
        "CALL" => scalar(true),
        "CONSTANT" => scalar(false),
        "AGGREGATE" => values.aggregate(),
        "WINDOW" => values.window(),
        "ROWS" => values.rows(),
        "VALUE" => values.of(values.any_type(), true),
        "TEXT" => values.of("text", true),
        "PIECE" => values.piece().into(),
        "TYPE" => values.any_type().into(),
        "SIZE" => values.value_bytes().to_string(),
        "JOIN" => values.dice.pick(&["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]).into(),
        "SET" => values.dice.pick(&["UNION", "UNION ALL", "INTERSECT", "EXCEPT ALL"]).into(),
        "FORMAT" => values.dice.pick(&["text", "csv", "binary"]).into(),
        _ => panic!("a template names {name}"),
    };
    format!("{before}{value}{}", fill(values, after))
}

/// Each stretch of plain text, with the pattern in the `«..»` after it.
fn repetitions(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.split("»").map(|part| part.split_once("«").unwrap_or((part, "")))
}

fn repeat(pattern: &str, times: usize) -> String {
    let (pattern, glue) = pattern.split_once('¦').unwrap_or((pattern, ""));
    let numbered = |at: usize| pattern.replace("$last", &(at - 1).to_string()).replace("$i", &at.to_string());
    match pattern.contains('$') {
        true => (1..=times).map(numbered).join(glue),
        false => std::iter::repeat_n(pattern, times).join(glue),
    }
}
