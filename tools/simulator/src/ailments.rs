//! Ways in which a node can be half alive. It runs and speaks, so nothing takes it out of the way by itself.
//!
//! With one of these on one node, every other worker must go on serving.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::{io, time::Duration};

use anyhow::{Context, Result};
use rand::Rng;
use tokio_postgres::Client;
use tracing::info;
use weir_store::engine::Room;

use crate::convergence::await_health;
use crate::faults::{Remedy, victim};
use crate::network::{Millis, Name};
use crate::node::Disk;
use crate::scene::execute;
use crate::shape::one_of;
use crate::sql;
use crate::world::World;

/// How long the cluster may take to find its way round an ailment. A leader gives up after about three seconds.
const NOTICING: Millis = 12_000;
/// How long the others must then serve without one error. A stalled flush is reported within this.
const SERVING: Millis = 8000;
const AILMENTS_PER_SEED: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    SlowDisk,
    HungDisk,
    FullDisk,
    /// Nobody can connect to it, but its own connections work.
    TakesNoConnections,
    /// The reverse.
    MakesNoConnections,
    /// All that it sends to other nodes is lost.
    Mute,
    /// All that they send to it is.
    Deaf,
    /// It runs for a tenth of each period of this length. This and the next are drawn only for leaders.
    Stutters(Millis),
    LosesPackets,
}

impl Ailment {
    /// The ways in which a leader can be slow.
    pub const SLOW: [Ailment; 3] = [Self::Stutters(20), Self::Stutters(100), Self::LosesPackets];

    pub fn draw(world: &mut World) -> Self {
        use Ailment::*;
        let all =
            [SlowDisk, HungDisk, FullDisk, TakesNoConnections, MakesNoConnections, Mute, Deaf];
        one_of(&mut world.random, &all)
    }

    /// Gives it to a node. What is returned cures it.
    pub fn inflict(self, world: &mut World, name: Name) -> Remedy {
        let (disk, quirks) = (world.nodes[&name].disk.clone(), world.nodes[&name].quirks.clone());
        match (self, disk) {
            (Ailment::SlowDisk, Disk::Log(disk)) => {
                disk.set_delay(Duration::from_millis(world.random.random_range(200..2500)));
                Box::new(move |_| disk.set_delay(Duration::ZERO))
            }
            (Ailment::SlowDisk, Disk::Store(_, log)) => {
                let delay = world.random.random_range(200..2500);
                quirks.blocking_ms.store(delay, Relaxed);
                log.set_delay(Duration::from_millis(delay));
                Box::new(move |world| {
                    quirks.blocking_ms.store(world.shape.max_blocking, Relaxed);
                    log.set_delay(Duration::ZERO);
                })
            }
            (Ailment::HungDisk, Disk::Log(disk)) => {
                disk.set_hung(true);
                Box::new(move |_| disk.set_hung(false))
            }
            (Ailment::HungDisk, Disk::Store(_, log)) => {
                let set_hung = move |is_hung| {
                    quirks.is_hung.store(is_hung, Relaxed);
                    log.set_hung(is_hung);
                };
                set_hung(true);
                Box::new(move |_| set_hung(false))
            }
            (Ailment::FullDisk, Disk::Log(disk)) => {
                disk.set_fault(Some(io::ErrorKind::StorageFull));
                Box::new(move |_| disk.set_fault(None))
            }
            (Ailment::FullDisk, Disk::Store(engine, log)) => {
                engine.set_room(Room::Reserve);
                log.set_fault(Some(io::ErrorKind::StorageFull));
                Box::new(move |_| {
                    engine.set_room(Room::Ample);
                    log.set_fault(None);
                })
            }
            (Ailment::Stutters(period), _) => {
                world.node(name).stutter = Some(period);
                Box::new(move |world| {
                    _ = world.nodes.entry(name).and_modify(|it| it.stutter = None)
                })
            }
            (Ailment::LosesPackets, _) => {
                world.network.set_lossy(name, true);
                Box::new(move |world| world.network.set_lossy(name, false))
            }
            (Ailment::TakesNoConnections, _) => {
                world.network.deafen(name);
                Box::new(move |world| world.network.let_connect(name))
            }
            (Ailment::MakesNoConnections, _) => {
                world.network.confine(name);
                Box::new(move |world| world.network.let_connect(name))
            }
            (Ailment::Mute | Ailment::Deaf, _) => {
                let link =
                    |&other| if self == Ailment::Mute { (name, other) } else { (other, name) };
                let links = Vec::from_iter(world.nodes.keys().filter(|&&it| it != name).map(link));
                links.iter().for_each(|&link| world.network.cut(link));
                Box::new(move |world| links.iter().for_each(|&link| world.network.mend(link)))
            }
        }
    }
}

/// Gives a healthy cluster one ailment at a time, and demands of each other worker writes, reads and a new index.
pub fn one_at_a_time(world: &mut World) -> Result<()> {
    execute(world, 0, "CREATE TABLE probes (id int PRIMARY KEY, n int)")?;
    let mut written = 0;
    for _ in 0..AILMENTS_PER_SEED {
        await_health(world)?;
        let (name, ailment) = (victim(world), Ailment::draw(world));
        let others = world.workers().into_iter().filter(|&worker| worker != name);
        let clients = others.map(|worker| connect(world, worker)).collect::<Result<Vec<_>>>()?;
        info!("{name} has {ailment:?}, and the others must serve");
        let remedy = ailment.inflict(world, name);
        world.run_for(NOTICING);
        serve(world, &clients, &mut written)
            .with_context(|| format!("while {name} has {ailment:?}"))?;
        remedy(world);
    }
    await_health(world)
}

/// It is done beforehand, since a small worker has room for few connections, and the other clients come to it.
fn connect(world: &mut World, worker: Name) -> Result<(Name, Rc<Client>)> {
    world.until(100, |world| {
        let network = world.network.clone();
        world.perform("a client connects", async move {
            let client = sql::connect(&network, worker).await?;
            client.batch_execute("SET weir.consistency = 'strict'").await?;
            Ok((worker, Rc::new(client)))
        })?
    })
}

fn serve(world: &mut World, clients: &[(Name, Rc<Client>)], written: &mut u32) -> Result<()> {
    let run = |world: &mut World, (worker, client): &(Name, Rc<Client>), text: String| {
        let (client, goal) = (client.clone(), format!("{worker} runs {text}"));
        world.perform(&goal, async move { client.batch_execute(&text).await })?.context(goal)
    };
    let end = world.now() + SERVING;
    while world.now() < end {
        for client in clients {
            *written += 1;
            run(world, client, format!("INSERT INTO probes VALUES ({written}, 0)"))?;
            run(world, client, format!("SELECT 1 / (count(*) = {written})::int FROM probes"))?;
            world.run_for(100);
        }
    }
    run(world, &clients[0], "CREATE INDEX ON probes (n)".into())
}
