//! One holder's leases of a budget, added up.
//!
//! That tells work which is too large from work which was crowded out, and lets the latter have
//! room set aside for its next try. A reserve keeps room from the rest of the budget, but takes no
//! memory: only what is leased counts in the pool.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, MutexGuard};

use super::{Allowance, Budget};
use crate::{Error, Result};

/// Reserves leave one part in this many of a budget free, for work that is under way.
const UNRESERVED_SHARE: usize = 16;

/// The leases of one holder. Clones are the same account.
#[derive(Clone)]
pub struct Account(Budget);

/// How things stood when one of an account's leases was refused.
#[derive(Clone, Copy, Debug)]
pub struct Shortfall {
    /// What the account would have held in all.
    pub needed: usize,
    /// What the rest of the budget's holders had, or had reserved.
    pub others: usize,
}

impl Shortfall {
    /// Whether the account might have had room in a budget of `limit` bytes, but for the others.
    pub fn is_due_to_others(self, limit: usize) -> bool {
        self.needed <= limit && self.others > self.needed / 8
    }
}

#[derive(Default)]
pub(super) struct Tab {
    held: usize,
    reserved: usize,
    shortfall: Option<Shortfall>,
    /// Whether its errors tell of the shortfall, since nobody will ask.
    is_unattended: bool,
}

impl Tab {
    /// What others cannot have.
    fn claimed(&self) -> usize {
        self.held.max(self.reserved)
    }

    pub fn take(&mut self, allowance: &Allowance, bytes: usize) -> Result<()> {
        let needed = self.held.saturating_add(bytes);
        let taken = allowance.take(bytes, needed.saturating_sub(self.claimed()));
        match taken {
            Ok(()) => self.held = needed,
            Err(_) => {
                let others = allowance.limit - allowance.free.load(Relaxed) - self.claimed();
                let shortfall = self.shortfall.insert(Shortfall { needed, others });
                if self.is_unattended && shortfall.is_due_to_others(allowance.limit) {
                    return Err(Error::crowded_out());
                }
            }
        }
        taken
    }

    pub fn give_back(&mut self, allowance: &Allowance, bytes: usize) {
        let claimed = self.claimed();
        self.held -= bytes;
        allowance.give_back(bytes, claimed - self.claimed());
    }
}

impl Account {
    /// An account that holds nothing of `budget`.
    pub fn new(budget: &Budget) -> Account {
        Account(Budget { allowance: budget.allowance.clone(), tab: Some(Arc::default()) })
    }

    /// Likewise, for work that is done on a statement's behalf in another budget than the statement's. A refusal that is
    /// due to others is [`Error::crowded_out`].
    pub fn unattended(budget: &Budget) -> Account {
        let account = Account::new(budget);
        account.tab().is_unattended = true;
        account
    }

    /// The budget, with its leases charged to this account.
    pub fn budget(&self) -> &Budget {
        &self.0
    }

    /// The bytes that its leases have.
    pub fn held(&self) -> usize {
        self.tab().held
    }

    /// The latest refusal since the last call.
    pub fn take_shortfall(&self) -> Option<Shortfall> {
        self.tab().shortfall.take()
    }

    /// Brings its reserve, which includes what it holds, as near to `bytes` as others allow at this
    /// moment, and says how near. A reserve lasts until it is set to zero.
    pub fn reserve(&self, bytes: usize) -> usize {
        let (Allowance { free, limit, .. }, mut tab) = (&*self.0.allowance, self.tab());
        let claimed = tab.claimed();
        let more = |free: usize| {
            bytes.saturating_sub(claimed).min(free.saturating_sub(limit / UNRESERVED_SHARE))
        };
        let before = free.update(Relaxed, Relaxed, |free| free - more(free));
        let claimed = claimed + more(before);
        tab.reserved = bytes.min(claimed);
        free.fetch_add(claimed - tab.claimed(), Relaxed);
        tab.reserved
    }

    fn tab(&self) -> MutexGuard<'_, Tab> {
        self.0.tab.as_ref().expect("an account has one").lock().expect("no panic")
    }
}

#[test]
fn a_reserve_is_kept_from_others_but_takes_no_memory() {
    const MIB: usize = 1 << 20;
    let budget = Budget::new(16 * MIB);
    let (account, other) = (Account::new(&budget), budget.charge(6 * MIB).unwrap());
    assert_eq!(account.reserve(12 * MIB), 9 * MIB);
    drop(other);
    assert_eq!((account.reserve(12 * MIB), budget.leased()), (12 * MIB, 0));
    assert!(budget.charge(5 * MIB).is_err());

    let (_other, own) = (budget.charge(3 * MIB).unwrap(), account.budget().charge(13 * MIB));
    assert!(own.is_ok() && account.budget().charge(MIB).is_err());
    let Shortfall { needed, others } = account.take_shortfall().unwrap();
    assert_eq!((needed, others), (14 * MIB, 3 * MIB));
    drop(own);
    assert_eq!(budget.available(), MIB);
    account.reserve(0);
    assert_eq!(budget.available(), 13 * MIB);
}
