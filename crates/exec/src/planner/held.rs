//! Narrow indexes. One that Weir makes for a view holds only the columns that are read through it.
//!
//! Advice is planned as if every index were whole, and the indexes are then cut to what the plans use. One that exists and
//! is too narrow is replaced by a wider one, which is backfilled while the old one serves. Any other statement may use a
//! narrow index too, and looks up by the primary key whatever that lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{Advice, Catalog, Edit, Index, JoinKind, Object, ObjectId, RowOrder, Table};
use weir_types::{IndexId, Type};

use super::Planner;
use crate::step::{Access, Join, Method, Scan, Step};

/// The columns that are read through each index.
#[derive(Default)]
pub(super) struct Uses(BTreeMap<IndexId, BTreeSet<usize>>);

impl Uses {
    pub fn of(steps: &[Step]) -> Uses {
        let (mut uses, mut unvisited) = (Uses::default(), Vec::from_iter(steps));
        while let Some(step) = unvisited.pop() {
            unvisited.extend(step.inputs());
            match step {
                Step::Scan(scan) => uses.add(scan.access.index, scan.columns.iter().copied()),
                Step::Pushdown(it) => {
                    uses.add(
                        it.access.index,
                        it.tests.iter().chain(&it.project).flat_map(Expr::columns),
                    );
                }
                _ => unvisited.extend(step.alternatives()),
            }
        }
        uses
    }

    pub fn add(&mut self, index: IndexId, columns: impl IntoIterator<Item = usize>) {
        self.0.entry(index).or_default().extend(columns);
    }

    pub fn indexes(&self) -> impl Iterator<Item = IndexId> {
        self.0.keys().copied()
    }

    /// Cuts the indexes that `advice` makes, and replaces those of `catalog` that it needs wider. It was `planned` with
    /// the other catalog.
    pub fn narrow(
        mut self,
        advice: &mut Advice,
        (catalog, planned): (&Catalog, &Catalog),
        fresh_id: &mut dyn FnMut() -> u32,
    ) {
        let table_of = |index: &Index| planned.table(index.table).expect("an index has a table");
        for id in &mut advice.indexes {
            let mut used = self.0.remove(id).unwrap_or_default();
            let made = advice.made.iter_mut().find_map(|object| match object {
                Object::Index(index) if index.id == *id => Some(index),
                _ => None,
            });
            if let Some(index) = made {
                if table_of(index).derivation.is_none() {
                    Arc::make_mut(index).held = held(used, index, table_of(index), planned);
                }
                continue;
            }
            let Some(old) = catalog.index(*id) else { continue };
            if used.iter().all(|&column| catalog.holds(old, column)) {
                continue;
            }
            let table = table_of(old);
            used.extend(old.held.iter().flatten());
            // Each replacement is a backfill, and the columns that many views want are mostly the small ones.
            let small = table.visible_columns().filter(|(_, column)| is_small(&column.ty));
            used.extend(small.map(|(number, _)| number).filter(|_| !old.replaces.is_empty()));
            *id = IndexId(fresh_id());
            advice.made.push(Object::Index(Arc::new(Index {
                reordered: old.reordered.clone(),
                implicit: true,
                held: held(used, old, table, planned),
                replaces: [&old.replaces[..], &[old.id]].concat(),
                ..Index::new(*id, old.table, old.columns.clone())
            })));
        }
    }
}

/// What `index` is to hold for the columns that are `used`.
fn held(
    mut used: BTreeSet<usize>,
    index: &Index,
    table: &Table,
    catalog: &Catalog,
) -> Option<Vec<usize>> {
    let key = Vec::from_iter(RowOrder::of(index, catalog).columns.iter().map(|by| by.column));
    used.retain(|column| !key.contains(column));
    let is_left_out = |(number, _)| !used.contains(&number) && !key.contains(&number);
    table.visible_columns().any(is_left_out).then(|| used.into_iter().collect())
}

fn is_small(ty: &Type) -> bool {
    use Type::*;
    matches!(ty, Bool | Int2 | Int4 | Int8 | Float4 | Float8 | Date | Timestamp | TimestampTz)
}

/// `catalog` as an advisor is to see it: with every index whole, and without those that are being replaced.
pub(super) fn as_if_whole(catalog: &Catalog) -> Catalog {
    let narrow = catalog.indexes().filter(|index| index.held.is_some());
    let whole = narrow.map(|index| Index { held: None, ..Index::clone(index) }.into());
    let replaced = catalog.indexes().flat_map(|index| catalog.replaced_by(index));
    let edits = whole.chain(replaced.map(|id| Edit::Remove(ObjectId::Index(id))));
    let (edits, mut catalog) = (Vec::from_iter(edits), catalog.clone());
    if !edits.is_empty() {
        catalog.apply(&edits);
    }
    catalog
}

impl Planner<'_> {
    /// `scan` and then its `tests`, if its index lacks some of their columns. Its rows are looked up by their primary keys.
    pub(super) fn through_primary_key(
        &self,
        scan: Scan,
        tests: Vec<Expr>,
        (table, index): (&Table, &Index),
    ) -> Step {
        let primary = self.catalog.primary_key(table);
        let is_held = |column: &usize| self.catalog.holds(index, *column);
        // A test sees only the rows that have passed those before it.
        let early = tests.iter().take_while(|test| test.columns().iter().all(is_held)).count();
        let (early, late) = tests.split_at(early);
        let own = early.iter().flat_map(Expr::columns).chain(primary.columns.iter().copied());
        let own = Vec::from_iter(BTreeSet::from_iter(own));
        let over = |columns: &[usize], test: &Expr| {
            test.map_columns(|column| columns.partition_point(|&known| known < column))
        };
        let key = (0..primary.columns.len()).map(|nth| (Expr::Param(self.params + nth), false));
        let row = Scan {
            access: Access { index: primary.id, key: key.collect(), ..scan.access.clone() },
            order: RowOrder::of(primary, &self.catalog),
            reverse: false,
            turns: Vec::new(),
            bounds: None,
            ties: Default::default(),
            first_rows: 1,
            is_single: true,
            is_limited: false,
            ..scan.clone()
        };
        let (start, width) = (own.len(), row.columns.len());
        let late = late.iter().map(|test| over(&row.columns, test)).collect();
        let probe =
            primary.columns.iter().map(|&column| over(&own, &Expr::Column(column))).collect();
        let early = early.iter().map(|test| over(&own, test)).collect();
        let join = Join {
            is_in_turn: false,
            kind: JoinKind::Inner,
            left: Step::Scan(Box::new(Scan { columns: own, is_too_narrow: true, ..scan }))
                .filter(early),
            right: Step::Scan(Box::new(row)),
            right_width: width,
            method: Method::Probe(probe),
            residual: Vec::new(),
        };
        let columns = (start..start + width).map(Expr::Column).collect();
        Step::Join(Box::new(join)).project(start + width, columns).filter(late)
    }
}
