//! Logging in: by trust, SCRAM-SHA-256, MD5 or a plain password, as the server asks.

use bytes::{Buf, Bytes};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::frontend;
use weir_types::{Error, Result, SqlState};

use super::{Connection, READY, lost, malformed};

const AUTHENTICATION: u8 = b'R';
const ACCEPTED: u32 = 0;
const PLAIN: u32 = 3;
const MD5: u32 = 5;
const SASL: u32 = 10;
const SASL_CONTINUE: u32 = 11;
const SASL_FINAL: u32 = 12;

/// Answers the server, which has been sent the startup message, until it is ready for a query.
pub async fn log_in(
    connection: &mut Connection,
    user: &str,
    password: Option<&[u8]>,
) -> Result<()> {
    let refused = |message| Error::new(SqlState::CONNECTION_FAILURE, message);
    let password =
        || password.ok_or_else(|| refused("the upstream asks for a password, and none was given"));
    loop {
        let answer = match request(connection).await? {
            (ACCEPTED, _) => break,
            (PLAIN, _) => password()?.to_vec(),
            (MD5, salt) => {
                let salt = salt[..].try_into().map_err(|_| malformed())?;
                md5_hash(user.as_bytes(), password()?, salt).into_bytes()
            }
            (SASL, _) => {
                exchange_scram(connection, password()?).await?;
                continue;
            }
            _ => {
                return Err(refused(
                    "the upstream asks for a kind of authentication that Weir lacks",
                ));
            }
        };
        connection.send(|output| frontend::password_message(&answer, output)).await?;
    }
    while connection.receive().await?.tag != READY {}
    Ok(())
}

async fn exchange_scram(connection: &mut Connection, password: &[u8]) -> Result<()> {
    let mut scram = ScramSha256::new(password, ChannelBinding::unsupported());
    connection
        .send(|output| frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), output))
        .await?;
    let (SASL_CONTINUE, challenge) = request(connection).await? else { return Err(malformed()) };
    scram.update(&challenge).map_err(lost)?;
    connection.send(|output| frontend::sasl_response(scram.message(), output)).await?;
    let (SASL_FINAL, proof) = request(connection).await? else { return Err(malformed()) };
    scram.finish(&proof).map_err(lost)
}

async fn request(connection: &mut Connection) -> Result<(u32, Bytes)> {
    let mut message = connection.receive().await?;
    let kind = message.body.try_get_u32().ok().filter(|_| message.tag == AUTHENTICATION);
    Ok((kind.ok_or_else(malformed)?, message.body))
}
