//! TLS to the upstream. `sslmode` and `sslrootcert` mean what they do to libpq, but that a mode which verifies, and
//! is given no file of authorities, takes those of the system.

use std::io;
use std::sync::Arc;

use bytes::BytesMut;
use postgres_protocol::message::frontend;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsConnector;
use weir_net::Socket;

const SYSTEM_ROOTS: &str = "system";

/// Each asks for more than the one before.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Mode {
    Disable,
    Prefer,
    Require,
    VerifyAuthority,
    VerifyName,
}

/// What a connection string asks of TLS.
pub struct Encryption {
    mode: Mode,
    /// A file on each worker.
    roots: Option<String>,
}

impl Encryption {
    /// `None` if there is no such `mode`.
    pub fn new(mode: Option<&str>, roots: Option<String>) -> Option<Encryption> {
        let mode = match (mode, roots.as_deref()) {
            (Some("disable"), _) => Mode::Disable,
            // Anybody can get a certificate from those, so only the name proves anything.
            (Some("verify-full"), _) | (Some("verify-ca"), None) | (_, Some(SYSTEM_ROOTS)) => {
                Mode::VerifyName
            }
            (None | Some("allow" | "prefer" | "require" | "verify-ca"), Some(_)) => {
                Mode::VerifyAuthority
            }
            (None | Some("allow" | "prefer"), None) => Mode::Prefer,
            (Some("require"), None) => Mode::Require,
            _ => return None,
        };
        Some(Encryption { mode, roots: roots.filter(|it| it != SYSTEM_ROOTS) })
    }

    /// Puts a new connection to `host` under TLS, as far as the mode asks.
    pub async fn secure(
        &self,
        mut socket: Box<dyn Socket>,
        host: &str,
    ) -> io::Result<Box<dyn Socket>> {
        if self.mode == Mode::Disable {
            return Ok(socket);
        }
        let mut request = BytesMut::new();
        frontend::ssl_request(&mut request);
        socket.write_all(&request).await?;
        match socket.read_u8().await? {
            b'S' => {}
            b'N' if self.mode == Mode::Prefer => return Ok(socket),
            _ => return Err(io::Error::other("it does not offer TLS")),
        }
        let provider = weir_net::tls_provider();
        let algorithms = provider.signature_verification_algorithms;
        let verifier = Verifier { mode: self.mode, roots: self.roots()?, algorithms };
        let config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_no_client_auth();
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Ok(Box::new(TlsConnector::from(Arc::new(config)).connect(name, socket).await?))
    }

    fn roots(&self) -> io::Result<RootCertStore> {
        let certificates = match &self.roots {
            _ if self.mode < Mode::VerifyAuthority => Vec::new(),
            None => rustls_native_certs::load_native_certs().certs,
            Some(file) => CertificateDer::pem_file_iter(file)
                .and_then(Iterator::collect)
                .map_err(|error| io::Error::other(format!("cannot read sslrootcert: {error}")))?,
        };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates);
        Ok(roots)
    }
}

/// Makes those of rustls's own checks that the mode asks for.
#[derive(Debug)]
struct Verifier {
    mode: Mode,
    roots: RootCertStore,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if self.mode >= Mode::VerifyAuthority {
            let parsed = ParsedCertificate::try_from(certificate)?;
            verify_server_cert_signed_by_trust_anchor(
                &parsed,
                &self.roots,
                chain,
                now,
                self.algorithms.all,
            )?;
            if self.mode == Mode::VerifyName {
                verify_server_name(&parsed, name)?;
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signed, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
