//! A run: groups of clients play rounds side by side while the schema changes under them.
//!
//! A round is checked when it ends, and its rows then stay for a random while. They are read and
//! checked again before they are deleted, and at the end of the run, which finds writes lost later.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, join, join_all, join5, select};
use itertools::{Itertools, chain};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::ballast::{self, Ballast};
use crate::client::{Client, Run};
use crate::connection::Connect;
use crate::contests::{self, Contests};
use crate::gauges::{self, Gauges};
use crate::history::History;
use crate::migrations::{Applied, apply, migrate};
use crate::model::{Part, Query, Reply, Shape, Source, Statement};
use crate::races::{self, Races};
use crate::report::{Kind, Report, Violation};
use crate::script::Script;
use crate::tickets::Tickets;
use crate::tide::Tide;
use crate::{recipes, search, sql, tide, uncontended};

// These keep a round small enough to search. Each writer leaves at most two writes in doubt.
const WRITERS: usize = 3;
const READERS: usize = 3;
const TURNS_PER_WRITER: usize = 25;
const TURNS_PER_READER: usize = 120;

/// How many clients issue tickets.
const CLERKS: usize = 3;

/// When a run settles, the surveys in flight times the workers that each scans are at most this.
/// Asking all at once would be work that grows with the square of the cluster, within one timeout.
/// The default 24 groups reach it only beyond 16 workers.
const SURVEYS_TIMES_WORKERS: usize = 6400;

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The size and pace of a run.
#[derive(Clone, Debug)]
pub struct Config {
    /// Decides all that the clients choose.
    pub seed: u64,
    /// How many rounds may be played at once, each by six connections.
    pub groups: usize,
    /// The least time between the starts of two rounds. With groups to spare, it keeps the load
    /// steady while some wait for a worker that does not answer.
    pub round_interval: Duration,
    /// The mean pause between a writer's turns. A round has 25, and should outlast the staleness bound.
    pub pause: Duration,
    /// How long a client waits for a reply.
    pub timeout: Duration,
    /// How many finished rounds each group keeps.
    pub kept_rounds: usize,
    /// How many batches of ballast there are. Each is 200 rows, and one is rewritten at a time.
    pub ballast: usize,
    /// How many bytes of padding each of those rows has.
    pub ballast_padding: usize,
    /// The pause between two rewrites.
    pub ballast_pause: Duration,
    /// How many further queries are drawn, beside the eight that every run has. At least one.
    pub recipes: usize,
    /// How long a cluster without faults may take to serve.
    pub patience: Duration,
    /// Whether to hold only the contests for locks, which is far less work.
    pub only_contests: bool,
}

impl Config {
    /// A light load: about 100 writes and 500 reads a second.
    pub fn new(seed: u64) -> Config {
        Config {
            seed,
            groups: 2,
            round_interval: Duration::ZERO,
            pause: Duration::from_millis(60),
            timeout: Duration::from_secs(5),
            kept_rounds: 32,
            ballast: 0,
            ballast_padding: 512,
            ballast_pause: Duration::from_millis(120),
            recipes: 4,
            patience: Duration::from_secs(120),
            only_contests: false,
        }
    }
}

/// The clients of one run, on a database that no other run has used. Call [`Workload::set_up`],
/// then [`Workload::run`] while faults happen, then [`Workload::settle`] when they are over.
pub struct Workload<C> {
    run: Run<C>,
    config: Config,
    drawn: Vec<Shape>,
    groups: Vec<Group>,
    next_round: Cell<Instant>,
    ballast: Ballast,
    races: Races,
    contests: Contests,
    gauges: Gauges,
    /// Retired rounds that may have rows, since their deletion failed or a write is in doubt.
    in_doubt: RefCell<BTreeSet<i64>>,
}

#[derive(Default)]
struct Group {
    played: Cell<usize>,
    kept: RefCell<Vec<History>>,
}

impl<C: Connect> Workload<C> {
    /// Starts the clock, and sends nothing yet.
    pub fn new(cluster: C, config: Config) -> Workload<C> {
        let run = Run {
            cluster,
            started: Instant::now(),
            rng: RefCell::new(StdRng::seed_from_u64(config.seed)),
            report: RefCell::default(),
            views: RefCell::default(),
            sessions: Cell::new(0),
            mishaps: Default::default(),
            rivals: Default::default(),
            lockers: Default::default(),
        };
        let shapes = recipes::all().map(Shape::Drawn);
        let drawn = shapes.choose_multiple(&mut run.fork_rng(), config.recipes);
        let groups = (0..config.groups).map(|_| Group::default()).collect();
        let (next_round, ballast) = (Cell::new(run.started), Ballast::new(config.ballast));
        Workload {
            run,
            config,
            drawn,
            groups,
            next_round,
            ballast,
            races: Races::default(),
            contests: Contests::default(),
            gauges: Gauges::new(),
            in_doubt: RefCell::default(),
        }
    }

    /// What has been found so far.
    pub fn report(&self) -> Report {
        self.run.report.borrow().clone()
    }

    /// Creates the tables and views, waiting for the cluster if need be.
    pub async fn set_up(&self) -> Result<(), Violation> {
        for text in chain(sql::tables(), Contests::schema().map(String::from)) {
            self.insist(&text).await?;
        }
        if self.config.only_contests {
            return Ok(());
        }
        let schema = sql::views(self.config.groups, &self.drawn);
        let ballast = self.ballast.schema(self.config.ballast_padding);
        let beside = chain!(Tickets::schema(), Races::schema(), tide::schema(), Gauges::schema());
        for text in chain!(schema, ballast, beside) {
            self.insist(&text).await?;
        }
        self.insist(uncontended::SCHEMA).await?;
        let is_fresh = self.insist("SELECT id FROM accounts LIMIT 1").await?.is_empty();
        let detail = "an earlier run has used this database".to_owned();
        is_fresh.then_some(()).ok_or(Violation { kind: Kind::Undecided, detail })
    }

    /// Plays rounds and migrates until `stop` is true or a promise is broken.
    pub async fn run(&self, stop: impl Fn() -> bool) {
        // The cluster may not have been ready for the schema.
        self.run.mishaps.take_refusal();
        let stop = || stop() || self.has_failed();
        let rounds = OptionFuture::from((!self.config.only_contests).then(|| self.play(&stop)));
        let contests =
            self.contests.play(&self.run, self.config.pause, self.config.only_contests, &stop);
        self.judging(join(rounds, Box::pin(contests)).map(drop)).await;
    }

    /// Judges the mishaps of `work` as they happen.
    async fn judging(&self, work: impl Future<Output = ()>) {
        let judge = async {
            loop {
                self.run.judge_mishaps();
                sleep(RETRY_PAUSE).await;
            }
        };
        select(pin!(work), pin!(judge)).await;
        self.run.judge_mishaps();
    }

    async fn play(&self, stop: impl Fn() -> bool) {
        let groups = (0..self.groups.len()).map(|group| self.play_rounds(group, &stop));
        let migrations = async {
            while !stop() {
                migrate(&self.run, &self.drawn, self.config.pause * 30, &stop).await;
            }
        };
        let churn = async {
            while self.config.ballast > 0 && !stop() {
                self.ballast.churn(&self.run, self.config.timeout).await;
                sleep(self.config.ballast_pause).await;
            }
        };
        let tickets = Tickets::default();
        let clerks = (0..CLERKS).map(|_| async {
            while !stop() {
                tickets.serve(&self.run, self.config.timeout).await;
                self.keep_time(self.config.pause * 8).await;
            }
        });
        let tide = async {
            let mut tide = Tide::default();
            while !stop() {
                tide.watch(&self.run, self.config.timeout).await;
                sleep(self.config.pause * 5).await;
            }
        };
        let races = async {
            while !stop() {
                self.races.hold_one(&self.run, self.config.timeout).await;
                sleep(self.config.pause * 8).await;
            }
        };
        let uncontended = async {
            for number in (0..).take_while(|_| !stop()) {
                uncontended::alter_one(&self.run, number, self.config.timeout, &stop).await;
                sleep(self.config.pause * 30).await;
            }
        };
        let gauges = (0..gauges::WRITERS).map(async |writer| {
            while !stop() {
                self.gauges.raise(&self.run, writer, self.config.timeout).await;
                self.keep_time(self.config.pause * 5).await;
            }
        });
        join5(
            join_all(groups),
            migrations,
            churn,
            join_all(clerks),
            join5(tide, races, uncontended, join_all(gauges), self.spoil_gauges(&stop)),
        )
        .await;
    }

    /// Makes the gauges' expressions fail for one row, again and again.
    async fn spoil_gauges(&self, stop: &impl Fn() -> bool) {
        let (mut rng, rest) = (self.run.fork_rng(), self.config.pause * 30);
        while !stop() {
            apply(&self.run, &self.gauges.set_divisor(0), stop).await;
            sleep(self.config.pause.mul_f64(12.0 * rng.random::<f64>())).await;
            let mend = self.gauges.set_divisor(1);
            while !stop() && apply(&self.run, &mend, stop).await == Applied::Perhaps {
                sleep(RETRY_PAUSE).await;
            }
            let until = Instant::now() + rest;
            while !stop() && Instant::now() < until {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Sleeps until the next multiple of `beat`, so that those who do wake together, and race.
    async fn keep_time(&self, beat: Duration) {
        let beats = self.run.now().div_duration_f64(beat) as u32;
        sleep_until(self.run.started + beat * (beats + 1)).await;
    }

    /// Demands that every worker give the right answer to every query, for every round kept, and that no lock be left.
    pub async fn settle(&self) -> Report {
        let rounds = OptionFuture::from((!self.config.only_contests).then(|| self.read_again()));
        let contests = async {
            self.contests.settle(&self.run).await;
            if let Err(violation) = self.insist(contests::NO_LOCKS).await {
                self.run.report.borrow_mut().add(violation);
            }
        };
        self.judging(join(rounds, Box::pin(contests)).map(drop)).await;
        self.report()
    }

    async fn read_again(&self) {
        let mut rounds = self.in_doubt.take();
        for group in &self.groups {
            rounds.extend(group.kept.borrow().iter().map(|history| history.round));
        }
        let turns =
            Semaphore::new(SURVEYS_TIMES_WORKERS.div_ceil(self.run.cluster.workers().len()));
        let is_first = Cell::new(true);
        let settle_group = |group| self.settle_group(group, &turns, &is_first);
        let histories = join_all(self.groups.iter().map(settle_group)).await;
        // Only now, since checking the answers of hundreds of workers keeps this thread for seconds,
        // and statements that were in flight would time out.
        histories.iter().flatten().for_each(|history| self.check(history));
        if !self.has_failed()
            && let Err(violation) = self.check_remains(&rounds).await
        {
            self.run.report.borrow_mut().add(violation);
        }
    }

    /// Gives the group's rounds, each with the answers of every worker added.
    async fn settle_group(
        &self,
        group: &Group,
        turns: &Semaphore,
        is_first: &Cell<bool>,
    ) -> Vec<History> {
        let client = |worker| Client::new(&self.run, Some(worker), self.config.timeout);
        let mut clients = self.run.cluster.workers().into_iter().map(client).collect_vec();
        let mut histories = Vec::new();
        for mut history in group.kept.take().into_iter().take_while(|_| !self.has_failed()) {
            // A survey's turn may come after the deadline. So that a worker gains no time to recover
            // by that, each must first answer a probe, which is cheap enough to send to all at once.
            let deadline = Instant::now() + self.config.patience;
            // A probe tries only three queries. So the first round of all goes to the head of the queue
            // instead, and must ask each worker every query in time.
            let is_first = is_first.replace(false);
            let survey = async |client: &mut Client<'_, C>| {
                if !is_first {
                    self.probe(client, history.round, deadline).await;
                }
                let _turn = turns.acquire().await;
                if is_first && Instant::now() > deadline {
                    let detail =
                        format!("a worker was not asked in time for round {}", history.round);
                    return self.run.violated(Kind::NoConvergence, detail);
                }
                self.survey(client, history.round, deadline).await;
            };
            join_all(clients.iter_mut().map(survey)).await;
            history.events.extend(clients.iter_mut().flat_map(|client| client.events.drain(..)));
            histories.push(history);
        }
        histories
    }

    /// Checks that the tables hold no other rounds than these, and all of the races, the gauges and the ballast.
    async fn check_remains(&self, rounds: &BTreeSet<i64>) -> Result<(), Violation> {
        for table in sql::TABLES.map(sql::name) {
            let rows = self.insist(&format!("SELECT DISTINCT round FROM {table}")).await?;
            if let Some(row) = rows.iter().find(|row| !rounds.contains(&row[0])) {
                let detail = format!("{table} has rows of the deleted round {}", row[0]);
                return Err(Violation { kind: Kind::NoConvergence, detail });
            }
        }
        let rows = self.insist(races::RESULTS).await?;
        self.races
            .judge_all(rows)
            .map_err(|detail| Violation { kind: Kind::WrongAnswer, detail })?;
        self.insist(&self.gauges.set_divisor(1)).await?;
        for select in [gauges::TOTALS, gauges::RANKING] {
            let (counts, rows) = (self.gauges.counts(), self.insist(select).await?);
            if !self.gauges.allows(&counts, select, &rows) {
                let detail = format!("{rows:?} for {select}, at {counts:?}");
                return Err(Violation { kind: Kind::WrongAnswer, detail });
            }
        }
        let rows = self.insist(ballast::SUMMARY).await?;
        let detail = format!("the ballast is {rows:?}");
        self.ballast
            .allows_all(&rows)
            .then_some(())
            .ok_or(Violation { kind: Kind::WrongAnswer, detail })
    }

    fn has_failed(&self) -> bool {
        !self.run.report.borrow().violations.is_empty()
    }

    fn check(&self, history: &History) {
        if let Err(violation) = search::check(history) {
            self.run.report.borrow_mut().add(violation);
        }
    }

    /// Sends a statement, as `strict`, until it succeeds.
    async fn insist(&self, text: &str) -> Result<Vec<Vec<i64>>, Violation> {
        let (started, mut last) = (Instant::now(), None);
        while started.elapsed() < self.config.patience {
            if let Some(connection) = self.run.connect(None, self.config.patience / 4).await
                && connection.command("SET weir.consistency = 'strict'").await.is_ok()
            {
                match connection.command(text).await {
                    Ok(Reply::Rows(rows)) => return Ok(rows),
                    other => last = Some(other),
                }
            }
            sleep(RETRY_PAUSE).await;
        }
        Err(Violation { kind: Kind::NoConvergence, detail: format!("{last:?} for {text}") })
    }

    /// Demands that the worker have answered one small read of each kind by the `deadline`.
    async fn probe(&self, client: &mut Client<'_, C>, round: i64, deadline: Instant) {
        let queries = [
            Query::all(Shape::Accounts, Source::Keyed),
            Query::all(Shape::Accounts, Source::Whole),
            // By primary key, so that no shard is scanned. No account has this id.
            Query { shape: Shape::Accounts, source: Source::OneOff, part: Part::Ids(vec![-1]) },
        ];
        let statements = queries.map(Statement::Select);
        let answered = async {
            while !self.has_failed() && !client.pipeline(round, statements.to_vec()).await {
                sleep(RETRY_PAUSE).await;
            }
        };
        if timeout_at(deadline, answered).await.is_err() {
            let detail = format!("a worker does not answer a probe for round {round}");
            self.run.violated(Kind::NoConvergence, detail);
        }
    }

    /// Sends every query until all are answered. A try that fails after the `deadline` is the last.
    async fn survey(&self, client: &mut Client<'_, C>, round: i64, deadline: Instant) {
        while !self.has_failed() && !client.pipeline(round, self.every_query()).await {
            if Instant::now() > deadline {
                let detail = format!("a worker does not answer for round {round}");
                return self.run.violated(Kind::NoConvergence, detail);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn play_rounds(&self, index: usize, stop: &impl Fn() -> bool) {
        let (group, mut rng) = (&self.groups[index], self.run.fork_rng());
        let client = |_| Client::new(&self.run, None, self.config.timeout);
        let mut clients = (0..WRITERS + READERS).map(client).collect_vec();
        loop {
            let start = self.next_round.get().max(Instant::now());
            self.next_round.set(start + self.config.round_interval);
            sleep_until(start).await;
            if stop() {
                return;
            }
            group.played.update(|played| played + 1);
            let round = (group.played.get() * self.groups.len() + index) as i64;
            let script = || Script { round, group: index, rng: self.run.fork_rng() };
            let (writers, readers) = clients.split_at_mut(WRITERS);
            let over = Cell::new(false);
            let writing = async {
                join_all(writers.iter_mut().map(|client| self.write(client, script()))).await;
                over.set(true);
            };
            let reading = readers.iter_mut().map(|client| self.read(client, script(), &over));
            join(writing, join_all(reading)).await;

            let events = clients.iter_mut().flat_map(|client| client.events.drain(..)).collect();
            let history = History { round, events };
            self.check(&history);
            self.run.count(|counts| &mut counts.rounds);
            group.kept.borrow_mut().push(history);
            if group.kept.borrow().len() > self.config.kept_rounds {
                let chosen = rng.random_range(0..self.config.kept_rounds.max(1));
                let history = group.kept.borrow_mut().remove(chosen);
                self.retire(&mut clients[0], history).await;
            }
        }
    }

    /// Reads an old round once more, deletes it, and reads that too.
    async fn retire(&self, client: &mut Client<'_, C>, mut history: History) {
        let purge = sql::TABLES.map(Statement::Purge).to_vec();
        client.pipeline(history.round, self.every_query()).await;
        let purged = client.pipeline(history.round, purge).await;
        client.pipeline(history.round, self.every_query()).await;
        history.events.append(&mut client.events);
        self.check(&history);
        if !purged || history.is_in_doubt() {
            self.in_doubt.borrow_mut().insert(history.round);
        }
    }

    async fn write(&self, client: &mut Client<'_, C>, mut script: Script) {
        let round = script.round;
        client.pipeline(round, vec![Statement::Open]).await;
        for _ in 0..TURNS_PER_WRITER {
            // Without any pause, now and then, so that writers race even when commits are quick.
            if script.rng.random() {
                sleep(self.config.pause.mul_f64(4.0 * script.rng.random::<f64>())).await;
            }
            if client.is_in_doubt() {
                return;
            }
            let mut statements = match script.rng.random_range(0..10) {
                0..=2 => {
                    client.transact(round, script.transaction()).await;
                    continue;
                }
                3 | 4 => vec![script.write()],
                5 => vec![script.write(), script.write()],
                6 => vec![self.select(&mut script), script.write(), self.select(&mut script)],
                _ => vec![script.write(), self.select(&mut script)],
            };
            statements.extend(self.further_select(&mut script));
            client.pipeline(round, statements).await;
        }
    }

    async fn read(&self, client: &mut Client<'_, C>, mut script: Script, over: &Cell<bool>) {
        for _ in (0..TURNS_PER_READER).take_while(|_| !over.get()) {
            sleep(self.config.pause.mul_f64(script.rng.random())).await;
            let depth = match script.rng.random_range(0..10) {
                0 => {
                    client.transact(script.round, script.read_only(&self.drawn)).await;
                    continue;
                }
                1 | 2 => 4,
                _ => 1,
            };
            let mut statements = (0..depth).map(|_| self.select(&mut script)).collect_vec();
            statements.extend(self.further_select(&mut script));
            client.pipeline(script.round, statements).await;
        }
    }

    fn select(&self, script: &mut Script) -> Statement {
        let migrated = self.run.views.borrow().query(&mut script.rng);
        let migrated = migrated.filter(|_| script.rng.random_ratio(1, 6));
        Statement::Select(migrated.unwrap_or_else(|| script.query()))
    }

    /// Every other turn ends in one of these, so the drawn shapes take no reads from the others.
    fn further_select(&self, script: &mut Script) -> Option<Statement> {
        script.rng.random::<bool>().then(|| Statement::Select(script.further_query(&self.drawn)))
    }

    fn every_query(&self) -> Vec<Statement> {
        let sources = [Source::Keyed, Source::Whole, Source::OneOff];
        let queries = Shape::ALL.iter().chain(&self.drawn).copied().cartesian_product(sources);
        queries.map(|(shape, source)| Statement::Select(Query::all(shape, source))).collect()
    }
}

#[cfg(test)]
mod tests;
