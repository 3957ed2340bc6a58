//! Some of a block's sources, joined: which tests fall due with the next one, and the step that adds it.

use weir_expr::Expr;
use weir_plan::JoinKind;

use super::Task;
use super::candidate::Candidate;
use crate::planner::block::{Block, Sources};
use crate::planner::estimate::Planned;
use crate::planner::facts::{as_equality, equality};
use crate::step::{Join, Method, Step};

/// Some of a block's sources, joined.
#[derive(Default)]
pub(super) struct Joined {
    /// Absent until there is one.
    pub planned: Option<Planned>,
    /// Which of the block's columns each of its own is.
    pub layout: Vec<usize>,
    pub sources: Sources,
    pub visits: Vec<Visit>,
}

/// How a source came to be joined.
#[derive(Clone, Copy)]
pub(super) struct Visit {
    pub source: usize,
    /// The sources whose values it needed.
    pub uses: Sources,
    /// Whether it only adds columns, and so is best left until after a limit.
    pub is_lookup: bool,
    /// Whether it has at most one row, whatever the other sources hold.
    pub is_value: bool,
}

/// The tests that fall due when a source is joined.
#[derive(Default)]
pub(super) struct Due {
    /// Those that read only its columns: the leakproof ones, and the others.
    pub own: Vec<Expr>,
    pub own_risky: Vec<Expr>,
    /// Those that read earlier columns too.
    pub linking: Vec<Expr>,
    pub linking_risky: Vec<Expr>,
    /// Those that follow a join that is not inner.
    pub then: Vec<Expr>,
    pub then_risky: Vec<Expr>,
    /// What the linking tests imply of its own columns, where they equate those with known values.
    pub known: Vec<Expr>,
    /// Whether any is more than an equality with an earlier column.
    pub filters: bool,
}

impl Joined {
    /// How many rows there are taken to be, and whether there is at most one.
    pub(super) fn rows(&self) -> (f64, bool) {
        match &self.planned {
            Some(left) if !left.is_single => (left.rows.max(2.0), false),
            _ => (1.0, true),
        }
    }

    pub(super) fn may_add(&self, block: &Block, nth: usize) -> bool {
        let is_inner = block.sources[nth].kind == JoinKind::Inner;
        self.sources >> nth & 1 == 0
            && (is_inner || self.sources != 0 && block.prerequisites(nth) & !self.sources == 0)
    }

    /// An expression over the block's columns, as one over these.
    pub(super) fn localized(&self, expr: &Expr) -> Expr {
        localized(expr, &self.layout)
    }

    pub(super) fn due(&self, block: &Block, nth: usize) -> Due {
        let (source, own, mut due) = (&block.sources[nth], 1 << nth, Due::default());
        for class in &block.classes {
            let mut ours = class.columns.iter().copied().filter(|c| source.columns.contains(c));
            let earlier = self.layout.iter().find(|column| class.columns.contains(column));
            let (anchor, tests) = match (&class.value, earlier) {
                (Some(value), _) => (value.clone(), &mut due.own),
                (None, Some(&earlier)) => (Expr::Column(earlier), &mut due.linking),
                (None, None) if let Some(first) = ours.next() => {
                    due.own.extend(block.bounds_through_class(first));
                    (Expr::Column(first), &mut due.own)
                }
                (None, None) => continue,
            };
            tests.extend(ours.map(|c| equality(Expr::Column(c), anchor.clone(), class.null_safe)));
        }
        due.filters = !due.own.is_empty() && !due.linking.is_empty();
        for test in &block.tests {
            if test.owner == Some(nth)
                && let Some((&Expr::Column(a), &Expr::Column(b), null_safe)) =
                    as_equality(&test.expr)
                && let (ours, theirs) = if source.columns.contains(&a) { (a, b) } else { (b, a) }
                && let Some(value) = block.class_of(theirs).and_then(|class| class.value.clone())
                && source.columns.contains(&ours)
            {
                let known = equality(Expr::Column(ours), value, null_safe);
                // The lookup then need not wait for the left row.
                if self.rows().1 && test.is_leakproof {
                    due.own.push(known);
                    continue;
                }
                due.known.push(known);
            }
            let is_ready = |sources: Sources| sources != 0 && test.after & !sources == 0;
            let falls_due = is_ready(self.sources | own) && !is_ready(self.sources);
            let list = match test.owner {
                Some(owner) if owner != nth => continue,
                None if !falls_due => continue,
                None if source.kind != JoinKind::Inner && test.is_leakproof => &mut due.then,
                None if source.kind != JoinKind::Inner => &mut due.then_risky,
                _ => match (test.after & !own == 0, test.is_leakproof) {
                    (true, true) => &mut due.own,
                    (true, false) => &mut due.own_risky,
                    (false, true) => &mut due.linking,
                    (false, false) => &mut due.linking_risky,
                },
            };
            list.push(test.expr.clone());
            due.filters |= test.owner.is_none();
        }
        due
    }

    pub(super) fn add(&mut self, task: &Task, candidate: Candidate, leads: bool) {
        let Candidate { visit, right, layout, mut method, residual, then, rows, cost } = candidate;
        let source = &task.block.sources[visit.source];
        self.sources |= 1 << visit.source;
        self.visits.push(visit);
        let Some(left) = self.planned.take() else {
            (self.planned, self.layout) = (Some(right), layout);
            return;
        };
        let kind = source.kind;
        if kind == JoinKind::Left && visit.is_lookup && !task.is_read_later(visit.source) {
            self.planned = Some(left);
            return;
        }
        let (startup, ordered) = match &mut method {
            Method::Probe(arguments) | Method::Merge(arguments, _) => {
                arguments.iter_mut().for_each(|expr| *expr = self.localized(expr));
                match &method {
                    Method::Merge(_, lists) => {
                        (left.cost + left.rows * right.startup, lists.order.len())
                    }
                    _ if leads && left.is_single => (left.startup + right.startup, right.ordered),
                    _ => (left.startup + right.startup, left.ordered),
                }
            }
            Method::Hash(keys, seek) => {
                if let Some(seek) = seek {
                    seek.left.iter_mut().flatten().for_each(|expr| *expr = self.localized(expr));
                    seek.right.iter_mut().for_each(|expr| *expr = localized(expr, &layout));
                }
                for key in keys {
                    (key.left, key.right) =
                        (self.localized(&key.left), localized(&key.right, &layout));
                }
                (left.startup + right.cost, left.ordered)
            }
        };
        let (left_width, right_width) = (self.layout.len(), layout.len());
        self.layout.extend(layout);
        let residual = residual.iter().map(|test| self.localized(test)).collect();
        self.layout.truncate(if kind.keeps_right() { self.layout.len() } else { left_width });
        let is_single = left.is_single && (right.is_single || !kind.keeps_right());
        let join = Join {
            kind,
            left: left.step,
            right: right.step,
            right_width,
            method,
            residual,
            is_in_turn: false,
        };
        let (step, cost) = (Step::Join(Box::new(join)), left.cost + cost);
        let planned = Planned { step, rows, cost, startup, ordered, is_single };
        self.planned = Some(planned.filter(then.iter().map(|test| self.localized(test)).collect()));
    }
}

fn localized(expr: &Expr, layout: &[usize]) -> Expr {
    expr.map_columns(|c| layout.iter().position(|&known| known == c).expect("it has been joined"))
}
