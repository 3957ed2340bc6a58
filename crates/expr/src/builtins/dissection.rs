//! Divides the match of a greedy pattern among its groups, by POSIX's rule as PostgreSQL applies it.
//!
//! The library gives a group the first of its alternatives that leads to a match, so `(Mr|Mrs)(.*)` takes `Mr`
//! from `Mrs`. By this rule each part, from left to right, takes the most that leaves a match for the rest. What
//! stands between two groups that capture counts as one part. The places where a part can end are found by a walk
//! forward, and those where the rest can begin by a walk backward, so each division takes linear time.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::rc::Rc;

use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson;
use regex_automata::{Anchored, Input, MatchKind};
use weir_types::{HashMap, HashSet, Result, fuel};

use super::ctype::Ctype;
use super::matcher::{COMPILE_FUEL, MAX_COMPILED_BYTES, step, too_complex};
use super::regexp::{Branch, Counts, Group, Translation, quantifier};
use super::word_edges::{Threads, looks_for_edges};

/// How many states the parts that a pattern remembers may have in all.
const REMEMBERED_STATES: usize = 1 << 12;
/// The fuel for starting a walk, and for noting where it led.
const WALK_FUEL: u64 = 256;
/// The fuel for noting one length, and for looking through it.
const LENGTH_FUEL: u64 = 8;

/// A stretch of the pattern, as it is compiled for walks in one direction.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Part {
    text: Range<usize>,
    counts: Counts,
    is_backward: bool,
}

impl Part {
    fn of(text: Range<usize>) -> Part {
        Part { text, counts: (1, Some(1)), is_backward: false }
    }
}

pub(super) struct Dissector {
    pattern: String,
    branches: Vec<Branch>,
    ctype: Ctype,
    /// The parts that have been compiled, and what that cost. Most patterns are only ever tested for a match.
    parts: RefCell<HashMap<Part, (Rc<DFA>, u64)>>,
}

/// The parts that the matches in one text have paid for, with their tables.
#[derive(Default)]
pub(super) struct PartCaches(HashMap<Part, (Rc<DFA>, Cache)>);

impl Dissector {
    pub fn new(Translation { pattern, branches, ctype, .. }: Translation) -> Dissector {
        Dissector { pattern, branches, ctype, parts: RefCell::default() }
    }

    /// Sets each of `groups` that has a share in the match, which is the `span` of `text`.
    pub fn dissect(
        &self,
        caches: &mut PartCaches,
        (text, span): (&str, Range<usize>),
        groups: &mut [Option<Range<usize>>],
    ) -> Result<()> {
        Dissection { of: self, caches, text, groups }.alternatives(&self.branches, span)
    }

    fn compile(&self, part: &Part) -> Result<Rc<DFA>> {
        if let Some((dfa, cost)) = self.parts.borrow().get(part) {
            return fuel::spend_unless_cached(*cost, true).map(|()| dfa.clone());
        }
        let pattern =
            format!("(?:{}){}", &self.pattern[part.text.clone()], quantifier(part.counts));
        fuel::spend(COMPILE_FUEL * pattern.len() as u64)?;
        let nfa = thompson::Config::new().nfa_size_limit(Some(2 * MAX_COMPILED_BYTES));
        let dfa = DFA::builder()
            .thompson(nfa.reverse(part.is_backward))
            .configure(super::matcher::dfa_config().match_kind(MatchKind::All))
            .build(&pattern);
        let dfa = Rc::new(dfa.inspect_err(|_| fuel::count(fuel::PAGE)).map_err(|_| too_complex())?);
        let states = |dfa: &DFA| dfa.get_nfa().states().len();
        fuel::spend(COMPILE_FUEL * states(&dfa) as u64)?;
        let mut parts = self.parts.borrow_mut();
        let remembered: usize = parts.values().map(|(dfa, _)| states(dfa)).sum();
        if remembered + states(&dfa) <= REMEMBERED_STATES {
            let cost = COMPILE_FUEL * (pattern.len() + states(&dfa)) as u64;
            parts.insert(part.clone(), (dfa.clone(), cost));
        }
        Ok(dfa)
    }
}

/// One match, while it is divided. Each method is given a span that its piece of the pattern is known to match.
struct Dissection<'a> {
    of: &'a Dissector,
    caches: &'a mut PartCaches,
    text: &'a str,
    groups: &'a mut [Option<Range<usize>>],
}

impl Dissection<'_> {
    /// The first branch that matches all of the span takes it.
    fn alternatives(&mut self, branches: &[Branch], span: Range<usize>) -> Result<()> {
        let Some(last) = branches.iter().rposition(|it| !it.groups.is_empty()) else {
            return Ok(());
        };
        for (nth, branch) in branches[..=last].iter().enumerate() {
            if nth + 1 == branches.len()
                || self.lengths(Part::of(branch.text.clone()), &span)?.get(span.len())
                    == Some(&true)
            {
                return self.branch(branch, span);
            }
        }
        Ok(())
    }

    fn branch(&mut self, branch: &Branch, mut span: Range<usize>) -> Result<()> {
        let (mut from, to) = (branch.text.start, branch.text.end);
        for group in &branch.groups {
            span.start =
                self.divide(Part::of(from..group.text.start), group.text.start..to, &span)?;
            let end = self.divide(Part::of(group.text.start..group.end), group.end..to, &span)?;
            self.group(group, span.start..end)?;
            (from, span.start) = (group.end, end);
        }
        Ok(())
    }

    /// A group that is repeated captures only its last round.
    fn group(&mut self, group: &Group, span: Range<usize>) -> Result<()> {
        let start = match group.counts {
            (1, Some(1)) => Some(span.start),
            (0, Some(0)) => None,
            (0, most) => self.last_round(group, most, &span)?,
            // If there must be a round, then all those before the last are one part.
            (least, most) => {
                let counts = (least - 1, most.map(|most| most - 1));
                let earlier = Part { counts, ..Part::of(group.text.clone()) };
                Some(self.divide(earlier, group.text.clone(), &span)?)
            }
        };
        let Some(start) = start else { return Ok(()) };
        if let Some(number) = group.number {
            self.groups[number] = Some(start..span.end);
        }
        self.alternatives(&group.branches, start..span.end)
    }

    /// Where the last round of an optional `group` starts, if it has any. Each round takes the most that
    /// leaves a match for the later ones, and none is empty unless the span is.
    fn last_round(
        &mut self,
        group: &Group,
        most: Option<u32>,
        span: &Range<usize>,
    ) -> Result<Option<usize>> {
        let part = Part::of(group.text.clone());
        if span.is_empty() {
            return Ok(self.lengths(part, span)?[0].then_some(span.start));
        }
        // A place from which the end cannot be reached is tried once, or once for each count if those are limited.
        let (mut starts, mut dead_ends) = (vec![span.start], HashSet::default());
        while let Some(&start) = starts.last() {
            let lengths = self.lengths(part.clone(), &(start..span.end))?;
            if lengths.get(span.end - start) == Some(&true) {
                return Ok(Some(start));
            }
            let (rounds, count) = (starts.len() as u32, |rounds: u32| most.map(|_| rounds));
            let is_open = |length: &usize| {
                lengths[*length] && !dead_ends.contains(&(start + length, count(rounds + 1)))
            };
            match (1..lengths.len()).rfind(is_open).filter(|_| most != Some(rounds)) {
                Some(length) => starts.push(start + length),
                None => dead_ends.extend(starts.pop().map(|start| (start, count(rounds)))),
            }
        }
        unreachable!("the group has matched the span")
    }

    /// The last place in `span` at which `first` can end and the `rest` begin.
    fn divide(&mut self, first: Part, rest: Range<usize>, span: &Range<usize>) -> Result<usize> {
        if first.text.is_empty() {
            return Ok(span.start);
        } else if rest.is_empty() {
            return Ok(span.end);
        }
        let firsts = self.lengths(first, span)?;
        // As a rule it can end in only one place.
        let mut ends = (0..firsts.len()).filter(|&length| firsts[length]);
        if let (Some(only), None) = (ends.next(), ends.next()) {
            return Ok(span.start + only);
        }
        let rests = self.lengths(Part { is_backward: true, ..Part::of(rest) }, span)?;
        let fits =
            |&length: &usize| firsts[length] && rests.get(span.len() - length) == Some(&true);
        Ok(span.start + (0..firsts.len()).rfind(fits).expect("the two have matched the span"))
    }

    /// For each length from zero, whether `part` matches so much of the start of `span`, or backward of its
    /// end. The list stops where no longer match is possible.
    fn lengths(&mut self, part: Part, span: &Range<usize>) -> Result<Vec<bool>> {
        fuel::spend(WALK_FUEL)?;
        let is_backward = part.is_backward;
        let (dfa, cache) = match self.caches.0.entry(part) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let dfa = self.of.compile(place.key())?;
                let cache = dfa.create_cache();
                place.insert((dfa, cache))
            }
        };
        if looks_for_edges(dfa.get_nfa()) {
            return Threads::new(dfa.get_nfa(), self.text, self.of.ctype).lengths(span);
        }
        let input = Input::new(self.text).range(span.clone()).anchored(Anchored::Yes);
        let start = match is_backward {
            true => dfa.start_state_reverse(cache, &input),
            false => dfa.start_state_forward(cache, &input),
        };
        let (mut state, mut lengths) = (start.map_err(|_| too_complex())?, Vec::new());
        // A match shows one byte late. That byte may lie beyond the span, and is what an anchor looks at.
        for length in 0..=span.len() {
            let at = match is_backward {
                true => (span.end - length).checked_sub(1),
                false => Some(span.start + length),
            };
            let next = match at.and_then(|at| self.text.as_bytes().get(at)) {
                Some(&byte) => step(dfa, cache, state, byte)?,
                None => dfa.next_eoi_state(cache, state).ok(),
            };
            state = next.ok_or_else(too_complex)?;
            fuel::count(LENGTH_FUEL);
            lengths.push(state.is_match());
            if state.is_dead() {
                break;
            }
        }
        Ok(lengths)
    }
}
