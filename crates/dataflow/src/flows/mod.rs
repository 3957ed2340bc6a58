//! Runs the operators over entries of the stream.
//!
//! A flow is the follower's, or [replays](replay) the changes to one key, or takes a write that is not committed yet through the
//! operators, to [amend] a head for its transaction. A [run] drives each kind. The operators read only a
//! [demand], and get the rest through [lookups].

mod amend;
mod asking;
mod demand;
mod lookups;
mod payers;
mod replay;
mod run;
mod upcoming;

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use prometheus_client::metrics::counter::Counter;
use weir_log::{Step, Stream};
use weir_net::Host;
use weir_types::{Budget, Memory, Position};

pub use self::amend::{CaughtUp, amend_head, catch_up};
use self::asking::Asking;
use self::demand::Demand;
pub use self::demand::Mode;
pub use self::lookups::{Answer, Kind, LookupLimits, Lookups};
pub use self::replay::{Effort, Replayer};
pub use self::run::Run;
use self::upcoming::Upcoming;
use crate::at_hand::AtHand;
use crate::cells::{Basis, Cells, Following};
use crate::far::FarKeys;
use crate::keys::Tested;
use crate::limits::{
    CACHE_BYTES_PER_LINK_CHANGE, CHURNED_LINK_CHANGES, FLOW_SHARE, FOLLOWED_FLOWS,
    LEAST_FLOW_BYTES, LEAST_LINK_CHANGES, MAX_FLOW_BYTES, MAX_LINK_CHANGES,
};
use crate::operators::Flow;
use crate::tasks::Patience;

/// What all the flows of one worker share.
pub struct Flows {
    pub cells: Arc<Cells>,
    at_hand: Arc<AtHand>,
    pub stream: Stream,
    pub upcoming: Upcoming,
    pub far: RwLock<FarKeys>,
    asking: Asking,
    tested: RwLock<Tested>,
    /// How long their lookups take, when they take any time.
    pub lookup_patience: Mutex<Patience>,
    /// The most that one flow may hold.
    pub max_bytes: usize,
    /// For the follower's flows.
    following_budget: Budget,
    /// For all other flows.
    private_budget: Budget,
    pub metrics: Metrics,
}

pub struct Metrics {
    private_cost: Counter,
    lookups: Counter,
    unknown_paths: Counter,
    pub hints: Counter,
    pub hint_lookups: Counter,
    pub late_hints: Counter,
}

impl Flows {
    /// For the rows `at_hand`, whose cache has so many `bytes`. The flows take their memory from `pool`.
    pub fn new(
        host: &Host,
        at_hand: Arc<AtHand>,
        stream: Stream,
        bytes: usize,
        pool: &Memory,
    ) -> Flows {
        let max_bytes = Flows::max_bytes_for(bytes);
        let metrics = Metrics {
            private_cost: host.metric(
                "operator_private_cost",
                "What moving single keys to other positions has cost, in rows",
            ),
            lookups: host
                .metric("operator_lookups", "What operators needed for either, and no cell had"),
            unknown_paths: host.metric(
                "far_keys_unknown",
                "Times that a change had to be worked out, since its far keys were unknown",
            ),
            hints: host
                .metric("hints", "Hops to far keys that this worker's writes have carried to all"),
            hint_lookups: host.metric("hint_lookups", "What it needed for those, and no cell had"),
            late_hints: host
                .metric("hints_late", "Writes that went without waiting for all their hints"),
        };
        let recent = match at_hand.cells.tuning.is_churned {
            true => CHURNED_LINK_CHANGES,
            false => {
                (bytes / CACHE_BYTES_PER_LINK_CHANGE).clamp(LEAST_LINK_CHANGES, MAX_LINK_CHANGES)
            }
        };
        Flows {
            cells: at_hand.cells.clone(),
            at_hand,
            upcoming: Upcoming::new(stream.clone()),
            stream,
            far: RwLock::new(FarKeys::new(recent)),
            asking: Asking::default(),
            tested: RwLock::new(Tested::new(bytes)),
            lookup_patience: Mutex::default(),
            max_bytes,
            following_budget: pool.assured_budget(FOLLOWED_FLOWS * max_bytes, max_bytes),
            private_budget: pool.assured_budget(max_bytes, LEAST_FLOW_BYTES),
            metrics,
        }
    }

    /// The most that one flow may hold, beside a cache of so many `bytes`.
    pub fn max_bytes_for(bytes: usize) -> usize {
        (bytes / FLOW_SHARE).clamp(LEAST_FLOW_BYTES, MAX_FLOW_BYTES)
    }

    /// What the operators of a flow in this `mode` may read.
    #[inline]
    pub fn demand<'a>(&'a self, mode: &'a Mode) -> Demand<'a> {
        Demand {
            cells: &self.cells,
            at_hand: &self.at_hand,
            far: &self.far,
            upcoming: &self.upcoming,
            mode,
        }
    }

    fn budget(&self, mode: &Mode) -> &Budget {
        if mode.is_shared() { &self.following_budget } else { &self.private_budget }
    }

    /// The steps `from` one position `to` another, if the stream's window still has the entries in between.
    pub fn steps(&self, from: Position, to: Position) -> Option<Vec<Arc<Step>>> {
        // The oldest step in the window may have lost its changes. So the first is taken last.
        let steps = (from.0..=to.0).rev().map(|position| self.stream.at(Position(position)));
        let mut steps = steps.collect::<Option<Vec<_>>>()?;
        steps.reverse();
        Some(steps)
    }

    /// Must be called before any operator of `flow` is taken to have reached its end.
    pub fn note_tests(&self, flow: &mut Flow) {
        self.metrics.unknown_paths.inc_by(flow.take_unknown_paths());
        flow.take_tests().into_iter().for_each(|tests| self.tested.write().add(tests));
    }

    /// Takes in what all `steps` but the first tell of far keys, and asks for those that the operators lack. Must be called for
    /// each step before the follower's flow of it begins.
    pub fn take_in_hints(&self, following: &Following, steps: &[Arc<Step>]) {
        let mut far = self.far.write();
        for (before, step) in steps.iter().zip(&steps[1..]) {
            far.take_in(step, Basis::may_differ(&before.state, &step.state));
        }
        let written = steps[1..].iter().rfind(|step| !step.entry.changes.is_empty());
        if let Some((graph, step)) = following.graph().zip(written) {
            self.asking.review((graph, &far), step, &self.stream, self.cells.tuning);
        }
    }
}
