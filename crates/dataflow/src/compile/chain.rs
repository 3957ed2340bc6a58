//! Orders a chain of inner joins from the key outward.
//!
//! Any input that the key restricts may lead, and each of the others is looked up once something
//! that it is joined to is known. Columns that the joins equate are keyed together.

use std::ops::Range;
use std::sync::Arc;

use weir_expr::Expr;
use weir_plan::{JoinKey, JoinKind, KeyPart, Operator, Plan};

use super::trace::{By, Partner, Tracer};
use super::unique::is_unique;
use super::{WANTED_INDEX, build};

/// Once the orders that work have this many joins between them, no more are tried.
const MAX_JOINS_TRIED: usize = 144;

pub(super) fn trace(tracer: &mut Tracer, plan: &Plan, by: &By) -> Option<Arc<Operator>> {
    let mut chain = Chain::default();
    let output = chain.flatten(plan);
    let by = by.through(|column| Some(output[column]))?;

    let mut candidates = Vec::new();
    for (index, lead) in chain.inputs.iter().enumerate() {
        if candidates.len() * chain.inputs.len() > MAX_JOINS_TRIED {
            break;
        }
        let Some((joined, layout)) = chain.led_by(tracer, index, &by) else { continue };
        let keyed: Vec<_> = chain.key_pairs(lead, &by).into_iter().map(|(_, c)| c).collect();
        let leads_with_many = !is_unique(lead.plan, &keyed, tracer.catalog);
        let is_wanted =
            |op: &&Operator| matches!(op, Operator::Leaf(leaf) if leaf.index == WANTED_INDEX);
        let gathers = joined.operators().filter(|op| matches!(op, Operator::Gather(_))).count();
        let cost = (gathers, leads_with_many, joined.operators().filter(is_wanted).count());
        candidates.push((cost, joined, layout));
    }
    let (_, joined, layout) = candidates.into_iter().min_by_key(|(cost, ..)| *cost)?;
    let exprs = output.iter().map(|column| Expr::Column(place(&layout, *column))).collect();
    Some(build::project(joined, layout.len(), exprs))
}

/// Inner joins with their nesting forgotten. The inputs' columns are numbered one after another.
#[derive(Default)]
struct Chain<'a> {
    inputs: Vec<Input<'a>>,
    equalities: Vec<JoinKey>,
    predicates: Vec<Expr>,
    /// For each column, the least column that it must equal.
    class: Vec<usize>,
}

struct Input<'a> {
    plan: &'a Plan,
    columns: Range<usize>,
}

impl<'a> Chain<'a> {
    /// Adds what `plan` joins, and gives the column of the chain that each of its own is.
    fn flatten(&mut self, plan: &'a Plan) -> Vec<usize> {
        match plan {
            Plan::Join { left, right, on, residual, .. } if is_chain(plan) => {
                let (left, right) = (self.flatten(left), self.flatten(right));
                for key in on {
                    self.equate(JoinKey { left: left[key.left], right: right[key.right], ..*key });
                }
                let columns = [left, right].concat();
                self.require(residual, &columns);
                columns
            }
            Plan::Filter { input, predicate } if is_chain(plan) => {
                let columns = self.flatten(input);
                self.require([predicate], &columns);
                columns
            }
            Plan::Project { input, exprs } if is_chain(plan) => {
                let columns = self.flatten(input);
                exprs.iter().filter_map(Expr::as_column).map(|column| columns[column]).collect()
            }
            _ => {
                let columns = self.class.len()..self.class.len() + plan.width();
                self.class.extend(columns.clone());
                self.inputs.push(Input { plan, columns: columns.clone() });
                columns.collect()
            }
        }
    }

    fn equate(&mut self, key: JoinKey) {
        let (a, b) = (self.class[key.left], self.class[key.right]);
        self.class
            .iter_mut()
            .filter(|class| **class == a.max(b))
            .for_each(|class| *class = a.min(b));
        self.equalities.push(key);
    }

    fn require<'e>(&mut self, predicates: impl IntoIterator<Item = &'e Expr>, columns: &[usize]) {
        let tests = predicates.into_iter().flat_map(Expr::conjuncts);
        self.predicates.extend(tests.map(|test| test.map_columns(|column| columns[column])));
    }

    /// Pairs of a column of the key, and a column of `input` that must equal it.
    fn key_pairs(&self, input: &Input, by: &By) -> Vec<(usize, usize)> {
        let key = by.key().iter().enumerate();
        key.flat_map(|(position, &column)| self.equal_to(column, input).map(move |c| (position, c)))
            .collect()
    }

    /// The columns of `input`, counted from its first, that must equal the chain's `column`.
    fn equal_to(&self, column: usize, input: &Input) -> impl Iterator<Item = usize> {
        let classes = self.class[input.columns.clone()].iter().enumerate();
        classes.filter(move |(_, class)| **class == self.class[column]).map(|(own, _)| own)
    }

    /// The whole chain with one input leading, and the column of the chain that each of its own is.
    fn led_by(
        &self,
        tracer: &mut Tracer,
        lead: usize,
        by: &By,
    ) -> Option<(Arc<Operator>, Vec<usize>)> {
        let mut rest: Vec<_> = self.inputs.iter().collect();
        let lead = rest.remove(lead);
        let mut joined = match *by {
            By::Key(ref key) => tracer.bind(lead.plan, key.len(), self.key_pairs(lead, by))?,
            By::Shard { column: None, .. } => tracer.trace(lead.plan, by)?,
            By::Shard { column: Some(column), may_index } => self
                .equal_to(column, lead)
                .find_map(|c| tracer.trace(lead.plan, &By::Shard { column: Some(c), may_index }))?,
        };
        let mut layout: Vec<_> = lead.columns.clone().collect();
        let mut predicates = self.predicates.clone();
        while !rest.is_empty() {
            // An input that nothing known is joined to multiplies the rows, so it comes last.
            rest.sort_by_key(|input| self.equalities_between(&layout, input).next().is_none());
            let next;
            (next, joined) = rest.iter().enumerate().find_map(|(index, input)| {
                let layout: Vec<_> = layout.iter().copied().chain(input.columns.clone()).collect();
                let ready = predicates.iter().filter(|test| is_ready(test, &layout));
                let tests: Vec<_> =
                    ready.map(|test| test.map_columns(|c| place(&layout, c))).collect();
                let residual = (!tests.is_empty()).then(|| Expr::and(tests));
                let partner =
                    self.partner(&layout[..layout.len() - input.columns.len()], input, by);
                let joined =
                    tracer.join(JoinKind::Inner, joined.clone(), input.plan, partner, residual)?;
                Some((index, joined))
            })?;
            layout.extend(rest.remove(next).columns.clone());
            predicates.retain(|test| !is_ready(test, &layout));
        }
        Some((joined, layout))
    }

    /// The equalities of a known column, on the left, with one of `input`.
    fn equalities_between(&self, known: &[usize], input: &Input) -> impl Iterator<Item = JoinKey> {
        let both_ways = |&key: &JoinKey| [key, JoinKey { left: key.right, right: key.left, ..key }];
        let equalities = self.equalities.iter().flat_map(both_ways);
        equalities.filter(|key| known.contains(&key.left) && input.columns.contains(&key.right))
    }

    fn partner(&self, known: &[usize], input: &Input, by: &By) -> Partner {
        let keyed = self.key_pairs(input, by);
        let parts = keyed.iter().map(|&(position, column)| (column, KeyPart::Key(position)));
        let mut partner =
            Partner { left_width: known.len(), parts: parts.collect(), not_null: Vec::new() };
        for key in self.equalities_between(known, input) {
            let (left, right) = (place(known, key.left), key.right - input.columns.start);
            // Two columns that both equal a column of the key are equal already.
            if !keyed.iter().any(|&(_, column)| column == right) {
                partner.parts.push((right, KeyPart::Column(left)));
            }
            partner.not_null.extend((!key.null_safe).then_some(left));
        }
        partner
    }
}

fn is_chain(plan: &Plan) -> bool {
    match plan {
        Plan::Join { kind, .. } => *kind == JoinKind::Inner,
        Plan::Filter { input, predicate } => !predicate.uses_now() && is_chain(input),
        Plan::Project { input, exprs } => {
            exprs.iter().all(|e| e.as_column().is_some()) && is_chain(input)
        }
        _ => false,
    }
}

fn is_ready(test: &Expr, layout: &[usize]) -> bool {
    test.columns().iter().all(|column| layout.contains(column))
}

fn place(layout: &[usize], column: usize) -> usize {
    layout.iter().position(|&c| c == column).expect("a column that has been joined")
}
