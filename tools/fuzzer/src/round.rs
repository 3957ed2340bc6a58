//! One round: what a seed makes, in the order in which it is run.

use anyhow::Result;

use crate::dice::Dice;
use crate::pair::{Pair, Row, Step, Verdict};
use crate::schema::Schema;
use crate::shrink::shrink;
use crate::tally::Tally;
use crate::view::View;

/// How many views one seed makes. They are created in one transaction, and share materializations.
pub const VIEWS_PER_ROUND: usize = 40;
/// How many views are dropped or given a sibling in the middle of a round.
const CHANGES: usize = 4;
const READS_PER_KEY: usize = 3;
const BURSTS: usize = 3;
const WRITES_PER_BURST: usize = 6;

/// Plays the round of `seed` on empty databases, up to its first difference. The later half of each hundred has functions,
/// and the last quarter further types and constraints.
pub fn play(pair: &mut Pair, seed: u64) -> Result<Tally> {
    pair.reset()?;
    let (mut dice, tally) = (Dice::new(seed), Tally::default());
    dice.calls_functions = seed % 100 >= 50;
    dice.is_extended = seed % 100 >= 75;
    let mut round = Round { pair, dice: &dice, tally, script: Vec::new(), views: Vec::new() };
    let Err(error) = round.play() else { return Ok(round.tally) };
    let Difference(replies) = error.downcast()?;
    let report = shrink(round.pair, round.script, &round.views, replies)?;
    round.tally.differences.push(format!("-- Seed {seed} differs:\n{report}"));
    Ok(round.tally)
}

/// Statements that make and fill random tables, and then `count` views whose rows cannot fail. Any may be refused.
pub fn schema_with_views(dice: &Dice, count: usize) -> Vec<String> {
    let schema = Schema::new(dice);
    let (mut script, mut relations) =
        ([schema.create(dice), schema.fill(dice)].concat(), schema.tables.clone());
    while relations.len() < schema.tables.len() + count {
        let view = View::new(dice, format!("v{}", relations.len()), &schema, &relations);
        if !view.can_fail {
            script.push(view.create().sql);
            relations.push(view.relation);
        }
    }
    script
}

#[derive(Debug)]
struct Difference(String);

impl std::fmt::Display for Difference {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

struct Round<'a> {
    pair: &'a mut Pair,
    dice: &'a Dice,
    tally: Tally,
    /// Every step so far.
    script: Vec<Step>,
    views: Vec<View>,
}

impl Round<'_> {
    fn play(&mut self) -> Result<()> {
        let (dice, schema) = (self.dice, Schema::new(self.dice));
        self.write(schema.create(dice))?;
        self.write(schema.fill(dice))?;
        self.create_views(&schema)?;
        let mut reads = Vec::new();
        for index in 0..self.views.len() {
            reads.extend(self.choose_reads(index)?);
        }
        for burst in 0..=BURSTS {
            if burst == 2 {
                self.change_families(&mut reads)?;
            }
            for _ in 0..if burst == 0 { 0 } else { WRITES_PER_BURST } {
                self.write(schema.writes(dice))?;
            }
            // Keys that are read again soon are still held, however little memory there is.
            reads.reverse();
            for read in &reads {
                self.read(read.clone())?;
            }
        }
        for view in &self.views {
            // It may have been dropped.
            let plan = self.pair.explain(&view.read_all().sql).unwrap_or_default();
            self.tally.paired += usize::from(plan.contains("pairs of"));
        }
        Ok(())
    }

    fn create_views(&mut self, schema: &Schema) -> Result<()> {
        let mut relations = schema.tables.clone();
        self.run(Step::new("BEGIN"))?;
        for index in 0..VIEWS_PER_ROUND {
            let (dice, name) = (self.dice, format!("v{index}"));
            let view = match self.views.last().filter(|last| !last.can_fail && dice.one_in(3)) {
                Some(last) => last.sibling(dice, name),
                None => View::new(dice, name, schema, &relations),
            };
            let usable = (!view.can_fail).then(|| view.relation.clone());
            self.run(Step::new("SAVEPOINT s"))?;
            if self.create(view)? {
                relations.extend(usable);
            } else {
                self.run(Step::new("ROLLBACK TO s"))?;
            }
        }
        self.run(Step::new("COMMIT")).map(drop)
    }

    /// Drops some views and adds siblings to others, which changes what is shared under held keys.
    fn change_families(&mut self, reads: &mut Vec<Step>) -> Result<()> {
        for index in self.dice.shuffled(0..self.views.len()).into_iter().take(CHANGES) {
            let view = &self.views[index];
            let name = Some(view.relation.name.clone());
            let is_used = self.views.iter().any(|other| other.uses.contains(&view.relation.name));
            if !is_used && self.dice.one_in(2) {
                reads.retain(|read| read.view != name);
                self.run(view.drop())?;
            } else if !view.can_fail && self.create(view.sibling(self.dice, format!("w{index}")))? {
                reads.extend(self.choose_reads(self.views.len() - 1)?);
            }
        }
        Ok(())
    }

    /// Says whether both have made the view.
    fn create(&mut self, view: View) -> Result<bool> {
        let create = view.create();
        self.views.push(view);
        match self.run(create)? {
            Verdict::Rows(_) => {
                self.tally.views += 1;
                return Ok(true);
            }
            Verdict::Refused(why) => *self.tally.refusals.entry(why).or_default() += 1,
            _ => self.tally.invalid += 1,
        }
        self.views.pop();
        Ok(false)
    }

    /// Checks a view's columns and all its rows, and picks what to read of it from then on.
    fn choose_reads(&mut self, index: usize) -> Result<Vec<Step>> {
        let all = self.views[index].read_all();
        self.run(Step { describes: true, ..all.clone() })?;
        let rows = self.read(all.clone())?;
        let (dice, view) = (self.dice, &self.views[index]);
        let plan = self.pair.explain(&all.sql)?;
        self.tally.stored += usize::from(plan.contains("Kept by key"));
        if view.keys.is_empty() {
            self.tally.whole += usize::from(view.is_materialized);
            return self.with_queries(index, vec![all, view.read(dice, &[], &rows)]);
        }
        let mut reads = Vec::new();
        for key in &view.keys {
            reads.extend((0..READS_PER_KEY).map(|_| view.read(dice, key, &rows)));
            let plan = self.pair.explain(&reads[reads.len() - 1].sql)?;
            let scans = |line: &str| line.contains("Pushdown to") && !line.contains(") at ");
            self.tally.cached += usize::from(plan.contains("cached until"));
            self.tally.partial += usize::from(!plan.lines().any(scans));
        }
        self.tally.keys += view.keys.len();
        self.with_queries(index, reads)
    }

    /// The `reads` of a view, and every other one again as a query of what the view reads.
    fn with_queries(&mut self, index: usize, mut reads: Vec<Step>) -> Result<Vec<Step>> {
        let queries = reads.iter().step_by(2).filter_map(|read| self.views[index].as_query(read));
        for query in Vec::from_iter(queries) {
            self.tally.queries += 1;
            self.tally.served += usize::from(self.pair.explain(&query.sql)?.contains("Served by"));
            reads.push(query);
        }
        Ok(reads)
    }

    fn read(&mut self, step: Step) -> Result<Vec<Row>> {
        self.tally.reads += 1;
        let mut found = Vec::new();
        match self.run(step)? {
            Verdict::Rows(rows) => found = rows,
            Verdict::FailedWithView => self.tally.failed_with_view += 1,
            _ => self.tally.failed_reads += 1,
        }
        self.tally.reads_with_rows += usize::from(!found.is_empty());
        Ok(found)
    }

    fn write(&mut self, statements: Vec<String>) -> Result<()> {
        for sql in statements {
            let verdict = self.run(Step::new(sql))?;
            self.tally.writes += 1;
            self.tally.failed_writes += usize::from(matches!(verdict, Verdict::SameError));
        }
        Ok(())
    }

    fn run(&mut self, step: Step) -> Result<Verdict> {
        match self.pair.run(self.script.push_mut(step))? {
            Verdict::Different(replies) => Err(anyhow::Error::msg(Difference(replies))),
            verdict => Ok(verdict),
        }
    }
}
