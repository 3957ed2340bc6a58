//! Positions in the log and the names of things, each a type of its own so that none can be
//! passed for another.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($repr:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $repr);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

numbers! {
    /// An index into the log, and so a version of the whole database.
    Position(u64);
    /// A table. Catalog ids come from one counter, are never reused, and serve as oids.
    TableId(u32);
    /// An index, the primary key included.
    IndexId(u32);
    /// A view.
    ViewId(u32);
    /// One way to read a view.
    ReaderId(u32);
    /// A sequence.
    SequenceId(u32);
    /// An enum type.
    EnumId(u32);
    /// A function that is written in SQL.
    RoutineId(u32);
    /// A domain.
    DomainId(u32);
    /// A slice of every index, chosen by the hash of the index's first column.
    ShardId(u16);
}

impl Position {
    /// The position after this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl ShardId {
    /// The shards that this one of `count` has become, once there are `later_count`.
    pub fn heirs(self, count: u16, later_count: u16) -> impl Iterator<Item = ShardId> {
        (self.0..later_count).step_by(count.into()).map(ShardId)
    }
}
