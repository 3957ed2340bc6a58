//! Whether a client is who it says.
//!
//! On a node with certificates, every client uses TLS, and proves a password by SCRAM or holds a
//! certificate of the cluster. A wrong password, a role without one and a name that is no role's all
//! look the same from outside. On a node without, only roles that have a password are asked for it,
//! and `weir` never is.

use std::sync::Arc;

use bytes::Bytes;
use pgwire::messages::startup::Authentication;
use weir_net::Trust;
use weir_plan::{Role, RoleId};
use weir_scram::{Exchange, MECHANISM, Verifier};
use weir_session::Worker;
use weir_types::{Error, Result, SqlState};

use crate::frontend::{Fields, violation};
use crate::startup::packet;
use crate::wire::Wire;

const UNAUTHORIZED: SqlState = SqlState::INVALID_AUTHORIZATION_SPECIFICATION;

/// The role called `user`, once the client has shown a right to it.
pub(crate) async fn authenticate(
    wire: &mut Wire,
    worker: &Worker,
    user: &str,
    trust: Trust,
) -> Result<Arc<Role>> {
    let is_secured = worker.host().tls().is_some();
    if is_secured && trust == Trust::Plain {
        return Err(Error::new(UNAUTHORIZED, "this server accepts only encrypted connections")
            .with_hint("Connect with sslmode=verify-full and the cluster's ca.crt."));
    }
    // Whoever holds a certificate can do anything through the nodes' own port.
    let is_operator = user == Role::ROOT_NAME && (!is_secured || trust == Trust::Certified);
    let catalog = match is_operator {
        true => worker.stream().head().state.catalog.clone(),
        false => worker.fresh_catalog().await?,
    };
    let mut role = catalog.roles().named(user).cloned();
    let password = role.as_ref().and_then(|role| role.password.clone());
    if !is_operator && (is_secured || password.is_some()) {
        let root = catalog.roles().get(RoleId::ROOT).and_then(|root| root.password.as_ref());
        let real = root.or_else(|| catalog.roles().iter().find_map(|role| role.password.as_ref()));
        let verifier = password.clone().unwrap_or_else(|| Verifier::decoy(user, real));
        let mut is_proved = proves(wire, worker, verifier).await?;
        if is_proved {
            // The client may have taken its time, and the role have been changed meanwhile.
            role = worker.fresh_catalog().await?.roles().named(user).cloned();
            is_proved = role.as_ref().is_some_and(|role| role.password == password);
        }
        if !is_proved {
            // What was sent as a name may be a password, typed in the wrong place.
            let role = role.as_ref().map(|role| role.name.as_str());
            tracing::warn!(role, "a password was refused");
            let message = format!("password authentication failed for user \"{user}\"");
            return Err(Error::new(SqlState::INVALID_PASSWORD, message));
        }
    }
    match role {
        Some(role) if role.login => Ok(role),
        Some(_) => {
            Err(Error::new(UNAUTHORIZED, format!("role \"{user}\" is not permitted to log in")))
        }
        None => Err(Error::new(UNAUTHORIZED, format!("role \"{user}\" does not exist"))
            .with_hint("Connect as the user \"weir\" to the database \"weir\".")),
    }
}

/// Whether the client knows the password that `verifier` was made from.
async fn proves(wire: &mut Wire, worker: &Worker, verifier: Verifier) -> Result<bool> {
    let malformed = || violation("malformed SCRAM message");
    let reply = ask(wire, Authentication::SASL(vec![MECHANISM.to_owned()])).await?;
    let mut fields = Fields(&reply);
    if fields.string()? != MECHANISM || usize::try_from(fields.i32()?) != Ok(fields.0.len()) {
        return Err(malformed());
    }
    let opening = str::from_utf8(fields.0).map_err(|_| malformed())?;
    let nonce = format!("{:016x}{:016x}", worker.host().random(), worker.host().random());
    let exchange = Exchange::begin(verifier, opening, &nonce).ok_or_else(malformed)?;
    let challenge = Authentication::SASLContinue(exchange.challenge().to_owned().into());
    let proof = ask(wire, challenge).await?;
    let Some(signature) = exchange.finish(str::from_utf8(&proof).map_err(|_| malformed())?) else {
        return Ok(false);
    };
    wire.output.message(Authentication::SASLFinal(signature.into()));
    Ok(true)
}

/// The body of the client's reply to `request`.
async fn ask(wire: &mut Wire, request: Authentication) -> Result<Bytes> {
    wire.output.message(request);
    wire.flush().await?;
    while wire.input.is_empty() {
        wire.receive().await?;
    }
    if wire.input.split_to(1) != b"p"[..] {
        return Err(violation("expected a SASL response"));
    }
    Ok(packet(wire).await?.split_off(4).freeze())
}
