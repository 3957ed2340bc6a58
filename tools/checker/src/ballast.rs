//! Bulk beside the rounds, so that copying a shard takes time and the log outgrows its windows.
//!
//! A batch is many wide rows on all shards, which one statement raises together. So whatever reads
//! it must find all of its rows at one version, and a version that its only writer can account for.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::time::Duration;

use itertools::Itertools;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::client::Run;
use crate::connection::{Connect, Connection, Failure};
use crate::model::Reply;
use crate::report::Kind;

const BATCH_ROWS: i64 = 200;
/// The rows of so many batches are also in a whole view, which is longer than the head of a list that is cached.
const LISTED_BATCHES: usize = 6;
/// A row for each batch.
pub const SUMMARY: &str = "SELECT batch, count(*) AS n, min(version) AS low, max(version) AS high FROM ballast GROUP BY batch";

/// The versions that each batch may be at.
pub struct Ballast(RefCell<Vec<RangeInclusive<i64>>>);

impl Ballast {
    pub fn new(batches: usize) -> Ballast {
        Ballast(vec![0..=0; batches].into())
    }

    /// The statements that create it. Each may be run again.
    pub fn schema(&self, padding_bytes: usize) -> Vec<String> {
        let create = "CREATE MATERIALIZED VIEW IF NOT EXISTS";
        let mut schema = vec![
            "CREATE TABLE IF NOT EXISTS ballast \
             (id bigint PRIMARY KEY, batch bigint, version bigint, padding text)"
                .to_owned(),
            format!("{create} keyed_ballast WITH (key = 'batch') AS {SUMMARY}"),
            format!("{create} whole_ballast AS {SUMMARY}"),
            format!(
                "{create} listed_ballast AS \
                 SELECT id, batch, version FROM ballast WHERE batch < {LISTED_BATCHES}"
            ),
        ];
        schema.extend((0..self.0.borrow().len()).map(|batch| {
            format!(
                "INSERT INTO ballast SELECT {batch} * {BATCH_ROWS} + n, {batch}, 0, \
                 lpad('', {padding_bytes}, md5(n::text)) FROM generate_series(1, {BATCH_ROWS}) n \
                 ON CONFLICT DO NOTHING"
            )
        }));
        schema
    }

    /// Raises one batch, and reads it or another.
    pub async fn churn<C: Connect>(&self, run: &Run<C>, timeout: Duration) {
        let mut rng = run.fork_rng();
        let Some(connection) = run.connect(None, timeout).await else { return };
        let batch = rng.random_range(0..self.0.borrow().len());
        let (low, high) = self.0.borrow()[batch].clone().into_inner();
        let raise = format!("UPDATE ballast SET version = version + 1 WHERE batch = {batch}");
        match connection.command(&raise).await {
            Ok(reply) if reply == Reply::count(BATCH_ROWS as usize) => {
                self.0.borrow_mut()[batch] = low + 1..=high + 1
            }
            Err(Failure::Unknown) => return self.0.borrow_mut()[batch] = low..=high + 1,
            Err(Failure::Refused(_)) => {}
            other => run.violated(Kind::Unserializable, format!("{other:?} for {raise}")),
        }
        if connection.command("SET weir.consistency = 'strict'").await.is_ok() {
            let once = format!("({SUMMARY}) once");
            let from = ["keyed_ballast", "whole_ballast", &once].choose(&mut rng).copied();
            let batch =
                if rng.random() { batch } else { rng.random_range(0..self.0.borrow().len()) };
            self.verify(run, &connection, from.expect("there is a choice"), batch).await;
            if rng.random_ratio(1, 4) {
                self.verify_listing(run, &connection).await;
            }
        }
    }

    async fn verify<C: Connect>(
        &self,
        run: &Run<C>,
        connection: &Connection,
        from: &str,
        batch: usize,
    ) {
        let select = format!("SELECT n, low, high FROM {from} WHERE batch = {batch}");
        match connection.command(&select).await {
            Ok(reply) if self.allows(batch, &reply) => run.count(|counts| &mut counts.reads),
            Err(Failure::Unknown | Failure::Refused(_)) => {}
            other => {
                let detail =
                    format!("{other:?} for {select}, at a version in {:?}", self.0.borrow()[batch]);
                run.violated(Kind::WrongAnswer, detail);
            }
        }
    }

    async fn verify_listing<C: Connect>(&self, run: &Run<C>, connection: &Connection) {
        let select = "SELECT batch, version FROM listed_ballast";
        let detail = match connection.command(select).await {
            Ok(Reply::Rows(rows)) => {
                let runs = rows.iter().dedup_with_count().collect_vec();
                let allows = |(batch, (count, row)): (usize, &(usize, &Vec<i64>))| {
                    let summary = Reply::Rows(vec![vec![*count as i64, row[1], row[1]]]);
                    row[0] == batch as i64 && self.allows(batch, &summary)
                };
                let batches = self.0.borrow().len().min(LISTED_BATCHES);
                if runs.len() == batches && runs.iter().enumerate().all(allows) {
                    return run.count(|counts| &mut counts.reads);
                }
                format!("{runs:?}")
            }
            Err(Failure::Unknown | Failure::Refused(_)) => return,
            other => format!("{other:?}"),
        };
        run.violated(Kind::WrongAnswer, format!("{detail} for {select}, at {:?}", self.0.borrow()));
    }

    /// Whether this is a right answer to [`SUMMARY`].
    pub fn allows_all(&self, rows: &[Vec<i64>]) -> bool {
        let allows = |(batch, row): (usize, &Vec<i64>)| {
            self.allows(batch, &Reply::Rows(vec![row[1..].to_vec()]))
        };
        rows.len() == self.0.borrow().len() && rows.iter().enumerate().all(allows)
    }

    fn allows(&self, batch: usize, reply: &Reply) -> bool {
        let whole_at = |version| Reply::Rows(vec![vec![BATCH_ROWS, version, version]]);
        self.0.borrow()[batch].clone().any(|version| *reply == whole_at(version))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_whole_and_at_one_known_version() {
        let allows =
            |row: [i64; 3]| Ballast(vec![3..=4].into()).allows(0, &Reply::Rows(vec![row.into()]));
        assert_eq!([[200, 3, 3], [200, 4, 4]].map(allows), [true; 2]);
        assert_eq!([[199, 3, 3], [200, 3, 4], [200, 2, 2], [200, 5, 5]].map(allows), [false; 4]);
    }
}
