//! Charges each key for the lookups that its changes take, before they are made.
//!
//! A lookup for a row whose key is known is *held* in that key's account. When the flow has nothing else to do, each account
//! lets its lookups go, unless they would cost more than computing the key again. Then none is made, and the key becomes a hole.
//! A key that passed the filter by chance has no cell, and so can pay for nothing. A lookup may also prove too dear only once it has been let go.

use weir_types::{HashMap, Key};

use super::boundary::{Fact, Patches, Question};
use crate::limits::{LOOKUP_COST, MAX_LIGHT_COST, TRIED_UPQUERIES};

/// About the memory that one takes.
pub(super) const ACCOUNT_BYTES: usize = 3 * size_of::<Account>();

/// The number of a node, that of one of its shapes, and a key.
type CellName = (usize, usize, Key);

#[derive(Default)]
pub(super) struct Accounts {
    all: Vec<Account>,
    by_name: HashMap<CellName, usize>,
    /// Each node's, by the number of their shapes and their keys.
    by_node: HashMap<usize, Vec<(usize, Key, usize)>>,
    /// Those that hold some lookups.
    holding: Vec<usize>,
    /// Whose each upquery is, while it is being made.
    payers: HashMap<Question, usize>,
}

#[derive(Default)]
struct Account {
    /// What its key may still cost. It is zero once a lookup has been refused.
    left: u64,
    /// Each is with whether it takes an upquery.
    held: Vec<(Question, bool)>,
    /// How many upqueries are being made for it, how many have been, and what those have cost.
    awaited: u64,
    answered: u64,
    billed: u64,
    least_bill: Option<u64>,
    /// How many lookups of any kind have been made for it.
    lookups: u64,
}

/// The key that pays for a lookup.
pub struct Payer {
    /// Tells it from the flow's other keys.
    pub account: usize,
    /// What it may still cost.
    pub left: u64,
}

impl Account {
    /// How many of its held upqueries may be made now, unless its key cannot afford them all.
    fn affordable_upqueries(&self) -> Option<u64> {
        let upqueries = self.held.iter().filter(|(_, is_upquery)| *is_upquery).count() as u64;
        let left = self.left.checked_sub(LOOKUP_COST * self.held.len() as u64)?;
        // One dear upquery, as for a popular story's count, says little of the others.
        (self.least_bill.unwrap_or(0).saturating_mul(upqueries) <= left).then_some(())?;
        let at_once = match self.billed.checked_div(self.answered) {
            Some(each) => (left / each.max(1)).max(1),
            None => (left / MAX_LIGHT_COST).max(TRIED_UPQUERIES),
        };
        Some(at_once.saturating_sub(self.awaited))
    }
}

impl Accounts {
    /// The number of the account with this `name`. A new one has what is `left` for its key, unless that has no limit.
    pub fn open(
        &mut self,
        name: CellName,
        left: impl FnOnce(&Key) -> Option<u64>,
    ) -> Option<usize> {
        if let Some(&number) = self.by_name.get(&name) {
            return Some(number);
        }
        self.all.push(Account { left: left(&name.2)?, ..Account::default() });
        self.by_node.entry(name.0).or_default().push((name.1, name.2.clone(), self.all.len() - 1));
        Some(*self.by_name.entry(name).or_insert(self.all.len() - 1))
    }

    /// The one of `some` that has most left, unless all are spent.
    pub fn richest(&self, some: &[usize]) -> Option<usize> {
        some.iter().copied().filter(|&it| self.all[it].left > 0).max_by_key(|&it| self.all[it].left)
    }

    /// Has an account hold some `questions`, each of which is with whether it takes an upquery.
    pub fn hold(&mut self, number: usize, questions: impl Iterator<Item = (Question, bool)>) {
        self.holding.extend(self.all[number].held.is_empty().then_some(number));
        self.all[number].held.extend(questions);
    }

    /// Adds the held questions that their keys can afford to the `unasked`. Any that they cannot are no longer `known` to be
    /// awaited. Says whether there were such, so that their tasks must be tried again.
    pub fn settle(
        &mut self,
        known: &mut HashMap<Question, Option<Fact>>,
        unasked: &mut Vec<Question>,
    ) -> bool {
        let mut has_refused = false;
        self.holding.retain(|&number| {
            let account = &mut self.all[number];
            let Some(mut upqueries) = account.affordable_upqueries() else {
                account.held.drain(..).for_each(|(question, _)| _ = known.remove(&question));
                (account.left, has_refused) = (0, true);
                return false;
            };
            let is_let_go = |(_, is_upquery): &mut (_, bool)| {
                let left = upqueries.checked_sub((*is_upquery).into());
                left.inspect(|&left| upqueries = left).is_some()
            };
            for (question, is_upquery) in account.held.extract_if(.., is_let_go) {
                self.payers.extend(is_upquery.then(|| (question.clone(), number)));
                account.awaited += u64::from(is_upquery);
                (account.lookups, account.left) = (account.lookups + 1, account.left - LOOKUP_COST);
                unasked.push(question);
            }
            !account.held.is_empty()
        });
        has_refused
    }

    /// The key for which the upquery for `question` is being made, if it is for any one key.
    pub fn payer_of(&self, question: &Question) -> Option<Payer> {
        self.payers.get(question).map(|&account| Payer { account, left: self.all[account].left })
    }

    /// Charges what the upquery for `question` has cost to the key that it was made for.
    pub fn bill(&mut self, question: &Question, cost: u64) {
        if let Some(account) = self.payers.get(question).map(|&number| &mut self.all[number]) {
            (account.billed, account.left) =
                (account.billed + cost, account.left.saturating_sub(cost));
            account.least_bill = Some(account.least_bill.map_or(cost, |least| least.min(cost)));
        }
    }

    /// Has that key afford nothing more.
    pub fn exhaust(&mut self, question: &Question) {
        if let Some(&number) = self.payers.get(question) {
            self.all[number].left = 0;
        }
    }

    pub fn note_answered(&mut self, question: &Question) {
        if let Some(number) =
            (!self.payers.is_empty()).then(|| self.payers.remove(question)).flatten()
        {
            self.all[number].awaited -= 1;
            self.all[number].answered += 1;
        }
    }

    /// Adds what the keys of a node have been charged to the `patches` of its shapes. Gives what that is besides their bills.
    pub fn close(&mut self, node: usize, patches: &mut Vec<Patches>) -> u64 {
        let mut sum = 0;
        for (nth, key, number) in self.by_node.remove(&node).unwrap_or_default() {
            let Account { lookups, billed, .. } = self.all[number];
            patches.resize_with(patches.len().max(nth + 1), Patches::default);
            patches[nth]
                .charges
                .extend((lookups > 0).then_some((key, LOOKUP_COST * lookups + billed)));
            sum += LOOKUP_COST * lookups;
        }
        sum
    }
}
