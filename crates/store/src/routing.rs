//! Chooses the replica to ask, and how long to wait before asking another as well.
//!
//! Every replica gives the same answer, so these are only guesses about speed. The placement takes
//! over a second to call a worker down; a worker that has just been slow is avoided at once,
//! and one that is far slower than its peers for as long as it stays so.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use weir_cluster::{Placement, WorkerId};
use weir_net::{Hedging, Promptness, RetryBudget, Stopwatch};
use weir_types::ShardId;

use crate::Priority;

/// How long a worker that was slow or failed is asked last.
const SUSPICION: Duration = Duration::from_secs(1);

/// How long each question of a request may add to its time, before that counts as slow.
const TIME_PER_QUESTION: Duration = Duration::from_micros(50);

/// What this worker has learned of its peers.
#[derive(Default)]
pub struct Routing {
    suspected_until: BTreeMap<WorkerId, Instant>,
    promptness: Promptness<WorkerId>,
    hedging: [Option<Hedging>; Priority::COUNT],
    /// Among hundreds of peers many may be passed over at once, and each is due a probe many times a second.
    probes: RetryBudget,
    /// Rotates the choice among equally good replicas.
    choices: usize,
}

impl Routing {
    /// The best replica of `shard` that is not among `tried`. Joining the lookups that are `queued` for a worker
    /// saves a message, but work in bulk goes where there is least.
    pub fn choose(
        &mut self,
        placement: &Placement,
        me: Option<WorkerId>,
        (shard, tried): (ShardId, &[WorkerId]),
        (is_bulk, queued): (bool, impl Fn(WorkerId) -> usize),
    ) -> Option<WorkerId> {
        let now = Instant::now();
        self.suspected_until.retain(|_, until| *until > now);
        self.choices = self.choices.wrapping_add(1);
        let zone = |worker| &placement.workers[&worker].zone;
        let replicas = placement.replicas(shard);
        let rotated = replicas.iter().cycle().skip(self.choices % replicas.len().max(1));
        let untried = rotated.take(replicas.len()).filter(|r| !tried.contains(&r.worker));
        let best = untried.min_by_key(|replica| {
            let worker = replica.worker;
            (
                !(replica.serving && placement.is_up(worker)),
                self.suspected_until.contains_key(&worker) || self.promptness.shuns(&worker),
                if is_bulk { queued(worker) } else { 0 },
                Some(worker) != me,
                queued(worker) == 0,
                me.map(zone) != Some(zone(worker)),
            )
        });
        best.map(|replica| replica.worker)
    }

    /// A replica of `shard` that is being passed over, and is due to be probed.
    pub fn next_probe(&mut self, placement: &Placement, shard: ShardId) -> Option<WorkerId> {
        self.probes.earn(1);
        let due = placement.live_replicas(shard).find(|worker| self.promptness.is_due(worker));
        due.filter(|_| self.probes.spend())
    }

    pub fn hedging(&mut self, priority: Priority) -> &mut Hedging {
        self.hedging[priority as usize].get_or_insert_with(|| {
            Hedging::new(Duration::from_millis(match priority {
                Priority::Write | Priority::Miss => 15,
                Priority::Scan => 150,
                Priority::Backfill => 500,
            }))
        })
    }

    pub fn hedge_delay(&mut self, priority: Priority, questions: usize) -> Duration {
        self.hedging(priority).delay() + TIME_PER_QUESTION * questions as u32
    }

    /// Times a request to another worker, if it is of a kind that should be answered at once.
    pub fn time(&self, worker: WorkerId, priority: Priority) -> Option<Stopwatch<WorkerId>> {
        matches!(priority, Priority::Write | Priority::Miss).then(|| self.promptness.time(worker))
    }

    pub fn suspect(&mut self, worker: WorkerId) {
        self.suspected_until.insert(worker, Instant::now() + SUSPICION);
    }
}
