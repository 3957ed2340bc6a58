//! Chooses the operator for each step of a route. Only this file knows them all.

use std::sync::Arc;

use weir_plan::{Reduce, Route, Way};

use super::helpers::Portion;
use super::replay::{Pieces, Probe, Replay, Reuse};
use super::scatter::Scatter;
use super::select::{Open, Selecting};
use super::{either, fan_out, feed, groups, index, join, pairs};

impl Replay<'_> {
    /// Begins to follow `route`. Rows of a materialization are taken from whoever has them.
    pub fn open(&self, route: &Arc<Route>, probes: Vec<Probe>) -> Box<dyn Pieces> {
        self.open_as(route, probes, Reuse::Owners)
    }

    /// Likewise, for the rows that no cell has.
    pub fn open_uncached(&self, route: &Arc<Route>, probes: Vec<Probe>) -> Box<dyn Pieces> {
        self.open_as(route, probes, Reuse::Nothing)
    }

    pub fn open_as(&self, route: &Arc<Route>, probes: Vec<Probe>, reuse: Reuse) -> Box<dyn Pieces> {
        if let [Probe { portion: Portion::Rows(rows), .. }] = &probes[..]
            && feed::first_input(route).is_none()
        {
            return Box::new(feed::Dealt(Some(rows.clone())));
        }
        if matches!(route.selection.reduce, Reduce::Aggregate { .. })
            && let Some(scatter) = Scatter::new(route, &probes, self)
        {
            return Box::new(scatter);
        }
        let operator: Open = match &route.way {
            Way::Index(_) => return Box::new(index::Lookups::new(route.clone(), probes, self)),
            Way::Referrers(_) | Way::Each(_) => return fan_out::open(route.clone(), probes, self),
            Way::Groups(_) => groups::open,
            Way::Join(_) => join::open,
            Way::Pairs(_) => pairs::open,
            Way::Either(routes) => return either::open(routes, probes),
        };
        Box::new(Selecting::new((route.clone(), operator), probes, reuse, self))
    }
}
