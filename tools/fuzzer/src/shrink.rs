//! Cuts a script that ends in a difference down to the steps that the difference needs.

use anyhow::Result;
use itertools::Itertools;

use crate::pair::{Pair, Step, Verdict};
use crate::view::View;

/// Each try starts from empty databases, so their number is bounded.
const MAX_TRIES: usize = 60;

/// A shorter script that still ends in a difference, as text, and the two replies.
pub fn shrink(
    pair: &mut Pair,
    mut script: Vec<Step>,
    views: &[View],
    replies: String,
) -> Result<String> {
    let last = script.pop().expect("a step differed");
    let mut needed = Vec::from_iter(last.view.clone());
    for view in views.iter().rev() {
        if needed.contains(&view.relation.name) {
            needed.extend(view.uses.iter().cloned());
        }
    }
    let mut shrinker = Shrinker { pair, script, last, replies, tries: 0 };
    let is_needed = |step: &Step| step.view.as_ref().is_none_or(|view| needed.contains(view));
    let alone = shrinker.script.iter().filter(|step| is_needed(step)).cloned();
    let alone = alone.dedup_by(|a, b| a.sql == b.sql && a.sql.starts_with("SAVEPOINT")).collect();
    if !shrinker.attempt(alone)? {
        // It takes the other views, or a race. Its seed is then the best reproduction.
        return Ok(format!("-- It did not recur alone.\n{}", shrinker.report(is_needed)));
    }
    let mut length = shrinker.script.len();
    while length > 1 {
        length = length.div_ceil(2);
        for start in (0..shrinker.script.len()).step_by(length).rev() {
            let steps = shrinker.script.iter().enumerate();
            let kept = steps.filter(|(index, step)| {
                !(start..start + length).contains(index) || step.sql.starts_with("CREATE")
            });
            shrinker.attempt(kept.map(|(_, step)| step.clone()).collect())?;
        }
    }
    Ok(shrinker.report(|_| true))
}

struct Shrinker<'a> {
    pair: &'a mut Pair,
    script: Vec<Step>,
    last: Step,
    replies: String,
    tries: usize,
}

impl Shrinker<'_> {
    /// Adopts `shorter` if the last step still differs after it.
    fn attempt(&mut self, shorter: Vec<Step>) -> Result<bool> {
        let count = |word| shorter.iter().filter(|step| step.sql == word).count();
        let is_left_open = count("BEGIN") > count("COMMIT") + count("ROLLBACK");
        let was_shrunk = self.tries > 0;
        if self.tries == MAX_TRIES
            || was_shrunk && (is_left_open || shorter.len() == self.script.len())
        {
            return Ok(false);
        }
        self.tries += 1;
        self.pair.reset()?;
        for step in &shorter {
            self.pair.run(step)?;
        }
        let Verdict::Different(replies) = self.pair.run(&self.last)? else { return Ok(false) };
        (self.script, self.replies) = (shorter, replies);
        Ok(true)
    }

    fn report(&self, is_shown: impl Fn(&Step) -> bool) -> String {
        let steps = self.script.iter().filter(|step| is_shown(step)).chain([&self.last]);
        format!("{};\n{}", steps.map(|step| &step.sql).dedup().join(";\n"), self.replies)
    }
}
