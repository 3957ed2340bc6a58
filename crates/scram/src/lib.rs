//! The server's half of SCRAM-SHA-256 (RFC 5802 and RFC 7677), as PostgreSQL uses it.
//!
//! A [`Verifier`] can check a password but not stand in for one, and is never printed. An
//! [`Exchange`] checks a client against it without the password being sent. Nothing here does I/O
//! or draws a random number.

use std::{fmt, num::NonZeroU32};

use base64::{Engine, prelude::BASE64_STANDARD as BASE64};
use ring::{digest, hmac, pbkdf2};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

/// The mechanism's name.
pub const MECHANISM: &str = "SCRAM-SHA-256";

/// PostgreSQL's default, so that connecting costs a client what it is used to.
const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();
const MAX_ITERATIONS: u32 = 1 << 20;
const SALT_BYTES: usize = 16;
/// A salt is in every catalog, and is sent to whoever tries to log in.
const MAX_SALT_BYTES: usize = 64;

type Key = [u8; 32];

/// What is kept of a password.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verifier {
    iterations: NonZeroU32,
    salt: Vec<u8>,
    stored_key: Key,
    server_key: Key,
}

impl Verifier {
    /// The verifier of `password`. Its salt follows from `seed`, which must never be used again.
    pub fn new(password: &str, seed: &[u8]) -> Verifier {
        Verifier::derive(password, hash(seed)[..SALT_BYTES].to_vec(), ITERATIONS)
    }

    /// Reads one that a client has made: `SCRAM-SHA-256$iterations:salt$stored key:server key`.
    pub fn parse(text: &str) -> Option<Verifier> {
        let (parameters, keys) =
            text.strip_prefix(MECHANISM)?.strip_prefix('$')?.split_once('$')?;
        let (iterations, salt) = parameters.split_once(':')?;
        let (stored_key, server_key) = keys.split_once(':')?;
        Some(Verifier {
            iterations: iterations
                .parse()
                .ok()
                .filter(|n: &NonZeroU32| n.get() <= MAX_ITERATIONS)?,
            salt: BASE64.decode(salt).ok().filter(|salt| salt.len() <= MAX_SALT_BYTES)?,
            stored_key: decode_key(stored_key)?,
            server_key: decode_key(server_key)?,
        })
    }

    /// One that no password matches, for a `user` who has none. It is the same each time and, to
    /// whoever does not know the `real` one, looks like any other.
    pub fn decoy(user: &str, real: Option<&Verifier>) -> Verifier {
        let secret = real.map_or([0; 32], |real| real.server_key);
        let salt = sign(&hash(&secret), user.as_bytes())[..SALT_BYTES].to_vec();
        Verifier { iterations: ITERATIONS, salt, stored_key: [0; 32], server_key: [0; 32] }
    }

    /// Whether it is the verifier of `password`. This takes milliseconds, by design.
    pub fn matches(&self, password: &str) -> bool {
        let other = Verifier::derive(password, self.salt.clone(), self.iterations);
        other.stored_key.ct_eq(&self.stored_key).into()
    }

    fn derive(password: &str, salt: Vec<u8>, iterations: NonZeroU32) -> Verifier {
        // Clients use a password that cannot be normalized as it is.
        let password = stringprep::saslprep(password).unwrap_or(password.into());
        let (algorithm, mut salted) = (pbkdf2::PBKDF2_HMAC_SHA256, [0; 32]);
        pbkdf2::derive(algorithm, iterations, &salt, password.as_bytes(), &mut salted);
        let stored_key = hash(&sign(&salted, b"Client Key"));
        Verifier { iterations, salt, stored_key, server_key: sign(&salted, b"Server Key") }
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Verifier(..)")
    }
}

/// One client's attempt to show that it knows a password.
pub struct Exchange {
    verifier: Verifier,
    /// The client's first message, without its header.
    opening: String,
    challenge: String,
    /// What the client's last message must say before its proof.
    echo: String,
}

impl Exchange {
    /// Takes the client's first message, unless it is malformed or demands channel binding.
    /// `nonce` must be unpredictable, printable and free of commas.
    pub fn begin(verifier: Verifier, message: &str, nonce: &str) -> Option<Exchange> {
        let (header, opening) = message.split_at_checked(3)?;
        let mut attributes = opening.split(',');
        // The user's name is the one in the startup packet.
        attributes.next()?.strip_prefix("n=").filter(|_| matches!(header, "n,," | "y,,"))?;
        let nonce = format!("{}{nonce}", attributes.next()?.strip_prefix("r=")?);
        let (salt, iterations) = (BASE64.encode(&verifier.salt), verifier.iterations);
        Some(Exchange {
            verifier,
            opening: opening.to_owned(),
            challenge: format!("r={nonce},s={salt},i={iterations}"),
            echo: format!("c={},r={nonce}", BASE64.encode(header)),
        })
    }

    /// The server's first message.
    pub fn challenge(&self) -> &str {
        &self.challenge
    }

    /// The server's last message, if the client's proves that it knows the password.
    pub fn finish(self, message: &str) -> Option<String> {
        let Exchange { verifier, opening, challenge, echo } = self;
        let proof = decode_key(message.strip_prefix(&echo)?.strip_prefix(",p=")?)?;
        let transcript = format!("{opening},{challenge},{echo}");
        let signature = sign(&verifier.stored_key, transcript.as_bytes());
        let client_key: Key = std::array::from_fn(|at| proof[at] ^ signature[at]);
        let proven = bool::from(hash(&client_key).ct_eq(&verifier.stored_key));
        let reply = sign(&verifier.server_key, transcript.as_bytes());
        proven.then(|| format!("v={}", BASE64.encode(reply)))
    }
}

fn decode_key(text: &str) -> Option<Key> {
    BASE64.decode(text).ok()?.try_into().ok()
}

fn hash(bytes: &[u8]) -> Key {
    digest::digest(&digest::SHA256, bytes).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

fn sign(key: &Key, bytes: &[u8]) -> Key {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), bytes);
    tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

#[test]
fn a_proof_is_good_for_one_password_and_one_nonce() {
    // The example in RFC 7677.
    const NONCE: &str = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
    let attempt = |password, nonce| {
        let salt = BASE64.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap();
        let verifier = Verifier::derive(password, salt, ITERATIONS);
        Exchange::begin(verifier, "n,,n=user,r=rOprNGfwEbeRWgbNEkqO", nonce)?.finish(&format!(
            "c=biws,r=rOprNGfwEbeRWgbNEkqO{nonce},p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="
        ))
    };
    assert_eq!(attempt("pencil", NONCE).unwrap(), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
    assert_eq!(attempt("pen", NONCE), None);
    assert_eq!(attempt("pencil", "another"), None);
}
