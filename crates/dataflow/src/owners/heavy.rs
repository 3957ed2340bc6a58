//! Gets a heavy key from its owners, as it is at the asker's position, and makes a cell of it.
//!
//! Usually an owner has it at [exactly](super::exact) that position. Otherwise the asker opens its hole first. So however long the
//! owner takes, the asker has gathered the changes that lie between its own position and that of the head, and can undo them.
//! A fill that is further back than that begins again, and one that is ahead of both owners waits for them.
//! The readers of one key at one worker share those changes, and take turns to ask, so one reply serves them all.
//!
//! Where gathering those changes has cost more than the keys do, each reader computes its own for a while, and none is followed.
//!
//! A flow [pays](crate::funds) for all of this. It first asks only for what the owners have, and does without a key that it cannot afford.
//!
//! Only at its owners is a cell worth what computing it has cost. Any other copy saves no more than asking again,
//! so a key that is seldom read is followed by those two alone.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, join, ready};
use tokio::time::{Instant, timeout};
use weir_cluster::{Placement, WorkerId};
use weir_log::Step;
use weir_plan::Range;
use weir_types::{Position, Result};

use super::Owners;
use super::flights::Audience;
use super::limits::{LAG_PATIENCE, OWNERS, POLL};
use super::messages::{Head, Purpose, Reply, Seek};
use super::moving::move_head;
use super::owner::Computes;
use crate::asker::{Asker, Had};
use crate::cells::{Fetch, Hole, Version};
use crate::flows::{Effort, Replayer};
use crate::funds::{Bill, HeavyWork};
use crate::limits::HEAVY_COPY_COST;

/// What the owners are asked for: `least_rows` of a `range`, from `at` on.
struct Wanted<'a> {
    range: &'a Range,
    least_rows: usize,
    at: Position,
    purpose: Purpose,
}

impl Owners {
    /// The first rows of a heavy key at `step`, unless an expression fails for it. A cell that has fewer than
    /// `least_rows` is computed afresh.
    pub async fn fetch_heavy(
        &self,
        filler: &Arc<impl Computes>,
        step: &Arc<Step>,
        range: &Range,
        least_rows: usize,
        asker: Asker<'_>,
    ) -> Result<Had> {
        let bill = asker.bill_for(range);
        if bill.as_ref().is_some_and(Bill::is_exhausted) {
            return Ok(Had::Forgone);
        }
        let (at, latest) = (step.position, self.peers.stream.head().outline());
        let placement = &latest.state.placement;
        let (is_owner, mut silent) = (self.directory.is_owner(range, step, placement), Vec::new());
        let is_asked_exactly = !is_owner && least_rows <= range.rows / 2 + 1;
        if let Some(owners) = self.usual_owners(range, step, placement).filter(|_| is_asked_exactly)
        {
            let reply = self.exact.ask(owners, &latest.state, at, range).await;
            silent.extend(reply.is_none().then_some(owners.0));
            if let Some(Reply::Head(head) | Reply::Computed(head)) = reply {
                return Ok(self.copy_of(range, head));
            }
        }
        if bill.as_ref().is_some_and(|bill| bill.left() == 0) {
            return Ok(Had::Forgone);
        } else if self.admission.backs_off_heavy(range, self.directory.known_cost(range)) {
            let computed = self.compute_if_paid_for(filler, step, range, bill.as_ref()).await;
            let Some(computed) = computed else { return Ok(Had::Forgone) };
            let Some(Head { prefix, cost, .. }) = computed? else { return Ok(Had::Failed) };
            return Ok(Had::Cell(Version { prefix, since: at, dependency: None }, cost));
        }
        let max_price = if is_owner { u64::MAX } else { HEAVY_COPY_COST };
        let wanted = Wanted { range, least_rows, at, purpose: Purpose::Read };
        self.fetch_through_hole(filler, step, (wanted, max_price), silent, (asker, bill)).await
    }

    /// The same, from any position at which the owners that are not `silent` have it. Its cell is worth at most `max_price`.
    async fn fetch_through_hole(
        &self,
        filler: &Arc<impl Computes>,
        step: &Arc<Step>,
        (Wanted { range, least_rows, at, .. }, max_price): (Wanted<'_>, u64),
        silent: Vec<WorkerId>,
        (asker, bill): (Asker<'_>, Option<Bill<'_>>),
    ) -> Result<Had> {
        let known_cost = || self.directory.known_cost(range);
        let replayer = Replayer::new(filler).billed_to(bill.as_ref());
        let (_pin, hole) = (self.cells.pin(at), self.admission.open_ahead(range));
        let mut hole = hole.map(|hole| hole.worth(known_cost()));
        // A head from before the hole could not be kept without its changes being replayed.
        let from = hole.as_ref().filter(|_| asker.can_move()).map_or(at, |it| at.max(it.start()));
        let ask = |purpose| {
            let wanted = Wanted { range, least_rows, at: from, purpose };
            let ask = self.ask_owners(filler, wanted, step, silent.clone(), Some(asker)).boxed();
            shared_or_asked(hole.as_ref(), (range.rows, least_rows), at, ask).boxed()
        };
        let ask = held_or_paid_for(bill.as_ref(), known_cost(), ask).boxed();
        let effort = match asker {
            Asker::Fill => Effort::WITHOUT_FLOW,
            _ => Effort::for_heavy_key(known_cost()),
        };
        let bridge = hole.as_ref().map(|hole| Box::pin(replayer.replay_into(hole, at, effort)));
        let (_, reply) = self.shards.keep_during(at, join(OptionFuture::from(bridge), ask)).await;
        let Some(reply) = reply else { return Ok(Had::Forgone) };
        let (head, cost) = match reply {
            Reply::Head(head) => (Some(head), HEAVY_COPY_COST),
            Reply::Computed(head @ Head { cost, .. }) => (Some(head), cost),
            Reply::Failed => return Ok(Had::Failed),
            _ => (None, 0),
        };
        let (shards, open) = (&self.shards, hole.as_ref());
        let moving = |head| Box::pin(move_head(&replayer, shards, range, head, at, open, asker));
        let moved = OptionFuture::from(head.as_ref().map(moving)).await.flatten();
        if let Some(hole) =
            open.filter(|_| moved.is_some() && head.as_ref().is_some_and(|it| it.at != at))
        {
            self.admission.note_holes(hole.id.shape(), None);
        }
        let mut keep = |head: Head, max_price: u64| {
            self.directory.note_cost(range, head.cost);
            let hole = hole.take_if(|hole| hole.start() <= head.at);
            if let Some(hole) = hole.filter(|_| self.owner.head_of(range, least_rows).is_none()) {
                hole.fill(&self.cells, head.prefix, head.at, head.cost.min(max_price));
            }
        };
        let has_come = head.is_some();
        if let Some(head) = head {
            // To be taken back and forth would shorten a head.
            if let Some(prefix) = moved.clone().filter(|it| head.at <= at || head.prefix == *it) {
                keep(Head { prefix, at, cost: head.cost }, max_price);
            }
            // Even if it is of no use to this reader, later ones find it.
            keep(head, max_price);
        }
        let (prefix, cost) = match moved {
            Some(prefix) => (prefix, cost),
            None if has_come && asker.can_move() => return Err(Asker::too_early()),
            None => {
                let computed = self.compute_if_paid_for(filler, step, range, bill.as_ref()).await;
                let Some(computed) = computed else { return Ok(Had::Forgone) };
                let Some(head) = computed? else { return Ok(Had::Failed) };
                keep(head.clone(), u64::MAX);
                (head.prefix, head.cost)
            }
        };
        let cost = cost.max(bill.as_ref().map_or(0, |bill| bill.total()));
        let version = self.cells.get(range, at);
        Ok(Had::Cell(version.unwrap_or(Version { prefix, since: at, dependency: None }), cost))
    }

    /// The `head` that an owner has given at exactly the position, with what keeping it would save.
    fn copy_of(&self, range: &Range, head: Head) -> Had {
        self.directory.note_cost(range, head.cost);
        let cost = head.cost.min(HEAVY_COPY_COST);
        self.admission.note_fetched(range, cost);
        Had::Upquery(head.prefix, cost)
    }

    /// [Computes](Self::compute_for_reader) a key, unless a flow's `bill` cannot take that.
    fn compute_if_paid_for<'a>(
        &'a self,
        filler: &'a Arc<impl Computes>,
        step: &'a Arc<Step>,
        range: &'a Range,
        bill: Option<&'a Bill>,
    ) -> BoxFuture<'a, Option<Result<Option<Head>>>> {
        let compute = self.compute_for_reader(filler, step, range).boxed();
        let Some(bill) = bill else { return compute.map(Some).boxed() };
        let cost_of = |it: &Result<Option<Head>>| Some(it.as_ref().ok()?.as_ref()?.cost);
        let turn =
            bill.in_turn((HeavyWork::Key, self.directory.known_cost(range)), compute, cost_of);
        self.shards.keep_during(step.position, turn).boxed()
    }

    /// Computes a key at `step`, since no owner's head could be taken there.
    async fn compute_for_reader(
        &self,
        filler: &Arc<impl Computes>,
        step: &Arc<Step>,
        range: &Range,
    ) -> Result<Option<Head>> {
        let (index, key) = (range.index.0, range.key.digest().0);
        tracing::debug!(index, key, "a heavy key is computed for one reader");
        let (owner, kind) = (&self.owner, self.owner.kind_of(range, Audience::OneReader));
        let compute = || owner.compute_here(filler, step, range);
        let compute = owner.flights.turns.run(kind, || ready(()), compute);
        let mut compute = Box::pin(self.shards.keep_during(step.position, compute));
        loop {
            filler.hurry(step, range);
            if let Ok(head) = timeout(POLL, &mut compute).await {
                return head;
            }
        }
    }

    /// Returns once an owner has a heavy key, or none will.
    pub async fn make_ready(&self, filler: &Arc<impl Computes>, range: &Range) {
        let step = self.peers.stream.head().outline();
        if self.directory.can_own(range, &step) {
            let (least_rows, at) = (range.rows / 2 + 1, step.position);
            let wanted = Wanted { range, least_rows, at, purpose: Purpose::Read };
            self.ask_owners(filler, wanted, &step, Vec::new(), None).await;
        }
    }

    /// The owner that this worker asks first, and the other if that is known to have the key too. Half the workers then
    /// begin with the second.
    fn usual_owners(
        &self,
        range: &Range,
        step: &Step,
        placement: &Placement,
    ) -> Option<(WorkerId, Option<WorkerId>)> {
        let (mut owners, me) =
            (self.directory.owners_of(range, step, placement), self.peers.me(placement)?);
        let has_all = self.cells.tuning.is_worth_two_owners(self.directory.known_cost(range));
        owners.truncate(if has_all { OWNERS } else { 1 });
        let first = (me.0 as usize).checked_rem(owners.len())?;
        owners.rotate_left(first);
        Some((owners[0], owners.get(1).copied()))
    }

    /// Asks each owner in turn that has not been `tried`, for as long as it is at work.
    /// The head is of an earlier position only if the owners are behind. With no `asker`, nobody waits for it.
    async fn ask_owners(
        &self,
        filler: &Arc<impl Computes>,
        Wanted { range, least_rows, at, purpose }: Wanted<'_>,
        step: &Arc<Step>,
        mut tried: Vec<WorkerId>,
        asker: Option<Asker<'_>>,
    ) -> Reply {
        let can_move = asker.is_some_and(Asker::can_move);
        // The head of an owner that is behind, that owner, and until when a better one is waited for.
        let mut early = None::<(Head, WorkerId, Instant)>;
        loop {
            let head = self.peers.stream.head().outline();
            let placement = &head.state.placement;
            let me = self.peers.me(placement);
            let mut owners = self.directory.owners_of(range, step, placement);
            match &early {
                // Any other would have to copy the key from those, and so could only compute it.
                Some((_, behind, _)) => {
                    owners.truncate(OWNERS);
                    owners.sort_by_key(|it| it == behind);
                }
                // Fills come in crowds, so if no owner answers they still share one flight, here.
                None => owners.extend(me.filter(|_| can_move)),
            }
            let Some(owner) = owners.into_iter().find(|it| !tried.contains(it)) else {
                return early.map_or(Reply::Absent, |(head, ..)| Reply::Head(head));
            };
            let asker = asker.and(me);
            let seek = Seek { range: range.clone(), at, least_rows, purpose, asker, read_at: None };
            match self.owner.seek(filler, owner, &head.state, seek).await {
                Reply::Working => self.directory.note_heavy(range),
                Reply::Absent => tried.push(owner),
                Reply::Head(head) if head.at < at && can_move => {
                    let deadline = early.map_or(Instant::now() + LAG_PATIENCE, |it| it.2);
                    if Instant::now() >= deadline {
                        return Reply::Head(head);
                    }
                    early = Some((head, owner, deadline));
                }
                reply => return reply,
            }
        }
    }
}

/// What an owner has already, or else what it computes, unless a flow cannot pay for that.
async fn held_or_paid_for<'a>(
    bill: Option<&Bill<'_>>,
    known_cost: u64,
    ask: impl Fn(Purpose) -> BoxFuture<'a, Reply>,
) -> Option<Reply> {
    let computed = ask(Purpose::Read);
    let Some(bill) = bill else { return Some(computed.await) };
    let cost_of = |reply: &Reply| match reply {
        Reply::Absent => Some(0),
        reply => reply.head().map(|head| head.cost),
    };
    match ask(Purpose::Copy).await {
        Reply::Absent => bill.in_turn((HeavyWork::Key, known_cost), computed, cost_of).await,
        reply => Some(reply),
    }
}

/// The head that was last fetched for the holes of a key, if it has these `rows` and will do for a reader `at` a position.
/// Otherwise what `ask` gets. The rows are those that are wanted, and the fewest that would do.
async fn shared_or_asked(
    hole: Option<&Hole>,
    rows: (usize, usize),
    at: Position,
    ask: impl Future<Output = Reply>,
) -> Reply {
    let Some(hole) = hole else { return ask.await };
    let mut last = hole.backlog.last_fetch.lock().await;
    if let Some(Fetch { rows: (wanted, least), prefix, at: fetched_at, cost }) = &*last
        && (*wanted >= rows.0 && *least >= rows.1 && *fetched_at >= at)
    {
        return Reply::Head(Head { prefix: prefix.clone(), at: *fetched_at, cost: *cost });
    }
    let reply = ask.await;
    if let Some(Head { prefix, at, cost }) = reply.head() {
        *last = Some(Fetch { rows, prefix: prefix.clone(), at: *at, cost: *cost });
    }
    reply
}
