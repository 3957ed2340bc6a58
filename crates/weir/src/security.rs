//! The choice between certificates and none. Without them Weir goes beyond loopback only when told
//! that it may.

use std::ffi::OsStr;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use prometheus_client::metrics::gauge::Gauge;
use tokio::time::{sleep, timeout};
use weir_net::{Address, Host, Tls};

/// How often a node looks at the end of its certificate, which may have been reloaded, and after how many looks it warns again.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);
const LOOKS_PER_WARNING: usize = 360;
/// `weir status` looks at so many nodes' certificates at once, and gives each so long.
const HANDSHAKES_AT_ONCE: usize = 64;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args, Default)]
pub struct Security {
    /// A folder that `weir certs` made for this node or operator. With it, nodes demand
    /// certificates of each other and passwords of clients.
    #[arg(long, value_name = "DIR", conflicts_with = "insecure")]
    certs: Option<PathBuf>,
    /// Allows addresses beyond loopback, with no certificates or passwords.
    #[arg(long)]
    insecure: bool,
}

impl Security {
    /// Whether nothing keeps strangers out but that they cannot connect.
    pub fn relies_on_loopback(&self) -> bool {
        !self.insecure && self.certs.is_none()
    }

    /// Fails if one of the addresses given by `flag` would be exposed by accident.
    pub fn check(&self, flag: &str, addresses: &[Address]) -> Result<()> {
        for address in addresses.iter().filter(|_| self.relies_on_loopback()) {
            let resolved = resolve(address);
            ensure!(
                !resolved.is_empty() && resolved.iter().all(|at| at.ip().is_loopback()),
                "{flag} {address} is not on loopback, and beyond it Weir demands certificates and \
                 passwords. Run `weir certs` and pass --certs DIR. Or, on a network that you trust, \
                 pass --insecure: anyone who can connect can then read and change everything"
            );
        }
        Ok(())
    }

    /// The folder of certificates, if there is one.
    pub fn certs(&self) -> Option<&Path> {
        self.certs.as_deref()
    }

    /// The flags that make the same choice for another command that takes `--log`.
    pub fn flags(&self) -> Vec<&OsStr> {
        match self.certs() {
            Some(certs) => vec!["--certs".as_ref(), certs.as_ref()],
            None => Vec::from_iter(self.insecure.then_some("--insecure".as_ref())),
        }
    }

    /// This machine, with the certificates if there are any.
    pub fn host(&self) -> Result<Host> {
        Ok(self.certs.as_deref().map(load).transpose()?.map_or_else(Host::real, Host::secured))
    }

    /// What the node at `address` does at SIGHUP: it gives its `host` the certificates that are in the folder by then.
    pub fn reloader(&self, host: &Host, address: &Address) -> impl Fn() + Send + use<> {
        let (certs, address) = (host.tls().cloned().zip(self.certs.clone()), address.clone());
        move || match certs.as_ref().map(|(tls, folder)| tls.reload(folder, &address)) {
            None => tracing::info!("SIGHUP: there are no certificates to reload; going on"),
            Some(Ok(())) => tracing::info!("SIGHUP: the certificates have been reloaded"),
            Some(Err(error)) => tracing::error!(%error, "SIGHUP: keeping the old certificates"),
        }
    }
}

/// Keeps a metric of when the certificates of `host` end, and warns of that in the log once it is near.
pub async fn watch_expiry(host: Host) -> Option<()> {
    let tls = host.tls()?;
    let help = "When this node's certificate or its authority ends, in seconds since 1970";
    let ends: Gauge = host.metric("certificate_expiry_seconds", help);
    for look in (0..LOOKS_PER_WARNING).cycle() {
        if let Some(expiry) = tls.expiry() {
            ends.set(expiry.ends);
            let warning = expiry.warning("this node or its authority", host.wall_clock_micros());
            warning.filter(|_| look == 0).inspect(|warning| tracing::warn!("{warning}"));
        }
        sleep(EXPIRY_INTERVAL).await;
    }
    None
}

/// A warning for each certificate that is near its end: those of `host`, and those that the `nodes` show.
pub async fn expiry_warnings(host: &Host, nodes: Vec<Address>) -> Vec<String> {
    let Some(tls) = host.tls() else { return Vec::new() };
    let of_node = async |node: Address| {
        let shown = async { tls.expiry_of(host.connect(&node).await.ok()?, &node).await };
        let expiry = timeout(HANDSHAKE_PATIENCE, shown).await.ok()??;
        expiry.warning(&format!("node {node}"), host.wall_clock_micros())
    };
    let of_nodes = stream::iter(nodes).map(of_node).buffered(HANDSHAKES_AT_ONCE);
    let own = tls
        .expiry()
        .and_then(|it| it.warning("--certs or its authority", host.wall_clock_micros()));
    own.into_iter().chain(of_nodes.collect::<Vec<_>>().await.into_iter().flatten()).collect()
}

/// The certificates in a `--certs` folder.
pub fn load(folder: &Path) -> Result<Tls> {
    Tls::load(folder).with_context(|| format!("cannot use --certs {}", folder.display()))
}

/// What a name stands for. Nothing, if it is unknown.
pub fn resolve(address: &Address) -> Vec<SocketAddr> {
    address.as_str().to_socket_addrs().into_iter().flatten().collect()
}
