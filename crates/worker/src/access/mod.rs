//! How a query is answered from a view's held keys.
//!
//! A query qualifies if all that it reads is one materialized view, once, and its conditions give
//! the whole key of one of the view's readers. The keys that they allow are read, and the rest of
//! the query runs over those rows.

mod basis;
mod keys;
mod page;

use weir_expr::Expr;
use weir_plan::{Catalog, Plan, Query};
use weir_types::{ReaderId, Value};
use weir_views::Paging;

pub(crate) use self::basis::{Basis, reads_clock};
pub(crate) use self::keys::{KeyList, Keys};
pub(crate) use self::page::Page;

/// A query, as a read of some keys and what remains to be done.
pub(crate) struct ViewRead {
    pub reader: ReaderId,
    pub keys: Keys,
    /// The query without the conditions that the keys stand for. Its one leaf is the view.
    pub rest: Query,
    /// The same, if it is simple enough to run without the executor.
    pub page: Option<Page>,
    pub basis: Basis,
}

impl ViewRead {
    pub(crate) fn plan(query: &Query, catalog: &Catalog) -> Option<ViewRead> {
        let mut leaves = query.plan.operators().filter(|plan| is_stored(plan));
        let (Some(&Plan::View { id, .. }), None) = (leaves.next(), leaves.next()) else {
            return None;
        };
        let mut rest = query.clone();
        let scan = scan(&mut rest.plan)?;
        // There are several filters if a plain view lies between the query and this one.
        let (mut view, mut filters) = (&*scan, Vec::new());
        while let Plan::Filter { input, predicate } = view {
            filters.insert(0, predicate.conjuncts());
            view = input;
        }
        let conditions = filters.concat();

        let stored = catalog.view(id)?;
        let readers = stored
            .readers
            .iter()
            .filter_map(|reader| Some((reader, Keys::find(&reader.key, &conditions)?)));
        let (reader, (keys, others)) = readers.max_by_key(|(reader, _)| reader.key.len())?;
        let basis = Basis::of(&filtered(view, &filters, |test| !test.is_volatile()), catalog);
        *scan = filtered(view, &filters, |test| others.contains(test));
        let page = Page::plan(&rest, stored, reader);
        Some(ViewRead { reader: reader.id, keys, rest, page, basis })
    }

    /// See [`Page::paging`].
    pub(crate) fn paging(&self, params: &[Value]) -> Option<Paging> {
        self.page.as_ref()?.paging(params)
    }
}

/// `view` under those tests of `filters` that are `kept`. The filters stay apart and in order, so that
/// none sees a row that an earlier one drops.
fn filtered(view: &Plan, filters: &[Vec<&Expr>], kept: impl Fn(&Expr) -> bool) -> Plan {
    filters.iter().fold(view.clone(), |plan, tests| {
        let tests: Vec<Expr> = tests.iter().copied().filter(|test| kept(test)).cloned().collect();
        if tests.is_empty() { plan } else { plan.filter(Expr::and(tests)) }
    })
}

/// Whether this operator reads a table or a view.
pub(crate) fn is_stored(plan: &Plan) -> bool {
    matches!(plan, Plan::Table { .. } | Plan::View { .. })
}

/// The view in `plan`, with the filters directly above it.
fn scan(plan: &mut Plan) -> Option<&mut Plan> {
    if matches!(plan.operators().find(|p| !matches!(p, Plan::Filter { .. }))?, Plan::View { .. }) {
        return Some(plan);
    }
    plan.children_mut().into_iter().find_map(scan)
}
