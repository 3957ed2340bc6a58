//! Counts the work that expressions do, so that none can hold a thread for long.
//!
//! A unit of fuel is about a nanosecond of work, or a byte made. What is spent depends only on the
//! expressions and their row, never on a clock, so a row that runs out does so on every node, and a
//! view can cache that error as it would any other answer.
//!
//! - One row may spend [`ROW`]. Its evaluation cannot pause, so beyond that it fails with `54000`.
//! - A loop over rows reads a [`Meter`], and ends its batch or its page when that says so.
//! - A shortcut that must not wait is an [`attempt`], and leaves costly work to the general path.
//!   Work that cannot pause is also attempted first, and is done [on the blocking pool](crate::blocking) if it proves long.
//! - Work that cannot pause and has no bound, such as a change of the schema, runs [`until`] its statement is stopped.
//! - Large values are built [on a lease](on_lease), where a statement can be refused memory.
//!
//! The count belongs to the thread, since the work is done deep inside parsers and arithmetic. Each
//! function here takes a closure that cannot await, so no other task ever sees its limit.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;

use crate::{Budget, Error, Lease, Result, SqlState};

/// The most that one row may spend: up to about a second, and usually far less.
pub const ROW: u64 = 1 << 29;
/// What a task spends before it lets others run.
pub const SLICE: u64 = 1 << 20;
/// What a statement spends before it goes on [in the blocking pool](crate::blocking::once_long).
pub const LONG: u64 = 1 << 23;
/// What work that cannot pause, such as a page of the store, spends before it stops at the next row.
pub const PAGE: u64 = 1 << 24;
/// The most that one comparison of two values spends, unless they hold many long numbers that are equal.
pub const COMPARISON: u64 = 1 << 24;
/// What it spends for each pair of elements that it reaches.
pub(crate) const COMPARED_ELEMENT: u64 = 4;
/// A value of up to this size is built without asking.
const SMALL_VALUE_BYTES: usize = 256 << 10;
/// Stands for the fuel that is left when no limit is in force.
const UNLIMITED: u64 = u64::MAX;

const _: () =
    assert!(SLICE < LONG && LONG < PAGE && PAGE < ROW && (SMALL_VALUE_BYTES as u64) < SLICE);

struct Tank {
    /// All that the thread has ever spent. It wraps around.
    spent: Cell<u64>,
    /// What the innermost limit still allows. Zero means that it has been passed.
    left: Cell<u64>,
    is_attempt: Cell<bool>,
}

/// The memory of the large values that are being computed.
struct Reservation {
    lease: Lease,
    /// The largest value that has been built, the most that a row has held, and what is kept for good.
    built: usize,
    held: usize,
    kept: usize,
    refusal: Option<Error>,
}

/// What can end the work at hand, and its error once it has.
struct Stop {
    check: Box<dyn Fn() -> Result<()>>,
    outcome: Result<()>,
}

thread_local! {
    static TANK: Tank = const {
        Tank { spent: Cell::new(0), left: Cell::new(UNLIMITED), is_attempt: Cell::new(false) }
    };
    static RESERVATION: RefCell<Option<Reservation>> = const { RefCell::new(None) };
    static STOP: RefCell<Option<Stop>> = const { RefCell::new(None) };
}

/// Counts work, and leaves it to the next [`spend`] to fail if that was too much.
#[inline]
pub fn count(fuel: u64) {
    TANK.with(|tank| tank.spent.set(tank.spent.get().wrapping_add(fuel)));
    deduct(fuel);
}

/// Compares two strings, and counts the work unless it is slight.
#[inline]
pub(crate) fn compare_bytes(a: &[u8], b: &[u8]) -> Ordering {
    let words = a.len().min(b.len()) as u64 / 8;
    if words > COMPARED_ELEMENT {
        count(words);
    }
    a.cmp(b)
}

#[inline]
fn deduct(fuel: u64) {
    TANK.with(|tank| {
        if tank.left.get() != UNLIMITED {
            tank.left.set(tank.left.get().saturating_sub(fuel));
        }
    });
}

/// Pays for work that is about to be done. Once this has failed, it does until the row ends.
#[inline]
pub fn spend(fuel: u64) -> Result<()> {
    count(fuel);
    if TANK.with(|tank| tank.left.get()) == 0 { Err(refuse(fuel)) } else { Ok(()) }
}

/// What an attempt could not pay for will be counted when it is done.
#[cold]
fn refuse(fuel: u64) -> Error {
    if is_attempt() {
        TANK.with(|tank| tank.spent.set(tank.spent.get().wrapping_sub(fuel)));
    }
    exhausted()
}

/// Pays for work whose result a cache may have. The row always pays, so that its outcome does not
/// depend on the cache, but meters see only work that is really done.
pub fn spend_unless_cached(fuel: u64, is_cached: bool) -> Result<()> {
    deduct(if is_cached { fuel } else { 0 });
    spend(if is_cached { 0 } else { fuel })
}

/// Pays for work that is about to be done and is no part of a row's, such as planning. Only an [`attempt`] fails,
/// or work that has been [stopped](until).
#[inline]
pub fn foresee(fuel: u64) -> Result<()> {
    check_stop()?;
    if is_attempt() { spend(fuel) } else { exempt(|| spend(fuel)) }
}

/// Runs `work`, which is asked to end as soon as `check` fails. It then fails with that error, whatever `work` made
/// of it, so what `work` has changed must be thrown away. Inside another call, only the inner `check` is made.
pub fn until<T>(
    check: impl Fn() -> Result<()> + 'static,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    /// Puts the outer one back, even after a panic.
    struct Outer(Option<Stop>);

    impl Drop for Outer {
        fn drop(&mut self) {
            STOP.set(self.0.take());
        }
    }

    let _outer = Outer(STOP.replace(Some(Stop { check: Box::new(check), outcome: Ok(()) })));
    let result = check_stop().and_then(|()| work());
    check_stop().and(result)
}

/// Fails if the work at hand has been [stopped](until), and from then on always does.
#[inline]
pub fn check_stop() -> Result<()> {
    STOP.with_borrow_mut(|stop| {
        let Some(Stop { check, outcome }) = stop else { return Ok(()) };
        if outcome.is_ok() {
            *outcome = check();
        }
        outcome.clone()
    })
}

/// Whether the work at hand is an [`attempt`], and so may be thrown away.
#[inline]
pub fn is_attempt() -> bool {
    TANK.with(|tank| tank.is_attempt.get())
}

/// Runs `work` on the fuel of one row. Inside another limit, it shares that one.
#[inline]
pub fn for_row<T>(work: impl FnOnce() -> T) -> T {
    if TANK.with(|tank| tank.left.get()) != UNLIMITED {
        return work();
    }
    let _restore = Restore::replacing(ROW, false);
    work()
}

/// Runs `work` outside any limit, because its cost depends on more than the row at hand.
#[inline]
pub fn exempt<T>(work: impl FnOnce() -> T) -> T {
    let _restore = Restore::replacing(UNLIMITED, false);
    work()
}

/// The result of `work`, unless it needs more than `fuel`. That depends on no outer limit, so it is the same everywhere.
#[inline]
pub fn within<T>(fuel: u64, work: impl FnOnce() -> T) -> Option<T> {
    let _restore = Restore::replacing(fuel, false);
    let result = work();
    (TANK.with(|tank| tank.left.get()) > 0).then_some(result)
}

/// The result of `work`, unless it needs more than `fuel` in all, or builds a large value.
#[inline]
pub fn attempt<T>(fuel: u64, work: impl FnOnce() -> T) -> Option<T> {
    let allowed = fuel.min(TANK.with(|tank| tank.left.get()));
    let restore = Restore::replacing(allowed, true);
    let result = work();
    let left = TANK.with(|tank| tank.left.get());
    drop(restore);
    deduct(allowed - left);
    (left > 0).then_some(result)
}

/// Like [`attempt`], for `work` that changes something, but only once it can no longer run out of fuel.
/// So if it succeeds it is never thrown away.
#[inline]
pub fn attempt_change(fuel: u64, work: impl FnOnce() -> Result<()>) -> Option<Result<()>> {
    let mut is_done = false;
    let outcome = attempt(fuel, || work().inspect(|()| is_done = true));
    outcome.or(is_done.then_some(Ok(())))
}

/// Puts the limit back as it was, even after a panic.
struct Restore(u64, bool);

impl Restore {
    #[inline]
    fn replacing(left: u64, is_attempt: bool) -> Restore {
        TANK.with(|tank| Restore(tank.left.replace(left), tank.is_attempt.replace(is_attempt)))
    }
}

impl Drop for Restore {
    #[inline]
    fn drop(&mut self) {
        TANK.with(|tank| {
            tank.left.set(self.0);
            tank.is_attempt.set(self.1);
        });
    }
}

/// Tells how much the thread has spent since it was started.
#[derive(Clone, Copy, Debug)]
pub struct Meter(u64);

impl Meter {
    /// A meter at zero.
    #[inline]
    pub fn start() -> Meter {
        Meter(TANK.with(|tank| tank.spent.get()))
    }

    /// The fuel spent so far. Across an `await` it includes what other tasks spent, and may be
    /// anything if the task has moved to another thread.
    #[inline]
    pub fn spent(self) -> u64 {
        Meter::start().0.wrapping_sub(self.0)
    }
}

/// Runs `work`, and has `budget` cover each large value before it is built. Gives a lease for what
/// `work` [keeps](keep). If any memory was refused it fails, whatever `work` made of that error.
pub fn on_lease<T>(budget: &Budget, work: impl FnOnce() -> T) -> Result<(T, Lease)> {
    /// Puts the outer one back, even after a panic.
    struct Outer(Option<Reservation>);

    impl Drop for Outer {
        fn drop(&mut self) {
            RESERVATION.set(self.0.take());
        }
    }

    let fresh = Reservation { lease: budget.lease(), built: 0, held: 0, kept: 0, refusal: None };
    let _outer = Outer(RESERVATION.replace(Some(fresh)));
    let result = work();
    let Reservation { mut lease, kept, refusal, .. } =
        RESERVATION.take().expect("it was set above");
    refusal.map_or_else(|| lease.resize(kept), Err)?;
    Ok((result, lease))
}

/// Asks whether a value of this size may be built.
#[inline]
pub(crate) fn build(bytes: usize) -> Result<()> {
    if bytes <= SMALL_VALUE_BYTES {
        return spend(0);
    }
    // A value costs at least its size, so this one would only be thrown away.
    if TANK.with(|tank| tank.is_attempt.get() || tank.left.get() <= bytes as u64) {
        TANK.with(|tank| tank.left.set(0));
        return Err(exhausted());
    }
    reserve(|reservation| reservation.built = reservation.built.max(bytes))
}

/// Says how many bytes the row being computed now holds, with its operands.
#[inline]
pub fn hold(bytes: usize) -> Result<()> {
    if bytes <= SMALL_VALUE_BYTES {
        return Ok(());
    }
    reserve(|reservation| reservation.held = reservation.held.max(bytes))
}

/// Says that a value of this size will outlive the work that made it.
pub fn keep(bytes: usize) -> Result<()> {
    reserve(|reservation| reservation.kept += bytes)
}

/// Says that the values built so far are gone, or are about to get a lease of their own.
pub fn release() -> Result<()> {
    reserve(|reservation| (reservation.built, reservation.held) = (0, 0))
}

fn reserve(change: impl FnOnce(&mut Reservation)) -> Result<()> {
    RESERVATION.with_borrow_mut(|reservation| {
        let Some(reservation) = reservation else { return Ok(()) };
        change(reservation);
        // A value is built in a buffer, and then copied to where it can be shared.
        let Reservation { lease, built, held, kept, refusal } = reservation;
        lease.resize(2 * *built + *held + *kept).inspect_err(|error| *refusal = Some(error.clone()))
    })
}

#[cold]
fn exhausted() -> Error {
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "an expression takes too much work for one row")
        .with_hint("Use shorter values or simpler patterns.")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check_size;

    #[test]
    fn a_row_shares_its_limit_with_all_inside_it_and_the_next_starts_afresh() {
        for _ in 0..2 {
            for_row(|| {
                assert!(for_row(|| spend(ROW / 2)).is_ok());
                assert!(exempt(|| spend(ROW)).is_ok());
                assert_eq!(attempt(ROW / 4, || count(ROW)), None);
                assert!(spend(ROW / 8).is_ok() && spend(ROW / 8).is_err() && spend(0).is_err());
            });
        }
        assert!(spend(2 * ROW).is_ok());
    }

    #[test]
    fn work_that_is_stopped_fails_even_if_it_hides_the_error() {
        // Like a cancel request, it fails only once.
        let checks = Cell::new(0);
        let second = move || match checks.replace(checks.get() + 1) {
            1 => Err(Error::new(SqlState::QUERY_CANCELED, "stopped")),
            _ => Ok(()),
        };
        let outcome = until(second, || {
            assert!(foresee(1).is_err() && check_stop().is_err());
            Ok(())
        });
        assert_eq!(outcome.unwrap_err().code, SqlState::QUERY_CANCELED);
        assert!(foresee(1).is_ok());
    }

    #[test]
    fn a_large_value_ends_an_attempt_and_needs_a_lease() {
        const MIB: usize = 1 << 20;
        assert!(attempt(ROW, || check_size(MIB)).is_none());
        let budget = Budget::new(8 * MIB);
        let (_, lease) = on_lease(&budget, || check_size(3 * MIB).and(keep(MIB))).unwrap();
        assert_eq!((lease.used(), budget.leased()), (MIB, MIB));
        let refusal = on_lease(&budget, || drop(check_size(4 * MIB))).err();
        assert_eq!(refusal.map(|error| error.code), Some(SqlState::OUT_OF_MEMORY));
    }
}
