//! Feeds each target every input that has ever failed, and a fixed sample of garbled seeds.

use std::{fs, path::Path, thread};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom, seq::IteratorRandom};

fn check(name: &'static str, count: usize) {
    let feed = move || {
        let mut target = weir_garbler::target(name);
        let failures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/failures").join(name);
        for file in fs::read_dir(failures).into_iter().flatten() {
            let file = file.unwrap().path();
            println!("{}", file.display());
            target.feed(&fs::read(file).unwrap());
        }
        let (seeds, mut random) = (target.seeds(), StdRng::seed_from_u64(0));
        for _ in 0..count {
            let mut input = seeds.choose(&mut random).unwrap().clone();
            target.feed(&input);
            match target.mutate(&input, &mut random) {
                Some(variant) => input = variant,
                None => *input.iter_mut().choose(&mut random).unwrap() = random.random(),
            }
            println!("{}", input.escape_ascii());
            target.feed(&input);
        }
    };
    let thread = thread::Builder::new().stack_size(weir_worker::STACK_BYTES);
    thread.spawn(feed).unwrap().join().unwrap();
}

#[test]
fn clients_bytes_do_no_harm() {
    check("client", 500);
}

#[test]
fn peers_bytes_do_no_harm() {
    check("node", 2000);
}

#[test]
fn statements_do_no_harm() {
    check("sql", 500);
}

#[test]
fn damaged_disks_do_no_harm() {
    check("disk", 150);
}
