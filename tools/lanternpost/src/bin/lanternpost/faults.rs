//! `faults`: what the clients of a busy cluster feel when its nodes die, freeze, crawl or restart.
//!
//! Every scene begins with some calm seconds, which say what is normal, and ends with a healthy cluster.

use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternpost::{Group, Increments, Load, Record, Scene, Target, Trial, busiest_worker};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_harness::{Cluster, connect, wait_for};

use crate::rig::Rig;

const CALM_S: f64 = 5.0;
const GIVE_UP_S: f64 = 5.0;
const OBSERVED_S: f64 = 15.0;
/// A slow worker runs for this long, and is then frozen for nine times as long.
const SLICE: Duration = Duration::from_millis(2);
/// A worker that uses fewer hundredths of a core than this is not compacting.
const IDLE_TICKS: u64 = 25;
const BALLAST_ROW_BYTES: u64 = 1000;
const BALLAST_BATCH_ROWS: u64 = 2000;
const BALLAST_LOADERS: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Fault {
    /// The busiest worker gets SIGKILL.
    Kill,
    /// The busiest worker gets SIGSTOP.
    Pause,
    /// The leader gets SIGKILL.
    Leader,
    /// The busiest worker runs for a tenth of the time.
    Slow,
    /// Every node gets SIGTERM and is started again, in turn.
    Restart,
    /// A worker that holds --holding-mb is killed, and its folder deleted.
    Destroy,
    /// The busiest worker is killed, and started again at once with an empty folder.
    Wipe,
}

#[derive(clap::Args)]
pub struct Faults {
    /// The faults, in order, all on one cluster.
    #[arg(long, value_delimiter = ',', default_value = "kill,pause,leader,slow,restart,destroy")]
    faults: Vec<Fault>,
    /// How much data the destroyed worker holds, beside its part of the site.
    #[arg(long, default_value_t = 1000)]
    holding_mb: u64,
    #[command(flatten)]
    rig: Rig,
}

impl Faults {
    pub fn run(mut self) -> Result<()> {
        let destroys = self.faults.contains(&Fault::Destroy);
        ensure!(self.rig.workers > 3 || !destroys, "rebuilding replicas needs --workers 4 or more");
        let mut cluster = self.rig.start_weir()?;
        let mut load = self.rig.load(Target::weir(&cluster))?;
        let trial = self.rig.busy_trial(&mut load)?;
        let mut lines = vec![self.rig.describe(&trial)];
        let mut bench = Bench { cluster: &mut cluster, load: &mut load, rig: &mut self.rig, trial };
        let outcome = self.faults.iter().try_for_each(|fault| {
            lines.push(match fault {
                Fault::Kill | Fault::Pause => bench.lose_worker(*fault == Fault::Pause)?,
                Fault::Leader => bench.kill_leader()?,
                Fault::Slow => bench.slow_worker()?,
                Fault::Restart => bench.restart_all()?,
                Fault::Destroy => bench.destroy_worker(self.holding_mb)?,
                Fault::Wipe => bench.wipe_worker()?,
            });
            bench.cluster.check_alive()?;
            bench.cluster.wait_healthy()?;
            bench.load.settle()
        });
        let verified = outcome.and_then(|()| self.rig.verify(&load));
        lines.extend(verified.as_ref().inspect_err(|_| cluster.print_logs()).ok().cloned());
        self.rig.conclude(&lines).and(verified.map(drop))
    }
}

/// A loaded cluster. Each method plays one scene on it, and gives a line of the summary.
struct Bench<'a> {
    cluster: &'a mut Cluster,
    load: &'a mut Load,
    rig: &'a mut Rig,
    trial: Trial,
}

impl Bench<'_> {
    fn play<T: Send>(
        &mut self,
        script: impl FnOnce(&Scene, &mut Cluster) -> Result<T> + Send,
    ) -> Result<(&Record, T)> {
        self.rig.play(self.load, &self.trial, |scene| {
            scene.wait(CALM_S);
            script(scene, self.cluster)
        })
    }

    fn lose_worker(&mut self, pause: bool) -> Result<String> {
        let what = if pause { "worker paused" } else { "worker killed" };
        let (record, time) = self.play(|scene, cluster| {
            let victim = busiest_worker(cluster);
            scene.afflict(Some(victim));
            let node = &mut cluster.workers[victim];
            let from_s = scene.act(what, || if pause { node.pause() } else { node.kill() })?.start;
            let until_s = scene.wait(OBSERVED_S).end;
            if pause { node.resume() } else { node.start() }.map(|()| from_s..until_s)
        })?;
        Ok(format!(
            "{what}: others' errors {} [0]; read p99 back within 2x in {} [2 s], others' in {}; {}",
            errors(record),
            recovery(record, time.start, Group::All),
            recovery(record, time.start, Group::Rest),
            p99s(record, time),
        ))
    }

    fn kill_leader(&mut self) -> Result<String> {
        Increments::prepare(&Target::weir(self.cluster))?;
        let clients = self.cluster.workers.len();
        let (record, (increments, (leader, time))) = self.play(|scene, cluster| {
            Increments::during(scene.target(), clients, || {
                let leader = cluster.leader()?;
                scene.wait(1.0);
                let from_s = scene.act("leader killed", || cluster.voters[leader].kill())?.start;
                Ok((leader, from_s..scene.wait(OBSERVED_S).end))
            })
        })?;
        let line = format!(
            "leader killed: writes paused {} ms [1000]; of {} increments ({} unknown) {} applied \
             twice, {} lost [0]; reads refused {} [0]; errors {}; read p99 back within 2x in {} [2 s]; {}",
            record.longest_write_pause_ms(time.clone()),
            increments.acknowledged,
            increments.unknown,
            increments.applied_twice(),
            increments.lost(),
            record.during(CALM_S..time.end, Group::All).read_retries,
            errors(record),
            recovery(record, time.start, Group::All),
            p99s(record, time),
        );
        ensure!(increments.applied_twice() + increments.lost() == 0, "{line}");
        self.cluster.voters[leader].start().map(|()| line)
    }

    fn slow_worker(&mut self) -> Result<String> {
        let (record, time) = self.play(|scene, cluster| {
            let victim = busiest_worker(cluster);
            scene.afflict(Some(victim));
            let until_s = scene.now_s() + OBSERVED_S;
            scene.act("worker slowed", || {
                while scene.now_s() < until_s {
                    cluster.workers[victim].pause()?;
                    std::thread::sleep(9 * SLICE);
                    cluster.workers[victim].resume()?;
                    std::thread::sleep(SLICE);
                }
                Ok(())
            })
        })?;
        Ok(format!("worker 10x slower: {} [2x]; errors {}", p99s(record, time), errors(record)))
    }

    fn restart_all(&mut self) -> Result<String> {
        let (record, time) = self.play(|scene, cluster| {
            let (from_s, workers) = (scene.now_s(), cluster.workers.len());
            for index in 0..workers + cluster.voters.len() {
                scene.afflict((index < workers).then_some(index));
                let mut nodes = cluster.workers.iter_mut().chain(&mut cluster.voters);
                let node = nodes.nth(index).expect("the index is a node's");
                let what = format!("restarting {}", node.name());
                scene.act(&what, || node.stop().and_then(|_| node.start()))?;
                cluster.wait_healthy()?;
                scene.wait(1.0);
            }
            Ok(from_s..scene.now_s())
        })?;
        Ok(format!(
            "all restarted in {:.0} s: errors on nodes that were up {} [0]; writes paused {} ms; {}",
            time.end - time.start,
            errors(record),
            record.longest_write_pause_ms(time.clone()),
            p99s(record, time),
        ))
    }

    fn wipe_worker(&mut self) -> Result<String> {
        let (record, (bytes, time)) = self.play(|scene, cluster| {
            let victim = busiest_worker(cluster);
            scene.afflict(Some(victim));
            let node = &mut cluster.workers[victim];
            let from_s = scene.act("worker wiped", || node.kill())?.start;
            let bytes = folder_bytes(node.dir())?;
            std::fs::remove_dir_all(node.dir())?;
            node.start()?;
            // Until the leader has heard of it, the cluster still counts as healthy.
            wait_for(
                "the worker to serve",
                || Ok(connect(node.sql())?.batch_execute("SELECT 1")?),
            )?;
            scene.afflict(None);
            Ok((bytes, from_s..scene.act("waiting for its shards", || cluster.wait_healthy())?.end))
        })?;
        Ok(format!(
            "worker with {} MB wiped: healthy after {:.1} s; {}; errors {}",
            bytes / 1_000_000,
            time.end - time.start,
            p99s(record, time),
            errors(record),
        ))
    }

    fn destroy_worker(&mut self, holding_mb: u64) -> Result<String> {
        let target = Target::weir(self.cluster);
        load_ballast(&target, holding_mb * 1_000_000 * self.cluster.workers.len() as u64 / 3)?;
        self.cluster.wait_healthy()?;
        wait_settled(self.cluster)?;
        // The load has emptied the views, and the search for the peak is what fills them.
        self.trial = self.rig.busy_trial(self.load)?;
        let rate = self.trial.rate.unwrap_or_default();
        let (record, (victim, bytes, time)) = self.play(|scene, cluster| {
            target
                .execute_all(&[format!("ALTER SYSTEM SET weir.give_up_after = '{GIVE_UP_S}s'")])?;
            let victim = busiest_worker(cluster);
            scene.afflict(Some(victim));
            let node = &mut cluster.workers[victim];
            let killed = scene.act("worker destroyed", || node.kill())?;
            let bytes = folder_bytes(node.dir())?;
            std::fs::remove_dir_all(node.dir())?;
            // The leader counts from the worker's last report, so this is a little early if anything.
            let given_up_s = killed.start + GIVE_UP_S;
            let lost = node.listen().to_string();
            let rebuilt = || wait_for("three replicas", || replicated(cluster, &lost));
            let time = given_up_s..scene.act("waiting for three replicas", rebuilt)?.end;
            Ok((victim, bytes, time))
        })?;
        let line = format!(
            "worker with {} MB destroyed at {rate} reads/s: 3 replicas {:.1} s after giving it up \
             [60]; {} [write 2x]; errors {}",
            bytes / 1_000_000,
            time.end - time.start,
            p99s(record, time),
            errors(record),
        );
        target.execute_all(&["ALTER SYSTEM RESET weir.give_up_after".to_owned()])?;
        self.cluster.workers[victim].start().map(|()| line)
    }
}

/// How long after `from_s` the read p99 of a `group` was within twice what it had been.
fn recovery(record: &Record, from_s: f64, group: Group) -> String {
    let limit_ms = 2.0 * record.during(0.0..CALM_S, Group::All).reads.p99_ms();
    record.recovery_s(from_s, limit_ms, group).map_or("never".to_owned(), |it| format!("{it:.1} s"))
}

/// The bystanders' errors, by kind.
fn errors(record: &Record) -> String {
    let kinds = record.refusals.iter().map(|(why, count)| format!("{count} {why}"));
    let kinds = kinds.collect::<Vec<_>>().join(", ");
    if kinds.is_empty() { "0".to_owned() } else { kinds }
}

/// The bystanders' p99 while it was calm, and during `time`.
fn p99s(record: &Record, time: Range<f64>) -> String {
    format!("others' p99 {}", record.compare_p99(0.0..CALM_S, time))
}

/// Succeeds if the workers other than the one at `lost` serve three replicas of every shard.
fn replicated(cluster: &Cluster, lost: &str) -> Result<()> {
    let status = &cluster.status()?["cluster"];
    let rest = status["workers"].as_array().into_iter().flatten().filter(|w| w["address"] != lost);
    let serving: u64 = rest.filter_map(|worker| worker["serving"].as_u64()).sum();
    let shards = status["shards"].as_u64().context("no leader")?;
    ensure!(serving >= 3 * shards, "{}", status["problems"]);
    Ok(())
}

/// Waits until a load has been flushed and compacted, and so no longer raises what is normal.
pub fn wait_settled(cluster: &Cluster) -> Result<()> {
    let loaded = cluster.status()?["cluster"]["position"].as_u64();
    wait_for("the load to be flushed", || {
        let status = &cluster.status()?["cluster"];
        let mut workers = status["workers"].as_array().context("no leader")?.iter();
        ensure!(workers.all(|worker| worker["durable"].as_u64() >= loaded), "{status}");
        Ok(())
    })?;
    wait_for("the workers to be idle", || {
        let ticks = || cluster.workers.iter().map(|worker| worker.cpu_ticks().unwrap_or(0));
        let before: Vec<_> = ticks().collect();
        std::thread::sleep(Duration::from_secs(1));
        let most = ticks().zip(before).map(|(after, before)| after - before).max();
        ensure!(most < Some(IDLE_TICKS), "one used {most:?} ticks in a second");
        Ok(())
    })?;
    ensure!(Command::new("sync").status()?.success(), "the disk could not be synced");
    Ok(())
}

/// Adds a table of about `bytes` that does not compress, and that nothing reads.
fn load_ballast(target: &Target, bytes: u64) -> Result<()> {
    let create = "CREATE TABLE ballast (id bigint PRIMARY KEY, filler text)";
    target.execute_all(&[create.to_owned()])?;
    let batches = bytes / BALLAST_ROW_BYTES / BALLAST_BATCH_ROWS;
    let load = |loader: u64| -> Result<()> {
        let (mut client, mut rng) = (target.connect()?, SmallRng::seed_from_u64(loader));
        for batch in (loader..batches).step_by(BALLAST_LOADERS as usize) {
            let mut rows = Vec::new();
            for id in batch * BALLAST_BATCH_ROWS..(batch + 1) * BALLAST_BATCH_ROWS {
                write!(rows, "{id}\t")?;
                rows.extend((0..BALLAST_ROW_BYTES).map(|_| rng.random_range(b'!'..=b'[')));
                rows.push(b'\n');
            }
            let mut copy = client.copy_in("COPY ballast FROM STDIN")?;
            copy.write_all(&rows)?;
            copy.finish()?;
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let loaders: Vec<_> = (0..BALLAST_LOADERS).map(|n| scope.spawn(move || load(n))).collect();
        loaders.into_iter().try_for_each(|loader| loader.join().expect("no loader panics"))
    })
}

fn folder_bytes(folder: &Path) -> Result<u64> {
    let size = |entry: std::io::Result<std::fs::DirEntry>| {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_dir() { folder_bytes(&entry.path()) } else { Ok(metadata.len()) }
    };
    std::fs::read_dir(folder)?.map(size).sum()
}
