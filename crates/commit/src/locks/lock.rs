//! What can be locked, and which locks conflict.

use serde::{Deserialize, Serialize};
use weir_plan::{Index, KeyLock, LockStrength, NamespaceId};
use weir_types::{Key, TableId};

use crate::span::Token;

/// Something that can be locked. A table sorts just before its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Resource {
    /// One key of a table, or all of them.
    Rows(TableId, Option<Token>),
    /// Whatever an application means by it.
    Advisory(NamespaceId, AdvisoryKey),
    /// The version of the catalog, for which migrations race.
    Catalog,
}

/// The arguments of an advisory lock. As in PostgreSQL, the two kinds never meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AdvisoryKey {
    /// One `bigint`.
    Single(i64),
    /// Two `integer`s.
    Pair(i32, i32),
}

impl Resource {
    /// The rows that have `key` in the leading columns of `index`. A bulk load gives that a new id, but not new storage.
    pub fn key(index: &Index, key: &Key) -> Resource {
        Resource::Rows(index.table, Some(Token::new(index.storage(), key.as_bytes())))
    }

    /// All the rows of `table`.
    pub fn table(table: TableId) -> Resource {
        Resource::Rows(table, None)
    }

    /// Whether it is all the rows of a table.
    pub fn is_table(self) -> bool {
        matches!(self, Resource::Rows(_, None))
    }

    /// The table, if this is one of its keys.
    pub fn parent(self) -> Option<Resource> {
        match self {
            Resource::Rows(table, Some(_)) => Some(Resource::table(table)),
            _ => None,
        }
    }
}

/// Why a lock is held, which decides how long it lasts and whom it stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Purpose {
    /// Until its transaction ends.
    Transaction,
    /// Until its session gives it up.
    Session,
    /// For the next run of an autocommit write that found its row locked. It waits in the queue like any lock. But
    /// it does not exclude other such writes, so they all go back to committing together once the row is free.
    Write,
    /// For the next run of a statement that keeps losing to writes of what it reads. It is granted at once, and
    /// defers only their commits. It yields to older read locks, and to all while its holder waits for another
    /// lock, so it is never part of a deadlock.
    Read,
    /// For the next run of such a statement, if it also writes what it reads. It excludes only other turns, so that those who would
    /// defeat each other run one at a time, oldest first. It ends when its holder must wait for another lock. It needs format 5.
    Turn,
}

impl Purpose {
    /// All of them, in order.
    pub const ALL: [Purpose; 5] =
        [Self::Transaction, Self::Session, Self::Write, Self::Read, Self::Turn];

    /// Whether it only helps a statement through. Such a lock has a term, and no commit relies on it.
    pub fn is_brief(self) -> bool {
        matches!(self, Purpose::Write | Purpose::Read | Purpose::Turn)
    }
}

/// A lock, held or wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lock {
    /// What it is on.
    pub resource: Resource,
    /// How much it excludes. An advisory lock has `Share` or `Update`.
    pub strength: LockStrength,
    /// What it is for.
    pub purpose: Purpose,
}

impl Lock {
    /// `lock`, for this purpose.
    pub fn of_key(lock: &KeyLock, purpose: Purpose) -> Lock {
        let resource = Resource::key(&lock.index, &lock.key);
        Lock { resource, strength: lock.strength, purpose }
    }

    /// Whether one of the two must wait for the other, if their resources overlap.
    pub(super) fn excludes(&self, other: &Lock) -> bool {
        let purposes = [self.purpose, other.purpose];
        other.strength >= self.strength.weakest_conflict()
            && !purposes.contains(&Purpose::Read)
            && purposes != [Purpose::Write; 2]
            && (self.purpose == Purpose::Turn) == (other.purpose == Purpose::Turn)
    }
}
