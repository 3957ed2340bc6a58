//! The similarity of strings, as PostgreSQL's extension `pg_trgm` measures it.

use std::collections::BTreeSet;

use weir_types::{Result, Value, check_size, fuel};

use super::{Args, Ctype};
use crate::function::{Builtin, refused, strict};

/// About what it costs to put one trigram in a set, and what it takes there.
const TRIGRAM_FUEL: u64 = 64;
const TRIGRAM_BYTES: usize = 64;

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = &[
    strict("similarity(text, text) -> float4", |a| Ok(Value::from(f64::from(similarity(a)?)))),
    // It goes by a setting.
    refused("%(text, text) -> bool"),
];

/// The runs of three characters in the words of `text`, each word having two spaces before it and one after.
fn trigrams(text: &str) -> Result<BTreeSet<[char; 3]>> {
    let mut all = BTreeSet::new();
    for word in
        text.split(|it| it == '_' || !Ctype::Unicode.is_word(it)).filter(|it| !it.is_empty())
    {
        let mut last = [' '; 3];
        for next in word.chars().map(|it| Ctype::Unicode.lower(it)).chain([' ']) {
            fuel::spend(TRIGRAM_FUEL)?;
            check_size(all.len() * TRIGRAM_BYTES)?;
            last = [last[1], last[2], next];
            all.insert(last);
        }
    }
    Ok(all)
}

/// The share of all their trigrams that both arguments have.
fn similarity(a: Args) -> Result<f32> {
    let (first, second) = (trigrams(a.text(0))?, trigrams(a.text(1))?);
    let shared = first.intersection(&second).count();
    Ok(shared as f32 / (first.len() + second.len() - shared).max(1) as f32)
}
