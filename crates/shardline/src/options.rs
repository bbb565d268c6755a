//! A node's options come from its flags, then from `SHARDLINE_*` variables, then from a TOML file.
//!
//! Variables and keys are turned into flags, so there is one definition of each option, and one check of its value.

use std::{collections::BTreeSet, ffi::OsString, fs, path::PathBuf};

use anyhow::{Context, Result, bail};
use clap::{Arg, Command, parser::ValueSource};
use toml::Value;

/// The flags that the variables and the file add to `given`, which begins with the name of `command`.
pub fn flags(mut command: Command, given: &[OsString], variable: impl Fn(&str) -> Option<String>) -> Result<Vec<Flag>> {
    command.build();
    // What is wrong with the command line is said when it is parsed for good.
    let Ok(matches) = command.clone().ignore_errors(true).try_get_matches_from(given) else { return Ok(Vec::new()) };
    let options: Vec<_> =
        command.get_arguments().filter(|option| option.get_long().is_some_and(|long| long != "help")).collect();
    let is_given = |option: &&&Arg| matches.value_source(option.get_id().as_str()) == Some(ValueSource::CommandLine);
    let mut settled: BTreeSet<_> = options.iter().filter(is_given).flat_map(|option| settles(option)).collect();

    let variables = options.iter().filter_map(|&option| {
        let name = format!("SHARDLINE_{}", key(option).to_uppercase());
        let value = variable(&name).filter(|value| !value.is_empty())?;
        Some((option, vec![value], name))
    });
    let path = matches.get_one::<PathBuf>("config").cloned();
    let path = path.or(variable("SHARDLINE_CONFIG").filter(|path| !path.is_empty()).map(PathBuf::from));
    let keys = path.clone().map_or(Ok(Vec::new()), |path| read(path, &options))?;

    let mut flags = Vec::new();
    for layer in [variables.collect(), keys] {
        let stronger = settled.clone();
        for (option, values, origin) in layer {
            if stronger.contains(option.get_id().as_str()) {
                continue;
            }
            let long = option.get_long().unwrap_or_default();
            let texts = match (option.get_action().takes_values(), values.concat().as_str()) {
                (true, _) => values.iter().map(|value| format!("--{long}={value}")).collect(),
                (false, "true" | "1") => vec![format!("--{long}")],
                (false, "false" | "0") => Vec::new(),
                (false, _) => bail!("{origin} must be true or false"),
            };
            match texts.is_empty() {
                true => settled.extend([option.get_id().as_str()]),
                false => settled.extend(settles(option)),
            }
            flags.extend(texts.into_iter().map(|text| Flag { text, origin: origin.clone() }));
        }
    }
    // A file that names no other node describes a cluster of one, so the package's unit needs no option for that.
    if let Some(path) = path.filter(|_| !settled.contains("alone")) {
        flags.push(Flag { text: "--alone".into(), origin: format!("the lack of join in {}", path.display()) });
    }
    Ok(flags)
}

pub struct Flag {
    pub text: String,
    /// The variable, or the key and its file.
    pub origin: String,
}

/// An option, its values, and where they were found.
type Setting<'a> = (&'a Arg, Vec<String>, String);

fn read<'a>(path: PathBuf, options: &[&'a Arg]) -> Result<Vec<Setting<'a>>> {
    let file = path.display();
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {file}"))?;
    let table: toml::Table = text.parse().with_context(|| format!("{file} is not TOML"))?;
    let options = options.iter().filter(|option| option.get_id() != "config");
    let setting = |(name, value): (String, Value)| {
        let origin = format!("{name} in {file}");
        let Some(option) = options.clone().find(|option| key(option) == name.replace('-', "_")) else {
            let known: Vec<_> = options.clone().filter(|option| !option.is_hide_set()).map(|it| key(it)).collect();
            bail!("{origin} is not an option. These are: {}", known.join(", "));
        };
        let values = if let Value::Array(values) = value { values } else { vec![value] };
        let text = |value| match value {
            Value::String(text) => Ok(text),
            Value::Integer(_) | Value::Float(_) | Value::Boolean(_) => Ok(value.to_string()),
            _ => bail!("{origin} must be a string, a number, true or false"),
        };
        Ok((*option, values.into_iter().map(text).collect::<Result<_>>()?, origin))
    };
    table.into_iter().map(setting).collect()
}

fn key(option: &Arg) -> String {
    option.get_long().unwrap_or_default().replace('-', "_")
}

/// The option and those that it overrules. `--init` keeps a file's `join`, as the nodes to ask before it founds.
fn settles(option: &Arg) -> Vec<&str> {
    match option.get_id().as_str() {
        "init" => vec!["init", "alone"],
        "join" | "alone" => vec!["init", "join", "alone"],
        id => vec![id],
    }
}

#[cfg(test)]
mod tests {
    use clap::Args;

    use super::*;

    fn added(line: &str, variables: &[(&str, &str)], file: &str) -> Result<String> {
        let path = tempfile::NamedTempFile::new()?;
        fs::write(&path, file)?;
        let mut given: Vec<OsString> = line.split(' ').map(Into::into).collect();
        given.extend(["--config".into(), path.path().into()]);
        let variable = |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.to_string());
        let flags = flags(crate::node::Arguments::augment_args(Command::new("node")), &given, variable)?;
        Ok(flags.into_iter().map(|flag| flag.text).collect::<Vec<_>>().join(" "))
    }

    #[test]
    fn a_flag_overrules_a_variable_and_a_variable_the_file() {
        let variables = [("SHARDLINE_NAME", "variable"), ("SHARDLINE_LOST_AFTER", "2")];
        let file = "name = 'file'\nlost_after = 3\nthreads = 4\njoin = ['1', '2']";
        assert_eq!(
            added("node --name flag", &variables, file).unwrap(),
            "--lost-after=2 --join=1 --join=2 --threads=4"
        );
    }

    #[test]
    fn an_option_overrules_its_alternatives() {
        assert_eq!(added("node", &[], "init = true").unwrap(), "--init");
        assert_eq!(added("node --join 1", &[], "init = true").unwrap(), "");
        assert_eq!(added("node", &[("SHARDLINE_INIT", "true")], "join = ['1']").unwrap(), "--init --join=1");
        assert_eq!(added("node --alone", &[], "join = ['1']").unwrap(), "");
        assert_eq!(added("node --init", &[], "alone = true").unwrap(), "");
        assert_eq!(added("node", &[], "threads = 1").unwrap(), "--threads=1 --alone");
        assert_eq!(added("node", &[("SHARDLINE_INIT", "false")], "init = true\njoin = ['1']").unwrap(), "--join=1");
    }

    #[test]
    fn what_is_not_understood_is_refused() {
        for file in ["memroy = '1GiB'", "init = 'perhaps'", "[memory]\nsize = 1", "memory = ", "config = 'other'"] {
            assert!(added("node", &[], file).is_err(), "{file}");
        }
    }
}
