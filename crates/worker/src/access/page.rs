//! What most reads do with a key's rows: filter, order, take a page, and choose columns.
//!
//! Rows that are held in the order asked for are not sorted again, and none past the page is looked
//! at. With no filter and no computed column, nothing is copied either.

use std::sync::Arc;

use weir_expr::{Context, Expr, SortKey};
use weir_plan::{Plan, Query, Reader, total_order};
use weir_types::{Error, Result, Row, SqlState, Value};

use crate::outcome::{Picks, Rows};

/// The steps, in the order in which they apply. Every expression sees a row of the view.
#[derive(Default)]
pub(crate) struct Page {
    filter: Vec<Expr>,
    order: Vec<SortKey>,
    /// Whether the rows of any one key are in that order already.
    held_in_order: bool,
    window: Option<Window>,
    columns: Vec<Expr>,
    /// `columns`, if none is computed.
    picks: Option<Picks>,
}

struct Window {
    offset: Option<Expr>,
    limit: Option<Expr>,
}

impl Page {
    /// `query` as a page of what `reader` holds, if that is all there is to it.
    pub(super) fn plan(query: &Query, reader: &Reader) -> Option<Page> {
        if query.plan.operators().flat_map(Plan::exprs).any(Expr::is_volatile) {
            return None;
        }
        let mut page = Page::compose(&query.plan)?;
        let order = page.in_view_columns(&query.order)?;
        match page.window {
            None => page.order = order,
            Some(_) if page.order.starts_with(&order) => {}
            Some(_) => return None,
        }
        let varying = |order: &[SortKey]| -> Vec<SortKey> {
            order.iter().filter(|key| !reader.key.contains(&key.column)).copied().collect()
        };
        page.held_in_order = varying(&reader.order).starts_with(&varying(&page.order));
        page.columns.truncate(query.columns.len());
        let picks = page.columns.iter().map(|column| u16::try_from(column.as_column()?).ok());
        page.picks = picks.collect();
        if let Some(picks) = &mut page.picks
            && picks.iter().copied().eq(0..picks.len() as u16)
        {
            picks.clear();
        }
        Some(page)
    }

    fn compose(plan: &Plan) -> Option<Page> {
        if let Plan::View { width, .. } = plan {
            return Some(Page {
                columns: (0..*width).map(Expr::Column).collect(),
                ..Page::default()
            });
        }
        let mut page = Page::compose(plan.children().first()?)?;
        // Substituting computed columns into one another could multiply the work without bound.
        if page.columns.iter().any(|column| column.as_column().is_none())
            && plan.exprs().iter().any(|expr| expr.as_column().is_none() && !expr.is_constant())
        {
            return None;
        }
        match plan {
            Plan::Project { exprs, .. } => {
                page.columns = exprs.iter().map(|expr| expr.substitute(&page.columns)).collect();
            }
            Plan::Filter { predicate, .. } if page.window.is_none() => {
                page.filter.extend(predicate.substitute(&page.columns).into_conjuncts());
            }
            Plan::TopK { top, .. } if page.window.is_none() => {
                if !top.partition.is_empty() || top.with_ties || top.numbering.is_some() {
                    return None;
                }
                page.order = page.in_view_columns(&top.order)?;
                page.window = Some(Window { offset: top.offset.clone(), limit: top.limit.clone() });
            }
            _ => return None,
        }
        Some(page)
    }

    fn in_view_columns(&self, order: &[SortKey]) -> Option<Vec<SortKey>> {
        let traced =
            |key: &SortKey| Some(SortKey { column: self.columns[key.column].as_column()?, ..*key });
        order.iter().map(traced).collect()
    }

    /// The page of `rows`, which are those of `keys` keys, one key after another.
    pub(crate) fn of(&self, mut rows: Arc<[Row]>, keys: usize, context: &Context) -> Result<Rows> {
        let (start, end) =
            self.window.as_ref().map_or(Ok((0, usize::MAX)), |w| w.bounds(context))?;
        let in_order = self.order.is_empty() || (self.held_in_order && keys == 1) || rows.len() < 2;
        if !in_order || !self.filter.is_empty() {
            let mut kept =
                self.filtered(&rows, if in_order { end } else { usize::MAX }, context)?;
            if !in_order {
                let order = |a: &&Row, b: &&Row| total_order(&self.order, a, b);
                if end < kept.len() {
                    kept.select_nth_unstable_by(end, order);
                    kept.truncate(end);
                }
                kept.sort_unstable_by(order);
            }
            rows = kept.into_iter().cloned().collect();
        }
        let page = start.min(rows.len())..end.min(rows.len());
        if let Some(picks) = &self.picks {
            return Ok(Rows::lent(page, rows, picks.clone()));
        }
        let compute = |row: &Row| self.columns.iter().map(|expr| expr.eval(row, context)).collect();
        Ok(Rows::selected(rows[page].iter().map(compute).collect::<Result<Vec<Row>>>()?))
    }

    /// The first `enough` of the rows that pass the filter.
    fn filtered<'a>(
        &self,
        rows: &'a [Row],
        enough: usize,
        context: &Context,
    ) -> Result<Vec<&'a Row>> {
        let mut kept = Vec::new();
        'rows: for row in rows {
            if kept.len() == enough {
                break;
            }
            for condition in &self.filter {
                if !condition.eval(row, context)?.is_true() {
                    continue 'rows;
                }
            }
            kept.push(row);
        }
        Ok(kept)
    }
}

impl Window {
    fn bounds(&self, context: &Context) -> Result<(usize, usize)> {
        let count = |expr: &Option<Expr>, clause: &str, code: SqlState| {
            let value = expr.as_ref().map_or(Ok(Value::Null), |expr| expr.eval(&[], context))?;
            let negative = |_| Error::new(code, format!("{clause} must not be negative"));
            value.as_int().map(usize::try_from).transpose().map_err(negative)
        };
        let offset =
            count(&self.offset, "OFFSET", SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE)?;
        let limit = count(&self.limit, "LIMIT", SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE)?;
        let start = offset.unwrap_or(0);
        Ok((start, limit.map_or(usize::MAX, |limit| start.saturating_add(limit))))
    }
}
