//! Excerpts: the part of a key's rows that a read wants.
//!
//! Rows that are held in the order asked for, or in its reverse, are not sorted again. A bound on the
//! first column of the held order is found by bisection, and no row past the page is looked at. So
//! a page costs about its own length, however many rows the key has. In any other order it costs one
//! pass over them.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::{Comparison, Context, Expr, SortKey};
use weir_types::{Error, Result, Row, SqlState, Type, Value, fuel};

use crate::{OutputColumn, Reader, total_order};

/// A filter, an order and a page, over rows of a view. Its expressions may have parameters.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Excerpt {
    /// What must be true of a row.
    pub filter: Vec<Expr>,
    /// The order. Empty means any.
    pub order: Vec<SortKey>,
    /// How many rows to skip.
    pub offset: Option<Expr>,
    /// How many to keep after those.
    pub limit: Option<Expr>,
    /// The first column by which one key's rows are sorted as they are held.
    lead: Option<SortKey>,
    /// Which way to walk one key's rows to meet them in `order`, if either will do.
    walk: Option<Walk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Walk {
    Forward,
    Backward,
}

impl Excerpt {
    /// Works out how to take the excerpt from the rows that `reader` holds, which have `columns`.
    pub fn suit(&mut self, reader: &Reader, columns: &[OutputColumn]) {
        // Ties are held in the order of the whole row. That is SQL's order too, up to the first
        // column in which equal values may be spelled differently.
        let has_one_spelling = |column: &&OutputColumn| {
            use Type::{Array, Float4, Float8, Interval, Jsonb, Numeric};
            !matches!(column.ty, Float4 | Float8 | Numeric(_) | Interval | Jsonb | Array(_))
        };
        let sorted = columns.iter().take_while(has_one_spelling).count();
        let ties = (0..columns.len().min(sorted + 1)).map(SortKey::ascending);
        let held = deciding(reader.order.iter().copied().chain(ties), &reader.key);
        let wanted = deciding(self.order.iter().copied(), &reader.key);
        let reverse = |key: &SortKey| SortKey {
            descending: !key.descending,
            nulls_first: !key.nulls_first,
            ..*key
        };
        self.lead = held.first().copied();
        self.walk = if held.starts_with(&wanted) {
            Some(Walk::Forward)
        } else {
            held.starts_with(&Vec::from_iter(wanted.iter().map(reverse))).then_some(Walk::Backward)
        };
    }

    /// Whether it may leave out any row.
    pub fn is_selective(&self) -> bool {
        self.limit.is_some() || !self.filter.is_empty()
    }

    /// An order and a count, if the first so many of a key's rows in that order, with ties broken by
    /// the whole row, are all that it needs of those that `reader` holds.
    pub fn prefix(&self, reader: &Reader, context: &Context) -> Option<(Vec<SortKey>, usize)> {
        let order = if self.walk == Some(Walk::Forward) { &reader.order } else { &self.order };
        let page = fuel::attempt(fuel::SLICE, || self.page(context))?.ok()?;
        self.filter.is_empty().then_some((order.clone(), page.end))
    }

    /// The first column by which a key's rows are held, and a value there before which none passes.
    pub fn start(&self, context: &Context) -> Option<(SortKey, Value)> {
        let lead = self.lead?;
        let bound = |column: &Expr, comparison: Comparison, bound: &Expr| {
            let comparison = if lead.descending { comparison.flipped() } else { comparison };
            let is_least = matches!(comparison, Comparison::Eq | Comparison::Gt | Comparison::Ge);
            let applies =
                is_least && column.as_column() == Some(lead.column) && bound.is_constant();
            applies.then(|| bound.eval(&[], context).ok())?
        };
        let least = || {
            self.filter.iter().find_map(|test| match test {
                Expr::Compare(how, a, b) => {
                    bound(a, *how, b).or_else(|| bound(b, how.flipped(), a))
                }
                _ => None,
            })
        };
        Some((lead, fuel::attempt(fuel::SLICE, least)??))
    }

    /// Whether it has no use for a key's later rows, once so many of the first have passed.
    pub fn is_filled_by(&self, rows: usize, context: &Context) -> bool {
        self.walk == Some(Walk::Forward) && self.page(context).is_ok_and(|page| rows >= page.end)
    }

    /// Takes it from `rows`, which are those of `keys` keys, one key after another. Gives rows in
    /// the order asked for, and which of them are the page.
    pub fn take(
        &self,
        mut rows: Arc<[Row]>,
        keys: usize,
        context: &Context,
    ) -> Result<(Arc<[Row]>, Range<usize>)> {
        let Range { start, end } = self.page(context)?;
        let walk = self.walk_over(keys);
        if !self.filter.is_empty() || walk != Some(Walk::Forward) && rows.len() > 1 {
            rows = self.first(&rows, keys, end, context)?.into_iter().cloned().collect();
        }
        let page = start.min(rows.len())..end.min(rows.len());
        Ok((rows, page))
    }

    /// As few of `rows` as will do in their place, for whoever is going to [`take`](Self::take) the
    /// excerpt, whether from these keys alone or from others as well.
    pub fn trim(&self, rows: &[Row], keys: usize, context: &Context) -> Result<Arc<[Row]>> {
        let mut kept = self.first(rows, keys, self.page(context)?.end, context)?;
        match self.walk_over(keys) {
            Some(Walk::Forward) => {}
            Some(Walk::Backward) => kept.reverse(),
            // `take` will bisect them.
            None => kept.sort_by(|a, b| total_order(self.lead.as_slice(), a, b)),
        }
        Ok(kept.into_iter().cloned().collect())
    }

    fn walk_over(&self, keys: usize) -> Option<Walk> {
        self.walk.filter(|_| keys == 1 || self.order.is_empty())
    }

    /// The first `count` of the rows that pass the filter, in the order asked for.
    fn first<'a>(
        &self,
        mut rows: &'a [Row],
        keys: usize,
        count: usize,
        context: &Context,
    ) -> Result<Vec<&'a Row>> {
        for test in self.filter.iter().filter(|_| keys == 1) {
            rows = &rows[self.candidates(test, rows, context)];
        }
        let passing = rows.iter().filter_map(|row| {
            let mut verdicts = self.filter.iter().map(|test| test.eval(row, context));
            match verdicts.find(|verdict| !verdict.as_ref().is_ok_and(Value::is_true)) {
                None => Some(Ok(row)),
                Some(verdict) => verdict.err().map(Err),
            }
        });
        match self.walk_over(keys) {
            Some(Walk::Forward) => passing.take(count).collect(),
            Some(Walk::Backward) => passing.rev().take(count).collect(),
            None => {
                let mut kept = passing.collect::<Result<Vec<_>>>()?;
                let order = |a: &&Row, b: &&Row| total_order(&self.order, a, b);
                if count < kept.len() {
                    kept.select_nth_unstable_by(count, order);
                    kept.truncate(count);
                }
                kept.sort_unstable_by(order);
                Ok(kept)
            }
        }
    }

    /// A range of one key's rows, outside which `test` is true of none.
    fn candidates(&self, test: &Expr, rows: &[Row], context: &Context) -> Range<usize> {
        let within = |test| self.candidates(test, rows, context);
        let range = match test {
            Expr::And(tests) => tests.iter().map(within).reduce(|a, b| {
                let start = a.start.max(b.start);
                start..a.end.min(b.end).max(start)
            }),
            Expr::Or(tests) => {
                tests.iter().map(within).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
            }
            Expr::Compare(comparison, a, b) => (self.bisect(a, *comparison, b, rows, context))
                .or_else(|| self.bisect(b, comparison.flipped(), a, rows, context)),
            _ => None,
        };
        range.unwrap_or(0..rows.len())
    }

    fn bisect(
        &self,
        column: &Expr,
        comparison: Comparison,
        bound: &Expr,
        rows: &[Row],
        context: &Context,
    ) -> Option<Range<usize>> {
        let lead = self.lead.filter(|lead| column.as_column() == Some(lead.column))?;
        let bound = bound.is_constant().then(|| bound.eval(&[], context))?.ok()?;
        let place = |row: &Row| lead.compare(&row[lead.column], &bound);
        let start = || rows.partition_point(|row| place(row).is_lt());
        let end = || rows.partition_point(|row| place(row).is_le());
        match if lead.descending { comparison.flipped() } else { comparison } {
            Comparison::Eq => Some(start()..end()),
            Comparison::Lt | Comparison::Le => Some(0..end()),
            Comparison::Gt | Comparison::Ge => Some(start()..rows.len()),
            Comparison::Ne => None,
        }
    }

    fn page(&self, context: &Context) -> Result<Range<usize>> {
        let count = |expr: &Option<Expr>, clause: &str, code: SqlState| {
            let value = expr.as_ref().map_or(Ok(Value::Null), |expr| expr.eval(&[], context))?;
            let negative = |_| Error::new(code, format!("{clause} must not be negative"));
            value.as_int().map(usize::try_from).transpose().map_err(negative)
        };
        let offset =
            count(&self.offset, "OFFSET", SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE)?;
        let limit = count(&self.limit, "LIMIT", SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE)?;
        let start = offset.unwrap_or(0);
        Ok(start..limit.map_or(usize::MAX, |limit| start.saturating_add(limit)))
    }
}

/// The part of `order` that can decide between two rows that agree on the columns `key`.
fn deciding(order: impl Iterator<Item = SortKey>, key: &[usize]) -> Vec<SortKey> {
    let mut kept = Vec::<SortKey>::new();
    for term in order.filter(|term| !key.contains(&term.column)) {
        if kept.iter().all(|earlier| earlier.column != term.column) {
            kept.push(term);
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Flow, Operator};

    const LENGTH: i64 = 100_000;

    /// The page of two after `cursor`, and what is sent for it, of one key whose rows are numbered.
    /// The filter fails on any row that is far from the cursor, and so shows that none is looked at.
    fn page(order: SortKey, comparison: Comparison, cursor: i64) -> (Vec<Row>, usize) {
        let rows: Vec<Row> = (0..LENGTH).map(|n| [Value::Int(7), Value::Int(n)].into()).collect();
        let number = || Expr::Column(1);
        let near = [(Comparison::Gt, cursor - 5), (Comparison::Lt, cursor + 5)];
        let near = near.map(|(side, edge)| number().compare(side, Expr::literal(edge)));
        let overflows = number().plus(Expr::literal(i64::MAX)).is_null();
        let trap = Expr::when(Expr::and(near), Expr::TRUE, overflows);
        let filter = vec![trap, number().compare(comparison, Expr::Param(0))];
        let limit = Some(Expr::literal(2));
        let mut excerpt = Excerpt { filter, order: vec![order], limit, ..Excerpt::default() };

        let flow = Flow::Keyed(Arc::new(Operator::Constant(Vec::new())));
        let id = weir_types::ReaderId(1);
        let reader = Reader { id, name: None, key: vec![0], order: Vec::new(), flow };
        let column = |name: &str| OutputColumn { name: name.into(), ty: Type::Int8 };
        excerpt.suit(&reader, &[column("key"), column("number")]);

        let params = [Value::Int(cursor)];
        let context = Context::new(&params, 0);
        let sent = excerpt.trim(&rows, 1, &context).unwrap();
        let (rows, page) = excerpt.take(sent.clone(), 1, &context).unwrap();
        (rows[page].to_vec(), sent.len())
    }

    #[test]
    fn a_page_of_a_long_key_touches_and_sends_only_itself() {
        let rows =
            |numbers: [i64; 2]| numbers.map(|n| [Value::Int(7), Value::Int(n)].into()).to_vec();
        assert_eq!(page(SortKey::ascending(1), Comparison::Gt, 500), (rows([501, 502]), 2));
        assert_eq!(page(SortKey::descending(1), Comparison::Lt, 500), (rows([499, 498]), 2));
    }
}
