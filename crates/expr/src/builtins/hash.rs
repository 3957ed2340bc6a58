//! PostgreSQL's hash functions. Applications derive advisory locks and partitions from them, so the values must be its own.
//!
//! They are Bob Jenkins's lookup3 with another start and another last block, which is why no library has them.

use weir_types::{Result, Value};

use super::{Args, ok};
use crate::function::{Builtin, strict};

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("hashtext(text) -> int4", of_text),
    strict("hashtextextended(text, int8) -> int8", of_text),
    strict("hashint2(int2) -> int4", of_int),
    strict("hashint4(int4) -> int4", of_int),
    strict("hashint8(int8) -> int4", of_int),
    strict("hashint4extended(int4, int8) -> int8", of_int),
    strict("hashint8extended(int8, int8) -> int8", of_int),
    strict("uuid_hash(uuid) -> int4", |a| seeded(a, &a.uuid(0))),
    strict("uuid_hash_extended(uuid, int8) -> int8", |a| seeded(a, &a.uuid(0))),
];

fn of_text(a: Args) -> Result<Value> {
    seeded(a, a.text(0).as_bytes())
}

/// An integer has the same hash in every width.
fn of_int(a: Args) -> Result<Value> {
    let int = a.int(0);
    seeded(a, &((int ^ int >> 32 ^ int >> 63) as u32).to_le_bytes())
}

/// All 64 bits if there is a seed, and otherwise the low half.
fn seeded(a: Args, bytes: &[u8]) -> Result<Value> {
    match a.maybe_int(1) {
        Some(seed) => ok(lookup3(bytes, seed as u64) as i64),
        None => ok(lookup3(bytes, 0) as i32),
    }
}

fn lookup3(bytes: &[u8], seed: u64) -> u64 {
    let mut state = [(0x9e37_79b9_u32 + 3_923_095).wrapping_add(bytes.len() as u32); 3];
    if seed != 0 {
        add(&mut state, &seed.rotate_left(32).to_le_bytes());
        mix(&mut state);
    }
    let (blocks, tail) = bytes.as_chunks::<12>();
    for block in blocks {
        add(&mut state, block);
        mix(&mut state);
    }
    // The ninth byte of the last block stays zero.
    let mut last = [0; 12];
    tail.iter().enumerate().for_each(|(at, &byte)| last[at + usize::from(at >= 8)] = byte);
    add(&mut state, &last);
    for (step, turn) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (own, other) = ((step + 2) % 3, state[(step + 1) % 3]);
        state[own] = (state[own] ^ other).wrapping_sub(other.rotate_left(turn));
    }
    u64::from(state[1]) << 32 | u64::from(state[2])
}

fn add(state: &mut [u32; 3], block: &[u8]) {
    for (word, bytes) in state.iter_mut().zip(block.as_chunks().0) {
        *word = word.wrapping_add(u32::from_le_bytes(*bytes));
    }
}

fn mix(state: &mut [u32; 3]) {
    for (step, turn) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
        let [a, b, c] = [step % 3, (step + 1) % 3, (step + 2) % 3];
        state[a] = state[a].wrapping_sub(state[c]) ^ state[c].rotate_left(turn);
        state[c] = state[c].wrapping_add(state[b]);
    }
}
