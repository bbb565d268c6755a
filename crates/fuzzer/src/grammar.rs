//! Random texts from rules.
//!
//! A line `name:` starts a rule, and each indented line after it is one alternative. `name: a ¦ b` lists short ones.
//! `«name»` stands for any alternative of that rule, and `«=name»` for the same one throughout a text. `«»` is nothing,
//! and `« »` a space.

use std::collections::HashMap;

use itertools::Itertools;

use crate::dice::Dice;

pub struct Grammar {
    pub rules: HashMap<&'static str, Vec<&'static str>>,
}

impl Grammar {
    pub fn new(text: &'static str) -> Self {
        let (mut rules, mut name) = (HashMap::from([("", vec![""]), (" ", vec![" "])]), "");
        for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            let alternatives = line.strip_prefix("  ").unwrap_or_else(|| {
                let rest;
                (name, rest) = line.split_once(':').expect("a rule starts with its name");
                rest
            });
            rules.entry(name).or_default().extend(alternatives.split('¦').map(str::trim).filter(|it| !it.is_empty()));
        }
        Self { rules }
    }

    pub fn expand(&self, template: &'static str, dice: &Dice) -> String {
        self.expand_with(template, dice, &mut HashMap::new())
    }

    fn expand_with(&self, template: &'static str, dice: &Dice, fixed: &mut HashMap<&str, String>) -> String {
        let mut pieces = template.split(['«', '»']);
        let mut text = pieces.next().unwrap_or_default().to_owned();
        for (rule, after) in pieces.tuples() {
            let known = fixed.get(rule).cloned();
            let part = known
                .unwrap_or_else(|| self.expand_with(dice.pick(&self.rules[rule.trim_start_matches('=')]), dice, fixed));
            text.extend([&part, after]);
            fixed.extend(rule.starts_with('=').then_some((rule, part)));
        }
        text
    }
}
