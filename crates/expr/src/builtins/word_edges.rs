//! Runs a pattern that looks for the edges of words, over text that goes beyond ASCII.
//!
//! The library cannot: its DFAs give up there, and its other engines count combining marks and joiners as parts of
//! words, which PostgreSQL does not. So the states of the pattern's NFA are followed here, all at once and in order
//! of preference (Pike's method). That takes at most the number of states for each byte.

use std::ops::Range;
use std::rc::Rc;

use regex_automata::nfa::thompson::{NFA, State};
use regex_automata::util::look::Look;
use regex_automata::util::primitives::StateID;
use weir_types::{Result, fuel};

use super::ctype::Ctype;

/// The fuel for reaching one state.
const STATE_FUEL: u64 = 8;

/// Where each group starts and ends. The first pair is the whole match.
pub(super) type Bounds = Rc<[Option<usize>]>;

/// Whether `nfa` needs to be run here.
pub(super) fn looks_for_edges(nfa: &NFA) -> bool {
    nfa.look_set_any().contains_word_unicode()
}

/// The ways in which a pattern may yet match, at one place of a text.
pub(super) struct Threads<'a> {
    nfa: &'a NFA,
    text: &'a str,
    ctype: Ctype,
    /// The states that wait for a byte or have matched, the preferred first.
    live: Vec<(StateID, Bounds)>,
    /// The place at which each state was last reached.
    reached: Vec<Option<usize>>,
    pending: Vec<(StateID, Bounds)>,
}

impl<'a> Threads<'a> {
    pub fn new(nfa: &'a NFA, text: &'a str, ctype: Ctype) -> Self {
        fuel::count(nfa.states().len() as u64);
        let reached = vec![None; nfa.states().len()];
        Threads { nfa, text, ctype, live: Vec::new(), reached, pending: Vec::new() }
    }

    /// The preferred match of those that start first, at or after `from`.
    pub fn first(mut self, from: usize) -> Result<Option<Bounds>> {
        let unset: Bounds = vec![None; self.nfa.group_info().slot_len()].into();
        let mut found = None;
        for at in from..=self.text.len() {
            if found.is_none() && self.text.is_char_boundary(at) {
                self.reach(self.nfa.start_anchored(), unset.clone(), at)?;
            }
            if let Some(nth) = self.matched() {
                found = self.live.drain(nth..).next().map(|(_, bounds)| bounds);
            }
            match self.text.as_bytes().get(at) {
                Some(&byte) if found.is_none() || !self.live.is_empty() => {
                    self.step(byte, at + 1)?
                }
                _ => break,
            }
        }
        Ok(found)
    }

    /// For each length from zero, whether the pattern matches so much of the start of `span`, or of its end if it
    /// was compiled in reverse. The list stops where no longer match is possible.
    pub fn lengths(mut self, span: &Range<usize>) -> Result<Vec<bool>> {
        let (bytes, is_backward) = (self.text.as_bytes(), self.nfa.is_reverse());
        let start = if is_backward { span.end } else { span.start };
        self.reach(self.nfa.start_anchored(), Rc::default(), start)?;
        let mut lengths = vec![self.matched().is_some()];
        while lengths.len() <= span.len() && !self.live.is_empty() {
            match is_backward {
                true => self.step(bytes[start - lengths.len()], start - lengths.len())?,
                false => self.step(bytes[start + lengths.len() - 1], start + lengths.len())?,
            }
            lengths.push(self.matched().is_some());
        }
        Ok(lengths)
    }

    fn matched(&self) -> Option<usize> {
        self.live.iter().position(|(id, _)| matches!(self.nfa.state(*id), State::Match { .. }))
    }

    /// Takes a byte, which leads to the place `to`.
    fn step(&mut self, byte: u8, to: usize) -> Result<()> {
        for (id, bounds) in std::mem::take(&mut self.live) {
            let next = match self.nfa.state(id) {
                State::ByteRange { trans } => trans.matches_byte(byte).then_some(trans.next),
                State::Sparse(transitions) => transitions.matches_byte(byte),
                State::Dense(transitions) => transitions.matches_byte(byte),
                _ => None,
            };
            next.map_or(Ok(()), |next| self.reach(next, bounds, to))?;
        }
        Ok(())
    }

    /// Adds the states that follow from `id` without a byte, unless a preferred thread has them.
    fn reach(&mut self, id: StateID, bounds: Bounds, at: usize) -> Result<()> {
        self.pending.push((id, bounds));
        while let Some((id, mut bounds)) = self.pending.pop() {
            fuel::spend(STATE_FUEL)?;
            if self.reached[id.as_usize()].replace(at) == Some(at) {
                continue;
            }
            match self.nfa.state(id) {
                State::Look { look, next } if self.holds(*look, at) => {
                    self.pending.push((*next, bounds));
                }
                State::Look { .. } | State::Fail => {}
                State::Union { alternates } => {
                    self.pending.extend(alternates.iter().rev().map(|id| (*id, bounds.clone())));
                }
                State::BinaryUnion { alt1, alt2 } => {
                    self.pending.extend([(*alt2, bounds.clone()), (*alt1, bounds)]);
                }
                State::Capture { next, slot, .. } => {
                    if slot.as_usize() < bounds.len() {
                        fuel::count(4 * STATE_FUEL + bounds.len() as u64);
                        Rc::make_mut(&mut bounds)[slot.as_usize()] = Some(at);
                    }
                    self.pending.push((*next, bounds));
                }
                _ => self.live.push((id, bounds)),
            }
        }
        Ok(())
    }

    fn holds(&self, look: Look, at: usize) -> bool {
        let look = if self.nfa.is_reverse() { look.reversed() } else { look };
        let is_word = |c: Option<char>| c.is_some_and(|c| self.ctype.is_word(c));
        let (before, after) = self.text.split_at(at);
        let (before, after) = (is_word(before.chars().next_back()), is_word(after.chars().next()));
        match look {
            Look::WordUnicode => before != after,
            Look::WordUnicodeNegate => before == after,
            Look::WordStartUnicode => !before && after,
            Look::WordEndUnicode => before && !after,
            _ => self.nfa.look_matcher().matches(look, self.text.as_bytes(), at),
        }
    }
}
