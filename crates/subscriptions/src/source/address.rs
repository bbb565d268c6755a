//! Connection strings, in both of libpq's forms. No error quotes one, since any part of a malformed one may be a password.

use std::collections::BTreeMap;

use catalog::subscription::SourceAddress;
use model::{Error, Result, SqlState};
use percent_encoding::percent_decode_str;

const SETTINGS: [&str; 10] = [
    "host",
    "port",
    "dbname",
    "user",
    "password",
    "sslmode",
    "sslrootcert",
    "channel_binding",
    "connect_timeout",
    "options",
];

/// A subscription's definition goes to every node.
const MAX_BYTES: usize = 4096;

/// Nothing is taken from a node's environment or from its files of passwords.
pub struct Address {
    settings: BTreeMap<String, String>,
    pub password: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum SslMode {
    Disable,
    Allow,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

impl Address {
    pub fn parse(text: &str) -> Result<Self> {
        let uri = text.strip_prefix("postgresql://").or(text.strip_prefix("postgres://"));
        let settings = uri.map_or_else(|| keywords(text), parts_of_uri).filter(|_| text.len() <= MAX_BYTES);
        let mut settings = settings.ok_or_else(|| invalid("it is malformed"))?;
        settings.retain(|_, value| !value.is_empty());
        if settings.iter().any(|(name, value)| !SETTINGS.contains(&name.as_str()) || value.contains('\0')) {
            let hint = format!("These are understood: {}.", SETTINGS.join(", "));
            return Err(invalid("it has a setting that is not supported").with_hint(hint));
        }
        let address = Self { password: settings.remove("password"), settings };
        if address.get("host").is_none_or(|host| host.contains(['/', ',', '@'])) || address.get("user").is_none() {
            return Err(invalid("it must name one host and a user")
                .with_hint("Any node may have to connect, so a Unix socket will not do."));
        }
        address.port()?;
        address.ssl_mode()?;
        address.connect_seconds()?;
        address.binds_channel()?;
        Ok(address)
    }

    /// The seal covers the other settings, so that nobody who can change the catalog's files has the password sent elsewhere.
    pub fn sealed(&self) -> Result<SourceAddress> {
        let shown =
            |(name, value): (&String, &String)| match value.contains([' ', '\t', '\n', '\r', '\x0c', '\'', '\\']) {
                true => format!("{name}='{}'", value.replace('\\', "\\\\").replace('\'', "\\'")),
                false => format!("{name}={value}"),
            };
        let settings = Vec::from_iter(self.settings.iter().map(shown)).join(" ");
        let sealed_password = self.password.as_ref().map(|it| files::seal_password(it, &settings)).transpose()?;
        Ok(SourceAddress { settings, sealed_password })
    }

    pub fn opened(SourceAddress { settings, sealed_password }: &SourceAddress) -> Result<Self> {
        let open = |sealed: &String| {
            files::open_password(sealed, settings).ok_or_else(|| {
                let message = "the subscription's password was stored under another secret of the cluster";
                Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
                    .with_hint("An admin can give it again, with ALTER SUBSCRIPTION .. CONNECTION.")
            })
        };
        Ok(Self { password: sealed_password.as_ref().map(open).transpose()?, ..Self::parse(settings)? })
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.settings.get(name).map(String::as_str)
    }

    pub fn host(&self) -> &str {
        self.get("host").unwrap_or_default()
    }

    pub fn user(&self) -> &str {
        self.get("user").unwrap_or_default()
    }

    pub fn port(&self) -> Result<u16> {
        self.get("port").map_or(Ok(5432), str::parse).map_err(|_| invalid("its port is not valid"))
    }

    pub fn connect_seconds(&self) -> Result<Option<u32>> {
        let seconds = self.get("connect_timeout").map(str::parse).transpose();
        Ok(seconds.map_err(|_| invalid("its connect_timeout is not valid"))?.filter(|&seconds| seconds > 0))
    }

    /// As in libpq, an authority makes `require` check the certificate, and that of the system needs `verify-full`.
    pub fn ssl_mode(&self) -> Result<SslMode> {
        Ok(match (self.get("sslmode"), self.get("sslrootcert")) {
            (None | Some("verify-full"), Some("system")) | (Some("verify-full"), _) => SslMode::VerifyFull,
            (_, Some("system")) => return Err(invalid("sslrootcert=system needs sslmode=verify-full")),
            (Some("verify-ca"), None) => return Err(invalid("sslmode=verify-ca needs an sslrootcert")),
            (Some("verify-ca" | "require"), Some(_)) => SslMode::VerifyCa,
            (Some("require"), None) => SslMode::Require,
            (None | Some("prefer"), _) => SslMode::Prefer,
            (Some("allow"), _) => SslMode::Allow,
            (Some("disable"), _) => SslMode::Disable,
            _ => return Err(invalid("its sslmode is not valid")),
        })
    }

    /// None if it does so wherever it can.
    pub fn binds_channel(&self) -> Result<Option<bool>> {
        match self.get("channel_binding") {
            None | Some("prefer") => Ok(None),
            Some(mode @ ("require" | "disable")) => Ok(Some(mode == "require")),
            _ => Err(invalid("its channel_binding is not valid")),
        }
    }
}

fn invalid(why: &str) -> Error {
    Error::new(SqlState::SYNTAX_ERROR, format!("invalid connection string: {why}"))
}

/// `name=value name='a value'`.
fn keywords(mut text: &str) -> Option<BTreeMap<String, String>> {
    let mut settings = BTreeMap::new();
    while !text.trim_ascii().is_empty() {
        let (name, rest) = text.split_once('=')?;
        let (rest, mut value) = (rest.trim_ascii_start(), String::new());
        let (is_quoted, mut letters) = (rest.starts_with('\''), rest.strip_prefix('\'').unwrap_or(rest).chars());
        loop {
            match letters.next() {
                None if is_quoted => return None,
                Some('\'') if is_quoted => break,
                Some(letter) if letter.is_ascii_whitespace() && !is_quoted => break,
                None => break,
                Some('\\') => value.extend(letters.next()),
                Some(letter) => value.push(letter),
            }
        }
        settings.insert(name.trim_ascii().into(), value);
        text = letters.as_str();
    }
    Some(settings)
}

/// `user:password@host:port/dbname?name=value&..`.
fn parts_of_uri(uri: &str) -> Option<BTreeMap<String, String>> {
    fn cut(text: &str, at: char) -> (&str, &str) {
        text.split_once(at).unwrap_or((text, ""))
    }
    let (login, rest) = uri.split_once('@').filter(|(login, _)| !login.contains('/')).unwrap_or(("", uri));
    // Otherwise part of a password with a bare `@` or `/` would be taken for the host or the database, which are shown.
    let (place, query) = cut(rest, '?');
    if place.contains('@') {
        return None;
    }
    let ((user, password), (server, dbname)) = (cut(login, ':'), cut(place, '/'));
    let (host, port) = match server.strip_prefix('[') {
        Some(rest) => rest.split_once(']').map(|(host, port)| (host, port.strip_prefix(':').unwrap_or(port)))?,
        None => cut(server, ':'),
    };
    let parts = [("user", user), ("password", password), ("host", host), ("port", port), ("dbname", dbname)];
    let options = query.split('&').filter(|it| !it.is_empty()).map(|it| it.split_once('='));
    let decoded =
        |(name, value): (&str, &str)| Some((name.into(), percent_decode_str(value).decode_utf8().ok()?.into()));
    parts.into_iter().map(Some).chain(options).map(|part| decoded(part?)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_mean_the_same_and_survive_being_stored() {
        let texts = [
            r"host=::1 port = 6000 user=ann password='a\'b c@' dbname='my shop' sslmode=require",
            "postgresql://ann:a'b%20c%40@[::1]:6000/my%20shop?sslmode=require",
        ];
        for text in texts {
            let mut address = Address::parse(text).unwrap();
            assert_eq!(address.password.take().as_deref(), Some("a'b c@"));
            let stored = address.sealed().unwrap();
            assert_eq!(stored.settings, "dbname='my shop' host=::1 port=6000 sslmode=require user=ann");
            assert_eq!(Address::opened(&stored).unwrap().settings, address.settings);
        }
    }

    #[test]
    fn a_mistake_is_refused_without_being_quoted() {
        let texts = [
            "host=a user=b password=my hunter2",
            "host=a user=b password=my hunter2=x",
            "host=a user=b password='hunter2",
            "postgres://b:my@hunter2@a/db",
            "postgres://b:12/hunter2@a/db",
            "host=/hunter2 user=b",
            "user=b password=hunter2",
            "host=a user=b port=hunter2",
            "host=a user=b sslmode=hunter2",
        ];
        for text in texts {
            let error = Address::parse(text).err().unwrap();
            assert!(!format!("{error:?}").contains("hunter2"), "{text}");
        }
    }
}
