//! Our tools, before a server that only poses as a node.

use std::sync::Arc;

use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpListener,
    sync::mpsc,
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{ServerConfig, pki_types::PrivatePkcs8KeyDer},
};

use crate::harness::shardline;

const ASK_FOR_CLEAR_PASSWORD: &[u8] = b"R\0\0\0\x08\0\0\0\x03";

/// Whether the client gives it.
async fn ask_for_password(mut socket: impl AsyncRead + AsyncWrite + Unpin) -> std::io::Result<bool> {
    let mut startup = vec![0; socket.read_u32().await? as usize - 4];
    socket.read_exact(&mut startup).await?;
    socket.write_all(ASK_FOR_CLEAR_PASSWORD).await?;
    socket.flush().await?;
    Ok(socket.read_u8().await? == b'p')
}

#[tokio::test]
async fn a_server_that_proves_nothing_gets_no_password() {
    let made = rcgen::generate_simple_self_signed([transport::SELF_SIGNED_NAME.into()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
    let config = ServerConfig::builder_with_provider(transport::crypto_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls = TlsAcceptor::from(Arc::new(config.with_single_cert(vec![made.cert.der().clone()], key.into()).unwrap()));
    for (offers_tls, mode, is_trusted) in [(true, "", false), (false, "", false), (false, "sslmode=prefer", true)] {
        let (listener, (tell, told)) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), mpsc::channel(1));
        let serve = async {
            loop {
                let mut socket = listener.accept().await.unwrap().0;
                socket.read_u64().await.unwrap();
                socket.write_all(if offers_tls { b"S" } else { b"N" }).await.unwrap();
                let has_password = match offers_tls {
                    true => async { ask_for_password(tls.accept(&mut socket).await?).await }.await,
                    false => ask_for_password(&mut socket).await,
                };
                if has_password.unwrap_or(false) {
                    tell.try_send(()).ok();
                }
            }
        };
        // The resolver takes this name for 127.0.0.1, and the tool for another machine.
        let dsn = format!("host=127.1 port={} password=secret {mode}", listener.local_addr().unwrap().port());
        let (dir, mut backup) = (tempfile::tempdir().unwrap(), shardline());
        tokio::select! {
            output = backup.args(["backup", "b", "--dsn", &dsn]).current_dir(&dir).output() => assert!(!output.unwrap().status.success()),
            () = serve => {}
        }
        assert_eq!(!told.is_empty(), is_trusted, "{offers_tls} {mode}");
    }
}
