//! Routes through a many-to-many join, and the choice between two routes when a key leads to two lists.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::Expr;

use super::{Carried, Route, Router, Way, finished, kept, selectivity};
use crate::{Pairs, Selection, Table};

/// See [`Way::Pairs`]. Each route gives what is kept of its side.
#[derive(Debug, Serialize, Deserialize)]
pub struct Pairing {
    /// The side that is read first.
    pub nth: usize,
    /// The route to it.
    pub first: Carried,
    /// The route to the other. After those that are carried, its pins are the columns that it is joined on.
    pub second: Carried,
}

impl Router<'_> {
    pub(super) fn pairs(
        self,
        (table, pairs): (&Arc<Table>, &Pairs),
        pins: Vec<Expr>,
        selection: Arc<Selection>,
    ) -> Arc<Route> {
        let from = |nth: usize| {
            let way = Way::Pairs(Box::new(self.pairing(pairs, &pins, nth)));
            finished(table.clone(), pins.clone(), selection.clone(), way)
        };
        let leads = [0, 1].map(|nth| {
            let is_own = |pin: &&Expr| pairs.carried(pin).is_some_and(|(side, _)| side == nth);
            pins.iter().filter(is_own).any(|pin| selectivity(self.0, table, pin) > 0)
        });
        match leads {
            [true, true] => self.either(from(0), from(1)),
            [_, second] => from(second.into()),
        }
    }

    fn pairing(self, pairs: &Pairs, pins: &[Expr], nth: usize) -> Pairing {
        let to = |nth: usize, more: Vec<usize>| {
            let carried = pins.iter().enumerate().filter_map(|(at, pin)| {
                pairs.carried(pin).filter(|(side, _)| *side == nth).map(|(_, pin)| (at, pin))
            });
            let (places, mut pins): (_, Vec<_>) = carried.unzip();
            pins.extend(more.into_iter().map(Expr::Column));
            let side = &pairs.sides[nth];
            let columns = side.columns.iter().copied().map(Expr::Column).collect();
            let selection = Arc::new(kept(side.filter.clone(), columns));
            Carried { places, route: self.route(side.table, pins, selection) }
        };
        let second = to(1 - nth, pairs.sides[1 - nth].joined_columns());
        Pairing { nth, first: to(nth, Vec::new()), second }
    }

    /// The better of two routes to the same rows. If that depends on the lengths of their lists, each probe chooses.
    pub(super) fn either(self, usual: Arc<Route>, other: Arc<Route>) -> Arc<Route> {
        let [is_single, is_other_single] =
            [&usual, &other].map(|route| route.driver().access.is_single_in(self.0));
        let is_list = |route: &Route| {
            let driver = route.driver();
            driver.access.pins_in_key() > 0 && driver.route.table.derivation.is_none()
        };
        if is_single || !is_list(&other) {
            usual
        } else if is_other_single || usual.driver().access.key.is_empty() {
            other
        } else if !is_list(&usual) {
            usual
        } else {
            let (table, pins) = (usual.table.clone(), usual.pins.clone());
            finished(table, pins, usual.selection.clone(), Way::Either([usual, other]))
        }
    }
}
