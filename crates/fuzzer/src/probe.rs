//! Probes: single expressions over awkward values, from the grammar in `probes.txt`.
//!
//! Many are errors on purpose. Where PostgreSQL raises one, so must Shardline. Where PostgreSQL has an answer,
//! Shardline may raise an error, which is counted, but must never have another answer.

use std::sync::LazyLock;

use tokio_postgres::{Client, types::Type};

use crate::{
    answer::{self, Refusal, Verdict},
    dice::Dice,
    grammar::Grammar,
};

static GRAMMAR: LazyLock<Grammar> = LazyLock::new(|| Grammar::new(include_str!("probes.txt")));

pub struct Probe {
    /// Sets the time zone.
    pub setting: String,
    pub sql: String,
}

/// The type and the text of a probe's one value.
pub type Outcome = Result<(Type, Option<String>), Refusal>;

impl Probe {
    pub fn new(dice: &Dice) -> Self {
        let kind = dice.pick(&GRAMMAR.rules["probe"]);
        Self {
            setting: GRAMMAR.expand("SET TIME ZONE '«place»'", dice),
            sql: format!("SELECT {}", GRAMMAR.expand(kind, dice)),
        }
    }

    /// Writes into a column that CREATE TABLE AS has made, and reads the value back. It leaves `table` behind.
    pub fn stored(dice: &Dice, table: &str) -> Self {
        let column = dice.pick(&[
            "0::numeric",
            "0.0",
            "price",
            "price::numeric",
            "price::numeric(9,1)",
            "price + 1",
            "price * 1.5",
            "-price",
            "sum(price) OVER ()",
            "sum(units) OVER ()",
            "round(price, 1)",
            "coalesce(price, 0)",
            "price / units",
            "coalesce(price, price)",
            "coalesce(price, 0.00)",
            "greatest(price, 1::numeric(8,2))",
            "least(price, 1::numeric(7,2))",
            "nullif(price, 0)",
            "nullif(price, 0.125)",
            "nullif(-price, 0)",
            "CASE WHEN units > 1 THEN price ELSE 0::numeric(8,2) END",
            "CASE WHEN units > 1 THEN price END",
            "(SELECT price)",
            "(SELECT price + 0)",
            "(SELECT x FROM (VALUES (price), (1::numeric(8,2))) v (x) ORDER BY 1 LIMIT 1)",
            "(SELECT x FROM (VALUES (price), (1.00)) v (x) ORDER BY 1 LIMIT 1)",
        ]);
        let value = dice.pick(&[
            "7",
            "12.5",
            "0.37",
            "1.005",
            "'-2.0005'",
            "1e-9",
            "0.125::float8",
            "123456789.5",
            "2 / 3.0",
            "1.50",
        ]);
        let write = dice.pick(&["UPDATE @ SET v = #", "DELETE FROM @; INSERT INTO @ VALUES (#)"]);
        // Without the OFFSET, PostgreSQL would fold the expression, and take the type of the constant that is left.
        let setting = format!(
            "DROP TABLE IF EXISTS @; \
             CREATE TABLE @ AS SELECT {column} AS v FROM (SELECT 10.25::numeric(8,2) AS price, 3::bigint AS units OFFSET 0) q; {write}"
        );
        Self { setting: setting.replace('@', table).replace('#', value), sql: format!("SELECT v FROM {table}") }
    }

    pub async fn ask(&self, client: &Client) -> Outcome {
        let value = answer::rows(client, &format!("{}; {}", self.setting, self.sql)).await?.remove(0).remove(0);
        Ok((answer::types(client, &self.sql).await?.remove(0), value))
    }

    pub fn judge(&self, expected: &Outcome, actual: &Outcome) -> Verdict {
        let is_broken =
            |error: &Refusal| error.state.starts_with("XX") || error.state.len() != 5 || error.state == "57014";
        match (expected, actual) {
            (_, Err(error)) if is_broken(error) => {
                Verdict::Failed(format!("error {}", error.state), error.message.clone())
            }
            (Err(_), Err(_)) => Verdict::Same,
            // Beside a NULL, the other operand need not be computed.
            (Err(error), Ok((_, None))) if error.is_about_data() && self.sql.contains("NULL") => Verdict::Same,
            // Only what is computed from a declared numeric may have too many digits.
            (Ok((Type::NUMERIC, _)), Err(error)) if self.sql.contains("/* long */") => {
                Verdict::Failed(format!("error {}", error.state), error.message.clone())
            }
            (Ok(_), Err(error)) => Verdict::Refused(error.state.clone()),
            (Ok((of, Some(expected))), Ok((our_type, Some(actual))))
                if of == our_type && agree(of, expected, actual) =>
            {
                Verdict::Same
            }
            // Which of some equal values is their minimum or maximum is open.
            (Ok((Type::NUMERIC, Some(expected))), Ok((Type::NUMERIC, Some(actual))))
                if ["(SELECT min(x) FROM", "(SELECT max(x) FROM"].iter().any(|it| self.sql.contains(it))
                    && answer::without_scale(expected) == answer::without_scale(actual) =>
            {
                Verdict::Same
            }
            (Ok((Type::NUMERIC, Some(expected))), Ok((Type::NUMERIC, Some(actual))))
                if self.may_nearly_tie() && are_neighbours(expected, actual) =>
            {
                Verdict::Excused("PostgreSQL rounds a power wrongly that is nearly halfway")
            }
            (Ok(expected), Ok(actual)) if expected == actual => Verdict::Same,
            _ => Verdict::Failed("wrong answer".into(), format!("{actual:?} for {expected:?}")),
        }
    }

    /// `(1 + 1e-18) ^ 2.5` is within 1e-35 of halfway between two results. PostgreSQL computes only eight more digits than it keeps.
    fn may_nearly_tie(&self) -> bool {
        let halves = match self.sql.strip_prefix("SELECT power(") {
            Some(arguments) => arguments.split_once(", "),
            None => self.sql.split_once(" ^ "),
        };
        halves.is_some_and(|(base, exponent)| {
            ["1.000000000000000001)", "0.999999999999999999)"].iter().any(|near_one| base.contains(near_one))
                && [".5)", ".50)"].iter().any(|half| exponent.contains(half))
        })
    }

    /// With PostgreSQL's answer, in the form of the files in tests/sql.
    pub fn to_slt(&self, expected: &Outcome) -> String {
        let Self { setting, sql, .. } = self;
        let record = match expected {
            Ok((_, value)) => format!("query T\n{sql}\n----\n{}", answer::show(&vec![value.clone()])),
            Err(error) => format!("statement error ({})\n{sql}", error.state),
        };
        format!("statement ok\n{setting}\n\n{record}\n")
    }
}

/// Whether two texts that differ are one float. Any other value, a numeric too, has only one right text.
fn agree(of: &Type, expected: &str, actual: &str) -> bool {
    match *of {
        Type::FLOAT4 => expected.parse::<f32>().ok() == actual.parse().ok(),
        Type::FLOAT8 => expected.parse::<f64>().ok() == actual.parse().ok(),
        _ => expected == actual,
    }
}

/// Whether two numerics of one scale differ by one in their last place.
fn are_neighbours(a: &str, b: &str) -> bool {
    let units = |text: &str| text.replace('.', "").parse::<i128>().ok();
    a.len() == b.len() && units(a).zip(units(b)).is_some_and(|(a, b)| a.abs_diff(b) == 1)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn only_a_half_power_of_nearly_one_may_be_misrounded() {
        let may_tie = |sql: &str| Probe { setting: String::new(), sql: format!("SELECT {sql}") }.may_nearly_tie();
        assert!(may_tie("(SELECT 1.000000000000000001) ^ (1.50)"));
        assert!(may_tie("power((0.999999999999999999), (SELECT 2.5))"));
        assert!(!may_tie("power((2.5), (1.000000000000000001))"));
        assert!(!may_tie("(1.000000000000000001) ^ (0.05)"));
        assert!(!may_tie("(1.000000000000000001) * (1.5)"));
    }

    #[test]
    fn every_rule_is_defined_and_used() {
        let used = GRAMMAR.rules.values().flatten().flat_map(|text| text.split(['«', '»']).skip(1).step_by(2));
        assert_eq!(
            used.chain(["probe"]).unique().sorted().collect_vec(),
            GRAMMAR.rules.keys().copied().sorted().collect_vec()
        );
    }
}
