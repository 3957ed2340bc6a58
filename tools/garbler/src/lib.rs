//! Garbled input for everything that a node reads: clients' bytes, peers' bytes, SQL and its disks.
//!
//! A [`Target`] feeds one input to the real code, and panics if that panics, hangs, takes too much
//! memory, or takes damage for data. What an input does depends on no earlier one, so a file is
//! enough to repeat a failure. `make fuzz-inputs` has libFuzzer search for such files.

// See the binary's `main.rs`, on the order of the link.
extern crate weir_store_rocks as _;

#[expect(dead_code, reason = "the binary has no library, and uses more of this than is fuzzed")]
#[path = "../../../crates/weir/src/backup/archive/mod.rs"]
mod archive;
mod backup;
mod client;
mod cluster;
mod disk;
mod network;
mod node;
mod samples;
mod scripts;
mod session;
mod sql;
mod tokens;

use rand::rngs::StdRng;

/// A worker here has 64 MiB, and one expression may build a few values of that size besides.
const MAX_BYTES_PER_INPUT: u64 = 1 << 30;

/// Something to feed inputs to. An input's first byte says how the rest is used.
pub trait Target {
    /// Sound inputs, to start from.
    fn seeds(&mut self) -> Vec<Vec<u8>>;

    /// Panics if the input does harm.
    fn feed(&mut self, input: &[u8]);

    /// A variant of `input`, if the target knows a better way to one than changing bytes.
    fn mutate(&self, _input: &[u8], _random: &mut StdRng) -> Option<Vec<u8>> {
        None
    }
}

/// `client`, `node`, `sql` or `disk`. It needs a stack of [`weir_worker::STACK_BYTES`], as a node does.
pub fn target(name: &str) -> Box<dyn Target> {
    match name {
        "client" => Box::new(client::Client::new()),
        "node" => Box::new(node::Node::new()),
        "sql" => Box::new(sql::Sql::new()),
        "disk" => Box::new(disk::Disk::new()),
        _ => panic!("no target is called {name}"),
    }
}

/// Panics if `work` ever holds more than `max_bytes`.
fn within_memory(max_bytes: u64, work: impl FnOnce()) {
    let mut outcome = Ok(());
    // The counter must be left in order for the next input.
    let caught = || outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
    let peak = allocation_counter::measure(caught).bytes_max;
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    assert!(peak <= max_bytes, "it took {peak} bytes of memory");
}

/// Stands between the messages or records of an input. Their lengths and checksums are left out of
/// it, so that a mutation does not break them.
const SEPARATOR: &[u8] = b"\xff\xfe\xfd";

fn pieces(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(input);
    std::iter::from_fn(move || {
        let bytes = rest?;
        let end = bytes.windows(SEPARATOR.len()).position(|window| window == SEPARATOR);
        rest = end.map(|end| &bytes[end + SEPARATOR.len()..]);
        Some(&bytes[..end.unwrap_or(bytes.len())])
    })
}
