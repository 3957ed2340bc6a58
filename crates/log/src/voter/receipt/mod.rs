//! A voter's *receipt*: a note in its machine's memory of all that it has promised, and of the visits that it has had.
//!
//! It is brought up to date after each fsync and each visit, before any reply that rests on those. So the next life on this
//! machine can tell whether its disk has lost anything. [`witnesses`](super::recovery::witnesses) says what that is good for.
//!
//! A life that finds no receipt for its disk begins a line of its own, and overwrites the file before it says or writes anything.
//! A receipt is good only from when its line has taken part, so no restart can make an old disk good.
//!
//! A receipt can also show that the disk has gone back. The folder's mark is then voided before the receipt is overwritten.
//! The [last write](LastWrite) is handed on from line to line, so it also shows that of a later folder that is put in its place.
//!
//! Once it is good, a kill at any moment leaves it so. It is renewed in the same write that admits a life, and it names each
//! state of the disk that takes a promise back before the disk can be in that state.

mod file;

use std::time::Duration;

use bytes::Bytes;
pub use file::ReceiptFile;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use weir_format::Version;
use weir_net::{Address, Host, Request};
use weir_planted::Bug;

use super::contents::Contents;
use super::farewell::Farewell;
use super::record::{seal, unseal};
use super::recovery::witnesses::{Claim, Testimony, Visitor, Visits};
use super::types::{Checkpoint, LogId, Vote, stamp};
use crate::folder_mark::Commit;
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
        let base = log.base.as_ref();
        // Entries that do not follow from the base are about to go.
        let new_start = base.map(|base| base.id).filter(|&id| log.at_most(id) != Some(id));
        Self {
            cluster: base.map(|base| base.cluster),
            vote: log.vote,
            last: new_start.or(log.last()),
            farewell: log.farewell.clone(),
        }
    }

    /// Whether the `log` is older. One that has gone on elsewhere need not keep these, and is not.
    fn are_ahead_of(&self, log: &Contents) -> bool {
        log.vote < self.vote || Self::of(log).last < self.last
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
    /// What is left of the promises after each record that is being written, and that may take one back.
    retractions: Vec<Promises>,
}

/// The last [write](weir_cluster::Entry::is_write) that a voter has seen committed on this machine. It follows the receipt in its file.
///
/// It is noted before any node is told of that write. After a reboot there is none until the log has been applied past the
/// entries that were on the disk, so it covers all that this voter has ever told of.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LastWrite {
    pub cluster: u64,
    pub commit: Commit,
    pub seen: Moment,
    /// The log's clock at the last entry that the voter has applied here, be that a write or not.
    pub followed_until: i64,
}

/// Asks a voter for that.
#[derive(Serialize, Deserialize)]
pub struct AskLastWrite;

impl Request for AskLastWrite {
    const METHOD: &'static str = "log.last_write";
    const CONTROL: bool = true;
    const ANY_NODE: bool = true;
    type Reply = Option<LastWrite>;
}

impl Receipt {
    fn read(file: &ReceiptFile) -> Option<(Self, Option<LastWrite>)> {
        let bytes = Bytes::from(file.read().ok()?);
        let (receipt, length) = unseal(&bytes).ok()??;
        let last_write = unseal(&bytes.slice(length..)).ok().flatten();
        Some((receipt, last_write.and_then(|(it, _)| it)))
    }

    fn is_kept_by(&self, log: &Contents) -> bool {
        self.retractions.iter().chain([&self.promises]).any(|it| it.are_kept_by(log))
    }

    /// The one in `file`, if it is good for this `voter` and its `log`. Otherwise it says why not.
    fn take_over(
        file: &ReceiptFile,
        voter: &Address,
        log: &Contents,
        now: Duration,
    ) -> Result<Self, &'static str> {
        let (it, _) = Self::read(file).ok_or("this machine has none for its folder")?;
        if it.me.voter != *voter || it.took_part.is_some_and(|at| at.uptime > now) {
            Err("the one for its folder is of another voter or another boot")
        } else if it.took_part.is_none() {
            Err("its last life took no part, or did not see the cluster reach format 4")
        } else if !it.is_kept_by(log) && !Bug::TrustReceiptOfAnyDisk.is_planted() {
            Err("its disk lacks something that its last life had synced")
        } else {
            Ok(Self { promises: Promises::of(log), retractions: Vec::new(), ..it })
        }
    }
}

/// The receipt of one life.
pub struct Receipts {
    host: Host,
    file: ReceiptFile,
    started: Duration,
    /// The last entry that was on the disk then.
    found: Option<LogId>,
    /// Drawn at random at each start. A line has the number of its first life.
    pub life: u64,
    state: Mutex<State>,
}

struct State {
    receipt: Receipt,
    last_write: Option<LastWrite>,
    takes_part: bool,
    /// Whether the cluster is known to have the [`FORMAT`].
    is_raised: bool,
}

impl Receipts {
    /// Whether `file` shows that the `log` of this `voter` has lost something that it had synced while it took part.
    pub fn show_a_loss(file: &ReceiptFile, voter: &Address, log: &Contents) -> bool {
        Receipt::read(file).is_some_and(|(it, _)| {
            let is_of_this_log =
                it.me.voter == *voter && it.promises.cluster == Promises::of(log).cluster;
            let mut states = it.retractions.iter().chain([&it.promises]);
            is_of_this_log && it.took_part.is_some() && states.all(|it| it.are_ahead_of(log))
        })
    }

    /// Takes over the receipt in `file` if the `log` has all its promises, and otherwise begins a line.
    pub fn open(host: Host, file: ReceiptFile, voter: &Address, log: &Contents) -> Self {
        let (started, life) = (host.uptime(), host.random());
        let receipt = Receipt::take_over(&file, voter, log, started).unwrap_or_else(|reason| {
            if log.has_peers() {
                tracing::info!("this voter has no receipt: {reason}");
            }
            Receipt {
                me: Visitor { voter: voter.clone(), line: life },
                promises: Promises::of(log),
                took_part: None,
                visits: Visits::new(started),
                retractions: Vec::new(),
            }
        });
        // The log's base may be from before the raise, but a receipt is not.
        let is_raised = receipt.took_part.is_some()
            || log.base.as_ref().is_some_and(|base| base.state.format >= FORMAT);
        let last_write = Receipt::read(&file).and_then(|(_, last_write)| last_write);
        let state = State { receipt, last_write, takes_part: false, is_raised }.into();
        let receipts = Self { host, file, started, found: log.last(), life, state };
        receipts.renew();
        receipts
    }

    /// This voter, in its line.
    pub fn visitor(&self) -> Visitor {
        self.state.lock().receipt.me.clone()
    }

    /// Whether its line has taken part, with all its promises kept since.
    pub fn is_good(&self) -> bool {
        self.state.lock().receipt.took_part.is_some()
    }

    /// Notes the states that the disk is about to pass through, and in which it may lack a promise.
    pub fn note_retractions(&self, retractions: Vec<Promises>) {
        if !retractions.is_empty() {
            self.change(|it| it.receipt.retractions = retractions);
        }
    }

    pub fn note_synced(&self, promises: Promises) {
        let is_noted = |it: &Receipt| it.promises == promises && it.retractions.is_empty();
        if !is_noted(&self.state.lock().receipt) {
            self.change(|it| (it.receipt.promises, it.receipt.retractions) = (promises, vec![]));
        }
    }

    /// Notes that the log has been `applied` up to an entry, and whether that `is_write`.
    pub fn note_applied(&self, applied: &Checkpoint, is_write: bool) {
        let (cluster, followed_until) = (applied.cluster, applied.time);
        let commit = Commit { epoch: stamp(applied.id).term.epoch(), position: applied.position() };
        let is_news = match self.state.lock().last_write.as_mut().filter(|it| it.cluster == cluster)
        {
            Some(last) => {
                last.followed_until = followed_until.max(last.followed_until);
                is_write && commit > last.commit
            }
            None => is_write && Some(applied.id) > self.found,
        };
        if is_news {
            let seen = Moment::now(&self.host);
            self.change(|it| {
                it.last_write = Some(LastWrite { cluster, commit, seen, followed_until })
            });
        }
    }

    pub fn last_write(&self) -> Option<LastWrite> {
        self.state.lock().last_write
    }

    pub fn note_visit(&self, visitor: Visitor) {
        self.change(|it| it.receipt.visits.note(visitor, self.host.uptime()));
    }

    /// Notes that the cluster's `format` is committed.
    pub fn note_format(&self, format: Version) {
        if format >= FORMAT && !self.state.lock().is_raised {
            self.change(|it| it.is_raised = true);
        }
    }

    /// Notes that this life takes part from now on. Unless its line is known to be whole, a stranger may have had
    /// visits in its place before this life.
    pub fn admit(&self, is_line_whole: bool) {
        self.change(|it| {
            it.takes_part = true;
            if !is_line_whole {
                it.receipt.visits.since = self.started;
            }
        });
    }

    /// Notes that it still takes part, if it does.
    pub fn renew(&self) {
        self.change(|_| {});
    }

    /// Makes the receipt good for nothing, for the rest of this life.
    pub fn renounce(&self) {
        self.change(|it| (it.takes_part, it.receipt.took_part) = (false, None));
    }

    pub fn testify(&self, takes_part: bool) -> Testimony {
        let (state, now) = (self.state.lock(), Moment::now(&self.host));
        let Receipt { me: Visitor { voter, line }, promises, took_part, visits, .. } =
            &state.receipt;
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

    fn change(&self, change: impl FnOnce(&mut State)) {
        let state = &mut *self.state.lock();
        change(state);
        if state.takes_part && state.is_raised {
            state.receipt.took_part = Some(Moment::now(&self.host));
        }
        self.file.write([seal(&state.receipt).to_vec(), seal(&state.last_write).to_vec()].concat());
    }
}
