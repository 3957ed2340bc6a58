//! A test of the ways in which a transaction can be sent: statement by statement, as a pipeline with or without early
//! replies, as a whole block, and as one simple query. Weir has a shortcut for most, and none may show.
//!
//! A seed makes one *round*, at one level of isolation. Several clients run random transactions side by side (`generate`),
//! each in a random way (`send`). These read views and tables, change settings and draw from sequences. Most lock an account,
//! by its row or by an advisory lock, and add an event to it. Afterwards `judge` checks all replies against the events.
//!
//! Its rules are what PostgreSQL guarantees of such transactions, and a round can be played there to show that. Weir
//! must also give no `40001` to a client that has not waited for a reply. It may give `57P03`, which is counted.

mod generate;
mod judge;
mod send;

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use weir_harness::{Cluster, Node, Postgres};

use self::generate::Transaction;
use crate::Dice;
use crate::history::Level;
use crate::history::connection::Connection;

const CLIENTS: u64 = 5;
const TRANSACTIONS_EACH: u64 = 40;

/// Where rounds are played.
pub enum Server {
    /// One voter and three workers.
    Weir(Box<Cluster>),
    /// To test the rules themselves.
    Postgres(Box<Postgres>),
}

/// What has come of some rounds.
#[derive(Default)]
pub struct Tally {
    /// How many transactions have committed, by the way in which they were sent.
    pub committed: BTreeMap<String, usize>,
    /// How many have failed, by their codes.
    pub errors: BTreeMap<String, usize>,
    /// Each broken rule, with the first transaction of a round that shows it.
    pub failures: Vec<String>,
}

impl Tally {
    /// Adds another's counts.
    pub fn add(&mut self, other: Tally) {
        for (own, more) in
            [(&mut self.committed, other.committed), (&mut self.errors, other.errors)]
        {
            more.into_iter().for_each(|(name, count)| *own.entry(name).or_default() += count);
        }
        self.failures.extend(other.failures);
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Tally { committed, errors, failures } = self;
        write!(f, "committed {committed:?}\nerrors    {errors:?}\nfailures  {}", failures.len())
    }
}

impl Server {
    /// A cluster of the binary `weir`.
    pub fn weir(weir: &Path, view_memory: &str) -> Result<Server> {
        crate::pair::start_cluster(weir, view_memory).map(|it| Server::Weir(Box::new(it)))
    }

    fn addresses(&self) -> Vec<SocketAddr> {
        match self {
            // Two workers are enough to be apart, and a worker's clients share its cached answers.
            Server::Weir(cluster) => cluster.workers.iter().take(2).map(Node::sql).collect(),
            Server::Postgres(postgres) => vec![postgres.sql()],
        }
    }

    /// Plays and judges the round of `seed`. An error means that the test itself could not run.
    pub fn play(&self, seed: u64, level: Level) -> Result<Tally> {
        let (addresses, is_weir) = (self.addresses(), matches!(self, Server::Weir(_)));
        let mut owner = Connection::open(addresses[0], "weir")?;
        generate::schema(is_weir).iter().try_for_each(|sql| owner.must(sql).map(drop))?;
        let play = |client: u64| {
            let dice = Dice::new(seed * CLIENTS + client);
            let address = addresses[client as usize % addresses.len()];
            let mut connection = Connection::open(address, "weir")?;
            connection.must(generate::default_level(level))?;
            let numbers = client * TRANSACTIONS_EACH..(client + 1) * TRANSACTIONS_EACH;
            let send = |number| send::send(&mut connection, Transaction::new(&dice, number), &dice);
            numbers.map(send).collect::<Result<Vec<_>>>()
        };
        let records = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..CLIENTS).map(|it| scope.spawn(move || play(it))));
            let ends = threads.into_iter().map(|it| it.join().ok().context("a client panicked")?);
            ends.collect::<Result<Vec<_>>>()
        });
        let records = Vec::from_iter(records?.into_iter().flatten());
        let mut tally = judge::judge(&records, &mut owner, level, is_weir)?;
        tally.failures.iter_mut().for_each(|it| *it = format!("Seed {seed}, {level:?}: {it}"));
        owner.must("DROP SCHEMA bank CASCADE")?;
        Ok(tally)
    }
}
