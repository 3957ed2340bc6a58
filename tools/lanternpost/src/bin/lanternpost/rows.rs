//! `rows`: small measurements, each of one cost, on a cluster of its own. Goals are in brackets.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lanternpost::{Cache, Clients, Group, Increments, Latencies, Load, Mix, Scene, Site};
use lanternpost::{Created, Loading, Part, Surge, System, Target, Trial, View};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use weir_harness::{Cluster, Node};

use crate::rig::{Rig, load_cores};

/// Reads of a count view, at keys that are all held, and no writes.
const HITS: Mix = Mix {
    reads_per_write: Mix::NO_WRITES,
    route: None,
    bounded: false,
    held_keys: Some(1000),
    hot_votes: false,
};
const HITS_SCALE: f64 = 0.1;
const SECONDS: f64 = 10.0;
/// The kernel counts processor time in hundredths of a second.
const TICK_US: f64 = 10_000.0;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Row {
    /// Hits on one core against Redis, and from one core to eight.
    Hits,
    /// Hits on one worker through 100 connections, and through 10,000.
    Connections,
    /// Single-row writes, with as many reads.
    Writes,
    /// Increments of one row through every worker.
    Increments,
    /// From a write's acknowledgement until every worker shows it.
    Visibility,
    /// The processor time of a write, with 30 views and with 300.
    WriteCost,
    /// Votes on one story, while the site is read. Give it `--views 300`, and a scale of 3 for each second.
    HotStory,
    /// The processor time to create all views, and to do so again once their indexes exist.
    Creation,
    /// The processor time that following the stream takes a worker. Give it many workers.
    Stream,
    /// Twice the peak is offered.
    Overload,
}

#[derive(clap::Args)]
pub struct Rows {
    /// The measurements, in order.
    #[arg(long, value_delimiter = ',')]
    #[arg(default_value = "hits,connections,writes,increments,visibility,write-cost,overload")]
    rows: Vec<Row>,
    /// Writes per second to offer in `writes`. `write-cost` offers a tenth of it.
    #[arg(long, default_value_t = 50_000.0)]
    write_rate: f64,
    /// Changes per second to offer in `stream`.
    #[arg(long, default_value_t = 250_000.0)]
    change_rate: f64,
    #[command(flatten)]
    rig: Rig,
}

impl Rows {
    pub fn run(mut self) -> Result<()> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let mut lines =
            vec![format!("{} workers, {} cores", self.rig.workers, self.rig.core_count())];
        let mut failed = false;
        for row in self.rows {
            let mut rig = self.rig.clone();
            rig.reports.clear();
            let line = match row {
                Row::Hits => hits(&mut rig),
                Row::Connections => connections(&mut rig),
                Row::Writes => writes(&mut rig, self.write_rate),
                Row::Increments => increments(&rig),
                Row::Visibility => visibility(&mut rig),
                Row::WriteCost => write_cost(&mut rig, self.write_rate / 10.0),
                Row::HotStory => hot_story(&mut rig),
                Row::Creation => creation(&rig),
                Row::Stream => stream(&mut rig, self.change_rate),
                Row::Overload => overload(&mut rig),
            };
            failed |= line.is_err();
            lines.push(
                line.unwrap_or_else(|error| format!("FAILED: {:.200}", format!("{error:#}"))),
            );
            self.rig.reports.append(&mut rig.reports);
        }
        self.rig.conclude(&lines)?;
        ensure!(!failed, "a measurement failed");
        Ok(())
    }
}

fn start(rig: &Rig) -> Result<(Cluster, Load)> {
    let cluster = rig.start_weir()?;
    let load = rig.load(Target::weir(&cluster))?;
    Ok((cluster, load))
}

/// Sets the rig up for hits on one worker with so many cores.
fn one_worker(rig: &mut Rig, cores: usize) {
    (rig.workers, rig.cores, rig.node_threads) = (1, Some(cores), cores);
    (rig.mix, rig.shape.scale, rig.shape.views) = (HITS, HITS_SCALE, Site::SMALL);
}

/// The peak through each number of connections, at the depth that goes with it.
fn peaks<const N: usize>(
    rig: &mut Rig,
    load: &mut Load,
    shapes: [(usize, usize); N],
) -> Result<[f64; N]> {
    let mut rates = [0.0; N];
    for (rate, (readers, depth)) in rates.iter_mut().zip(shapes) {
        let clients = Clients { readers, depth, writers: rig.clients.threads, ..rig.clients };
        *rate = rig.run(load, Trial { clients, seconds: 5, ..rig.trial() })?.read_rate();
    }
    Ok(rates)
}

fn hits(rig: &mut Rig) -> Result<String> {
    const SHAPES: [(usize, usize); 2] = [(400, 1), (80, 32)];
    let many = rig.core_count().min(8);
    let mut weir_on = |cores: usize| {
        one_worker(rig, cores);
        let (_cluster, mut load) = start(rig)?;
        // In a closed loop, more cores are kept busy only by more requests in flight.
        let shapes = SHAPES.map(|(readers, depth)| (readers * cores.div_ceil(2), depth));
        let [unpipelined, pipelined] = peaks(rig, &mut load, shapes)?;
        load.mix.held_keys = Some(1);
        let [one_key] = peaks(rig, &mut load, [shapes[1]])?;
        anyhow::Ok([unpipelined, pipelined, one_key])
    };
    let (wide, one) = (weir_on(many)?, weir_on(1)?);
    // PostgreSQL, which only fills the cache, must admit them all, or it would be busy refusing.
    rig.clients.readers = SHAPES[0].0;
    let (postgres, redis) = (rig.start_postgres()?, rig.start_redis(1)?);
    let cache = Some(Cache { servers: vec![redis[0].address()], expires: false });
    let label = "Redis".to_owned();
    let mut load = rig.load(Target { cache, label, ..Target::postgres(&postgres) })?;
    let peer = peaks(rig, &mut load, SHAPES)?;
    let line = |nth: usize, goal| {
        format!(
            "hits/s at depth {}: 1 core {:.0}, Redis {:.0}: {:.2}x [{goal}]; {many} cores {:.0}: {:.1}x [6]",
            SHAPES[nth].1,
            one[nth],
            peer[nth],
            one[nth] / peer[nth],
            wide[nth],
            wide[nth] / one[nth],
        )
    };
    let hot = format!(
        "of one key: 1 core {:.0}; {many} cores {:.0}: {:.1}x",
        one[2],
        wide[2],
        wide[2] / one[2]
    );
    let most = rig.reports.iter().map(|report| report.load_cores).fold(0.0, f64::max);
    let load = load_cores(most, rig.clients.threads);
    Ok(format!(
        "{}\n{}\n{hot}\nhits/s took the load at most {load} cores",
        line(0, 0.9),
        line(1, 0.7)
    ))
}

fn connections(rig: &mut Rig) -> Result<String> {
    one_worker(rig, 1);
    let (_cluster, mut load) = start(rig)?;
    let [few, many] = peaks(rig, &mut load, [(100, 1), (10_000, 1)])?;
    let percent = 100.0 * many / few;
    Ok(format!("hits/s on 1 core: 100 connections {few:.0}, 10000 {many:.0}: {percent:.0}% [80%]"))
}

fn writes(rig: &mut Rig, rate: f64) -> Result<String> {
    rig.mix.reads_per_write = 1.0;
    let (_cluster, mut load) = start(rig)?;
    let mut measure = |rate| -> Result<(u64, f64)> {
        let report = rig.run(&mut load, Trial { rate, ..rig.trial() })?;
        let total = report.total();
        Ok((
            (total.writes.count().saturating_sub(total.failed)) / report.seconds as u64,
            total.writes.p99_ms(),
        ))
    };
    let ((done, p99_ms), (peak, peak_p99_ms)) = (measure(Some(rate))?, measure(None)?);
    Ok(format!(
        "writes/s with as many reads: {done} of {rate} [50000], p99 {p99_ms:.1} ms [50]; \
         peak {peak}, p99 {peak_p99_ms:.0} ms"
    ))
}

fn increments(rig: &Rig) -> Result<String> {
    let cluster = rig.start_weir()?;
    let (target, clients) = (Target::weir(&cluster), 16 * rig.workers);
    Increments::prepare(&target)?;
    let (counts, ()) = Increments::during(&target, clients, || {
        std::thread::sleep(Duration::from_secs_f64(SECONDS));
        Ok(())
    })?;
    let line = format!(
        "increments/s of one row, {clients} clients: {:.0} [5000]; {} refused, {} unknown, {} lost, {} twice [0]",
        counts.acknowledged as f64 / SECONDS,
        counts.refused,
        counts.unknown,
        counts.lost(),
        counts.applied_twice(),
    );
    ensure!(counts.lost() + counts.applied_twice() == 0, "{line}");
    Ok(line)
}

fn visibility(rig: &mut Rig) -> Result<String> {
    let (cluster, mut load) = start(rig)?;
    Increments::prepare(load.target())?;
    let view = "CREATE MATERIALIZED VIEW beacon WITH (key = 'id') AS SELECT * FROM increments";
    load.target().execute_all(&[view.to_owned()])?;
    let trial = rig.busy_trial(&mut load)?;
    let (report, delays) = load.play(&trial, |scene| watch_beacon(scene, &cluster.workers))?;
    rig.keep(report);
    Ok(format!(
        "acknowledged to visible everywhere at {} reads/s: p50 {:.1}, p99 {:.1} ms [100], of {}",
        trial.rate.unwrap_or_default(),
        delays.quantile_ms(0.5),
        delays.p99_ms(),
        delays.count(),
    ))
}

/// Writes a row again and again, and each time asks one worker after another until it shows the
/// write. The asking is in the time, which is therefore an upper bound.
fn watch_beacon(scene: &Scene, workers: &[Node]) -> Result<Latencies> {
    let (mut writer, mut delays) = (scene.target().connect()?, Latencies::default());
    let mut readers = workers.iter().map(Node::connect).collect::<Result<Vec<_>>>()?;
    for total in (1i64..).take_while(|_| scene.now_s() < 2.0 * SECONDS) {
        writer.batch_execute(&format!("UPDATE increments SET total = {total} WHERE id = 1"))?;
        let acknowledged = Instant::now();
        for reader in &mut readers {
            let read = "SELECT total FROM beacon WHERE id = 1";
            while reader.query_typed_one(read, &[])?.get::<_, i64>(0) < total {}
        }
        delays.record(acknowledged.elapsed());
    }
    Ok(delays)
}

fn write_cost(rig: &mut Rig, rate: f64) -> Result<String> {
    const FEW: usize = 30;
    (rig.shape.views, rig.mix.reads_per_write) = (FEW, 0.1);
    let (cluster, mut load) = start(rig)?;
    let all = View::of(&rig.shape.site()?.with_views(Site::LARGE)?);
    let first_whole = FEW + all[FEW..].iter().take_while(|view| view.is_keyed()).count();
    let trial = Trial { rate: Some(rate * rig.mix.reads_per_write), ..rig.trial() };
    let ticks = || cpu_ticks(&cluster);
    let mut cost_with = |added: &[View]| -> Result<f64> {
        added.iter().try_for_each(|view| load.target().create_view(view))?;
        let before = ticks()?;
        let report = rig.run(&mut load, trial)?;
        let writes = report.total().writes.count() + report.record.warm_up.writes.count();
        Ok((ticks()? - before) as f64 * TICK_US / writes as f64)
    };
    let few = cost_with(&[])?;
    let (keyed, whole) = (cost_with(&all[FEW..first_whole])?, cost_with(&all[first_whole..])?);
    Ok(format!(
        "CPU us per write at {rate}/s: {FEW} views {few:.0}; with unread keyed ones, {first_whole}: \
         {keyed:.0}, {:.2}x [1.5]; with whole ones, 300: {whole:.0}, {:.2}x",
        keyed / few,
        whole / few,
    ))
}

fn hot_story(rig: &mut Rig) -> Result<String> {
    const VOTES: f64 = 20_000.0;
    const READS: f64 = 2_000.0;
    let seconds = (rig.shape.site()?.hot_voters_left() as f64 / VOTES) as usize;
    ensure!(seconds > 0, "the site has too few accounts");
    let (_cluster, mut load) = start(rig)?;
    let trial = Trial { rate: Some(READS), ..rig.trial() };
    rig.run(&mut load, Trial { seconds: 20, ..trial })?;
    load.mix = Mix { reads_per_write: READS / VOTES, hot_votes: true, ..load.mix };
    let total = rig.run(&mut load, Trial { warm_up_s: 0, seconds, ..trial })?.total();
    Ok(format!(
        "votes/s on one story, beside {READS} reads/s, for {seconds} s: {} [20000], p99 {:.0} ms; read p99 {:.0} ms",
        total.writes.count().saturating_sub(total.failed) / seconds as u64,
        total.writes.p99_ms(),
        total.reads.p99_ms(),
    ))
}

fn cpu_ticks(cluster: &Cluster) -> Result<u64> {
    cluster.voters.iter().chain(&cluster.workers).map(Node::cpu_ticks).sum()
}

fn creation(rig: &Rig) -> Result<String> {
    let (cluster, site, loaded) = (rig.start_weir()?, rig.shape.site()?, OnceLock::new());
    let loading = Loading { one_migration: true, ..Loading::default() };
    let target = Target { loading, ..Target::weir(&cluster) };
    target.create_site(&site, Part::WHOLE, |created| {
        if let Created::Views(..) = created {
            loaded.get_or_init(|| cpu_ticks(&cluster));
        }
    })?;
    let (loaded, created) = (loaded.into_inner().expect("it has views")?, cpu_ticks(&cluster)?);
    let again = Vec::from_iter(View::of(&site).iter().flat_map(|view| view.create(System::Weir)));
    let mut client = target.connect()?;
    client.batch_execute("CREATE SCHEMA again; SET search_path = again, public")?;
    client.batch_execute(&again.join(";\n"))?;
    let [first, second] =
        [created - loaded, cpu_ticks(&cluster)? - created].map(|it| it as f64 * TICK_US / 1e6);
    Ok(format!(
        "CPU s to create {} views: {first:.1}; once their indexes exist, {second:.1}. So {:.2}x those alone [1.5]",
        again.len(),
        first / (first - second),
    ))
}

fn stream(rig: &mut Rig, rate: f64) -> Result<String> {
    rig.mix.reads_per_write = Mix::NO_WRITES;
    let (cluster, mut load) = start(rig)?;
    // So that each worker holds some keys.
    rig.run(
        &mut load,
        Trial { rate: Some(500.0 * rig.workers as f64), seconds: 1, ..rig.trial() },
    )?;
    let (gateways, others) = cluster.workers.split_at(rig.workers.div_ceil(4));
    let stories = rig.shape.site()?.stories();
    let cores_at = |rate: f64, first_account: u64| -> Result<(f64, Vec<f64>)> {
        let ticks = || others.iter().map(Node::cpu_ticks).collect::<Result<Vec<_>>>();
        let (before, began) = (ticks()?, Instant::now());
        let votes = flood(gateways, rate, first_account, stories)?;
        let seconds = began.elapsed().as_secs_f64();
        let share = |(after, before): (u64, u64)| (after - before) as f64 * TICK_US / 1e6 / seconds;
        let mut cores: Vec<f64> = ticks()?.into_iter().zip(before).map(share).collect();
        cores.sort_by(f64::total_cmp);
        Ok((votes as f64 / seconds, cores))
    };
    let mut parts = Vec::new();
    for (nth, rate) in (1..).zip([rate / 25.0, rate / 5.0, rate]) {
        let (done, cores) = cores_at(rate, nth << 32)?;
        let (median, most) = (cores[cores.len() / 2], cores[cores.len() - 1]);
        parts.push(format!("{done:.0}/s {median:.3}, {most:.3}"));
    }
    let views = rig.shape.views;
    Ok(format!(
        "cores of the median and the busiest follower, {views} views: {} [0.25]",
        parts.join("; ")
    ))
}

/// Has new accounts vote on stories all over the site, `rate` times a second, in statements of a
/// hundred rows. Gives the number of votes.
fn flood(gateways: &[Node], rate: f64, first_account: u64, stories: u64) -> Result<u64> {
    const CLIENTS: usize = 96;
    const ROWS: u64 = 100;
    let insert = format!(
        "INSERT INTO votes SELECT n, 1 + n % {stories} * 7919 % {stories} \
         FROM generate_series($1::bigint, $1 + {ROWS} - 1) n"
    );
    let (began, votes) = (Instant::now(), AtomicU64::new(0));
    let vote = |nth: usize| -> Result<()> {
        let mut client = gateways[nth % gateways.len()].connect()?;
        let insert = client.prepare(&insert)?;
        while began.elapsed().as_secs_f64() < SECONDS
            && (votes.load(Relaxed) as f64) < rate * SECONDS
        {
            let first = votes.fetch_add(ROWS, Relaxed);
            let due = Duration::from_secs_f64(first as f64 / rate);
            std::thread::sleep(due.saturating_sub(began.elapsed()));
            client.execute(&insert, &[&((first_account + first) as i64)])?;
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let clients: Vec<_> = (0..CLIENTS).map(|nth| scope.spawn(move || vote(nth))).collect();
        clients.into_iter().try_for_each(|client| client.join().expect("a client does not panic"))
    })?;
    Ok(votes.into_inner())
}

fn overload(rig: &mut Rig) -> Result<String> {
    let (_cluster, mut load) = start(rig)?;
    let peak = rig.peak(&mut load)?.max(2.0);
    let trial = Trial { rate: Some(0.5 * peak), seconds: 60, ..rig.trial() };
    let (report, (calm, time)) = load.play(&trial, |scene| {
        let times =
            (scene.wait(5.0), scene.surge(Surge { rate: 1.5 * peak, cold: false }, SECONDS));
        scene.wait(1.5 * SECONDS);
        Ok(times)
    })?;
    let record = &rig.keep(report).record;
    let during = record.during(time.clone(), Group::All);
    let limit_ms = 2.0 * record.during(calm, Group::All).reads.p99_ms();
    let recovery = record.recovery_s(time.end, limit_ms, Group::All);
    // Requests that waited in the clients were answered after the overload, so that time counts too.
    let backlog_s = record.during(time.end - 0.2..time.end, Group::All).reads.p99_ms() / 1000.0;
    Ok(format!(
        "twice the peak of {peak:.0}/s: {:.0}% of it served [80%], p99 {:.0} ms, {} shed; normal {} after [5 s]",
        100.0 * during.answers as f64 / (SECONDS + backlog_s) / peak,
        during.reads.p99_ms(),
        during.shed.count(),
        recovery.map_or("never".to_owned(), |seconds| format!("{seconds:.1} s")),
    ))
}
