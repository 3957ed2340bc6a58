//! The tests of a join's rows that can be tried before all their partners have been looked up.
//!
//! The selection still makes every test, so these only spare lookups. None can fail, so their order does not matter.

use weir_expr::Expr;

use crate::{Selection, StoredJoin};

impl StoredJoin {
    /// Those of `selection`, each with the parts that it reads.
    pub fn early_tests<'s>(&self, selection: &'s Selection) -> Vec<(&'s Expr, Vec<usize>)> {
        let with_parts = |test: &'s Expr| {
            let mut parts = Vec::from_iter(test.columns().into_iter().map(|it| self.part_of(it)));
            parts.dedup();
            let is_early = test.takes_any_value() && !test.uses_now();
            (is_early && *parts.last()? < self.parts.len()).then_some((test, parts))
        };
        selection.filter.iter().flat_map(Expr::conjuncts).filter_map(with_parts).collect()
    }

    /// The filter of part `nth`, with the tests of `selection` that read only that part. It is for a part that is read
    /// first. A partner that failed it in a later round would seem to be missing.
    pub(super) fn filter_of_first(&self, nth: usize, selection: &Selection) -> Option<Expr> {
        let (part, start) = (&self.parts[nth], self.start_of(nth));
        let own = self.early_tests(selection).into_iter().filter(|(_, parts)| *parts == [nth]);
        let own = own.map(|(test, _)| test.replace_columns(|it| part.columns[it - start].clone()));
        let mut tests = Vec::from_iter(own.filter(|it| it.takes_any_value() && !it.is_constant()));
        if tests.is_empty() {
            return part.filter.clone();
        }
        tests.splice(..0, part.filter.iter().flat_map(Expr::conjuncts).cloned());
        Some(Expr::and(tests))
    }

    /// Whether `selection` may drop many rows for what partner `nth` holds. Few lack one that has no filter.
    pub(super) fn is_selective(&self, nth: usize, selection: &Selection) -> bool {
        let marker = Expr::Column(self.start_of(nth));
        self.early_tests(selection).into_iter().any(|(test, parts)| {
            parts.contains(&nth) && (*test != marker || self.parts[nth].filter.is_some())
        })
    }
}
