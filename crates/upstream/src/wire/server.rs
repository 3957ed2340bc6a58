//! A connection string, and the connections that are made from it. No error here quotes the string.

use std::fmt;

use postgres_protocol::message::frontend;
use tokio::time::timeout;
use tokio_postgres::Config;
use tokio_postgres::config::{ChannelBinding, Host};
use weir_cluster::ConnectionString;
use weir_net::Address;
use weir_txn::Gateway;
use weir_types::{Error, Result, SqlState};

use super::tls::Encryption;
use super::{Connection, login};
use crate::limits::{LOGIN_TIMEOUT, message_bytes};

const POSTGRES_PORT: u16 = 5432;

/// Values are printed as Weir reads them, names are qualified, and no default of the role or the database gets in the way.
const SETTINGS: [(&str, &str); 18] = [
    ("application_name", "weir"),
    ("bytea_output", "hex"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO"),
    ("default_transaction_isolation", "read committed"),
    ("default_transaction_read_only", "off"),
    ("extra_float_digits", "3"),
    ("idle_in_transaction_session_timeout", "0"),
    ("idle_session_timeout", "0"),
    ("IntervalStyle", "postgres"),
    ("jit", "off"),
    ("lock_timeout", "0"),
    // A policy that would hide rows from the copy fails it instead.
    ("row_security", "off"),
    ("search_path", "pg_catalog"),
    ("standard_conforming_strings", "on"),
    ("statement_timeout", "0"),
    ("synchronous_commit", "local"),
    ("TimeZone", "UTC"),
];

/// A database of a PostgreSQL server, and how to log in to it. It prints without its password.
pub struct Server {
    config: Config,
    host: String,
    address: Address,
    user: String,
    encryption: Encryption,
}

impl Server {
    /// Reads a URL, or a list of `name=value`.
    pub fn parse(connection: &ConnectionString) -> Result<Server> {
        let (text, mode) = take_option(connection.expose(), "sslmode");
        let (text, roots) = take_option(&text, "sslrootcert");
        let config: Config =
            text.parse().map_err(|_| invalid("it is malformed, or has an unknown option"))?;
        let ([Host::Tcp(host)], []) = (config.get_hosts(), config.get_hostaddrs()) else {
            return Err(invalid("it must name one host, and no socket or hostaddr"));
        };
        if config.get_channel_binding() == ChannelBinding::Require {
            return Err(
                Error::unsupported("channel_binding=require").with_hint("Use sslmode=verify-full.")
            );
        }
        let port = config.get_ports().first().unwrap_or(&POSTGRES_PORT);
        let address =
            if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") };
        Ok(Server {
            host: host.clone(),
            address: address.into(),
            user: config.get_user().ok_or_else(|| invalid("it must name a user"))?.to_owned(),
            encryption: Encryption::new(mode.as_deref(), roots)
                .ok_or_else(|| invalid("its sslmode is unknown"))?,
            config,
        })
    }

    /// The connection string `text`, with `password` added unless it has one.
    pub fn with_password(text: &str, password: Option<&str>) -> ConnectionString {
        let given = ConnectionString::new(text);
        let lacks_one = Server::parse(&given).is_ok_and(|it| it.config.get_password().is_none());
        let Some(password) = password.filter(|_| lacks_one) else { return given };
        ConnectionString::new(&if is_url(text) {
            let encoded: String = password.bytes().map(|byte| format!("%{byte:02X}")).collect();
            format!("{text}{}password={encoded}", if text.contains('?') { '&' } else { '?' })
        } else {
            format!("{text} password='{}'", password.replace('\\', "\\\\").replace('\'', "\\'"))
        })
    }

    fn database(&self) -> &str {
        self.config.get_dbname().unwrap_or(&self.user)
    }

    /// A connection for queries.
    pub(crate) async fn connect(&self, gateway: &Gateway) -> Result<Connection> {
        self.open(gateway, None).await
    }

    /// A connection for the commands of logical replication.
    pub(crate) async fn connect_for_replication(&self, gateway: &Gateway) -> Result<Connection> {
        self.open(gateway, Some(("replication", "database"))).await
    }

    async fn open(&self, gateway: &Gateway, mode: Option<(&str, &str)>) -> Result<Connection> {
        let failed = |cause: &dyn fmt::Display| {
            Error::new(
                SqlState::CONNECTION_FAILURE,
                format!("could not connect to the upstream: {cause}"),
            )
        };
        let mut parameters = vec![("user", self.user.as_str()), ("database", self.database())];
        parameters.extend(self.config.get_options().map(|options| ("options", options)));
        parameters.extend(SETTINGS.into_iter().chain(mode));
        let open = async {
            let socket = gateway.host().connect(&self.address).await.map_err(|it| failed(&it))?;
            let socket =
                self.encryption.secure(socket, &self.host).await.map_err(|it| failed(&it))?;
            let mut connection = Connection::new(socket, message_bytes(gateway));
            connection.send(|output| frontend::startup_message(parameters, output)).await?;
            login::log_in(&mut connection, &self.user, self.config.get_password()).await?;
            Ok(connection)
        };
        timeout(LOGIN_TIMEOUT, open).await.map_err(|_| failed(&"it does not answer"))?
    }
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "postgres://{}@{}/{}", self.user, self.address, self.database())
    }
}

fn is_url(text: &str) -> bool {
    text.starts_with("postgres://") || text.starts_with("postgresql://")
}

fn invalid(fault: &str) -> Error {
    Error::new(SqlState::SYNTAX_ERROR, format!("invalid connection string: {fault}"))
        .with_hint("Write it as postgres://user:password@host:port/database?sslmode=verify-full.")
}

/// A URL, or a list of `name=value`, without the option `name`; and the last value that it had.
pub fn take_option(url: &str, name: &str) -> (String, Option<String>) {
    let (start, separator) = match is_url(url) {
        true => (url.find('?').map_or(url.len(), |mark| mark + 1), "&"),
        false => (0, " "),
    };
    let (mut kept, mut value) = (Vec::new(), None);
    for option in url[start..].split(separator) {
        match option.split_once('=') {
            Some((key, given)) if key == name => value = Some(given.trim_matches('\'').to_owned()),
            _ => kept.push(option),
        }
    }
    (format!("{}{}", &url[..start], kept.join(separator)), value)
}

#[test]
fn neither_a_server_nor_an_error_shows_the_password() {
    let parse = |text| Server::parse(&ConnectionString::new(text)).map(|it| it.to_string());
    for good in [
        "postgres://me:hunter2@db/shop?sslmode=require",
        "host=db user=me dbname=shop password=hunter2",
    ] {
        assert_eq!(parse(good).unwrap(), "postgres://me@db:5432/shop");
    }
    for bad in
        ["host=db user=me password=a hunter2=b", "host=db user=me sslmode=hunter2", "hunter2"]
    {
        assert!(!format!("{:?}", parse(bad).unwrap_err()).contains("hunter2"));
    }
}
