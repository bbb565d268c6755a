//! Every path that is served.

use std::{collections::HashMap, net::IpAddr, sync::Arc};

use axum::{
    Extension, Json, Router,
    extract::{Path, Query, Request, State},
    http::{HeaderMap, HeaderValue, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use hyper::body::Body;
use model::{Error, SqlState};
use serde_json::json;
use tokio::time::timeout;

use crate::{Console, Serving, metrics, views};

/// The page loads nothing from elsewhere, runs no script that is not one of our files, and cannot be framed.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! assets {
    ($($file:literal)*) => { [$(($file, include_str!(concat!("../assets/", $file)))),*] };
}

const ASSETS: [(&str, &str); 11] = assets!(
    "index.html" "console.css" "logo.svg" "main.js" "api.js" "dom.js" "cluster.js" "queries.js" "plan.js" "steps.js"
    "tables.js"
);

type Shared = State<Arc<Console>>;
type Options = Query<HashMap<String, String>>;
type Answer = Result<Response, Refusal>;

/// These need no password, and show no row and no statement.
const FOR_MONITORS: [&str; 3] = ["/health", "/ready", "/metrics"];

/// Marks a request that came unencrypted from another machine, although this node has a certificate.
#[derive(Clone)]
pub struct LacksTls;

pub fn all(console: Arc<Console>, spares_monitors: bool) -> Router {
    Router::new()
        .route("/", get(|| asset(Path("index.html".into()))))
        .route("/{file}", get(asset))
        .route("/health", get(health))
        .route("/ready", get(ready))
        .route("/metrics", get(scrape))
        .route("/api/login", post(log_in))
        .route("/api/logout", post(log_out))
        .route("/api/me", get(me))
        .route("/api/views/{name}", get(view))
        .route("/api/{view}/{id}", get(query))
        .route("/api/queries/{id}/cancel", post(cancel))
        .layer(middleware::from_fn_with_state(spares_monitors, guard))
        .with_state(console)
}

async fn guard(State(spares_monitors): State<bool>, request: Request, next: Next) -> Response {
    let is_spared = spares_monitors && FOR_MONITORS.contains(&request.uri().path());
    if request.extensions().get::<LacksTls>().is_some() && !is_spared {
        return (StatusCode::BAD_REQUEST, "Use https://\n").into_response();
    }
    if request.body().size_hint().exact() != Some(0) {
        return StatusCode::PAYLOAD_TOO_LARGE.into_response();
    }
    let mut response = next.run(request).await;
    let headers = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

async fn asset(Path(file): Path<String>) -> Response {
    let Some((_, text)) = ASSETS.iter().find(|(name, _)| *name == file) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let kind = match file.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    };
    ([(header::CONTENT_TYPE, kind)], *text).into_response()
}

/// A node that is stopping still answers with 200, so that no supervisor cuts its grace short.
async fn health(State(console): Shared) -> &'static str {
    if console.stopping.is_cancelled() { "stopping\n" } else { "alive\n" }
}

/// Ready means that a statement would get its memory and its snapshot here, and that the node is not unwell.
async fn ready(State(console): Shared) -> Answer {
    let engine = &console.serving()?.engine;
    if console.stopping.is_cancelled() {
        return Err(unavailable("this node is stopping"));
    }
    let catalog = engine.catalog();
    let waits = async {
        let (memory, pin) = (engine.limiter().until_admitting(), catalog.pin());
        tokio::join!(timeout(timeouts::READINESS_CHECK, memory), timeout(timeouts::READINESS_CHECK, pin))
    };
    let outcomes = tokio::select! {
        biased;
        ailment = catalog.health().until(|monitor| monitor.own_ailment(catalog.me())) => {
            return Err(unavailable(&format!("this node is unwell: {ailment}")));
        }
        outcomes = waits => outcomes,
    };
    match outcomes {
        (Err(_), _) => Err(unavailable("this node has no memory for another statement")),
        (_, Ok(Ok(_))) => Ok("ready\n".into_response()),
        _ => Err(unavailable("this node cannot reach a majority of the catalog's voters")),
    }
}

async fn scrape(State(console): Shared) -> Answer {
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::text(console).await?).into_response())
}

async fn log_in(
    State(console): Shared,
    Extension(from): Extension<IpAddr>,
    options: Options,
    headers: HeaderMap,
) -> Answer {
    let user = options.get("user").map(String::as_str);
    Ok(Json(console.tokens.log_in(&console.serving()?.engine, user, &headers, from).await?).into_response())
}

async fn log_out(State(console): Shared, headers: HeaderMap) -> Json<()> {
    console.tokens.log_out(&headers);
    Json(())
}

async fn me(State(console): Shared, headers: HeaderMap) -> Answer {
    let session = console.tokens.session(&console.serving()?.engine, &headers)?;
    Ok(Json(json!({ "node": console.name, "user": session.login().name() })).into_response())
}

async fn view(State(console): Shared, Path(name): Path<String>, options: Options, headers: HeaderMap) -> Answer {
    let statements = views::statements(&name, options.get("filter").map_or("", String::as_str));
    run(&console, &headers, statements.or(views::view(&name).map(plain))).await
}

async fn query(State(console): Shared, Path((view, id)): Path<(String, i64)>, headers: HeaderMap) -> Answer {
    run(&console, &headers, views::statement(&view, id).map(plain)).await
}

async fn cancel(State(console): Shared, Path(id): Path<i64>, headers: HeaderMap) -> Answer {
    run(&console, &headers, Some(plain(format!("CANCEL QUERY {id}")))).await
}

fn plain(statement: String) -> views::Request {
    (statement, Vec::new())
}

async fn run(console: &Console, headers: &HeaderMap, statement: Option<views::Request>) -> Answer {
    let Some(statement) = statement else { return Ok(StatusCode::NOT_FOUND.into_response()) };
    let Serving { engine, reader } = console.serving()?;
    let session = console.tokens.session(engine, headers)?.hidden();
    let json = reader.clone().read(session, statement, &console.session_threads).await;
    let json = json.map_err(|error| engine.with_node_names(&error))?;
    // Only the statement's snapshot has made sure that this node has heard of a new password or of NOLOGIN.
    console.tokens.session(engine, headers)?;
    Ok(([(header::CONTENT_TYPE, "application/json")], json).into_response())
}

struct Refusal(Error);

fn unavailable(why: &str) -> Refusal {
    Refusal(Error::new(SqlState::NODE_UNAVAILABLE, why))
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = match self.0.state {
            SqlState::INVALID_AUTHORIZATION | SqlState::INVALID_PASSWORD => StatusCode::UNAUTHORIZED,
            SqlState::INSUFFICIENT_PRIVILEGE => StatusCode::FORBIDDEN,
            SqlState::UNDEFINED_OBJECT => StatusCode::NOT_FOUND,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, format!("{}\n", self.0.message)).into_response()
    }
}
