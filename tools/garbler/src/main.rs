//! Has libFuzzer search one target, in the current folder. `scripts/fuzz-inputs` runs it.
//!
//! A panic does not end the search: the shortest input for each place that panics is kept in
//! `findings`. Whatever ends the process leaves its input in `current`.

#![no_main]

use std::cell::RefCell;
use std::os::unix::fs::FileExt;
use std::{env, fs, panic};

use libfuzzer_sys::{Corpus, fuzz_mutator, fuzz_target, fuzzer_mutate};
use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_garbler::Target;

thread_local! {
    static TARGET: RefCell<Box<dyn Target>> =
        RefCell::new(weir_garbler::target(&env::var("GARBLE").expect("GARBLE names a target")));
    static CURRENT: fs::File = fs::File::create("current").expect("the folder is writable");
    /// The first panic of this input: a name for its place, and its message.
    static PANIC: RefCell<Option<(String, String)>> = const { RefCell::new(None) };
}

fn prepare() {
    for folder in ["corpus", "findings"] {
        fs::create_dir_all(folder).expect("the folder is writable");
    }
    for seed in TARGET.with_borrow_mut(|target| target.seeds()) {
        let name = format!("corpus/seed-{:08x}", crc32fast::hash(&seed));
        fs::write(name, seed).expect("the folder is writable");
    }
    panic::set_hook(Box::new(|panic| {
        let place = panic.location().map(|at| format!("{}-{}", at.file(), at.line()));
        let name = place.unwrap_or_default().replace('/', "-");
        PANIC.with_borrow_mut(|first| _ = first.get_or_insert((name, panic.to_string())));
    }));
}

fn feed(input: &[u8]) -> Corpus {
    CURRENT
        .with(|file| file.write_all_at(input, 0).and_then(|()| file.set_len(input.len() as u64)))
        .expect("the folder is writable");
    let _ = panic::catch_unwind(|| TARGET.with_borrow_mut(|target| target.feed(input)));
    let Some((place, message)) = PANIC.take() else { return Corpus::Keep };
    let file = format!("findings/{}", place.trim_start_matches('-'));
    if fs::read(&file).map_or(true, |earlier| input.len() < earlier.len()) {
        eprintln!("{file}: {message}");
        fs::write(file, input).expect("the folder is writable");
    }
    Corpus::Reject
}

fuzz_target!(init: prepare(), |input: &[u8]| -> Corpus { feed(input) });

fuzz_mutator!(|bytes: &mut [u8], length: usize, max_length: usize, seed: u32| {
    let mut random = StdRng::seed_from_u64(seed.into());
    let variant = TARGET.with_borrow(|target| target.mutate(&bytes[..length], &mut random));
    match variant.filter(|variant| variant.len() <= max_length && random.random_ratio(4, 5)) {
        Some(variant) => {
            bytes[..variant.len()].copy_from_slice(&variant);
            variant.len()
        }
        None => fuzzer_mutate(bytes, length, max_length),
    }
});
