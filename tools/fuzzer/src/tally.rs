//! What was tried and what came of it, so that a run which tested little cannot pass for a good one.

use std::collections::BTreeMap;
use std::fmt;

/// The counts of one round or of many.
#[derive(Debug, Default)]
pub struct Tally {
    /// Views that both created.
    pub views: usize,
    /// Views that both rejected with the same error.
    pub invalid: usize,
    /// Views that Weir alone refused, by its message.
    pub refusals: BTreeMap<String, usize>,
    /// Materialized views without a key.
    pub whole: usize,
    /// Views that read a materialization.
    pub stored: usize,
    /// Those that had learned one of a many-to-many join by the end of their round.
    pub paired: usize,
    /// Keys of views. Some views have two.
    pub keys: usize,
    /// The keys whose reads scan no whole table.
    pub partial: usize,
    /// The keys whose reads are cached.
    pub cached: usize,
    /// Reads that were also written as queries, with the view's in its place.
    pub queries: usize,
    /// Those that name only tables, and are served by what was made for a view.
    pub served: usize,
    /// Reads compared.
    pub reads: usize,
    /// Those that found a row.
    pub reads_with_rows: usize,
    /// Those that failed alike.
    pub failed_reads: usize,
    /// Those that failed in Weir as only the whole view does in PostgreSQL.
    pub failed_with_view: usize,
    /// Other statements compared.
    pub writes: usize,
    /// Those that failed alike.
    pub failed_writes: usize,
    /// A script that reproduces each difference.
    pub differences: Vec<String>,
}

impl Tally {
    /// Adds the counts of `other`.
    pub fn add(&mut self, other: Tally) {
        self.views += other.views;
        self.invalid += other.invalid;
        for (why, count) in other.refusals {
            *self.refusals.entry(why).or_default() += count;
        }
        self.whole += other.whole;
        self.stored += other.stored;
        self.paired += other.paired;
        self.keys += other.keys;
        self.partial += other.partial;
        self.cached += other.cached;
        self.queries += other.queries;
        self.served += other.served;
        self.reads += other.reads;
        self.reads_with_rows += other.reads_with_rows;
        self.failed_reads += other.failed_reads;
        self.failed_with_view += other.failed_with_view;
        self.writes += other.writes;
        self.failed_writes += other.failed_writes;
        self.differences.extend(other.differences);
    }

    /// How many views Weir alone refused.
    pub fn refused(&self) -> usize {
        self.refusals.values().sum()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let share = |part: usize, all: usize| {
            format!("{part} ({:.2}%)", 100.0 * part as f64 / all.max(1) as f64)
        };
        let Tally {
            views, invalid, whole, keys, reads, failed_reads, writes, failed_writes, ..
        } = *self;
        writeln!(
            f,
            "views        {views} compared, {whole} of them whole; {invalid} more rejected by both"
        )?;
        writeln!(f, "materialized {}, and {} with pairs", share(self.stored, views), self.paired)?;
        writeln!(f, "refused      {}", share(self.refused(), views + self.refused()))?;
        for (why, count) in &self.refusals {
            writeln!(f, "               {count}: {why}")?;
        }
        let (partial, cached) = (share(self.partial, keys), share(self.cached, keys));
        writeln!(f, "keys         {keys}: {partial} read without a scan, {cached} cached")?;
        writeln!(
            f,
            "queries      {}: {} served by a view",
            self.queries,
            share(self.served, self.queries)
        )?;
        let with_rows = share(self.reads_with_rows, reads);
        writeln!(f, "reads        {reads}: {with_rows} found rows, {failed_reads} failed alike")?;
        writeln!(f, "tolerated    {} reads failed for another key's row", self.failed_with_view)?;
        writeln!(f, "writes       {writes}: {failed_writes} failed alike")?;
        write!(f, "differences  {}", self.differences.len())
    }
}
