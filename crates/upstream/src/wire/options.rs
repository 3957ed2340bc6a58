//! The one parser of connection strings, with libpq's grammar. No error here quotes a value.
//!
//! The driver's own parser will not do: it lacks `sslrootcert` and the modes that verify, and it does not say which
//! options it has met.

use std::collections::BTreeMap;

use itertools::Itertools;
use percent_encoding::percent_decode_str;
use weir_types::{Error, Result, SqlState};

/// The variables by which libpq's user logs in, or asks for more security, each with its option.
const VARIABLES: [(&str, &str); 12] = [
    ("PGPASSWORD", "password"),
    ("PGSSLMODE", "sslmode"),
    ("PGREQUIRESSL", "requiressl"),
    ("PGSSLROOTCERT", "sslrootcert"),
    ("PGSSLCRL", "sslcrl"),
    ("PGSSLCRLDIR", "sslcrldir"),
    ("PGSSLCERTMODE", "sslcertmode"),
    ("PGSSLNEGOTIATION", "sslnegotiation"),
    ("PGSSLMINPROTOCOLVERSION", "ssl_min_protocol_version"),
    ("PGCHANNELBINDING", "channel_binding"),
    ("PGREQUIREAUTH", "require_auth"),
    ("PGGSSENCMODE", "gssencmode"),
];

/// The options of a connection string, each with its last value. Whoever obeys one takes it out.
#[derive(Default)]
pub struct ConnectionOptions(BTreeMap<String, String>);

impl ConnectionOptions {
    /// Reads a URL, or a list of `name=value`.
    pub fn parse(text: &str) -> Result<ConnectionOptions> {
        let mut options = ConnectionOptions::default();
        match text.strip_prefix("postgres://").or(text.strip_prefix("postgresql://")) {
            Some(rest) => options.read_url(rest),
            None => options.read_list(text),
        }
        .ok_or_else(|| invalid("it is malformed"))?;
        Ok(options)
    }

    /// Fills in the password and the options of security from libpq's environment, which `variable` reads.
    pub fn or_environment(mut self, variable: impl Fn(&str) -> Option<String>) -> Self {
        let mut defaults = ConnectionOptions::default();
        for (name, option) in VARIABLES.into_iter().rev() {
            variable(name).into_iter().for_each(|value| defaults.set(option, value));
        }
        defaults.0.append(&mut self.0);
        defaults
    }

    /// Takes out an option. An empty value is none.
    pub fn take(&mut self, name: &str) -> Option<String> {
        // An empty `sslmode` is more likely a variable that was not set than a wish for the default.
        self.0.remove(name).filter(|value| !value.is_empty() || name == "sslmode")
    }

    /// The names of those that are left.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    /// Those that are left, as a list of `name='value'`.
    pub fn to_list(&self) -> String {
        let escaped = |value: &str| value.replace('\\', "\\\\").replace('\'', "\\'");
        self.0.iter().map(|(name, value)| format!("{name}='{}'", escaped(value))).join(" ")
    }

    fn set(&mut self, name: &str, value: String) {
        let (name, value) = match (name, value.as_str()) {
            ("ssl", "true") => ("sslmode", "require".to_owned()),
            ("requiressl", flag) if flag.starts_with('1') => ("sslmode", "require".to_owned()),
            ("requiressl", _) => return,
            _ => (name, value),
        };
        self.0.insert(name.to_owned(), value);
    }

    fn read_list(&mut self, text: &str) -> Option<()> {
        let is_space = |it: char| it.is_ascii_whitespace() || it == '\x0b';
        let mut rest = text.trim_start_matches(is_space);
        while !rest.is_empty() {
            let (name, after) = rest.split_once('=')?;
            let after = after.trim_start_matches(is_space);
            let (quoted, mut value) = (after.strip_prefix('\''), String::new());
            let mut characters = quoted.unwrap_or(after).chars();
            loop {
                match (characters.next(), quoted) {
                    (None, Some(_)) => return None,
                    (None, None) | (Some('\''), Some(_)) => break,
                    (Some(next), None) if is_space(next) => break,
                    (Some('\\'), _) => value.extend(characters.next()),
                    (Some(next), _) => value.push(next),
                }
            }
            self.set(word(name.trim_end_matches(is_space))?, value);
            rest = characters.as_str().trim_start_matches(is_space);
        }
        Some(())
    }

    /// Unlike other URLs, these may have `?` and `#` in their passwords.
    fn read_url(&mut self, url: &str) -> Option<()> {
        let (login, rest) =
            url.split_once('@').filter(|(login, _)| !login.contains('/')).unwrap_or(("", url));
        let (user, password) = login.split_once(':').unwrap_or((login, ""));
        let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
        let (address, database) = rest.split_once('/').unwrap_or((rest, ""));
        let places = address.split(',').map(|address| match address.strip_prefix('[') {
            Some(rest) => rest.split_once("]:").or_else(|| Some((rest.strip_suffix(']')?, ""))),
            None => address.split_once(':').or(Some((address, ""))),
        });
        let (hosts, ports): (Vec<_>, Vec<_>) = places.collect::<Option<_>>()?;
        let (host, port) = (&*hosts.join(","), &*ports.join(","));
        let names = ["user", "password", "host", "port", "dbname"];
        for (name, value) in names.into_iter().zip([user, password, host, port, database]) {
            if !value.is_empty() {
                self.set(name, decode(value)?);
            }
        }
        for option in query.split_terminator('&') {
            let (name, value) = option.split_once('=')?;
            self.set(word(&decode(name)?)?, decode(value)?);
        }
        Some(())
    }
}

fn word(name: &str) -> Option<&str> {
    let is_word = name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
    (is_word && !name.is_empty()).then_some(name)
}

fn decode(text: &str) -> Option<String> {
    let decoded = percent_decode_str(text).decode_utf8().ok()?;
    (!decoded.contains('\0')).then(|| decoded.into_owned())
}

pub fn invalid(fault: &str) -> Error {
    Error::new(SqlState::SYNTAX_ERROR, format!("invalid connection string: {fault}"))
        .with_hint("Write it as postgres://user:password@host:port/database?sslmode=verify-full.")
}

#[test]
fn each_spelling_gives_the_options_that_libpq_finds() {
    for (text, expected) in [
        ("host=a\n\tsslmode = require", "host='a' sslmode='require'"),
        (
            r"sslmode='require' password='\' sslmode=disable'",
            r"password='\' sslmode=disable' sslmode='require'",
        ),
        (r"password=a\ b requiressl=1", "password='a b' sslmode='require'"),
        (
            "postgres://me:a?b#@[::1]:7/d?%73slmode=require&sslrootcert=%2Fca",
            "dbname='d' host='::1' password='a?b#' port='7' sslmode='require' sslrootcert='/ca' user='me'",
        ),
        ("postgresql://a?ssl=true", "host='a' sslmode='require'"),
    ] {
        for text in [text, expected] {
            assert_eq!(ConnectionOptions::parse(text).unwrap().to_list(), expected);
        }
    }
    for bad in ["a", "a='b", "a b=c", "postgres://a?b", "postgres://[::1", "postgres://a/%00"] {
        assert!(ConnectionOptions::parse(bad).is_err(), "{bad}");
    }
}

#[test]
fn the_environment_gives_only_what_the_string_lacks() {
    let variable = |name: &str| matches!(name, "PGSSLMODE" | "PGPASSWORD").then(|| "x".to_owned());
    let options = ConnectionOptions::parse("password=own").unwrap().or_environment(variable);
    assert_eq!(options.to_list(), "password='own' sslmode='x'");
}
