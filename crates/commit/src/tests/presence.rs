//! Reads of a key's presence against random histories, with keys remembered and forgotten.

use std::collections::BTreeMap;

use super::*;

/// A transaction that has found a parent by one of the unique indexes of `OTHER`.
struct Child {
    commit_request: CommitRequest,
    column: usize,
    value: i64,
    is_orphan: bool,
    /// Whether any key or index of the table has gone since its snapshot.
    may_lose: bool,
}

struct Family {
    log: Log,
    seed: u64,
    rows: BTreeMap<i64, [i64; 3]>,
    /// The unique indexes, on the first column and on the second.
    indexes: [IndexId; 2],
    serial: i64,
    children: Vec<Child>,
}

impl Family {
    fn below(&mut self, bound: usize) -> usize {
        self.seed = xxhash_rust::xxh3::xxh3_64(&self.seed.to_le_bytes());
        self.seed as usize % bound
    }

    fn fresh(&mut self) -> i64 {
        self.serial += 1;
        self.serial
    }

    fn any_row(&mut self) -> Option<[i64; 3]> {
        let at = self.below(self.rows.len().max(1));
        self.rows.values().nth(at).copied()
    }

    /// Proposes the change of one row among `more` new ones, and leaves that uncommitted.
    fn change(&mut self, before: Option<[i64; 3]>, after: Option<[i64; 3]>, more: usize) {
        let mut changes = Vec::from_iter((0..more).map(|_| {
            let (key, table) = (self.fresh(), if self.below(50) == 0 { VOTES } else { OTHER });
            insert(table, [key, key, 0])
        }));
        let change = Change { table: OTHER, before: before.map(row), after: after.map(row) };
        changes.insert(self.below(more + 1), change);
        let writer = self.log.begin(vec![], changes);
        self.log.propose(&[&writer]).remove(0).unwrap();
        if let Some(before) = before {
            self.rows.remove(&before[0]);
            let loses = |column: usize| after.is_none_or(|after| after[column] != before[column]);
            for child in &mut self.children {
                child.is_orphan |= loses(child.column) && before[child.column] == child.value;
                child.may_lose |= loses(0) || loses(1);
            }
        }
        self.rows.extend(after.map(|after| (after[0], after)));
    }

    /// Replaces the second index, or both and with them all rows.
    fn renew(&mut self, truncates: bool) {
        self.log.commit();
        let mut edits = Vec::new();
        for column in usize::from(!truncates)..2 {
            let new = IndexId(self.fresh() as u32);
            let old = std::mem::replace(&mut self.indexes[column], new);
            edits.extend([Edit::Remove(ObjectId::Index(old)), index(new, OTHER, &[column], true)]);
        }
        if truncates {
            edits.push(table(OTHER, self.indexes[0]).into());
            self.rows.clear();
        }
        self.log.declare(edits);
        for child in &mut self.children {
            (child.is_orphan, child.may_lose) = (child.is_orphan || truncates, true);
        }
    }

    fn begin_child(&mut self, parent: [i64; 3]) {
        self.log.commit();
        let column = self.below(2);
        let value = parent[column];
        let read = Read::Presence(self.indexes[column], Key::of([Value::Int(value)]));
        let mut commit_request = self.log.begin(vec![read], vec![]);
        commit_request.reads_any_schema = self.below(2) == 0;
        self.children.push(Child {
            commit_request,
            column,
            value,
            is_orphan: false,
            may_lose: false,
        });
    }

    fn end_child(&mut self) {
        let (at, Self { log, children, .. }) = (self.below(self.children.len()), self);
        let child = children.swap_remove(at);
        let envelope = Envelope::new(&child.commit_request, log.history.last());
        let (proposal, verdicts) =
            log.checker.propose(&log.history, &[envelope], log.time, Position(0));
        log.uncommitted.push(proposal);
        match verdicts[0].clone().unwrap() {
            Ok(_) => assert!(!child.is_orphan, "an orphan was accepted"),
            Err(refusal) => assert!(child.may_lose, "no key was lost, but: {refusal:?}"),
        }
    }

    fn step(&mut self) {
        let (more, new) = ([0, 0, 20, 200][self.below(4)], self.fresh());
        match (self.below(100), self.any_row()) {
            (0..8, _) | (_, None) => self.change(None, Some([new, new, 0]), more),
            (8..12, old) => self.change(old, None, more),
            (12..15, old @ Some([_, b, c])) => self.change(old, Some([new, b, c]), more),
            (15..19, old @ Some([a, _, c])) => self.change(old, Some([a, new, c]), more),
            (19..40, old @ Some([a, b, _])) => self.change(old, Some([a, b, new]), more),
            (40..43, _) => self.renew(false),
            (43, _) => self.renew(true),
            (44..47, _) => {
                let seconds = [5, 70][self.below(2)];
                self.log.idle(seconds);
            }
            (47..50, _) => {
                self.log.commit();
                self.log.fail_over();
            }
            (50..75, Some(parent)) => self.begin_child(parent),
            _ if self.children.is_empty() => self.log.commit(),
            _ => self.end_child(),
        }
    }
}

#[test]
fn a_presence_meets_each_loss_of_its_key_and_no_write_that_loses_none() {
    for (seed, memory) in (0..60).flat_map(|seed| [(seed, 16 << 10), (seed, 64 * PLENTY)]) {
        let mut log = Log::new(memory);
        log.declare(vec![index(NEW_INDEX, OTHER, &[1], true)]);
        let (indexes, (rows, children)) = ([OTHER_PRIMARY, NEW_INDEX], Default::default());
        let mut family = Family { log, seed, rows, indexes, serial: 30_000, children };
        (0..200).for_each(|_| family.step());
    }
}
