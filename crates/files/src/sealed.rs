//! A location's credentials as the catalog keeps them: encrypted under a key that follows from the cluster's secret, which
//! every node has and no node's directory holds (journal 2399).

use std::{collections::BTreeMap, sync::OnceLock};

use base64::prelude::{BASE64_STANDARD, Engine};
use model::{
    ClusterVersion, Error, Result, SqlState,
    files::{DeclaredLocation, StoreSettings},
};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use transport::Secret;

const CREDENTIALS: [&str; 5] =
    ["access_key_id", "secret_access_key", "session_token", "catalog_token", "catalog_credential"];

/// The setting that stands for them. No statement can give it.
const SEALED: &str = "sealed";

/// A node without a secret has none.
static KEY: OnceLock<LessSafeKey> = OnceLock::new();

pub(crate) fn use_secret(secret: &Secret) {
    let key = UnboundKey::new(&CHACHA20_POLY1305, secret.sealing_key()).expect("SHA-256 gives a key of this length");
    KEY.get_or_init(|| LessSafeKey::new(key));
}

/// For settings that have been checked. Credentials that cannot be sealed are refused, so that none reaches a disk in the clear.
pub fn seal(StoreSettings(settings): &mut StoreSettings, version: ClusterVersion) -> Result<()> {
    if settings.contains_key("catalog") {
        crate::table::check_version(version)?;
    }
    let credentials = BTreeMap::from_iter(CREDENTIALS.iter().filter_map(|&name| settings.remove_entry(name)));
    if credentials.is_empty() {
        return Ok(());
    }
    let refusal = |reason: &str| {
        Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, format!("a location's keys cannot be stored {reason}"))
    };
    let key = KEY.get().ok_or_else(|| {
        refusal("in a cluster without a secret")
            .with_hint("They are encrypted under that secret. Start every node with --secret-file.")
    })?;
    if version < ClusterVersion::V5 {
        return Err(refusal("while some node's build could not decrypt them").with_hint("Finish the upgrade first."));
    }
    let (nonce, mut bytes) =
        (rand::random::<[u8; NONCE_LEN]>(), serde_json::to_vec(&credentials).map_err(Error::internal)?);
    key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), endpoint(settings), &mut bytes)
        .map_err(Error::internal)?;
    settings.insert(SEALED.into(), BASE64_STANDARD.encode([&nonce[..], &bytes].concat()));
    Ok(())
}

/// The settings as they were given.
pub(crate) fn opened(location: &DeclaredLocation) -> Result<StoreSettings> {
    let mut settings = location.settings.0.clone();
    let Some(sealed) = settings.remove(SEALED) else { return Ok(StoreSettings(settings)) };
    let open = || {
        let mut bytes = BASE64_STANDARD.decode(sealed).ok()?;
        let (nonce, bytes) = bytes.split_first_chunk_mut()?;
        let text = KEY.get()?.open_in_place(Nonce::assume_unique_for_key(*nonce), endpoint(&settings), bytes).ok()?;
        serde_json::from_slice::<BTreeMap<String, String>>(text).ok()
    };
    let credentials = open().ok_or_else(|| {
        let message =
            format!("the keys of location \"{}\" were stored under another secret of the cluster", location.name);
        Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
            .with_hint("An admin can give them again, with ALTER LOCATION.")
    })?;
    settings.extend(credentials);
    Ok(StoreSettings(settings))
}

/// The seal covers the addresses, so that nobody who can change the catalog's files has the credentials sent elsewhere.
fn endpoint(settings: &BTreeMap<String, String>) -> Aad<String> {
    let further =
        ["catalog", "oauth_endpoint"].into_iter().filter_map(|name| Some(format!(" {name}={}", settings.get(name)?)));
    Aad::from(settings.get("endpoint").cloned().into_iter().chain(further).collect::<String>())
}

/// Seals a password that may be sent only to `destination`.
pub fn seal_password(password: &str, destination: &str) -> Result<String> {
    let key = KEY.get().ok_or_else(|| {
        Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "a password cannot be stored in a cluster without a secret")
            .with_hint("It is encrypted under that secret. Start every node with --secret-file.")
    })?;
    let (nonce, mut bytes) = (rand::random::<[u8; NONCE_LEN]>(), Vec::from(password));
    key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(destination), &mut bytes)
        .map_err(Error::internal)?;
    Ok(BASE64_STANDARD.encode([&nonce[..], &bytes].concat()))
}

/// None if it was sealed under another secret, or for another destination.
pub fn open_password(sealed: &str, destination: &str) -> Option<String> {
    let mut bytes = BASE64_STANDARD.decode(sealed).ok()?;
    let (nonce, bytes) = bytes.split_first_chunk_mut()?;
    let text = KEY.get()?.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(destination), bytes).ok()?;
    String::from_utf8(text.into()).ok()
}
