//! One shard of a random partition is the same whether it sees all changes, or only its interest.

use rand::SeedableRng;
use rand::rngs::StdRng;
use weir_dataflow::Interest;
use weir_plan::{Changes, Flow};
use weir_types::{Change, PackedRow, ShardId};

use crate::generate::Generator;
use crate::store::{SHARDS, Store};
use crate::summaries::{commit, is_small};

const SHARD: ShardId = ShardId(0);

fn is_within(interest: &Interest, change: &Change) -> bool {
    let mut ways = interest.tables.iter().filter(|(table, _)| *table == change.table);
    ways.any(|(_, column)| {
        let is_own = |row: &PackedRow| {
            column.is_none_or(|c| row.key_or(&[c], |_| unreachable!()).shard(SHARDS) == SHARD)
        };
        [&change.before, &change.after].into_iter().flatten().any(is_own)
    })
}

#[test]
fn a_partition_needs_no_change_outside_its_interest() {
    let (mut withheld, seeds) = (0, crate::random::seeds("0..600"));
    for seed in seeds.clone() {
        let mut store = Store::new();
        let mut generator = Generator::new(StdRng::seed_from_u64(seed), &mut store);
        (0..3).for_each(|_| drop(commit(&mut generator, &mut store, 80)));
        let plan = std::iter::repeat_with(|| generator.view()).find(|plan| is_small(plan, &store));
        let Flow::Whole { partitions, .. } = store.compile(&plan.unwrap(), &[]).unwrap().flow
        else {
            unreachable!("the view has no key")
        };
        let (interest, key) = (Interest::of_partitions(&partitions), Flow::shard_key(SHARD));
        let mut copies = [(); 2].map(|()| {
            let mut graph = store.graph();
            let outputs = Vec::from_iter(partitions.iter().map(|p| graph.add(p, &[])));
            outputs.iter().for_each(|&output| graph.watch(output, &key));
            (graph, outputs)
        });
        for _ in 0..20 {
            store.next.time += i64::from(generator.one_in(3));
            let all = commit(&mut generator, &mut store, 6);
            let some: Changes = all.iter().filter(|change| is_within(&interest, change)).collect();
            let is_read = |c: &Change| interest.tables.iter().any(|(table, _)| *table == c.table);
            withheld += all.iter().filter(is_read).count() - some.len();
            let times = [store.next.time, if interest.clock { store.next.time } else { 0 }];
            let mut deltas = Vec::new();
            for (((graph, outputs), changes), time) in copies.iter_mut().zip([all, some]).zip(times)
            {
                graph.advance(store.position(), time, &changes, &store.catalog);
                store.serve(graph);
                deltas.push(Vec::from_iter(outputs.iter().map(|&o| graph.take_delta(o, &key))));
            }
            assert_eq!(deltas[0], deltas[1], "WEIR_SEEDS={seed}..{}", seed + 1);
        }
    }
    assert!(withheld > 3 * seeds.count());
}
