//! Gets a heavy key from its keepers, as it is at the asker's position, and makes a cell of it.
//!
//! If the first keeper has it, it is [recalled](super::medium). Otherwise the asker opens its hole first. So however long the
//! keeper takes, the asker has gathered the changes that lie between its own position and that of the head, and can undo them.
//! The readers of one key at one worker share those [changes](crate::backlog), and take turns to ask, so one reply serves them all.
//!
//! Only at the first two keepers is a cell worth what computing it has cost. Any other copy saves no more than asking again,
//! so the operator of a key that is seldom read is followed by those two alone.

use std::sync::Arc;

use futures::future::join;
use tokio::sync::Mutex;
use weir_cluster::WorkerId;
use weir_log::Step;
use weir_plan::Range;
use weir_types::{Position, Result};

use super::flight::Audience;
use super::limits::FILL_BRIDGE_ALLOWANCE;
use super::messages::{Head, Purpose, Reply, Seek};
use crate::asker::{Asker, Had};
use crate::cells::Version;
use crate::fill::Filler;
use crate::flows::{Effort, Replayer};
use crate::limits::COPY_COST;
use crate::upquery::Outcome;

/// The last head that a keeper has sent for one key, with the rows that were wanted and the fewest that would have done.
#[derive(Default)]
pub struct SharedReply(Mutex<Option<((usize, usize), Head)>>);

impl SharedReply {
    /// That head, if it will do for a reader `at` a position, and otherwise what `ask` gets.
    async fn get_or_ask(
        &self,
        rows: (usize, usize),
        at: Position,
        ask: impl Future<Output = Reply>,
    ) -> Reply {
        let mut last = self.0.lock().await;
        if let Some(((wanted, least), head)) = &*last
            && (*wanted >= rows.0 && *least >= rows.1 && head.at >= at)
        {
            return Reply::Head(head.clone());
        }
        let reply = ask.await;
        if let Reply::Head(head) = &reply {
            *last = Some((rows, head.clone()));
        }
        reply
    }
}

impl Filler {
    /// The first rows of a heavy key at `step`, unless an expression fails for it. A cell that has fewer than
    /// `least_rows` is computed afresh.
    pub(crate) async fn fetch_heavy(
        self: &Arc<Self>,
        step: &Arc<Step>,
        range: &Range,
        least_rows: usize,
        asker: Asker<'_>,
    ) -> Result<Had> {
        let (at, latest) = (step.position, self.stream.head().outline());
        let placement = &latest.state.placement;
        let keepers = self.keepers_of(range, step, placement);
        let is_keeper = keepers.iter().take(2).any(|&it| Some(it) == self.peers.me(placement));
        let mut silent = Vec::new();
        if let Some(&keeper) =
            keepers.first().filter(|_| !is_keeper && least_rows <= range.rows / 2 + 1)
        {
            match self.recall_heavy((keeper, placement), at, range).await {
                Some(Outcome::Done { value, cost }) => {
                    self.keeper.recalled.inc();
                    self.note_cost(range, cost, None);
                    return Ok(Had::Upquery(value, cost.min(COPY_COST)));
                }
                Some(Outcome::Heavy | Outcome::Failed) => {}
                None => silent.push(keeper),
            }
        }
        let (_pin, mut hole) = (self.cells.pin(at), self.admission.open_ahead(range));
        let ask = Box::pin(self.ask_keepers(range, step, least_rows, silent, asker));
        let reply = match &hole {
            Some(hole) => {
                let effort = match asker {
                    Asker::Fill => Effort { cost: FILL_BRIDGE_ALLOWANCE, may_look_up: true },
                    _ => Effort::for_heavy_key(self.keeper.known(range).cost),
                };
                let replayer = Replayer::new(self);
                let bridge = replayer.replay_into(hole, at, effort);
                let reply = hole.backlog().reply.get_or_ask((range.rows, least_rows), at, ask);
                self.shards.keep_during(at, join(Box::pin(bridge), reply)).await.1
            }
            None => self.shards.keep_during(at, ask).await,
        };
        let head = match reply {
            Reply::Head(head) => Some(head),
            Reply::Failed => return Ok(Had::Failed),
            Reply::Working | Reply::Absent => None,
        };
        let moved = match &head {
            Some(head) => Box::pin(self.move_head(range, head, at, hole.as_ref(), asker)).await,
            None => None,
        };
        let mut keep = |head: Head, max_price: u64| {
            self.note_cost(range, head.cost, None);
            let hole = hole.take_if(|hole| hole.start() <= head.at);
            if let Some(hole) = hole.filter(|_| self.head_of(range, least_rows).is_none()) {
                hole.fill(&self.cells, head.prefix, head.at, head.cost.min(max_price));
            }
        };
        let has_come = head.is_some();
        if let Some(head) = head {
            let max_price = if is_keeper { u64::MAX } else { COPY_COST };
            // To be taken back and forth would shorten a head.
            if let Some(prefix) = moved.clone().filter(|it| head.at <= at || head.prefix == *it) {
                keep(Head { prefix, at, cost: head.cost }, max_price);
            }
            // Even if it is of no use to this reader, later ones find it.
            keep(head, max_price);
        }
        let prefix = match moved {
            Some(prefix) => prefix,
            None if has_come && matches!(asker, Asker::Fill) => {
                return Err(Asker::too_early());
            }
            None => {
                let _turn = self
                    .shards
                    .keep_during(at, self.turn_to_compute(range, Audience::OneReader))
                    .await;
                let Some(head) = self.compute_here(step, range).await? else {
                    return Ok(Had::Failed);
                };
                keep(head.clone(), u64::MAX);
                head.prefix
            }
        };
        Ok(Had::Cell(self.cells.get(range, at).unwrap_or(Version {
            prefix,
            since: at,
            dependency: None,
        })))
    }

    /// Asks each keeper in turn that has not been `tried`, for as long as it is at work.
    async fn ask_keepers(
        self: &Arc<Self>,
        range: &Range,
        step: &Arc<Step>,
        least_rows: usize,
        mut tried: Vec<WorkerId>,
        asker: Asker<'_>,
    ) -> Reply {
        let at = step.position;
        loop {
            let head = self.stream.head().outline();
            let placement = &head.state.placement;
            // Fills come in crowds, so if no keeper answers they still share one flight, here.
            let last_resort = self.peers.me(placement).filter(|_| matches!(asker, Asker::Fill));
            let mut keepers =
                self.keepers_of(range, step, placement).into_iter().chain(last_resort);
            let Some(keeper) = keepers.find(|it| !tried.contains(it)) else { return Reply::Absent };
            let (purpose, asker) = (Purpose::Read, self.peers.me(placement));
            let seek = Seek { range: range.clone(), at, least_rows, purpose, asker };
            match self.seek(keeper, placement, seek).await {
                Reply::Working => self.keeper.note(range, None, None),
                Reply::Absent => tried.push(keeper),
                reply => return reply,
            }
        }
    }
}
