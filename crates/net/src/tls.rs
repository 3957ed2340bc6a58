//! TLS, on the certificates of one cluster.
//!
//! Only the cluster's own authority is trusted. Between nodes both sides must show a certificate,
//! and the one that answers must be named in its own. A client may show one, and need not.

use std::path::Path;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::{io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rustls::client::{WebPkiServerVerifier, danger::ServerCertVerifier};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{
    AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, ReadBuf,
};
use tokio::time::{Instant, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::frame::{self, Header};
use crate::{Address, Expiry, Socket};

/// The first byte of every handshake.
const HANDSHAKE: u8 = 0x16;
/// Tells a caller that its certificate was accepted, which TLS 1.3 leaves it to find out later.
const WELCOME: u8 = b'W';
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// What a caller may send before its handshake is complete. That is room for a long chain of certificates.
const MAX_HANDSHAKE_BYTES: usize = 20 << 10;
/// A peer that is refused keeps trying, and must not fill the log.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// How far the other end of a connection has secured it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// Anyone on the way can read it.
    Plain,
    /// It is encrypted, but could be anyone's.
    Encrypted,
    /// It holds a certificate of this cluster, and so is a node or an operator.
    Certified,
}

/// A certificate, its key, and the authority that it trusts. Clones share them.
#[derive(Clone)]
pub struct Tls {
    credentials: Arc<Mutex<Arc<Credentials>>>,
    last_warning: Arc<Mutex<Option<Instant>>>,
}

/// What one reading of the files has made.
struct Credentials {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
    expiry: Option<Expiry>,
}

impl Credentials {
    fn read(folder: &Path) -> io::Result<Credentials> {
        let authorities = read(folder, Tls::AUTHORITY)?;
        let chain = read::<CertificateDer>(folder, Tls::CERTIFICATE)?;
        let (expiry, roots) = (Expiry::of(&chain, &authorities), roots_of(authorities)?);
        let key = read::<PrivateKeyDer>(folder, Tls::KEY)?.swap_remove(0);
        let provider = provider();
        let callers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let callers = callers.allow_unauthenticated().build().map_err(io::Error::other)?;
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .and_then(|server| {
                let server = server.with_client_cert_verifier(callers);
                server.with_single_cert(chain.clone(), key.clone_key())
            });
        let client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|client| {
                client
                    .with_root_certificates(roots.clone())
                    .with_client_auth_cert(chain.clone(), key)
            });
        Ok(Credentials {
            acceptor: Arc::new(server.map_err(io::Error::other)?).into(),
            connector: Arc::new(client.map_err(io::Error::other)?).into(),
            roots,
            chain,
            expiry,
        })
    }

    /// Fails unless a peer that trusts `roots` would take these for the node at `address`, whichever of the two calls.
    fn check(&self, roots: &Arc<RootCertStore>, address: &Address) -> io::Result<()> {
        let name = ServerName::try_from(address.host()).map_err(io::Error::other)?;
        let (own, links, now) = (&self.chain[0], &self.chain[1..], UnixTime::now());
        let callers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let servers = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider());
        let callers = callers.build().map_err(io::Error::other)?;
        let servers = servers.build().map_err(io::Error::other)?;
        callers
            .verify_client_cert(own, links, now)
            .and_then(|_| servers.verify_server_cert(own, links, &name, &[], now))
            .map(drop)
            .map_err(|error| io::Error::other(format!("{}: {error}", Tls::CERTIFICATE)))
    }
}

impl Tls {
    /// The file with the authority's certificate.
    pub const AUTHORITY: &str = "ca.crt";
    /// The file with the holder's certificate.
    pub const CERTIFICATE: &str = "weir.crt";
    /// The file with the holder's key.
    pub const KEY: &str = "weir.key";

    /// Reads the three files in `folder`.
    pub fn load(folder: &Path) -> io::Result<Tls> {
        let credentials = Arc::new(Mutex::new(Arc::new(Credentials::read(folder)?)));
        Ok(Tls { credentials, last_warning: Arc::default() })
    }

    /// Reads them again for the node at `address`, and makes later handshakes with those.
    ///
    /// Nothing changes unless both the new authorities and the old ones, which its peers may still have, accept the new certificate.
    pub fn reload(&self, folder: &Path, address: &Address) -> io::Result<()> {
        let new = Credentials::read(folder)?;
        new.check(&new.roots, address)?;
        new.check(&self.current().roots, address)?;
        *self.credentials.lock() = Arc::new(new);
        Ok(())
    }

    /// When the certificates that are in use will stop working.
    pub fn expiry(&self) -> Option<Expiry> {
        self.current().expiry
    }

    /// Likewise for those that `peer` shows in a handshake on `socket`.
    pub async fn expiry_of(&self, socket: Box<dyn Socket>, peer: &Address) -> Option<Expiry> {
        let name = ServerName::try_from(peer.host().to_owned()).ok()?;
        let socket = self.current().connector.connect(name, socket).await.ok()?;
        Expiry::of(socket.get_ref().1.peer_certificates()?, &[])
    }

    fn current(&self) -> Arc<Credentials> {
        self.credentials.lock().clone()
    }

    /// Answers a handshake. A certificate of another authority fails it.
    pub async fn accept(&self, socket: Box<dyn Socket>) -> io::Result<(Box<dyn Socket>, Trust)> {
        let socket = Metered { socket, allowance: Some(MAX_HANDSHAKE_BYTES) };
        let accepted = timeout(HANDSHAKE_TIMEOUT, self.current().acceptor.accept(socket)).await?;
        let mut socket = accepted.map_err(|error| self.explain(error, "a caller"))?;
        socket.get_mut().0.allowance = None;
        let certified = socket.get_ref().1.peer_certificates().is_some();
        Ok((Box::new(socket), if certified { Trust::Certified } else { Trust::Encrypted }))
    }

    /// Answers a handshake if the other end begins one, and otherwise leaves the connection as it is.
    pub async fn accept_if_offered(
        &self,
        socket: Box<dyn Socket>,
    ) -> io::Result<(Box<dyn Socket>, Trust)> {
        let mut socket = Box::new(BufReader::with_capacity(1, socket));
        if timeout(HANDSHAKE_TIMEOUT, socket.fill_buf()).await?? == [HANDSHAKE] {
            return self.accept(socket).await;
        }
        Ok((socket, Trust::Plain))
    }

    /// Begins a handshake with `peer`, whose certificate must name it.
    pub async fn connect(
        &self,
        socket: Box<dyn Socket>,
        peer: &Address,
    ) -> io::Result<Box<dyn Socket>> {
        let name = ServerName::try_from(peer.host().to_owned()).map_err(io::Error::other)?;
        let connected = self.current().connector.connect(name, socket).await;
        Ok(Box::new(connected.map_err(|error| self.explain(error, peer.as_str()))?))
    }

    /// Likewise for a client that has no certificate, and trusts the authorities in the file `authorities`.
    pub async fn connect_trusting(
        authorities: &Path,
        socket: Box<dyn Socket>,
        peer: &Address,
    ) -> io::Result<Box<dyn Socket>> {
        let authorities = CertificateDer::pem_file_iter(authorities).and_then(Iterator::collect);
        let client = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_root_certificates(roots_of(authorities.map_err(io::Error::other)?)?)
            .with_no_client_auth();
        let name = ServerName::try_from(peer.host().to_owned()).map_err(io::Error::other)?;
        Ok(Box::new(TlsConnector::from(Arc::new(client)).connect(name, socket).await?))
    }

    /// The answering side of a connection between nodes.
    pub(crate) async fn admit(&self, socket: Box<dyn Socket>) -> io::Result<Box<dyn Socket>> {
        let (mut socket, trust) = self.accept_if_offered(socket).await?;
        if trust != Trust::Certified {
            let reason = "it demands a certificate of its cluster: pass --certs";
            socket.write_all(&frame::encode(&Header::Unwelcome, &reason).to_vec()).await?;
            socket.flush().await?;
            return Err(self.refusal("a caller has no certificate".into()));
        }
        socket.write_u8(WELCOME).await?;
        socket.flush().await?;
        Ok(socket)
    }

    /// The calling side of a connection between nodes.
    pub(crate) async fn join(
        &self,
        socket: Box<dyn Socket>,
        peer: &Address,
    ) -> io::Result<Box<dyn Socket>> {
        let mut socket = self.connect(socket, peer).await?;
        match socket.read_u8().await.map_err(|error| self.explain(error, peer.as_str()))? {
            WELCOME => Ok(socket),
            _ => Err(frame::damaged("it is not a node's port")),
        }
    }

    /// Puts a failure of TLS in an operator's words. A failure of the network stays as it is.
    fn explain(&self, error: io::Error, peer: &str) -> io::Error {
        use rustls::CertificateError::{BadSignature, UnknownIssuer};
        use rustls::Error::{AlertReceived, InvalidCertificate, InvalidMessage};
        let Some(failure) = error.get_ref().and_then(|inner| inner.downcast_ref()) else {
            return error;
        };
        self.refusal(match failure {
            InvalidCertificate(UnknownIssuer | BadSignature) => format!(
                "{peer} has a foreign certificate, which the authority in our {} did not sign",
                Tls::AUTHORITY
            ),
            InvalidCertificate(why) => format!("{peer} has an invalid certificate: {why}"),
            AlertReceived(alert) => format!("{peer} did not accept our certificate ({alert:?})"),
            InvalidMessage(_) => format!("{peer} does not speak TLS: it may lack --certs"),
            other => format!("TLS with {peer} failed: {other}"),
        })
    }

    fn refusal(&self, reason: String) -> io::Error {
        let mut last = self.last_warning.lock();
        if last.is_none_or(|last| last.elapsed() > WARNING_INTERVAL) {
            *last = Some(Instant::now());
            tracing::warn!("a connection was refused: {reason}");
        }
        io::Error::new(io::ErrorKind::PermissionDenied, reason)
    }
}

/// The cryptography behind all TLS.
#[expect(deprecated, reason = "ring has no post-quantum key exchange, but is easy to build")]
pub fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn roots_of(authorities: Vec<CertificateDer>) -> io::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    for authority in authorities {
        roots.add(authority).map_err(io::Error::other)?;
    }
    Ok(Arc::new(roots))
}

/// A socket from which only so much may be read, until its allowance is lifted.
struct Metered {
    socket: Box<dyn Socket>,
    allowance: Option<usize>,
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.allowance == Some(0) {
            return Poll::Ready(Err(frame::damaged("the handshake is too long")));
        }
        let before = buffer.filled().len();
        let polled = Pin::new(&mut self.socket).poll_read(context, buffer);
        let read = buffer.filled().len() - before;
        self.allowance = self.allowance.map(|bytes| bytes.saturating_sub(read));
        polled
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// The items in a file, of which there is at least one. No error quotes the file: it may be a key.
fn read<T: PemObject>(folder: &Path, name: &str) -> io::Result<Vec<T>> {
    let text = std::fs::read(folder.join(name))
        .map_err(|error| io::Error::new(error.kind(), format!("{name}: {error}")))?;
    let items = T::pem_slice_iter(&text).collect::<Result<Vec<_>, _>>().ok();
    let items = items.filter(|items| !items.is_empty());
    items.ok_or_else(|| io::Error::other(format!("{name} is not a PEM file of the right kind")))
}
