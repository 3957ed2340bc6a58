//! Every reason for which a voter takes no part, with its words and its remedy.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_net::Address;

/// The most silent workers that its words name.
const MAX_NAMED: usize = 8;

const NEEDS_WORKERS: &str =
    "to be sure that the workers are not ahead of its log, it must hear from them";

/// Why a voter takes no part yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    JustStarted,
    LearnedVoters,
    /// These have not answered, each for the reason that it has beside its name.
    NeedsVoters {
        missing: Vec<String>,
        is_original: bool,
    },
    NotCreated,
    DifferentClusters,
    Replaced,
    NoSeat(Vec<Address>),
    Copying(Address),
    CopyFailed(Address),
    UnreadableLog,
    UnwritableFolder(String),
    /// That voter's log lacks an entry that was committed here.
    ForkedFromVoter(Address),
    /// The history of `worker` has not been through the epoch of `rival`, or else of the log.
    ForkedFromWorker {
        worker: Address,
        rival: Option<Address>,
    },
    /// It has committed entries that the log has gone on without.
    Diverged {
        must_start_empty: bool,
    },
    NoShardsYet,
    WorkersAreSaving,
    /// These members are silent. With none named, the workers that speak know of others.
    NeedsWorkers(Vec<Address>),
    /// These were ahead of the log when they last spoke.
    NeedsWorkersThatWereAhead(Vec<Address>),
    /// Some shard cannot be brought to the furthest entry. A silent member might do that, if there `are_silent` ones.
    UnevenWorkers {
        shortfall: Shortfall,
        are_silent: bool,
    },
    /// No voter has a log, but the workers have a cluster.
    LogIsGone {
        shortfall: Option<Shortfall>,
        silent: Vec<Address>,
    },
    /// Its log ends at `kept`, and it has acknowledged entries up to `lost`.
    LogIsShort {
        kept: u64,
        lost: u64,
    },
    KeepsLessThanPromised,
    UnreadableEntries(Address),
    WorkerMovedOn(Address),
    /// A worker that had spoken did not answer a question, for this reason.
    NoAnswer(Address, String),
    /// A member remembers more joins than the log has, or else too many folders are copies to tell.
    LaterWorkers {
        are_remembered: bool,
    },
    LastWrites,
    UnreceivedWrite {
        position: u64,
        worker: Address,
    },
    /// It has passed over some node, and lets what the silent nodes may rely on lapse. That takes so long from its start.
    Outwaiting(Duration),
}

/// An entry that is ahead of the log, and to which no worker that speaks can bring some shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    pub worker: Address,
    pub position: u64,
    /// Whether the log could go on from an earlier position.
    pub has_fallback: bool,
}

/// What an operator can do about an obstacle, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Remedy {
    ChooseHistory,
    StartWorkers,
    StartWorkersThatWereAhead,
    FindNewestFolders,
    StartLaterWorkers,
    FindVotersFolders,
    FindUnreceivedWrite,
    RestoreLog,
    ReviveLog,
}

impl Obstacle {
    /// How the words of [`LogIsGone`](Self::LogIsGone) begin. A voter of release 0.3 gives only words.
    pub const LOG_IS_GONE: &str = "it has no log, but the workers have a cluster";

    /// `None` if it passes by itself, or its words say what to do, or the other voters' standing does.
    pub fn remedy(&self) -> Option<Remedy> {
        Some(match self {
            Self::ForkedFromVoter(_) | Self::ForkedFromWorker { .. } => Remedy::ChooseHistory,
            Self::NeedsWorkers(_) | Self::UnevenWorkers { are_silent: true, .. } => {
                Remedy::StartWorkers
            }
            Self::NeedsWorkersThatWereAhead(_) => Remedy::StartWorkersThatWereAhead,
            Self::UnevenWorkers { .. } | Self::LogIsGone { shortfall: Some(_), .. } => {
                Remedy::FindNewestFolders
            }
            Self::LaterWorkers { .. } => Remedy::StartLaterWorkers,
            Self::LastWrites => Remedy::FindVotersFolders,
            Self::UnreceivedWrite { .. } => Remedy::FindUnreceivedWrite,
            Self::LogIsShort { .. } => Remedy::RestoreLog,
            Self::LogIsGone { .. } => Remedy::ReviveLog,
            _ => return None,
        })
    }

    /// The workers whose silence it is.
    pub fn awaited(&self) -> &[Address] {
        match self {
            Self::NeedsWorkers(silent)
            | Self::NeedsWorkersThatWereAhead(silent)
            | Self::LogIsGone { shortfall: None, silent } => silent,
            _ => &[],
        }
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::JustStarted => f.write_str("it has just started"),
            Self::LearnedVoters => f.write_str("it has just learned who the voters are"),
            Self::NeedsVoters { missing, is_original } => {
                let missing = missing.join(" or ");
                let folder = if *is_original { "" } else { "; its folder is a copy, or was empty" };
                write!(f, "to be sure that it has lost nothing, it needs {missing}{folder}")
            }
            Self::NotCreated => f.write_str("the cluster has not been created: run `weir init`"),
            Self::DifferentClusters => f.write_str("the other voters belong to different clusters"),
            Self::Replaced => f.write_str("it has been replaced: stop it"),
            Self::NoSeat(seats) => write!(f, "its log gives it no seat among {seats:?}"),
            Self::Copying(source) => write!(f, "it is copying the log from {source}"),
            Self::CopyFailed(source) => write!(f, "could not copy the log from {source}"),
            Self::UnreadableLog => f.write_str("it cannot read its log"),
            Self::UnwritableFolder(error) => write!(f, "it cannot write in its folder: {error}"),
            Self::ForkedFromVoter(voter) => {
                write!(f, "its log and that of {voter} are two histories")
            }
            Self::ForkedFromWorker { worker, rival } => {
                let rival = rival.as_ref().map_or("its log".into(), |it| format!("worker {it}"));
                write!(f, "{rival} and worker {worker} have two histories")
            }
            Self::Diverged { must_start_empty } => {
                let remedy = match must_start_empty {
                    true => "move its folder aside, and start it empty",
                    false => "restart it",
                };
                write!(f, "it has entries that the log has lost and gone on without: {remedy}")
            }
            Self::NoShardsYet => {
                f.write_str("its log has no shards yet, but the workers may know better")
            }
            Self::WorkersAreSaving => {
                f.write_str("its log is behind the workers, which are saving what they have")
            }
            Self::NeedsWorkers(silent) | Self::NeedsWorkersThatWereAhead(silent) => {
                write!(f, "{NEEDS_WORKERS}{}", Silent(silent))
            }
            Self::UnevenWorkers { shortfall, are_silent: true } => {
                write!(f, "{NEEDS_WORKERS}: {shortfall}")
            }
            Self::UnevenWorkers { shortfall, .. } => shortfall.fmt(f),
            Self::LogIsGone { shortfall: Some(shortfall), .. } => {
                write!(f, "{}: {shortfall}", Self::LOG_IS_GONE)
            }
            Self::LogIsGone { silent, .. } => write!(f, "{}{}", Self::LOG_IS_GONE, Silent(silent)),
            Self::LogIsShort { kept, lost } => write!(
                f,
                "its log has lost acknowledged entries, which the workers lack too \
                 (after position {kept}, up to {lost})"
            ),
            Self::KeepsLessThanPromised => {
                f.write_str("it can keep less than `weir force-recovery` said: run that again")
            }
            Self::UnreadableEntries(worker) => {
                write!(f, "its log is behind worker {worker}, whose entries it could not read")
            }
            Self::WorkerMovedOn(worker) => write!(f, "worker {worker} has moved on"),
            Self::NoAnswer(worker, error) => write!(f, "worker {worker} does not answer: {error}"),
            Self::LaterWorkers { are_remembered } => {
                let reason = match are_remembered {
                    true => "a worker remembers that some did join",
                    false => "its folder and most workers' are copies, or were empty",
                };
                write!(f, "workers that joined later may have rows that its log lacks ({reason})")
            }
            Self::LastWrites => f.write_str(
                "the last writes may be on no folder: most voters' are empty or have been put back, \
                 and not every worker can vouch for them",
            ),
            Self::UnreceivedWrite { position, worker } => write!(
                f,
                "its log lacks an acknowledged write that no worker has received \
                 (position {position}, through {worker})"
            ),
            Self::Outwaiting(time) => {
                write!(f, "it does without some node, and so goes ahead {time:?} after its start")
            }
        }
    }
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { worker, position, has_fallback } = self;
        let more = if *has_fallback { "" } else { "; no earlier position has every shard either" };
        write!(
            f,
            "a worker is ahead of its log, but not every shard has come as far \
             ({worker} is at position {position}{more})"
        )
    }
}

struct Silent<'a>(&'a [Address]);

impl fmt::Display for Silent<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let named = Vec::from_iter(self.0.iter().take(MAX_NAMED).map(Address::to_string));
        match self.0.len() {
            0 => Ok(()),
            count => write!(f, " ({count} silent: {})", named.join(", ")),
        }
    }
}
