//! A connection string, and the connections that are made from it. No error here quotes the string.

use std::fmt;
use std::time::Duration;

use itertools::Itertools;
use postgres_protocol::message::frontend;
use tokio::time::timeout;
use weir_cluster::{ConnectionString, SubscriptionDefinition};
use weir_net::{Address, Socket};
use weir_txn::Gateway;
use weir_types::{Error, Result, SqlState};

use super::options::{ConnectionOptions, invalid};
use super::primary::{Choice, History};
use super::tls::Encryption;
use super::{Connection, login};
use crate::limits::{LOGIN_TIMEOUT, message_bytes};

const POSTGRES_PORT: u16 = 5432;
pub(super) const FAILED: &str = "could not connect to the upstream: ";

/// Values are printed as Weir reads them, names are qualified, and no default of the role or the database gets in the way.
/// The timeouts have the upstream take back the locks, snapshots and slots of a worker that is paused or cut off.
const SETTINGS: [(&str, &str); 20] = [
    ("bytea_output", "hex"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO"),
    ("default_transaction_isolation", "read committed"),
    ("default_transaction_read_only", "off"),
    ("extra_float_digits", "3"),
    ("idle_in_transaction_session_timeout", "30s"),
    ("idle_session_timeout", "0"),
    ("IntervalStyle", "postgres"),
    ("jit", "off"),
    ("lock_timeout", "0"),
    ("quote_all_identifiers", "off"),
    // A policy that would hide rows from the copy fails it instead.
    ("row_security", "off"),
    ("search_path", "pg_catalog"),
    ("standard_conforming_strings", "on"),
    ("statement_timeout", "0"),
    ("synchronous_commit", "local"),
    ("tcp_user_timeout", "60s"),
    ("TimeZone", "UTC"),
    ("wal_sender_timeout", "60s"),
];

/// The settings that depend on the server. One that has no encoding would fail its whole stream for a byte that is not
/// UTF-8, so it is asked for its bytes as they are.
const LATER_SETTINGS: &str = "
    SELECT set_config('transaction_timeout', '0', false) WHERE current_setting('transaction_timeout', true) <> '0';
    SELECT set_config('client_encoding', 'SQL_ASCII', false) WHERE current_setting('server_encoding') = 'SQL_ASCII'";

/// Options of libpq, each with the values that ask for no more than Weir does anyway.
const LIMITED_OPTIONS: [(&str, &[&str]); 20] = [
    ("channel_binding", &["disable", "prefer"]),
    ("gssencmode", &["disable", "prefer"]),
    ("hostaddr", &[]),
    ("keepalives", &[]),
    ("keepalives_count", &[]),
    ("keepalives_idle", &[]),
    ("keepalives_interval", &[]),
    ("load_balance_hosts", &["disable"]),
    ("passfile", &[]),
    ("require_auth", &[]),
    ("service", &[]),
    ("ssl_min_protocol_version", &["TLSv1", "TLSv1.1", "TLSv1.2"]),
    ("sslcert", &[]),
    ("sslcertmode", &["disable", "allow"]),
    ("sslcrl", &[]),
    ("sslcrldir", &[]),
    ("sslkey", &[]),
    ("sslnegotiation", &["postgres"]),
    ("target_session_attrs", &["any", "primary", "read-write"]),
    ("tcp_user_timeout", &["0"]),
];

/// What a connection is for.
#[derive(Clone, Copy)]
pub(super) struct Mode<'a> {
    replication: Option<&'a str>,
    /// The settings that are left as the upstream has them.
    kept: &'a [&'a str],
}

impl Mode<'_> {
    pub const QUERIES: Self = Mode { replication: None, kept: &[] };
    pub const LOGICAL: Self = Mode { replication: Some("database"), kept: &[] };
    const PHYSICAL: Self = Mode { replication: Some("true"), kept: &[] };

    /// Whether such a connection has a database, and so takes SQL.
    pub fn takes_sql(self) -> bool {
        self.replication != Mode::PHYSICAL.replication
    }
}

/// A database of a PostgreSQL server, and how to log in to it. It prints without its password.
pub struct Server {
    /// The name and the address of each host that may be the primary, in the order in which they are tried.
    pub(super) hosts: Vec<(String, Address)>,
    pub(crate) choice: Choice,
    /// The history that is being followed, if any is. No connection is made to a server with another.
    pub(crate) followed: Option<History>,
    user: String,
    password: Option<String>,
    database: String,
    application_name: String,
    /// The option `options`, which the server reads.
    arguments: Option<String>,
    login_timeout: Duration,
    encryption: Encryption,
}

impl Server {
    /// Reads a URL, or a list of `name=value`.
    pub fn parse(connection: &ConnectionString) -> Result<Server> {
        Server::new(ConnectionOptions::parse(connection.expose())?)
    }

    /// The same for the string that a subscription has. Release 0.2 may have taken it with options that it did not obey.
    /// Those that only tune the connection are no reason to stop following.
    pub fn of(definition: &SubscriptionDefinition) -> Result<Server> {
        let mut options = ConnectionOptions::parse(definition.connection.expose())?;
        for (name, _) in LIMITED_OPTIONS {
            if name.starts_with("keepalives")
                || matches!(name, "tcp_user_timeout" | "load_balance_hosts")
            {
                options.take(name);
            }
        }
        Server::new(options)
    }

    /// An option that Weir would not obey is refused.
    pub fn new(mut options: ConnectionOptions) -> Result<Server> {
        for (name, obeyed) in LIMITED_OPTIONS {
            if options.take(name).is_some_and(|value| !obeyed.contains(&value.as_str())) {
                let which = if obeyed.is_empty() { "" } else { "this value of " };
                return Err(Error::unsupported(format!("{which}the connection option {name}")));
            }
        }
        let hosts = hosts(&mut options)?;
        let user = options.take("user").ok_or_else(|| invalid("it must name a user"))?;
        let seconds = options.take("connect_timeout").map(|it| it.trim().parse::<i32>());
        let login_timeout = match seconds {
            None => LOGIN_TIMEOUT,
            Some(Ok(..=0)) => Duration::MAX,
            Some(Ok(seconds)) => Duration::from_secs(seconds as u64),
            Some(Err(_)) => return Err(invalid("its connect_timeout is no number")),
        };
        let (mode, roots) = (options.take("sslmode"), options.take("sslrootcert"));
        let server = Server {
            hosts,
            choice: Choice::default(),
            followed: None,
            password: options.take("password"),
            database: options.take("dbname").unwrap_or_else(|| user.clone()),
            user,
            application_name: options.take("application_name").unwrap_or_else(|| "weir".into()),
            arguments: options.take("options"),
            login_timeout,
            encryption: Encryption::new(mode.as_deref(), roots).map_err(invalid)?,
        };
        // It is not named, since it may be a part of a password that lacks its quotes.
        let unknown = options.names().next();
        unknown.map_or(Ok(server), |_| Err(invalid("it has an unknown option")))
    }

    pub(crate) fn has_several_hosts(&self) -> bool {
        self.hosts.len() > 1
    }

    /// A connection for queries.
    pub(crate) async fn connect(&self, gateway: &Gateway) -> Result<Connection> {
        self.open(gateway, Mode::QUERIES).await
    }

    /// A connection for the commands of logical replication.
    pub(crate) async fn connect_for_replication(&self, gateway: &Gateway) -> Result<Connection> {
        self.open(gateway, Mode::LOGICAL).await
    }

    /// A connection that shows the upstream's own values of the settings that are `kept`.
    pub(crate) async fn connect_keeping(
        &self,
        gateway: &Gateway,
        kept: &[&str],
    ) -> Result<Connection> {
        self.open(gateway, Mode { kept, ..Mode::QUERIES }).await
    }

    /// The same, but no role's or database's setting applies to it. It takes only `SHOW` and the commands of physical replication.
    pub(crate) async fn connect_to_no_database(
        &self,
        gateway: &Gateway,
        kept: &[&str],
    ) -> Result<Connection> {
        self.open(gateway, Mode { kept, ..Mode::PHYSICAL }).await
    }

    /// A connection to whichever server is at a host now.
    pub(super) async fn open_at(
        &self,
        (host, address): &(String, Address),
        gateway: &Gateway,
        mode: Mode<'_>,
    ) -> Result<Connection> {
        let open = async {
            let mut socket = gateway.host().connect(address).await.map_err(failed)?;
            if !self.encryption.negotiate(&mut socket).await.map_err(failed)? {
                return self.log_in(socket, gateway, mode).await;
            }
            let outcome = match self.encryption.secure(socket, host).await {
                Ok(socket) => self.log_in(socket, gateway, mode).await,
                Err(error) => Err(failed(error)),
            };
            match outcome {
                // The server may take this role only without TLS.
                Err(first) if self.encryption.is_optional() => {
                    let socket = gateway.host().connect(address).await.map_err(failed)?;
                    let second = self.log_in(socket, gateway, mode).await;
                    second.map_err(|it| first.with_detail(format!("Without TLS, {}.", it.message)))
                }
                outcome => outcome,
            }
        };
        timeout(self.login_timeout, open).await.map_err(|_| failed("it does not answer"))?
    }

    async fn log_in(
        &self,
        socket: Box<dyn Socket>,
        gateway: &Gateway,
        mode: Mode<'_>,
    ) -> Result<Connection> {
        let mut parameters = vec![
            ("user", self.user.as_str()),
            ("database", &self.database),
            ("application_name", &self.application_name),
        ];
        parameters.extend(self.arguments.as_deref().map(|arguments| ("options", arguments)));
        let is_kept = |name: &str| mode.kept.iter().any(|it| it.eq_ignore_ascii_case(name));
        parameters.extend(SETTINGS.into_iter().filter(|(name, _)| !is_kept(name)));
        parameters.extend(mode.replication.map(|it| ("replication", it)));
        let mut connection = Connection::new(socket, message_bytes(gateway));
        connection.send(|output| frontend::startup_message(parameters, output)).await?;
        let password = self.password.as_deref().map(str::as_bytes);
        login::log_in(&mut connection, &self.user, password).await?;
        if mode.kept.is_empty() {
            connection.query(LATER_SETTINGS).await?;
        }
        Ok(connection)
    }
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let addresses = self.hosts.iter().map(|it| &it.1).format(",");
        write!(f, "postgres://{}@{addresses}/{}", self.user, self.database)
    }
}

/// Takes out the options `host` and `port`. As in libpq, one port serves for all hosts.
fn hosts(options: &mut ConnectionOptions) -> Result<Vec<(String, Address)>> {
    let [hosts, ports] = ["host", "port"].map(|name| options.take(name).unwrap_or_default());
    let [hosts, ports] = [&hosts, &ports].map(|list| Vec::from_iter(list.split(',')));
    if hosts.iter().any(|it| it.is_empty() || it.contains(['/', '@'])) {
        return Err(invalid("it must name a host, and no socket"));
    } else if ports.len() != 1 && ports.len() != hosts.len() {
        return Err(invalid("it must have one port, or one for each host"));
    }
    let located = |(host, port): (&str, &&str)| {
        let port = if port.is_empty() { Ok(POSTGRES_PORT) } else { port.trim().parse() };
        let port = port.map_err(|_| invalid("its port is no number"))?;
        let address =
            if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") };
        Ok((host.to_owned(), address.into()))
    };
    hosts.into_iter().zip(ports.iter().cycle()).map(located).collect()
}

pub(super) fn failed(cause: impl fmt::Display) -> Error {
    Error::new(SqlState::CONNECTION_FAILURE, format!("{FAILED}{cause}"))
}

#[test]
fn an_option_that_would_not_be_obeyed_is_refused() {
    for option in [
        "sslnegotiation=direct",
        "sslmode=disable sslrootcert=system",
        "sslmode=''",
        "target_session_attrs=read-only",
        "channel_binding=require",
        "keepalives_idle=5",
        "sslcrl=revoked.pem",
    ] {
        let text = ConnectionString::new(&format!("host=db user=me {option}"));
        assert!(Server::parse(&text).is_err(), "{option}");
    }
}

#[test]
fn several_hosts_take_their_ports_as_in_libpq() {
    let parse = |text| Server::parse(&ConnectionString::new(text)).map(|it| it.to_string()).ok();
    for (text, hosts) in [
        ("postgres://me@a:1,[::1],b:2/me", Some("a:1,[::1]:5432,b:2")),
        ("postgres://me@a,b", Some("a:5432,b:5432")),
        ("user=me host=a,b port=7", Some("a:7,b:7")),
        ("user=me host=a,b port=1,2,3", None),
        ("user=me host=a,", None),
        ("user=me host=a,/tmp", None),
    ] {
        assert_eq!(parse(text), hosts.map(|it| format!("postgres://me@{it}/me")), "{text}");
    }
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
