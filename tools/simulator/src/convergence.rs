//! What must hold once the faults are over, beyond what any client can see.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use anyhow::{Context, Result, ensure};
use weir_net::Address;
use weir_plan::Catalog;
use weir_store::Engine;
use weir_types::{IndexId, PackedRow, ShardId, Value};

use crate::node::{Disk, Node};
use crate::world::World;

/// A store's keys start with an index, which is zero for its own records, and then a shard.
const INDEX_BYTES: usize = 4;

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

/// Waits until `weir status` is content, no shard is moving, and every node serves.
pub fn await_health(world: &mut World) -> Result<()> {
    let since = world.now();
    world.until(100, |world| {
        let status = world.status_since(since).context("there is no status")?;
        ensure!(status.healthy, "the cluster is not healthy: {:#?}", status.problems);
        let cluster = status.cluster.context("there is no leader")?;
        ensure!(cluster.moving_shards == 0, "shards are still moving: {cluster:#?}");
        let members: BTreeSet<_> = cluster.workers.iter().map(|w| w.address.clone()).collect();
        let workers: BTreeSet<_> = world.workers().iter().map(|name| name.address()).collect();
        ensure!(members == workers, "the members are {members:?}, not {workers:?}");
        let unready = world.nodes.iter().find(|(_, node)| !node.is_ready());
        unready.map_or(Ok(()), |(name, _)| Err(anyhow::anyhow!("{name} does not serve")))
    })
}

/// Waits until no migration runs, every stored table is built, and each disk has its own shards and no
/// others, the same on all, with every index equal to its table. Nobody may be writing.
pub fn await_equal_replicas(world: &mut World) -> Result<()> {
    world.until(500, |world| {
        for worker in world.nodes.values().filter_map(|node| node.worker()) {
            let running = &worker.stream().head().state.migrations;
            ensure!(running.is_empty(), "a migration never ends: {running:?}");
            let stale = worker.stream().head().state.catalog.stale().clone();
            ensure!(stale.is_empty(), "stored tables are never built: {stale:?}");
        }
        let placement = world.placement().context("no worker runs")?;
        let mut disks = BTreeMap::new();
        for (name, node) in &world.nodes {
            // Damage that no read has met is not yet known to anyone.
            if let Disk::Store(engine) = &node.disk
                && !node.disk.is_corrupt()
            {
                disks.insert(name.address(), shards_on(engine)?);
            }
        }
        let mut all_rows = Rows::new();
        for (shard, replicas) in placement.shards() {
            let mut copies: BTreeMap<Rows, Vec<&Address>> = BTreeMap::new();
            for address in replicas.iter().map(|replica| placement.address(replica.worker)) {
                if let Some(disk) = disks.get_mut(address) {
                    copies
                        .entry(disk.remove(&shard).unwrap_or_default())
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

fn compare_indexes(catalog: &Catalog, rows: &Rows) -> Result<()> {
    let mut by_index = BTreeMap::<IndexId, Vec<Vec<Value>>>::new();
    for (key, row) in rows {
        let index = IndexId(u32::from_be_bytes(*key.first_chunk().expect("a key has an index")));
        let owner = catalog.indexes().find(|owner| owner.storage() == index);
        let table = owner.and_then(|owner| catalog.table(owner.table));
        let columns =
            &table.with_context(|| format!("{index:?} is dropped, but has rows"))?.columns;
        let mut values = Vec::new();
        PackedRow::unpack_into(row, &mut values);
        values.extend(columns[values.len()..].iter().map(|column| column.missing.clone()));
        let live = values.into_iter().zip(columns).filter(|(_, column)| !column.dropped);
        by_index.entry(index).or_default().push(live.map(|(value, _)| value).collect());
    }
    by_index.values_mut().for_each(|rows| rows.sort());
    for index in catalog.indexes() {
        let primary = catalog.primary_key(catalog.table(index.table).expect("it has a table"));
        let (found, expected) = (by_index.get(&index.storage()), by_index.get(&primary.storage()));
        ensure!(found == expected, "{index:?} is not its table:\n{found:?}\n{expected:?}");
    }
    Ok(())
}

fn shards_on(engine: &impl Engine) -> Result<BTreeMap<ShardId, Rows>> {
    let mut shards = BTreeMap::<_, Rows>::new();
    engine.snapshot().scan(&[], &[], &mut |key, value| {
        if !weir_store::is_record(key) {
            let shard = ShardId(u16::from_be_bytes([key[INDEX_BYTES], key[INDEX_BYTES + 1]]));
            shards.entry(shard).or_default().push((key.to_vec(), value.to_vec()));
        }
        ControlFlow::Continue(())
    })?;
    Ok(shards)
}
