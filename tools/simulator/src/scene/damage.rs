//! A damaged store is rewritten, whatever the stream brings meanwhile.

use std::cell::Cell;
use std::rc::Rc;

use anyhow::{Result, ensure};

use super::execute;
use crate::convergence::{await_equal_replicas, await_health};
use crate::network::Name;
use crate::node::Disk;
use crate::sql;
use crate::world::World;

const ROWS: usize = 4000;
const LOADED_ROWS: usize = 40;

/// The store can read none of the loads, so each takes its shards back, and overtakes the page that is being read.
pub fn rewrite_beside_loads(world: &mut World) -> Result<String> {
    execute(world, 0, &format!("INSERT INTO quiet SELECT g, 1 FROM generate_series(1, {ROWS}) g"))?;
    let damaged = Name::Worker(1);
    let Disk::Store(engine, _) = world.node(damaged).disk.clone() else { unreachable!("a worker") };
    engine.corrupt();
    engine.report_damage();
    let (network, done) = (world.network.clone(), Rc::new(Cell::new(false)));
    let is_done = done.clone();
    let loads = world.outside.spawn(async move {
        for first in (ROWS + 1..).step_by(LOADED_ROWS).take_while(|_| !is_done.get()) {
            sql::load(network.clone(), Name::Worker(0), first..first + LOADED_ROWS, 2).await?;
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        }
        anyhow::Ok(())
    });
    let has_count = |world: &World, name, count| {
        let line = format!("weir_store_{name}_total {count}");
        world.nodes[&damaged].metrics().lines().any(|it| it == line)
    };
    let began = world.now();
    world.until(50, |world| {
        ensure!(has_count(world, "rebuilds", 1), "the store is not rewritten");
        Ok(())
    })?;
    let seconds = (world.now() - began) / 1000;
    ensure!(
        has_count(world, "rows_copied", 0),
        "its rewrite took {seconds} s, and gave way to copies that the next load took back"
    );
    done.set(true);
    world.join("the loads end", loads)??;
    await_health(world)?;
    ensure!(!has_count(world, "rows_copied", 0), "no load took a shard during the rewrite");
    await_equal_replicas(world).map(|()| format!("it was rewritten in {seconds} s"))
}
