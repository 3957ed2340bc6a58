//! Who may use the HTTP port, and how much of the node a connection gets.
//!
//! With certificates, `/ready` is open to all, with or without TLS, for load balancers. Every other path,
//! whatever routes there are, takes TLS and either a certificate of the cluster or a superuser's password.
//! A connection stays [`Pending`] until it has shown one of those, and so for good on a node that asks for neither.
//!
//! A node that relies on loopback alone answers only by names that no other site can have. A page could
//! otherwise point its own name at loopback, and a browser would let it read the answers (DNS rebinding).

use std::convert::Infallible;
use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::http::header::{AUTHORIZATION, HOST, WWW_AUTHENTICATE};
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
use weir_net::{Address, Host, Pending, PendingConnections, Socket, Tls, Trust};
use weir_scram::Verifier;

use crate::node::Role;

/// The fewer there are, the sooner each gives way to a load balancer's probe.
const MAX_PENDING: usize = 256;
/// The longest head of a request. Browsers send the cookies of every port of a host.
const MAX_HEAD_BYTES: usize = 32 << 10;
const PASSWORD_PATIENCE: Duration = Duration::from_secs(5);

/// Serves `routes`, behind the checks if the `host` has certificates. A node that relies on loopback
/// gives its address there.
pub async fn serve(
    mut port: TcpListener,
    routes: Router,
    host: Host,
    role: Arc<OnceLock<Role>>,
    loopback: Option<Address>,
) {
    let (routes, tls) = (TowerToHyperService::new(routes), host.tls().cloned());
    let gate = Arc::new(Gate { routes, tls, role, loopback, hashing: Semaphore::new(1) });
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
    loopback: Option<Address>,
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
            _ if request.uri().path() == "/ready" => {}
            _ if self.is_for_another_site(request.headers()) => {
                let text = "ask for localhost, or start the node with --certs or --insecure\n";
                return Ok((StatusCode::FORBIDDEN, text).into_response());
            }
            _ if self.tls.is_none() => {}
            Trust::Plain => return Ok((StatusCode::FORBIDDEN, "use https\n").into_response()),
            Trust::Encrypted => {
                let check = tokio::time::timeout(PASSWORD_PATIENCE, self.admits(&request));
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

    /// Whether the request is by a name that somebody else could have registered.
    fn is_for_another_site(&self, headers: &HeaderMap) -> bool {
        let (Some(own), Some(host)) = (&self.loopback, headers.get(HOST)) else { return false };
        let without_port = |at: &str| at.split(':').next().unwrap_or_default().to_lowercase();
        let name = without_port(&String::from_utf8_lossy(host.as_bytes()));
        name.contains('.')
            && name.parse::<Ipv4Addr>().is_err()
            && !name.ends_with(".localhost")
            && name != without_port(own.as_str())
    }

    /// Whether a request has a superuser's password, if it has any and this node can tell. For the metrics, which quote no
    /// row, a monitor's will do.
    async fn admits(&self, request: &Request<Incoming>) -> Option<bool> {
        let is_for_metrics = matches!(request.uri().path(), "/metrics" | "/metrics/cluster");
        let headers = request.headers();
        let encoded = headers.get(AUTHORIZATION)?.to_str().ok()?.strip_prefix("Basic ")?;
        let decoded = String::from_utf8(BASE64_STANDARD.decode(encoded).ok()?).ok()?;
        let (user, password) = decoded.split_once(':')?;
        let Role::Worker(worker) = self.role.get()? else { return None };
        let look_up = || async {
            let catalog = worker.fresh_catalog().await.ok()?;
            let role = catalog.roles().named(user).filter(|role| {
                role.login && (role.superuser || is_for_metrics && catalog.roles().monitors(role))
            });
            let verifier = role.and_then(|role| role.password.clone());
            Some(verifier.unwrap_or_else(|| Verifier::decoy(user, None)))
        };
        let matches = |verifier: Verifier| async {
            let (_turn, password) = (self.hashing.acquire().await, password.to_owned());
            worker.host().blocking(move || verifier.matches(&password)).await
        };
        check_password(look_up, matches).await
    }
}

/// Whether a password `matches` its role's verifier, unless that cannot be looked up. The match
/// waits its turn and is slow, and the role may have been changed meanwhile.
async fn check_password<L: Future<Output = Option<Verifier>>, M: Future<Output = bool>>(
    look_up: impl Fn() -> L,
    matches: impl FnOnce(Verifier) -> M,
) -> Option<bool> {
    let verifier = look_up().await?;
    Some(matches(verifier.clone()).await && look_up().await? == verifier)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::future::ready;

    use super::*;

    #[tokio::test]
    async fn a_password_is_refused_if_its_role_has_changed_while_it_waited_to_be_hashed() {
        let old = Verifier::new("old", b"1");
        for (later, expected) in [
            (Some(old.clone()), Some(true)),
            (Some(Verifier::new("new", b"2")), Some(false)),
            (Some(Verifier::decoy("dropped", None)), Some(false)),
            (None, None),
        ] {
            let current = RefCell::new(Some(old.clone()));
            let matches = |verifier: Verifier| {
                current.replace(later);
                ready(verifier.matches("old"))
            };
            assert_eq!(check_password(|| ready(current.borrow().clone()), matches).await, expected);
        }
    }
}
