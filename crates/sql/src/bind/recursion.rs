//! A `WITH RECURSIVE` query that names itself.
//!
//! It is bound like any other `UNION`. Between the two terms its name is given the first term's columns, and
//! if the second term has then used it, the union becomes a [`Plan::Recursive`].

use std::rc::Rc;

use pg_query::NodeEnum;
use pg_query::protobuf::{CommonTableExpr, SelectStmt, SetOperation};
use weir_expr::Expr;
use weir_plan::{JoinKind, Plan, Recursion};
use weir_types::{Error, Result, SqlState, Type};

use super::Binder;
use super::collation::Collation;
use super::deferred::Kind;
use super::order::Order;
use super::query::Rows;
use super::with::name_columns;
use crate::algebra::truncate;
use crate::ast::{self, bail};
use crate::optimize::with_join_keys;

/// What the name of a query means inside that query.
#[derive(Clone)]
pub(super) struct SelfReference {
    query: Rc<CommonTableExpr>,
    id: usize,
    /// The same for all the queries of one `WITH` clause.
    pub clause: usize,
    /// How many others of its clause are being bound because it has named them.
    pub suspensions: usize,
    /// The working table, while the second term is being bound.
    rows: Option<Rows>,
    is_used: bool,
    /// Whether the second term reads the working table once, and not by several copies of a subquery.
    is_linear: bool,
}

impl SelfReference {
    pub fn new(query: Rc<CommonTableExpr>, id: usize, clause: usize) -> SelfReference {
        SelfReference {
            query,
            id,
            clause,
            suspensions: 0,
            rows: None,
            is_used: false,
            is_linear: true,
        }
    }

    fn union(&self) -> Option<&SelectStmt> {
        let NodeEnum::SelectStmt(select) = self.query.ctequery.as_ref()?.node.as_ref()? else {
            return None;
        };
        (select.op() == SetOperation::SetopUnion).then_some(select)
    }

    pub fn working_table(&mut self) -> Result<Rows> {
        lacks(self.suspensions > 0, "mutual recursion between WITH items")?;
        if self.union().is_none() {
            let (name, form) =
                (&self.query.ctename, "non-recursive-term UNION [ALL] recursive-term");
            bail!(INVALID_RECURSION, "recursive query \"{name}\" does not have the form {form}");
        }
        if std::mem::replace(&mut self.is_used, true) {
            return Err(self.misplaced("more than once"));
        }
        self.rows.clone().ok_or_else(|| self.misplaced("within its non-recursive term"))
    }

    pub fn note_copy_of(&mut self, plan: &Plan) {
        self.is_linear &= !plan.reads_working_table(self.id);
    }

    fn misplaced(&self, place: &str) -> Error {
        let name = &self.query.ctename;
        let message = format!("recursive reference to query \"{name}\" must not appear {place}");
        Error::new(SqlState::INVALID_RECURSION, message)
    }

    /// The rows of `select`, which has a `seed` and a `step` whose common types are `types`.
    pub fn finish(
        self,
        select: &SelectStmt,
        seed: Rows,
        step: Plan,
        types: &[Type],
    ) -> Result<Rows> {
        lacks(!select.sort_clause.is_empty(), "ORDER BY in a recursive query")?;
        lacks(
            select.limit_count.is_some() || select.limit_offset.is_some(),
            "LIMIT or OFFSET in a recursive query",
        )?;
        for (number, (column, overall)) in (1..).zip(seed.columns.iter().zip(types)) {
            if column.ty != *overall {
                let (name, own) = (&self.query.ctename, &column.ty);
                let message = format!(
                    "recursive query \"{name}\" column {number} has type {own} in non-recursive term but type {overall} overall"
                );
                return Err(Error::new(SqlState::DATATYPE_MISMATCH, message)
                    .with_hint("Cast the output of the non-recursive term to the correct type."));
            }
        }
        let (id, width, joined) = (self.id, types.len(), with_join_keys(&step));
        if let Some(place) = only_tested(&step, id) {
            return Err(self.misplaced(place));
        }
        let is_inherited =
            |&column: &usize| self.is_linear && joined.inherited(column, id) == Some(column);
        let partition = (0..width).filter(is_inherited).collect();
        let recursion = Recursion { id, is_distinct: !select.all, partition };
        Ok(Rows {
            plan: truncate(seed.plan, width).recursive(step, recursion),
            order: Order::position(width).then(Order::arbitrary(0..width)),
            columns: seed.columns,
        })
    }
}

impl Binder<'_> {
    /// Fails if `exprs` aggregate the working table itself, which is among the `rows` of their query.
    pub(super) fn reject_recursive_aggregates(&self, rows: &Plan, exprs: &[Expr]) -> Result<()> {
        fn joins_working_table(plan: &Plan) -> bool {
            match plan {
                Plan::Filter { .. } | Plan::Join { .. } => {
                    plan.children().into_iter().any(joins_working_table)
                }
                _ => matches!(plan, Plan::WorkingTable { .. }),
            }
        }
        if joins_working_table(rows) && exprs.iter().any(|expr| self.has(expr, Kind::is_aggregate))
        {
            bail!(
                INVALID_RECURSION,
                "aggregate functions are not allowed in a recursive query's recursive term"
            );
        }
        Ok(())
    }

    /// Fails unless the columns of `seed` have the `overall` collations, since the second term has been bound with theirs.
    pub(super) fn check_recursive_collations(
        &self,
        seed: &Rows,
        overall: &[Collation],
    ) -> Result<()> {
        for (number, (column, overall)) in (1..).zip(seed.columns.iter().zip(overall)) {
            let own = self.collations.common([&column.collation; 2], &column.ty);
            let [own, overall] = [&own, overall].map(|it| self.collations.resolved(it).name());
            if own != overall {
                bail!(
                    COLLATION_MISMATCH,
                    "recursive query column {number} has collation {own} in non-recursive term but collation {overall} overall"
                );
            }
        }
        Ok(())
    }

    /// The second term of a set operation, and its reference to the whole if it has one.
    pub(super) fn second_term(
        &mut self,
        select: &SelectStmt,
        first: &mut Rows,
    ) -> Result<(Rows, Option<SelfReference>)> {
        let is_own =
            |it: &&mut SelfReference| it.union().is_some_and(|own| std::ptr::eq(own, select));
        if let Some(reference) = self.self_references().find(is_own) {
            let settled = |ty: &Type| if *ty == Type::Unknown { Type::Text } else { ty.clone() };
            let columns = first.columns.iter().map(|column| (&*column.name, settled(&column.ty)));
            let plan = Plan::WorkingTable { id: reference.id, width: columns.len() };
            let rows = Rows::new(plan, columns).collated(first.collations());
            name_columns(reference.rows.insert(rows), &reference.query)?;
        }
        let second = self.query(ast::required(&select.rarg)?)?;
        let reference = self.self_references().find(is_own).and_then(|reference| {
            reference.rows = None;
            reference.is_used.then(|| reference.clone())
        });
        if reference.is_some() {
            *first = self.settle(first.clone())?;
        }
        Ok((second, reference))
    }
}

/// Refuses what PostgreSQL lacks too, in its words.
fn lacks(is_used: bool, construct: &str) -> Result<()> {
    if is_used {
        bail!(FEATURE_NOT_SUPPORTED, "{construct} is not implemented");
    }
    Ok(())
}

/// Where `plan` has the working table `id`, if its rows are only tested against those, and do not come from them.
fn only_tested(plan: &Plan, id: usize) -> Option<&'static str> {
    match plan {
        Plan::Join { kind, left, .. }
            if *kind != JoinKind::Inner && !left.reads_working_table(id) =>
        {
            Some(if *kind == JoinKind::Left { "within an outer join" } else { "within a subquery" })
        }
        _ => only_tested(plan.children().into_iter().find(|it| it.reads_working_table(id))?, id),
    }
}
