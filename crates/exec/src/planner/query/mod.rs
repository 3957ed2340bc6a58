//! Plans a query of tables so that it uses what has been made for views.
//!
//! Queries are not matched with views, but with their parts. A query is planned as if it were a view, and so finds
//! each index and materialization that fits, whichever view that was made for. Two things set it apart from a view:
//!
//! - It has its key written in, where a view has it from its reader. [`keys`] lifts that out of each aggregate.
//! - It may have a parameter where the view has a constant, or spell a test in another way. [`respell`] finds those.
//!   The query then gets a further plan, for when its parameters have the view's values.

mod keys;
mod respell;
mod wanted;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use itertools::Itertools;
use weir_expr::{Context, Expr};
use weir_plan::{Catalog, Plan, Query, Reader, View};
use weir_types::{IndexId, Result, TableId, Value, fuel};

use self::respell::{Choice, Sites};
pub use self::wanted::Wanted;
use super::{Compiled, Planner};
use crate::limits::{MAX_QUERY_PLANS, MAX_SPELLINGS_TRIED};
use crate::{Explanation, Program};

/// The plans of a query of tables.
pub(crate) struct QueryPlans {
    pub query: Query,
    /// The plan for any parameters.
    pub general: Arc<Compiled>,
    /// Those whose cost does not grow with a table, the best first. The last may be the general one.
    pub keyed: Vec<Guarded>,
    /// Whether the general one has proved to cost as much as a scan after all.
    pub has_walked_far: AtomicBool,
}

/// A plan that is right if each of some constants has a certain value.
#[derive(Hash)]
pub(crate) struct Guarded {
    pub guards: Vec<(Expr, Value)>,
    pub compiled: Arc<Compiled>,
}

impl QueryPlans {
    pub fn of(query: &Query, catalog: &Catalog) -> Result<QueryPlans> {
        let compile = |(plan, kept): (Plan, Vec<Expr>)| {
            let mut planner = Planner { is_query: true, kept, ..Planner::new(catalog, None) };
            let compiled = Arc::new(planner.compile(plan, &query.order)?);
            Ok((compiled, planner.is_keyed))
        };
        let (general, is_keyed) = compile((query.plan.clone(), Vec::new()))?;
        let sites = Sites::of(&query.plan, &materializations_over(&query.plan, catalog), catalog);
        let usual = materializations_read(&general, catalog);

        // A query may need several materializations, each with constants of its own. So choices that are of use by
        // themselves are also tried together.
        let (mut untried, mut tried) = (sites.choices(), Vec::<Choice>::new());
        let mut useful = Vec::<(Choice, BTreeSet<TableId>, Guarded)>::new();
        while let Some(choice) = untried.pop().filter(|_| tried.len() < MAX_SPELLINGS_TRIED) {
            if tried.contains(&choice) {
                continue;
            }
            tried.push(choice.clone());
            let Some(guards) = sites.guards(&choice) else { continue };
            let (compiled, is_keyed) = compile(sites.respelled(&query.plan, &choice))?;
            let read = materializations_read(&compiled, catalog);
            let is_known = |(_, known, other): &(_, BTreeSet<_>, Guarded)| {
                read.is_subset(known) && other.guards.iter().all(|guard| guards.contains(guard))
            };
            if read.is_subset(&usual) || useful.iter().any(is_known) {
                continue;
            }
            untried.extend(useful.iter().filter_map(|(other, ..)| choice.with(other)));
            let read = if is_keyed { read } else { BTreeSet::new() };
            useful.push((choice, read, Guarded { guards, compiled }));
        }
        useful.retain(|(_, read, _)| !read.is_empty());
        useful.sort_by_key(|(_, read, plan)| (Reverse(read.len()), plan.guards.len()));
        let mut keyed =
            useful.into_iter().map(|(.., plan)| plan).take(MAX_QUERY_PLANS).collect_vec();
        keyed.extend(is_keyed.then(|| Guarded { guards: Vec::new(), compiled: general.clone() }));
        Ok(QueryPlans { query: query.clone(), general, keyed, has_walked_far: false.into() })
    }

    /// The plan for these parameters, unless all would scan. The query is then better planned with their values.
    pub fn keyed_for(&self, params: &[Value]) -> Option<&Arc<Compiled>> {
        let holds = |(constant, wanted): &(Expr, Value)| match constant {
            Expr::Param(number) => params.get(*number) == Some(wanted),
            _ => fuel::attempt(fuel::SLICE, || constant.eval(&[], &Context::new(params, 0)))
                .is_some_and(|value| value.as_ref() == Ok(wanted)),
        };
        let Guarded { compiled, .. } =
            self.keyed.iter().find(|plan| plan.guards.iter().all(holds))?;
        let scans = Arc::ptr_eq(compiled, &self.general) && self.has_walked_far.load(Relaxed);
        (!scans).then_some(compiled)
    }
}

/// One plan of a query of tables, for `EXPLAIN`.
pub struct QueryPlan<'c> {
    /// What its parameters must be for this plan, if anything.
    pub condition: Option<String>,
    /// The view whose indexes and materializations it reads, if any.
    pub served_by: Option<(&'c View, &'c Reader)>,
    /// Its steps.
    pub explanation: Explanation,
}

impl Program {
    /// The plans of a query of tables that do not scan, in the order in which they are tried. If there are `params`,
    /// only the one for those.
    pub fn keyed_plans(&self, params: Option<&[Value]>) -> Vec<QueryPlan<'_>> {
        let Some(plans) = &self.plans else { return Vec::new() };
        let chosen = params.map(|params| plans.keyed_for(params));
        let is_chosen = |plan: &&Guarded| {
            chosen.is_none_or(|it| it.is_some_and(|it| Arc::ptr_eq(it, &plan.compiled)))
        };
        let describe = |Guarded { guards, compiled }: &Guarded| QueryPlan {
            condition: (!guards.is_empty()).then(|| {
                guards
                    .iter()
                    .map(|(constant, value)| format!("{constant} is {value}"))
                    .join(" and ")
            }),
            served_by: serving_reader(compiled, self.catalog()),
            explanation: Explanation::of_steps(compiled, self.catalog()),
        };
        let mut all = plans.keyed.iter().filter(is_chosen).map(describe).collect_vec();
        all.truncate(
            all.iter().position(|plan| plan.condition.is_none()).map_or(all.len(), |at| at + 1),
        );
        all
    }

    /// Whether it is a query that names no materialized view.
    pub fn is_of_tables(&self) -> bool {
        self.plans.is_some()
    }

    /// Whether it is such a one, and with these parameters may read as many rows as a table has.
    pub fn scans(&self, params: &[Value]) -> bool {
        self.plans.is_some() && self.compiled_for(params).is_none()
    }

    /// Whether it is such a one, and only ever looks keys up in the indexes of its tables.
    pub fn only_looks_up(&self) -> bool {
        let is_plain = |only: &Guarded| {
            only.guards.is_empty()
                && materializations_read(&only.compiled, self.catalog()).is_empty()
        };
        self.plans
            .as_ref()
            .is_some_and(|plans| matches!(&plans.keyed[..], [only] if is_plain(only)))
    }

    /// For such a one, the way of reading a view whose indexes and materializations serve it best, if any do.
    pub fn serving_reader(&self) -> Option<(&View, &Reader)> {
        let plans = &self.plans.as_ref()?.keyed;
        plans.iter().find_map(|plan| serving_reader(&plan.compiled, self.catalog()))
    }
}

/// The tables that `plan` names.
pub(crate) fn tables_of(plan: &Plan) -> BTreeSet<TableId> {
    let id = |plan: &Plan| if let Plan::Table { id, .. } = plan { Some(*id) } else { None };
    plan.operators().filter_map(id).collect()
}

/// Those that are derived from the tables of `plan` alone.
fn materializations_over(plan: &Plan, catalog: &Catalog) -> BTreeSet<TableId> {
    let named = tables_of(plan);
    let (mut found, mut unvisited) = (BTreeSet::new(), Vec::from_iter(named.iter().copied()));
    while let Some(source) = unvisited.pop() {
        for &id in catalog.derived_from(source) {
            let sources = catalog.table(id).and_then(|table| table.derivation.as_deref());
            let is_at_hand = |source| named.contains(&source) || found.contains(&source);
            if sources.is_some_and(|it| it.sources().into_iter().all(is_at_hand))
                && found.insert(id)
            {
                unvisited.push(id);
            }
        }
    }
    found
}

/// Those that `compiled` reads, and those beneath them.
pub(crate) fn materializations_read(compiled: &Compiled, catalog: &Catalog) -> BTreeSet<TableId> {
    let is_derived = |id: &TableId| catalog.table(*id).is_some_and(|it| it.derivation.is_some());
    let read = compiled.step.accesses().into_iter().map(|access| access.table).filter(is_derived);
    read.flat_map(|id| catalog.beneath(id)).filter(is_derived).collect()
}

/// The reader for which most of what `compiled` reads was made. Of several, the one that needs least else.
pub(crate) fn serving_reader<'c>(
    compiled: &Compiled,
    catalog: &'c Catalog,
) -> Option<(&'c View, &'c Reader)> {
    let read = compiled.step.accesses().into_iter().map(|access| access.index).collect_vec();
    let is_for_views = |id: &IndexId| catalog.index(*id).is_some_and(|index| index.implicit);
    let made = read.iter().copied().filter(is_for_views).unique().collect_vec();
    (!made.is_empty()).then_some(())?;
    let readers = catalog.views().flat_map(|view| view.readers.iter().map(move |it| (&**view, it)));
    let shared = |of: &[IndexId], reader: &Reader| {
        of.iter().filter(|id| reader.indexes.contains(id)).count()
    };
    readers.filter(|(_, reader)| shared(&made, reader) > 0).min_by_key(|(_, reader)| {
        (Reverse((shared(&made, reader), shared(&read, reader))), reader.indexes.len())
    })
}
