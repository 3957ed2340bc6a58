//! How a command reaches the SQL port: as any client does, and under the same checks.
//!
//! A password comes from `PGPASSWORD`, so that it need not be on a command line.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_postgres::config::Host as Target;
use tokio_postgres::{Client, Config, NoTls};
use weir_net::{Address, Host, Socket};

/// The first worker of `weir up`.
pub const LOCAL_URL: &str = "postgresql://weir@127.0.0.1:5455/weir";
const SSL_REQUEST: [u8; 8] = [0, 0, 0, 8, 4, 210, 22, 47];
const POSTGRES_PORT: u16 = 5432;

/// A worker, and what to show it.
pub struct Gateway<'a> {
    config: Config,
    certs: Option<&'a Path>,
}

impl<'a> Gateway<'a> {
    pub fn new(url: &str, certs: Option<&'a Path>) -> Result<Gateway<'a>> {
        let mut config: Config = url.parse()?;
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        Ok(Gateway { config, certs })
    }

    pub async fn connect(&self) -> Result<Client> {
        let connecting = self.config.connect_raw(self.socket().await?, NoTls);
        let (client, connection) = connecting.await.map_err(explain)?;
        tokio::spawn(connection);
        Ok(client)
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
        let Some(certs) = self.certs else { return Ok(socket) };
        socket.write_all(&SSL_REQUEST).await?;
        ensure!(socket.read_u8().await? == b'S', "{address} has no certificates");
        Ok(crate::security::load(certs)?.connect(socket, &address).await?)
    }
}

/// The server's own words, if the error is the server's.
pub fn explain(error: tokio_postgres::Error) -> anyhow::Error {
    error.as_db_error().map(|error| anyhow!("{error}")).unwrap_or_else(|| error.into())
}
