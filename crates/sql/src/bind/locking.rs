//! `FOR UPDATE` and the like.
//!
//! A `SELECT` that locks rows becomes a [step](super::chain) of its statement, so it runs once however often it is
//! named. The primary keys of its tables go along as further columns.

use pg_query::protobuf::{
    LimitOption, LockClauseStrength, LockWaitPolicy, LockingClause, RangeVar, SelectStmt,
};
use pg_query::{Node, NodeEnum};
use weir_expr::Expr;
use weir_plan::{
    JoinKind, LockStrength, LockTarget, LockingQuery, Plan, WaitPolicy, is_system_table,
};
use weir_types::{Error, Result, TableId, Type};

use super::Binder;
use super::from::Source;
use super::query::{Output, Rows, Ties};
use crate::Statement;
use crate::ast::{bail, cast, refuse};
use crate::symbol::innermost_level;

/// A table whose rows are behind those of a plan.
#[derive(Clone, Debug)]
pub(super) struct Origin {
    /// The name of the item of `FROM` that it is in.
    item: String,
    /// Whether that item has a limit, which chooses its rows before any is locked.
    is_limited: bool,
    /// The outermost view that it is beneath.
    view: Option<weir_types::ViewId>,
    /// The table and the columns that have its primary key, or else why it cannot be locked.
    rows: Result<(TableId, Vec<usize>), &'static str>,
}

impl Origin {
    fn new(rows: Result<(TableId, Vec<usize>), &'static str>) -> Origin {
        Origin { item: String::new(), is_limited: false, view: None, rows }
    }

    /// Takes note that `width` columns have been put before those of its item.
    pub fn shift(&mut self, width: usize) {
        self.rows.iter_mut().flat_map(|(_, key)| key).for_each(|column| *column += width);
    }

    /// Takes note that an outer join may put NULLs in place of its row.
    pub fn pad(&mut self) {
        self.rows = self.rows.clone().and(Err("the nullable side of an outer join"));
    }
}

const MERGED: &str = "a subquery or view with groups, DISTINCT, windows or set operations";

fn strength_and_policy(clause: &LockingClause) -> (LockStrength, WaitPolicy) {
    let strength = match clause.strength() {
        LockClauseStrength::LcsForkeyshare => LockStrength::KeyShare,
        LockClauseStrength::LcsForshare => LockStrength::Share,
        LockClauseStrength::LcsFornokeyupdate => LockStrength::NoKeyUpdate,
        _ => LockStrength::Update,
    };
    let policy = match clause.wait_policy() {
        LockWaitPolicy::LockWaitSkip => WaitPolicy::Skip,
        LockWaitPolicy::LockWaitError => WaitPolicy::NoWait,
        _ => WaitPolicy::Wait,
    };
    (strength, policy)
}

impl Binder<'_> {
    /// What `select` locks of the rows of its `source`.
    pub(super) fn lock_targets(
        &self,
        select: &SelectStmt,
        source: &Source,
    ) -> Result<Vec<LockTarget>> {
        let mut clauses = Vec::new();
        for clause in &select.locking_clause {
            let clause = cast!(clause, LockingClause);
            let ((strength, policy), mut names) = (strength_and_policy(clause), Vec::new());
            for relation in &clause.locked_rels {
                let RangeVar { schemaname, relname: name, .. } = cast!(relation, RangeVar);
                let words = strength.clause();
                if !schemaname.is_empty() {
                    bail!(SYNTAX_ERROR, "{words} must specify unqualified relation names");
                } else if source.scope.relation(name).is_none() {
                    bail!(
                        UNDEFINED_TABLE,
                        "relation \"{name}\" in {words} clause not found in FROM clause"
                    );
                } else if self.is_with_query(name, &select.from_clause) {
                    bail!(FEATURE_NOT_SUPPORTED, "{words} cannot be applied to a WITH query");
                }
                if source.scope.relation(name).is_some_and(|it| it.is_join) {
                    bail!(FEATURE_NOT_SUPPORTED, "{words} cannot be applied to a join");
                }
                names.push(name);
            }
            clauses.push((strength, policy, names));
        }
        let mut targets = Vec::new();
        for Origin { item, is_limited, view, rows } in &source.scope.origins {
            let applying =
                clauses.iter().filter(|(.., names)| names.is_empty() || names.contains(&item));
            let strongest =
                applying.map(|it| (it.0, it.1)).reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)));
            let Some((strength, wait)) = strongest else { continue };
            let refusal = |what| Error::unsupported(format!("{} of {what}", strength.clause()));
            let (table, key) = rows.clone().map_err(refusal)?;
            refuse(
                *is_limited && wait == WaitPolicy::Skip,
                "SKIP LOCKED outside the subquery or view that has the LIMIT",
            )?;
            targets.push(LockTarget { table, view: *view, key, strength, wait });
        }
        Ok(targets)
    }

    /// Notes the tables behind one `item` of `FROM`, which is no join, while its `source` is still apart from the others.
    pub(super) fn note_origins(&self, item: &Node, source: &mut Source) {
        let name = source.scope.relations.first().map_or("", |it| &it.name);
        if self.notes_origins && !self.is_with_query(name, [item]) {
            let named = |origin| Origin { item: name.to_owned(), ..origin };
            source.scope.origins = self.origins(&source.plan).into_iter().map(named).collect();
        }
    }

    /// Whether the item of `from` that is called `name` is a reference to a `WITH` query.
    fn is_with_query<'n>(&self, name: &str, from: impl IntoIterator<Item = &'n Node>) -> bool {
        let mut items = Vec::from_iter(from);
        while let Some(item) = items.pop() {
            match &item.node {
                Some(NodeEnum::JoinExpr(join)) => {
                    items.extend([&join.larg, &join.rarg].into_iter().flatten().map(|it| &**it));
                }
                Some(NodeEnum::RangeVar(RangeVar { schemaname, relname, alias, .. }))
                    if alias.as_ref().map_or(relname, |alias| &alias.aliasname) == name =>
                {
                    return schemaname.is_empty() && self.ctes.iter().any(|it| it.name == *relname);
                }
                _ => {}
            }
        }
        false
    }

    /// The tables behind the rows of `plan`. A subquery keeps their keys, since its rows' order rests on those.
    fn origins(&self, plan: &Plan) -> Vec<Origin> {
        let merged = || {
            let is_relation = |it: &Plan| matches!(it, Plan::Table { .. } | Plan::View { .. });
            let has_rows = plan.operators().any(is_relation);
            Vec::from_iter(has_rows.then_some(Origin::new(Err(MERGED))))
        };
        let through = |input: &Plan, place: &dyn Fn(usize) -> Option<usize>| {
            let moved = |(table, key): (TableId, Vec<usize>)| {
                Ok((table, key.into_iter().map(place).collect::<Option<_>>().ok_or(MERGED)?))
            };
            let origins = self.origins(input).into_iter();
            origins.map(|origin| Origin { rows: origin.rows.and_then(moved), ..origin }).collect()
        };
        match plan {
            Plan::Table { id, .. } => {
                let table = self.catalog.table(*id).filter(|_| !is_system_table(*id));
                let key = table.map(|table| self.catalog.primary_key(table).columns.clone());
                Vec::from_iter(key.map(|key| Origin::new(Ok((*id, key)))))
            }
            // A materialized view is derived state, which is never locked.
            Plan::View { id, width } => {
                let mut origins = self.plain_views.get(id).map_or_else(Vec::new, |(query, _)| {
                    through(&query.plan, &|column| (column < *width).then_some(column))
                });
                origins.iter_mut().for_each(|it| it.view = Some(*id));
                origins
            }
            Plan::Constant { .. } | Plan::WorkingTable { .. } | Plan::WithSubplans { .. } => {
                Vec::new()
            }
            Plan::FlatMap { .. } if self.reads_locked_rows(plan) => {
                vec![Origin::new(Err("a subquery that locks rows itself"))]
            }
            Plan::Filter { input, .. } | Plan::FlatMap { input, .. } => self.origins(input),
            Plan::Project { input, exprs } => {
                through(input, &|column| exprs.iter().position(|it| it.as_column() == Some(column)))
            }
            Plan::Join { kind, left, right, .. } => {
                let shifted = |mut origin: Origin| {
                    match kind {
                        JoinKind::Left => origin.pad(),
                        _ => origin.shift(left.width()),
                    }
                    origin
                };
                let right = if kind.keeps_right() { self.origins(right) } else { Vec::new() };
                self.origins(left).into_iter().chain(right.into_iter().map(shifted)).collect()
            }
            Plan::TopK { input, top } if top.partition.is_empty() && top.numbering.is_none() => {
                let mut origins = self.origins(input);
                origins.iter_mut().for_each(|it| it.is_limited |= top.limit.is_some());
                origins
            }
            Plan::Union(inputs) if inputs.len() == 1 => self.origins(&inputs[0]),
            Plan::TopK { .. }
            | Plan::Aggregate { .. }
            | Plan::Union(_)
            | Plan::Window { .. }
            | Plan::Recursive { .. } => merged(),
        }
    }

    /// The rows of `select`, once it has locked the `targets` of those that its limit takes from `rows`.
    pub(super) fn lock(
        &mut self,
        (mut rows, mut targets): (Rows, Vec<LockTarget>),
        select: &SelectStmt,
    ) -> Result<Rows> {
        let words = targets[0].strength.clause();
        refuse(
            innermost_level(&rows.plan).is_some(),
            &format!("{words} in a correlated subquery"),
        )?;
        let count = |test: fn(&&Plan) -> bool| rows.plan.operators().filter(test).count();
        let is_in_recursion = count(|it| matches!(it, Plan::WorkingTable { .. }))
            > count(|it| matches!(it, Plan::Recursive { .. }));
        refuse(is_in_recursion, &format!("{words} in a recursive query"))?;
        let (mut offset, mut limit) = (None, None);
        if select.limit_option() != LimitOption::WithTies {
            offset = self.row_count(select.limit_offset.as_deref(), "OFFSET")?;
            limit = self.row_count(select.limit_count.as_deref(), "LIMIT")?;
        } else if targets.iter().any(|target| target.wait == WaitPolicy::Skip) {
            bail!(SYNTAX_ERROR, "SKIP LOCKED and WITH TIES options cannot be used together");
        } else {
            rows = self.limit(rows, select, Ties::Broken)?;
        }
        // A literal whose type is still open stays outside the step, for whatever uses the rows to settle.
        let columns = rows.columns.clone();
        let mut exprs = Vec::new();
        for (at, column) in rows.columns.iter_mut().enumerate() {
            exprs.push(column.open.take().map_or(Expr::Column(at), |_| Expr::NULL));
        }
        for column in targets.iter_mut().flat_map(|target| &mut target.key) {
            exprs.push(Expr::Column(std::mem::replace(column, rows.columns.len())));
            rows.columns.push(Output {
                name: String::new(),
                ty: Type::Unknown,
                open: None,
                domain: None,
                collation: Default::default(),
            });
        }
        rows.order = rows.order.through(&mut exprs);
        rows.plan = rows.plan.project(exprs);
        let has_limit = offset.is_some() || limit.is_some();
        let order = if has_limit { rows.order.decisive() } else { rows.order.expected() };
        let sorting = self.sorting_of(&rows.plan, &rows.order);
        let query = self.sorted_query(rows, order)?;
        let (step, read) = (
            LockingQuery { query, targets, offset, limit, sorting },
            std::mem::take(&mut self.steps_read),
        );
        let Rows { plan, order, .. } =
            self.add_step(Statement::LockRows(step), read).expect("it has columns");
        self.steps.last_mut().expect("it was just added").is_fenced = select.limit_offset.is_some();
        let outer = Rows { plan: Plan::unit(), order, columns };
        let mut exprs = Vec::from_iter(outer.values().into_iter().map(|(expr, _)| expr));
        let order = outer.order.through(&mut exprs);
        Ok(Rows { plan: plan.project(exprs), order, columns: outer.columns })
    }
}
