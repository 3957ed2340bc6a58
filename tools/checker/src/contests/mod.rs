//! Contests beside the rounds, for what locks promise.
//!
//! In each, a few clients fight over some rows, and keep their transactions open for long enough that faults
//! find them holding locks. A judge then reads the rows through any worker with the default settings, so each
//! contest also checks that a pool reads its own writes.

mod bookings;
mod columns;
mod counters;
mod deadlocks;
mod ids;
mod jobs;
mod keys;
mod player;

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use tokio::time::sleep;

use self::counters::Counters;
use self::ids::Ids;
use self::player::Arena;
use crate::client::Run;
use crate::connection::Connect;

/// Fails while a row lock or an advisory lock is held or awaited.
pub const NO_LOCKS: &str =
    "SELECT 1 / (count(*) = 0)::int FROM pg_locks WHERE locktype IN ('tuple', 'advisory')";

const CLIENTS_PER_COUNTER: usize = 3;
/// How many columns are replaced at once when nothing but contests runs. A replacement tests the leader only
/// if a fault finds a writer in mid-transaction and spares the migrator, which is rare for any one of them.
const REPLACEMENTS_WHEN_ALONE: usize = 12;

#[derive(Default)]
pub struct Contests {
    /// The number of the last contest.
    last: Cell<i64>,
    counters: Counters,
    ids: Ids,
}

impl Contests {
    /// The statements that create their tables. Each may be run again.
    pub fn schema() -> impl Iterator<Item = &'static str> {
        [
            counters::SCHEMA,
            ids::SCHEMA,
            jobs::SCHEMA,
            keys::SCHEMA,
            bookings::SCHEMA,
            deadlocks::SCHEMA,
        ]
        .into_iter()
        .flatten()
        .copied()
    }

    /// Holds contests of every kind side by side, until `stop` is true. `pause` sets their pace.
    pub async fn play<C: Connect>(
        &self,
        run: &Run<C>,
        pause: Duration,
        are_alone: bool,
        stop: &impl Fn() -> bool,
    ) {
        let arena = Arena { run, pause };
        let until = (arena, stop);
        let counters = counters::ALL.repeat(CLIENTS_PER_COUNTER).into_iter().map(|counter| {
            self.repeat(until, async move |_| self.counters.raise(arena, counter).await)
        });
        let replacements = (0..if are_alone { REPLACEMENTS_WHEN_ALONE } else { 1 }).map(|seat| {
            let has_batch = seat % 2 == 1;
            self.repeat(until, async move |number| {
                columns::hold(arena, number, has_batch, stop).await
            })
        });
        futures::join!(
            join_all(counters),
            self.repeat(until, async |_| self.ids.draw(arena).await),
            self.repeat(until, async |number| jobs::hold(arena, number).await),
            self.repeat(until, async |number| keys::hold(arena, number).await),
            self.repeat(until, async |number| bookings::hold(arena, number).await),
            self.repeat(until, async |number| deadlocks::hold(arena, number).await),
            join_all(replacements),
        );
    }

    /// Takes each counter's lock once more, which finds acknowledged writes that were lost since.
    pub async fn settle<C: Connect>(&self, run: &Run<C>) {
        let arena = Arena { run, pause: Duration::ZERO };
        join_all(counters::ALL.map(|counter| self.counters.raise(arena, counter))).await;
    }

    /// Holds one `contest` after another, each with a number of its own.
    async fn repeat<C: Connect, T>(
        &self,
        (arena, stop): (Arena<'_, C>, &impl Fn() -> bool),
        contest: impl AsyncFn(i64) -> T,
    ) {
        let mut rng = arena.run.fork_rng();
        while !stop() {
            self.last.update(|last| last + 1);
            contest(self.last.get()).await;
            sleep(arena.pause.mul_f64(20.0 * rng.random::<f64>())).await;
        }
    }
}
