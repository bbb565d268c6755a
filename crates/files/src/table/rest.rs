//! One table in an Iceberg REST catalog. All of this blocks.
//!
//! A node calls only the addresses that an admin has given. It takes neither another address nor credentials for the files
//! from the catalog's answers, and of a refusal it keeps only the status and the type, since the text may quote a secret.

use std::{collections::BTreeMap, io, time::Duration};

use anyhow::{Context, Result, bail};
use lake::iceberg::Metadata;
use model::{
    Error, SqlState,
    files::{DeclaredLocation, StoreSettings},
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{RequestBuilder, StatusCode, header::CONTENT_TYPE};
use serde_json::{Value as Json, value::RawValue};

use crate::{blocking::wait, s3_client, sealed};

/// A request that gets nothing for this long fails, as one to S3 does.
const SILENCE: Duration = Duration::from_secs(30);

/// One that changes nothing is made this often while the catalog fails or throttles, after pauses that double.
const TRIES: u32 = 5;
const FIRST_PAUSE: Duration = Duration::from_millis(100);

const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

pub struct RestTable {
    http: reqwest::Client,
    token: Option<String>,
    /// The URL of its namespace's tables.
    tables: String,
    pub name: String,
}

struct Answer {
    status: StatusCode,
    body: Vec<u8>,
}

/// How a request for a commit has ended.
pub enum Committed {
    Yes,
    /// Somebody else's came first.
    Lost,
    Unknown(anyhow::Error),
}

impl RestTable {
    pub fn connect(location: &DeclaredLocation, name: &str) -> Result<Self> {
        let settings = sealed::opened(location)?;
        let base =
            format!("{}/v1", settings.get("catalog").context("the location has no catalog")?.trim_end_matches('/'));
        let token = settings.get("catalog_token").map(String::from);
        let mut table = Self { http: s3_client::of_nodes()?.clone(), token, tables: String::new(), name: name.into() };
        if let Some(credential) = settings.get("catalog_credential") {
            table.token = Some(table.log_in(&settings, &base, credential)?);
        }
        let prefix = match settings.get("catalog_prefix") {
            Some(prefix) => prefix.into(),
            None => {
                let query =
                    settings.get("warehouse").map(|it| format!("?warehouse={}", encoded(it))).unwrap_or_default();
                let config = table.asked(|| table.http.get(format!("{base}/config{query}")))?.json()?;
                config["overrides"]["prefix"]
                    .as_str()
                    .or(config["defaults"]["prefix"].as_str())
                    .unwrap_or_default()
                    .to_owned()
            }
        };
        let levels = settings.get("namespace").unwrap_or(&location.name).replace('.', "\x1f");
        let parts = [&base, prefix.trim_matches('/'), "namespaces", &encoded(&levels), "tables"];
        table.tables = Vec::from_iter(parts.into_iter().filter(|part| !part.is_empty())).join("/");
        Ok(table)
    }

    /// By OAuth's flow for client credentials.
    fn log_in(&self, settings: &StoreSettings, base: &str, credential: &str) -> Result<String> {
        let (id, secret) = credential.split_once(':').unwrap_or(("", credential));
        let scope = settings.get("oauth_scope").unwrap_or("catalog");
        let [id, secret, scope] = [id, secret, scope].map(encoded);
        let form = format!("grant_type=client_credentials&client_id={id}&client_secret={secret}&scope={scope}");
        let url = settings.get("oauth_endpoint").map_or_else(|| format!("{base}/oauth/tokens"), String::from);
        let request =
            || self.http.post(&url).header(CONTENT_TYPE, "application/x-www-form-urlencoded").body(form.clone());
        Ok(self.asked(request)?.json()?["access_token"].as_str().context("the catalog has given no token")?.into())
    }

    fn url(&self) -> String {
        format!("{}/{}", self.tables, encoded(&self.name))
    }

    /// None if there is no such table.
    pub fn load(&self) -> Result<Option<Metadata>> {
        let answer = self.asked(|| self.http.get(self.url()))?;
        if answer.status == StatusCode::NOT_FOUND { Ok(None) } else { answer.metadata().map(Some) }
    }

    /// The metadata that a new table will have. None if it exists by now.
    pub fn stage(&self, request: &Json) -> Result<Option<Metadata>> {
        let answer = self.asked(|| self.post(&self.tables, request))?;
        if answer.status == StatusCode::CONFLICT { Ok(None) } else { answer.metadata().map(Some) }
    }

    /// After an error the table is as it was.
    pub fn commit(&self, request: &Json) -> Result<Committed> {
        Ok(match self.send(self.post(&self.url(), request)) {
            Ok(answer) if answer.status.is_success() => Committed::Yes,
            Ok(answer) if matches!(answer.status, StatusCode::CONFLICT | StatusCode::TOO_MANY_REQUESTS) => {
                Committed::Lost
            }
            Ok(answer) if answer.status.is_client_error() && answer.status != StatusCode::REQUEST_TIMEOUT => {
                bail!(answer.refusal())
            }
            Ok(answer) => Committed::Unknown(answer.refusal().into()),
            Err(error) => Committed::Unknown(error),
        })
    }

    fn post(&self, url: &str, body: &Json) -> RequestBuilder {
        self.http.post(url).header(CONTENT_TYPE, "application/json").body(body.to_string())
    }

    fn asked(&self, request: impl Fn() -> RequestBuilder) -> Result<Answer> {
        for doublings in 0..TRIES - 1 {
            match self.send(request()) {
                Ok(answer) if !answer.status.is_server_error() && answer.status != StatusCode::TOO_MANY_REQUESTS => {
                    return Ok(answer);
                }
                Err(error) if !error.is::<io::Error>() => return Err(error),
                _ => crate::blocking::sleep(FIRST_PAUSE * (1 << doublings))?,
            }
        }
        self.send(request())
    }

    fn send(&self, request: RequestBuilder) -> Result<Answer> {
        async fn patiently<T>(step: impl Future<Output = reqwest::Result<T>>) -> io::Result<T> {
            tokio::time::timeout(SILENCE, step).await?.map_err(|error| io::Error::other(error.without_url()))
        }
        let request = self.token.iter().fold(request, RequestBuilder::bearer_auth);
        let unreached = "cannot reach the catalog";
        let (mut response, mut body) =
            (wait(patiently(async { request.send().await })).context(unreached)?, Vec::new());
        while let Some(piece) = wait(patiently(response.chunk())).context(unreached)? {
            if body.len() + piece.len() > body.capacity() {
                memory::check_room(2 * (body.len() + piece.len()))?;
            }
            body.extend_from_slice(&piece);
        }
        lake::check_room_to_split(&body)?;
        Ok(Answer { status: response.status(), body })
    }
}

fn encoded(text: &str) -> String {
    utf8_percent_encode(text, RESERVED).to_string()
}

impl Answer {
    fn member(&self, name: &str) -> Option<&str> {
        Some(serde_json::from_slice::<BTreeMap<String, &RawValue>>(&self.body).ok()?.get(name)?.get())
    }

    fn refusal(&self) -> Error {
        let error = self.member("error").and_then(|text| lake::parse_json(text.as_bytes()).ok()).unwrap_or_default();
        let kind = error["type"]
            .as_str()
            .filter(|it| it.ends_with("Exception") && it.bytes().all(|it| it.is_ascii_alphabetic()));
        let kind = kind.map(|it| format!(": {it}")).unwrap_or_default();
        Error::new(SqlState::FILE_UNAVAILABLE, format!("the catalog has answered {}{kind}", self.status))
    }

    fn json(&self) -> Result<Json> {
        if !self.status.is_success() {
            bail!(self.refusal());
        }
        lake::parse_json(&self.body).context("cannot read the catalog's answer")
    }

    fn metadata(&self) -> Result<Metadata> {
        match self.member("metadata").filter(|_| self.status.is_success()) {
            Some(text) => Metadata::parse(text.as_bytes()).context("cannot read the catalog's answer"),
            None => bail!(self.refusal()),
        }
    }
}
