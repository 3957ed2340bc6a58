//! Counters that a client reads under a lock, and then sets to one more.
//!
//! Whoever holds the lock reads all that earlier holders were told they wrote. And no value is acknowledged
//! twice, as it would be if two held the lock at once and both committed.

use std::cell::RefCell;
use std::collections::BTreeSet;

use super::player::{Arena, Ending, LEVELS, READ_COMMITTED};
use crate::connection::Connect;
use crate::report::Kind;

pub const SCHEMA: &[&str] = &[
    "CREATE TABLE IF NOT EXISTS counters (id bigint PRIMARY KEY, n bigint)",
    "INSERT INTO counters VALUES (0, 0), (1, 0) ON CONFLICT DO NOTHING",
    "CREATE TABLE IF NOT EXISTS notches (id bigint, n bigint, turn bigint, PRIMARY KEY (id, n, turn))",
    "INSERT INTO notches VALUES (2, 0, 0) ON CONFLICT DO NOTHING",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Counter {
    /// A row, under `FOR UPDATE` at either level.
    LockedRow,
    /// A row, under an advisory lock of the transaction or of the session.
    AdvisedRow,
    /// A new row for each value, under such a lock. Its writers share no key, so nothing else keeps them apart.
    AdvisedList,
}

pub const ALL: [Counter; 3] = [Counter::LockedRow, Counter::AdvisedRow, Counter::AdvisedList];

#[derive(Default)]
struct Values {
    acknowledged: BTreeSet<i64>,
    highest_sent: i64,
    turns: i64,
}

impl Values {
    fn floor(&self) -> i64 {
        self.acknowledged.last().copied().unwrap_or(0)
    }

    /// The value to write after reading `rows`, unless they are wrong for a read that was sent at `floor`.
    fn next(&mut self, rows: &[Vec<i64>], floor: i64) -> Option<i64> {
        let [row] = rows else { return None };
        (floor..=self.highest_sent).contains(&row[0]).then_some(())?;
        (self.highest_sent, self.turns) = (self.highest_sent.max(row[0] + 1), self.turns + 1);
        Some(row[0] + 1)
    }
}

#[derive(Default)]
pub struct Counters([RefCell<Values>; ALL.len()]);

impl Counters {
    pub async fn raise<C: Connect>(&self, arena: Arena<'_, C>, counter: Counter) -> Ending {
        let (player, id) = (arena.player().await?, counter as usize);
        let is_in_transaction = counter == Counter::LockedRow || arena.choose(&[true, true, false]);
        if counter == Counter::LockedRow {
            player.send(arena.choose(&LEVELS)).await?;
        } else if is_in_transaction {
            player.send(&format!("{READ_COMMITTED}; SELECT pg_advisory_xact_lock({id})")).await?;
        } else {
            player.send(&format!("SELECT pg_advisory_lock({id})")).await?;
        }

        let read = match counter {
            Counter::LockedRow => format!("SELECT n FROM counters WHERE id = {id} FOR UPDATE"),
            Counter::AdvisedRow => format!("SELECT n FROM counters WHERE id = {id}"),
            Counter::AdvisedList => {
                format!("SELECT n FROM notches WHERE id = {id} ORDER BY n DESC LIMIT 1")
            }
        };
        let (values, floor) = (&self.0[id], self.0[id].borrow().floor());
        let rows = player.send(&read).await?;
        let Some(n) = values.borrow_mut().next(&rows, floor) else {
            let detail = format!("{rows:?} for {read}, after {floor} was acknowledged");
            arena.run.violated(Kind::Exclusion, detail);
            return Ok(());
        };
        let write = match counter {
            Counter::AdvisedList => {
                format!("INSERT INTO notches VALUES ({id}, {n}, {})", values.borrow().turns)
            }
            _ => format!("UPDATE counters SET n = {n} WHERE id = {id}"),
        };
        player.dawdle().await;
        player.send(&write).await?;
        if is_in_transaction {
            player.commit().await?;
        }
        if !values.borrow_mut().acknowledged.insert(n) {
            arena
                .run
                .violated(Kind::Exclusion, format!("two holders of {counter:?} committed {n}"));
        }
        if !is_in_transaction && arena.choose(&[true, false]) {
            let unlock = format!("SELECT pg_advisory_unlock({id})::int");
            if player.send(&unlock).await? != [[1]] {
                arena.run.violated(
                    Kind::Exclusion,
                    format!("a session outlived its lock of {counter:?}"),
                );
            }
        }
        Ok(())
    }
}

#[test]
fn a_holder_reads_a_value_that_was_sent_and_no_older_than_the_last_acknowledged() {
    let next = |n| Values { highest_sent: 6, ..Values::default() }.next(&[vec![n]], 5);
    assert_eq!([4, 5, 6, 7].map(next), [None, Some(6), Some(7), None]);
}
