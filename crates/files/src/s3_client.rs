//! The HTTP client for S3, which makes up for what `object_store` does not do.
//!
//! - It gives a request up when it makes no progress, and not after a fixed time, which a slow link would always exceed.
//! - It checks that the answer to a request for a listing is one. S3 or a proxy may answer with status 200 and an error,
//!   and the library takes any XML without entries for an empty last page.
//! - It completes an upload in parts only if the name is free. S3 can do that, but the library has no way to ask for it.
//! - It has the start of such an upload repeated if that is cut off. At worst the first has left an upload without parts.
//! - It drops headers that are not ASCII, such as a file's name in `Content-Disposition`, and marks `odd_keys` in listings.
//!   The library would fail the whole request for either.
//! - On a node it follows no redirect, uses no proxy, and keeps only the code of a refusal, whose text may quote credentials.

use std::{
    error::Error,
    io,
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Result;
use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{body::Frame, header::HeaderName};
use model::files::StoreSettings;
use object_store::{
    ClientOptions, HeaderValue,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
        SpawnService,
    },
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use crate::{blocking::own_runtime, odd_keys};

/// A request that moves no byte for this long fails, and is repeated.
const SILENCE: Duration = Duration::from_secs(30);

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// An upload is handed to the socket in pieces of this size, each of which is a sign of progress.
const PIECE_BYTES: usize = 64 << 10;

/// The kernel may hold this much of an upload, and does not tell how it goes. It does end a connection on which nothing
/// is acknowledged for `SILENCE`. So those bytes are given the time that they take at `SLOWEST_BYTES_PER_SECOND`.
const SOCKET_BYTES: usize = 4 << 20;
const SLOWEST_BYTES_PER_SECOND: usize = 16 << 10;

/// For the command line, which takes its settings from the variables `AWS_*`. If those name no source of credentials, it
/// signs nothing, where the library would ask the machine's metadata service.
pub fn from_environment(bucket: &str) -> Result<Arc<AmazonS3>> {
    let client = Client { http: builder().build()?, hides_refusals: false, silence: SILENCE };
    let connector = Connector(HttpClient::new(client));
    let (mut store, variable) = (AmazonS3Builder::from_env(), |name| std::env::var(name).ok());
    let has = |key| store.get_config_value(&key).is_some();
    let has_source = {
        use AmazonS3ConfigKey::*;
        has(AccessKeyId)
            || has(SecretAccessKey)
            || has(WebIdentityTokenFile) && has(RoleArn)
            || has(ContainerCredentialsRelativeUri)
            || has(ContainerCredentialsFullUri) && has(ContainerAuthorizationTokenFile)
            || variable("AWS_EC2_METADATA_DISABLED").is_some_and(|it| it.eq_ignore_ascii_case("false"))
    };
    if !has_source {
        store = store.with_skip_signature(true).with_access_key_id("").with_secret_access_key("");
    }
    Ok(Arc::new(store.with_bucket_name(bucket).with_http_connector(connector).build()?))
}

/// For a node. It reads no variable, and without keys it signs nothing.
pub fn declared(bucket: &str, settings: &StoreSettings) -> Result<Arc<AmazonS3>> {
    // The threads that work on rows have no sockets.
    let client = Client { http: of_nodes()?.clone(), hides_refusals: true, silence: SILENCE };
    let connector = Connector(HttpClient::new(SpawnService::new(client, own_runtime()?.clone())));
    // Keys are always given, if only empty ones, since the library would otherwise ask the machine's metadata service.
    let mut store = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_http_connector(connector)
        .with_region(settings.get("region").unwrap_or("us-east-1"))
        .with_skip_signature(settings.get("access_key_id").is_none())
        .with_access_key_id(settings.get("access_key_id").unwrap_or_default())
        .with_secret_access_key(settings.get("secret_access_key").unwrap_or_default());
    if let Some(endpoint) = settings.get("endpoint") {
        store = store.with_endpoint(endpoint);
    }
    if let Some(token) = settings.get("session_token") {
        store = store.with_token(token);
    }
    Ok(Arc::new(store.build()?))
}

/// It uses no proxy, and follows no redirect.
pub fn of_nodes() -> Result<&'static reqwest::Client> {
    static SHARED: OnceLock<reqwest::Client> = OnceLock::new();
    if let Some(http) = SHARED.get() {
        return Ok(http);
    }
    let http = builder().no_proxy().redirect(reqwest::redirect::Policy::none()).build()?;
    Ok(SHARED.get_or_init(|| http))
}

fn builder() -> reqwest::ClientBuilder {
    /// Each keeps its buffers, of up to 400 KiB.
    const IDLE_CONNECTIONS: usize = 16;
    // The client takes the process's provider. This fails only if there is one already.
    transport::crypto_provider().install_default().ok();
    let builder = reqwest::Client::builder().http1_only().connect_timeout(CONNECT_TIMEOUT).user_agent("shardline");
    builder.pool_max_idle_per_host(IDLE_CONNECTIONS).no_gzip().no_brotli().no_zstd().no_deflate()
}

#[derive(Debug)]
struct Connector(HttpClient);

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.clone())
    }
}

#[derive(Clone, Debug)]
struct Client {
    http: reqwest::Client,
    hides_refusals: bool,
    silence: Duration,
}

#[async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() != "POST" || !asks(&request, "uploads") {
            return self.checked(request).await;
        }
        let whole = async {
            let (head, body) = self.checked(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        whole.await.map_err(|error: HttpError| match error.kind() {
            HttpErrorKind::Interrupted | HttpErrorKind::Timeout => HttpError::new(HttpErrorKind::Request, error),
            _ => error,
        })
    }
}

fn asks(request: &HttpRequest, start: &str) -> bool {
    request.uri().query().is_some_and(|query| query.split('&').any(|it| it.starts_with(start)))
}

impl Client {
    async fn checked(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = asks(&request, "list-type=2");
        if request.method() == "POST" && asks(&request, "uploadId=") {
            // The request is signed already, but a signature need not cover this header.
            request.headers_mut().insert("if-none-match", HeaderValue::from_static("*"));
        }
        let mut response = self.send(request).await?;
        let is_odd = |(name, value): (&HeaderName, &HeaderValue)| value.to_str().is_err().then(|| name.clone());
        for name in Vec::from_iter(response.headers().iter().filter_map(is_odd)) {
            response.headers_mut().remove(name);
        }
        let is_refusal = !response.status().is_success();
        if if is_refusal { !self.hides_refusals } else { !is_listing } {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        if is_refusal {
            let code = element(&text, "Code").filter(|code| code.bytes().all(|it| it.is_ascii_alphabetic()));
            return Ok(HttpResponse::from_parts(head, code.unwrap_or_default().to_owned().into()));
        }
        match flaw(&text) {
            // The library repeats a request that fails so, up to ten times.
            Some(flaw) => Err(HttpError::new(HttpErrorKind::Interrupted, io::Error::other(flaw))),
            None => Ok(HttpResponse::from_parts(head, odd_keys::marked(&text).into_owned().into())),
        }
    }

    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let ((head, body), silence) = (request.into_parts(), self.silence);
        let bytes = body.content_length();
        let patience = silence + Duration::from_secs((bytes.min(SOCKET_BYTES) / SLOWEST_BYTES_PER_SECOND) as u64);
        let deadline = Arc::new(Mutex::new(Instant::now() + patience));
        let (renewed, mut headers) = (deadline.clone(), head.headers);
        let cut = |mut rest: Bytes| {
            let next = move || (!rest.is_empty()).then(|| Ok(rest.split_to(rest.len().min(PIECE_BYTES))));
            stream::iter(std::iter::from_fn::<Result<Bytes, HttpError>, _>(next))
        };
        let pieces = body.into_data_stream().map_ok(cut).try_flatten();
        let pieces = pieces.inspect(move |_| *renewed.lock() = Instant::now() + patience).map_ok(Frame::data);
        headers.extend((bytes > 0).then(|| (hyper::header::CONTENT_LENGTH, HeaderValue::from(bytes))));
        let body = if bytes > 0 { reqwest::Body::wrap(StreamBody::new(pieces)) } else { Bytes::new().into() };

        let mut answer = pin!(self.http.request(head.method, head.uri.to_string()).headers(headers).body(body).send());
        let answer = loop {
            let until = *deadline.lock();
            match timeout_at(until, &mut answer).await {
                Ok(answer) => break answer.map_err(failure)?,
                Err(_) if *deadline.lock() == until => return Err(stalled()),
                Err(_) => {}
            }
        };
        let (head, body) = hyper::Response::<reqwest::Body>::from(answer).into_parts();
        let frames = stream::try_unfold(body, move |mut body| async move {
            let frame = timeout(silence, body.frame()).await.map_err(|_| stalled())?;
            Ok(frame.transpose().map_err(failure)?.map(|frame| (frame, body)))
        });
        Ok(HttpResponse::from_parts(head, HttpResponseBody::new(StreamBody::new(frames))))
    }
}

fn stalled() -> HttpError {
    HttpError::new(HttpErrorKind::Timeout, io::Error::other("the request makes no progress"))
}

/// Its kind decides whether the library repeats a request that changes something.
fn failure(error: reqwest::Error) -> HttpError {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    let was_closed = |cause: &hyper::Error| cause.is_closed() || cause.is_incomplete_message();
    let kind = match () {
        () if error.is_builder() => HttpErrorKind::InvalidRequest,
        () if error.is_connect() => HttpErrorKind::Connect,
        () if causes.any(|cause| cause.downcast_ref().is_some_and(was_closed)) => HttpErrorKind::Request,
        () => HttpErrorKind::Interrupted,
    };
    HttpError::new(kind, error.without_url())
}

/// No object's name can pass for a tag, since `<` is escaped.
fn element<'a>(xml: &'a str, tag: &str) -> Option<&'a str> {
    Some(xml.split_once(&format!("<{tag}>"))?.1.split_once('<')?.0.trim())
}

/// Some servers leave `IsTruncated` out of a last page.
fn flaw(page: &str) -> Option<&'static str> {
    match element(page, "IsTruncated") {
        Some("true") if element(page, "NextContinuationToken").is_none_or(str::is_empty) => {
            Some("the listing is not complete, and does not say where it goes on")
        }
        None if !page.contains("</ListBucketResult>") => Some("the answer is no listing"),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
        time::sleep,
    };

    use super::*;

    const SHORT_SILENCE: Duration = Duration::from_secs(2);

    /// Fetches 40 bytes from a server that sends only `sent` of them, one at a time, over twice the allowed silence.
    async fn fetch_slowly(sent: usize) -> Result<Bytes, HttpError> {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let request = hyper::Request::get(format!("http://{}/a", server.local_addr().unwrap()));
        let serve = async {
            let mut socket = server.accept().await.unwrap().0;
            assert!(socket.read(&mut [0; 1000]).await.unwrap() > 0);
            socket
                .write_all("HTTP/1.1 200 OK\r\ncontent-length: 40\r\nx-amz-meta-name: café\r\n\r\n".as_bytes())
                .await
                .unwrap();
            for _ in 0..sent {
                sleep(SHORT_SILENCE / 20).await;
                socket.write_all(b"x").await.unwrap();
            }
            std::future::pending().await
        };
        let client =
            Client { http: builder().no_proxy().build().unwrap(), hides_refusals: true, silence: SHORT_SILENCE };
        let fetch = async {
            let response = client.call(request.body(Bytes::new().into()).unwrap()).await?;
            assert!(response.headers().values().all(|value| value.to_str().is_ok()));
            response.into_body().bytes().await
        };
        tokio::select! { fetched = fetch => fetched, never = serve => never }
    }

    #[tokio::test]
    async fn a_download_fails_when_it_stops_and_not_when_it_is_slow() {
        let (slow, stopped) = tokio::join!(fetch_slowly(40), fetch_slowly(3));
        assert_eq!(slow.unwrap().len(), 40);
        assert_eq!(stopped.unwrap_err().kind(), HttpErrorKind::Timeout);
    }
}
