use std::{collections::BTreeMap, sync::Arc, time::Duration};

use expression::TimeZone;
use model::{Error, PUBLIC, Result, SYSTEM_SCHEMAS, SqlState, role::RoleId};
use planner::JoinStrategy;
use planner::steps::Keeping;

/// Every session keeps its settings. Every name in every statement is also looked for in each schema of the search path.
const MAX_VALUE_BYTES: usize = 2048;

pub const SESSION_AUTHORIZATION: &str = "session_authorization";
const ROLE: &str = "role";
const NO_ROLE: &str = "none";

/// What SET changes and SHOW returns.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub planner: planner::Settings,
    pub time_zone: TimeZone,
    pub statement_timeout: Option<Duration>,
    pub idle_in_transaction_timeout: Option<Duration>,
    /// On each node.
    pub query_memory_kib: Option<u32>,
    /// Whether a transaction is, unless it says otherwise.
    pub read_only: bool,
    pub is_serializable: bool,
    /// See `Environment::decimals`.
    pub decimals: bool,
    /// Neither later statements nor the adviser may learn from this session.
    pub forbids_reuse: bool,
    pub always_writes_files: bool,
    /// Each statement checks anew that the user may take these on.
    pub session_user: Option<String>,
    pub role: Option<String>,
    /// The roles that had those two names when they were set. A new role may take a dropped one's name.
    pub role_ids: [Option<RoleId>; 2],
    pub refuses_policies: bool,
    /// Unless it is the default.
    search_path: Option<Arc<[String]>>,
    /// Those that were set, as SHOW prints them.
    texts: BTreeMap<&'static str, String>,
}

struct Setting {
    name: &'static str,
    default: &'static str,
    /// Takes a value, and gives it back as SHOW prints it, or nothing if it is not valid.
    apply: fn(&mut Settings, &str) -> Option<String>,
    expected: &'static str,
}

const SETTINGS: &[Setting] = &[
    Setting {
        name: "shardline.join_strategy",
        default: "auto",
        expected: "auto, broadcast, shuffle or lookup",
        apply: |settings, value| {
            let value = value.to_lowercase();
            settings.planner.join_strategy = match value.as_str() {
                "auto" => JoinStrategy::Auto,
                "broadcast" => JoinStrategy::Broadcast,
                "shuffle" => JoinStrategy::Shuffle,
                "lookup" => JoinStrategy::Lookup,
                _ => return None,
            };
            Some(value)
        },
    },
    Setting {
        name: "shardline.keep_join_order",
        default: "off",
        expected: "on or off",
        apply: |settings, value| switch(&mut settings.planner.keeps_join_order, value),
    },
    Setting {
        name: "shardline.adaptive",
        default: "on",
        expected: "on or off",
        apply: |settings, value| switch(&mut settings.planner.adaptive, value),
    },
    Setting {
        name: "shardline.reuse",
        default: "on",
        expected: "on, off or always",
        apply: |settings, value| {
            let planner = &mut settings.planner;
            let is_always = value.eq_ignore_ascii_case("always");
            let shown = switch(&mut planner.reuse, if is_always { "on" } else { value })?;
            (planner.prefers_derived, settings.forbids_reuse) = (is_always, !planner.reuse);
            Some(if is_always { "always".into() } else { shown })
        },
    },
    // Gives computed numerics a fixed scale, so that Arrow and Parquet get decimals and not text. No speed was
    // measured. Off because it makes a quotient of 1e14 or more, and most below 1e-8, error 22003, and PostgreSQL's
    // clients do not need it. Turn it on for answers that become Arrow, as Flight and Parquet exports do themselves
    // (journal 642).
    Setting {
        name: "shardline.decimals",
        default: "off",
        expected: "on or off",
        apply: |settings, value| switch(&mut settings.decimals, value),
    },
    Setting {
        name: "shardline.estimate_scale",
        default: "1",
        expected: "a number above zero",
        apply: |settings, value| {
            settings.planner.estimate_scale =
                value.parse().ok().filter(|scale: &f64| scale.is_normal() && *scale > 0.0)?;
            Some(settings.planner.estimate_scale.to_string())
        },
    },
    Setting {
        name: "shardline.inline",
        default: "on",
        expected: "on or off",
        apply: |settings, value| switch(&mut true, value).inspect(|it| settings.always_writes_files = it == "off"),
    },
    Setting {
        name: "shardline.keep_work",
        default: "on",
        expected: "on, off or always",
        apply: |settings, value| {
            let is_always = value.eq_ignore_ascii_case("always");
            let shown = if is_always { "always".into() } else { switch(&mut true, value)? };
            settings.planner.keeping = match &*shown {
                "always" => Keeping::Always,
                "on" => Keeping::Auto,
                _ => Keeping::Never,
            };
            Some(shown)
        },
    },
    Setting {
        name: "shardline.query_memory",
        default: "0",
        expected: "a size in kB, MB or GB, or 0 for a fair share",
        apply: |settings, value| {
            let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
            let (_, kib) = KIB_PER_UNIT.iter().find(|(name, _)| *name == unit)?;
            settings.query_memory_kib =
                Some(number.trim().parse::<u32>().ok()?.checked_mul(*kib)?).filter(|&kib| kib > 0);
            Some(value.into())
        },
    },
    Setting {
        name: "shardline.random_stops",
        default: "off",
        expected: "on or off",
        apply: |settings, value| switch(&mut settings.planner.stops_at_random, value),
    },
    // Lets a staged binary COPY take back rows that were valid when they were written, though a CHECK that reads the
    // clock would refuse them now. Off because new rows must pass every test. Only a restore turns it on (journal bugs/2341).
    Setting {
        name: "shardline.restores_rows",
        default: "off",
        expected: "on or off",
        apply: |_, value| switch(&mut true, value),
    },
    Setting {
        name: "shardline.size_scale",
        default: "1",
        expected: "a number from 1 to 1000000",
        apply: |settings, value| {
            settings.planner.size_scale = value.parse().ok().filter(|scale| (1.0..=1e6).contains(scale))?;
            Some(settings.planner.size_scale.to_string())
        },
    },
    Setting {
        name: "shardline.without",
        default: "none",
        expected: "none, all, or a list of the techniques that EXPLAIN names, such as 'hot_keys, reduction'",
        apply: |settings, value| {
            settings.planner.without = value.parse().ok()?;
            Some(settings.planner.without.to_string())
        },
    },
    Setting {
        name: "statement_timeout",
        default: "0",
        expected: "a time in ms, s, min or h",
        apply: |settings, value| {
            settings.statement_timeout = Some(duration(value)?).filter(|timeout| !timeout.is_zero());
            Some(settings.statement_timeout.map_or("0".into(), show_duration))
        },
    },
    Setting {
        name: "idle_in_transaction_session_timeout",
        default: "0",
        expected: "a time in ms, s, min or h",
        apply: |settings, value| {
            settings.idle_in_transaction_timeout = Some(duration(value)?).filter(|timeout| !timeout.is_zero());
            Some(settings.idle_in_transaction_timeout.map_or("0".into(), show_duration))
        },
    },
    Setting {
        name: "TimeZone",
        default: "UTC",
        expected: "a time zone such as UTC or Europe/Paris",
        apply: |settings, value| {
            settings.time_zone = TimeZone::parse(value).ok()?;
            Some(settings.time_zone.shown(value))
        },
    },
    Setting {
        name: "client_encoding",
        default: "UTF8",
        expected: "UTF8",
        // asyncpg sends the quotes.
        apply: |_, value| one_of(value, &["utf8", "utf-8", "'utf-8'", "unicode", "sql_ascii"], "UTF8"),
    },
    Setting {
        name: "DateStyle",
        default: "ISO, MDY",
        expected: "ISO, MDY",
        apply: |_, value| one_of(value, &["iso", "iso, mdy", "iso,mdy"], "ISO, MDY"),
    },
    Setting {
        name: "search_path",
        default: "\"$user\", public",
        expected: "a list of schemas",
        apply: |settings, value| {
            let schemas = sql::names_in_list(value).ok()?;
            settings.search_path = Some(schemas.into());
            Some(value.into())
        },
    },
    Setting {
        name: "extra_float_digits",
        default: "1",
        expected: "1, 2 or 3",
        apply: |_, value| one_of(value, &["1", "2", "3"], value),
    },
    Setting { name: "application_name", default: "", expected: "any text", apply: |_, value| Some(value.into()) },
    Setting {
        name: "client_min_messages",
        default: "notice",
        expected: "a level",
        apply: |_, value| Some(value.into()),
    },
    Setting {
        name: SESSION_AUTHORIZATION,
        default: NO_ROLE,
        expected: "a role",
        apply: |settings, value| {
            settings.session_user = (value != NO_ROLE).then(|| value.into());
            settings.role_ids[0] = None;
            settings.set(ROLE, NO_ROLE).ok().map(|()| value.into())
        },
    },
    Setting {
        name: ROLE,
        default: NO_ROLE,
        expected: "a role",
        apply: |settings, value| {
            (settings.role, settings.role_ids[1]) = ((value != NO_ROLE).then(|| value.into()), None);
            Some(value.into())
        },
    },
    fixed("IntervalStyle", "postgres"),
    fixed("bytea_output", "hex"),
    // A dump sets these. Tables have only one way to be stored.
    Setting {
        name: "default_table_access_method",
        default: "shardline",
        expected: "shardline or heap",
        apply: |_, value| one_of(value, &["heap"], "shardline"),
    },
    fixed("transaction_timeout", "0"),
    // Pools of connections set it. Every transaction gets at least what these levels ask for.
    Setting {
        name: "default_transaction_isolation",
        default: "repeatable read",
        expected: "serializable, repeatable read, or a weaker level",
        apply: |settings, value| {
            let level = one_of(value, &["read uncommitted", "read committed", "repeatable read"], "repeatable read");
            let level = level.or(one_of(value, &["serializable"], "serializable"))?;
            settings.is_serializable = level == "serializable";
            Some(level)
        },
    },
    // Guards a session against its own writes, which is no measured gain. Off as in PostgreSQL, since sessions could
    // not write otherwise. Turn it on for reports. It is no right: the session can turn it off (journal 435, 767).
    Setting {
        name: "default_transaction_read_only",
        default: "off",
        expected: "on or off",
        apply: |settings, value| switch(&mut settings.read_only, value),
    },
    // There are no locks or functions, so every value of these two is honoured.
    Setting {
        name: "lock_timeout",
        default: "0",
        expected: "a time in ms, s, min or h",
        apply: |_, value| duration(value).map(|it| if it.is_zero() { "0".into() } else { show_duration(it) }),
    },
    Setting {
        name: "check_function_bodies",
        default: "on",
        expected: "on or off",
        apply: |_, value| switch(&mut true, value),
    },
    Setting {
        name: "row_security",
        default: "on",
        expected: "on or off",
        apply: |settings, value| switch(&mut true, value).inspect(|it| settings.refuses_policies = it == "off"),
    },
    // pg_dump sets it. No scan here starts where another is.
    Setting {
        name: "synchronize_seqscans",
        default: "on",
        expected: "on or off",
        apply: |_, value| switch(&mut true, value),
    },
    // The scripts of pg_dump begin by setting these.
    fixed("default_tablespace", ""),
    fixed("xmloption", "content"),
    fixed("integer_datetimes", "on"),
    fixed("max_identifier_length", "63"),
    fixed("password_encryption", "scram-sha-256"),
    // We have no indexes, but pgJDBC asks before it looks for foreign keys.
    fixed("max_index_keys", "32"),
    fixed("server_encoding", "UTF8"),
    fixed("server_version", "15.0"),
    fixed("server_version_num", "150000"),
    fixed("standard_conforming_strings", "on"),
    fixed("transaction_isolation", "repeatable read"),
];

/// A setting that clients ask about, and that has only one value here.
const fn fixed(name: &'static str, value: &'static str) -> Setting {
    Setting { name, default: value, expected: value, apply: |_, _| None }
}

impl Settings {
    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let setting = find(name)?;
        if value.len() > MAX_VALUE_BYTES {
            let message = format!("the value of \"{}\" is longer than {MAX_VALUE_BYTES} bytes", setting.name);
            return Err(Error::new(SqlState::INVALID_PARAMETER_VALUE, message));
        }
        let text = (setting.apply)(self, value).or_else(|| one_of(value, &[setting.default], setting.default));
        let text = text.ok_or_else(|| {
            let message = format!("invalid value for parameter \"{}\": \"{value}\"", setting.name);
            Error::new(SqlState::INVALID_PARAMETER_VALUE, message).with_hint(format!("Expected {}.", setting.expected))
        })?;
        self.texts.insert(setting.name, text);
        Ok(())
    }

    /// Fixes which role is meant by a name that has just been set.
    pub fn identify_roles(&mut self, id_of: impl Fn(&str) -> Option<RoleId>) {
        for (id, name) in self.role_ids.iter_mut().zip([&self.session_user, &self.role]) {
            *id = id.or_else(|| id_of(name.as_ref()?));
        }
    }

    pub fn id_of_role(&self, name: &str) -> Option<RoleId> {
        let mut set = self.role_ids.into_iter().zip([&self.session_user, &self.role]);
        set.find_map(|(id, own)| id.filter(|_| own.as_deref() == Some(name)))
    }

    pub fn memory_bytes(&self) -> usize {
        let texts = self.texts.values().chain(self.search_path.iter().flat_map(|names| names.iter()));
        texts.map(|text| 2 * size_of::<String>() + text.len()).sum()
    }

    pub fn search_path(&self, user: &str) -> Vec<String> {
        // A user may well be called `shardline`, and does not own the schema of that name.
        let own = Some(user).filter(|user| !SYSTEM_SCHEMAS.contains(user));
        let schemas: Vec<_> = match &self.search_path {
            Some(names) => names.iter().filter_map(|name| if name == "$user" { own } else { Some(name) }).collect(),
            None => own.into_iter().chain([PUBLIC]).collect(),
        };
        schemas.into_iter().map(String::from).collect()
    }

    /// The setting's proper name, and its value.
    pub fn show(&self, name: &str) -> Result<(&'static str, &str)> {
        find(name).map(|setting| self.entry(setting))
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        SETTINGS.iter().filter(|setting| !is_identity(setting.name)).map(|setting| self.entry(setting))
    }

    fn entry(&self, setting: &Setting) -> (&'static str, &str) {
        (setting.name, self.texts.get(setting.name).map_or(setting.default, String::as_str))
    }
}

/// As in PostgreSQL, SHOW ALL and RESET ALL leave these out.
pub fn is_identity(name: &str) -> bool {
    [ROLE, SESSION_AUTHORIZATION].contains(&name)
}

fn find(name: &str) -> Result<&'static Setting> {
    let unknown = || Error::new(SqlState::UNDEFINED_OBJECT, format!("unrecognized configuration parameter \"{name}\""));
    SETTINGS.iter().find(|setting| setting.name.eq_ignore_ascii_case(name)).ok_or_else(|| match name {
        "tables" => unknown().with_hint("Use psql's \\dt, or SELECT * FROM shardline.tables."),
        "work_mem" => unknown().with_hint("shardline.query_memory limits a query's memory on each node."),
        _ => unknown(),
    })
}

fn one_of(value: &str, spellings: &[&str], shown: &str) -> Option<String> {
    spellings.iter().any(|spelling| spelling.eq_ignore_ascii_case(value)).then(|| shown.into())
}

fn switch(flag: &mut bool, value: &str) -> Option<String> {
    let shown =
        one_of(value, &["on", "true", "yes", "1"], "on").or(one_of(value, &["off", "false", "no", "0"], "off"))?;
    *flag = shown == "on";
    Some(shown)
}

const KIB_PER_UNIT: [(&str, u32); 4] = [("GB", 1 << 20), ("MB", 1 << 10), ("kB", 1), ("", 1)];

const MILLIS_PER_UNIT: [(&str, u64); 5] = [("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1), ("", 1)];

fn duration(value: &str) -> Option<Duration> {
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    let (_, millis) = MILLIS_PER_UNIT.iter().find(|(name, _)| *name == unit)?;
    let millis = number.trim().parse::<f64>().ok()? * *millis as f64;
    (0.0..=f64::from(i32::MAX)).contains(&millis).then(|| Duration::from_millis(millis.round() as u64))
}

fn show_duration(duration: Duration) -> String {
    let millis = duration.as_millis() as u64;
    let (unit, size) = MILLIS_PER_UNIT.into_iter().find(|(_, size)| millis.is_multiple_of(*size)).unwrap_or(("ms", 1));
    format!("{}{unit}", millis / size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_value_changes_nothing() {
        let mut settings = Settings::default();
        settings.set("Shardline.Estimate_Scale", "0.50").unwrap();
        for bad in ["0", "-1", "NaN", "inf", "much"] {
            assert_eq!(
                settings.set("shardline.estimate_scale", bad).unwrap_err().state,
                SqlState::INVALID_PARAMETER_VALUE
            );
        }
        assert_eq!(
            (settings.planner.estimate_scale, settings.show("shardline.estimate_scale").unwrap().1),
            (0.5, "0.5")
        );
    }

    #[test]
    fn timeouts_take_units() {
        let mut settings = Settings::default();
        for (value, shown) in [("1500", "1500ms"), ("1.5 min", "90s"), ("120s", "2min"), ("0", "0")] {
            settings.set("statement_timeout", value).unwrap();
            assert_eq!(settings.show("statement_timeout").unwrap().1, shown);
        }
        assert_eq!(settings.statement_timeout, None);
    }
}
