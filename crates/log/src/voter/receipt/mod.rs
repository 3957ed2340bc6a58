//! A voter's *receipt*: a note in its machine's memory of all that it has promised, and of the visits that it has had.
//!
//! It is brought up to date after each fsync and each visit, before any reply that rests on those. So the next life on this
//! machine can tell whether its disk has lost anything. [`witnesses`](super::recovery::witnesses) says what that is good for.
//!
//! A life that finds no receipt for its disk begins a line of its own, and overwrites the file before it says or writes anything.
//! A receipt is good only from when its line has taken part, so no restart can make an old disk good.

mod file;

use std::time::Duration;

pub use file::ReceiptFile;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use weir_format::Version;
use weir_net::Host;
use weir_planted::Bug;

use super::contents::Contents;
use super::farewell::Farewell;
use super::record::{seal, unseal};
use super::recovery::witnesses::{Claim, Testimony, Visitor, Visits};
use super::types::{LogId, Vote};
use crate::freshness::Moment;

/// Until the cluster has this format, a life of release 0.3 may come between two that keep receipts, and follow none of the rules.
pub const FORMAT: Version = Version(4);

/// All that a voter can have promised on the strength of what is on its disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Promises {
    cluster: Option<u64>,
    vote: Option<Vote>,
    /// An id names an entry with all that came before it.
    last: Option<LogId>,
    farewell: Option<Farewell>,
}

impl Promises {
    pub fn of(log: &Contents) -> Self {
        let cluster = log.base.as_ref().map(|base| base.cluster);
        Self { cluster, vote: log.vote, last: log.last(), farewell: log.farewell.clone() }
    }

    /// The `log` may have more, which was synced just before a crash.
    fn are_kept_by(&self, log: &Contents) -> bool {
        let found = Self::of(log);
        self.cluster == found.cluster
            && self.vote <= found.vote
            && self.last.is_some_and(|last| log.descends_from(last))
            && (self.farewell.is_none() || self.farewell == found.farewell)
    }
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    me: Visitor,
    promises: Promises,
    /// A moment at which its line took part, a little before the last.
    took_part: Option<Moment>,
    visits: Visits,
}

/// The receipt of one life.
pub struct Receipts {
    host: Host,
    file: ReceiptFile,
    started: Duration,
    receipt: Mutex<Receipt>,
}

impl Receipts {
    /// Takes over the receipt in `file` if the `log` has all its promises, and otherwise begins a line.
    pub fn open(host: Host, file: ReceiptFile, voter: &weir_net::Address, log: &Contents) -> Self {
        let (started, promises) = (host.uptime(), Promises::of(log));
        let found = file.read().ok().and_then(|bytes| unseal::<Receipt>(&bytes.into()).ok()?);
        let is_good = |it: &Receipt| {
            it.me.voter == *voter
                && it.took_part.is_some_and(|at| at.uptime <= started)
                && (it.promises.are_kept_by(log) || Bug::TrustReceiptOfAnyDisk.is_planted())
        };
        let receipt = match found.map(|(receipt, _)| receipt).filter(is_good) {
            Some(receipt) => Receipt { promises, ..receipt },
            None => Receipt {
                me: Visitor { voter: voter.clone(), line: host.random() },
                promises,
                took_part: None,
                visits: Visits::new(started),
            },
        };
        let receipts = Self { host, file, started, receipt: receipt.into() };
        receipts.change(|_| {});
        receipts
    }

    /// This voter, in its line.
    pub fn visitor(&self) -> Visitor {
        self.receipt.lock().me.clone()
    }

    /// Whether its line has taken part, with all its promises kept since.
    pub fn is_good(&self) -> bool {
        self.receipt.lock().took_part.is_some()
    }

    pub fn note_synced(&self, promises: Promises) {
        if self.receipt.lock().promises != promises {
            self.change(|it| it.promises = promises);
        }
    }

    pub fn note_visit(&self, visitor: Visitor) {
        self.change(|it| it.visits.note(visitor, self.host.uptime()));
    }

    /// For a voter that has been admitted otherwise than by its receipt. A stranger may have had visits in its place before this life.
    pub fn forget_earlier_lives(&self) {
        self.change(|it| (it.visits.since, it.took_part) = (self.started, None));
    }

    /// Notes whether it `takes_part` now. A receipt that has been told otherwise is good for nothing.
    pub fn renew(&self, takes_part: impl FnOnce() -> bool) {
        self.change(|it| it.took_part = takes_part().then(|| Moment::now(&self.host)));
    }

    pub fn testify(&self, takes_part: bool) -> Testimony {
        let (receipt, now) = (self.receipt.lock(), Moment::now(&self.host));
        let Receipt { me: Visitor { voter, line }, promises, took_part, visits } = &*receipt;
        let mut testimony = visits.testify(voter.clone(), self.started, now.uptime);
        testimony.claim = match takes_part {
            true => Some(Claim { line: *line, absence: None, witness: None }),
            false => took_part.map(|at| Claim {
                line: *line,
                absence: Some(at.age(now)),
                witness: promises.farewell.as_ref().map(|it| it.witness.clone()),
            }),
        };
        testimony
    }

    fn change(&self, change: impl FnOnce(&mut Receipt)) {
        let receipt = &mut *self.receipt.lock();
        change(receipt);
        self.file.write(seal(receipt).to_vec());
    }
}
