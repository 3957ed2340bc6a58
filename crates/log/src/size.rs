//! How large a commit request may be.
//!
//! Every node takes in every entry, and holds it several times over for a moment. So each says what its
//! memory allows, the log records that, and a gateway sends nothing that the smallest could not hold.

use weir_cluster::{CommitRequest, Placement};
use weir_types::{Error, Result, SqlState};

/// The most that one transaction may change and read, as encoded, however large the nodes are.
pub const MAX_COMMIT_REQUEST_BYTES: usize = 64 << 20;
/// How many entries a node may hold at once. At the leader one is arriving, one is held twice while it is checked,
/// and one is being sent, and the history of the conflict check takes as much as another.
const COPIES: u64 = 5;
/// Only a simulated node is so small that this is more than it can hold.
const MIN_CAPACITY_BYTES: u64 = 16 << 20;
/// An entry can be applied a row at a time, but a row is never split. The engine holds one from each of its files while
/// it reads or compacts them, and several reads and copies go on at once. So a row gets this part of a commit request's limit.
const ROWS_PER_COMMIT_REQUEST: u64 = 4;
/// An array or a document takes many times more to hold than to store, and a decoded row gets this part. A restore holds it twice,
/// or once with its line, in what statements share. That is under two commit requests, of which it must leave much for its flights and other rows.
const DECODED_ROWS_PER_COMMIT_REQUEST: u64 = 3;
/// What a row and a read take once decoded, besides their bytes, for each of the [`COPIES`].
const ROW_BYTES: usize = 128;
const READ_BYTES: usize = 32;

/// The largest commit request that a node with this much memory can hold.
pub fn capacity_of(memory_bytes: u64) -> u64 {
    (memory_bytes / COPIES).max(MIN_CAPACITY_BYTES)
}

/// Fails with `54000` unless every worker can store, copy and serve a row of this many bytes.
pub fn check_row_size(bytes: usize, placement: &Placement) -> Result<()> {
    check_part(bytes, ROWS_PER_COMMIT_REQUEST, "KiB", placement)
}

/// Fails with `54000` unless every worker has ample room to restore a row that takes this many bytes once it is decoded.
pub fn check_decoded_row_size(bytes: usize, placement: &Placement) -> Result<()> {
    check_part(bytes, DECODED_ROWS_PER_COMMIT_REQUEST, "KiB in memory", placement)
}

fn check_part(bytes: usize, parts: u64, unit: &str, placement: &Placement) -> Result<()> {
    let Some((worker, capacity)) = placement.least_worker_capacity() else { return Ok(()) };
    let limit = capacity / parts;
    if bytes as u64 <= limit {
        return Ok(());
    }
    let (size, limit) = (bytes.div_ceil(1 << 10), limit >> 10);
    Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "a row is too large")
        .with_detail(format!(
            "It takes {size} {unit}, and the memory of worker {worker} sets a limit of {limit} KiB."
        ))
        .with_hint("Use shorter values, or give that worker more --memory."))
}

/// The size of a commit request, or an estimate of it.
#[derive(Clone, Copy, Debug)]
pub struct CommitRequestSize {
    /// As it is encoded.
    pub bytes: usize,
    /// The rows that it changes.
    pub rows: usize,
    /// The keys that it has read.
    pub reads: usize,
}

impl CommitRequestSize {
    /// That of `commit_request`, but for its bytes, which are known once it is encoded.
    pub(crate) fn counting(commit_request: &CommitRequest) -> Self {
        Self { bytes: 0, rows: commit_request.changes.len(), reads: commit_request.reads.len() }
    }

    /// Fails with `54000` unless every node can hold it.
    pub fn check(self, placement: &Placement) -> Result<()> {
        let mib = |bytes: usize| bytes.div_ceil(1 << 20);
        if self.bytes > MAX_COMMIT_REQUEST_BYTES {
            let (size, limit) = (mib(self.bytes), MAX_COMMIT_REQUEST_BYTES >> 20);
            let detail =
                format!("Its changes and reads take {size} MiB, and the limit is {limit} MiB.");
            return Err(too_large(detail).with_hint("Split it into several transactions."));
        }
        let held = self.bytes + self.rows * ROW_BYTES + self.reads * READ_BYTES;
        if held as u64 > MIN_CAPACITY_BYTES
            && let Some((node, capacity)) = placement.least_capacity()
            && held as u64 > capacity
        {
            let (size, limit) = (mib(held), capacity >> 20);
            let detail = format!(
                "Its changes and reads take {size} MiB, and the memory of node {node} sets a limit of {limit} MiB."
            );
            let hint = "Split it into several transactions, or give that node more --memory.";
            return Err(too_large(detail).with_hint(hint));
        }
        Ok(())
    }
}

const TOO_LARGE: &str = "the transaction is too large";

/// Whether `error` is that of a commit request which some node could not hold.
pub fn is_too_large(error: &Error) -> bool {
    error.message == TOO_LARGE
}

fn too_large(detail: String) -> Error {
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, TOO_LARGE).with_detail(detail)
}
