//! SCRAM-SHA-256's keys and proofs (RFC 5802 and 7677), put together from `ring`'s functions.

use std::{num::NonZeroU32, ops::RangeInclusive};

use base64::{Engine, engine::general_purpose::STANDARD};
use catalog::Verifier;
use model::{Error, Result, SqlState};
use ring::{
    digest::{SHA256, digest},
    hmac, pbkdf2,
    rand::{SystemRandom, generate},
};
use subtle::ConstantTimeEq;

/// As in PostgreSQL. A client that makes its own verifier, as psql's `\password` does, may choose more.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();
const SALT_BYTES: usize = 16;

/// A frontend that is given the password itself pays for the iterations, and for a wrong password too.
const GIVEN_ITERATIONS: RangeInclusive<u32> = 4096..=100_000;
const GIVEN_SALT_BYTES: RangeInclusive<usize> = 8..=64;

pub const MAX_PASSWORD_BYTES: usize = 1024;

/// From a password, or from a verifier as PostgreSQL writes them.
pub fn new_verifier(password: &str) -> Result<Verifier> {
    let invalid = |message: String| Error::new(SqlState::INVALID_PARAMETER_VALUE, message);
    if !(1..=MAX_PASSWORD_BYTES).contains(&password.len()) {
        return Err(invalid(format!("a password must have from 1 to {MAX_PASSWORD_BYTES} bytes")));
    }
    if let Some(text) = password.strip_prefix("SCRAM-SHA-256$") {
        return read_verifier(text).ok_or_else(|| {
            invalid("invalid SCRAM verifier".into()).with_hint(format!("It may have {GIVEN_ITERATIONS:?} iterations."))
        });
    }
    // PostgreSQL would take this for a hash, and here it would become the password itself.
    if password
        .strip_prefix("md5")
        .is_some_and(|hash| hash.len() == 32 && hash.bytes().all(|it| it.is_ascii_hexdigit()))
    {
        return Err(
            Error::unsupported("an MD5 hash of a password").with_hint("Give the password, or its SCRAM verifier.")
        );
    }
    let salt: [u8; SALT_BYTES] = generate(&SystemRandom::new()).map_err(Error::internal)?.expose();
    Ok(derive(password, salt.into(), ITERATIONS))
}

/// As `new_verifier` reads it.
pub fn verifier_text(Verifier { iterations, salt, stored_key, server_key }: &Verifier) -> String {
    let [salt, stored_key, server_key] = [&salt[..], stored_key, server_key].map(|bytes| STANDARD.encode(bytes));
    format!("SCRAM-SHA-256${iterations}:{salt}${stored_key}:{server_key}")
}

fn read_verifier(text: &str) -> Option<Verifier> {
    let [iterations, salt, stored_key, server_key] = text.split([':', '$']).collect::<Vec<_>>().try_into().ok()?;
    let key = |text| STANDARD.decode(text).ok()?.try_into().ok();
    Some(Verifier {
        iterations: iterations.parse().ok().filter(|count: &NonZeroU32| GIVEN_ITERATIONS.contains(&count.get()))?,
        salt: STANDARD.decode(salt).ok().filter(|salt| GIVEN_SALT_BYTES.contains(&salt.len()))?,
        stored_key: key(stored_key)?,
        server_key: key(server_key)?,
    })
}

/// For a name that is nobody's. Like a real one, it is the same each time and on every node.
pub fn decoy(cluster: u128, name: &str) -> Verifier {
    let salt = sign(&cluster.to_le_bytes(), name.as_bytes())[..SALT_BYTES].into();
    Verifier { iterations: ITERATIONS, salt, stored_key: [0; 32], server_key: [0; 32] }
}

pub fn is_password(verifier: &Verifier, password: &str) -> bool {
    derive(password, verifier.salt.clone(), verifier.iterations).stored_key.ct_eq(&verifier.stored_key).into()
}

/// Gives our own signature of the conversation, if the client's proof is right.
pub fn check_proof(verifier: &Verifier, conversation: &[u8], proof: &[u8; 32]) -> Option<[u8; 32]> {
    let signature = sign(&verifier.stored_key, conversation);
    let client_key = std::array::from_fn(|at| proof[at] ^ signature[at]);
    bool::from(hash(&client_key).ct_eq(&verifier.stored_key)).then(|| sign(&verifier.server_key, conversation))
}

fn derive(password: &str, salt: Vec<u8>, iterations: NonZeroU32) -> Verifier {
    // Clients, too, take a password that cannot be normalized as it is.
    let password = stringprep::saslprep(password).unwrap_or(password.into());
    let mut salted = [0; 32];
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, iterations, &salt, password.as_bytes(), &mut salted);
    let (stored_key, server_key) = (hash(&sign(&salted, b"Client Key")), sign(&salted, b"Server Key"));
    Verifier { iterations, salt, stored_key, server_key }
}

fn sign(key: &[u8], message: &[u8]) -> [u8; 32] {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn hash(key: &[u8; 32]) -> [u8; 32] {
    digest(&SHA256, key).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_example_of_rfc_7677_holds() {
        let bytes = |text| STANDARD.decode(text).unwrap();
        let verifier = derive("pencil", bytes("W22ZaJ0SNY7soEsUEjb6gQ=="), ITERATIONS);
        let nonce = "rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
        let said = format!("n=user,r={},r={nonce},s=W22ZaJ0SNY7soEsUEjb6gQ==,i=4096,c=biws,r={nonce}", &nonce[..20]);
        let proof = bytes("dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=").try_into().unwrap();
        let signature = check_proof(&verifier, said.as_bytes(), &proof).unwrap();
        assert_eq!(STANDARD.encode(signature), "6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
        assert_eq!(check_proof(&verifier, &said.as_bytes()[1..], &proof), None);
        assert!(is_password(&verifier, "pen\u{ad}cil") && !is_password(&verifier, "Pencil"));
    }
}
