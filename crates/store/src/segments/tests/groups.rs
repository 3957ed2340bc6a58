//! Groups that are resident, or are computed on the spot, against those that a replica adds up.

use weir_expr::{Aggregate, AggregateFunction, Comparison, Expr};
use weir_plan::{Column, Derivation, Edge, Found, Groups, Table, Window};
use weir_types::{TableId, Type};

use super::*;
use crate::segments::Resident;
use crate::segments::group_scan::Scan;

/// A count; extremes under a filter; groups of two columns, whose sums may overflow; and a window.
fn all_groups() -> [Groups; 4] {
    use AggregateFunction::{Max, Min, Sum};
    let of = |function, column| Aggregate::new(function, vec![Expr::Column(column)]);
    let groups = |key: &[usize], aggregates| {
        let key = key.iter().copied().map(Expr::Column).collect();
        Groups { source: TABLE, filter: None, window: None, key, aggregates }
    };
    let count = groups(&[1], vec![Aggregate::count_rows()]);
    let filter = Some(Expr::Column(0).compare(Comparison::Gt, Expr::literal(0_i64)));
    let edges = vec![Edge { comparison: Comparison::Gt, value: Expr::Now }];
    [
        count.clone(),
        Groups { filter, ..groups(&[1], vec![of(Max, 0), Aggregate::count_rows(), of(Min, 2)]) },
        groups(&[2, 1], vec![of(Sum(Type::Int8), 2)]),
        Groups { window: Some(Window { column: 2, edges }), ..count },
    ]
}

pub fn primary_of(nth: usize) -> IndexId {
    IndexId(30_001 + 2 * nth as u32)
}

impl Rig {
    pub fn with_groups(seed: u64) -> Rig {
        let (mut rig, mut edits) = (Rig::new(seed), Vec::new());
        for (nth, groups) in all_groups().into_iter().enumerate() {
            let (id, primary) = (TableId(primary_of(nth).0 - 1), primary_of(nth));
            let columns =
                vec![Column::new("", Type::Text); groups.key.len() + groups.aggregates.len() + 1];
            edits.push(Index::new(primary, id, (0..groups.key.len()).collect()).into());
            let (name, derivation) =
                (format!("groups_{nth}"), Some(Derivation::Groups(groups).into()));
            let like = Table::clone(rig.state.catalog.table(TABLE).unwrap());
            edits.push(Table { id, name, primary, columns, derivation, ..like }.into());
        }
        let base = rig.state.catalog.version();
        Arc::make_mut(&mut rig.state).apply_command(&Command::Declare {
            base,
            edits,
            migration: None,
        });
        rig.apply(Entry::default());
        rig.segments.write().add_indexes((0..all_groups().len()).map(primary_of));
        rig
    }

    /// Like [`finish`](Self::finish), from pages of a few rows.
    pub fn finish_groups(&mut self, load: Load) {
        let (mut scan, disk) =
            (Scan::new(load.index.grouping.clone().unwrap()), self.history.at(load.at).unwrap());
        let mut copy = Copy::of(load, usize::MAX);
        while copy.next.is_some() {
            let budget = Budget::new(self.random.random_range(1..40), usize::MAX, u64::MAX);
            assert!(scan.read(&mut copy, &disk, budget).is_ok());
        }
        copy.finish(Ok(()), &self.segments, &Pace::default());
    }

    /// The rows of a range of groups, from all the table's rows on the disk, unless a sum has no value.
    fn expected_groups(
        &self,
        groups: &Groups,
        range: &Range,
        at: Position,
    ) -> Option<Vec<Vec<u8>>> {
        let (version, selection, mut found) =
            (self.history.at(at).unwrap(), Arc::new(groups.selection()), Found::default());
        for shard in (0..SHARDS).map(ShardId) {
            let lookup = Lookup {
                index: indexes()[0].id,
                target: Target::Shard(shard),
                selection: selection.clone(),
            };
            let mut resume = Some(bytes::Bytes::new());
            while let Some(from) = resume {
                let page = version.page(&lookup, Some(&from), &mut all_there_is()).unwrap();
                selection.merge(&mut found, page.found);
                resume = page.resume;
            }
        }
        found.groups.retain(|group| group.key().as_bytes().starts_with(range.key.as_bytes()));
        found.groups.sort_by_key(weir_plan::Group::key);
        range.reverse.then(|| found.groups.reverse());
        let packed =
            |group| Some(PackedRow::pack(&groups.row_of_selected(group).ok()?).as_bytes().to_vec());
        found.groups.into_iter().map(packed).collect()
    }
}

#[test]
fn a_group_is_what_its_rows_add_up_to_or_else_is_not_lent() {
    let (mut rig, all) = (Rig::with_groups(3), all_groups());
    let (mut loads, mut lent) = (Vec::new(), Vec::new());
    // For each kind: how often it was resident, was computed, was in a segment and not lent, and lasted.
    let mut counts = [[0; 4]; 3];
    rig.load_all();
    for round in 0..900 {
        let most = *[1, 3, 20].choose(&mut rig.random).unwrap();
        rig.write(most, if round % 300 < 150 { 0.2 } else { 0.95 });
        let (index, shard) =
            (primary_of(rig.random.random_range(0..3)), rig.random.random_range(0..SHARDS));
        match rig.random.random_range(0..12) {
            0 => rig.drop_segment(index, shard),
            1..5 if !loads.is_empty() => rig.finish_groups(loads.remove(0)),
            _ => loads.extend(rig.segments.write().begin_load(index, ShardId(shard))),
        }
        for (nth, groups) in all.iter().enumerate().take(3) {
            let key = rig.key(&Index::new(primary_of(nth), TABLE, groups.key_columns()));
            let range = Range {
                reverse: rig.random.random(),
                ..Range::head(primary_of(nth), key, usize::MAX)
            };
            let at = Position(rig.position.0.saturating_sub(rig.random.random_range(0..4)).max(3));
            let (expected, mut hashes) = (rig.expected_groups(groups, &range, at), [None; 2]);
            let mut check = |way: usize, resident: Resident| {
                assert_eq!(
                    Some(Vec::from_iter(resident.iter().map(<[u8]>::to_vec))),
                    expected,
                    "{range:?} at {at}"
                );
                (hashes[way], counts[nth][way]) = (Some(resident.key), counts[nth][way] + 1);
            };
            rig.segments.lend(range.as_heads().unwrap(), at, |_, resident| check(0, resident));
            rig.segments
                .compute(range.as_heads().unwrap(), at, |_, resident, _| check(1, resident));
            counts[nth][2] +=
                usize::from(hashes[0].is_none() && rig.segments.has(range.index, &range.key));
            for hash in hashes.iter().flatten() {
                let since = rig.segments.unchanged_since(&[*hash], at);
                assert_eq!(rig.expected_groups(groups, &range, since), expected);
            }
            lent.extend(
                hashes
                    .into_iter()
                    .flatten()
                    .map(|hash| (nth, range.clone(), expected.clone(), hash, at)),
            );
        }
        lent.retain(|(nth, range, rows, hash, since)| {
            let Some(upto) = rig.segments.unchanged_upto(&[*hash], *since) else { return false };
            assert_eq!(rig.expected_groups(&all[*nth], range, upto), *rows);
            counts[*nth][3] += 1;
            upto.0 < since.0 + 3
        });
    }
    assert!(counts.as_flattened().iter().all(|&count| count > 30), "{counts:?}");
    assert!(!rig.segments.directory.load().contains_key(&primary_of(3)), "a window is never held");
}

#[test]
fn a_group_outlasts_the_changes_that_leave_it_as_it_was() {
    let mut rig = Rig::with_groups(4);
    let row =
        |id: i64, score: i64| Some(PackedRow::pack(&[id.into(), Value::text("x"), score.into()]));
    let change = |rig: &mut Rig, before, after| {
        rig.apply(Entry {
            changes: [Change { table: TABLE, before, after }].into_iter().collect(),
            ..Entry::default()
        });
    };
    (1..4).for_each(|id| change(&mut rig, None, row(id, 0)));
    let key = [Key::of([Value::text("x")])];
    for index in [0, 1].map(primary_of) {
        let load = rig.segments.write().begin_load(index, key[0].shard(SHARDS)).unwrap();
        rig.finish_groups(load);
    }
    let hash = |rig: &Rig, nth| {
        let mut hash = None;
        rig.segments
            .lend(Heads::new(primary_of(nth), &key, 1), rig.position, |_, it| hash = Some(it.key));
        hash
    };
    let (count, since) = (hash(&rig, 0).unwrap(), rig.position);
    change(&mut rig, row(2, 0), row(2, -7));
    assert_eq!(rig.segments.unchanged_upto(&[count], since), Some(rig.position));
    change(&mut rig, row(2, -7), None);
    assert!(hash(&rig, 0).is_some() && hash(&rig, 1).is_none(), "the least score has gone");
    assert_eq!(rig.segments.unchanged_upto(&[count], since), None);
}

#[test]
fn a_list_that_is_too_long_to_add_up_on_the_spot_is_not_begun() {
    let (mut rig, key) = (Rig::with_groups(6), [Key::of([Value::text("x")])]);
    rig.load_all();
    let mut rows = 0;
    // For a count, and for extremes: whether they are computed, and from how many rows at most.
    for (len, expected) in [(100, [(true, 1), (true, 100)]), (1000, [(true, 1), (false, 1)])] {
        let changes = (std::mem::replace(&mut rows, len)..len).map(|id: i64| {
            let after = Some(PackedRow::pack(&[id.into(), Value::text("x"), id.into()]));
            Change { table: TABLE, before: None, after }
        });
        rig.apply(Entry { changes: changes.collect(), ..Entry::default() });
        for (nth, (is_due, most)) in expected.into_iter().enumerate() {
            let (before, mut is_computed) = (rig.segments.rows_scanned.get(), false);
            let heads = Heads::new(primary_of(nth), &key, 1);
            rig.segments.compute(heads, rig.position, |_, _, _| is_computed = true);
            let read = rig.segments.rows_scanned.get() - before;
            assert!(is_computed == is_due && read <= most, "{nth} of {len}: {is_computed}, {read}");
        }
    }
}
