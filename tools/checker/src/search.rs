//! The checker: is there one order of a round's writes that explains every answer?
//!
//! The order must respect [`Event::precedes`], give each write the reply that it got, and have a
//! prefix for each read. The search extends all such orders by one acknowledged write at a time.
//! A read takes the first prefix that fits, since a later one could only hinder what follows it.
//! Of two orders that reach the same rows by the same acknowledged writes, one is dropped only if
//! the other can do all that it can. So a history is refused exactly when no order explains it.

use std::collections::BTreeMap;
use std::time::Duration;

use fixedbitset::FixedBitSet;
use itertools::Itertools;

use crate::history::{Consistency, Event, History};
use crate::model::{Reply, State, Statement};
use crate::report::{Kind, Violation};

/// How many orders are tried before a history is called undecided, which fails the run.
const MAX_ORDERS: usize = 2_000_000;

/// Checks a history against every promise.
pub fn check(history: &History) -> Result<(), Violation> {
    let Err(failure) = Search::new(history).run() else { return Ok(()) };
    let (kind, detail) = match failure {
        Failure::TooManyOrders => (Kind::Undecided, String::new()),
        Failure::Stuck(detail) => (blame(history), detail),
    };
    let events = history.events.iter().sorted_by_key(|event| event.sent).join("\n");
    Err(Violation { kind, detail: format!("round {}: {detail}\n{events}", history.round) })
}

/// Finds the promise that was broken, by waiving more and more until the history passes.
fn blame(history: &History) -> Kind {
    let mut history = history.clone();
    let mut passes_if = |waive: fn(&mut Event) -> bool| {
        history.events.retain_mut(waive);
        Search::new(&history).run().is_ok()
    };
    if passes_if(|event| {
        event.session.consistency = Consistency::Bounded;
        true
    }) {
        Kind::Consistency
    } else if passes_if(|event| {
        event.session.max_staleness = Duration::MAX;
        true
    }) {
        Kind::Stale
    } else if passes_if(|event| event.writes()) {
        Kind::WrongAnswer
    } else {
        Kind::Unserializable
    }
}

enum Failure {
    Stuck(String),
    TooManyOrders,
}

/// The start of an order: the events that it has placed, and the rows after them.
#[derive(Clone)]
struct Order {
    placed: FixedBitSet,
    state: State,
}

struct Search<'a> {
    round: i64,
    events: Vec<&'a Event>,
    predecessors: Vec<FixedBitSet>,
    reads: FixedBitSet,
    acknowledged: FixedBitSet,
    unknown: FixedBitSet,
}

impl<'a> Search<'a> {
    fn new(history: &'a History) -> Search<'a> {
        let events = history.events.iter().sorted_by_key(|event| event.sent).collect_vec();
        let those = |test: &dyn Fn(usize, &Event) -> bool| {
            let mut set = FixedBitSet::with_capacity(events.len());
            set.extend((0..events.len()).filter(|index| test(*index, events[*index])));
            set
        };
        Search {
            round: history.round,
            predecessors: (0..events.len())
                .map(|later| those(&|index, event| index < later && event.precedes(events[later])))
                .collect(),
            reads: those(&|_, event| !event.writes()),
            acknowledged: those(&|_, event| event.writes() && event.answered.is_some()),
            unknown: those(&|_, event| event.writes() && event.answered.is_none()),
            events,
        }
    }

    fn run(&self) -> Result<(), Failure> {
        let placed = FixedBitSet::with_capacity(self.events.len());
        let mut orders = vec![Order { placed, state: State::default() }];
        let mut tried = 0;
        loop {
            let level = self.widen(orders, &mut tried)?;
            if level.iter().any(|order| self.missing(order).is_none()) {
                return Ok(());
            }
            orders =
                level.iter().flat_map(|order| self.extend(order, &self.acknowledged)).collect();
            if orders.is_empty() {
                return Err(Failure::Stuck(self.describe(&level)));
            }
        }
    }

    /// All that these orders can become by placing reads and writes of unknown outcome.
    fn widen(&self, mut orders: Vec<Order>, tried: &mut usize) -> Result<Vec<Order>, Failure> {
        let mut best = BTreeMap::<_, Vec<FixedBitSet>>::new();
        while !orders.is_empty() {
            for mut order in std::mem::take(&mut orders) {
                *tried += 1;
                if *tried > MAX_ORDERS {
                    return Err(Failure::TooManyOrders);
                }
                self.place_reads(&mut order);
                // An order can do more the more reads it has placed, and the fewer unknown writes.
                let merit = &order.placed ^ &self.unknown;
                let key = (&order.placed & &self.acknowledged, order.state.clone());
                let rivals = best.entry(key).or_default();
                if !rivals.iter().any(|rival| rival.is_superset(&merit)) {
                    rivals.retain(|rival| !merit.is_superset(rival));
                    rivals.push(merit);
                    orders.extend(self.extend(&order, &self.unknown));
                }
            }
        }
        let orders = best.into_iter().flat_map(|((_, state), merits)| {
            let order = move |merit| Order { placed: &merit ^ &self.unknown, state: state.clone() };
            merits.into_iter().map(order)
        });
        Ok(orders.collect())
    }

    fn is_ready(&self, order: &Order, index: usize) -> bool {
        !order.placed[index] && self.predecessors[index].is_subset(&order.placed)
    }

    fn place_reads(&self, order: &mut Order) {
        let mut shapes = BTreeMap::new();
        for index in self.reads.ones() {
            let fits = |step: &(Statement, Option<Reply>)| {
                let (Statement::Select(query), Some(Reply::Rows(got))) = step else { return false };
                let rows =
                    shapes.entry(query.shape).or_insert_with(|| order.state.rows(query.shape));
                got.iter().eq(query.select(rows))
            };
            if self.is_ready(order, index) && self.events[index].steps.iter().all(fits) {
                order.placed.insert(index);
            }
        }
    }

    /// The orders that follow from placing one of `writes` next.
    fn extend(&self, order: &Order, writes: &FixedBitSet) -> Vec<Order> {
        let place = |index: usize| {
            let mut next = order.clone();
            next.placed.insert(index);
            let fits = self.events[index].steps.iter().all(|(statement, got)| {
                let expected = next.state.run(self.round, statement);
                got.as_ref().is_none_or(|got| *got == expected)
            });
            fits.then_some(next)
        };
        writes.ones().filter(|index| self.is_ready(order, *index)).filter_map(place).collect()
    }

    /// The first answer that this order has yet to explain.
    fn missing(&self, order: &Order) -> Option<&Event> {
        let missing = order.placed.zeroes().filter(|index| !self.unknown[*index]);
        missing.map(|index| self.events[index]).min_by_key(|event| event.answered)
    }

    fn describe(&self, level: &[Order]) -> String {
        let stuck = level.iter().filter_map(|order| Some((order, self.missing(order)?)));
        let (order, event) =
            stuck.max_by_key(|(_, event)| event.answered).expect("a level is never empty");
        format!("no order explains\n{event}\nThe nearest ends at {:?}", order.state)
    }
}

#[cfg(test)]
mod tests;
