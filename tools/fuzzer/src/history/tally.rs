//! What the histories tried and what came of it, so that a run which tested little cannot pass for a good one.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;

use super::Script;

/// A broken promise. Its text is a script that can be played again.
#[derive(Clone, Debug)]
pub struct Failure {
    /// A few words that failures with the same symptom share.
    pub kind: String,
    pub(super) detail: String,
    pub(super) seed: Option<u64>,
    pub(super) script: Script,
}

impl Failure {
    pub(super) fn new(kind: &str, detail: String) -> Failure {
        Failure { kind: kind.to_owned(), detail, seed: None, script: Script::default() }
    }
}

pub(super) fn is_ignored(ignored: &[String], kind: &str) -> bool {
    ignored.iter().any(|text| kind.contains(text))
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let seed = self.seed.map(|seed| format!(" in the history of seed {seed}"));
        write!(f, "-- Failure{}: {}\n{}", seed.unwrap_or_default(), self.kind, self.script)?;
        self.detail.lines().try_for_each(|line| writeln!(f, "-- {line}"))
    }
}

/// The counts of one history or of many.
#[derive(Debug, Default)]
pub struct Tally {
    /// Histories played.
    pub histories: usize,
    /// The statements of their scripts.
    pub statements: usize,
    /// Those that were sent while another was held pending.
    pub while_pending: usize,
    /// Those that were sent by the extended protocol.
    pub extended: usize,
    /// Those that were left waiting, mostly for a lock, while no migration was held.
    pub waits: usize,
    /// Transactions that committed a write or a change of the schema.
    pub commits: usize,
    /// Those that changed the schema.
    pub migrations: usize,
    /// Those at `READ COMMITTED`.
    pub read_committed: usize,
    /// Those that PostgreSQL had to run before one that was answered earlier.
    pub reordered: usize,
    /// Audits between steps.
    pub audits: usize,
    /// The statements of all audits.
    pub audit_reads: usize,
    /// Errors other than `0A000`, by their code.
    pub errors: BTreeMap<String, usize>,
    /// Errors with `0A000`, by their message.
    pub refusals: BTreeMap<String, usize>,
    /// Histories that could not be judged to their end, by the reason.
    pub undecided: BTreeMap<String, usize>,
    /// What went wrong.
    pub failures: Vec<Failure>,
}

impl Tally {
    /// Adds the counts of `other`.
    pub fn add(&mut self, other: Tally) {
        self.histories += other.histories;
        self.statements += other.statements;
        self.while_pending += other.while_pending;
        self.extended += other.extended;
        self.commits += other.commits;
        self.migrations += other.migrations;
        self.read_committed += other.read_committed;
        self.waits += other.waits;
        self.reordered += other.reordered;
        self.audits += other.audits;
        self.audit_reads += other.audit_reads;
        let ours = [&mut self.errors, &mut self.refusals, &mut self.undecided];
        for (ours, theirs) in ours.into_iter().zip([other.errors, other.refusals, other.undecided])
        {
            theirs.into_iter().for_each(|(key, count)| *ours.entry(key).or_default() += count);
        }
        self.failures.extend(other.failures);
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Tally { histories, statements, while_pending, commits, migrations, reordered, .. } =
            self;
        writeln!(f, "histories    {histories}")?;
        writeln!(
            f,
            "statements   {statements}, {while_pending} while another was pending, {} by the extended protocol, {} left waiting",
            self.extended, self.waits
        )?;
        writeln!(
            f,
            "commits      {commits}: {migrations} changed the schema, {} were at READ COMMITTED, {reordered} were out of order",
            self.read_committed
        )?;
        writeln!(f, "audits       {}, with {} statements", self.audits, self.audit_reads)?;
        let errors = self.errors.iter().map(|(code, count)| format!("{count} of {code}"));
        writeln!(f, "errors       {}", { errors }.join(", "))?;
        let mut failures = BTreeMap::new();
        self.failures
            .iter()
            .for_each(|failure| *failures.entry(failure.kind.clone()).or_default() += 1);
        for (title, counts) in
            [("refused", &self.refusals), ("undecided", &self.undecided), ("failures", &failures)]
        {
            writeln!(f, "{title:12} {}", counts.values().sum::<usize>())?;
            counts
                .iter()
                .try_for_each(|(why, count)| writeln!(f, "               {count}: {why}"))?;
        }
        Ok(())
    }
}
