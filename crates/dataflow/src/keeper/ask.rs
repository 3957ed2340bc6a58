//! Gets a heavy key from its keepers, as it is at the asker's position, and makes a cell of it.
//!
//! If the first keeper has it, it is [recalled](super::medium). Otherwise the asker opens its hole first. So however long the
//! keeper takes, the asker has gathered the changes that lie between its own position and that of the head, and can undo them.
//!
//! Only at the first two keepers is a cell worth what computing it has cost. Any other copy saves no more than asking again,
//! so the operator of a key that is seldom read is followed by those two alone.

use std::sync::Arc;

use tokio::time::timeout;
use weir_cluster::WorkerId;
use weir_log::Step;
use weir_plan::{Prefix, Range};
use weir_planted::Bug;
use weir_types::{Position, Result};

use super::limits::{COPY_COST, POSITION_PATIENCE};
use super::messages::{Head, Purpose, Reply, Seek};
use crate::cells::Cells;
use crate::head::Version;
use crate::hole::Hole;
use crate::miss::Had;
use crate::upquery::Outcome;

impl Cells {
    /// The first rows of a heavy key at `step`, unless an expression fails for it. A cell that has fewer than
    /// `least_rows` is computed afresh.
    pub(crate) async fn fetch_heavy(
        self: &Arc<Self>,
        step: &Arc<Step>,
        range: &Range,
        least_rows: usize,
    ) -> Result<Had> {
        let (at, latest) = (step.position, self.stream.head().outline());
        let placement = &latest.state.placement;
        let keepers = self.keepers_of(range, step, placement);
        let is_keeper = keepers.iter().take(2).any(|&it| Some(it) == self.me(placement));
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
        let (_pin, hole) = (self.pin(at), self.open(range, step).await);
        let copied = match self.ask_keepers(range, step, least_rows, silent).await {
            Reply::Head(head) => {
                self.move_head(range, &head, at, hole.as_ref()).await.map(|it| (it, head))
            }
            Reply::Failed => return Ok(Had::Failed),
            Reply::Working | Reply::Absent => None,
        };
        let max_price = if is_keeper || copied.is_none() { u64::MAX } else { COPY_COST };
        let (prefix, head) = match copied {
            Some(copied) => copied,
            None => match self.compute_here(step, range).await? {
                Some(head) => (head.prefix.clone(), head),
                None => return Ok(Had::Failed),
            },
        };
        self.note_cost(range, head.cost, None);
        if let Some(hole) = hole.filter(|_| self.head_of(range, least_rows).is_none()) {
            // To be taken back and forth would shorten a head.
            match head.at <= at || head.prefix == prefix {
                true => hole.fill(prefix.clone(), at, head.cost.min(max_price)),
                false => hole.fill(head.prefix, head.at, head.cost.min(max_price)),
            };
        }
        Ok(Had::Cell(self.get(range, at).unwrap_or(Version {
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
    ) -> Reply {
        let at = step.position;
        loop {
            let head = self.stream.head().outline();
            let placement = &head.state.placement;
            let mut keepers = self.keepers_of(range, step, placement).into_iter();
            let Some(keeper) = keepers.find(|it| !tried.contains(it)) else { return Reply::Absent };
            let (purpose, asker) = (Purpose::Read, self.me(placement));
            let seek = Seek { range: range.clone(), at, least_rows, purpose, asker };
            match self.seek(keeper, placement, seek).await {
                Reply::Working => {
                    self.keeper.note(range, None, None);
                    self.shards.keep(at);
                }
                Reply::Absent => tried.push(keeper),
                reply => return reply,
            }
        }
    }

    /// The rows of `head` as they are at another position, if that can be told. The `hole` has been open since then.
    pub(super) async fn move_head(
        self: &Arc<Self>,
        range: &Range,
        head: &Head,
        to: Position,
        hole: Option<&Hole>,
    ) -> Option<Prefix> {
        if head.at == to || Bug::TakeHeadAsItComes.is_planted() {
            return Some(head.prefix.clone());
        }
        timeout(POSITION_PATIENCE, self.stream.wait_for(head.at)).await.ok()?;
        let carry = || Box::pin(self.carry((range, head.prefix.clone()), head.at, to));
        let Some(hole) = hole.filter(|_| to < head.at) else { return carry().await };
        let rewind = async || {
            timeout(POSITION_PATIENCE, hole.rewind(&head.prefix, head.at, to)).await.ok()?
        };
        // A group is carried with no lookup. And its own operator may be the asker, who then gathers nothing meanwhile.
        let moved = if hole.is_of_groups() { carry().await } else { rewind().await };
        match moved {
            Some(prefix) => Some(prefix),
            None if hole.is_of_groups() => rewind().await,
            None => carry().await,
        }
    }
}
