//! Functions of network addresses. A `cidr` is passed to them as the `inet` that it also is.

use weir_types::{Error, Inet, Result, SqlState, Value};

use super::{Args, invalid, ok};
use crate::function::{Builtin, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("<<(inet, inet) -> bool", |a| ok(contains(a.inet(1), a.inet(0)) && a.inet(0).prefix != a.inet(1).prefix)),
    strict("<<=(inet, inet) -> bool", |a| ok(contains(a.inet(1), a.inet(0)))),
    strict(">>(inet, inet) -> bool", |a| ok(contains(a.inet(0), a.inet(1)) && a.inet(0).prefix != a.inet(1).prefix)),
    strict(">>=(inet, inet) -> bool", |a| ok(contains(a.inet(0), a.inet(1)))),
    strict("&&(inet, inet) -> bool", |a| ok(contains(a.inet(0), a.inet(1)) || contains(a.inet(1), a.inet(0)))),
    strict("~(inet) -> inet", |a| ok(Inet { address: a.inet(0).address ^ a.inet(0).all_bits(), ..a.inet(0) })),
    strict("&(inet, inet) -> inet", |a| bitwise(a, "AND", a.inet(0).address & a.inet(1).address)),
    strict("|(inet, inet) -> inet", |a| bitwise(a, "OR", a.inet(0).address | a.inet(1).address)),
    strict("+(inet, int8) -> inet", |a| moved(a.inet(0), a.int(1))),
    strict("+(int8, inet) -> inet", |a| moved(a.inet(1), a.int(0))),
    strict("-(inet, int8) -> inet", |a| moved(a.inet(0), a.int(1).checked_neg().ok_or_else(|| Error::unsupported("subtracting the least bigint from an inet"))?)),
    strict("-(inet, inet) -> int8", distance),
    strict("abbrev(inet) -> text", |a| ok(a.inet(0).to_string())),
    strict("abbrev(cidr) -> text", |a| abbreviated(a.inet(0))),
    strict("broadcast(inet) -> inet", |a| ok(Inet { address: a.inet(0).address | a.inet(0).hostmask(), ..a.inet(0) })),
    strict("family(inet) -> int4", |a| ok(if a.inet(0).width == 32 { 4 } else { 6 })),
    strict("host(inet) -> text", |a| ok(a.inet(0).host(a.inet(0).address).to_string())),
    strict("hostmask(inet) -> inet", |a| ok(a.inet(0).host(a.inet(0).hostmask()))),
    strict("netmask(inet) -> inet", |a| ok(a.inet(0).host(a.inet(0).hostmask() ^ a.inet(0).all_bits()))),
    strict("masklen(inet) -> int4", |a| ok(i32::from(a.inet(0).prefix))),
    strict("network(inet) -> cidr", |a| ok(a.inet(0).network())),
    strict("set_masklen(inet, int4) -> inet", |a| ok(masked(a)?)),
    strict("set_masklen(cidr, int4) -> cidr", |a| ok(masked(a)?.network())),
    strict("inet_same_family(inet, inet) -> bool", |a| ok(a.inet(0).width == a.inet(1).width)),
    strict("inet_merge(inet, inet) -> cidr", merge),
];

fn contains(outer: Inet, inner: Inet) -> bool {
    outer.width == inner.width
        && outer.prefix <= inner.prefix
        && outer.address ^ inner.address <= outer.hostmask()
}

/// Both arguments, which must be of one family for this `action`.
fn pair(a: Args, action: &str) -> Result<(Inet, Inet)> {
    match (a.inet(0), a.inet(1)) {
        (left, right) if left.width == right.width => Ok((left, right)),
        _ => Err(invalid(format!("cannot {action} inet values of different sizes"))),
    }
}

fn out_of_range() -> Error {
    Error::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "result is out of range")
}

fn bitwise(a: Args, action: &str, address: u128) -> Result<Value> {
    let (left, right) = pair(a, action)?;
    ok(Inet { address, prefix: left.prefix.max(right.prefix), ..left })
}

fn moved(inet: Inet, by: i64) -> Result<Value> {
    let address = inet.address.checked_add_signed(by.into()).filter(|&sum| sum <= inet.all_bits());
    ok(Inet { address: address.ok_or_else(out_of_range)?, ..inet })
}

fn distance(a: Args) -> Result<Value> {
    let (left, right) = pair(a, "subtract")?;
    let difference = left.address.wrapping_sub(right.address).cast_signed();
    ok(i64::try_from(difference).map_err(|_| out_of_range())?)
}

fn masked(a: Args) -> Result<Inet> {
    let inet = a.inet(0);
    match u8::try_from(a.int(1)) {
        _ if a.int(1) == -1 => Ok(inet.host(inet.address)),
        Ok(prefix) if prefix <= inet.width => Ok(Inet { prefix, ..inet }),
        _ => Err(invalid(format!("invalid mask length: {}", a.int(1)))),
    }
}

/// The smallest network that has both.
fn merge(a: Args) -> Result<Value> {
    let (left, right) = pair(a, "merge")?;
    let shared = (left.address ^ right.address).leading_zeros() as u8 - (128 - left.width);
    ok(Inet { prefix: shared.min(left.prefix).min(right.prefix), ..left }.network())
}

/// A network without the octets that are beyond its mask.
fn abbreviated(network: Inet) -> Result<Value> {
    if network.width > 32 {
        return Err(Error::unsupported("abbrev of an IPv6 cidr"));
    }
    let octets = network.octets().into_iter().take(network.prefix.div_ceil(8).max(1).into());
    let octets = Vec::from_iter(octets.map(|octet| octet.to_string()));
    ok(format!("{}/{}", octets.join("."), network.prefix))
}
