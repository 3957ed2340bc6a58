//! Chooses the replica to ask, and how long to wait before asking another as well.
//!
//! Every replica gives the same answer, so these are only guesses about speed. The placement takes
//! over a second to call a worker down; a worker that has just been slow is avoided at once,
//! and one that is far slower than its peers for as long as it stays so.
//!
//! A key is asked of its home, which has it in memory. A lookup with no key joins those that another replica is being sent.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::Instant;
use weir_cluster::{Placement, WorkerId};
use weir_net::{Address, Hedging, Promptness};
use weir_plan::Target;
use weir_types::ShardId;

use crate::Priority;

/// How long a worker that was slow or failed is asked last.
const SUSPICION: Duration = Duration::from_secs(1);

/// What this worker has learned of its peers.
#[derive(Default)]
pub struct Routing {
    pub promptness: Promptness<WorkerId>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    suspected_until: BTreeMap<WorkerId, Instant>,
    hedging: [Option<Hedging>; Priority::COUNT],
    /// Rotates the choice among equally good replicas.
    choices: usize,
}

/// Chooses replicas for some lookups of one call, with no lock.
pub struct Chooser<'a> {
    placement: &'a Placement,
    /// This worker, and its zone.
    me: Option<(WorkerId, &'a str)>,
    avoided: SmallVec<[WorkerId; 8]>,
    choices: usize,
}

impl Routing {
    /// For the worker at `address`.
    pub fn chooser<'a>(&self, placement: &'a Placement, address: &Address) -> Chooser<'a> {
        let me = placement.worker_at(address).map(|me| (me, &*placement.workers[&me].zone));
        let (mut avoided, state) =
            (self.promptness.shunned::<SmallVec<_>>(), &mut *self.state.lock());
        state.suspected_until.retain(|_, until| *until > Instant::now());
        avoided.extend(state.suspected_until.keys().copied());
        state.choices = state.choices.wrapping_add(1);
        Chooser { placement, me, avoided, choices: state.choices }
    }

    /// A replica of `shard` that is being passed over, and is due to be probed.
    pub fn next_probe(&self, chooser: &Chooser, shard: ShardId) -> Option<WorkerId> {
        chooser.avoided.first()?;
        let is_due =
            |it: &WorkerId| chooser.avoided.contains(it) && self.promptness.claim_probe(it);
        chooser.placement.live_replicas(shard).find(is_due)
    }

    /// For the requests that no link watches: those to its own store, and those for scans and backfills.
    pub fn hedging<T>(&self, priority: Priority, ask: impl FnOnce(&mut Hedging) -> T) -> T {
        ask(self.state.lock().hedging[priority as usize].get_or_insert_with(|| {
            Hedging::new(Duration::from_millis(match priority {
                Priority::Write | Priority::Miss => 15,
                Priority::Scan => 150,
                Priority::Backfill => 500,
            }))
        }))
    }

    pub fn suspect(&self, worker: WorkerId) {
        self.state.lock().suspected_until.insert(worker, Instant::now() + SUSPICION);
    }
}

impl Chooser<'_> {
    /// The best replica of `shard` for `target` that is not among `tried`. Work in bulk goes where least is `queued`.
    pub fn choose(
        &mut self,
        (shard, target): (ShardId, &Target),
        tried: &[WorkerId],
        (is_bulk, queued): (bool, impl Fn(WorkerId) -> usize),
    ) -> Option<WorkerId> {
        self.choices = self.choices.wrapping_add(1);
        let (replicas, key) = (self.placement.replicas(shard), target.key());
        let rotated = replicas.iter().cycle().skip(self.choices % replicas.len().max(1));
        let untried = rotated.take(replicas.len()).filter(|r| !tried.contains(&r.worker));
        let best = untried.min_by_key(|replica| {
            let (worker, member) = (replica.worker, &self.placement.workers[&replica.worker]);
            let is_new = key.is_none() && queued(worker) == 0;
            (
                !(replica.serving && member.up),
                self.avoided.contains(&worker),
                if is_bulk { queued(worker) } else { 0 },
                self.me.is_none_or(|(me, _)| me != worker),
                is_new,
                self.me.is_none_or(|(_, zone)| zone != member.zone),
                Reverse(key.map(|key| self.placement.claim((shard, key), worker))),
            )
        });
        best.map(|replica| replica.worker)
    }

    /// A worker that is up and not among `tried`, and that served `target` in an `earlier` placement. It keeps the
    /// positions from before the shard moved away, which the new replicas never had.
    pub fn former(
        &self,
        earlier: &Placement,
        target: &Target,
        tried: &[WorkerId],
    ) -> Option<WorkerId> {
        let replicas = earlier.replicas(target.shard(earlier.shard_count())).iter();
        let serving = replicas.filter(|replica| replica.serving).map(|replica| replica.worker);
        let untried = serving.filter(|it| self.placement.is_up(*it) && !tried.contains(it));
        untried.min_by_key(|worker| self.avoided.contains(worker))
    }
}

#[cfg(test)]
mod tests {
    use weir_cluster::{Adjustment, ClusterState, Command, Replica};
    use weir_types::{Key, Value};

    use super::*;

    fn placed(workers: u32, shards: &[[u32; 3]]) -> std::sync::Arc<Placement> {
        let mut state = ClusterState::default();
        state.apply_command(&Command::Init { id: 1, voters: vec![], workers });
        let join = |n| Adjustment::Join(format!("w{n}:1").into(), String::new());
        let replica = |n| Replica { worker: WorkerId(n), serving: true, leaving: false, since: 0 };
        let members = (0..workers).flat_map(|n| [join(n), Adjustment::Up(WorkerId(n))]);
        let shards = Adjustment::Place(shards.iter().map(|it| it.map(replica).into()).collect());
        let adjustments = members.chain([shards]).collect();
        state.apply_command(&Command::Adjust { base: 1, adjustments });
        state.placement
    }

    #[tokio::test(start_paused = true)]
    async fn a_key_goes_to_its_home_unless_that_is_failing() {
        let (placement, routing) = (placed(4, &[[0, 1, 2]]), Routing::default());
        let keys = Vec::from_iter((0..30).map(|n| Key::of([Value::Int(n)])));
        let choices = |asker: &str, busy: Option<u32>| {
            let mut chooser = routing.chooser(&placement, &asker.into());
            let queued = |worker: WorkerId| usize::from(Some(worker.0) == busy);
            let choose = |it| chooser.choose((ShardId(0), &it), &[], (false, queued)).unwrap().0;
            Vec::from_iter(keys.iter().cloned().map(Target::Key).map(choose))
        };
        let homes = Vec::from_iter(keys.iter().map(|key| placement.home(key).unwrap().0));
        assert_eq!(choices("w3:1", None), homes);
        assert_eq!(choices("w3:1", Some(1)), homes);
        assert_eq!(choices("w2:1", Some(1)), [2; 30]);

        let note =
            |fate| routing.promptness.note(WorkerId(0), Instant::now(), Duration::ZERO, fate);
        note(weir_net::Fate::Failed);
        assert!(homes.contains(&0) && !choices("w3:1", None).contains(&0));
        note(weir_net::Fate::Answered);
        assert_eq!(choices("w3:1", None), homes);
    }
}
