//! Random requests and releases, after each of which the table is compared with the rules, applied to every pair.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use weir_cluster::{CommitRequestId, LockOwner};
use weir_plan::LockStrength;
use weir_types::{IndexId, TableId};

use super::index::{Manner, Waiter};
use super::table::LockTable;
use super::*;
use crate::span::Token;

const OWNERS: i32 = 48;

fn owner(pid: i32) -> LockOwner {
    LockOwner { pid, id: CommitRequestId { origin: 1, sequence: 1 } }
}

fn random_lock(random: &mut StdRng, purpose: Purpose) -> Lock {
    let token = Token::new(IndexId(1), &[random.random_range(0..5)]);
    let resource = Resource::Rows(TableId(1), random.random_bool(0.9).then_some(token));
    Lock { resource, strength: LockStrength::ALL[random.random_range(0..4)], purpose }
}

fn conflict(a: &Lock, b: &Lock) -> bool {
    let contains = |a: &Lock, b: &Lock| b.resource.parent() == Some(a.resource);
    (a.resource == b.resource || contains(a, b) || contains(b, a)) && a.excludes(b)
}

fn settle(table: &mut LockTable) {
    while table.has_chores() {
        table.step();
    }
    while table.take_ended().is_some() {}
}

/// For each waiter, those whom it waits for.
fn waits(table: &LockTable) -> BTreeMap<LockOwner, BTreeSet<LockOwner>> {
    let owners = table.owners.iter();
    let held = owners.flat_map(|(&owner, it)| it.held.iter().map(move |(lock, ..)| (owner, lock)));
    let held = Vec::from_iter(held);
    assert_eq!(held.len(), table.len());
    for (a, b) in held.iter().flat_map(|a| held.iter().map(move |b| (a, b))) {
        let is_brief = a.1.purpose.is_brief() || b.1.purpose.is_brief();
        assert!(a.0 == b.0 || is_brief || !conflict(&a.1, &b.1), "{a:?} beside {b:?}");
    }
    let waiters = Vec::from_iter(table.owners.keys().filter_map(|&owner| table.waiter(owner)));
    let blockers = |&Waiter { owner, lock, spot }| {
        let is_passed = |it: &Lock| spot.manner == Manner::Overtaking && it.purpose.is_brief();
        let holders = held.iter().filter(|it| conflict(&lock, &it.1) && !is_passed(&it.1));
        let ahead = waiters.iter().filter(|it| it.spot.ticket < spot.ticket);
        let ahead = ahead.filter(|it| spot.manner == Manner::InTurn && conflict(&lock, &it.lock));
        let all = holders.map(|it| it.0).chain(ahead.map(|it| it.owner));
        (owner, all.filter(|it| *it != owner).collect())
    };
    waiters.iter().map(blockers).collect()
}

fn has_cycle(mut waits: BTreeMap<LockOwner, BTreeSet<LockOwner>>) -> bool {
    while let Some((&free, _)) = waits.iter().find(|it| !it.1.iter().any(|b| waits.contains_key(b)))
    {
        waits.remove(&free);
    }
    !waits.is_empty()
}

#[test]
fn nobody_waits_for_nothing_or_for_ever() {
    for seed in 0..60 {
        let (mut random, mut table) = (StdRng::seed_from_u64(seed), LockTable::default());
        let owners = random.random_range(3..=OWNERS);
        for serial in 1..400 {
            let owner = owner(random.random_range(1..=owners));
            table.enter(owner, &"worker".to_owned().into(), 0);
            if table.waiter(owner).is_none() && random.random_bool(0.8) {
                let is_brief = random.random_bool(0.2);
                let brief = &Purpose::ALL[Purpose::Write as usize..];
                let purpose = if is_brief {
                    brief[random.random_range(0..brief.len())]
                } else {
                    Purpose::Transaction
                };
                let count = random.random_range(1..3);
                let locks = (0..count).map(|_| random_lock(&mut random, purpose)).collect();
                table.ask(owner, serial, Acquire { locks, ..Acquire::default() });
            } else if table.waiter(owner).is_none() || random.random_bool(0.3) {
                table.release(owner, Release::All);
            }
            table.tidy(owner);
            settle(&mut table);
            let is_idle = |table: &LockTable| waits(table).values().any(BTreeSet::is_empty);
            assert!(!is_idle(&table), "seed {seed}: a lock is free, and is not granted");
            let mut searches = 0;
            while serial % 20 == 0 && has_cycle(waits(&table)) {
                table.break_all_deadlocks();
                settle(&mut table);
                searches += 1;
                assert!(searches < 30 && !is_idle(&table), "seed {seed}: a deadlock stays");
            }
            if serial % 20 == 0 {
                table.break_all_deadlocks();
                assert!(
                    !table.has_ended() && !table.has_chores(),
                    "seed {seed}: there was no deadlock"
                );
            }
        }
    }
}

#[test]
fn one_search_finds_all_the_victims_of_a_crowd() {
    const COUNT: usize = 10_000;
    let waiters = || (0..COUNT).map(Node::Waiter);
    let victims = |graph: WaitGraph<usize, usize>| {
        Vec::from_iter(graph.deadlocks(|it| it).into_iter().map(|cycle| cycle[0]))
    };
    let upgraders = WaitGraph::explore(waiters(), |node| match node {
        Node::Waiter(_) => vec![Node::Group(0)],
        Node::Group(_) => waiters().collect(),
    });
    assert_eq!(victims(upgraders), Vec::from_iter(1..COUNT));
    let ring = WaitGraph::explore(waiters(), |node| match node {
        Node::Waiter(number) => vec![Node::Group((number + COUNT - 1) % COUNT)],
        Node::Group(number) => vec![Node::Waiter(number)],
    });
    assert_eq!(victims(ring), [COUNT - 1]);
}
