//! Joins in a `FROM` clause. Right and full joins are lowered to left and anti joins.

use pg_query::Node;
use pg_query::protobuf::{JoinExpr, JoinType};
use weir_expr::{Expr, Typed};
use weir_plan::{JoinKind, Plan};
use weir_types::{Error, Result, SqlState, Type};

use super::Binder;
use super::collation::Collation;
use super::deferred::Stage;
use super::domain::Declared;
use super::from::Source;
use super::order::Order;
use super::scope::{Field, Relation, Scope};
use super::volatile::{depending_on, is_plain_join};
use crate::algebra::{columns, conjunction, extend, filter, truncate};
use crate::ast::{self, bail};
use crate::decorrelate::{Correlation, Spelling};
use crate::limits;
use crate::limits::{COMPARED_NAMES_PER_NODE, COPIED_NAMES_PER_NODE};
use crate::optimize::{has_at_most_one_row, is_never_null};
use crate::symbol::Level;

/// A column of `USING`, with both sides converted to one type.
struct Shared {
    name: String,
    left: Expr,
    right: Expr,
    equality: Expr,
    ty: Type,
    /// Whether only the right side had that type already, with its length or scale.
    is_right_unchanged: bool,
    domain: Option<Declared>,
}

impl Shared {
    fn into_field(self, column: usize, collation: Collation) -> Field {
        Field { collation, domain: self.domain, ..Field::new(self.name, self.ty, column) }
    }
}

/// What a pair of rows must pass, and the order that tells the pairs apart. Both are over `left ++ right`.
#[derive(Clone)]
struct Condition<'o> {
    test: Expr,
    order: &'o Order,
}

impl Binder<'_> {
    pub(super) fn cross_join(
        &mut self,
        mut left: Source,
        item: &Node,
        base: usize,
    ) -> Result<Source> {
        let right = self.right_side(&mut left, item, base)?;
        let order = self.order_of_join(JoinType::JoinInner, &left, &right);
        let spellings = self.spellings(left.scope.types())?;
        let on = Condition { test: Expr::TRUE, order: &order };
        let plan = self.join_plans(JoinType::JoinInner, left.plan, right.plan, on, &spellings)?;
        Ok(Source { plan, scope: left.scope.merged(right.scope)?, order })
    }

    pub(super) fn join(&mut self, join: &JoinExpr, base: usize) -> Result<Source> {
        let mut left = self.item(ast::required(&join.larg)?, base)?;
        let marker = (join.jointype() == JoinType::JoinFull).then(|| self.mark_rows(&mut left));
        let mut right = self.right_side(&mut left, ast::required(&join.rarg)?, base)?;
        let order = self.order_of_join(join.jointype(), &left, &right);
        let order = order.then(Order::arbitrary(marker.flatten()));
        let spellings =
            self.spellings(left.scope.types().into_iter().chain(right.scope.types()))?;
        // A join copies the names of both sides, and looks among them for each column that they share.
        let named = |scope: &Scope| scope.relations.iter().map(|it| it.fields.len()).sum::<usize>();
        let width = named(&left.scope) + named(&right.scope);
        let sought =
            if join.is_natural { right.scope.fields.len() } else { join.using_clause.len() };
        self.budget
            .charge(width / COPIED_NAMES_PER_NODE + width * sought / COMPARED_NAMES_PER_NODE)?;
        let names: Vec<String> = if join.is_natural {
            let in_both = |name: &String| right.scope.fields.iter().any(|f| f.name == *name);
            left.scope.fields.iter().map(|field| field.name.clone()).filter(in_both).collect()
        } else {
            ast::names(&join.using_clause)?.into_iter().map(str::to_owned).collect()
        };
        let (shared, collations) = self.take_shared(names, &mut left, &mut right)?;
        if join.jointype() != JoinType::JoinInner {
            right = self.ready_for_padding(join.jointype(), &mut left, right);
        }
        let on_left = left.scope.relations.len();
        let mut scope = left.scope.merged(right.scope)?;
        let condition = match &join.quals {
            Some(node) => self.within(scope.clone(), |binder| binder.condition(node, "JOIN/ON"))?,
            None => Expr::and(shared.iter().map(|both| both.equality.clone())),
        };
        for (place, relation) in scope.relations.iter_mut().enumerate() {
            let kept_by = if place < on_left { JoinType::JoinLeft } else { JoinType::JoinRight };
            relation.may_be_absent |= ![JoinType::JoinInner, kept_by].contains(&join.jointype());
        }
        self.require_per_row(&condition, "JOIN conditions")?;
        let on = Condition { test: condition, order: &order };
        let plan = self.join_plans(join.jointype(), left.plan, right.plan, on, &spellings);
        let plan = plan.map_err(|error| match (join.jointype(), error.code) {
            // Each reads both of its sides twice, so a chain of them doubles at every step.
            (JoinType::JoinFull, SqlState::STATEMENT_TOO_COMPLEX) => {
                Error::unsupported("a FULL JOIN of so many tables")
                    .with_hint("Put the tables together with UNION ALL, and group by the key.")
            }
            _ => error,
        })?;

        let values = shared.iter().map(|both| match join.jointype() {
            JoinType::JoinFull => Expr::Coalesce(vec![both.left.clone(), both.right.clone()]),
            JoinType::JoinRight => both.right.clone(),
            // Equal values may be spelled differently, and PostgreSQL takes the one that needs no cast.
            JoinType::JoinInner if both.is_right_unchanged => both.right.clone(),
            _ => both.left.clone(),
        });
        let (plan, places) = extend(plan, values);
        let field = |((both, column), collation)| Shared::into_field(both, column, collation);
        let fields: Vec<Field> =
            shared.into_iter().zip(places).zip(collations).map(field).collect();
        scope.fields.splice(0..0, fields.clone());
        if let Some(alias) = &join.join_using_alias {
            let relations = vec![
                Relation { fields, is_join: true, ..Relation::default() }.aliased(Some(alias))?,
            ];
            scope = scope.merged(Scope { relations, ..Scope::default() })?;
        }
        if let Some(alias) = &join.alias {
            let whole = Relation { fields: scope.fields, is_join: true, ..Relation::default() };
            scope = Scope { origins: scope.origins, ..Scope::of(whole.aliased(Some(alias))?) };
        }
        Ok(Source { plan, scope, order })
    }

    /// Takes the columns of `USING` that have these `names` from both sides. Gives their collations too.
    fn take_shared(
        &mut self,
        names: Vec<String>,
        left: &mut Source,
        right: &mut Source,
    ) -> Result<(Vec<Shared>, Vec<Collation>)> {
        let (mut shared, mut collations) = (Vec::<Shared>::new(), Vec::new());
        for name in names {
            if shared.iter().any(|earlier| earlier.name == name) {
                bail!(
                    DUPLICATE_COLUMN,
                    "column name \"{name}\" appears more than once in USING clause"
                );
            }
            let fields = [&left.scope, &right.scope]
                .map(|scope| scope.fields.iter().find(|field| field.name == name));
            let own = fields.map(|field| field.map(|it| it.collation.clone()).unwrap_or_default());
            let [a, b] = fields.map(|field| field?.domain);
            let sides = [(&mut left.scope, "left"), (&mut right.scope, "right")];
            let sides = sides.map(|(scope, side)| take_field(scope, &name, side));
            let sides: Vec<Typed> = sides.into_iter().collect::<Result<_>>()?;
            for (collation, (_, ty)) in own.iter().zip(&sides) {
                self.require_known_equality(collation, ty)?;
            }
            let both = self.share(name, sides, Declared::common(a, b))?;
            collations.push(self.collations.common(own.each_ref(), &both.ty));
            shared.push(both);
        }
        Ok((shared, collations))
    }

    /// Has both sides of an outer join note what they need for rows that may be absent. Gives back the `right`.
    fn ready_for_padding(&self, kind: JoinType, left: &mut Source, mut right: Source) -> Source {
        for (side, kept_by) in [(&mut *left, JoinType::JoinLeft), (&mut right, JoinType::JoinRight)]
        {
            if kind != kept_by {
                side.scope.origins.iter_mut().for_each(|origin| origin.pad());
            }
        }
        self.find_witnesses(left, 0);
        self.find_witnesses(&mut right, left.plan.width());
        self.with_marker(right, left.plan.width())
    }

    /// The join of a `MERGE`, whose `source` cannot see its `target`, and the names of that source alone.
    pub(super) fn merge_join(
        &mut self,
        kind: JoinType,
        target: Source,
        source: &Node,
        on: &Node,
    ) -> Result<(Source, Scope)> {
        let (source, width) = (self.item(source, self.scopes.len())?, target.plan.width());
        let order = source.order.map_columns(|it| width + it).joined(target.order, false);
        let of_source = source.scope.shifted(width);
        let scope = target.scope.merged(of_source.clone())?;
        let spellings = self.spellings(scope.types())?;
        let test = self.within(scope.clone(), |binder| binder.condition(on, "JOIN/ON"))?;
        self.require_per_row(&test, "JOIN conditions")?;
        let on = Condition { test, order: &order };
        let plan = self.join_plans(kind, target.plan, source.plan, on, &spellings)?;
        Ok((Source { plan, scope, order }, of_source))
    }

    /// Merges the left and the right column called `name`.
    fn share(
        &mut self,
        name: String,
        mut sides: Vec<Typed>,
        domain: Option<Declared>,
    ) -> Result<Shared> {
        let (mut converted, ty) = self.resolver.unify("JOIN/USING", sides.clone())?;
        let (left, right) = (converted.remove(0), converted.remove(0));
        let is_right_unchanged = sides[0].1 != ty && sides[1].1 == ty;
        // They are compared as they were: the common type may round one, or treat its padding otherwise than `=` does.
        let (a, b) = self.resolver.comparable("=", sides.remove(0), sides.remove(0))?;
        Ok(Shared { name, left, right, equality: a.equals(b), ty, is_right_unchanged, domain })
    }

    /// Adds a column that tells the rows of `left` from padding, unless one of its keys does. A full join could
    /// otherwise have an unmatched row from each side whose keys are all NULL, and which so tie.
    fn mark_rows(&self, left: &mut Source) -> Option<usize> {
        if left.order.needed().iter().any(|&key| is_never_null(&left.plan, key, self.catalog)) {
            return None;
        }
        let (plan, places) = extend(std::mem::replace(&mut left.plan, Plan::unit()), [Expr::TRUE]);
        left.plan = plan;
        Some(places[0])
    }

    /// Gives a [witness](Relation::witness) to each relation of a side whose columns start at `first`.
    fn find_witnesses(&self, side: &mut Source, first: usize) {
        const MAX_TRIED: usize = 8;
        for relation in side.scope.relations.iter_mut().filter(|it| !it.may_be_absent) {
            let is_sure =
                |field: &Field| is_never_null(&side.plan, field.column - first, self.catalog);
            let of_key = relation.fields.iter().position(|it| relation.key.contains(&it.column));
            relation.witness =
                of_key.or_else(|| relation.fields.iter().take(MAX_TRIED).position(is_sure));
        }
    }

    /// Gives a [marker](Relation::marker) to those relations of the `right` side that have no witness, if that is asked for.
    fn with_marker(&self, mut right: Source, first: usize) -> Source {
        let mut unsure = right
            .scope
            .relations
            .iter_mut()
            .filter(|it| !it.may_be_absent && it.witness.is_none())
            .peekable();
        if self.marks_rows && unsure.peek().is_some() {
            let places;
            (right.plan, places) = extend(right.plan, [Expr::TRUE]);
            unsure.for_each(|relation| relation.marker = Some(first + places[0]));
        }
        right
    }

    fn order_of_join(&self, kind: JoinType, left: &Source, right: &Source) -> Order {
        let is_lateral = Level(self.scopes.len()).is_in_plan(&right.plan);
        let (outer, inner) =
            if kind == JoinType::JoinRight { (right, left) } else { (left, right) };
        outer.order.clone().joined(inner.order.clone(), is_lateral)
    }

    /// The item to the right of `left`, with its names numbered for `left ++ right`.
    fn right_side(&mut self, left: &mut Source, item: &Node, base: usize) -> Result<Source> {
        let scope = Scope { hidden: true, ..left.scope.clone() };
        let bind = |binder: &mut Self| binder.within(scope, |binder| binder.item(item, base));
        let calls = self.volatile_calls;
        let mut right = self.for_outer_rows(bind, |right| &right.plan)?;
        let level = Level(self.scopes.len());
        if level.is_in_plan(&right.plan) {
            self.guard_inner_rows(&left.plan, level, &mut right.plan);
            let is_join = calls == self.volatile_calls && is_plain_join(&right.plan, level);
            if self.budget.is_volatile(&right.plan) && !is_join {
                self.has_eager_effect |= self.subplans.is_some()
                    && self.has_effect(&right.plan)
                    && ![&left.plan, &right.plan]
                        .iter()
                        .any(|it| has_at_most_one_row(it, self.catalog));
                self.number_equal_rows(&mut left.plan, &mut left.order);
                let keys = left.order.all();
                self.call_only_if(
                    &mut right.plan,
                    &depending_on(keys.iter().map(|k| level.value(k.column))),
                )?;
            }
        }
        let width = left.plan.width();
        let order = right.order.map_columns(|column| width + column);
        Ok(Source { plan: right.plan, scope: right.scope.shifted(width), order })
    }

    /// `spellings` are for the columns of `left ++ right`.
    fn join_plans(
        &mut self,
        kind: JoinType,
        left: Plan,
        right: Plan,
        on: Condition,
        spellings: &[Spelling],
    ) -> Result<Plan> {
        // The level that `left` had while `right` was bound.
        let level = Level(self.scopes.len());
        let (lateral, subqueries) = (level.is_in_plan(&right), self.has(&on.test, |_| true));
        let plan = match kind {
            JoinType::JoinInner | JoinType::JoinLeft if !lateral && !subqueries => {
                let kind =
                    if kind == JoinType::JoinLeft { JoinKind::Left } else { JoinKind::Inner };
                left.join(kind, right, Vec::new(), conjunction([on.test]))
            }
            JoinType::JoinInner => {
                let width = left.width() + right.width();
                let pairs = self.lateral(JoinKind::Inner, level, left, right, spellings)?;
                let mut stage = Stage::ordered(pairs, on.order.clone());
                self.restrict(&mut stage, on.test)?;
                truncate(stage.plan, width)
            }
            JoinType::JoinLeft => {
                let matches = self.matches(level, left.width(), right, 0, on)?;
                self.lateral(JoinKind::Left, level, left, matches, spellings)?
            }
            JoinType::JoinRight if !lateral && subqueries => {
                let (left_width, right_width) = (left.width(), right.width());
                let matches = self.matches(level, right_width, left, left_width, on)?;
                let joined = self.lateral(
                    JoinKind::Left,
                    level,
                    right,
                    matches,
                    &past(left_width, spellings),
                )?;
                joined.select((right_width..right_width + left_width).chain(0..right_width))
            }
            _ if lateral => bail!(
                INVALID_COLUMN_REFERENCE,
                "the combining JOIN type must be INNER or LEFT for a LATERAL reference"
            ),
            _ if subqueries => self.keep_both(level, left, right, on, spellings)?,
            _ => self.keep_right(kind == JoinType::JoinFull, left, right, on.test)?,
        };
        limits::check(&plan)?;
        Ok(plan)
    }

    pub(super) fn lateral(
        &mut self,
        kind: JoinKind,
        level: Level,
        left: Plan,
        right: Plan,
        spellings: &[Spelling],
    ) -> Result<Plan> {
        if self.subplans.is_some()
            && kind.keeps_right()
            && self.has_effect(&right)
            && !is_plain_join(&right, level)
            && has_at_most_one_row(&right, self.catalog)
        {
            return self.join_by_subplan(kind, level, left, right);
        }
        let columns: Vec<usize> = (0..left.width()).collect();
        Correlation {
            level,
            columns: &columns,
            spellings,
            base: None,
            shares_domain: false,
            budget: &mut self.budget,
        }
        .apply(kind, left, right)
    }

    /// The rows of `padded` that match a row of the side that is kept, as a subquery correlated with
    /// that row. In the rows that `on` sees, the kept side's columns start at `kept_at`.
    fn matches(
        &mut self,
        level: Level,
        kept_width: usize,
        padded: Plan,
        kept_at: usize,
        Condition { test: on, order }: Condition,
    ) -> Result<Plan> {
        let width = padded.width();
        let mut row = Vec::from_iter(columns(0..width));
        row.splice(kept_at..kept_at, (0..kept_width).map(|column| level.value(column)));
        if !self.has(&on, |_| true) {
            return Ok(filter(padded, [on.substitute(&row)]));
        }
        let mut stage = Stage::ordered(padded.project(row), order.clone());
        self.restrict(&mut stage, on)?;
        Ok(stage.plan.select((0..kept_at).chain(kept_at + kept_width..kept_width + width)))
    }

    /// A full join whose condition has subqueries, which are joined to each side's matches in turn.
    fn keep_both(
        &mut self,
        level: Level,
        left: Plan,
        right: Plan,
        on: Condition,
        spellings: &[Spelling],
    ) -> Result<Plan> {
        let (left_width, right_width) = (left.width(), right.width());
        let (left_again, right_again) = (self.budget.repeat(&left)?, self.budget.repeat(&right)?);
        let of_left = self.matches(level, left_width, right, 0, on.clone())?;
        let of_right = self.matches(level, right_width, left_again, left_width, on)?;
        // Both halves must judge a pair alike.
        let of_right = self.budget.repeat(&of_right)?;
        let unmatched = self.lateral(
            JoinKind::Anti,
            level,
            right_again,
            of_right,
            &past(left_width, spellings),
        )?;
        let padded = [vec![Expr::NULL; left_width], columns(0..right_width)].concat();
        let kept = self.lateral(JoinKind::Left, level, left, of_left, spellings)?;
        Ok(Plan::Union(vec![kept, unmatched.project(padded)]))
    }

    /// A right join, or with `full`, a full one.
    fn keep_right(&mut self, full: bool, left: Plan, right: Plan, on: Expr) -> Result<Plan> {
        let (left_width, right_width) = (left.width(), right.width());
        let swap = |c: usize| if c < left_width { c + right_width } else { c - left_width };
        let swapped = conjunction([on.map_columns(swap)]);
        if !full {
            let joined = right.join(JoinKind::Left, left, Vec::new(), swapped);
            return Ok(joined.select((0..left_width + right_width).map(swap)));
        }
        let (left_again, right_again) = (self.budget.repeat(&left)?, self.budget.repeat(&right)?);
        let unmatched = right_again.join(JoinKind::Anti, left_again, Vec::new(), swapped);
        let padded = [vec![Expr::NULL; left_width], columns(0..right_width)].concat();
        let on = conjunction([self.budget.repeat_expr(&on)?]);
        Ok(Plan::Union(vec![
            left.join(JoinKind::Left, right, Vec::new(), on),
            unmatched.project(padded),
        ]))
    }
}

/// The spellings of the columns after the first `width`, numbered from zero.
fn past(width: usize, spellings: &[Spelling]) -> Vec<Spelling> {
    let shift =
        |old: &Spelling| Some(Spelling { index: old.index.checked_sub(width)?, ..old.clone() });
    spellings.iter().filter_map(shift).collect()
}

/// Removes a column of `USING` from what unqualified names see of one side.
fn take_field(scope: &mut Scope, name: &str, side: &str) -> Result<Typed> {
    let mut named = scope.fields.extract_if(.., |field| field.name == name);
    match (named.next(), named.next()) {
        (Some(field), None) => Ok((Expr::Column(field.column), field.ty)),
        (Some(_), Some(_)) => bail!(
            AMBIGUOUS_COLUMN,
            "common column name \"{name}\" appears more than once in {side} table"
        ),
        (None, _) => bail!(
            UNDEFINED_COLUMN,
            "column \"{name}\" specified in USING clause does not exist in {side} table"
        ),
    }
}
