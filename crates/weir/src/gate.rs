//! Who may use the HTTP port, and how much of the node a connection gets.
//!
//! With certificates, `/ready` is open to all, with or without TLS, for load balancers. Every other path,
//! whatever routes there are, takes TLS and either a certificate of the cluster or a superuser's password.
//! A connection stays [`Pending`] until it has shown one of those, and so for good on a node that asks for neither.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, Request, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::serve::Listener;
use base64::{Engine, prelude::BASE64_STANDARD};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::{Notify, Semaphore};
use weir_net::{Host, Pending, PendingConnections, Socket, Tls, Trust};
use weir_scram::Verifier;

use crate::node::Role;

/// The fewer there are, the sooner each gives way to a load balancer's probe.
const MAX_PENDING: usize = 256;
/// The longest head of a request. Browsers send the cookies of every port of a host.
const MAX_HEAD_BYTES: usize = 32 << 10;
const PASSWORD_PATIENCE: Duration = Duration::from_secs(5);

/// Serves `routes`, behind the checks if the `host` has certificates.
pub async fn serve(mut port: TcpListener, routes: Router, host: Host, role: Arc<OnceLock<Role>>) {
    let (routes, tls) = (TowerToHyperService::new(routes), host.tls().cloned());
    let gate = Arc::new(Gate { routes, tls, role, hashing: Semaphore::new(1) });
    let unproven = PendingConnections::new(host.max_pending().div_ceil(4).min(MAX_PENDING));
    loop {
        // This waits out a failure, such as a lack of descriptors.
        let (socket, _) = Listener::accept(&mut port).await;
        let (gate, pending) = (gate.clone(), unproven.admit().await);
        tokio::spawn(async move {
            if let Err(error) = gate.converse(Box::new(socket), pending).await {
                tracing::debug!(%error, "an HTTP connection ended");
            }
        });
    }
}

struct Gate {
    routes: TowerToHyperService<Router>,
    tls: Option<Tls>,
    role: Arc<OnceLock<Role>>,
    /// Checking a password is slow by design, and strangers must not take every thread for it.
    hashing: Semaphore,
}

/// What a connection tells whoever holds its place among the pending.
#[derive(Default)]
struct Progress {
    requested: Notify,
    proved: Notify,
}

impl Gate {
    async fn converse(&self, socket: Box<dyn Socket>, pending: Pending) -> io::Result<()> {
        let progress = Progress::default();
        let probation = async {
            loop {
                tokio::select! {
                    biased;
                    () = progress.proved.notified() => break,
                    () = progress.requested.notified() => pending.renew(),
                    () = pending.ended() => return,
                }
            }
            drop(pending);
            std::future::pending().await
        };
        tokio::select! {
            biased;
            ended = self.answer_all(socket, &progress) => ended,
            () = probation => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    async fn answer_all(&self, socket: Box<dyn Socket>, progress: &Progress) -> io::Result<()> {
        let (socket, trust) = match &self.tls {
            Some(tls) => tls.accept_if_offered(socket).await?,
            None => (socket, Trust::Plain),
        };
        let answer = service_fn(|request| self.answer(request, trust, progress));
        let mut protocol = http1::Builder::new();
        let connection =
            protocol.max_buf_size(MAX_HEAD_BYTES).serve_connection(TokioIo::new(socket), answer);
        connection.await.map_err(io::Error::other)
    }

    async fn answer(
        &self,
        request: Request<Incoming>,
        trust: Trust,
        progress: &Progress,
    ) -> Result<Response, Infallible> {
        progress.requested.notify_one();
        match trust {
            Trust::Certified => progress.proved.notify_one(),
            _ if self.tls.is_none() || request.uri().path() == "/ready" => {}
            Trust::Plain => return Ok((StatusCode::FORBIDDEN, "use https\n").into_response()),
            Trust::Encrypted => {
                let check = tokio::time::timeout(PASSWORD_PATIENCE, self.admits(request.headers()));
                if check.await != Ok(Some(true)) {
                    let challenge = [(WWW_AUTHENTICATE, "Basic realm=\"Weir\", charset=\"UTF-8\"")];
                    let text = "this takes a certificate, or on a worker a superuser's password\n";
                    return Ok((StatusCode::UNAUTHORIZED, challenge, text).into_response());
                }
                progress.proved.notify_one();
            }
        }
        self.routes.call(request).await
    }

    /// Whether the headers have a superuser's password, if they have any and this node can tell.
    async fn admits(&self, headers: &HeaderMap) -> Option<bool> {
        let encoded = headers.get(AUTHORIZATION)?.to_str().ok()?.strip_prefix("Basic ")?;
        let decoded = String::from_utf8(BASE64_STANDARD.decode(encoded).ok()?).ok()?;
        let (user, password) = decoded.split_once(':')?;
        let Role::Worker(worker) = self.role.get()? else { return None };
        let catalog = worker.fresh_catalog().await.ok()?;
        let role = catalog.roles().named(user).filter(|role| role.superuser && role.login);
        let verifier = role.and_then(|role| role.password.clone());
        let verifier = verifier.unwrap_or_else(|| Verifier::decoy(user, None));
        let (_turn, password) = (self.hashing.acquire().await, password.to_owned());
        Some(worker.host().blocking(move || verifier.matches(&password)).await)
    }
}
