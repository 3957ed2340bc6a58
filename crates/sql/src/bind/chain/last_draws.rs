//! `currval` beside the rows of a [step](super) that draws for each.
//!
//! PostgreSQL takes those rows one at a time, and so shows each its own draw. Here the step has ended, and all would see
//! the last. So the call fails, unless the step turns out to have returned one row and drawn for no other.

use weir_expr::{Expr, Resolver};
use weir_plan::Insert;
use weir_types::{Error, SequenceId};

use super::MAX_PARAMS;
use crate::Statement;
use crate::bind::Binder;
use crate::optimize::has_at_most_one_row;

/// The sequences that a step draws from, and a test of whether it may have done so for several rows.
struct Draws {
    sequences: Vec<SequenceId>,
    are_several: Expr,
}

impl Draws {
    /// Whether `call`, which is of `currval` or `lastval`, could see them.
    fn are_seen_by(&self, call: &Expr) -> bool {
        let named = call.children().next().and_then(|it| it.as_literal()?.as_int());
        self.sequences.iter().any(|id| named.is_none_or(|oid| oid == i64::from(id.0)))
    }
}

impl Binder<'_> {
    /// Guards each such call in the steps and in `main`. An aggregate of the rows sees the last draw in PostgreSQL too.
    pub(super) fn guard_last_draws(&mut self, main: &mut Statement) {
        let (catalog, mut earlier, mut param) = (self.catalog, Vec::<Draws>::new(), MAX_PARAMS);
        let main = (!self.steps.is_empty()).then_some((main, &self.steps_read));
        for (statement, reads) in
            self.steps.iter_mut().map(|it| (&mut it.statement, &it.reads)).chain(main)
        {
            let mut sequences = Vec::new();
            if !statement.plans_mut().iter().all(|it| has_at_most_one_row(it, catalog)) {
                statement.visit_exprs_mut(&mut |node| match node {
                    Expr::NextValue(id) => sequences.push(*id),
                    _ => guard(node, reads.iter().map(|&step| &earlier[step])),
                });
            }
            // An upsert also draws for rows that it does not return.
            let is_upsert =
                matches!(statement, Statement::Insert(Insert { on_conflict: Some(_), .. }));
            let are_several =
                if is_upsert { Expr::TRUE } else { Resolver::has_several(Expr::Param(param)) };
            earlier.push(Draws { sequences, are_several });
            param += statement.columns().map_or(0, <[_]>::len);
        }
    }
}

fn guard<'a>(node: &mut Expr, steps: impl Iterator<Item = &'a Draws>) {
    if matches!(node, Expr::Call(function, _) if function.is_volatile()) && node.reads_last_draw() {
        let seen = steps.filter(|it| it.are_seen_by(node));
        let is_unsure = Expr::or(seen.map(|it| it.are_several.clone()));
        if is_unsure != Expr::FALSE {
            let what =
                "currval or lastval beside the rows of a WITH query that calls nextval for each";
            *node = Expr::when(is_unsure, Expr::Fail(Error::unsupported(what)), node.clone());
        }
    }
}
