//! Subqueries in expressions, and the filters that may hold them.
//!
//! `EXISTS`, `IN` and their negations become semi and anti joins where they are a whole conjunct of
//! a filter, since only "true or not" matters there. Anywhere else a subquery becomes a column, and
//! `IN` keeps its three-valued answer.

use pg_query::Node;
use pg_query::protobuf::{SelectStmt, SetOperation, SubLink, SubLinkType};
use weir_expr::{Aggregate, AggregateFunction, CastContext, Comparison, Expr, Typed};
use weir_plan::{JoinKind, Plan, Top};
use weir_types::{Error, Result, Type, Value};

use super::Binder;
use super::deferred::{Kind, Stage};
use super::domain::Declared;
use super::order::{Order, Origin};
use super::query::{Output, Rows};
use crate::algebra::{columns, distinct, filter, truncate};
use crate::ast::{self, bail, cast};
use crate::decorrelate::{Correlation, Spelling, is_matched_by_equality};
use crate::optimize::{has_at_most_one_row, is_never_null};
use crate::symbol::{Level, as_deferred};

/// A subquery. To it, value `i` of `level` is argument `i` of the deferred part.
#[derive(Clone, PartialEq)]
pub(super) struct Subquery {
    pub plan: Plan,
    pub level: Level,
    pub question: Question,
    spellings: Vec<Spelling>,
    /// Whether only its [guard](super::guard) has made it correlated, and it is to be computed once for all outer queries.
    pub shares_domain: bool,
}

#[derive(Clone, PartialEq)]
pub(super) enum Question {
    /// The only value of the only row.
    Value,
    /// The values of the only row, which are realized as an array.
    Row,
    /// Whether there is a row. PostgreSQL may make a join of that, unless a volatile routine is called for the rows.
    Exists { may_be_join: bool },
    /// The `OR` of this test over all rows.
    Any(Expr),
}

impl Binder<'_> {
    pub(super) fn sublink(&mut self, link: &SubLink) -> Result<Typed> {
        let select = ast::required(&link.subselect)?;
        let value = match link.sub_link_type() {
            SubLinkType::ExprSublink => {
                let rows = self.single_column(select)?;
                self.headings.record(link, &rows.columns[0].name);
                let value = self.only_value(rows.plan.select([0]))?;
                self.last_domain = rows.columns[0].domain;
                return Ok((value, rows.columns[0].ty.clone()));
            }
            SubLinkType::ExistsSublink => {
                let (calls, steps) = (self.volatile_calls, self.steps.len());
                let rows = self.sublink_rows(select)?;
                let plan = self.rows_to_test(rows, cast!(select, SelectStmt))?.select([]);
                self.narrow_locks(steps, Some(&plan));
                let stops_early = (self.has_effect(&plan) || self.reads_shared_effect(&plan))
                    && !self.level().is_in_plan(&plan);
                let plan = if stops_early { distinct(plan) } else { plan };
                let question = Question::Exists { may_be_join: calls == self.volatile_calls };
                Ok((self.defer_subquery(plan, question, Vec::new())?, Type::Bool))
            }
            SubLinkType::AnySublink => Ok((self.quantified(link, false)?, Type::Bool)),
            SubLinkType::AllSublink => Ok((!self.quantified(link, true)?, Type::Bool)),
            SubLinkType::ArraySublink => {
                let rows = self.single_column(select)?;
                let is_plain = self.is_plain(rows.columns[0].domain);
                let value = self.array_of_rows(rows);
                self.last_domain = is_plain.then_some(Declared::Plain);
                return value;
            }
            _ => Err(ast::malformed()),
        };
        self.last_domain = None;
        value
    }

    /// What an `EXISTS` computes of the `rows` of `select`. Its select list is left out, and so draws from no sequence.
    fn rows_to_test(&self, Rows { plan, order, .. }: Rows, select: &SelectStmt) -> Result<Plan> {
        let plan = without_limit(plan);
        // PostgreSQL drops the `ORDER BY` of a plain query. Any other sort has the effects of all its rows.
        let is_plain = select.op() == SetOperation::SetopNone
            && select.limit_offset.is_none()
            && select.having_clause.is_none();
        let keys = order.leading_clauses(is_plain && !select.sort_clause.is_empty());
        let (plan, mut exprs) = match plan {
            Plan::Project { input, exprs } => (*input, exprs),
            plan => {
                let all = columns(0..plan.width());
                (plan, all)
            }
        };
        let has_effect = self.has_effect(&plan) || self.reads_shared_effect(&plan);
        if self.subplans.is_none() || !has_effect || keys.is_empty() {
            return Ok(plan);
        }
        for (at, expr) in exprs.iter_mut().enumerate() {
            if keys.iter().all(|key| key.column != at) {
                *expr = Expr::NULL;
            }
        }
        self.in_order(plan.project(exprs), &Order::new(keys, Origin::Clause))
    }

    /// Each value of the one row of a subquery that stands for a row.
    pub(super) fn row_subquery(&mut self, link: &SubLink) -> Result<Vec<Typed>> {
        let Rows { plan, columns, .. } = self.sublink_rows(ast::required(&link.subselect)?)?;
        let row = self.defer_subquery(plan.select(0..columns.len()), Question::Row, Vec::new())?;
        let field = |(at, column): (usize, Output)| {
            Ok((self.defer(Kind::Field(at), vec![row.clone()])?, column.ty))
        };
        columns.into_iter().enumerate().map(field).collect()
    }

    /// The rows of a subquery in an expression. One that takes no outer value is computed once.
    fn sublink_rows(&mut self, select: &Node) -> Result<Rows> {
        let (rows, fixed_from) = self.once(|binder| binder.subselect(select))?;
        self.sharing.fix_from(fixed_from);
        rows.columns.iter().for_each(|it| self.meet(&it.collation.implicit(), &it.ty));
        Ok(rows)
    }

    pub(super) fn subselect(&mut self, select: &Node) -> Result<Rows> {
        let rows = self.query(cast!(select, SelectStmt))?;
        self.settle(rows)
    }

    fn single_column(&mut self, select: &Node) -> Result<Rows> {
        let rows = self.sublink_rows(select)?;
        if rows.columns.len() != 1 {
            bail!(SYNTAX_ERROR, "subquery must return only one column");
        }
        Ok(rows)
    }

    /// The only value of the only row of `plan`.
    pub(super) fn only_value(&mut self, plan: Plan) -> Result<Expr> {
        self.defer_subquery(plan, Question::Value, Vec::new())
    }

    /// An array of the one column of some rows.
    pub(super) fn array_of_rows(&mut self, Rows { plan, order, columns }: Rows) -> Result<Typed> {
        let element = (Expr::Column(0), columns[0].ty.clone());
        let (aggregate, ty) = self.resolver.aggregate("array_agg", vec![element])?;
        let plan = plan.aggregate(Vec::new(), vec![order.feed(aggregate)]);
        let array = self.only_value(plan)?;
        Ok((Expr::Coalesce(vec![array, Expr::literal(Vec::<Value>::new())]), ty))
    }

    /// `operands op ANY (subquery)`, or with `negate`, whether the test fails for any row.
    fn quantified(&mut self, link: &SubLink, negate: bool) -> Result<Expr> {
        // If both are faulty, PostgreSQL tells of the subquery.
        let rows = self.sublink_rows(ast::required(&link.subselect)?)?;
        let mut operands = self.row_or_value(ast::required(&link.testexpr)?)?;
        let width = rows.columns.len();
        if width != operands.len() {
            let problem = if width > operands.len() { "many" } else { "few" };
            bail!(SYNTAX_ERROR, "subquery has too {problem} columns");
        }
        let mut args = Vec::new();
        for (operand, ty) in &mut operands {
            if !operand.is_constant() || self.has(operand, |_| true) {
                let value = std::mem::replace(operand, self.level().value(args.len()));
                args.push((value, ty.clone()));
            }
        }
        let symbol =
            if link.oper_name.is_empty() { "=" } else { ast::builtin_name(&link.oper_name)? };
        let values = rows.values();
        self.note_quantified(link, &operands, &values);
        let test = self.compare_rows(symbol, operands, values)?;
        let question = Question::Any(if negate { !test } else { test });
        self.defer_subquery(self.with_effects_fenced(truncate(rows.plan, width)), question, args)
    }

    /// Adds the columns that `plan` takes from the current row to `args`, and sets it aside.
    fn defer_subquery(
        &mut self,
        mut plan: Plan,
        question: Question,
        args: Vec<Typed>,
    ) -> Result<Expr> {
        let (mut args, types): (Vec<Expr>, Vec<Type>) = args.into_iter().unzip();
        let level = self.level();
        let used = level.used_by(&plan);
        let place = |column| args.len() + used.partition_point(|&other| other < column);
        level.replace_in_plan(&mut plan, &|column| level.value(place(column)));
        let mut named = self.scope().types();
        let taken = used.iter().filter_map(|column| Some((place(*column), named.remove(column)?)));
        let spellings = self.spellings(types.into_iter().enumerate().chain(taken))?;
        args.extend(used.into_iter().map(Expr::Column));
        self.defer(
            Kind::Subquery(Subquery { plan, level, question, spellings, shares_domain: false }),
            args,
        )
    }

    /// A spelling for each of these outer values whose type needs one.
    pub(super) fn spellings(
        &mut self,
        types: impl IntoIterator<Item = (usize, Type)>,
    ) -> Result<Vec<Spelling>> {
        // Any style tells intervals apart.
        let used = (self.resolver.used_interval_style, self.resolver.used_styles);
        let has_iso_intervals = std::mem::take(&mut self.resolver.has_iso_intervals);
        let spell = |(index, ty)| {
            let text =
                self.resolver.cast((Expr::Column(0), ty), &Type::Text, CastContext::Explicit)?;
            Ok(Spelling { index, text })
        };
        let spellings = types.into_iter().filter(|(_, ty)| ty.has_spellings()).map(spell).collect();
        (self.resolver.used_interval_style, self.resolver.used_styles) = used;
        self.resolver.has_iso_intervals = has_iso_intervals;
        spellings
    }

    /// Keeps the rows of `stage` for which `predicate` is true.
    pub(super) fn restrict(&mut self, stage: &mut Stage, predicate: Expr) -> Result<()> {
        let conjuncts = predicate.into_conjuncts().into_iter();
        let (mut with_subqueries, plain): (Vec<_>, _) =
            conjuncts.partition(|c| self.has(c, |_| true));
        stage.then(|plan| Ok(filter(plan, plain)))?;
        // What has an effect sees only the rows that all else has kept, and no join reads ahead of a limit above it.
        with_subqueries.sort_by_cached_key(|test| self.has_subquery_with_effect(test));
        for conjunct in with_subqueries {
            let (symbol, kind) = match &conjunct {
                Expr::Not(operand) => (&**operand, JoinKind::Anti),
                _ => (&conjunct, JoinKind::Semi),
            };
            if let Some(deferred) = as_deferred(symbol).map(|index| self.deferred[index].clone())
                && let Kind::Subquery(mut subquery) = deferred.kind
                && matches!(subquery.question, Question::Exists { .. } | Question::Any(_))
                && !self.needs_subplan(&subquery, false)
            {
                let mut args = self.realize_all(stage, deferred.args)?;
                self.guard(stage, &mut subquery, &mut args, &[])?;
                let columns = stage.columns(args);
                self.restrict_by_join(stage, kind, subquery, &columns)?;
            } else {
                let conjunct = self.realize(stage, conjunct)?;
                stage.then(|plan| Ok(plan.filter(conjunct)))?;
            }
        }
        Ok(())
    }

    fn restrict_by_join(
        &mut self,
        stage: &mut Stage,
        kind: JoinKind,
        Subquery { plan, level, question, spellings, shares_domain }: Subquery,
        columns: &[usize],
    ) -> Result<()> {
        let mut site = Site { stage, level, columns, spellings: &spellings, shares_domain };
        let Question::Any(test) = question else { return self.apply(&mut site, kind, plan) };
        if kind == JoinKind::Semi {
            return self.apply(&mut site, kind, plan.filter(test));
        }
        let is_unkeyed =
            |part: &&Expr| part.as_equality().is_some() && self.may_be_null(&site, &plan, part);
        if test.as_equality().is_none() && !test.conjuncts().iter().all(is_unkeyed) {
            let undecided = test.conjuncts().into_iter().map(|part| {
                match self.may_be_null(&site, &plan, part) {
                    true => Expr::Coalesce(vec![part.clone(), Expr::TRUE]),
                    false => part.clone(),
                }
            });
            let undecided = Expr::and(undecided.collect::<Vec<_>>());
            return self.apply(&mut site, kind, plan.filter(undecided));
        }
        // NULLs are looked for separately, so that the join keeps its key.
        let unknown = self.unknown_unless_found(&mut site, &plan, &test)?;
        site.stage.then(|plan| Ok(filter(plan, [!unknown])))?;
        self.apply(&mut site, kind, plan.filter(test))
    }

    /// The subquery's answer, as an expression over the columns of `stage`.
    pub(super) fn subquery_value(
        &mut self,
        stage: &mut Stage,
        Subquery { plan, level, question, spellings, shares_domain }: Subquery,
        columns: &[usize],
    ) -> Result<Expr> {
        let mut site = Site { stage, level, columns, spellings: &spellings, shares_domain };
        match question {
            Question::Value => Ok(self.only_row(&mut site, plan)?.remove(0)),
            Question::Row => self.only_row(&mut site, plan).map(Expr::Array),
            Question::Exists { .. } => self.exists(&mut site, plan),
            Question::Any(test) => {
                // The search for a match is what reads all of a shared query, so no other join may come before it.
                let (found, unknown) =
                    if self.reads_shared_effect(&plan) && !self.budget.is_volatile(&plan) {
                        let matches = self.budget.repeat(&plan)?.filter(test.clone());
                        (
                            self.exists(&mut site, matches)?,
                            self.unknown_unless_found(&mut site, &plan, &test)?,
                        )
                    } else {
                        let unknown = self.unknown_unless_found(&mut site, &plan, &test)?;
                        (self.exists(&mut site, plan.filter(test))?, unknown)
                    };
                Ok(Expr::when(found, Expr::TRUE, Expr::when(unknown, Expr::NULL, Expr::FALSE)))
            }
        }
    }

    /// Whether `test` is NULL for any row of `plan`.
    fn unknown_unless_found(&mut self, site: &mut Site, plan: &Plan, test: &Expr) -> Result<Expr> {
        if !self.may_be_null(site, plan, test) {
            return Ok(Expr::FALSE);
        }
        let plan = self.budget.repeat(plan)?;
        let Some((operand, value)) = test.as_equality() else {
            return self.unknown_for_rows(site, plan, test);
        };
        let values = Aggregate::new(AggregateFunction::Count, vec![value.clone()]);
        let counts = plan.aggregate(Vec::new(), vec![Aggregate::count_rows(), values]);
        // The counts change with every write, and these seldom do.
        let any_null = Expr::Column(0).compare(Comparison::Gt, Expr::Column(1));
        let flags = counts.project(vec![positive(Expr::Column(0)), any_null]);
        self.apply(site, JoinKind::Inner, flags)?;
        let width = site.stage.plan.width();
        let mut operand = operand.clone();
        site.level.replace(&mut operand, &|index| Expr::Column(site.columns[index]));
        let (any_row, any_null) = (Expr::Column(width - 2), Expr::Column(width - 1));
        Ok(Expr::or([any_null, Expr::and([any_row, operand.is_null()])]))
    }

    /// Likewise if it is no single equality. Two rows can be of unknown equality only if one has a NULL, and few do.
    fn unknown_for_rows(&mut self, site: &mut Site, plan: Plan, test: &Expr) -> Result<Expr> {
        let unknown = test.clone().is_null();
        let sides = test.conjuncts().into_iter().map(Expr::as_equality);
        let Some((operands, values)): Option<(Vec<_>, Vec<_>)> = sides.collect() else {
            return self.exists(site, plan.filter(unknown));
        };
        let [ours, theirs] = [operands, values].map(|row| {
            Expr::and([Expr::or(row.into_iter().map(|it| it.clone().is_null())), unknown.clone()])
        });
        let copy = self.budget.repeat(&plan)?;
        Ok(Expr::or([
            self.exists(site, copy.filter(theirs))?,
            self.exists(site, plan.filter(ours))?,
        ]))
    }

    fn may_be_null(&self, site: &Site, plan: &Plan, test: &Expr) -> bool {
        let never_null = |side: &Expr| match (side.as_column(), site.level.index_of(side)) {
            (Some(column), _) => is_never_null(plan, column, self.catalog),
            (_, Some(index)) => is_never_null(&site.stage.plan, site.columns[index], self.catalog),
            _ => side.as_literal().is_some_and(|value| !value.is_null()),
        };
        !matches!(test, Expr::Compare(_, a, b) if never_null(a) && never_null(b))
    }

    fn exists(&mut self, site: &mut Site, mut plan: Plan) -> Result<Expr> {
        // A count by columns can be stored. Any other had better stop at the first row.
        if !is_matched_by_equality(site.level, &plan) {
            plan =
                plan.select([]).top_k(Top { limit: Some(Expr::literal(1_i64)), ..Top::default() });
        }
        let count = plan.aggregate(Vec::new(), vec![Aggregate::count_rows()]);
        self.apply(site, JoinKind::Inner, count.project(vec![positive(Expr::Column(0))]))?;
        Ok(Expr::Column(site.stage.plan.width() - 1))
    }

    /// The values of the one row of `plan`: NULLs if it has none, and errors if it has more.
    fn only_row(&mut self, site: &mut Site, plan: Plan) -> Result<Vec<Expr>> {
        let width = plan.width();
        let values =
            |site: &Site| columns(site.stage.plan.width() - width..site.stage.plan.width());
        if has_at_most_one_row(&plan, self.catalog) {
            self.apply(site, JoinKind::Left, plan)?;
            return Ok(values(site));
        }
        let only = |column| Aggregate::new(AggregateFunction::Min, vec![Expr::Column(column)]);
        let totals = [Aggregate::count_rows()].into_iter().chain((0..width).map(only));
        self.apply(site, JoinKind::Inner, plan.aggregate(Vec::new(), totals.collect()))?;
        let count = Expr::Column(site.stage.plan.width() - width - 1);
        let error = Expr::Fail(Error::several_rows());
        let several = count.compare(Comparison::Gt, Expr::literal(1));
        let checked = |only| Expr::when(several.clone(), error.clone(), only);
        Ok(values(site).into_iter().map(checked).collect())
    }

    fn apply(&mut self, site: &mut Site, kind: JoinKind, inner: Plan) -> Result<()> {
        let Site { ref mut stage, level, columns, spellings, shares_domain } = *site;
        let base = match stage.base.take() {
            Some(base) => base,
            None => self.budget.copy(&stage.plan)?,
        };
        let mut correlation = Correlation {
            level,
            columns,
            spellings,
            base: Some(&base),
            shares_domain,
            budget: &mut self.budget,
        };
        stage.then(|outer| correlation.apply(kind, outer, inner))?;
        stage.base = Some(base);
        Ok(())
    }
}

/// The rows that a subquery is being joined to, and the columns that it takes from them.
struct Site<'a> {
    stage: &'a mut Stage,
    level: Level,
    columns: &'a [usize],
    spellings: &'a [Spelling],
    shares_domain: bool,
}

fn positive(count: Expr) -> Expr {
    count.compare(Comparison::Gt, Expr::literal(0))
}

/// A `LIMIT 1` or more makes no difference to whether there is a row.
fn without_limit(plan: Plan) -> Plan {
    match plan {
        Plan::TopK { input, top }
            if top.offset.is_none()
                && matches!(top.limit, Some(Expr::Literal(Value::Int(1..)))) =>
        {
            *input
        }
        plan => plan,
    }
}
