//! The start of a connection, up to the first ReadyForQuery.
//!
//! TLS is agreed to if the node has certificates, and any later minor version is negotiated down to
//! 3.0. Until a client has logged in, none of its messages may be longer than [`PACKET_BYTES`].

use bytes::{BufMut, BytesMut};
use pgwire::messages::startup::{Authentication, NegotiateProtocolVersion};
use weir_net::{Pending, Trust};
use weir_session::{Session, Worker};
use weir_types::{Error, Result, SqlState};

use crate::frontend::{Fields, violation};
use crate::login::authenticate;
use crate::wire::Wire;

pub(crate) const PACKET_BYTES: usize = 10_000;
const VERSION_3_0: i32 = 3 << 16;
const CANCEL: i32 = 1234 << 16 | 5678;
pub(crate) const SSL: i32 = 1234 << 16 | 5679;
pub(crate) const GSS: i32 = 1234 << 16 | 5680;
/// The database of a client that names none.
const DATABASE: &str = "weir";

/// A connection that has just been accepted.
pub(crate) struct Arrival {
    /// Its place among those who have yet to log in.
    pub pending: Pending,
    pub client: Option<weir_net::Client>,
    /// How many sessions the worker may have.
    pub max_connections: usize,
}

/// Why a client has connected.
pub(crate) enum Purpose {
    Session,
    Cancel { pid: i32, secret: i32 },
}

/// Reads the client's opening, and configures `session` as it asks.
pub(crate) async fn greet(
    wire: &mut Wire,
    worker: &Worker,
    session: &mut Session,
    pending: &Pending,
) -> Result<Purpose> {
    let mut trust = Trust::Plain;
    // A client may ask for each kind of encryption before it starts up.
    for _ in 0..3 {
        let packet = packet(wire).await?;
        pending.begin_login();
        let mut fields = Fields(&packet[4..]);
        match fields.i32()? {
            SSL if let (Trust::Plain, Some(tls)) = (trust, worker.host().tls()) => {
                trust = wire.encrypt(tls).await?;
            }
            SSL | GSS => {
                wire.output.0.put_u8(b'N');
                wire.flush().await?;
            }
            CANCEL => return Ok(Purpose::Cancel { pid: fields.i32()?, secret: fields.i32()? }),
            version => {
                let (user, database) = start(wire, session, version, fields)?;
                let role = authenticate(wire, worker, user, trust).await?;
                session.log_in(&role, database).await?;
                wire.output.message(Authentication::Ok);
                return Ok(Purpose::Session);
            }
        }
    }
    Err(violation("too many requests for encryption"))
}

/// A length, which counts itself, and that many bytes.
pub(crate) async fn packet(wire: &mut Wire) -> Result<BytesMut> {
    loop {
        if let Some(&header) = wire.input.first_chunk() {
            let length = u32::from_be_bytes(header) as usize;
            if !(8..=PACKET_BYTES).contains(&length) {
                return Err(violation("invalid length of startup packet"));
            }
            if wire.input.len() >= length {
                return Ok(wire.input.split_to(length));
            }
        }
        wire.receive().await?;
    }
}

/// Applies a startup packet's settings, and gives the user and the database that it names.
fn start<'a>(
    wire: &mut Wire,
    session: &mut Session,
    version: i32,
    mut fields: Fields<'a>,
) -> Result<(&'a str, &'a str)> {
    let (major, minor) = (version >> 16, version & 0xffff);
    if major != 3 {
        return Err(Error::unsupported(format_args!("frontend protocol {major}.{minor}")));
    }
    let (mut user, mut database, mut extensions) = (None, None, Vec::new());
    let mut parameters = Vec::new();
    loop {
        let name = fields.string()?;
        if name.is_empty() {
            break;
        }
        match (name, fields.string()?) {
            ("user", value) => user = Some(value),
            ("database", value) => database = Some(value).filter(|value| !value.is_empty()),
            ("replication", "0" | "false" | "off" | "no") => {}
            ("replication", _) => return Err(Error::unsupported("a replication connection")),
            ("options", value) => {
                for (name, value) in options(value)? {
                    session.configure(&name, &value)?;
                }
            }
            _ if name.starts_with("_pq_.") => extensions.push(name.to_owned()),
            parameter => parameters.push(parameter),
        }
    }
    // They prevail over `options`, wherever that comes.
    parameters.into_iter().try_for_each(|(name, value)| session.configure(name, value))?;
    fields.finish()?;
    if minor > 0 || !extensions.is_empty() {
        wire.output.message(NegotiateProtocolVersion::new(VERSION_3_0, extensions));
    }
    let user = user.ok_or_else(|| {
        let message = "no user name specified in startup packet";
        Error::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message)
    })?;
    Ok((user, database.unwrap_or(DATABASE)))
}

/// The settings in an `options` parameter: `-c name=value` or `--name=value`.
fn options(text: &str) -> Result<Vec<(String, String)>> {
    let mut settings = Vec::new();
    let mut words = words(text).into_iter();
    while let Some(word) = words.next() {
        let assignment = match word.as_str() {
            "-c" => words.next(),
            _ => word.strip_prefix("--").or(word.strip_prefix("-c")).map(str::to_owned),
        };
        let Some((name, value)) = assignment.as_deref().and_then(|text| text.split_once('='))
        else {
            let message = format!("invalid command-line argument for server process: {word}");
            return Err(Error::new(SqlState::SYNTAX_ERROR, message));
        };
        settings.push((name.replace('-', "_"), value.to_owned()));
    }
    Ok(settings)
}

/// Splits at the spaces that no backslash protects.
fn words(text: &str) -> Vec<String> {
    let (mut words, mut word) = (Vec::new(), String::new());
    let mut chars = text.chars();
    while let Some(char) = chars.next() {
        match char {
            '\\' => word.extend(chars.next()),
            _ if char.is_ascii_whitespace() => words.push(std::mem::take(&mut word)),
            _ => word.push(char),
        }
    }
    words.push(word);
    words.retain(|word| !word.is_empty());
    words
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_come_in_three_spellings() {
        let settings = options(r" -c a=1  -cb=x\ y --c-d=e=f").unwrap();
        let settings: Vec<_> = settings.iter().map(|(n, v)| (n.as_str(), v.as_str())).collect();
        assert_eq!(settings, [("a", "1"), ("b", "x y"), ("c_d", "e=f")]);
        for bad in ["-c", "-c a", "-x", "a=1"] {
            assert_eq!(options(bad).unwrap_err().code, SqlState::SYNTAX_ERROR, "{bad}");
        }
    }
}
