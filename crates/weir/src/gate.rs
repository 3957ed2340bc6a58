//! Who may use the HTTP port of a node that has certificates.
//!
//! `/ready` is open to all, with or without TLS, for load balancers. Every other path, whatever
//! routes there are, takes TLS and either a certificate of the cluster or a superuser's password.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::extract::connect_info::{ConnectInfo, Connected};
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, WWW_AUTHENTICATE};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::serve::{IncomingStream, Listener};
use base64::{Engine, prelude::BASE64_STANDARD};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use weir_net::{Socket, Tls, Trust};
use weir_scram::Verifier;

use crate::node::Role;

const MAX_HANDSHAKES: usize = 256;
const PASSWORD_PATIENCE: Duration = Duration::from_secs(5);

/// Serves `routes`, behind the checks if there is `tls`.
pub async fn serve(port: TcpListener, routes: Router, tls: Option<Tls>, role: Arc<OnceLock<Role>>) {
    let served = match tls {
        None => axum::serve(port, routes).await,
        Some(tls) => {
            let gate = Arc::new(Gate { role, hashing: Semaphore::new(1) });
            let routes = routes.layer(from_fn_with_state(gate, check));
            let port = Handshakes { port, tls, pending: JoinSet::new() };
            axum::serve(port, routes.into_make_service_with_connect_info::<Caller>()).await
        }
    };
    served.expect("axum retries failed accepts");
}

struct Gate {
    role: Arc<OnceLock<Role>>,
    /// Checking a password is slow by design, and strangers must not take every thread for it.
    hashing: Semaphore,
}

#[derive(Clone)]
struct Caller(Trust);

async fn check(
    State(gate): State<Arc<Gate>>,
    ConnectInfo(Caller(trust)): ConnectInfo<Caller>,
    request: Request,
    next: Next,
) -> Response {
    match trust {
        _ if request.uri().path() == "/ready" => {}
        Trust::Certified => {}
        Trust::Plain => return (StatusCode::FORBIDDEN, "use https\n").into_response(),
        Trust::Encrypted => {
            let check = tokio::time::timeout(PASSWORD_PATIENCE, gate.admits(request.headers()));
            if check.await != Ok(Some(true)) {
                let challenge = [(WWW_AUTHENTICATE, "Basic realm=\"Weir\", charset=\"UTF-8\"")];
                let text = "this takes a certificate, or on a worker a superuser's password\n";
                return (StatusCode::UNAUTHORIZED, challenge, text).into_response();
            }
        }
    }
    next.run(request).await
}

impl Gate {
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

/// A port whose handshakes go on side by side, so that a slow one holds up no other.
struct Handshakes {
    port: TcpListener,
    tls: Tls,
    pending: JoinSet<io::Result<(Box<dyn Socket>, Trust)>>,
}

impl Listener for Handshakes {
    type Io = Box<dyn Socket>;
    type Addr = Trust;

    async fn accept(&mut self) -> (Self::Io, Trust) {
        loop {
            tokio::select! {
                (socket, _) = Listener::accept(&mut self.port), if self.pending.len() < MAX_HANDSHAKES => {
                    let tls = self.tls.clone();
                    self.pending.spawn(async move { tls.accept_if_offered(Box::new(socket)).await });
                }
                Some(ended) = self.pending.join_next() => if let Ok(Ok(accepted)) = ended {
                    return accepted;
                },
            }
        }
    }

    fn local_addr(&self) -> io::Result<Trust> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl Connected<IncomingStream<'_, Handshakes>> for Caller {
    fn connect_info(stream: IncomingStream<'_, Handshakes>) -> Caller {
        Caller(*stream.remote_addr())
    }
}
