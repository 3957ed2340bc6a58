//! Cuts the script of a failure down to the steps that it needs, by delta debugging.

use std::time::{Duration, Instant};

use anyhow::Result;
use itertools::Itertools;

use super::script::{Kind, SESSIONS, SET_READ_COMMITTED, Script, Step};
use super::{Failure, Tester};

struct Shrinker<'a> {
    tester: &'a mut Tester,
    failure: Failure,
    deadline: Instant,
}

impl Tester {
    /// The shortest script with the same kind of failure that can be found within `time`.
    pub fn shrink(&mut self, failure: Failure, time: Duration) -> Result<Failure> {
        let mut shrinker = Shrinker { tester: self, failure, deadline: Instant::now() + time };
        // Audits take most of the time, and one at the end is made anyway.
        shrinker.try_without(|_, step| matches!(step, Step::Audit { .. }))?;
        shrinker.cut_end()?;
        shrinker.try_without(|_, step| matches!(step, Step::Audit { .. }))?;
        shrinker.try_without(|_, step| !matches!(step, Step::Send { .. } | Step::Audit { .. }))?;
        for text in ["SELECT * FROM", " VIEW ", " t0", " t1", " t2", " t3", "weir.copy"] {
            shrinker.try_without(|_, step| step.to_string().contains(text))?;
        }
        loop {
            let before = shrinker.failure.script.steps.len();
            shrinker.cut_groups(transactions)?;
            shrinker.cut_groups(|steps| (0..steps.len()).map(|at| vec![at]).collect())?;
            if shrinker.failure.script.steps.len() == before {
                return Ok(shrinker.failure);
            }
        }
    }
}

impl Shrinker<'_> {
    /// Finds, by bisection, how many of the first steps it takes.
    fn cut_end(&mut self) -> Result<()> {
        let (mut too_few, mut enough) = (0, self.failure.script.steps.len());
        while enough > too_few + 2 {
            let middle = (too_few + enough) / 2;
            *(if self.try_without(|at, _| at >= middle)? { &mut enough } else { &mut too_few }) =
                middle;
        }
        Ok(())
    }

    /// Tries to do without each group of steps, from the last. After a success it tries twice as many.
    fn cut_groups(&mut self, groups: fn(&[Step]) -> Vec<Vec<usize>>) -> Result<()> {
        let (mut end, mut count) = (usize::MAX, 1);
        while end > 0 {
            let groups = groups(&self.failure.script.steps);
            end = end.min(groups.len());
            let start = end.saturating_sub(count);
            let cut = groups[start..end].concat();
            (end, count) = match self.try_without(|at, _| cut.contains(&at))? {
                true => (start, count * 2),
                false if count > 1 => (end, 1),
                false => (start, 1),
            };
        }
        Ok(())
    }

    /// Takes some steps out of the failure, if it recurs without them and there is time to see.
    fn try_without(&mut self, is_cut: impl Fn(usize, &Step) -> bool) -> Result<bool> {
        let all = &self.failure.script.steps;
        // The judge knows the locks only of transactions at `READ COMMITTED`, so none may lose that level.
        let is_needed =
            |step: &Step| matches!(step, Step::Send { sql, .. } if sql == SET_READ_COMMITTED);
        let kept =
            all.iter().enumerate().filter(|(at, step)| is_needed(step) || !is_cut(*at, step));
        let steps = kept.map(|(_, step)| step.clone()).collect_vec();
        if steps.len() == all.len() || Instant::now() >= self.deadline {
            return Ok(false);
        }
        let failures = self.tester.replay(&Script { steps })?.failures;
        let Some(again) = failures.into_iter().find(|again| again.kind == self.failure.kind) else {
            return Ok(false);
        };
        self.failure = Failure { seed: self.failure.seed, ..again };
        Ok(true)
    }
}

/// The indexes of the steps of each block, and of every other step alone.
fn transactions(steps: &[Step]) -> Vec<Vec<usize>> {
    let (mut groups, mut open) = (Vec::<Vec<usize>>::new(), [None; SESSIONS.len()]);
    for (at, step) in steps.iter().enumerate() {
        let Step::Send { session, sql, .. } = step else {
            groups.push(vec![at]);
            continue;
        };
        let group = open[*session].unwrap_or(groups.len());
        groups.resize(groups.len().max(group + 1), Vec::new());
        groups[group].push(at);
        match Kind::of(sql) {
            Kind::Begin => open[*session] = Some(group),
            Kind::Commit | Kind::Rollback => open[*session] = None,
            _ => {}
        }
    }
    groups
}
