//! Says which indexes and materializations a view needs, by planning its reads as if any could be had.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use weir_expr::{Context, Expr, SortKey};
use weir_plan::{
    Advice, Catalog, Column, Derivation, Edit, Groups, Index, Object, Plan, Reader, Table, Top,
    View,
};
use weir_types::{Error, IndexId, Notice, Result, SqlState, TableId, Type, Value, panics};

use super::estimate::PAGE_ROWS;
use super::held::{Uses, as_if_whole};
use super::{Compiled, Planner};
use crate::caveat::caveats;
use crate::step::Step;

pub(super) struct Advisor<'a> {
    fresh_id: &'a mut dyn FnMut() -> u32,
    /// Whether indexes may be made for orders, as well as for keys.
    pub advises_orders: bool,
    /// Whether the read has proved wasteful even with those, so that its tests are provided for too.
    pub is_thorough: bool,
    /// Whether it may then have materializations of which one write can change any number of keys.
    pub may_fan_out: bool,
    /// What has been made, whether or not it came to be used.
    made: Vec<Object>,
    /// The new materialized groups that a trial has found the view to need. Those that differ only in their aggregates,
    /// as those of sibling subqueries do, are made as one.
    pub siblings: Vec<Groups>,
    /// The catalog in which indexes are as narrow as they really are, if it is planned with another.
    actual: Option<&'a Catalog>,
}

impl<'a> Advisor<'a> {
    fn new(fresh_id: &'a mut dyn FnMut() -> u32, is_thorough: bool) -> Self {
        let (made, siblings, actual) = Default::default();
        Advisor {
            fresh_id,
            advises_orders: true,
            is_thorough,
            may_fan_out: true,
            made,
            siblings,
            actual,
        }
    }

    /// Whether an index that exists would have to be replaced, if these `columns` were read through it.
    pub fn would_widen(&self, id: IndexId, columns: &BTreeSet<usize>) -> bool {
        let existing = self.actual.and_then(|catalog| Some((catalog, catalog.index(id)?)));
        existing.is_some_and(|(catalog, index)| !columns.iter().all(|&it| catalog.holds(index, it)))
    }

    pub fn has_made(&self, id: IndexId) -> bool {
        self.made.iter().any(|object| matches!(object, Object::Index(index) if index.id == id))
    }
}

/// What `reader` needs, which is a way to read `view`. Fails if the view cannot be kept at all.
pub fn advise(
    view: &View,
    reader: &Reader,
    catalog: &Catalog,
    fresh_id: &mut dyn FnMut() -> u32,
) -> Result<Advice> {
    panics::contain(|| advice_for(view, reader, catalog, fresh_id))
}

fn advice_for(
    view: &View,
    reader: &Reader,
    catalog: &Catalog,
    fresh_id: &mut dyn FnMut() -> u32,
) -> Result<Advice> {
    admit(&view.query.plan)?;
    let mut planner = Planner::new(&as_if_whole(catalog), None);
    planner.catalog.apply(&[View { readers: vec![reader.clone()], ..view.clone() }.into()]);
    let read = read_of(view, reader, &view.query.order);
    let (trial, with) = as_if_advised(read.clone(), &planner.catalog, false)?;
    let siblings = trial.step.all().filter_map(|step| {
        let new = Some(step.access()?.table).filter(|&id| catalog.table(id).is_none())?;
        match with.table(new)?.derivation.as_deref()? {
            Derivation::Groups(groups) => catalog.table(groups.source).map(|_| groups.clone()),
            Derivation::Join(_) | Derivation::Pairs(_) => None,
        }
    });
    planner.advisor = Some(Advisor {
        siblings: siblings.collect(),
        actual: Some(catalog),
        ..Advisor::new(fresh_id, false)
    });

    let compiled = planner.compile(read.clone(), &[])?;
    let notices = caveats(&read, &compiled, &planner.catalog);
    let mut declared = declared_reads(view, reader).into_iter();
    let mut steps = Vec::from_iter(declared.next().map(|_| compiled.step));
    for read in declared {
        steps.push(planner.compile(read, &[])?.step);
    }
    for read in &reader.learned {
        let advisor = planner.advisor.as_mut().expect("set above");
        (advisor.is_thorough, advisor.may_fan_out) = (read.is_thorough, read.may_fan_out);
        steps.push(planner.compile(read.pattern.clone(), &[])?.step);
    }
    planner.advisor.as_mut().expect("set above").is_thorough = false;

    let used =
        |step: &Step| step.all().filter_map(Step::access).map(|access| access.index).collect_vec();
    let mut uses = Uses::of(&steps);
    let mut indexes = BTreeSet::from_iter(steps.iter().flat_map(used));
    let tables =
        indexes.iter().filter_map(|&id| planner.catalog.index(id)).map(|index| index.table);
    let mut tables = BTreeSet::from_iter(tables.flat_map(|table| planner.catalog.beneath(table)));
    planner.provide_for_upqueries(&steps, &tables, &mut uses);
    indexes.extend(uses.indexes());
    // A read whose materialization proves unfit must still be able to look the key up. That is rare, so no index is
    // widened for it, and none is made for an expression that can only be too costly.
    let mut read = steps.iter().flat_map(Step::all).filter_map(Step::access);
    if !reader.key.is_empty() && read.any(|it| planner.catalog.can_raise(it.table)) {
        planner.advisor.as_mut().expect("set above").advises_orders = false;
        planner.uses_materialized = false;
        indexes.extend(used(&planner.compile(read_of(view, reader, &[]), &[])?.step));
    }
    tables.extend(indexes.iter().filter_map(|&id| planner.catalog.index(id)).map(|it| it.table));
    indexes.extend(tables.iter().filter_map(|&id| planner.catalog.table(id)).map(|it| it.primary));
    let Advisor { mut made, fresh_id, .. } = planner.advisor.take().expect("set above");
    made.retain(|object| match object {
        Object::Table(table) => tables.contains(&table.id),
        Object::Index(index) => indexes.contains(&index.id),
        _ => false,
    });
    let notices = notices.into_iter().map(Notice::new).collect();
    let mut advice = Advice { made, indexes: indexes.into_iter().collect(), notices };
    uses.narrow(&mut advice, (catalog, &planner.catalog), fresh_id);
    Ok(advice)
}

/// How a read with this `pattern` would be planned once all had been learned of it, and with what catalog.
pub(crate) fn advised(pattern: Plan, catalog: &Catalog) -> Result<(Compiled, Catalog)> {
    as_if_advised(pattern, catalog, true)
}

fn as_if_advised(read: Plan, catalog: &Catalog, is_thorough: bool) -> Result<(Compiled, Catalog)> {
    with_advisor(catalog, is_thorough, |mut planner| {
        Ok((planner.compile(read, &[])?, planner.catalog))
    })
}

/// Lends out a planner that makes whatever it could use, in a catalog of its own.
pub(super) fn with_advisor<T>(
    catalog: &Catalog,
    is_thorough: bool,
    plan: impl FnOnce(Planner) -> T,
) -> T {
    // A catalog that is being advised has objects whose ids it does not yet know to be taken.
    let mut ids = catalog.ids();
    let is_free =
        |&id: &u32| catalog.table(TableId(id)).is_none() && catalog.index(IndexId(id)).is_none();
    let fresh_id =
        &mut || std::iter::repeat_with(|| ids.allocate()).find(is_free).expect("it never ends");
    let mut planner = Planner::new(catalog, None);
    planner.advisor = Some(Advisor::new(fresh_id, is_thorough));
    plan(planner)
}

/// The reads that a reader is provided for before it has learned any. The first is that of a key, in the view's order.
pub(super) fn declared_reads(view: &View, reader: &Reader) -> Vec<Plan> {
    // A view that is indexed is probably never read whole, unless its own limit makes that short.
    let is_keyed_elsewhere =
        reader.key.is_empty() && view.readers.iter().any(|other| !other.key.is_empty());
    if is_keyed_elsewhere && !has_outer_limit(&view.query.plan) {
        return Vec::new();
    }
    // A view that numbers its rows is read from the first of them, whether or not it says how many.
    let numbers = |plan: &Plan| matches!(plan, Plan::TopK { top, .. } if top.numbering.is_some());
    let numbered = view
        .query
        .plan
        .operators()
        .any(numbers)
        .then(|| first_page(read_of(view, reader, &[]), &[]));
    [read_of(view, reader, &view.query.order)].into_iter().chain(numbered).collect()
}

fn has_outer_limit(plan: &Plan) -> bool {
    match plan {
        Plan::Project { input, .. } | Plan::Filter { input, .. } => has_outer_limit(input),
        Plan::TopK { top, .. } => top.partition.is_empty() && top.limit.is_some(),
        _ => false,
    }
}

/// A read of one key. If there is an `order`, it is of the first page in that.
pub(crate) fn read_of(view: &View, reader: &Reader, order: &[SortKey]) -> Plan {
    let rows = Plan::View { id: view.id, width: view.query.plan.width() };
    let pins = reader
        .key
        .iter()
        .enumerate()
        .map(|(at, &column)| Expr::Column(column).equals(Expr::Param(at)));
    let rows = rows.filter(Expr::and(pins));
    if order.is_empty() { rows } else { first_page(rows, order) }
}

fn first_page(rows: Plan, order: &[SortKey]) -> Plan {
    let limit = Some(Expr::literal(PAGE_ROWS as i64));
    rows.top_k(Top { order: order.to_vec(), limit, ..Top::default() })
}

impl Planner<'_> {
    /// Makes an index. There must be an advisor.
    pub(super) fn add_index(&mut self, table: TableId, order: &[SortKey]) -> Arc<Index> {
        let advisor = self.advisor.as_mut().expect("only an advisor makes indexes");
        let columns = order.iter().map(|key| key.column).collect();
        let reordered =
            order.iter().copied().filter(|key| *key != SortKey::ascending(key.column)).collect();
        let index = Index::new(IndexId((advisor.fresh_id)()), table, columns);
        let index = Arc::new(Index { reordered, implicit: true, ..index });
        self.make(Object::Index(index.clone()));
        index
    }

    /// Makes a materialization, if there is an advisor.
    pub(super) fn add_materialized(&mut self, derivation: Derivation) -> Option<TableId> {
        let advisor = self.advisor.as_mut()?;
        let (id, primary) = (TableId((advisor.fresh_id)()), IndexId((advisor.fresh_id)()));
        let (key, columns) = columns_of(&derivation, &self.catalog);
        let index =
            Index { unique: true, implicit: true, ..Index::new(primary, id, (0..key).collect()) };
        let (name, derivation) = (format!("materialization_{}", id.0), Some(Arc::new(derivation)));
        let table = Table { derivation, ..Table::new(id, name, columns, primary) };
        self.make(Object::Table(Arc::new(table)));
        self.make(Object::Index(Arc::new(index)));
        Some(id)
    }

    fn make(&mut self, object: Object) {
        self.catalog.apply(&[Edit::Put(object.clone())]);
        self.advisor.as_mut().expect("only an advisor makes things").made.push(object);
    }
}

/// How many columns the primary key of a materialization has, and all its columns. Their names are for
/// `EXPLAIN`. Nothing that reads them needs a type.
fn columns_of(derivation: &Derivation, catalog: &Catalog) -> (usize, Vec<Column>) {
    let named = |name: &str| Column::new(name, Type::Unknown);
    let copied = |columns: &[Column], expr: &Expr| {
        named(expr.columns().first().map_or("constant", |&c| &columns[c].name))
    };
    let table = |id| catalog.table(id).expect("a source exists");
    let mut columns = Vec::new();
    let key = match derivation {
        Derivation::Groups(groups) => {
            columns
                .extend(groups.key.iter().map(|expr| copied(&table(groups.source).columns, expr)));
            columns
                .extend(groups.aggregates.iter().map(|aggregate| named(aggregate.function.name())));
            columns.push(named("state"));
            groups.key.len()
        }
        Derivation::Join(join) => {
            for part in &join.parts {
                columns.extend(
                    part.columns.iter().map(|expr| copied(&table(part.table).columns, expr)),
                );
            }
            let computed = join.computed.iter().map(|expr| copied(&columns, expr)).collect_vec();
            columns.extend(computed);
            catalog.primary_key(table(join.parts[0].table)).columns.len()
        }
        Derivation::Pairs(pairs) => {
            columns.extend(pairs.layout().map(|(nth, at)| {
                named(&table(pairs.sides[nth].table).columns[pairs.sides[nth].columns[at]].name)
            }));
            pairs.key_columns()
        }
    };
    (key, columns)
}

/// Refuses a plan that would not give the same rows each time that it was run at one position.
fn admit(plan: &Plan) -> Result<()> {
    for operator in plan.operators() {
        if operator.exprs().into_iter().any(Expr::is_volatile) {
            return Err(Error::unsupported("a volatile function in a materialized view"));
        }
        if operator.exprs().iter().any(|expr| expr.contains(&|node| matches!(node, Expr::Param(_))))
        {
            return Err(Error::unsupported("a parameter in a materialized view"));
        }
        let Plan::TopK { top, .. } = operator else { continue };
        let offset = (&top.offset, "OFFSET", SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);
        for (count, clause, code) in
            [offset, (&top.limit, "LIMIT", SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE)]
        {
            let count =
                count.as_ref().map(|count| count.eval(&[], &Context::default())).transpose()?;
            if let Some(Value::Int(..0)) = count {
                return Err(Error::new(code, format!("{clause} must not be negative")));
            }
        }
    }
    Ok(())
}
