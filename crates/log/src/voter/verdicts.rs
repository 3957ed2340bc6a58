//! The verdicts of entries that have committed, on their way out.
//!
//! Any verdict may rest on the writes up to its entry, even a refusal. So it waits until a worker [holds](super::holders) those. It waits
//! here, so that it takes no place among the entries in flight. Only the acceptance of a command about nodes waits for nothing.

use std::collections::VecDeque;

use tokio::sync::oneshot;
use weir_planted::Bug;
use weir_types::Position;

use super::holders::Gate;
use super::ledger::Ledger;
use crate::protocol::Verdict;

/// Those of one entry.
pub struct Verdicts {
    pub position: Position,
    /// Whether the entry was made for a request with commands.
    pub has_commands: bool,
    /// Each with its way back. A request with none is sent again.
    pub all: Vec<(oneshot::Sender<Verdict>, Option<Verdict>)>,
}

impl Verdicts {
    /// The last write that they must wait for.
    fn awaited(&self, gate: &Gate) -> Option<Position> {
        let write = gate.last_kept_by(self.position)?;
        let is_accepted = || self.all.iter().all(|(_, it)| *it == Some(Ok(self.position)));
        let is_about_nodes = self.has_commands && write < self.position && is_accepted();
        (!is_about_nodes && !self.all.is_empty()).then_some(write)
    }

    /// Gives how many there were.
    fn give(self) -> usize {
        let count = self.all.len();
        for (sender, verdict) in self.all {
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
        let awaited = verdicts.awaited(&ledger.gate());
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

#[test]
fn even_a_refusal_waits_for_the_writes_before_it_but_no_command_about_nodes_does() {
    let gate = super::holders::gate_after("wn.", true);
    let awaited = |position, has_commands, verdict| {
        let all = vec![(oneshot::channel().0, Some(verdict))];
        Verdicts { position: Position(position), has_commands, all }.awaited(&gate)
    };
    let (write, refusal) = (Position(11), Err(crate::Refusal::overtaken()));
    assert_eq!(awaited(12, true, Ok(Position(12))), None);
    assert_eq!(awaited(11, true, Ok(write)), Some(write));
    // The request was sent again, was refused, or has changed nothing.
    assert_eq!(awaited(13, true, Ok(write)), Some(write));
    assert_eq!(awaited(13, true, refusal), Some(write));
    assert_eq!(awaited(13, false, Ok(Position(13))), Some(write));
}
