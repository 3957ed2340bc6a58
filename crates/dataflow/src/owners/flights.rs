//! The *flights* of an owner: one for each heavy key that it lacks and is getting, whoever else asks.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::sleep;
use weir_types::{Budget, HashMap, IndexId, Lease, Memory};

use super::limits::{ASKER_PATIENCE, MAX_UNASKED_FLIGHTS};
use super::messages::Reply;
use super::turns::Turns;
use crate::cells::CellId;

pub struct Flights {
    pub budget: Budget,
    pub by_key: Mutex<HashMap<CellId, Arc<Flight>>>,
    /// Each length of key of each index has its own turns, so a cold ranking does not hold up the counts that it waits for.
    /// Nor do computations for one reader hold up those that all share.
    pub turns: Turns<KeyKind>,
    /// The places of those that nobody asks for any more.
    pub unasked: Semaphore,
}

/// An index, the number of columns in a key of it, and whom that is computed for.
pub type KeyKind = (IndexId, usize, Audience);

/// Whom a key is computed for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Audience {
    Cluster,
    OneReader,
}

pub struct Flight {
    /// How many rows it is for.
    pub rows: usize,
    /// Whether it has given up looking for a copy.
    pub is_computing: AtomicBool,
    /// Whether anybody has asked for it since that was last looked at.
    pub is_asked: AtomicBool,
    /// Is told each time that a reader asks for it.
    pub has_reader: Notify,
    pub outcome: watch::Sender<Option<Reply>>,
    _lease: Lease,
}

impl Flight {
    /// One for so many `rows`, which holds a `lease`.
    pub fn new(rows: usize, _lease: Lease) -> Flight {
        let (is_computing, is_asked, has_reader, outcome) = Default::default();
        Flight { rows, is_computing, is_asked, has_reader, outcome, _lease }
    }

    pub async fn outcome(&self) -> Reply {
        self.is_asked.store(true, Relaxed);
        let mut outcome = self.outcome.subscribe();
        let landed = outcome.wait_for(Option::is_some).await.expect("it has the sender");
        landed.clone().expect("it has landed")
    }

    /// Ends when nobody asks for it, and its view `is_dropped` or other such flights have all the `places`.
    pub async fn unwanted(&self, places: &Semaphore, is_dropped: impl Fn() -> bool) {
        let mut place = None;
        loop {
            sleep(ASKER_PATIENCE).await;
            if self.is_asked.swap(false, Relaxed) {
                place = None;
            } else if is_dropped() {
                return;
            } else if place.is_none() {
                let Ok(free) = places.try_acquire() else { return };
                place = Some(free);
            }
        }
    }
}

impl Flights {
    /// None yet. They may take so many `bytes` of a `pool`.
    pub fn within(pool: &Memory, bytes: usize) -> Flights {
        let (by_key, turns) = Default::default();
        let unasked = Semaphore::new(MAX_UNASKED_FLIGHTS);
        Flights { budget: pool.assured_budget(bytes, bytes / 8), by_key, turns, unasked }
    }

    /// The flight for a key, if that has given up looking for a copy.
    pub fn computing(&self, id: &CellId) -> Option<Arc<Flight>> {
        self.by_key.lock().get(id).filter(|flight| flight.is_computing.load(Relaxed)).cloned()
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_few_flights_go_on_without_askers() {
    use futures::future::join_all;
    use tokio::time::timeout;

    use super::limits::POLL;

    let (budget, places) = (Budget::new(0), Semaphore::new(1));
    let [asked, first, second] = [(); 3].map(|()| Flight::new(0, budget.lease()));
    let is_given_up = async |it: &Flight| {
        timeout(10 * ASKER_PATIENCE, it.unwanted(&places, || false)).await.is_ok()
    };
    let ask = async { while timeout(POLL, asked.outcome()).await.is_err() {} };
    tokio::select! {
        given_up = join_all([&asked, &first, &second].map(is_given_up)) => assert_eq!(given_up, [false, false, true]),
        () = ask => unreachable!("it never lands"),
    }
}
