//! The dashboard's files, which are part of the binary, and the calls that its scripts make.

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use weir_types::ReaderId;
use weir_worker::Topic;

use super::Pages;

/// The browser is to load nothing from elsewhere, and to run no script that came in as data.
const POLICY: &str = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'";

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("dashboard/index.html")),
    ("/assets/style.css", "text/css; charset=utf-8", include_str!("dashboard/style.css")),
    ("/assets/icon.svg", "image/svg+xml", include_str!("dashboard/icon.svg")),
    ("/assets/main.js", SCRIPT, include_str!("dashboard/main.js")),
    ("/assets/cluster.js", SCRIPT, include_str!("dashboard/cluster.js")),
    ("/assets/views.js", SCRIPT, include_str!("dashboard/views.js")),
    ("/assets/details.js", SCRIPT, include_str!("dashboard/details.js")),
    ("/assets/plot.js", SCRIPT, include_str!("dashboard/plot.js")),
    ("/assets/graph.js", SCRIPT, include_str!("dashboard/graph.js")),
    ("/assets/table.js", SCRIPT, include_str!("dashboard/table.js")),
    ("/assets/draw.js", SCRIPT, include_str!("dashboard/draw.js")),
];

pub fn routes() -> Router<Pages> {
    let calls = Router::new()
        .route("/api/overview", get(overview))
        .route("/api/views/{id}", get(view))
        .route("/api/details/{topic}", get(details));
    FILES.into_iter().fold(calls, |routes, (path, kind, text)| {
        let headers =
            [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        routes.route(path, get((headers, text)))
    })
}

async fn overview(State(pages): State<Pages>) -> Response {
    Json(pages.overview().await).into_response()
}

async fn details(State(pages): State<Pages>, Path(topic): Path<Topic>) -> Response {
    match pages.details(topic).await {
        Ok(details) => Json(details).into_response(),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")).into_response(),
    }
}

async fn view(State(pages): State<Pages>, Path(id): Path<u32>) -> Response {
    match pages.definition(ReaderId(id)).await {
        Ok(Some(definition)) => Json(definition).into_response(),
        Ok(None) => (StatusCode::NOT_FOUND, "there is no such view\n").into_response(),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")).into_response(),
    }
}
