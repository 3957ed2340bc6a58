//! Changes of the schema take turns, and each turn takes one commit, however slow that is.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::Instant;

use super::execute;
use crate::network::Name;
use crate::node::Disk;
use crate::sql;
use crate::world::World;

const RIVALS: usize = 12;
const FSYNC: Duration = Duration::from_millis(300);
/// What is promised for a small migration beside one fault.
const LIMIT: Duration = Duration::from_secs(30);
const MIGRATION: [&str; 2] = ["DROP INDEX probe", "CREATE INDEX probe ON quiet (n)"];

/// What a rival repeats. Some take no lock, and so are always in the race for the catalog.
fn changes(rival: usize) -> Vec<String> {
    let texts: &[&str] = match rival % 3 {
        0 => &["CREATE ROLE x", "DROP ROLE x"],
        1 => {
            &["CREATE TABLE x (id int PRIMARY KEY, n int)", "CREATE INDEX ON x (n)", "DROP TABLE x"]
        }
        _ => &["BEGIN; CREATE TABLE x (id int); ALTER TABLE x ADD n int; COMMIT", "DROP TABLE x"],
    };
    texts.iter().map(|text| text.replace('x', &format!("x{rival}"))).collect()
}

pub fn migrations(world: &mut World) -> Result<String> {
    execute(world, 0, MIGRATION[1])?;
    let (leaders, followers): (Vec<_>, Vec<_>) =
        world.voters().into_iter().partition(|voter| world.nodes[voter].leads());
    let Disk::Log(disk) = world.node(followers[0]).disk.clone() else { unreachable!("a voter") };
    disk.set_delay(FSYNC);
    world.node(*leaders.first().context("nobody leads")?).kill();
    world.run_for(15_000);

    let (network, is_done) = (world.network.clone(), Cell::new(false));
    let work = world.outside.spawn(async move {
        let count = Cell::new(0);
        let rival = async |number: usize| {
            let client = sql::connect(&network, Name::Worker(number % 4)).await?;
            for text in changes(number).iter().cycle().take_while(|_| !is_done.get()) {
                client.batch_execute(text).await.context(text.clone())?;
                count.set(count.get() + 1);
            }
            anyhow::Ok(())
        };
        let probe = async {
            let (client, mut times) = (sql::connect(&network, Name::Worker(0)).await?, Vec::new());
            for _ in 0..3 {
                let began = Instant::now();
                for text in MIGRATION {
                    client.batch_execute(text).await?;
                }
                let (took, others) = (began.elapsed(), count.take());
                ensure!(took < LIMIT, "it took {took:?}, beside {others} other changes");
                ensure!(others >= RIVALS / 2, "only {others} other changes were made meanwhile");
                times.push((took, others));
            }
            is_done.set(true);
            Ok(times)
        };
        futures::try_join!(probe, try_join_all((0..RIVALS).map(rival)))
    });
    for _ in (0..300).take_while(|_| !work.is_finished()) {
        world.run_for(1000);
    }
    let (times, _) = world.join("the migrations end", work)??;
    Ok(format!("each took so long, beside so many others: {times:?}"))
}
