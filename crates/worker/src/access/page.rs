//! What most reads do with a key's rows: take an excerpt, and choose columns.
//!
//! With no filter and no computed column, rows that are held in the order asked for are not copied.

use std::sync::Arc;

use weir_expr::{Context, Expr, SortKey, evaluate};
use weir_plan::{Excerpt, Plan, Query, Reader, View};
use weir_types::{Result, Row, Value, fuel};
use weir_views::Paging;

use crate::outcome::{Picks, Rows};

/// More computed rows than this are left to the executor, which streams them.
const MAX_COMPUTED_BYTES: usize = 4 << 20;

/// Every expression sees a row of the view.
pub(crate) struct Page {
    excerpt: Arc<Excerpt>,
    /// Whether another worker should take the excerpt before it sends rows.
    is_worth_sending: bool,
    columns: Vec<Expr>,
    /// `columns`, if none is computed.
    picks: Option<Picks>,
}

impl Page {
    /// `query` as a page of what `reader` holds, if that is all there is to it.
    pub(super) fn plan(query: &Query, view: &View, reader: &Reader) -> Option<Page> {
        let exprs = || query.plan.operators().flat_map(Plan::exprs);
        if exprs().any(Expr::is_volatile) {
            return None;
        }
        let steps = Steps::of(&query.plan)?;
        let order = steps.in_view_columns(&query.order)?;
        let Steps { mut excerpt, is_cut, mut columns } = steps;
        if !is_cut {
            excerpt.order = order;
        } else if !excerpt.order.starts_with(&order) {
            return None;
        }
        excerpt.suit(reader, &view.query.columns);
        columns.truncate(query.columns.len());
        let picks = columns.iter().map(|column| u16::try_from(column.as_column()?).ok());
        let mut picks: Option<Picks> = picks.collect();
        if let Some(picks) = &mut picks
            && picks.iter().copied().eq(0..picks.len() as u16)
        {
            picks.clear();
        }
        let mut sent = excerpt.filter.iter().chain(&excerpt.offset).chain(&excerpt.limit);
        let is_worth_sending = excerpt.is_selective() && !sent.any(Expr::uses_now);
        Some(Page { excerpt: Arc::new(excerpt), is_worth_sending, columns, picks })
    }

    /// What to tell whoever holds the rows, so that it sends no more of them than it must.
    pub(crate) fn paging(&self, params: &[Value]) -> Option<Paging> {
        self.is_worth_sending
            .then(|| Paging { excerpt: self.excerpt.clone(), params: params.into() })
    }

    /// Whether an answer that was trimmed by `paging` still has this page.
    pub(crate) fn is_within(&self, paging: &Paging, params: &[Value]) -> bool {
        Arc::ptr_eq(&self.excerpt, &paging.excerpt) && *paging.params == *params
    }

    /// The page of `rows`, which are those of `keys` keys, one key after another, unless it is too large
    /// or too costly. Then it is left to the executor, which can pause.
    pub(crate) fn of(
        &self,
        rows: Arc<[Row]>,
        keys: usize,
        context: &Context,
    ) -> Result<Option<Rows>> {
        fuel::attempt(fuel::PAGE, || self.take(rows, keys, context)).unwrap_or(Ok(None))
    }

    fn take(&self, rows: Arc<[Row]>, keys: usize, context: &Context) -> Result<Option<Rows>> {
        let (rows, page) = self.excerpt.take(rows, keys, context)?;
        if let Some(picks) = &self.picks {
            return Ok(Some(Rows::lent(page, rows, picks.clone())));
        }
        let (mut computed, mut bytes) = (Vec::new(), 0);
        for row in &rows[page] {
            bytes += computed.push_mut(evaluate(&self.columns, row, context)?).heap_size();
            if bytes > MAX_COMPUTED_BYTES {
                return Ok(None);
            }
        }
        Ok(Some(Rows::selected(computed)))
    }
}

/// A chain of operators over a view, folded into one.
struct Steps {
    excerpt: Excerpt,
    /// Whether it has had a top-k, after which nothing may filter or sort.
    is_cut: bool,
    columns: Vec<Expr>,
}

impl Steps {
    fn of(plan: &Plan) -> Option<Steps> {
        if let Plan::View { width, .. } = plan {
            let columns = (0..*width).map(Expr::Column).collect();
            return Some(Steps { excerpt: Excerpt::default(), is_cut: false, columns });
        }
        let mut steps = Steps::of(plan.children().first()?)?;
        // Substituting computed columns into one another could multiply the work without bound.
        if steps.columns.iter().any(|column| column.as_column().is_none())
            && plan.exprs().iter().any(|expr| expr.as_column().is_none() && !expr.is_constant())
        {
            return None;
        }
        match plan {
            Plan::Project { exprs, .. } => {
                steps.columns = exprs.iter().map(|expr| expr.substitute(&steps.columns)).collect();
            }
            Plan::Filter { predicate, .. } if !steps.is_cut => {
                steps.excerpt.filter.extend(predicate.substitute(&steps.columns).into_conjuncts());
            }
            Plan::TopK { top, .. } if !steps.is_cut => {
                if !top.partition.is_empty() || top.with_ties || top.numbering.is_some() {
                    return None;
                }
                steps.excerpt.order = steps.in_view_columns(&top.order)?;
                (steps.excerpt.offset, steps.excerpt.limit) =
                    (top.offset.clone(), top.limit.clone());
                steps.is_cut = true;
            }
            _ => return None,
        }
        Some(steps)
    }

    fn in_view_columns(&self, order: &[SortKey]) -> Option<Vec<SortKey>> {
        let traced =
            |key: &SortKey| Some(SortKey { column: self.columns[key.column].as_column()?, ..*key });
        order.iter().map(traced).collect()
    }
}
