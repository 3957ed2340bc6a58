//! TLS to the upstream. `sslmode` and `sslrootcert` mean what they do to libpq, but that a mode which verifies, and
//! finds no file of authorities, takes those of the system.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::BytesMut;
use postgres_protocol::message::frontend;
use rustls::ClientConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsConnector;
use weir_net::Socket;

use super::certificate::Verifier;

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
    /// A file on each worker, or [`SYSTEM_ROOTS`].
    roots: Option<String>,
}

/// A file that libpq would read without being told to, if it exists.
fn default_file(name: &str) -> Option<PathBuf> {
    Some(std::env::home_dir()?.join(".postgresql").join(name)).filter(|it| it.exists())
}

impl Encryption {
    /// Fails with what is wrong.
    pub fn new(mode: Option<&str>, roots: Option<String>) -> Result<Encryption, &'static str> {
        let mode = match (mode, roots.as_deref()) {
            (Some("disable"), Some(SYSTEM_ROOTS)) => return Err("sslrootcert=system needs TLS"),
            (Some("disable"), _) => Mode::Disable,
            (None | Some("allow" | "prefer"), None) => Mode::Prefer,
            (None | Some("allow" | "prefer" | "require"), _) => Mode::Require,
            (Some("verify-ca"), _) => Mode::VerifyAuthority,
            (Some("verify-full"), _) => Mode::VerifyName,
            _ => return Err("its sslmode is unknown"),
        };
        Ok(Encryption { mode, roots })
    }

    /// Whether a connection without TLS will do.
    pub fn is_optional(&self) -> bool {
        self.mode <= Mode::Prefer
    }

    /// Agrees with the server whether a new connection is to be [secured](Self::secure).
    pub async fn negotiate(&self, socket: &mut Box<dyn Socket>) -> io::Result<bool> {
        if self.mode == Mode::Disable {
            return Ok(false);
        }
        let mut request = BytesMut::new();
        frontend::ssl_request(&mut request);
        socket.write_all(&request).await?;
        match socket.read_u8().await? {
            b'S' => Ok(true),
            b'N' if self.is_optional() => Ok(false),
            _ => Err(io::Error::other("it does not offer TLS")),
        }
    }

    /// Puts a connection to `host` under TLS.
    pub async fn secure(&self, socket: Box<dyn Socket>, host: &str) -> io::Result<Box<dyn Socket>> {
        let config = ClientConfig::builder_with_provider(weir_net::tls_provider())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self.verifier(default_file)?))
            .with_no_client_auth();
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Ok(Box::new(TlsConnector::from(Arc::new(config)).connect(name, socket).await?))
    }

    fn verifier(&self, default_file: impl Fn(&str) -> Option<PathBuf>) -> io::Result<Verifier> {
        // Anybody can get a certificate from those, so only the name proves anything.
        let system = || Ok(Verifier::Name(rustls_native_certs::load_native_certs().certs));
        let file = match (self.roots.as_deref(), default_file("root.crt")) {
            _ if self.is_optional() => return Ok(Verifier::Nothing),
            (Some(SYSTEM_ROOTS), _) => return system(),
            (Some(file), _) => PathBuf::from(file),
            (None, Some(file)) => file,
            (None, None) if self.mode == Mode::Require => return Ok(Verifier::Nothing),
            (None, None) => return system(),
        };
        if let Some(list) = default_file("root.crl") {
            let message = format!("Weir cannot check the revocations in {}", list.display());
            return Err(io::Error::other(message));
        }
        let roots = CertificateDer::pem_file_iter(file)
            .and_then(Iterator::collect)
            .map_err(|error| io::Error::other(format!("cannot read sslrootcert: {error}")))?;
        Ok(match self.mode {
            Mode::VerifyName => Verifier::Name(roots),
            _ => Verifier::Authority(roots),
        })
    }
}

#[test]
fn the_files_that_libpq_reads_by_default_are_not_passed_over() {
    let with = |files: &[&str]| {
        let require = Encryption::new(Some("require"), None).unwrap();
        require.verifier(|name| files.contains(&name).then(|| "/dev/null".into()))
    };
    assert!(matches!(with(&[]), Ok(Verifier::Nothing)));
    assert!(matches!(with(&["root.crt"]), Ok(Verifier::Authority(_))));
    assert!(with(&["root.crt", "root.crl"]).is_err());
}
