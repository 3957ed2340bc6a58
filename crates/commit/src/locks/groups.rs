//! Keeps the holders or the waiters of locks by [`Group`], so that a conflict is found without looking at each of them.
//!
//! A resource has at most one group for each strength and purpose, however many hold it or wait for it.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeInclusive;

use weir_cluster::{CommitRequestId, LockOwner};
use weir_plan::LockStrength;
use weir_types::TableId;

use super::{Lock, Purpose, Resource};
use crate::span::Token;

/// Where locks are. One on a key is in two places: at that key, and among the keys of its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Place {
    pub resource: Resource,
    /// Whether it stands for the locks on keys of the table `resource`.
    pub is_on_keys: bool,
}

/// The locks of one strength and purpose in one place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Group {
    pub lock: Lock,
    pub is_on_keys: bool,
}

impl Place {
    pub fn at(resource: Resource) -> Place {
        Place { resource, is_on_keys: false }
    }

    /// The places of all the locks that overlap `resource`.
    pub fn meeting(resource: Resource) -> impl Iterator<Item = Place> {
        let keys = resource.is_table().then_some(Place { resource, is_on_keys: true });
        [Place::at(resource)].into_iter().chain(resource.parent().map(Place::at)).chain(keys)
    }
}

impl Group {
    pub fn of(lock: Lock) -> Group {
        Group { lock, is_on_keys: false }
    }

    /// The second group of `lock`, if that is on a key.
    pub fn among_keys(lock: Lock) -> Option<Group> {
        Some(Group { lock: Lock { resource: lock.resource.parent()?, ..lock }, is_on_keys: true })
    }
}

/// What tells the members of a group apart, and orders them.
pub(super) trait Member: Copy + Ord {
    const FIRST: Self;
    const LAST: Self;
}

impl Member for LockOwner {
    const FIRST: Self = LockOwner::MIN;
    const LAST: Self =
        LockOwner { pid: i32::MAX, id: CommitRequestId { origin: u64::MAX, sequence: u64::MAX } };
}

pub(super) struct Groups<M, V> {
    /// The groups at resources, and those among keys.
    trees: [BTreeMap<(Lock, M), V>; 2],
    /// How many searches and visits there have been. This is the measure of work.
    work: Cell<u64>,
}

impl<M, V> Default for Groups<M, V> {
    fn default() -> Self {
        Groups { trees: Default::default(), work: Cell::new(0) }
    }
}

impl<M: Member, V> Groups<M, V> {
    /// How many locks there are.
    pub fn len(&self) -> usize {
        self.trees[0].len()
    }

    pub fn work(&self) -> u64 {
        self.work.get()
    }

    fn count_work(&self) {
        self.work.set(self.work.get() + 1);
    }

    fn tree(&self, is_on_keys: bool) -> &BTreeMap<(Lock, M), V> {
        self.count_work();
        &self.trees[usize::from(is_on_keys)]
    }

    fn tree_mut(&mut self, is_on_keys: bool) -> &mut BTreeMap<(Lock, M), V> {
        self.count_work();
        &mut self.trees[usize::from(is_on_keys)]
    }

    pub fn get(&self, group: Group, member: M) -> Option<&V> {
        self.tree(group.is_on_keys).get(&(group.lock, member))
    }

    pub fn get_mut(&mut self, group: Group, member: M) -> Option<&mut V> {
        self.tree_mut(group.is_on_keys).get_mut(&(group.lock, member))
    }

    /// Gives the member's value, which is `new` unless it was there.
    pub fn add(&mut self, group: Group, member: M, new: V) -> &mut V {
        self.tree_mut(group.is_on_keys).entry((group.lock, member)).or_insert(new)
    }

    pub fn remove(&mut self, group: Group, member: M) {
        let removed = self.tree_mut(group.is_on_keys).remove(&(group.lock, member));
        assert!(removed.is_some(), "it was a member");
    }

    pub fn members(&self, group: Group) -> impl DoubleEndedIterator<Item = (M, &V)> {
        self.between(group, M::FIRST..=M::LAST)
    }

    pub fn between(
        &self,
        group: Group,
        range: RangeInclusive<M>,
    ) -> impl DoubleEndedIterator<Item = (M, &V)> {
        let range = (group.lock, *range.start())..=(group.lock, *range.end());
        let members = self.tree(group.is_on_keys).range(range);
        members.inspect(|_| self.count_work()).map(|((_, member), value)| (*member, value))
    }

    pub fn at(&self, place: Place) -> impl Iterator<Item = Group> {
        let (resource, strength) = (place.resource, LockStrength::KeyShare);
        let first = Lock { resource, strength, purpose: Purpose::Transaction };
        let later = self.from(Included((first, M::FIRST)), place.is_on_keys);
        later.take_while(move |group| group.lock.resource == resource)
    }

    /// The groups whose locks overlap `resource`.
    pub fn meeting(&self, resource: Resource) -> impl Iterator<Item = Group> {
        Place::meeting(resource).flat_map(|place| self.at(place))
    }

    /// Every group that is at a resource.
    pub fn all(&self) -> impl Iterator<Item = Group> {
        self.from(Unbounded, false)
    }

    fn from(&self, mut start: Bound<(Lock, M)>, is_on_keys: bool) -> impl Iterator<Item = Group> {
        std::iter::from_fn(move || {
            let (&(lock, _), _) = self.tree(is_on_keys).range((start, Unbounded)).next()?;
            start = Excluded((lock, M::LAST));
            Some(Group { lock, is_on_keys })
        })
    }

    /// The members of all groups but those at single keys, which it steps over.
    pub fn summary(&self) -> Vec<(Group, M, &V)> {
        let among_keys = self.tree(true).iter();
        let mut all = Vec::from_iter(
            among_keys.map(|(&(lock, member), it)| (Group { lock, is_on_keys: true }, member, it)),
        );
        let mut rest = self.tree(false).range(..);
        while let Some((&(lock, member), value)) = rest.next() {
            self.count_work();
            match lock.resource {
                Resource::Rows(table, Some(_)) => {
                    let after = Excluded((last_lock_in(table), M::LAST));
                    rest = self.tree(false).range((after, Unbounded));
                }
                _ => all.push((Group::of(lock), member, value)),
            }
        }
        all
    }
}

fn last_lock_in(table: TableId) -> Lock {
    let (resource, [.., purpose]) = (Resource::Rows(table, Some(Token::MAX)), Purpose::ALL);
    Lock { resource, strength: LockStrength::Update, purpose }
}
