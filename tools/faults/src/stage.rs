//! A cluster that can be harmed and mended. It knows how to inject each fault, not when.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use weir_harness::{Cluster, Node, wait_for};

use crate::clients::Workers;

/// Short enough that some faults outlast it, so that shards move and come back.
const GIVE_UP_AFTER: &str = "ALTER SYSTEM SET weir.give_up_after = '6s'";

/// A node, by its index in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Id {
    Voter(usize),
    Worker(usize),
}

pub struct Stage {
    cluster: Cluster,
    members: Workers,
    /// Whether the last nodes to be killed have lost their machines' memory too. Every other time they do.
    reboots: bool,
    paused: BTreeSet<Id>,
    deaf: BTreeSet<Id>,
    /// The files by which disks are being harmed.
    harms: Vec<PathBuf>,
}

impl Stage {
    pub fn new(cluster: Cluster) -> Result<Stage> {
        wait_for("a setting", || {
            Ok(cluster.workers[0].connect()?.batch_execute(GIVE_UP_AFTER)?)
        })?;
        let members = Workers::new(cluster.workers.iter().map(Node::sql));
        Ok(Stage {
            cluster,
            members,
            reboots: false,
            paused: BTreeSet::new(),
            deaf: BTreeSet::new(),
            harms: Vec::new(),
        })
    }

    pub fn workers(&self) -> Workers {
        self.members.clone()
    }

    /// The voters, and then the workers from the oldest on.
    pub fn nodes(&self) -> Vec<Id> {
        let workers: Vec<_> = self.members.0.lock().keys().copied().map(Id::Worker).collect();
        (0..self.cluster.voters.len()).map(Id::Voter).chain(workers).collect()
    }

    pub fn node(&self, id: Id) -> &Node {
        match id {
            Id::Voter(index) => &self.cluster.voters[index],
            Id::Worker(index) => &self.cluster.workers[index],
        }
    }

    fn node_mut(&mut self, id: Id) -> &mut Node {
        match id {
            Id::Voter(index) => &mut self.cluster.voters[index],
            Id::Worker(index) => &mut self.cluster.workers[index],
        }
    }

    /// Whether it is neither down nor paused.
    pub fn is_running(&self, id: Id) -> bool {
        self.node(id).pid().is_some() && !self.paused.contains(&id)
    }

    pub fn leader(&self) -> Option<Id> {
        let status = self.cluster.status().ok()?;
        self.nodes().into_iter().find(|id| status["leader"] == self.node(*id).listen().to_string())
    }

    pub fn check_alive(&mut self) -> Result<()> {
        self.cluster.check_alive()
    }

    /// Kills all these at nearly one moment: none of them outlives another for long enough to act.
    pub fn kill(&mut self, ids: &[Id]) -> Result<()> {
        self.check_alive()?;
        let up: Vec<_> = ids.iter().copied().filter(|id| self.node(*id).pid().is_some()).collect();
        up.iter().try_for_each(|id| self.node(*id).pause())?;
        self.paused.retain(|id| !up.contains(id));
        self.reboots = !self.reboots;
        let end = if self.reboots { Node::power_off } else { Node::kill };
        up.iter().try_for_each(|id| end(self.node_mut(*id)))
    }

    pub fn terminate(&mut self, id: Id) -> Result<()> {
        let status = self.node_mut(id).stop()?;
        ensure!(status.success(), "{id:?} answered SIGTERM with {status}");
        Ok(())
    }

    pub fn pause(&mut self, id: Id) -> Result<()> {
        self.paused.insert(id);
        self.node(id).pause()
    }

    /// For each link `(from, to)`, makes `to` lose `percent` of what `from` sends it. Clients are not
    /// affected.
    pub fn cut(&mut self, links: &[(Id, Id)], percent: u8) -> Result<()> {
        // One command for each receiver: a split of 200 workers has 20,000 links.
        let mut senders: BTreeMap<Id, Vec<SocketAddr>> = BTreeMap::new();
        for &(from, to) in links {
            senders.entry(to).or_default().push(self.node(from).listen());
        }
        self.deaf.extend(senders.keys());
        side_by_side(senders, |(to, senders)| self.node(to).lose_packets_from(&senders, percent))
    }

    /// Cuts the connections that other nodes make to this one, or else those that it makes.
    pub fn bar(&mut self, id: Id, inward: bool) -> Result<()> {
        self.deaf.insert(id);
        self.node(id).lose_connections(inward)
    }

    /// Makes a node's disk `slow`, `hung` or `full`: see [`disk`](crate::disk).
    pub fn harm_disk(&mut self, id: Id, harm: &str) -> Result<()> {
        let file = self.node(id).dir().with_extension(harm);
        Ok(fs::write(self.harms.push_mut(file), "")?)
    }

    /// Demands that every other worker change the schema, write, and read what it wrote.
    pub fn serve_without(&self, sick: Id) -> Result<()> {
        for id in self.nodes().into_iter().filter(|&id| matches!(id, Id::Worker(_)) && id != sick) {
            wait_for(&format!("{id:?} to serve without {sick:?}"), || {
                let mut client = self.node(id).connect()?;
                [
                    "SET statement_timeout = '20s'; SET weir.consistency = 'strict'",
                    "DROP TABLE IF EXISTS probes",
                    "CREATE TABLE probes (id int PRIMARY KEY)",
                    "INSERT INTO probes SELECT generate_series(1, 200)",
                    "SELECT 1 / (count(*) = 200)::int FROM probes",
                ]
                .iter()
                .try_for_each(|text| Ok(client.batch_execute(text)?))
            })?;
        }
        Ok(())
    }

    /// Kills a node, and leaves its disk empty.
    pub fn erase(&mut self, id: Id) -> Result<()> {
        self.kill(&[id])?;
        remove(self.node(id).dir())
    }

    /// Copies a running node's disk, frozen for the while as a snapshot of its volume would be.
    pub fn back_up(&mut self, id: Id) -> Result<()> {
        let node = self.node(id);
        let copy = node.dir().with_extension("old");
        remove(&copy)?;
        node.pause()?;
        // A system call that was under way can still remove a file from under the copy.
        wait_for("a copy of a disk", || {
            remove(&copy)?;
            ensure!(Command::new("cp").arg("-a").arg(node.dir()).arg(&copy).status()?.success());
            Ok(())
        })?;
        node.resume()
    }

    pub fn has_backup(&self, id: Id) -> bool {
        self.node(id).dir().with_extension("old").exists()
    }

    /// Kills a node, and puts back the copy of its disk.
    pub fn roll_back(&mut self, id: Id) -> Result<()> {
        self.erase(id)?;
        let dir = self.node(id).dir();
        Ok(fs::rename(dir.with_extension("old"), dir)?)
    }

    /// Kills workers, and starts them at once on new ports, or else `back` on their first ones.
    pub fn relocate(&mut self, ids: &[Id], back: bool) -> Result<()> {
        self.kill(ids)?;
        ids.iter().try_for_each(|&id| {
            let node = self.node_mut(id);
            if back { node.relocate_back() } else { node.relocate() }?;
            node.start()
        })
    }

    pub fn add_worker(&mut self) -> Result<()> {
        let index = self.cluster.workers.len();
        let sql = self.cluster.add_worker()?.sql();
        self.members.0.lock().insert(index, sql);
        Ok(())
    }

    /// Runs `weir drain` to its end.
    pub fn drain(&mut self, id: Id) -> Result<()> {
        let mut drain = self.cluster.command("drain");
        drain.arg(self.node(id).listen().to_string()).stdout(Stdio::null());
        let mut drain = drain.spawn()?;
        let outcome = wait_for("weir drain", || drain.try_wait()?.context("it still runs"));
        let _ = drain.kill();
        drain.wait()?;
        ensure!(outcome?.success(), "weir drain failed");
        Ok(())
    }

    /// Takes a worker and its disk away for good.
    pub fn destroy(&mut self, id: Id) -> Result<()> {
        self.members.0.lock().retain(|index, _| Id::Worker(*index) != id);
        self.erase(id)?;
        remove(&self.node(id).dir().with_extension("old"))
    }

    /// Demands that every worker serve a connection which has raised its bound.
    pub fn read_through_outage(&self) -> Result<()> {
        for id in self.nodes().into_iter().filter(|id| matches!(id, Id::Worker(_))) {
            wait_for(&format!("{id:?} to serve without the log"), || {
                let mut client = self.node(id).connect()?;
                client.batch_execute("SET weir.max_staleness = '1h'")?;
                for relation in ["keyed_karma", "whole_karma", "accounts"] {
                    client.batch_execute(&format!("SELECT * FROM {relation} WHERE round = 0"))?;
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Ends every fault: links are whole again, and every member runs.
    pub fn mend(&mut self) -> Result<()> {
        self.check_alive()?;
        self.harms.drain(..).try_for_each(fs::remove_file)?;
        side_by_side(std::mem::take(&mut self.deaf), |id| self.node(id).hear_everyone())?;
        for id in std::mem::take(&mut self.paused) {
            self.node(id).resume()?;
        }
        let down = self.nodes().into_iter().filter(|id| !self.is_running(*id));
        down.collect::<Vec<_>>().into_iter().try_for_each(|id| self.node_mut(id).start())
    }

    /// Waits until the cluster is healthy with exactly its members, and no shard is moving.
    pub fn wait_until_whole(&mut self) -> Result<()> {
        wait_for("the cluster to heal", || {
            if let Err(death) = self.check_alive() {
                return Ok(Err(death));
            }
            let status = self.cluster.status()?;
            let workers = status["cluster"]["workers"].as_array().map_or(0, Vec::len);
            let settled = status["healthy"] == true && status["cluster"]["moving_shards"] == 0;
            ensure!(settled && workers == self.members.0.lock().len(), "{status}");
            Ok(Ok(()))
        })?
    }

    pub fn save_logs(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        for node in self.cluster.voters.iter().chain(&self.cluster.workers) {
            fs::write(folder.join(node.name()).with_extension("log"), node.log())?;
        }
        Ok(fs::write(folder.join("status.json"), self.cluster.status()?.to_string())?)
    }
}

/// Does `work` for all `items` at once, so that a fault lasts as long as its schedule says, and not
/// as long as it takes to visit every node.
fn side_by_side<T: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| work(item))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("the work does not panic"))
    })
}

fn remove(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    Ok(())
}
