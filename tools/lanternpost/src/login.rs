//! Who the load's clients are, and how a [pipelined connection](crate::wire) proves that.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::BytesMut;
use postgres::{Client, Config, NoTls};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;

const DEFAULT_NAME: &str = "weir";

/// The codes of a server's `Authentication` messages.
const OK: u32 = 0;
const CLEARTEXT: u32 = 3;
const MD5: u32 = 5;
const SASL: u32 = 10;
const SASL_CONTINUE: u32 = 11;
const SASL_FINAL: u32 = 12;

/// A user of a database. Connections are not encrypted.
#[derive(Clone, Debug, PartialEq, Eq, clap::Args)]
pub struct Login {
    /// The role to connect as.
    #[arg(long, default_value = DEFAULT_NAME)]
    pub user: String,
    /// The database that has the site.
    #[arg(long, default_value = DEFAULT_NAME)]
    pub database: String,
    /// It is no flag, since those are for all to see.
    #[arg(skip = std::env::var("PGPASSWORD").unwrap_or_default())]
    pub password: String,
}

impl Default for Login {
    fn default() -> Login {
        Login { user: DEFAULT_NAME.into(), database: DEFAULT_NAME.into(), password: String::new() }
    }
}

impl Login {
    pub(crate) fn connect(&self, address: SocketAddr) -> Result<Client> {
        let mut config = Config::new();
        config.hostaddr(address.ip()).port(address.port()).connect_timeout(Duration::from_secs(5));
        config.user(&self.user).dbname(&self.database).password(&self.password);
        config.connect(NoTls).with_context(|| format!("cannot connect to {address}"))
    }
}

/// One connection's exchange of `Authentication` messages.
pub(crate) struct Handshake {
    login: Login,
    scram: Option<ScramSha256>,
}

impl Handshake {
    /// Writes the startup message, with these command-line `options` for the server.
    pub(crate) fn start(
        login: &Login,
        options: Option<&str>,
        out: &mut BytesMut,
    ) -> io::Result<Handshake> {
        let names = [("user", &*login.user), ("database", &login.database)];
        frontend::startup_message(names.into_iter().chain(options.map(|it| ("options", it))), out)?;
        Ok(Handshake { login: login.clone(), scram: None })
    }

    /// Writes the answer, if any, to the message with this `body`.
    pub(crate) fn answer(&mut self, body: &[u8], out: &mut BytesMut) -> io::Result<()> {
        let (&code, data) = body.split_first_chunk().ok_or(io::ErrorKind::InvalidData)?;
        let (user, password) = (self.login.user.as_bytes(), self.login.password.as_bytes());
        match (u32::from_be_bytes(code), &mut self.scram) {
            (OK, _) => Ok(()),
            (CLEARTEXT, _) => frontend::password_message(password, out),
            (MD5, _) => {
                let salt = *data.first_chunk().ok_or(io::ErrorKind::InvalidData)?;
                frontend::password_message(md5_hash(user, password, salt).as_bytes(), out)
            }
            (SASL, scram) => {
                let scram = scram.insert(ScramSha256::new(password, ChannelBinding::unsupported()));
                frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), out)
            }
            (SASL_CONTINUE, Some(scram)) => {
                scram.update(data)?;
                frontend::sasl_response(scram.message(), out)
            }
            (SASL_FINAL, Some(scram)) => scram.finish(data),
            _ => Err(io::ErrorKind::Unsupported.into()),
        }
    }
}
