//! Computes short keys whose rows are all at hand, with no future, and no allocation for a row. See `journal/keys-in-place.md`.
//!
//! It is only a shortcut. A key is *given up* if any of its rows is not at hand or is wide, if they are many, or if an expression
//! fails or is costly. The operators of the other modules then compute it, and they alone decide what a failure means.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use smallvec::SmallVec;
use weir_expr::{Context, Expr, evaluate_into};
use weir_plan::{
    Catalog, Derivation, Given, Groups, Heads, Lent, Pairs, Prefix, Range, Route, RowOrder,
    Selection, StoredJoin, Way,
};
use weir_types::fuel::{self, Meter};
use weir_types::{Budget, Key, PackedRow, Result, Value};

use super::best::Best;
use super::fan_out::referring_values;
use super::join::place_known;
use super::limits::{
    IN_PLACE_FUEL, IN_PLACE_KEYS, IN_PLACE_ROW_FUEL, MAX_IN_PLACE_BATCH_COST, MAX_IN_PLACE_COST,
    MAX_IN_PLACE_ROW_BYTES, RESTED_ATTEMPTS, VAIN_ATTEMPTS,
};
use super::recipe::{Derived, Ingredient, Lookup, Recipe, Rows};

/// Shows some heads that are at hand, as [`Snapshot::lend`](weir_exec::Snapshot::lend) does.
pub type Lend<'a> = &'a mut dyn FnMut(Heads, &mut dyn FnMut(usize, Lent));

/// How often in a row it has given up all the keys of one kind that it tried, or has since not tried them.
#[derive(Default)]
struct Attempts(AtomicU8);

impl Attempts {
    /// Threads may lose each other's counts.
    fn is_due(&self) -> bool {
        let vain = self.0.load(Relaxed);
        if vain >= VAIN_ATTEMPTS {
            let next =
                if vain < VAIN_ATTEMPTS + RESTED_ATTEMPTS { vain + 1 } else { VAIN_ATTEMPTS - 1 };
            self.0.store(next, Relaxed);
        }
        vain < VAIN_ATTEMPTS
    }

    fn note(&self, has_gained: bool) {
        match (self.0.load(Relaxed), has_gained) {
            (0, true) => {}
            (vain, _) => self.0.store(if has_gained { 0 } else { vain + 1 }, Relaxed),
        }
    }
}

/// Computes the keys of one length of one index.
pub(crate) struct Shortcut {
    recipe: Recipe,
    /// Absent if a key has one row at most.
    order: Option<RowOrder>,
    /// See [`Best`].
    keeps_all: bool,
    attempts: Attempts,
}

impl Shortcut {
    /// That of the keys which take `route`, if it has a [`Recipe`].
    pub(super) fn of(
        (route, catalog): (&Arc<Route>, &Catalog),
        order: Option<RowOrder>,
        keeps_all: bool,
    ) -> Option<Arc<Shortcut>> {
        let recipe = Recipe::of(route, catalog, false)?;
        Some(Arc::new(Shortcut { recipe, order, keeps_all, attempts: Attempts::default() }))
    }

    /// Shows `take` each of `ranges` that it can compute for up to `max_cost`, with its number and its cost.
    pub fn compute(
        &self,
        (lend, budget): (Lend, &Budget),
        ranges: &[&Range],
        max_cost: u64,
        take: &mut dyn FnMut(usize, Prefix, u64),
    ) {
        if ranges.is_empty() || !self.attempts.is_due() {
            return;
        }
        let max_cost = max_cost.min(MAX_IN_PLACE_COST);
        let (meter, mut has_gained) = (Meter::start(), false);
        for (first, ranges) in (0..).step_by(IN_PLACE_KEYS).zip(ranges.chunks(IN_PLACE_KEYS)) {
            let mut probes = Sheet::new(1, ranges.len());
            for (owner, range) in ranges.iter().enumerate() {
                probes.push(Tag { owner, probe: owner }, range.key.values());
            }
            let costs = [0; IN_PLACE_KEYS];
            let mut pass = Pass { lend, costs, max_cost, left: MAX_IN_PLACE_BATCH_COST };
            let rows = pass.follow(&self.recipe, &probes);
            let (order, mut places) = (self.order.as_ref(), rows.by_probe());
            for (owner, range) in ranges.iter().enumerate().rev() {
                let start = places.partition_point(|&at| rows.tags[at].probe < owner);
                let own = places.drain(start..);
                if pass.is_live(owner) {
                    let mut head = Best { keeps_all: self.keeps_all, ..Best::new(range, budget) };
                    own.for_each(|at| head.offer_one(rows.row(at), order));
                    take(first + owner, head.finish(true), pass.costs[owner]);
                    has_gained = true;
                }
            }
            if !has_gained || meter.spent() >= IN_PLACE_FUEL {
                break;
            }
        }
        self.attempts.note(has_gained);
    }
}

/// The key of the batch that a row is for, and a number that tells whoever has asked for it which of their probes found it.
#[derive(Clone, Copy)]
struct Tag {
    owner: usize,
    probe: usize,
}

/// Rows or probes, side by side.
struct Sheet {
    width: usize,
    values: Vec<Value>,
    tags: SmallVec<[Tag; 4]>,
}

impl Sheet {
    fn new(width: usize, rows: usize) -> Sheet {
        Sheet {
            width,
            values: Vec::with_capacity(width * rows),
            tags: SmallVec::with_capacity(rows),
        }
    }

    fn len(&self) -> usize {
        self.tags.len()
    }

    fn row(&self, at: usize) -> &[Value] {
        &self.values[at * self.width..][..self.width]
    }

    /// Each row, with a tag that has its own number.
    fn numbered(&self) -> impl Iterator<Item = (Tag, &[Value])> {
        self.tags.iter().enumerate().map(|(at, tag)| (Tag { probe: at, ..*tag }, self.row(at)))
    }

    fn push(&mut self, tag: Tag, values: impl IntoIterator<Item = Value>) {
        self.values.extend(values);
        self.tags.push(tag);
        // The first tells how wide probes are, since those may have some partners after their pins.
        self.width = if self.len() == 1 { self.values.len() } else { self.width };
    }

    /// The numbers of its rows, with those of one probe together.
    fn by_probe(&self) -> SmallVec<[usize; 32]> {
        let mut places: SmallVec<[usize; 32]> = (0..self.len()).collect();
        places.sort_by_key(|&at| self.tags[at].probe);
        places
    }
}

fn pick<'a>(row: &'a [Value], places: &'a [usize]) -> impl Iterator<Item = Value> + 'a {
    places.iter().map(|&at| row[at].clone())
}

/// One batch of keys, on its way through a recipe. Whatever it has for a key that has been given up means nothing.
struct Pass<'a> {
    lend: Lend<'a>,
    /// Of each key, and what they may all still cost.
    costs: [u64; IN_PLACE_KEYS],
    max_cost: u64,
    left: u64,
}

const GIVEN_UP: u64 = u64::MAX / 2;

impl Pass<'_> {
    fn is_live(&self, owner: usize) -> bool {
        self.costs[owner] <= self.max_cost
    }

    /// Runs `work` on some rows, which says whose have failed. No lookup may be within it, since one may patch the segments.
    fn evaluate(&mut self, rows: usize, work: impl FnOnce(&mut dyn FnMut(Tag))) {
        fuel::count(IN_PLACE_ROW_FUEL * rows as u64);
        let costs = &mut self.costs;
        if fuel::attempt(IN_PLACE_FUEL, || work(&mut |tag| costs[tag.owner] = GIVEN_UP)).is_none() {
            costs.fill(GIVEN_UP);
        }
    }

    /// The rows of all `probes`, each with the tag of its probe.
    fn follow(&mut self, recipe: &Recipe, probes: &Sheet) -> Sheet {
        match recipe {
            _ if probes.len() == 0 => Sheet::new(recipe.width(), 0),
            Recipe::Rows(rows) => self.rows(rows, probes),
            Recipe::Referrers { route, partner, then } => {
                let referrers = self.probes_for_referrers(route, partner, probes);
                self.follow(then, &referrers)
            }
        }
    }

    /// The rows of a source, each with the number of its probe.
    fn carry(&mut self, Ingredient { places, recipe }: &Ingredient, probes: &Sheet) -> Sheet {
        let mut carried = Sheet::new(places.len(), probes.len());
        for (tag, values) in probes.numbered().filter(|(tag, _)| self.is_live(tag.owner)) {
            carried.push(tag, pick(values, places));
        }
        self.follow(recipe, &carried)
    }

    fn probes_for_referrers(
        &mut self,
        route: &Route,
        partner: &Ingredient,
        probes: &Sheet,
    ) -> Sheet {
        let Way::Referrers(referring) = &route.way else { unreachable!("it finds referrers") };
        // Such a probe also finds the rows that have no partner.
        for (tag, values) in probes.numbered().filter(|_| referring.otherwise.is_some()) {
            if partner.places.iter().all(|&at| values[at].is_null()) {
                self.costs[tag.owner] = GIVEN_UP;
            }
        }
        let partners = self.carry(partner, probes);
        let mut referrers = Sheet::new(partners.width + probes.width, partners.len());
        for (at, tag) in partners.tags.iter().enumerate() {
            if let Some(values) = referring_values(route, probes.row(tag.probe), partners.row(at)) {
                referrers.push(probes.tags[tag.probe], values);
            }
        }
        referrers
    }

    fn rows(&mut self, rows: &Rows, probes: &Sheet) -> Sheet {
        let mut found = Sheet::new(rows.wanted.len(), probes.len().max(4));
        let lacking = rows.lookup.as_ref().map(|it| self.look_up((rows, it), probes, &mut found));
        match (&rows.derived, lacking) {
            (_, Some(lacking)) if lacking.is_empty() => {}
            (None, lacking) => lacking
                .iter()
                .flatten()
                .for_each(|&at| self.costs[probes.tags[at].owner] = GIVEN_UP),
            (Some((derivation, derived)), None) => {
                let mut add = |tag, row: &[Value]| found.push(tag, pick(row, &rows.wanted));
                self.derive(derivation, derived, probes, &mut add);
            }
            (Some((derivation, derived)), Some(lacking)) => {
                let mut rest = Sheet::new(probes.width, lacking.len());
                lacking
                    .iter()
                    .for_each(|&at| rest.push(probes.tags[at], probes.row(at).iter().cloned()));
                self.derive(derivation, derived, &rest, &mut |tag, row| {
                    found.push(Tag { probe: lacking[tag.probe], ..tag }, pick(row, &rows.wanted))
                });
            }
        }
        self.select(rows, probes, found)
    }

    /// Adds the rows that are at hand to those `found`, each with the number of its probe. Gives the probes that lack some.
    fn look_up(
        &mut self,
        (rows, Lookup { index, key, is_single }): (&Rows, &Lookup),
        probes: &Sheet,
        found: &mut Sheet,
    ) -> SmallVec<[usize; 16]> {
        const LENT: usize = usize::MAX;
        let (mut keys, mut open) = (SmallVec::<[Key; 16]>::new(), SmallVec::<[usize; 16]>::new());
        for (tag, values) in probes.numbered().filter(|(tag, _)| self.is_live(tag.owner)) {
            open.push(tag.probe);
            keys.push(Key::of(key.iter().map(|given| match given {
                Given::Pin(pin) => &values[*pin],
                Given::Literal(value) => value,
            })));
        }
        let Pass { lend, costs, max_cost, left } = self;
        let heads = match is_single {
            true => Heads::new(*index, &keys, 1),
            false => Heads {
                first_rows: *max_cost as usize / 2,
                ..Heads::new(*index, &keys, usize::MAX)
            },
        };
        lend(heads, &mut |nth, head| {
            let probe = std::mem::replace(&mut open[nth], LENT);
            let (owner, cost) = (probes.tags[probe].owner, 1 + head.rows.len() as u64);
            costs[owner] += cost;
            if !head.is_complete
                || costs[owner] > *max_cost
                || cost > *left
                || head.rows.iter().any(|row| row.len() > MAX_IN_PLACE_ROW_BYTES)
            {
                return costs[owner] = GIVEN_UP;
            }
            *left -= cost;
            for row in head.rows.iter() {
                PackedRow::pick(row, &rows.wanted, &rows.missing, &mut found.values);
                found.tags.push(Tag { owner, probe });
            }
        });
        open.retain(|probe| *probe != LENT);
        open
    }

    /// Tests and projects the rows that have been `found`, and gives each the tag of its probe.
    fn select(&mut self, rows: &Rows, probes: &Sheet, mut found: Sheet) -> Sheet {
        let Rows { tests, filter, project, .. } = rows;
        if tests.is_empty() && filter.is_none() && project.is_none() {
            found.tags.iter_mut().for_each(|tag| *tag = probes.tags[tag.probe]);
            return found;
        }
        let mut selected = Sheet::new(project.as_ref().map_or(found.width, Vec::len), found.len());
        let select = |row: &[Value], probe: &[Value], out: &mut Vec<Value>| -> Result<bool> {
            let context = Context::default();
            if !tests.iter().all(|&(column, pin)| row[column].sql_cmp(&probe[pin]).is_eq())
                || !filter.as_ref().map_or(Ok(true), |filter| filter.holds(row, &context))?
            {
                return Ok(false);
            }
            let Some(project) = project else {
                out.extend_from_slice(row);
                return Ok(true);
            };
            for expr in project {
                out.push(match expr {
                    Expr::Column(column) => row[*column].clone(),
                    expr => expr.eval(row, &context)?,
                });
            }
            Ok(true)
        };
        self.evaluate(found.len(), |fail| {
            for (at, &tag) in found.tags.iter().enumerate() {
                match select(found.row(at), probes.row(tag.probe), &mut selected.values) {
                    Ok(true) => selected.tags.push(probes.tags[tag.probe]),
                    Ok(false) => {}
                    Err(_) => {
                        selected.values.truncate(selected.len() * selected.width);
                        fail(tag);
                    }
                }
            }
        });
        selected
    }

    /// Shows `add` whole rows of a materialization, each with the number of its probe. They may not have its values.
    fn derive(&mut self, derivation: &Derivation, derived: &Derived, probes: &Sheet, add: Add) {
        match (derivation, derived) {
            (Derivation::Groups(groups), Derived::Groups { source, reduce }) => {
                let rows = self.carry(source, probes);
                self.group((groups, reduce), &rows, add);
            }
            (Derivation::Join(join), Derived::Join { root, partners, known, pins }) => {
                let roots = self.carry(root, probes);
                let rows = joined(join, roots, (probes, *pins), known);
                self.join((join, partners), rows, add);
            }
            (Derivation::Pairs(pairs), Derived::Pairs { nth, first, second }) => {
                let firsts = self.carry(first, probes);
                self.pair((pairs, *nth, second), (probes, &firsts), add);
            }
            _ => unreachable!("a route goes the way of its derivation"),
        }
    }

    fn group(&mut self, (groups, reduce): (&Groups, &Selection), rows: &Sheet, add: Add) {
        if rows.len() == 0 {
            return;
        }
        let (places, mut collector) = (rows.by_probe(), reduce.collector());
        self.evaluate(rows.len(), |fail| {
            for run in places.chunk_by(|&a, &b| rows.tags[a].probe == rows.tags[b].probe) {
                run.iter().for_each(|&at| collector.push(rows.row(at)));
                let (found, tag) = (collector.take(), rows.tags[run[0]]);
                if !found.errors.is_empty() {
                    fail(tag);
                    continue;
                }
                for group in found.groups {
                    groups.row_of_selected(group).map_or_else(|_| fail(tag), |row| add(tag, &row));
                }
            }
        });
    }

    fn join(
        &mut self,
        (join, partners): (&StoredJoin, &[(usize, Recipe)]),
        mut rows: Sheet,
        add: Add,
    ) {
        for (nth, recipe) in partners {
            let (part, start) = (&join.parts[*nth], join.start_of(*nth));
            let mut probes = Sheet::new(part.key.len(), rows.len());
            for (tag, row) in rows.numbered() {
                if part.null_safe || !part.key.iter().any(|&it| row[it].is_null()) {
                    probes.push(tag, pick(row, &part.key));
                }
            }
            let mut found = self.follow(recipe, &probes);
            for (tag, partner) in found.tags.iter().zip(found.values.chunks_mut(found.width)) {
                rows.values[tag.probe * rows.width + start..][..partner.len()]
                    .swap_with_slice(partner);
            }
        }
        let mut whole = Vec::new();
        self.evaluate(rows.len(), |fail| {
            for (at, &tag) in rows.tags.iter().enumerate() {
                if join.computed.is_empty() {
                    add(tag, rows.row(at));
                    continue;
                }
                rows.row(at).clone_into(&mut whole);
                evaluate_into(&join.computed, rows.row(at), &Context::default(), &mut whole)
                    .map_or_else(|_| fail(tag), |()| add(tag, &whole));
            }
        });
    }

    fn pair(
        &mut self,
        (pairs, nth, second): (&Pairs, usize, &Ingredient),
        (probes, firsts): (&Sheet, &Sheet),
        add: Add,
    ) {
        let on = &pairs.sides[nth].on;
        let mut sought = Sheet::new(second.places.len() + on.len(), firsts.len());
        for (tag, row) in
            firsts.numbered().filter(|(_, row)| !on.iter().any(|&at| row[at].is_null()))
        {
            let outer = probes.row(firsts.tags[tag.probe].probe);
            sought.push(tag, pick(outer, &second.places).chain(pick(row, on)));
        }
        let seconds = self.follow(&second.recipe, &sought);
        for (at, tag) in seconds.tags.iter().enumerate() {
            let mut kept = [firsts.row(tag.probe), seconds.row(at)];
            kept.rotate_left(nth);
            add(firsts.tags[tag.probe], &pairs.row(kept));
        }
    }
}

type Add<'a> = &'a mut dyn FnMut(Tag, &[Value]);

/// The rows of a join that have these `roots`, with the partners that are `known` to their probes, and NULL for the others.
fn joined(
    join: &StoredJoin,
    roots: Sheet,
    (probes, pins): (&Sheet, usize),
    known: &[usize],
) -> Sheet {
    let (width, mut values) = (join.start_of(join.parts.len()), roots.values.into_iter());
    let mut rows = Sheet { tags: roots.tags, ..Sheet::new(width, 0) };
    rows.values.reserve(width * rows.len());
    for (at, tag) in rows.tags.iter().enumerate() {
        rows.values.extend(values.by_ref().take(roots.width));
        rows.values.resize((at + 1) * width, Value::Null);
        place_known(join, known, &probes.row(tag.probe)[pins..], &mut rows.values[at * width..]);
    }
    rows
}
