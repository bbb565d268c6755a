//! The messages of a SCRAM-SHA-256 login (RFC 5802). The keys are the coordinator's.

use std::net::IpAddr;

use base64::{Engine as _, engine::general_purpose::STANDARD};
use model::{Error, Result, SqlState};
use pgwire::messages::startup::Authentication;
use session::{Challenge, Engine, Login};

use super::wire::Wire;

const UNBOUND: &str = "SCRAM-SHA-256";
const BOUND: &str = "SCRAM-SHA-256-PLUS";

/// With an `end_point`, the client may tie its proof to our certificate, so that nobody in between can pass it on.
pub async fn log_in(
    wire: &mut Wire,
    node: &Engine,
    challenge: Challenge,
    end_point: Option<&[u8]>,
    from: IpAddr,
) -> Result<Login> {
    let mechanisms = end_point.map(|_| BOUND).into_iter().chain([UNBOUND]);
    wire.send(Authentication::SASL(mechanisms.map(String::from).collect()))?;
    wire.flush().await?;

    let first = wire.receive_password().await?;
    let ClientFirst { binding, bare, nonce } = ClientFirst::read(&first, end_point).ok_or_else(malformed)?;
    let nonce = format!("{nonce}{}", STANDARD.encode(rand::random::<[u8; 18]>()));
    let (salt, iterations) = challenge.salt_and_iterations();
    let ours = format!("r={nonce},s={},i={iterations}", STANDARD.encode(salt));
    wire.send(Authentication::SASLContinue(ours.clone().into()))?;
    wire.flush().await?;

    let last = wire.receive_password().await?;
    let (said, proof) = str::from_utf8(&last).ok().and_then(|text| text.rsplit_once(",p=")).ok_or_else(malformed)?;
    let proof = STANDARD.decode(proof).ok().and_then(|proof| proof.try_into().ok()).ok_or_else(malformed)?;
    if !said.split(',').take(2).eq([format!("c={}", STANDARD.encode(binding)), format!("r={nonce}")]) {
        return Err(Error::new(SqlState::INVALID_AUTHORIZATION, "the SCRAM proof is for another connection"));
    }
    let (login, signature) =
        node.authenticator().check_proof(challenge, format!("{bare},{ours},{said}").as_bytes(), &proof, from).await?;
    wire.send(Authentication::SASLFinal(format!("v={}", STANDARD.encode(signature)).into()))?;
    Ok(login)
}

struct ClientFirst<'a> {
    /// What the client's last message must repeat.
    binding: Vec<u8>,
    bare: &'a str,
    nonce: &'a str,
}

impl<'a> ClientFirst<'a> {
    /// The message is the mechanism, a zero, a length and the text. The user is the one of the startup message.
    fn read(message: &'a [u8], end_point: Option<&[u8]>) -> Option<Self> {
        let (mechanism, rest) = message.split_at(memchr::memchr(0, message)?);
        let text = str::from_utf8(rest.get(5..)?).ok()?;
        let (flag, bare) = text.split_once(",,")?;
        let bound_to = match (str::from_utf8(mechanism).ok()?, flag, end_point) {
            (BOUND, "p=tls-server-end-point", Some(end_point)) => end_point,
            // "y" says that the client would have bound, had we offered. If we did, somebody has removed the offer.
            (UNBOUND, "n", _) | (UNBOUND, "y", None) => &[],
            _ => return None,
        };
        let nonce = bare.strip_prefix("n=")?.split(',').nth(1)?.strip_prefix("r=")?;
        Some(Self { binding: [flag.as_bytes(), b",,", bound_to].concat(), bare, nonce })
    }
}

fn malformed() -> Error {
    Error::new(SqlState::PROTOCOL_VIOLATION, "malformed SCRAM message")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offer_to_bind_cannot_be_removed_on_the_way() {
        let accepts = |mechanism, flag, end_point| {
            ClientFirst::read(format!("{mechanism}\0....{flag},,n=,r=abc").as_bytes(), end_point).is_some()
        };
        let (offered, bound) = (Some(&b"hash"[..]), "p=tls-server-end-point");
        assert!(accepts(UNBOUND, "y", None) && accepts(UNBOUND, "n", offered) && accepts(BOUND, bound, offered));
        assert!(!accepts(UNBOUND, "y", offered) && !accepts(BOUND, "n", offered) && !accepts(BOUND, bound, None));
    }
}
