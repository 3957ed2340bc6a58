//! What a commit does for the stored tables above its writes: it keeps them up, or suspends them.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;
use weir_cluster::{Command, Submission};
use weir_exec::{Consequences, Lease};
use weir_log::Step;
use weir_plan::{Catalog, Question, Read, Upkeep};

use crate::Gateway;
use crate::contention::{LONG_RUN, NARROW_LOSSES};

/// Puts the `consequences` of its changes into `submission`. Gives the lease on their memory.
pub fn attach(submission: &mut Submission, consequences: Consequences) -> Lease {
    let Consequences { derived, mut reads, unfit, lease } = consequences;
    submission.derived = derived;
    submission.reads.append(&mut reads);
    submission
        .commands
        .extend(unfit.into_iter().map(|table| Command::KeepUp(table, Upkeep::Suspend)));
    lease
}

impl Gateway {
    /// Has the `consequences` of so many `own` changes suspend the tables that [cost too much](super::fan_out).
    pub fn charge_for(&self, consequences: &mut Consequences, own: usize, step: &Step) {
        let (derived, workers) =
            (&consequences.derived.changes, step.state.placement.workers.len());
        consequences.unfit.extend(self.fan_out().lock().charge(
            (own, derived),
            workers,
            Instant::now(),
        ));
    }
}

/// Has `submission` suspend the windows above its writes, and the rankings by windows, if it keeps losing and its `run`
/// is long enough for moves to be why. Its other rivals are being held back by then, but a move never is.
pub(crate) fn suspend_if_outrun(
    submission: &mut Submission,
    (losses, run): (u32, Duration),
    catalog: &Catalog,
) {
    if losses <= NARROW_LOSSES || run < LONG_RUN {
        return;
    }
    let Submission { changes, reads, derived, commands, .. } = submission;
    let written = BTreeSet::from_iter(changes.iter().map(|change| change.table));
    let (mut above, mut unvisited) = (BTreeSet::new(), Vec::from_iter(written));
    while let Some(table) = unvisited.pop() {
        unvisited.extend(catalog.derived_from(table).iter().filter(|&&id| above.insert(id)));
    }
    above.retain(|&id| catalog.is_windowed(id));
    if above.is_empty() {
        return;
    }
    // No statement reads these tables. What upkeep has read of them served only to change them, and is what moves
    // conflict with.
    let moving = BTreeSet::from_iter(
        above.iter().flat_map(|&id| catalog.beneath(id)).filter(|&id| catalog.is_windowed(id)),
    );
    reads.retain(|read| match read {
        Read::Table(table) => !moving.contains(table),
        Read::Key(index, _) | Read::Presence(index, _) | Read::Range(index, ..) => {
            catalog.index(*index).is_none_or(|index| !moving.contains(&index.table))
        }
        Read::Schema(_) => true,
    });
    derived.changes.retain(|change| !moving.contains(&change.table));
    derived.facts.retain(|(question, _)| {
        let (Question::Row(table, _)
        | Question::Referrers(table, ..)
        | Question::Extreme(table, ..)) = question;
        !moving.contains(table)
    });
    let kept = above.into_iter().filter(|&id| catalog.is_maintained(id));
    commands.extend(kept.map(|id| Command::KeepUp(id, Upkeep::Suspend)));
}

#[cfg(test)]
mod tests {
    use weir_cluster::SubmissionId;
    use weir_types::{Change, Position};

    use super::*;
    use crate::testing::statements;

    #[test]
    fn only_a_long_write_that_keeps_losing_suspends_the_windows_above_it() {
        let mut catalog = Catalog::default();
        for ddl in statements(
            "CREATE TABLE votes (id int PRIMARY KEY, at timestamptz); CREATE TABLE other (id int PRIMARY KEY);
             CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM votes WHERE at > now()",
        ) {
            catalog = ddl.apply(&catalog, 0, weir_exec::advise).unwrap().catalog;
        }
        catalog.assume_built();
        let commands = |table: &str, count: u32, run: Duration| {
            let table = catalog.table_named(weir_plan::NamespaceId::PUBLIC, table).unwrap().id;
            let mut submission =
                Submission::new(SubmissionId { origin: 1, sequence: 1 }, Position(0));
            submission.changes.push(Change { table, before: None, after: None });
            suspend_if_outrun(&mut submission, (count, run), &catalog);
            submission.commands
        };
        let (window, many) = (catalog.windows().next().unwrap().0, NARROW_LOSSES + 1);
        assert_eq!(commands("votes", many, LONG_RUN), [Command::KeepUp(window, Upkeep::Suspend)]);
        assert_eq!(commands("votes", many - 1, LONG_RUN), []);
        assert_eq!(commands("votes", many, LONG_RUN / 2), []);
        assert_eq!(commands("other", many, LONG_RUN), []);
    }
}
