//! How a command reaches the SQL port: as any client does, and under the same checks.
//!
//! A password comes from `PGPASSWORD`, so that it need not be on a command line.
//!
//! Under TLS the worker's certificate and name are always verified, whatever weaker `sslmode` the URL names.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_postgres::config::Host as Target;
use tokio_postgres::error::{DbError, SqlState};
use tokio_postgres::{Client, Config, NoTls};
use weir_net::{Address, Host, Socket, Tls};
use weir_upstream::ConnectionOptions;

/// The first worker of `weir up`.
pub const LOCAL_URL: &str = "postgresql://weir@127.0.0.1:5455/weir";
const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];
const POSTGRES_PORT: u16 = 5432;
const PLAIN_SETTINGS: &str = r#"SET statement_timeout = 0; SET lock_timeout = 0;
    SET idle_in_transaction_session_timeout = 0; SET ROLE NONE; SET search_path = "$user", public;
    SET timezone = 'UTC'; SET synchronous_commit = on; SET weir.consistency = 'strict';
    SET default_transaction_read_only = off; SET default_transaction_isolation = 'serializable'"#;

/// A worker, and what to show it.
pub struct Gateway<'a> {
    config: Config,
    certs: Option<&'a Path>,
    /// The URL's `sslrootcert`, unless it asks for no TLS. With `certs`, their authority is trusted instead.
    authorities: Option<PathBuf>,
}

impl<'a> Gateway<'a> {
    pub fn new(url: &str, certs: Option<&'a Path>) -> Result<Gateway<'a>> {
        // The driver knows only some modes, and is given a socket that is under TLS already.
        let mut options = ConnectionOptions::parse(url)?;
        let (mode, authorities) = (options.take("sslmode"), options.take("sslrootcert"));
        let mut config: Config = options.to_list().parse()?;
        let authorities = match mode.as_deref() {
            Some("disable") => None,
            None | Some("allow" | "prefer") => authorities,
            Some(mode @ ("require" | "verify-ca" | "verify-full")) => {
                let can_verify = certs.is_some() || authorities.is_some();
                ensure!(
                    can_verify,
                    "sslmode={mode} needs sslrootcert=ca.crt in the URL, or --certs"
                );
                authorities
            }
            Some(other) => bail!("invalid sslmode: {other}"),
        };
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        Ok(Gateway { config, certs, authorities: authorities.map(PathBuf::from) })
    }

    pub async fn connect(&self) -> Result<Client> {
        let connecting = self.config.connect_raw(self.socket().await?, NoTls);
        let (client, connection) = connecting.await.map_err(explain)?;
        tokio::spawn(connection);
        Ok(client)
    }

    /// A session that can name the relations of every database, if its role is a superuser. No setting that
    /// the cluster, the database or the role has stored for applications bears on it, so it misses no acknowledged write.
    pub async fn connect_to_all_databases(&self) -> Result<Client> {
        self.connect_plainly("on").await
    }

    /// Likewise, but names mean what they do in the URL's database.
    pub async fn connect_to_own_database(&self) -> Result<Client> {
        self.connect_plainly("off").await
    }

    async fn connect_plainly(&self, all_databases: &str) -> Result<Client> {
        let client = self.connect().await?;
        let set = format!("{PLAIN_SETTINGS}; SET {} = {all_databases}", weir_sql::ALL_DATABASES);
        client.batch_execute(&set).await.map_err(explain).map(|()| client)
    }

    /// The one that the URL names. As in PostgreSQL, that is by default the role's namesake.
    pub fn database(&self) -> Option<&str> {
        self.config.get_dbname().or(self.config.get_user())
    }

    /// A connection to the worker, which is under TLS already if there are certificates.
    pub async fn socket(&self) -> Result<Box<dyn Socket>> {
        let [Target::Tcp(host)] = self.config.get_hosts() else {
            bail!("--url must name one host")
        };
        let port = self.config.get_ports().first().unwrap_or(&POSTGRES_PORT);
        let address = Address::from(format!("{host}:{port}"));
        let socket = Host::real().connect(&address).await;
        let mut socket = socket.with_context(|| format!("cannot connect to {address}"))?;
        let Some(trusted) = self.certs.or(self.authorities.as_deref()) else { return Ok(socket) };
        socket.write_all(&SSL_REQUEST).await?;
        ensure!(socket.read_u8().await? == b'S', "{address} has no certificates");
        if self.certs.is_some() {
            return Ok(crate::security::load(trusted)?.connect(socket, &address).await?);
        }
        let socket = Tls::connect_trusting(trusted, socket, &address).await;
        socket.with_context(|| format!("cannot verify {address} by {}", trusted.display()))
    }
}

/// The server's own words, if the error is the server's.
pub fn explain(error: tokio_postgres::Error) -> anyhow::Error {
    error.as_db_error().cloned().map_or_else(|| error.into(), anyhow::Error::new)
}

/// The code of an error that came from [`explain`], if it is the server's.
pub fn code_of(error: &anyhow::Error) -> Option<&SqlState> {
    error.downcast_ref().map(DbError::code)
}
