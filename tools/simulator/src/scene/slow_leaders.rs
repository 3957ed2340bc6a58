//! Leaders that are slow, and yet send enough heartbeats.

use anyhow::{Context, Result, ensure};

use super::execute;
use crate::ailments::Ailment;
use crate::convergence::await_health;
use crate::faults::leader;
use crate::network::Millis;
use crate::world::World;

const GIVING_WAY: Millis = 5000;
const STEP: Millis = 100;

pub fn give_way(world: &mut World) -> Result<String> {
    let mut times = Vec::new();
    for (row, ailment) in Ailment::SLOW.into_iter().enumerate() {
        await_health(world)?;
        let (slow, began) = (leader(world).context("nobody leads")?, world.now());
        let remedy = ailment.inflict(world, slow);
        while leader(world).is_none_or(|it| it == slow) {
            ensure!(world.now() - began < GIVING_WAY, "{slow} still leads with {ailment:?}");
            world.run_for(STEP);
        }
        times.push(world.now() - began);
        stays(world).with_context(|| format!("beside a follower with {ailment:?}"))?;
        execute(world, 0, &format!("INSERT INTO quiet VALUES ({row}, 0)"))?;
        remedy(world);
    }
    await_health(world)?;
    world.voters().into_iter().for_each(|voter| world.network.congest(voter, 30));
    stays(world).context("while all voters are slow")?;
    Ok(format!("they gave way after {times:?} ms"))
}

fn stays(world: &mut World) -> Result<()> {
    let first = leader(world);
    for _ in 0..3 * GIVING_WAY / STEP {
        world.run_for(STEP);
        ensure!(leader(world) == first, "{first:?} no longer leads");
    }
    Ok(())
}
