//! Numbers with many digits after the point, which travel and rest as their keys.
//!
//! Arithmetic wants a number in binary. A key must be the same at every scale, so it has the fraction in decimal, and
//! to get from one to the other takes time with the square of the length. The leader and each replica make keys while
//! all other writes wait. So such a number is spelled once, by whoever packs it, and is put back into binary only for
//! whoever computes with it.

use std::hash::{Hash, Hasher};
use std::sync::OnceLock;

use bytes::Bytes;
use num_bigint::{BigInt, Sign};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::convert::{digits_of_ordered, ordered};

/// A fraction of up to this many digits is spelled in about the time that its bytes would take as small rows.
pub(super) const MAX_SHORT_SCALE: u16 = 256;

/// A number that is not zero. It has at least one of its two forms, and only [`Self::is_decoded`] tells which.
pub(super) struct LongFraction {
    pub scale: u16,
    /// The length of `digits`.
    pub bits: u64,
    pub is_negative: bool,
    /// Whether it began as its key.
    pub is_decoded: bool,
    digits: OnceLock<BigInt>,
    ordered: OnceLock<Vec<u8>>,
}

impl LongFraction {
    pub fn new(digits: BigInt, scale: u16) -> Self {
        let (bits, is_negative) = (digits.bits(), digits.sign() == Sign::Minus);
        let (digits, ordered) = (digits.into(), OnceLock::new());
        Self { scale, bits, is_negative, is_decoded: false, digits, ordered }
    }

    /// The digits without the point.
    pub fn digits(&self) -> &BigInt {
        self.digits.get_or_init(|| {
            // Garbled bytes must still give a number that can be divided by.
            let digits = digits_of_ordered(self.ordered(), self.scale);
            digits.filter(|it| it.bits() == self.bits).unwrap_or_else(|| 1.into())
        })
    }

    /// Its bytes in a key.
    pub fn ordered(&self) -> &[u8] {
        self.ordered.get_or_init(|| ordered(self.digits(), self.scale))
    }
}

impl PartialEq for LongFraction {
    fn eq(&self, other: &Self) -> bool {
        (self.scale, self.bits) == (other.scale, other.bits)
            && match self.ordered.get().zip(other.ordered.get()) {
                Some((ours, theirs)) => ours == theirs,
                None => self.digits() == other.digits(),
            }
    }
}

impl Eq for LongFraction {}

impl Hash for LongFraction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.digits(), self.scale).hash(state);
    }
}

impl Serialize for LongFraction {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        // A key has no trailing zeros, and the memory for a row is judged by its packed size.
        let mut padded = self.ordered().to_vec();
        padded.resize(padded.len().max(self.bits as usize / 8), 0);
        (self.scale, self.bits, self.is_negative, Bytes::from(padded)).serialize(to)
    }
}

impl<'a> Deserialize<'a> for LongFraction {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        let (scale, bits, is_negative, padded) = <(u16, u64, bool, Bytes)>::deserialize(from)?;
        let last = padded.iter().rposition(|&byte| byte != 0);
        let Some(last) = last.filter(|_| bits / 8 <= padded.len() as u64) else {
            return Err(de::Error::custom("a long number is cut short"));
        };
        let mut ordered = Vec::from(padded);
        ordered.truncate(last + 1);
        let (digits, ordered) = (OnceLock::new(), ordered.into());
        Ok(Self { scale, bits, is_negative, is_decoded: true, digits, ordered })
    }
}
