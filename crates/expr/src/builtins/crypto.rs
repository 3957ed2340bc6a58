//! Digests, and the functions of PostgreSQL's extension `pgcrypto` for digests, passwords and random bytes.

use base64::engine::general_purpose::{GeneralPurpose, NO_PAD};
use base64::{Engine, alphabet};
use hmac::digest::core_api::BlockSizeUser;
use hmac::{Mac, SimpleHmac};
use md5::Md5;
use sha1::Sha1;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};
use weir_types::{Error, Result, SqlState, Value, fuel};

use super::{Args, invalid, ok};
use crate::function::{Builtin, strict, volatile};

const MAX_RANDOM_BYTES: i64 = 1024;
/// The fuel for one of bcrypt's `2^cost` rounds. A row has enough for a cost of 12.
const ROUND_FUEL: u64 = 1 << 16;
const COSTS: std::ops::RangeInclusive<i64> = 4..=31;
const DEFAULT_COST: i64 = 6;
const SALT: GeneralPurpose =
    GeneralPurpose::new(&alphabet::BCRYPT, NO_PAD.with_decode_allow_trailing_bits(true));

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("sha224(bytea) -> bytea", |a| ok(hash::<Sha224>(a.bytes(0), None))),
    strict("sha384(bytea) -> bytea", |a| ok(hash::<Sha384>(a.bytes(0), None))),
    strict("sha512(bytea) -> bytea", |a| ok(hash::<Sha512>(a.bytes(0), None))),
    strict("digest(text, text) -> bytea", |a| digest(a.text(1), a.text(0).as_bytes(), None)),
    strict("digest(bytea, text) -> bytea", |a| digest(a.text(1), a.bytes(0), None)),
    strict("hmac(text, text, text) -> bytea", |a| digest(a.text(2), a.text(0).as_bytes(), Some(a.text(1).as_bytes()))),
    strict("hmac(bytea, bytea, text) -> bytea", |a| digest(a.text(2), a.bytes(0), Some(a.bytes(1)))),
    strict("crypt(text, text) -> text", crypt),
    volatile("gen_salt(text, int4?) -> text", gen_salt),
    volatile("gen_random_bytes(int4) -> bytea", gen_random_bytes),
];

/// The digest of `data` or, with a key, its HMAC.
fn hash<D: Digest + BlockSizeUser>(data: &[u8], key: Option<&[u8]>) -> Vec<u8> {
    let Some(key) = key else { return D::digest(data).to_vec() };
    let mac = SimpleHmac::<D>::new_from_slice(key).expect("a key may have any length");
    mac.chain_update(data).finalize().into_bytes().to_vec()
}

fn digest(algorithm: &str, data: &[u8], key: Option<&[u8]>) -> Result<Value> {
    ok(match algorithm.to_ascii_lowercase().replacen("sha-", "sha", 1).as_str() {
        "md5" => hash::<Md5>(data, key),
        "sha1" => hash::<Sha1>(data, key),
        "sha224" => hash::<Sha224>(data, key),
        "sha256" => hash::<Sha256>(data, key),
        "sha384" => hash::<Sha384>(data, key),
        "sha512" => hash::<Sha512>(data, key),
        _ => return Err(Error::unsupported(format_args!("the hash algorithm \"{algorithm}\""))),
    })
}

pub(super) fn random_bytes(a: Args, count: usize) -> Result<Vec<u8>> {
    let effects = a.context.effects()?;
    Ok(std::iter::repeat_with(|| effects.random().to_be_bytes()).flatten().take(count).collect())
}

fn gen_random_bytes(a: Args) -> Result<Value> {
    match a.maybe_int(0) {
        None => Ok(Value::Null),
        Some(count @ 1..=MAX_RANDOM_BYTES) => ok(random_bytes(a, count as usize)?),
        Some(_) => {
            Err(Error::new(SqlState::EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, "Length not in range"))
        }
    }
}

fn not_bcrypt() -> Error {
    Error::unsupported("a password hash other than bcrypt's $2a$").with_hint("Use gen_salt('bf').")
}

fn gen_salt(a: Args) -> Result<Value> {
    if a.values.iter().any(Value::is_null) {
        return Ok(Value::Null);
    }
    let cost = a.maybe_int(1).filter(|&cost| cost != 0).unwrap_or(DEFAULT_COST);
    match a.text(0).to_ascii_lowercase().as_str() {
        "bf" if COSTS.contains(&cost) => {
            ok(format!("$2a${cost:02}${}", SALT.encode(random_bytes(a, 16)?)))
        }
        "bf" => Err(invalid("gen_salt: Incorrect number of rounds")),
        "des" | "xdes" | "md5" => Err(not_bcrypt()),
        _ => Err(invalid("gen_salt: Unknown salt algorithm")),
    }
}

/// The second argument is a salt, or an earlier hash, which starts with its salt.
fn crypt(a: Args) -> Result<Value> {
    let setting = a.text(1).strip_prefix("$2a$").ok_or_else(not_bcrypt)?;
    let read = |(cost, salt): (&str, &str)| {
        let cost =
            cost.parse::<u8>().ok().filter(|&it| cost.len() == 2 && COSTS.contains(&it.into()))?;
        Some((cost, SALT.decode(salt.get(..22)?).ok()?.try_into().ok()?))
    };
    let (cost, salt) =
        setting.split_once('$').and_then(read).ok_or_else(|| invalid("invalid salt"))?;
    fuel::spend(ROUND_FUEL << cost)?;
    let hash = bcrypt::hash_with_salt(a.text(0), cost.into(), salt);
    ok(hash.map_err(|error| invalid(error.to_string()))?.format_for_version(bcrypt::Version::TwoA))
}
