//! Builds a view on an existing one that has all its rows and columns.
//!
//! Equal operators are shared anyway. But filters and projections are pushed down to the leaves, so
//! two views that differ only in those have no operator in common. Pulling them up again shows
//! whether the rest is the same, and if so whether one view is just a map of the other.

use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{
    Catalog, Flow, Join, JoinKind, KeyPart, Leaf, LeafKey, Operator, Reduce, Selection,
};

use super::build;

/// Tests may have to be nested in one another, so their number is bounded.
const MAX_TESTS: usize = 64;

/// `root`, or the same function as a map of what some view in `catalog` keeps already.
pub(super) fn reuse(root: Arc<Operator>, catalog: &Catalog) -> Arc<Operator> {
    let root = filter_after_join(&root, catalog).unwrap_or(root);
    let flows = catalog.views().flat_map(|view| &view.readers).map(|reader| &reader.flow);
    let roots =
        flows.filter_map(|flow| if let Flow::Keyed(root) = flow { Some(root) } else { None });
    // A map holds nothing, so it is what lies below one that is worth sharing.
    let kept: Vec<_> = roots.map(below_map).collect();
    if kept.contains(&below_map(&root)) {
        return root;
    }
    let wanted = Form::of(&root, catalog).filter(|form| form.tests.len() <= MAX_TESTS);
    let Some(wanted) = wanted else { return root };
    let derive = |input: &Arc<Operator>| {
        let (tests, project) = wanted.over(&Form::of(input, catalog)?)?;
        let filter = in_turn(tests);
        Some(Arc::new(Operator::Map { input: input.clone(), filter, project }))
    };
    kept.into_iter().find_map(derive).unwrap_or(root)
}

/// `root` with the test of its last join made afterwards, so that views with other tests have an
/// equal join. Only if each row has one partner at most, or the join could yield far more rows.
fn filter_after_join(root: &Arc<Operator>, catalog: &Catalog) -> Option<Arc<Operator>> {
    let Operator::Join(join) = &**below_map(root) else { return None };
    let Operator::Leaf(Leaf { table, by: LeafKey::Columns(key), .. }) = &*join.right else {
        return None;
    };
    let primary = &catalog.primary_key(catalog.table(*table)?).columns;
    if join.kind != JoinKind::Inner || !primary.iter().all(|column| key.contains(column)) {
        return None;
    }
    let test = join.residual.clone().filter(|test| !test.can_fail())?;
    let pairs = Arc::new(Operator::Join(Join { residual: None, ..join.clone() }));
    let rows = build::map(pairs, Some(test), build::columns(join.left_width + join.right_width));
    Some(match &**root {
        Operator::Map { filter, project, .. } => build::map(rows, filter.clone(), project.clone()),
        _ => rows,
    })
}

/// A filter of all the `tests`, in which one that can fail sees only rows that the others before it,
/// and all that cannot fail, have passed. So it sees none that it would not have further down.
fn in_turn(tests: Vec<Expr>) -> Option<Expr> {
    let (risky, safe): (Vec<_>, Vec<_>) = tests.into_iter().partition(Expr::can_fail);
    let safe = (!safe.is_empty()).then(|| Expr::and(safe));
    safe.into_iter().chain(risky).reduce(|first, next| Expr::when(first, next, Expr::FALSE))
}

fn below_map(operator: &Arc<Operator>) -> &Arc<Operator> {
    if let Operator::Map { input, .. } = &**operator { input } else { operator }
}

/// An operator, as a filter and a projection of a core in which there are as few of those as can be.
struct Form {
    core: Arc<Operator>,
    /// How many columns the core has, if that is known.
    width: Option<usize>,
    tests: Vec<Expr>,
    columns: Vec<Expr>,
}

impl Form {
    /// `None` for an operator that neither filters nor projects.
    fn of(operator: &Arc<Operator>, catalog: &Catalog) -> Option<Form> {
        match &**operator {
            Operator::Leaf(leaf) if leaf.selection.reduce == Reduce::Rows => {
                let Selection { filter, project, .. } = &*leaf.selection;
                let core =
                    Arc::new(Operator::Leaf(Leaf { selection: Arc::default(), ..leaf.clone() }));
                Form::bare(core, catalog.table(leaf.table)?.columns.len())
                    .then(filter, project.as_ref()?)
            }
            Operator::Map { input, filter, project } => {
                let read = filter.iter().chain(project).flat_map(Expr::columns);
                let read = read.max().map_or(0, |last| last + 1);
                let opaque = || Form { width: None, ..Form::bare(input.clone(), read) };
                Form::of(input, catalog).unwrap_or_else(opaque).then(filter, project)
            }
            Operator::Join(join) => Form::of_join(join, catalog),
            _ => None,
        }
    }

    fn bare(core: Arc<Operator>, width: usize) -> Form {
        Form { core, width: Some(width), tests: Vec::new(), columns: build::columns(width) }
    }

    /// `None` if that would drop the failures of a column, or make expressions much bigger.
    fn then(mut self, filter: &Option<Expr>, project: &[Expr]) -> Option<Form> {
        if self.columns.iter().any(Expr::can_fail)
            || !build::is_cheap(&self.columns, filter, project)
        {
            return None;
        }
        let tests = filter.iter().flat_map(Expr::conjuncts);
        self.tests.extend(tests.map(|test| test.substitute(&self.columns)));
        self.columns = project.iter().map(|expr| expr.substitute(&self.columns)).collect();
        Some(self)
    }

    fn of_join(join: &Join, catalog: &Catalog) -> Option<Form> {
        let side = |side: &Arc<Operator>, width, may_filter: bool| {
            let is_plain = |form: &Form| form.columns.iter().all(|expr| expr.as_column().is_some());
            let form =
                Form::of(side, catalog).filter(|form| form.width.is_some() && is_plain(form));
            form.filter(|form| may_filter || form.tests.is_empty())
                .unwrap_or_else(|| Form::bare(side.clone(), width))
        };
        if join.residual.iter().any(Expr::can_fail) {
            return None;
        }
        let is_inner = join.kind == JoinKind::Inner;
        let left = side(&join.left, join.left_width, true);
        let right = side(&join.right, join.right_width, is_inner);
        let (left_width, right_width) = (left.width?, right.width?);
        let shift = |expr: &Expr| expr.map_columns(|column| column + left_width);
        let mut columns: Vec<_> =
            left.columns.into_iter().chain(right.columns.iter().map(shift)).collect();
        let mut tests: Vec<_> =
            left.tests.into_iter().chain(right.tests.iter().map(shift)).collect();
        let mut residual = join.residual.as_ref().map(|test| test.substitute(&columns));
        tests.extend(residual.take_if(|_| is_inner).into_iter().flat_map(Expr::into_conjuncts));

        let place = |column: usize| columns[column].as_column().expect("a plain column");
        let part = |part: &KeyPart| match *part {
            KeyPart::Column(column) => KeyPart::Column(place(column)),
            key => key,
        };
        let core = Arc::new(Operator::Join(Join {
            kind: join.kind,
            left: left.core,
            right: right.core,
            partner: join.partner.iter().map(part).collect(),
            not_null: join.not_null.iter().copied().map(place).collect(),
            residual,
            left_width,
            right_width,
        }));
        let mut width = left_width + right_width;
        if !join.kind.keeps_right() {
            columns.truncate(join.left_width);
            width = left_width;
        }
        Some(Form { core, width: Some(width), tests, columns })
    }

    /// The tests and the columns that make this of `wider`, if it has all that they need.
    fn over(&self, wider: &Form) -> Option<(Vec<Expr>, Vec<Expr>)> {
        let has_all_rows = wider.tests.iter().all(|test| self.tests.contains(test));
        // The other view's failures must not become this one's.
        if self.core != wider.core
            || !has_all_rows
            || wider.tests.iter().chain(&wider.columns).any(Expr::can_fail)
        {
            return None;
        }
        let restate = |expr: &Expr| {
            let mut expr = expr.clone();
            wider.restate(&mut expr).then_some(expr)
        };
        let tests = self.tests.iter().filter(|test| !wider.tests.contains(test)).map(restate);
        Some((
            tests.collect::<Option<_>>()?,
            self.columns.iter().map(restate).collect::<Option<_>>()?,
        ))
    }

    /// Rewrites an expression over the core as one over these columns, if they suffice.
    fn restate(&self, expr: &mut Expr) -> bool {
        match self.columns.iter().position(|column| column == expr) {
            Some(column) => {
                *expr = Expr::Column(column);
                true
            }
            None => {
                expr.as_column().is_none() && expr.children_mut().all(|child| self.restate(child))
            }
        }
    }
}
