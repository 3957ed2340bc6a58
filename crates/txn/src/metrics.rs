//! What a worker counts about its sessions.

use prometheus_client::metrics::counter::Counter;
use weir_net::Host;
use weir_types::{Error, SqlState};

/// A worker's counters.
pub struct Metrics {
    /// Queries of tables and views.
    pub reads: Counter,
    /// Queries computed from a snapshot.
    pub one_off_reads: Counter,
    /// Cached answers that had to wait for room to be sent.
    pub answers_withheld: Counter,
    /// Long rows that had to wait for room to be sent.
    pub rows_withheld: Counter,
    /// Unnamed statements of which only the text was kept.
    pub statements_shelved: Counter,
    /// Write statements committed.
    pub writes: Counter,
    /// Waits for a lock on a relation, or for a migration of one.
    pub relation_lock_waits: Counter,
    pub(crate) combined_writes: Counter,
    /// Submissions refused because their reads were stale.
    pub conflicts: Counter,
    /// Statements that were run again because rows which they locked had changed.
    pub statements_repeated: Counter,
    refusals: Counter,
    unknown_outcomes: Counter,
}

impl Metrics {
    pub(crate) fn new(host: &Host) -> Metrics {
        Metrics {
            reads: host.metric("reads", "Queries of tables and views"),
            one_off_reads: host.metric("one_off_reads", "Queries computed from a snapshot"),
            answers_withheld: host
                .metric("answers_withheld", "Cached answers that had to wait for room to be sent"),
            rows_withheld: host
                .metric("rows_withheld", "Long rows that had to wait for room to be sent"),
            statements_shelved: host
                .metric("statements_shelved", "Unnamed statements of which only the text was kept"),
            writes: host.metric("writes", "Write statements committed"),
            relation_lock_waits: host
                .metric("relation_lock_waits", "Waits for a lock on a table or a view"),
            combined_writes: host
                .metric("combined_writes", "Writes that waited for a row and shared a commit"),
            statements_repeated: host.metric(
                "statements_repeated",
                "Statements run again because rows that they locked had changed",
            ),
            conflicts: host
                .metric("conflicts", "Submissions refused because their reads were stale"),
            refusals: host.metric("refusals", "Statements refused with 57P03"),
            unknown_outcomes: host.metric("unknown_outcomes", "Statements that ended in 40003"),
        }
    }

    /// Counts an error that a client is given, if it is the cluster's fault.
    pub fn count_error(&self, error: &Error) {
        match error.code {
            SqlState::CANNOT_CONNECT_NOW => self.refusals.inc(),
            SqlState::STATEMENT_COMPLETION_UNKNOWN => self.unknown_outcomes.inc(),
            _ => return,
        };
    }
}
