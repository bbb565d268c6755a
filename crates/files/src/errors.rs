//! One message serves the command line and SQL. They differ only in how an option is spelled.

use std::{fmt, io};

use model::{Error, SqlState};

use crate::options::NAMES;

/// With its place and its hint, which its own text leaves out.
pub fn explained(error: Error) -> anyhow::Error {
    Explained(error).into()
}

#[derive(Debug)]
struct Explained(Error);

impl fmt::Display for Explained {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.context.iter().try_for_each(|place| write!(f, "{place}: "))?;
        write!(f, "{}", self.0)?;
        self.0.hint.iter().try_for_each(|hint| write!(f, "\n{hint}"))
    }
}

impl std::error::Error for Explained {}

/// The error as a node gives it. Its first line is the message, and any others are the hint.
pub fn for_sql(error: anyhow::Error) -> Error {
    let state_of = |cause: &(dyn std::error::Error + 'static)| {
        let ours = cause.downcast_ref::<Error>().or(cause.downcast_ref().map(|Explained(error)| error));
        let is_io = cause.is::<io::Error>() || cause.is::<object_store::Error>();
        ours.map(|error| error.state).or(is_io.then_some(SqlState::FILE_UNAVAILABLE))
    };
    let state = error.chain().find_map(state_of).unwrap_or(SqlState::BAD_COPY_FORMAT);
    let text = format!("{error:#}").replace(&format!(" ({})", state.as_str()), "");
    let text = respelled(&text, |flag, option| (flag, option));
    match text.split_once('\n') {
        Some((message, hint)) => Error::new(state, message).with_hint(hint),
        None => Error::new(state, text),
    }
}

/// A node's message, as the command line gives it.
pub fn with_flags(text: &str) -> String {
    respelled(text, |flag, option| (option, flag))
}

/// Options are named only in advice, which comes after any value or name from a file.
fn respelled(text: &str, from_and_to: impl Fn(String, String) -> (String, String)) -> String {
    let start = ["say ", "Say ", "leave out ", ": with "].iter().filter_map(|words| text.find(words)).min();
    let (facts, advice) = text.split_at(start.unwrap_or(text.len()));
    let spellings = NAMES.iter().map(|&name| match name {
        "header" => from_and_to(" --no-header".into(), " HEADER false".into()),
        _ => from_and_to(format!(" --{}", name.replace('_', "-")), format!(" {}", name.to_uppercase())),
    });
    let others = [(" --decimal-point", " DECIMAL_COMMA false"), (" --header", " HEADER true")];
    let spellings = others.map(|(flag, option)| from_and_to(flag.into(), option.into())).into_iter().chain(spellings);
    facts.to_owned() + &spellings.fold(advice.to_owned(), |advice, (from, to)| advice.replace(&from, &to))
}
