//! Random changes of a schema. They share a few names, so that many succeed, and their objects come to depend on each other.

use rand::rngs::StdRng;
use rand::{SeedableRng, seq::IndexedRandom};

/// Each line has a symbol, and some of the texts that it may stand for.
const GRAMMAR: &str = include_str!("random_ddl.txt");

/// An endless series of statements, which depends only on `seed`. Some are reads and writes.
pub fn random_ddl(seed: u64) -> impl Iterator<Item = String> {
    let mut random = StdRng::seed_from_u64(seed);
    std::iter::repeat_with(move || expand("statement", &mut random))
}

fn expand(symbol: &str, random: &mut StdRng) -> String {
    let lines = GRAMMAR.lines().filter_map(|line| line.strip_prefix(symbol)?.strip_prefix(':'));
    let choices = Vec::from_iter(lines.flat_map(|line| line.split('|')));
    let parts = choices.choose(random).expect(symbol).trim().split(['{', '}']).enumerate();
    parts.map(|(nth, part)| if nth % 2 == 1 { expand(part, random) } else { part.into() }).collect()
}
