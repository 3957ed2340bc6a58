//! Gets a heavy key from its keepers, as it is at the asker's position, and makes a cell of it.
//!
//! The asker opens its hole first. So however long the keeper takes, the asker has gathered the changes that lie between
//! its own position and that of the head, and can undo them.

use std::sync::Arc;

use tokio::time::timeout;
use weir_log::Step;
use weir_plan::{Prefix, Range};
use weir_planted::Bug;
use weir_types::{Position, Result};

use super::limits::POSITION_PATIENCE;
use super::messages::{Head, Purpose, Reply, Seek};
use crate::cells::Cells;
use crate::head::Version;
use crate::hole::Hole;

impl Cells {
    /// The first rows of a heavy key at `step`, unless an expression fails for it. A cell that has fewer than
    /// `least_rows` is computed afresh.
    pub(crate) async fn fetch_heavy(
        self: &Arc<Self>,
        step: &Arc<Step>,
        range: &Range,
        least_rows: usize,
    ) -> Result<Option<Version>> {
        let at = step.position;
        let (_pin, hole) = (self.pin(at), self.open(range, step).await);
        let copied = match self.ask_keepers(range, step, least_rows).await {
            Reply::Head(head) => {
                self.move_head(range, &head, at, hole.as_ref()).await.map(|it| (it, head))
            }
            Reply::Failed => return Ok(None),
            Reply::Working | Reply::Absent => None,
        };
        let (prefix, head) = match copied {
            Some(copied) => copied,
            None => match self.compute_here(step, range).await? {
                Some(head) => (head.prefix.clone(), head),
                None => return Ok(None),
            },
        };
        self.keeper.note(range, head.cost > self.max_light_cost(), None);
        if let Some(hole) = hole.filter(|_| self.head_of(range, least_rows).is_none()) {
            // To be taken back and forth would shorten a head.
            match head.at <= at || head.prefix == prefix {
                true => hole.fill(prefix.clone(), at, head.cost),
                false => hole.fill(head.prefix, head.at, head.cost),
            };
        }
        Ok(self.get(range, at).or(Some(Version { prefix, since: at, dependency: None })))
    }

    /// Asks each keeper in turn, for as long as it is at work.
    async fn ask_keepers(
        self: &Arc<Self>,
        range: &Range,
        step: &Arc<Step>,
        least_rows: usize,
    ) -> Reply {
        let (at, mut tried) = (step.position, Vec::new());
        loop {
            let head = self.stream.head().outline();
            let placement = &head.state.placement;
            let mut keepers = self.keepers_of(range, step, placement).into_iter();
            let Some(keeper) = keepers.find(|it| !tried.contains(it)) else { return Reply::Absent };
            let (purpose, asker) = (Purpose::Read, self.me(placement));
            let seek = Seek { range: range.clone(), at, least_rows, purpose, asker };
            match self.seek(keeper, placement, seek).await {
                Reply::Working => {
                    self.keeper.note(range, true, None);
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
