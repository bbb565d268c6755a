//! The HTTP client for S3, which makes up for two things that `object_store` does not do.
//!
//! - It checks that the answer to a request for a listing is one. S3 or a proxy may answer with status 200 and an error,
//!   and the library takes any XML without entries for an empty last page.
//! - It completes an upload in parts only if the name is free. S3 can do that, but the library has no way to ask for it.

use std::io;

use async_trait::async_trait;
use object_store::{
    ClientOptions, HeaderValue,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
    },
};

#[derive(Debug)]
pub struct CheckingConnector;

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckingClient(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct CheckingClient(HttpClient);

#[async_trait]
impl HttpService for CheckingClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let asks = |start| request.uri().query().is_some_and(|query| query.split('&').any(|it| it.starts_with(start)));
        let is_listing = asks("list-type=2");
        if request.method() == "POST" && asks("uploadId=") {
            // The request is signed already, but a signature need not cover this header.
            request.headers_mut().insert("if-none-match", HeaderValue::from_static("*"));
        }
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        match flaw(&String::from_utf8_lossy(&body)) {
            // The library repeats a request that fails so, up to ten times.
            Some(flaw) => Err(HttpError::new(HttpErrorKind::Interrupted, io::Error::other(flaw))),
            None => Ok(HttpResponse::from_parts(head, body.into())),
        }
    }
}

/// No object's name can pass for a tag, since `<` is escaped. Some servers leave `IsTruncated` out of a last page.
fn flaw(page: &str) -> Option<&'static str> {
    let text = |tag: &str| Some(page.split_once(&format!("<{tag}>"))?.1.split_once('<')?.0.trim());
    match text("IsTruncated") {
        Some("true") if text("NextContinuationToken").is_none_or(str::is_empty) => {
            Some("the listing is not complete, and does not say where it goes on")
        }
        None if !page.contains("</ListBucketResult>") => Some("the answer is no listing"),
        _ => None,
    }
}
