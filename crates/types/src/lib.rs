//! The vocabulary that every layer shares: SQL values and types, rows, keys, positions and errors.
//!
//! A [`Value`] does not know its [`Type`]. Types are settled when a statement is bound, and are
//! needed again only where values meet a client.
//!
//! A value's `Eq` is identity, so `1.0` is not `1.00`. A `Key` is the opposite: canonical bytes, in SQL's
//! order. A `PackedRow` is a row for the wire and the disk.
//!
//! `Memory` is the pool that work leases from, and the caches have the rest of it. `fuel` counts the work of
//! expressions, so that a row is refused, and a loop pauses, at the same point on every node. `blocking` is
//! how work that cannot pause asks for another thread. `decode` reads untrusted bytes on a bounded stack.

pub mod array;
pub mod blocking;
mod charset;
pub mod datetime;
mod decode;
mod enums;
mod error;
mod format;
pub mod fuel;
mod ids;
mod inet;
mod json;
mod key;
mod memory;
mod numeric;
mod packed;
pub mod panics;
mod prefetch;
mod range;
mod row;
pub mod shared;
mod ty;
mod value;

pub use charset::{Charset, Transcoder};
pub use datetime::Interval;
pub use decode::decode;
pub use enums::{Enum, EnumType, Label};
pub use error::{Error, ErrorFields, Notice, Result, Severity, SqlState};
pub use format::{
    MAX_MISSING_BYTES, check_stored_row, compact_row, is_space, printed_row_size, short_digits,
    utf8,
};
pub use ids::{
    DomainId, EnumId, IndexId, Position, ReaderId, RoutineId, SequenceId, ShardId, TableId, ViewId,
};
pub use inet::Inet;
pub use json::{Json, JsonText};
pub use key::{Digest, Key};
pub use memory::{Account, Budget, Cache, Headroom, Lease, Memory, Shortfall};
pub use numeric::{Numeric, Rounding};
pub use packed::{BorrowedRows, Change, PackedRow, PackedRows, PackedValue, Packer, RowCodec};
pub use prefetch::{CACHE_LINE, prefetch, prefetch_all, prefetch_to_write, prefetch_value};
pub use range::{Bound, Range};
pub use row::Row;
pub use ty::{Precision, Type};
pub use value::{Text, Value, check_size, lower_case};

/// A hasher with a fixed seed, so that iteration order is the same in every run.
pub type FixedState = foldhash::fast::FixedState;

/// A hash map whose iteration order is the same in every run. Make one with `default()`.
pub type HashMap<K, V> = std::collections::HashMap<K, V, FixedState>;

/// A hash set whose iteration order is the same in every run. Make one with `default()`.
pub type HashSet<T> = std::collections::HashSet<T, FixedState>;
