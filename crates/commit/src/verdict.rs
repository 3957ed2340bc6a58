//! A request to commit as it travels, and the leader's answer to it.

use serde::{Deserialize, Serialize};
use weir_cluster::{Command, CommitRequest, CommitRequestId, Stamp};
use weir_types::{Error, Position, SqlState};

use crate::encoded::Encoded;
use crate::locks::Lock;

/// Why a commit request has no position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Something that it read has changed. It had no effect.
    Conflict {
        /// A retry needs a snapshot at least this new.
        at: Position,
    },
    /// It is too large, or one of its commands cannot be applied. It had no effect.
    Rejected(Error),
    /// No leader could be reached. It had no effect.
    Unavailable,
    /// It may have taken effect, or may yet.
    Unknown,
    /// It has no verdict yet, because of a read lock or locks that are yet to be reclaimed, since the room on the disks is in doubt,
    /// or since this copy has expired. A
    /// [`Stream`](crate::Stream) never gives this out, but sends the commit request again.
    Deferred,
    /// It would change rows that others have locked. It had no effect, and must wait for these locks.
    Locked(Vec<Lock>),
    /// Its transaction has lost what no later snapshot would bring back. It had no effect.
    Doomed(Error),
}

impl Refusal {
    /// That of a commit request which its sender has withdrawn.
    pub fn withdrawn() -> Refusal {
        Refusal::Rejected(Error::new(SqlState::QUERY_CANCELED, "the write was withdrawn"))
    }

    /// That of a declaration on a version of the catalog that another has ended.
    pub fn overtaken() -> Refusal {
        Refusal::Rejected(Error::new(SqlState::SERIALIZATION_FAILURE, "the catalog has changed"))
    }

    /// That of a transaction whose locks the leader no longer has.
    pub fn lost_locks() -> Refusal {
        let error = Error::new(SqlState::SERIALIZATION_FAILURE, "the transaction lost its locks")
            .with_detail("Its worker was out of touch with the log's leader.")
            .with_hint("The transaction might succeed if retried.");
        Refusal::Doomed(error)
    }

    /// That of a migration whose session has lost its advisory locks. No further try can succeed.
    pub(crate) fn lost_session_locks() -> Refusal {
        let message = "the session that asked for the migration has lost its advisory locks";
        Refusal::Doomed(Error::new(SqlState::LOCK_NOT_AVAILABLE, message))
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Conflict { .. } | Refusal::Locked(_) => Error::new(
                SqlState::SERIALIZATION_FAILURE,
                "could not serialize access due to concurrent update",
            )
            .with_hint("The transaction might succeed if retried."),
            Refusal::Rejected(error) | Refusal::Doomed(error) => error,
            Refusal::Unavailable => {
                Error::new(SqlState::CANNOT_CONNECT_NOW, "this worker cannot reach the log")
                    .with_hint("Retry, on another worker if possible.")
            }
            Refusal::Unknown | Refusal::Deferred => Error::new(
                SqlState::STATEMENT_COMPLETION_UNKNOWN,
                "lost contact with the log: the write may or may not have taken effect",
            ),
        }
    }
}

/// What became of a commit request.
pub type Verdict = Result<Position, Refusal>;

/// A commit request, with what must be known about it without decoding it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Envelope {
    /// The same for every copy that is sent.
    pub id: CommitRequestId,
    /// A position committed before the first copy was sent.
    pub born: Position,
    /// Any verdict on it comes later than this. It moves on from `born` with each deferral, so that
    /// a long wait does not outlast what the leader remembers.
    pub unjudged: Position,
    /// The head of the worker that made it, which is the history that it has read.
    pub head: Option<Stamp>,
    /// Whether it has a command that [must come alone](Command::comes_alone).
    pub has_commands: bool,
    /// Whether it is to be refused, unless an earlier copy has been judged. The refusal is recorded like
    /// any other, so that no copy which is still on its way can take effect afterwards.
    pub is_withdrawn: bool,
    /// Whether it ends a transaction that has locks.
    pub releases_locks: bool,
    /// The time on the cluster's clock after which this copy is only deferred. Its sender may have given up by then, and
    /// told its client to check.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub expires: Option<i64>,
    /// The [`CommitRequest`].
    pub commit_request: Encoded,
}

impl Envelope {
    /// Encodes a commit request that is first sent after `born` was committed.
    pub fn new(commit_request: &CommitRequest, born: Position) -> Self {
        let has_commands = commit_request.commands.iter().any(Command::comes_alone);
        let releases_locks = commit_request.holder.is_some_and(|it| it.has_locks && it.ends);
        let (id, commit_request) = (commit_request.id, Encoded::of(commit_request));
        Self {
            id,
            born,
            unjudged: born,
            head: None,
            has_commands,
            is_withdrawn: false,
            releases_locks,
            expires: None,
            commit_request,
        }
    }

    /// Whether it has many rows. Such writes wait for slow workers more than others do, and so in queues of their own.
    pub fn is_bulk(&self) -> bool {
        const LEAST_BYTES: usize = 4 << 10;
        !self.has_commands && self.commit_request.size() >= LEAST_BYTES
    }
}
