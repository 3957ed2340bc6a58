//! A transaction that keeps losing has its rivals held back, but cannot stop them at will.

use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};
use tokio_postgres::error::SqlState;

use super::execute;
use crate::network::Name;
use crate::sql;
use crate::world::World;

/// It reads all of `busy`, which takes over ten seconds through a worker that is congested.
const SLOW_COPY: &str = "INSERT INTO quiet SELECT 1, count(*) FROM busy WHERE n >= 0";

/// What a client saw that kept adding to one row of `busy`.
#[derive(Debug, Default)]
struct Increments {
    longest: Duration,
    committed: i32,
    timed_out: i32,
}

/// Has `role` run `slow` through a congested worker, while another client writes with `timeout` for a minute.
fn beside(world: &mut World, (role, slow): (&str, &str), timeout: &str) -> Result<Increments> {
    world.network.congest(Name::Worker(0), 300);
    let (network, role, slow) = (world.network.clone(), role.to_owned(), slow.to_owned());
    let greedy = world.outside.spawn(async move {
        let client = sql::connect_as(&network, Name::Worker(0), &role).await?;
        anyhow::Ok(client.batch_execute(&slow).await?)
    });
    let (network, set) = (world.network.clone(), format!("SET statement_timeout = '{timeout}'"));
    let rival = world.outside.spawn(async move {
        let client = sql::connect(&network, Name::Worker(1)).await?;
        client.batch_execute(&set).await?;
        let (mut seen, end) = (Increments::default(), Instant::now() + Duration::from_secs(60));
        while Instant::now() < end {
            let began = Instant::now();
            match client.batch_execute("UPDATE busy SET n = n + 1 WHERE id = 1").await {
                Err(error) if error.code() == Some(&SqlState::QUERY_CANCELED) => {
                    seen.timed_out += 1
                }
                outcome => outcome.map(|()| seen.committed += 1)?,
            }
            seen.longest = seen.longest.max(began.elapsed());
            sleep(Duration::from_millis(200)).await;
        }
        anyhow::Ok(seen)
    });
    world.run_for(60_000);
    let seen = world.join("the rival stops", rival)??;
    world.join("the slow statement ends", greedy)??;
    world.network.congest(Name::Worker(0), 0);
    Ok(seen)
}

pub fn greedy(world: &mut World) -> Result<String> {
    let grants = "GRANT SELECT ON busy TO reader; GRANT ALL ON quiet TO reader";
    execute(world, 0, &format!("CREATE ROLE reader LOGIN; {grants}"))?;
    let sleeps = "SELECT n FROM busy WHERE id = 1; SELECT pg_sleep(20); DELETE FROM quiet";
    let mut waits = Vec::new();
    for greedy in [("weir", sleeps), ("reader", SLOW_COPY)] {
        let Increments { longest, .. } = beside(world, greedy, "0")?;
        ensure!(longest < Duration::from_secs(8), "{greedy:?} held a write back for {longest:?}");
        waits.push(longest);
    }
    Ok(format!("the longest writes took {waits:?}"))
}

pub fn timeout_while_held_back(world: &mut World) -> Result<String> {
    let seen = beside(world, ("weir", SLOW_COPY), "3s")?;
    ensure!(seen.timed_out > 0 && seen.longest < Duration::from_secs(8), "{seen:?}");
    let is_exact = format!("SELECT 1 / (n = {})::int FROM busy WHERE id = 1", seen.committed);
    execute(world, 1, &format!("SET weir.consistency = 'strict'; {is_exact}"))?;
    Ok(format!("{seen:?}"))
}
