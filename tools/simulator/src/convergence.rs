//! What must hold once the faults are over, beyond what any client can see.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use anyhow::{Context, Result, ensure};
use weir_net::Address;
use weir_store::Engine;
use weir_types::ShardId;

use crate::node::Disk;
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

/// Waits until no migration runs, and each disk has its own shards and no others, the same on all.
/// Nobody may be writing.
pub fn await_equal_replicas(world: &mut World) -> Result<()> {
    world.until(500, |world| {
        for worker in world.nodes.values().filter_map(|node| node.worker()) {
            let running = &worker.stream().head().state.migrations;
            ensure!(running.is_empty(), "a migration never ends: {running:?}");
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
        }
        for (address, strays) in disks {
            ensure!(strays.is_empty(), "{address} still has rows of {:?}", strays.keys());
        }
        Ok(())
    })
}

fn shards_on(engine: &impl Engine) -> Result<BTreeMap<ShardId, Rows>> {
    let mut shards = BTreeMap::<_, Rows>::new();
    engine.snapshot().scan(&[], &[], &mut |key, value| {
        if key[..INDEX_BYTES] != [0; INDEX_BYTES] {
            let shard = ShardId(u16::from_be_bytes([key[INDEX_BYTES], key[INDEX_BYTES + 1]]));
            shards.entry(shard).or_default().push((key.to_vec(), value.to_vec()));
        }
        ControlFlow::Continue(())
    })?;
    Ok(shards)
}
