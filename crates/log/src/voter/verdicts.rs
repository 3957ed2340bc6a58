//! The verdicts of entries that have committed, on their way out.
//!
//! Those that accept a write wait until a worker [holds](super::holders) it. They wait here, so that they take no place among the
//! entries in flight. An entry that accepts no such write, such as one about nodes, passes them.

use std::collections::VecDeque;

use tokio::sync::oneshot;
use weir_planted::Bug;
use weir_types::Position;

use super::ledger::Ledger;
use crate::protocol::Verdict;

/// Those of one entry, each with its way back. A request with none is sent again.
pub struct Verdicts(pub Vec<(oneshot::Sender<Verdict>, Option<Verdict>)>);

impl Verdicts {
    /// Gives how many there were.
    fn give(self) -> usize {
        let count = self.0.len();
        for (sender, verdict) in self.0 {
            verdict.map(|verdict| sender.send(verdict));
        }
        count
    }
}

/// The verdicts that wait, each with the last write that it waits for.
#[derive(Default)]
pub struct Outbox(VecDeque<(Position, Verdicts)>);

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives out `verdicts` now, or keeps them. Tells how many it has given.
    pub fn post(&mut self, verdicts: Verdicts, ledger: &Ledger) -> usize {
        // A request that was sent again has the position of an earlier entry.
        let accepted = verdicts.0.iter().filter_map(|(_, it)| it.as_ref()?.as_ref().ok().copied());
        let gate = ledger.gate();
        let awaited = accepted.filter(|&position| gate.keeps(position)).max();
        drop(gate);
        match awaited.filter(|_| !Bug::AcknowledgeUnheldWrite.is_planted()) {
            Some(write) => self.0.push_back((write, verdicts)),
            None => return verdicts.give(),
        }
        0
    }

    /// Waits until some can be given, gives them, and tells how many. Safe to cancel.
    pub async fn give_next(&mut self, ledger: &Ledger) -> usize {
        let Some(&(first, _)) = self.0.front() else { return std::future::pending().await };
        ledger.until_gate(|gate| gate.held() >= first).await;
        let held = ledger.gate().held();
        let due = std::iter::from_fn(|| self.0.pop_front_if(|(write, _)| *write <= held));
        due.map(|(_, verdicts)| verdicts.give()).sum()
    }
}
