//! `LOCK TABLE` excludes the writers of a worker that no drain has asked, since it is no member.
//!
//! Transactions at `READ COMMITTED` read a counter and write it back. Only their locks on another table keep them apart.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::sleep;

use super::execute;
use crate::convergence::await_health;
use crate::network::{Millis, Name, Network};
use crate::sql;
use crate::world::World;

const RETURNING: Name = Name::Worker(3);
const LOCK: &str = "LOCK busy IN SHARE ROW EXCLUSIVE MODE";
const WRITE: &str = "UPDATE busy SET n = n WHERE id = 1";

/// The values that the committed transactions have read.
type Readings = Rc<RefCell<Vec<i32>>>;

async fn increment(network: Network, (worker, guard): (Name, &str), log: Readings) -> Result<()> {
    let transaction = async {
        let client = sql::connect(&network, worker).await?;
        let begin = "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = '1s'";
        client.batch_execute(&format!("{begin}; {guard}")).await?;
        let read: i32 = client.query_typed("SELECT n FROM quiet", &[]).await?[0].get(0);
        sleep(Duration::from_millis(if guard == LOCK { 0 } else { 20 })).await;
        client.batch_execute(&format!("UPDATE quiet SET n = {}; COMMIT", read + 1)).await?;
        log.borrow_mut().push(read);
        Ok(())
    };
    let has_timed_out = |error: &anyhow::Error| {
        let code = error.downcast_ref().and_then(tokio_postgres::Error::code);
        code == Some(&tokio_postgres::error::SqlState::LOCK_NOT_AVAILABLE)
    };
    transaction
        .await
        .or_else(|it| if sql::is_excused(&it) || has_timed_out(&it) { Ok(()) } else { Err(it) })
}

/// Pauses the worker until it has been given up on, and for this much `longer`.
fn leave(world: &mut World, longer: Millis) -> Result<()> {
    world.node(RETURNING).paused = true;
    world.until(100, |world| {
        let member = world.placement().and_then(|it| it.worker_at(&RETURNING.address()));
        ensure!(member.is_none(), "the worker has not been given up on");
        Ok(())
    })?;
    world.run_for(longer);
    world.node(RETURNING).paused = false;
    Ok(())
}

pub fn beside_rejoins(world: &mut World) -> Result<String> {
    execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '1s'")?;
    execute(world, 0, "INSERT INTO quiet VALUES (1, 0)")?;
    let (locked, written) = (Readings::default(), Readings::default());
    for round in 0..6 {
        let (network, log, is_over) =
            (world.network.clone(), locked.clone(), Rc::new(Cell::new(false)));
        let has_ended = is_over.clone();
        let mut clients = vec![world.outside.spawn(async move {
            while !has_ended.get() {
                increment(network.clone(), (Name::Worker(0), LOCK), log.clone()).await?;
            }
            Ok(())
        })];
        world.run_for(500);
        // The leader looks for new workers only now and then.
        leave(world, 1000 + round * 37)?;
        for _ in 0..60 {
            let write = increment(world.network.clone(), (RETURNING, WRITE), written.clone());
            clients.push(world.outside.spawn(write));
            world.run_for(25);
        }
        is_over.set(true);
        clients.into_iter().try_for_each(|client| world.join("a client ends", client)?)?;
        await_health(world)?;
    }
    let (locked, written) = (locked.take(), written.take());
    ensure!(!locked.is_empty() && !written.is_empty(), "one kind of transaction never committed");
    let twice = Vec::from_iter(written.iter().filter(|read| locked.contains(read)));
    ensure!(twice.is_empty(), "a writer and a holder of the table's lock both read {twice:?}");
    Ok(format!("{} locks took turns with {} writers", locked.len(), written.len()))
}
