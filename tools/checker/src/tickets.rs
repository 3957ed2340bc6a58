//! Tickets beside the rounds, for what the model leaves out: a sequence, a foreign key and `COPY`.
//!
//! Clerks issue batches of numbered tickets for the open queue, while it is replaced by another and
//! deleted with its tickets. No number may be given twice, no batch be split or lost, and no ticket
//! outlive its queue.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::client::Run;
use crate::connection::{Connect, Connection, Failure, Outcome};
use crate::model::{Reply, Rows};
use crate::report::Kind;

const BATCH_ROWS: usize = 3;
/// A ticket without a queue has the queue 0.
const LISTING: &str = "SELECT t.number, t.batch, coalesce(q.id, 0) AS queue \
                       FROM tickets t LEFT JOIN queues q ON q.id = t.queue";

/// A statement that gave no rows, and what it gave instead.
type Mishap = (String, Outcome);

fn rows_of(statement: &str, outcome: Outcome) -> Result<Rows, Mishap> {
    match outcome {
        Ok(Reply::Rows(rows)) => Ok(rows),
        other => Err((statement.to_owned(), other)),
    }
}

async fn send(connection: &Connection, statement: &str) -> Result<Rows, Mishap> {
    rows_of(statement, connection.command(statement).await)
}

#[derive(Default)]
pub struct Tickets {
    /// The last number given to a batch or a queue.
    last: Cell<i64>,
    /// The newest queue that is known to have been made. Older ones may be deleted at any time.
    open: Cell<Option<i64>>,
    /// The batch of each ticket ever seen.
    batches: RefCell<BTreeMap<i64, i64>>,
}

/// Judges the numbers of a `batch` that was sent after the `highest` had been seen.
fn judge_order(rows: &Rows, batch: i64, highest: Option<i64>) -> Result<(), &'static str> {
    match rows.iter().any(|row| row[1] == batch && Some(row[0]) < highest) {
        true => Err("a number is lower than one that was given before it"),
        false => Ok(()),
    }
}

impl Tickets {
    /// The statements that create them. Each may be run again.
    pub fn schema() -> [String; 3] {
        [
            "CREATE TABLE IF NOT EXISTS queues (id bigint PRIMARY KEY)".to_owned(),
            "CREATE TABLE IF NOT EXISTS tickets (number bigserial PRIMARY KEY, batch bigint, \
             queue bigint NOT NULL REFERENCES queues ON DELETE CASCADE)"
                .to_owned(),
            format!("CREATE MATERIALIZED VIEW IF NOT EXISTS listing AS {LISTING}"),
        ]
    }

    /// Issues a batch or replaces the queue. Several clerks may do so at once.
    pub async fn serve<C: Connect>(&self, run: &Run<C>, timeout: Duration) {
        let Some(connection) = run.connect(None, timeout).await else { return };
        let outcome = match self.open.get().filter(|_| run.fork_rng().random_ratio(2, 3)) {
            Some(queue) => self.issue(run, &connection, queue).await,
            None => self.replace_queue(&connection).await,
        };
        if let Err((statement, outcome)) = outcome
            && !matches!(outcome, Err(Failure::Unknown | Failure::Refused(_)))
        {
            run.violated(Kind::UnexpectedError, format!("{outcome:?} for {statement}"));
        }
    }

    fn next(&self) -> i64 {
        self.last.update(|last| last + 1);
        self.last.get()
    }

    async fn replace_queue(&self, connection: &Connection) -> Result<(), Mishap> {
        let queue = self.next();
        if send(connection, &format!("INSERT INTO queues VALUES ({queue})")).await? == [[1]] {
            self.open.update(|open| open.max(Some(queue)));
            send(connection, &format!("DELETE FROM queues WHERE id < {queue}")).await?;
        }
        Ok(())
    }

    async fn issue<C: Connect>(
        &self,
        run: &Run<C>,
        connection: &Connection,
        queue: i64,
    ) -> Result<(), Mishap> {
        let (mut rng, batch) = (run.fork_rng(), self.next());
        let is_open = || self.open.get() == Some(queue);
        let highest = self.batches.borrow().keys().next_back().copied();
        let issued = if rng.random() {
            if rng.random_ratio(1, 3) {
                send(connection, "SET weir.copy = 'staged'").await?;
            }
            let copy = "COPY tickets (batch, queue) FROM STDIN";
            let lines = format!("{batch}\t{queue}\n").repeat(BATCH_ROWS);
            rows_of(copy, connection.copy(copy, lines).await)
        } else {
            let rows = vec![format!("({batch}, {queue})"); BATCH_ROWS].join(", ");
            send(connection, &format!("INSERT INTO tickets (batch, queue) VALUES {rows}")).await
        };
        match issued {
            Err((_, Err(Failure::Other(error)))) if error.starts_with("23503") && !is_open() => {
                return Ok(());
            }
            issued => issued?,
        };
        send(connection, "SET weir.consistency = 'strict'").await?;
        let select = *["SELECT * FROM listing", LISTING].choose(&mut rng).expect("there are two");
        let rows = send(connection, select).await?;
        let judgement = self.judge(&rows, is_open().then_some(batch));
        if let Err(fault) = judgement.and(judge_order(&rows, batch, highest)) {
            run.violated(Kind::WrongAnswer, format!("{fault}: {rows:?} for {select}"));
        }
        Ok(())
    }

    /// Judges an answer to [`LISTING`], which must have the batch that is `due`.
    fn judge(&self, rows: &Rows, due: Option<i64>) -> Result<(), &'static str> {
        let mut batches = self.batches.borrow_mut();
        let sizes = rows.iter().counts_by(|row| row[1]);
        if rows.iter().any(|row| *batches.entry(row[0]).or_insert(row[1]) != row[1]) {
            Err("a number was given twice")
        } else if rows.iter().any(|row| row[2] == 0) {
            Err("a ticket has outlived its queue")
        } else if sizes.values().any(|size| *size != BATCH_ROWS) {
            Err("a batch is not there exactly once")
        } else if due.is_some_and(|batch| !sizes.contains_key(&batch)) {
            Err("a batch was lost")
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_whole_and_has_a_queue_and_numbers_of_its_own() {
        let tickets = Tickets::default();
        let passes = |numbers: &[i64], batch, queue, due| {
            let rows = numbers.iter().map(|number| vec![*number, batch, queue]).collect();
            tickets.judge(&rows, due).is_ok()
        };
        assert!(passes(&[1, 2, 3], 7, 1, Some(7)) && passes(&[], 7, 1, None));
        assert!(!passes(&[], 7, 1, Some(7)));
        assert!(!passes(&[1, 2], 7, 1, None));
        assert!(!passes(&[1, 2, 3], 7, 0, None));
        assert!(!passes(&[3, 4, 5], 8, 1, None));
    }

    #[test]
    fn a_batch_may_not_have_a_number_below_one_that_was_seen_before_it() {
        let rows = vec![vec![3, 1, 1], vec![5, 2, 1], vec![7, 1, 1]];
        let passes = [None, Some(3), Some(7)].map(|highest| judge_order(&rows, 2, highest).is_ok());
        assert_eq!(passes, [true, true, false]);
    }
}
