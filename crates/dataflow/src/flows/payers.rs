//! Chooses the [budget](HeavyBudget) for the upqueries of each of a flow's lookups.
//!
//! A lookup for one cell may cost what that cell has left of its upkeep. The others of one materialization may together cost what
//! computing the cells that need them would. So a costly view takes nothing from its neighbours.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use weir_types::{HashMap, TableId};

use super::lookups::Kind;
use crate::funds::{Funds, HeavyBudget};
use crate::limits::LOOKUP_ALLOWANCE_FACTOR;
use crate::operators::{Flow, Kept, Question};

/// The budgets of one flow.
#[derive(Default)]
pub struct Payers {
    /// If this is present, there is no other.
    only: Option<Arc<HeavyBudget>>,
    budgets: HashMap<Payer, Arc<HeavyBudget>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Payer {
    /// One cell, by the number of its account.
    Cell(usize),
    /// The operators that read a materialization. Its own cells count only if there is none, since each lookup of a row would make one more.
    Above(TableId),
    /// Those, and its own operator.
    From(TableId),
}

impl Payers {
    pub fn only(budget: Arc<HeavyBudget>) -> Payers {
        Payers { only: Some(budget), ..Payers::default() }
    }

    /// The funds for some `questions` of one `kind`, whose `light` upqueries have so much left.
    pub fn funds(
        &mut self,
        (flow, kept): (&Flow, &dyn Kept),
        kind: Kind,
        questions: &[Question],
        light: Arc<AtomicU64>,
    ) -> Funds {
        let Payers { only, budgets } = self;
        let mut budget = |payer, cost: &dyn Fn() -> u64| match only {
            Some(only) => only.clone(),
            None => budgets.entry(payer).or_insert_with(|| HeavyBudget::of(cost())).clone(),
        };
        let price = |table, own: u64| {
            let above = flow.outputs_above(table).into_iter();
            let worth = above.map(|it| kept.worth(it).max(kept.awaited_cost(it)));
            let most = worth.fold(own.max(kept.awaited_cost(table)), u64::max);
            // A private flow has no cells, and its allowance is for all its work but the lookups.
            let factor = if kept.is_private() { LOOKUP_ALLOWANCE_FACTOR } else { 1 };
            most.saturating_add(flow.allowed_cost().saturating_mul(factor))
        };
        let shared = match kind {
            Kind::OnDisk(_) | Kind::Stretches | Kind::CheapRows(_) => HeavyBudget::of(0),
            Kind::Rows(table) | Kind::Lists(table, _) | Kind::Spans(table, ..) => {
                let own =
                    || if flow.outputs_above(table).is_empty() { kept.worth(table) } else { 0 };
                budget(Payer::Above(table), &|| price(table, own()))
            }
            Kind::Referrers(table, ..) | Kind::Extremes(table, ..) => {
                budget(Payer::From(table), &|| price(table, kept.worth(table)))
            }
        };
        let of_cell = |question: &Question| match (kind, question) {
            (Kind::CheapRows(_), Question::Row(range)) => Some((range.clone(), shared.clone())),
            (Kind::Rows(_), Question::Row(range)) => {
                let payer = flow.payer_of(question)?;
                Some((range.clone(), budget(Payer::Cell(payer.account), &|| payer.left)))
            }
            _ => None,
        };
        Funds { light, by_range: questions.iter().filter_map(of_cell).collect(), shared }
    }
}
