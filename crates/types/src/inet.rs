//! `inet` and `cidr`.
//!
//! Both are held as [`Value::Bytes`]: the family, the network, the length of its mask, and then the
//! whole address. Those bytes compare as PostgreSQL compares the values.

use std::fmt;
use std::net::{Ipv4Addr, Ipv6Addr};

use crate::{Error, Result, SqlState, Type, Value};

/// The numbers that PostgreSQL's binary format gives to IPv4 and IPv6.
const FAMILIES: [u8; 2] = [2, 3];

/// An address, and how much of it names a network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inet {
    /// The bits in an address of its family: 32 or 128.
    pub width: u8,
    /// The address, as a number.
    pub address: u128,
    /// The length of the netmask, which is at most `width`.
    pub prefix: u8,
}

fn number(bytes: &[u8]) -> u128 {
    bytes.iter().fold(0, |number, &byte| number << 8 | u128::from(byte))
}

fn ones(count: u8) -> u128 {
    u128::MAX.unbounded_shr(128 - u32::from(count))
}

impl Inet {
    /// Takes back the bytes of a value.
    pub fn of(bytes: &[u8]) -> Inet {
        let length = usize::from(bytes[0] / 8);
        Inet { width: bytes[0], prefix: bytes[1 + length], address: number(&bytes[2 + length..]) }
    }

    /// The bits that are beyond the netmask.
    pub fn hostmask(self) -> u128 {
        ones(self.width - self.prefix)
    }

    /// Every bit of an address.
    pub fn all_bits(self) -> u128 {
        ones(self.width)
    }

    /// Its network.
    #[must_use]
    pub fn network(self) -> Inet {
        Inet { address: self.address & !self.hostmask(), ..self }
    }

    /// The single host with this address, in the same family.
    #[must_use]
    pub fn host(self, address: u128) -> Inet {
        Inet { address, prefix: self.width, ..self }
    }

    /// The bytes of its address.
    pub fn octets(self) -> Vec<u8> {
        self.address.to_be_bytes()[usize::from(16 - self.width / 8)..].to_vec()
    }

    pub(crate) fn parse(ty: &Type, text: &str) -> Result<Inet> {
        let (address, prefix) = text.split_once('/').map_or((text, None), |(a, p)| (a, Some(p)));
        let is_cidr = *ty == Type::Cidr;
        if is_cidr && address.get(..2).is_some_and(|start| start.eq_ignore_ascii_case("0x")) {
            return Err(Error::unsupported("a cidr in hexadecimal"));
        }
        let parsed = match text.contains(':') {
            true => parse_v6(address, prefix),
            false => parse_v4(address, prefix, is_cidr),
        };
        let inet = parsed.ok_or_else(|| match address.rsplit_once(':') {
            // PostgreSQL makes up the rest of some of these.
            Some((_, end)) if end.is_empty() || end.contains('.') => {
                Error::unsupported(format_args!("the malformed IPv6 address \"{text}\""))
            }
            _ => Error::invalid_input(ty, text),
        })?;
        if is_cidr && inet != inet.network() {
            let message = format!("invalid cidr value: \"{text}\"");
            return Err(Error::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
                .with_detail("Value has bits set to right of mask."));
        }
        Ok(inet)
    }

    pub(crate) fn parse_binary(ty: &Type, bytes: &[u8]) -> Option<Inet> {
        let ([family, prefix, _, length], address) = bytes.split_first_chunk()?;
        let width = [32, 128][FAMILIES.iter().position(|known| known == family)?];
        let fits =
            *length == width / 8 && address.len() == usize::from(*length) && *prefix <= width;
        let inet = fits.then(|| Inet { width, address: number(address), prefix: *prefix })?;
        (*ty == Type::Inet || inet == inet.network()).then_some(inet)
    }

    pub(crate) fn to_binary(self, ty: &Type) -> Vec<u8> {
        let family = FAMILIES[usize::from(self.width > 32)];
        [vec![family, self.prefix, (*ty == Type::Cidr).into(), self.width / 8], self.octets()]
            .concat()
    }
}

fn decimal(digits: &str) -> Option<u8> {
    digits.parse().ok().filter(|_| !digits.starts_with('+'))
}

fn parse_v6(address: &str, prefix: Option<&str>) -> Option<Inet> {
    let read = |digits| decimal(digits).filter(|length| length.to_string() == digits);
    let prefix = prefix.map_or(Some(128), read).filter(|&length| length <= 128)?;
    Some(Inet { width: 128, address: address.parse::<Ipv6Addr>().ok()?.into(), prefix })
}

/// The last octets may be left out of a network. One without a mask has that of its class.
fn parse_v4(address: &str, prefix: Option<&str>, is_cidr: bool) -> Option<Inet> {
    let address = address.strip_suffix('.').filter(|_| !is_cidr).unwrap_or(address);
    let octets: Vec<u8> = address.splitn(4, '.').map(decimal).collect::<Option<_>>()?;
    let given = 8 * octets.len() as u8;
    let prefix = match (prefix, octets[0]) {
        (Some(digits), _) => decimal(digits).filter(|&length| length <= 32)?,
        _ if !is_cidr => 32,
        (None, 240..) => 32,
        (None, 224) if given == 8 => 4,
        (None, 192..224) => given.max(24),
        (None, 128..192) => given.max(16),
        (None, _) => given,
    };
    let address = number(&octets) << (32 - given);
    (is_cidr || prefix / 8 <= given / 8).then_some(Inet { width: 32, address, prefix })
}

impl From<Inet> for Value {
    fn from(inet: Inet) -> Value {
        [vec![inet.width], inet.network().octets(), vec![inet.prefix], inet.octets()]
            .concat()
            .into()
    }
}

/// A single host is shown without its mask, unless by `{:#}`.
impl fmt::Display for Inet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.width, u32::try_from(self.address)) {
            (32, Ok(address)) => write!(f, "{}", Ipv4Addr::from(address))?,
            (_, Ok(address @ 0x1_0000..)) => write!(f, "::{}", Ipv4Addr::from(address))?,
            _ => write!(f, "{}", Ipv6Addr::from(self.address))?,
        }
        if f.alternate() || self.prefix < self.width {
            write!(f, "/{}", self.prefix)
        } else {
            Ok(())
        }
    }
}
