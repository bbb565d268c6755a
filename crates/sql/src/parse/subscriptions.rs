//! The grammar of CREATE, ALTER and DROP SUBSCRIPTION.

use std::fmt;

use model::{Error, Result, SqlState};
use sqlparser::tokenizer::Token;

use super::{
    names::quote_name,
    reader::{Reader, switch},
};

const FORMS: &str = "Write CREATE SUBSCRIPTION name CONNECTION 'text' PUBLICATION name, .. [WITH (option = value, ..)], \
    or ALTER SUBSCRIPTION name with ENABLE, DISABLE, CONNECTION 'text', REFRESH PUBLICATION, SET (slot_name = ..) or SKIP (lsn = ..).";

/// PostgreSQL's switches that we have only in one position.
const FIXED: [(&str, bool); 4] =
    [("binary", false), ("streaming", false), ("two_phase", false), ("disable_on_error", false)];

#[derive(Clone, Debug)]
pub struct SubscriptionCommand {
    pub name: String,
    pub verb: SubscriptionVerb,
}

#[derive(Clone, Debug)]
pub enum SubscriptionVerb {
    Create(NewSubscription),
    Enable(bool),
    Connect(ConnectionString),
    Refresh { copies_data: bool },
    SetSlot(Option<String>),
    Skip(Option<String>),
    Drop { if_exists: bool },
}

#[derive(Clone, Debug)]
pub struct NewSubscription {
    pub connection: ConnectionString,
    pub publications: Vec<String>,
    pub slot: String,
    /// If not, the rest is off too, and the first refresh finds the tables and the slot.
    pub connects: bool,
    pub creates_slot: bool,
    pub copies_data: bool,
    pub is_enabled: bool,
}

/// It may hold a password, so it does not print.
#[derive(Clone)]
pub struct ConnectionString(pub String);

impl fmt::Debug for ConnectionString {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("***")
    }
}

type Options = Vec<(String, Option<String>)>;

impl Reader<'_> {
    pub fn subscription_command(&mut self) -> Result<Option<SubscriptionCommand>> {
        let Some(phrase) = self.eat_any(&["create subscription", "alter subscription", "drop subscription"]) else {
            return Ok(None);
        };
        let read = |reader: &mut Self| {
            let if_exists = phrase == "drop subscription" && reader.eat("if exists");
            let name = reader.word()?;
            let verb = match phrase {
                "create subscription" => reader.new_subscription(&name)?,
                "alter subscription" => reader.subscription_alteration()?,
                _ => {
                    reader.eat_any(&["cascade", "restrict"]);
                    SubscriptionVerb::Drop { if_exists }
                }
            };
            if reader.at_end() { Ok(SubscriptionCommand { name, verb }) } else { Err(reader.unexpected()) }
        };
        // The usual message quotes the text near the mistake, which may be a password.
        read(self).map(Some).map_err(|error| match error.message.starts_with("syntax error") {
            true => Error::new(error.state, format!("syntax error in {}", phrase.to_uppercase())).with_hint(FORMS),
            false => error,
        })
    }

    fn new_subscription(&mut self, name: &str) -> Result<SubscriptionVerb> {
        self.expect("connection")?;
        let connection = self.connection_string()?;
        self.expect("publication")?;
        let (publications, mut slot) = (self.list(Self::word)?, name.into());
        let (mut connects, [mut creates_slot, mut copies_data, mut is_enabled]) = (true, [None; 3]);
        for (option, value) in if self.eat("with") { self.subscription_options()? } else { Vec::new() } {
            let is_on = || switch(&option, value.as_deref());
            match (option.as_str(), FIXED.iter().find(|(fixed, _)| *fixed == option)) {
                ("connect", _) => connects = is_on()?,
                ("create_slot", _) => creates_slot = Some(is_on()?),
                ("copy_data", _) => copies_data = Some(is_on()?),
                ("enabled", _) => is_enabled = Some(is_on()?),
                ("slot_name", _) => {
                    slot = unless_none(value).ok_or_else(|| Error::unsupported("a new subscription without a slot"))?
                }
                // Every commit is durable, which each of its values allows.
                ("synchronous_commit", _) => {}
                (_, Some(&(_, fixed))) if is_on()? == fixed => {}
                (_, Some((_, fixed))) => return Err(Error::unsupported(format!("{option} = {}", !fixed))),
                (_, None) => return Err(unrecognized(&option)),
            }
        }
        let given = [creates_slot, copies_data, is_enabled];
        if !connects && given.contains(&Some(true)) {
            return Err(Error::new(
                SqlState::SYNTAX_ERROR,
                "connect = false rules out create_slot, copy_data and enabled",
            ));
        }
        let [creates_slot, copies_data, is_enabled] = given.map(|given| given.unwrap_or(connects));
        let new = NewSubscription { connection, publications, slot, connects, creates_slot, copies_data, is_enabled };
        Ok(SubscriptionVerb::Create(new))
    }

    fn subscription_alteration(&mut self) -> Result<SubscriptionVerb> {
        let others = ["set publication", "add publication", "drop publication", "rename", "owner"];
        self.refuse(&others, "ALTER SUBSCRIPTION")?;
        Ok(match self.eat_any(&["enable", "disable", "connection", "refresh publication", "set", "skip"]) {
            Some(word @ ("enable" | "disable")) => SubscriptionVerb::Enable(word == "enable"),
            Some("connection") => SubscriptionVerb::Connect(self.connection_string()?),
            Some("set") => SubscriptionVerb::SetSlot(unless_none(self.only_option("slot_name")?)),
            Some("skip") => SubscriptionVerb::Skip(unless_none(self.only_option("lsn")?)),
            Some(_) => {
                let value = if self.eat("with") { self.only_option("copy_data")? } else { None };
                SubscriptionVerb::Refresh { copies_data: switch("copy_data", value.as_deref())? }
            }
            None => return Err(self.unexpected()),
        })
    }

    fn connection_string(&mut self) -> Result<ConnectionString> {
        self.quoted().map(ConnectionString).ok_or_else(|| self.unexpected())
    }

    fn subscription_options(&mut self) -> Result<Options> {
        let options: Options = self.in_parentheses(|reader| {
            Ok((reader.word()?, reader.eat_token(Token::Eq).then(|| reader.option_value()).transpose()?))
        })?;
        match itertools::Itertools::all_unique(&mut options.iter().map(|(name, _)| name)) {
            true => Ok(options),
            false => Err(Error::new(SqlState::SYNTAX_ERROR, "conflicting or redundant options")),
        }
    }

    fn only_option(&mut self, wanted: &str) -> Result<Option<String>> {
        let mut options = self.subscription_options()?;
        match options.iter().find(|(name, _)| name != wanted) {
            Some((other, _)) => Err(Error::unsupported(format!("the option \"{other}\" in ALTER SUBSCRIPTION"))),
            None => Ok(options.pop().and_then(|(_, value)| value)),
        }
    }
}

fn unless_none(value: Option<String>) -> Option<String> {
    value.filter(|value| value != "none")
}

fn unrecognized(option: &str) -> Error {
    Error::new(SqlState::SYNTAX_ERROR, format!("unrecognized subscription parameter: \"{option}\""))
}

impl SubscriptionCommand {
    pub fn tag(&self) -> &'static str {
        match self.verb {
            SubscriptionVerb::Create(_) => "CREATE SUBSCRIPTION",
            SubscriptionVerb::Drop { .. } => "DROP SUBSCRIPTION",
            _ => "ALTER SUBSCRIPTION",
        }
    }

    /// Whether it acts on the source too, which no ROLLBACK could undo.
    pub fn commits_by_itself(&self) -> bool {
        matches!(self.verb, SubscriptionVerb::Create(_) | SubscriptionVerb::Drop { .. })
    }

    /// The statement as it may be shown to others.
    pub(super) fn without_connection(&self) -> Option<String> {
        let has_connection = matches!(self.verb, SubscriptionVerb::Create(_) | SubscriptionVerb::Connect(_));
        has_connection.then(|| format!("{} {} CONNECTION ***", self.tag(), quote_name(&self.name)))
    }
}
