//! A sample of `make fuzz`: random views, keys and writes, compared with PostgreSQL.

use std::ops::Range;
use std::path::Path;

use weir_fuzzer::{Pair, Tally, play};

fn agrees(view_memory: &str, seeds: Range<u64>) {
    let mut pair = Pair::start(Path::new(env!("CARGO_BIN_EXE_weir")), view_memory).unwrap();
    let mut tally = Tally::default();
    seeds.for_each(|seed| tally.add(play(&mut pair, seed).unwrap()));
    println!("{tally}");
    assert!(tally.differences.is_empty(), "{}", tally.differences.join("\n\n"));
    assert!(tally.refused() + tally.invalid <= tally.views / 20, "{tally}");
    assert!(tally.partial > tally.keys / 2 && tally.reads_with_rows > tally.reads / 5, "{tally}");
}

#[test]
fn random_views_agree_with_postgres_while_their_keys_are_held() {
    agrees("16MiB", 0..8);
}

#[test]
fn random_views_agree_with_postgres_while_their_keys_are_evicted() {
    agrees("16KiB", 8..16);
}
