//! How much of its machine a node may use, and how its memory is divided.

use std::num::NonZeroUsize;

use anyhow::{Result, ensure};
use bytesize::{ByteSize, GIB, MIB};

const LEAST_MEMORY: u64 = 128 * MIB;
/// The program itself, its stacks, and what the allocator holds on to.
const FIXED_OVERHEAD: u64 = 32 * MIB;

/// The flags that `up` and `node` share.
#[derive(Clone, Copy, clap::Args)]
pub struct Limits {
    /// The most memory that a node uses, at least 128MiB [default: 2GiB, or 1GiB under `up`]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// How much of that may hold the keys of views [default: a third]
    #[arg(long, value_name = "SIZE")]
    pub view_memory: Option<ByteSize>,
    /// Threads that run a node's tasks [default: its share of the cores, up to 8]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
}

/// A node's memory, in bytes.
#[derive(Debug, PartialEq, Eq)]
pub struct Memory {
    /// All that is not overhead.
    pub usable: u64,
    /// Of that, a worker's storage engine.
    pub engine: u64,
    /// Of that, a worker's held keys.
    pub views: u64,
}

impl Limits {
    pub fn memory(&self) -> Result<Memory> {
        let total = self.memory.map_or(2 * GIB, |size| size.as_u64());
        ensure!(total >= LEAST_MEMORY, "--memory must be at least 128MiB");
        let usable = total - FIXED_OVERHEAD;
        // Whatever is asked for views, the engine, the stream and running statements need their part.
        let views = self.view_memory.map_or(usable / 3, |size| size.as_u64().min(usable / 2));
        Ok(Memory { usable, engine: usable / 3, views })
    }

    /// The threads for each of `nodes` that share this machine.
    pub fn threads(&self, nodes: usize) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        self.threads.map_or((cores / nodes).clamp(1, 8), NonZeroUsize::get)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn memory(total: &str, views: &str) -> Result<Memory> {
        Limits { memory: total.parse().ok(), view_memory: views.parse().ok(), threads: None }
            .memory()
    }

    #[test]
    fn views_get_what_is_asked_as_long_as_it_fits() {
        assert_eq!(memory("128MiB", "64KiB").unwrap().views, 64 << 10);
        assert_eq!(memory("128MiB", "1GiB").unwrap().views, 48 * MIB);
        assert!(memory("100MiB", "64KiB").is_err());
    }
}
