//! Functions that make a `uuid`: PostgreSQL's own, and those of its extension `uuid-ossp`.

use md5::Md5;
use sha1::{Digest, Sha1};
use weir_types::{Result, Value};

use super::Args;
use super::crypto::random_bytes;
use crate::function::{Builtin, strict, volatile};

/// The tenths of a microsecond from 1582, when the time of a version 1 begins, to 1970.
const GREGORIAN_TICKS: i128 = 0x01b2_1dd2_1381_4000;

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    volatile("gen_random_uuid() -> uuid", random),
    volatile("uuid_generate_v4() -> uuid", random),
    volatile("uuid_generate_v1() -> uuid", timed),
    volatile("uuid_generate_v1mc() -> uuid", timed),
    strict("uuid_generate_v3(uuid, text) -> uuid", |a| named::<Md5>(a, 3)),
    strict("uuid_generate_v5(uuid, text) -> uuid", |a| named::<Sha1>(a, 5)),
    strict("uuid_nil() -> uuid", |_| constant(0)),
    strict("uuid_ns_dns() -> uuid", |_| constant(0x6ba7b810_9dad_11d1_80b4_00c04fd430c8)),
    strict("uuid_ns_url() -> uuid", |_| constant(0x6ba7b811_9dad_11d1_80b4_00c04fd430c8)),
    strict("uuid_ns_oid() -> uuid", |_| constant(0x6ba7b812_9dad_11d1_80b4_00c04fd430c8)),
    strict("uuid_ns_x500() -> uuid", |_| constant(0x6ba7b814_9dad_11d1_80b4_00c04fd430c8)),
];

fn constant(bits: u128) -> Result<Value> {
    Ok(Value::Uuid(bits.to_be_bytes()))
}

/// The first of `bytes`, marked with a version and the standard variant.
fn marked(bytes: &[u8], version: u8) -> Result<Value> {
    let mut uuid = *bytes.first_chunk::<16>().expect("there are bytes enough");
    uuid[6] = uuid[6] & 0x0f | version << 4;
    uuid[8] = uuid[8] & 0x3f | 0x80;
    Ok(Value::Uuid(uuid))
}

fn random(a: Args) -> Result<Value> {
    marked(&random_bytes(a, 16)?, 4)
}

/// Version 1. A cluster has no one network card, so the node is random, and marked as multicast.
fn timed(a: Args) -> Result<Value> {
    let ticks = (i128::from(a.context.effects()?.clock()) * 10 + GREGORIAN_TICKS) as u64;
    let (time, mut rest) = (ticks.to_be_bytes(), random_bytes(a, 8)?);
    rest[2] |= 3;
    marked(&[&time[4..], &time[2..4], &time[..2], &rest].concat(), 1)
}

fn named<D: Digest>(a: Args, version: u8) -> Result<Value> {
    marked(&D::new().chain_update(a.uuid(0)).chain_update(a.text(1)).finalize(), version)
}
