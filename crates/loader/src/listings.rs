//! The HTTP client for S3, which makes sure that the answer to a request for a listing is one.
//!
//! S3 or a proxy may answer with status 200 and an error. `object_store` takes any XML without entries for an empty last page.

use std::io;

use async_trait::async_trait;
use object_store::{
    ClientOptions,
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
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.split('&').any(|it| it == "list-type=2"));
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
