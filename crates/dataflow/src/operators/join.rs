//! A many-to-one join: a row for each row of a root, with what that refers to. A ranking is an index of one.
//!
//! A change to the root changes one row. A change to a partner changes the rows that [refer](super::referrers) to
//! it. Each such row is put together as it was before the entry and as it is after, from lookups at exactly those
//! positions. So it does not matter which sides change together, or whether a partner comes before its root.

use smallvec::SmallVec;
use weir_expr::{Context, Expr};
use weir_plan::{Derivation, Part, StoredJoin};
use weir_planted::Bug;
use weir_types::{Key, Position, Row, TableId, Value};

use super::graph::{Kind, Nodes, Sketch};
use super::referrers::Link;
use super::visible::visible;
use super::work::{Sides, Stop, Work, both, evaluated, is_same, value_of};

pub(super) struct Plan {
    pub parts: Vec<PartPlan>,
    width: usize,
}

pub(super) struct PartPlan {
    /// Where its columns start.
    start: usize,
    /// The parts whose rows give its key. The join's own primary key needs none.
    after: Vec<usize>,
    /// How the rows that refer to it are found, unless that takes an upquery.
    pub link: Option<Link>,
    /// Whether it is worth comparing its old row with its new one, before those rows are looked for.
    is_compared: bool,
    /// All that matters of its columns while the join has no cells of its own, if that is less than they are.
    visible: Option<Vec<Expr>>,
}

impl Plan {
    /// That for a `join` of these `sources`, which is a `table` whose primary key has so many columns.
    pub fn new(
        join: &StoredJoin,
        (table, primary): (TableId, usize),
        sources: &[usize],
        nodes: &Nodes,
    ) -> Plan {
        let plan = |(nth, part): (usize, &Part)| {
            let given = part.key.iter().filter(|&&column| column >= primary);
            let (source, link) = (nodes.get(sources[nth]), Link::of(join, nth, sources, nodes));
            // A count changes with each of its rows, but whether it is there seldom does.
            let read = part.filter.iter().chain(&part.columns).flat_map(Expr::columns);
            let is_steady = { read }.all(|column| column < source.primary.len());
            let has_list = link.as_ref().is_none_or(Link::is_list);
            PartPlan {
                start: join.start_of(nth),
                after: given.map(|&column| part_with(join, column)).collect(),
                link,
                visible: visible(join, nth, table, &nodes.catalog),
                is_compared: matches!(source.kind, Kind::Table) || nth > 0 && is_steady && has_list,
            }
        };
        let width = join.start_of(join.parts.len()) + join.computed.len();
        Plan { parts: join.parts.iter().enumerate().map(plan).collect(), width }
    }
}

/// The number of the part that has a `column` of the join's row.
pub(super) fn part_with(join: &StoredJoin, column: usize) -> usize {
    (0..join.parts.len()).rfind(|&nth| join.start_of(nth) <= column).expect("the root starts at 0")
}

/// What it takes to work out these `columns` of a join's row.
pub(super) fn sketch(join: &StoredJoin, columns: &[usize]) -> Sketch {
    let computed = join.start_of(join.parts.len());
    let mut needed = vec![false; computed + join.computed.len()];
    let (mut parts, mut unvisited) = (vec![false; join.parts.len()], columns.to_vec());
    parts[0] = true;
    while let Some(column) = unvisited.pop() {
        if std::mem::replace(&mut needed[column], true) {
            continue;
        }
        match column.checked_sub(computed) {
            Some(nth) => unvisited.extend(join.computed[nth].columns()),
            None => {
                let nth = part_with(join, column);
                parts[nth] = true;
                unvisited.extend(&join.parts[nth].key);
            }
        }
    }
    Sketch::Parts(needed, parts)
}

impl<'a> Work<'a> {
    pub(super) fn join(&self, number: usize) -> &'a StoredJoin {
        let Derivation::Join(join) = self.graph.node(number).derivation() else {
            unreachable!("it is the operator of a join")
        };
        join
    }

    /// Takes in a change to the row of part `nth` that has `key`.
    pub(super) fn join_change(
        &mut self,
        number: usize,
        plan: &Plan,
        (nth, at, key): (usize, Position, &Key),
    ) -> Result<(), Stop> {
        if plan.parts[nth].is_compared {
            let (part, source) =
                (&self.join(number).parts[nth], self.graph.node(number).sources[nth]);
            let visible = plan.parts[nth]
                .visible
                .as_ref()
                .filter(|_| self.graph.uses[number].output.is_none());
            let kept = |row: Option<Row>| {
                let mut columns = Columns::new();
                let is_there = append(part, row.as_ref(), (None, false), &mut columns)?;
                if let Some(visible) = visible.filter(|_| is_there) {
                    let visible = visible
                        .iter()
                        .filter(|it| !(it.is_boolean() && Bug::OverlookTestOfPartner.is_planted()));
                    columns =
                        visible.map(|expr| value_of(expr, &columns)).collect::<Result<_, _>>()?;
                }
                Ok::<_, Stop>((is_there, columns))
            };
            match self.sides(source, (at, key), &Sketch::Whole) {
                Err(Stop::Waiting) => return Err(Stop::Waiting),
                Ok([None, Some(_)] | [Some(_), None]) if part.filter.is_none() => {}
                Ok([old, new]) => {
                    if kept(old).is_ok_and(|old| Ok(old) == kept(new)) {
                        return Ok(());
                    }
                }
                Err(Stop::Unknown) => {}
            }
        }
        self.reach(number, plan, (nth, at, key.clone()));
        Ok(())
    }

    /// The row for the root with `key` as it is at two positions, or `only` some columns of some parts of it. The
    /// second is made only from where the two differ, so that a part which has not changed is looked at once.
    pub(super) fn join_rows(
        &mut self,
        number: usize,
        plan: &Plan,
        (key, positions): (&Key, [Position; 2]),
        only: Option<(&[bool], &[bool])>,
    ) -> Result<Sides, Stop> {
        let (join, sources) = (self.join(number), &self.graph.node(number).sources);
        let (mut row, mut other) = (Columns::new(), None::<Columns>);
        // The parts that wait for a lookup. Those that do not depend on them ask for theirs in the same round.
        let mut waiting = SmallVec::<[usize; 4]>::new();
        for (nth, (part, PartPlan { start, after, .. })) in
            join.parts.iter().zip(&plan.parts).enumerate()
        {
            [&mut row]
                .into_iter()
                .chain(&mut other)
                .for_each(|row| row.resize(*start, Value::Null));
            if only.is_some_and(|(_, parts)| !parts[nth]) {
                continue;
            }
            let found = match nth {
                0 => self.rows(sources[0], key, positions),
                _ if after.iter().any(|earlier| waiting.contains(earlier)) => Err(Stop::Waiting),
                _ => self.partners(sources[nth], part, (&row, other.as_deref()), positions),
            };
            let [old, new] = match found {
                Err(Stop::Waiting) => {
                    row.extend((nth == 0).then(|| key.values()).into_iter().flatten());
                    waiting.push(nth);
                    continue;
                }
                found => found?,
            };
            // A sketch may be given of a row that is not there, so it needs no verdict on its root.
            let needed = (only.map(|(columns, _)| &columns[*start..]), nth == 0);
            if other.is_none() && !is_same(&old, &new) {
                other = Some(row.clone());
            }
            let was_there = append(part, old.as_ref(), needed, &mut row)?;
            let is_there = match &mut other {
                Some(other) => append(part, new.as_ref(), needed, other)?,
                None => was_there,
            };
            if nth == 0 && !(was_there && is_there) {
                let mut alone =
                    |at| Ok(self.join_rows(number, plan, (key, [at; 2]), only)?[0].take());
                return Ok([
                    if was_there { alone(positions[0])? } else { None },
                    if is_there { alone(positions[1])? } else { None },
                ]);
            }
        }
        if !waiting.is_empty() {
            return Err(Stop::Waiting);
        }
        let start = plan.width - join.computed.len();
        let finish = |mut row: Columns| {
            row.resize(start, Value::Null);
            for (nth, expr) in join.computed.iter().enumerate() {
                let is_needed = only.is_none_or(|(columns, _)| columns[start + nth]);
                row.push(if is_needed { value_of(expr, &row)? } else { Value::Null });
            }
            Ok(Some(Row::from_iter(row.iter_mut().map(std::mem::take))))
        };
        let old = finish(row)?;
        Ok([old.clone(), other.map_or(Ok(old), finish)?])
    }

    /// The rows of a `part` that a join's `row` refers to at two positions. It may be an `other` at the second.
    fn partners(
        &mut self,
        source: usize,
        part: &Part,
        (row, other): (&[Value], Option<&[Value]>),
        positions: [Position; 2],
    ) -> Result<Sides, Stop> {
        let mut find = |row: &[Value], positions| {
            let key = part.key.iter().map(|&column| &row[column]);
            match part.null_safe || !key.clone().any(Value::is_null) {
                true => self.rows(source, &Key::of(key), positions),
                false => Ok([None, None]),
            }
        };
        match other.filter(|other| part.key.iter().any(|&column| other[column] != row[column])) {
            None => find(row, positions),
            Some(other) => {
                let first = |found: Result<Sides, _>| found.map(|[row, _]| row);
                both([first(find(row, [positions[0]; 2])), first(find(other, [positions[1]; 2]))])
            }
        }
    }
}

/// A join's row, while it is put together.
type Columns = SmallVec<[Value; 16]>;

/// Appends what a join keeps of a part's `row`, if that counts, and says whether it does. For a sketch only some
/// columns are `needed`, and a root whose filter fails is taken to count.
fn append(
    part: &Part,
    row: Option<&Row>,
    (needed, is_root): (Option<&[bool]>, bool),
    out: &mut Columns,
) -> Result<bool, Stop> {
    let Some(row) = row else { return Ok(false) };
    if let Some(filter) = &part.filter {
        match evaluated(|| filter.holds(row, &Context::default())) {
            Ok(false) => return Ok(false),
            Err(stop) if needed.is_none() || !is_root => return Err(stop),
            _ => {}
        }
    }
    for (nth, expr) in part.columns.iter().enumerate() {
        out.push(if needed.is_none_or(|it| it[nth]) { value_of(expr, row)? } else { Value::Null });
    }
    Ok(true)
}
