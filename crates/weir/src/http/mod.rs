//! What a node serves on `--http`. It answers from the moment the port is bound, even while recovering.

mod dashboard;
mod overview;

use std::sync::{Arc, OnceLock};

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use tokio::net::TcpListener;
use weir_net::{Address, Endpoint, Host};

use crate::node::Role;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Clone)]
pub struct Pages {
    pub host: Host,
    pub endpoint: Endpoint,
    pub voters: Vec<Address>,
    /// Empty until the node has started.
    pub role: Arc<OnceLock<Role>>,
}

impl Pages {
    pub async fn serve(self, listener: TcpListener, loopback: Option<Address>) {
        let routes = dashboard::routes()
            .route("/metrics", get(metrics))
            .route("/metrics/cluster", get(cluster_metrics))
            .route("/ready", get(ready));
        let (host, role) = (self.host.clone(), self.role.clone());
        crate::gate::serve(listener, routes.with_state(self), host, role, loopback).await;
    }

    fn readiness(&self) -> (StatusCode, &'static str) {
        match self.role.get().is_some_and(Role::is_ready) {
            true => (StatusCode::OK, "ready\n"),
            false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
        }
    }
}

async fn cluster_metrics(State(pages): State<Pages>) -> impl IntoResponse {
    ([(CONTENT_TYPE, OPEN_METRICS)], pages.overview().await.metrics())
}

async fn metrics(State(pages): State<Pages>) -> impl IntoResponse {
    ([(CONTENT_TYPE, OPEN_METRICS)], pages.host.metrics_text())
}

async fn ready(State(pages): State<Pages>) -> impl IntoResponse {
    pages.readiness()
}
