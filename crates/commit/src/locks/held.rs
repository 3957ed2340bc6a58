//! The locks of one owner, kept so that a [`Release`] costs what it releases, and not what stays.

use std::collections::BTreeMap;

use weir_plan::LockStrength;

use super::{Lock, Purpose, Release, Resource};

/// Orders locks by the serial numbers of their requests. With no lock it comes before all of its request.
type Order = (u64, Option<(Resource, LockStrength)>);

/// Some locks, each with the serial number of its request and a `V`.
pub struct HeldLocks<V>([BTreeMap<Order, V>; Purpose::ALL.len()]);

impl<V> Default for HeldLocks<V> {
    fn default() -> Self {
        HeldLocks(Default::default())
    }
}

impl<V> HeldLocks<V> {
    /// How many there are.
    pub fn len(&self) -> usize {
        self.0.iter().map(BTreeMap::len).sum()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether any is for `purpose`.
    pub fn has(&self, purpose: Purpose) -> bool {
        !self.0[purpose as usize].is_empty()
    }

    /// Whether a commit can rely on any.
    pub fn has_lasting(&self) -> bool {
        Purpose::ALL.into_iter().any(|purpose| !purpose.is_brief() && self.has(purpose))
    }

    /// Adds `lock`, which must not be among them.
    pub fn insert(&mut self, lock: Lock, serial: u64, value: V) {
        self.0[lock.purpose as usize].insert((serial, Some((lock.resource, lock.strength))), value);
    }

    /// Each lock, with the serial number of its request.
    pub fn iter(&self) -> impl Iterator<Item = (Lock, u64, &V)> {
        Purpose::ALL.into_iter().zip(&self.0).flat_map(|(purpose, locks)| {
            locks.iter().map(move |(&at, value)| (lock_at(at, purpose), at.0, value))
        })
    }

    /// Takes out any one.
    pub fn pop(&mut self) -> Option<Lock> {
        let mut all = Purpose::ALL.into_iter().zip(&mut self.0);
        all.find_map(|(purpose, locks)| Some(lock_at(locks.pop_first()?.0, purpose)))
    }

    /// Takes out those whose purposes pass `test`.
    pub fn take_for(&mut self, test: impl Fn(Purpose) -> bool) -> HeldLocks<V> {
        HeldLocks(Purpose::ALL.map(|purpose| match test(purpose) {
            true => std::mem::take(&mut self.0[purpose as usize]),
            false => BTreeMap::new(),
        }))
    }

    /// Takes out those that `which` gives up. `serial_of` knows the request of each lock that is held.
    pub fn take(
        &mut self,
        which: Release,
        serial_of: impl FnOnce(Lock) -> Option<u64>,
    ) -> HeldLocks<V> {
        let mut taken = HeldLocks::default();
        match which {
            Release::Request(serial) => {
                for (locks, taken) in self.0.iter_mut().zip(&mut taken.0) {
                    *taken = locks.split_off(&(serial, None));
                    locks.extend(split_after(taken, serial));
                }
            }
            Release::After(serial) => {
                let at = Purpose::Transaction as usize;
                taken.0[at] = split_after(&mut self.0[at], serial);
            }
            Release::Lock(lock) => {
                if let Some(serial) = serial_of(lock)
                    && let at = (serial, Some((lock.resource, lock.strength)))
                    && let Some(value) = self.0[lock.purpose as usize].remove(&at)
                {
                    taken.insert(lock, serial, value);
                }
            }
            Release::Brief => taken = self.take_for(Purpose::is_brief),
            Release::Committed => taken = self.take_for(|purpose| purpose != Purpose::Session),
            Release::Session => taken = self.take_for(|purpose| purpose == Purpose::Session),
            Release::All => taken = std::mem::take(self),
        }
        taken
    }
}

fn split_after<V>(locks: &mut BTreeMap<Order, V>, serial: u64) -> BTreeMap<Order, V> {
    serial.checked_add(1).map_or_else(BTreeMap::new, |next| locks.split_off(&(next, None)))
}

fn lock_at((_, lock): Order, purpose: Purpose) -> Lock {
    let (resource, strength) = lock.expect("only a bound has no lock");
    Lock { resource, strength, purpose }
}
