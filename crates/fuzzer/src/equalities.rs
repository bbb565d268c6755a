//! Pairs of texts that must give the same, and so need no oracle: an expression inside a function and outside it, and a
//! write inside WITH and the same statements one by one.

use std::{collections::HashSet, sync::LazyLock};

use itertools::Itertools;

use crate::{dice::Dice, grammar::Grammar};

static GRAMMAR: LazyLock<Grammar> = LazyLock::new(|| Grammar::new(include_str!("equalities.txt")));

/// A query for all that the writes may have changed.
pub const CONTENTS: &str = "SELECT to_json(t)::text FROM t UNION ALL SELECT to_json(log)::text FROM log";

/// Each is SQL, with semicolons between its statements.
pub struct Equality {
    /// For the owner of the tables, in a transaction. It makes the function, and may assume a role.
    pub setup: String,
    /// Each leaves the same rows in the tables as the other, and gives the same rows.
    pub sides: [Side; 2],
}

pub struct Side {
    /// Statements that come first, if any. The client inserts the rows that they give into the table `r`.
    pub kept: Option<String>,
    pub rest: String,
}

impl Equality {
    /// Makes the tables, the roles and their rights.
    pub fn tables(seed: u64) -> String {
        GRAMMAR.expand("«tables»", &Dice::new(seed, 0, HashSet::new()))
    }

    pub fn new(seed: u64, number: u64) -> Self {
        let text = GRAMMAR.expand("«equality»", &Dice::new(seed, number + 1, HashSet::new()));
        let (setup, with_call, without) = text.split('≡').collect_tuple().expect("it has three parts");
        let body = setup.split(['⟦', '⟧']).nth(1).expect("it has a function");
        let side = |text: &str, form: usize, call: &dyn Fn(&str, &str) -> String| {
            let text =
                with_each(text, ['‹', '›'], |forms| forms.split('‖').nth(form).expect("it has two forms").into());
            let text = with_each(&text, ['{', '}'], |arguments| {
                let (x, y) = split_arguments(arguments);
                call(x, y)
            });
            match text.split_once('↦') {
                Some((kept, rest)) => Side { kept: Some(kept.into()), rest: rest.into() },
                None => Side { kept: None, rest: text },
            }
        };
        let sides =
            [side(with_call, 0, &|x, y| format!("f({x}, {y})")), side(without, 1, &|x, y| written_out(body, x, y))];
        Self { setup: setup.replace(['⟦', '⟧'], ""), sides }
    }
}

/// With something else in place of each part between these brackets, which are not nested.
fn with_each(text: &str, brackets: [char; 2], replacement: impl Fn(&str) -> String) -> String {
    text.split(brackets)
        .enumerate()
        .map(|(at, part)| if at % 2 == 1 { replacement(part) } else { part.into() })
        .collect()
}

fn split_arguments(both: &str) -> (&str, &str) {
    let is_outside = |at: usize| both[..at].matches('(').count() == both[..at].matches(')').count();
    let (comma, _) = both.match_indices(',').find(|it| is_outside(it.0)).expect("there are two");
    (&both[..comma], &both[comma + 1..])
}

fn written_out(body: &str, x: &str, y: &str) -> String {
    let words = body.chars().chunk_by(|it| it.is_alphanumeric() || *it == '_');
    let text = words.into_iter().map(|(_, word)| match String::from_iter(word) {
        word if word == "x" => format!("({x})"),
        word if word == "y" => format!("({y})"),
        word => word,
    });
    format!("({})", String::from_iter(text))
}
