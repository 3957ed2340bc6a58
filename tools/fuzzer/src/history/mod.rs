//! A test of histories: several connections read, write and change the schema at once, and
//! PostgreSQL must be able to give the same replies by running their transactions one at a time.
//!
//! A seed draws the steps (`generate`), which are played on a real cluster (`player`). After each
//! step that could change anything, an `audit` reads the catalog, every table, every index and every
//! view. The recorded replies are grouped into transactions (`record`), and `search` looks for an
//! order in which PostgreSQL (`oracle`) repeats them all. PostgreSQL enforces the constraints and
//! computes each view from its query, so equal replies mean that Weir's hold and are right too.
//!
//! A statement is sent in any [manner](script::Manner): as text, with parameters, prepared long before, in a
//! pipeline or through a portal. PostgreSQL is always given the text, so the manner must not show in the reply.
//!
//! A transaction that changes something takes its place in the order while its `COMMIT` runs. Any
//! other may take one at any moment of its life. At [`Level::ReadCommitted`] each statement takes a place of its
//! own while it runs, at which PostgreSQL must give its reply without a wait. That judges the locks as well, with
//! `NOWAIT` and `SKIP LOCKED`. These are allowed (`refusals`), and the [`Tally`] counts each error:
//!
//! - `0A000` for a few things that Weir lacks, or `2BP01` for a change beneath a view that PostgreSQL could not make.
//! - `0A000` for a statement that was prepared earlier, if its columns may have changed since.
//! - `57P03` for a wait that ran out, or `40003`, if the machine did not keep up with the cluster.
//! - `40001` in a serializable block, if another transaction wrote rows near its own, or both changed the schema.
//!   That one must have committed. A migration alone fails no block that has no DDL.
//! - `57014`, if something was cancelled or dropped while the statement ran.
//! - `40P01`, if another statement was waiting too. A writer gets it only for rows, and never for a migration.
//! - As in PostgreSQL, no lock keeps a privilege, or a name that a statement missed, as it was until the commit.
//!   So those are compared at a place of their own.
//! - A new constraint may fail at `COMMIT`, and not at its statement. A staged `COPY` may fail a
//!   deferred key at its statement, and at `COMMIT` it may fail on rows written meanwhile.
//! - If a statement can fail for several rows or constraints, any error of classes 21 to 23 will do.
//!   So will either error of a few statements with two faults: see `oracle::same_error`.
//!
//! A history is *undecided*, and judged only up to that point, if PostgreSQL cannot run one of its
//! statements, as when it will not alter a table whose rows await a deferred check. So is one with a statement
//! that read its rows before it waited for a lock, if PostgreSQL cannot be made to do the same. Its reply is still
//! judged: PostgreSQL must give it at a place where it would wait, once the holders of the locks are rolled back.
//!
//! The same seed gives the same steps as long as it gets the same replies, which races can change.
//! So a failure is reported as a script, made as short as possible, that can be played again.

mod audit;
mod catalog;
pub(crate) mod connection;
mod generate;
mod oracle;
mod player;
mod record;
mod refusals;
pub(crate) mod reply;
mod script;
mod search;
mod session;
mod shrink;
mod tally;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Result;
use weir_harness::{Cluster, LoadWatch, Node};

use self::oracle::Oracle;
use self::player::Player;
pub use self::script::Script;
pub use self::tally::{Failure, Tally};

/// The level of isolation of a history's explicit transactions.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Level {
    /// With every kind of migration, in transactions too.
    Serializable,
    /// With more locks, and with migrations only as autocommit statements.
    ReadCommitted,
}

/// A Weir cluster to play histories on, and a PostgreSQL to judge them.
pub struct Tester {
    weir: PathBuf,
    view_memory: String,
    /// Failures whose kind contains one of these are left out, so that a known bug hides no others.
    pub ignored: Vec<String>,
    /// One in so many of the steps that could change something is followed by an audit. At first it is 1.
    pub audit_odds: usize,
    /// The kinds of statement and the features that histories leave out, by the generator's names for them.
    pub without: Vec<String>,
    /// `None` after a history that may have left it unusable.
    cluster: Option<(Cluster, LoadWatch)>,
    oracle: Oracle,
}

impl Tester {
    /// Its clusters have one voter and three workers of the binary `weir`.
    pub fn start(weir: &Path, view_memory: &str) -> Result<Tester> {
        let (weir, view_memory) = (weir.to_owned(), view_memory.to_owned());
        Ok(Tester {
            weir,
            view_memory,
            ignored: Vec::new(),
            audit_odds: 1,
            without: Vec::new(),
            cluster: None,
            oracle: Oracle::start()?,
        })
    }

    /// Plays and judges the history of `seed`. An error means that the test itself could not run.
    pub fn play(&mut self, seed: u64, level: Level) -> Result<Tally> {
        let (audit_odds, without) = (self.audit_odds, self.without.clone());
        let mut tally =
            self.judge(|player| generate::history(player, seed, level, audit_odds, &without))?;
        tally.failures.iter_mut().for_each(|failure| failure.seed = Some(seed));
        Ok(tally)
    }

    /// Plays and judges a script, such as that of a [`Failure`].
    pub fn replay(&mut self, script: &Script) -> Result<Tally> {
        self.judge(|player| script.steps.iter().try_for_each(|step| player.play(step.clone())))
    }

    fn judge(&mut self, steps: impl FnOnce(&mut Player) -> Result<()>) -> Result<Tally> {
        let (mut cluster, load) = match self.cluster.take() {
            Some(cluster) => cluster,
            None => {
                let cluster = crate::pair::start_cluster(&self.weir, &self.view_memory)?;
                let nodes = cluster.voters.iter().chain(&cluster.workers);
                let load = LoadWatch::start(nodes.filter_map(Node::pid));
                (cluster, load)
            }
        };
        let mut player = Player::connect(&cluster)?;
        let played = steps(&mut player).and_then(|()| player.finish());
        let (script, record, mut tally) = player.into_results();
        let outcome = cluster.check_alive().and(played);
        // A node outlives a panic of its planner, so only its log tells of that.
        let nodes = cluster.voters.iter().chain(&cluster.workers);
        let panics: String = nodes.filter_map(|node| panic_in(&node.log())).collect();
        if !panics.is_empty() {
            tally.failures.push(Failure::new("a node panicked", panics));
        } else if let Err(error) = outcome {
            tally.failures.push(Failure::new("no reply", format!("{error:#}")));
        } else {
            let transactions = record.transactions();
            let was_starved = |time: &Range<Instant>| !load.vouches_for(time);
            record.check_refusals(&transactions, was_starved, &mut tally);
            self.cluster = Some((cluster, load));
            search::explain(&mut self.oracle, &transactions, &self.ignored, &mut tally)?;
        }
        tally.failures.retain(|failure| !tally::is_ignored(&self.ignored, &failure.kind));
        tally.failures.iter_mut().for_each(|failure| failure.script = script.clone());
        Ok(tally)
    }
}

/// The first lines of the first panic in a node's log.
fn panic_in(log: &str) -> Option<String> {
    let from_panic = log.lines().skip_while(|line| !line.contains("panicked"));
    Some(from_panic.take(3).map(|line| format!("{line}\n")).collect())
        .filter(|s: &String| !s.is_empty())
}
