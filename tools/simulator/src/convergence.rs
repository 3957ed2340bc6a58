//! What must hold once the faults are over, beyond what any client can see.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use anyhow::{Context, Result, ensure};
use weir_net::Address;
use weir_plan::{Catalog, Index, RowOrder, Sieve, filter_project};
use weir_store::{Bucket, Engine};
use weir_types::{IndexId, Row, RowCodec};

use crate::node::{Disk, Node};
use crate::rollback::{forget_the_awaited, forgetting_moved};
use crate::world::World;

/// A store's keys start with an index, which is zero for its own records, and then a shard.
const INDEX_BYTES: usize = 4;
/// The columns follow the shard and the length of the first.
const COLUMNS_AT: usize = INDEX_BYTES + 3;

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// Waits until `weir status` is content, no shard is moving, and every node serves.
pub fn await_health(world: &mut World) -> Result<()> {
    let since = world.now();
    world.until(100, |world| {
        forget_the_awaited(world);
        let status = world.status_since(since).context("there is no status")?;
        if world.has_crossed_machines && status.problems.concat().contains("`weir forget --moved`")
        {
            let forgetting = forgetting_moved(world);
            world.outside.spawn(forgetting);
        }
        ensure!(status.healthy, "the cluster is not healthy: {:#?}", status.problems);
        let cluster = status.cluster.context("there is no leader")?;
        ensure!(cluster.moving_shards == 0, "shards are still moving: {cluster:#?}");
        let members: BTreeSet<_> = cluster.workers.iter().map(|w| w.address.clone()).collect();
        let workers: BTreeSet<_> = world.workers().iter().map(|&it| world.address_of(it)).collect();
        ensure!(members == workers, "the members are {members:?}, not {workers:?}");
        let unready = world.nodes.iter().find(|(_, node)| !node.is_ready());
        unready.map_or(Ok(()), |(name, _)| Err(anyhow::anyhow!("{name} does not serve")))
    })
}

/// Waits until no migration runs, and each disk has its own shards and no others, the same on all,
/// with every index equal to its table. Nobody may be writing.
pub fn await_equal_replicas(world: &mut World) -> Result<()> {
    world.until(500, |world| {
        for worker in world.nodes.values().filter_map(|node| node.worker()) {
            let running = &worker.stream().head().state.migrations;
            ensure!(running.is_empty(), "a migration never ends: {running:?}");
        }
        let placement = world.placement().context("no worker runs")?;
        let mut disks = BTreeMap::new();
        for node in world.nodes.values() {
            // Damage that no read has met is not yet known to anyone.
            if let Disk::Store(engine, _) = &node.disk
                && !node.disk.is_corrupt()
            {
                disks.insert(node.address(), shards_on(engine)?);
            }
        }
        let mut all_rows = Rows::new();
        for (shard, replicas) in placement.shards() {
            let mut copies: BTreeMap<Rows, Vec<&Address>> = BTreeMap::new();
            for address in replicas.iter().map(|replica| placement.address(replica.worker)) {
                if let Some(disk) = disks.get_mut(address) {
                    copies
                        .entry(
                            disk.remove(&Bucket::of(shard, placement.shard_count()))
                                .unwrap_or_default(),
                        )
                        .or_default()
                        .push(address);
                }
            }
            let sizes =
                || Vec::from_iter(copies.iter().map(|(rows, holders)| (holders, rows.len())));
            ensure!(copies.len() == 1, "the replicas of {shard:?} differ: {:?}", sizes());
            all_rows.extend(copies.into_keys().flatten());
        }
        for (address, strays) in disks {
            ensure!(strays.is_empty(), "{address} still has rows of {:?}", strays.keys());
        }
        let worker = world.nodes.values().find_map(Node::worker).context("no worker runs")?;
        compare_indexes(&worker.stream().head().state.catalog, &all_rows)
    })
}

fn compare_indexes(catalog: &Catalog, entries: &Rows) -> Result<()> {
    let (mut by_index, mut buffer) = (BTreeMap::<IndexId, Vec<Row>>::new(), Vec::new());
    // A row that could not be computed leaves an entry with no value.
    for (key, value) in entries.iter().filter(|(_, value)| !value.is_empty()) {
        let id = IndexId(u32::from_be_bytes(*key.first_chunk().expect("a key has an index")));
        let index = catalog.indexes().find(|it| it.storage() == id && catalog.is_on_disk(it));
        let index = index.with_context(|| format!("{id:?} is dropped, but has rows"))?;
        let codec = RowCodec::new(&key_columns(index, catalog), index.held.as_deref());
        let row = codec.decode(&key[COLUMNS_AT..], value, &mut buffer);
        let table = catalog.table(index.table).expect("it has a table");
        by_index.entry(id).or_default().push(table.unpack(row));
    }
    let rows_of = |index: &Index| by_index.get(&index.storage()).into_iter().flatten().cloned();
    for index in catalog.indexes().filter(|index| catalog.is_on_disk(index)) {
        let table = catalog.table(index.table).expect("it has a table");
        let expected = match catalog.projected(index) {
            None => {
                // The evaluator says which rows a sparse index has, and not the sieve's own code.
                let test = index.sieve().map(Sieve::test);
                let passes = |row: &Row| {
                    filter_project(test.as_ref(), None, row).is_ok_and(|it| it.is_some())
                };
                Vec::from_iter(rows_of(catalog.primary_key(table)).filter(passes))
            }
            Some((source, join)) => {
                let project = |row: Row| {
                    let root = &join.parts[0];
                    let kept =
                        filter_project(root.filter.as_ref(), Some(&root.columns), &row).ok()??;
                    let computed = filter_project(None, Some(&join.computed), &kept).ok()??;
                    Some(kept.iter().chain(computed.iter()).cloned().collect())
                };
                rows_of(catalog.primary_key(source)).filter_map(project).collect()
            }
        };
        let key = key_columns(index, catalog);
        let is_held = |column: &usize| {
            let is_kept = || index.held.as_ref().is_none_or(|held| held.contains(column));
            key.contains(column) || !table.columns[*column].dropped && is_kept()
        };
        let held = Vec::from_iter((0..table.columns.len()).filter(is_held));
        let [found, expected] = [Vec::from_iter(rows_of(index)), expected].map(|rows| {
            let cut = |row: &Row| Vec::from_iter(held.iter().map(|&column| row[column].clone()));
            let mut rows = Vec::from_iter(rows.iter().map(cut));
            rows.sort();
            rows
        });
        ensure!(found == expected, "{index:?} is not its table:\n{found:?}\n{expected:?}");
    }
    Ok(())
}

fn key_columns(index: &Index, catalog: &Catalog) -> Vec<usize> {
    RowOrder::of(index, catalog).columns.iter().map(|by| by.column).collect()
}

fn shards_on(engine: &impl Engine) -> Result<BTreeMap<Bucket, Rows>> {
    let mut shards = BTreeMap::<_, Rows>::new();
    engine.snapshot().scan(&[], &[], &mut |key, value| {
        if !weir_store::is_record(key) {
            shards
                .entry(weir_store::part_of(key).1)
                .or_default()
                .push((key.to_vec(), value.to_vec()));
        }
        ControlFlow::Continue(())
    })?;
    Ok(shards)
}
