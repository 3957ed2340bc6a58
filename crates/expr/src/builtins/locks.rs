//! The functions of advisory locks, and `pg_blocking_pids`. The session carries them out.

use weir_types::{Result, Value};

use super::Args;
use crate::function::{Builtin, volatile};

/// A function that goes to the lock table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockFunction {
    /// Takes an advisory lock.
    Lock {
        /// Whether others may hold it too.
        is_shared: bool,
        /// Whether it ends with the transaction, and not with the session.
        is_of_transaction: bool,
        /// Whether to say if it was free, instead of waiting for it.
        only_tries: bool,
    },
    /// Gives up one hold on a lock of the session.
    Unlock {
        /// Whether that is the shared one.
        is_shared: bool,
    },
    /// Gives up all the session's.
    UnlockAll,
    /// Lists those for whom a session is waiting.
    BlockingPids,
}

/// Declares each function for a `bigint`, and for two `integer`s.
macro_rules! for_both_keys {
    ($($name:literal -> $result:literal: $function:expr;)* and $($other:expr),*) => {&[$(
        volatile(concat!($name, "(int8) -> ", $result), |a| call($function, a)),
        volatile(concat!($name, "(int4, int4) -> ", $result), |a| call($function, a)),
    )* $($other),*]};
}

#[rustfmt::skip]
pub(super) static TABLE: &[Builtin] = for_both_keys! {
    "pg_advisory_lock" -> "void": lock(0);
    "pg_advisory_lock_shared" -> "void": lock(SHARED);
    "pg_advisory_xact_lock" -> "void": lock(XACT);
    "pg_advisory_xact_lock_shared" -> "void": lock(XACT | SHARED);
    "pg_try_advisory_lock" -> "bool": lock(TRY);
    "pg_try_advisory_lock_shared" -> "bool": lock(TRY | SHARED);
    "pg_try_advisory_xact_lock" -> "bool": lock(TRY | XACT);
    "pg_try_advisory_xact_lock_shared" -> "bool": lock(TRY | XACT | SHARED);
    "pg_advisory_unlock" -> "bool": LockFunction::Unlock { is_shared: false };
    "pg_advisory_unlock_shared" -> "bool": LockFunction::Unlock { is_shared: true };
    and
    volatile("pg_advisory_unlock_all() -> void", |a| call(LockFunction::UnlockAll, a)),
    volatile("pg_blocking_pids(int4) -> int4[]", |a| call(LockFunction::BlockingPids, a))
};

const SHARED: u8 = 1;
const XACT: u8 = 2;
const TRY: u8 = 4;

const fn lock(words: u8) -> LockFunction {
    LockFunction::Lock {
        is_shared: words & SHARED != 0,
        is_of_transaction: words & XACT != 0,
        only_tries: words & TRY != 0,
    }
}

fn call(function: LockFunction, a: Args) -> Result<Value> {
    match a.values.iter().map(Value::as_int).collect() {
        Some(arguments) => a.context.effects()?.call(function, arguments),
        None => Ok(Value::Null),
    }
}
