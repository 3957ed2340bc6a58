//! Runs regular expressions, and spends fuel for what that takes.
//!
//! The library cannot be interrupted. One search takes at worst the text's length times the
//! pattern's states, and finding every match can take that once for each. For a short text the worst
//! case is simply paid. For a long one it would refuse ordinary patterns, so the text is first walked
//! here, a byte at a time, through a lazy DFA that starts empty. That tells whether there is a match
//! and how far the library will have to read, at a cost that depends on the pattern and the text alone.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use regex::{Regex, RegexBuilder};
use regex_automata::hybrid::LazyStateID;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, NFA};
use regex_automata::{Anchored, Input, MatchKind};
use weir_types::{Error, HashMap, Result, fuel};

use super::ctype::{Alphabet, Ctype};
use super::dissection::{Dissector, PartCaches};
use super::regexp::Translation;
use super::word_edges::{Threads, looks_for_edges};

const MAX_PATTERN_BYTES: usize = 64 << 10;
pub(super) const MAX_COMPILED_BYTES: usize = 1 << 20;
/// A search keeps the bounds of every group for every state.
const MAX_STATES_TIMES_GROUPS: usize = 1 << 16;
/// What the library may keep of its own lazy DFA.
const DFA_BYTES: usize = 256 << 10;
/// How many compiled expressions a thread remembers, and how many states they may have in all.
const REMEMBERED: usize = 32;
const REMEMBERED_STATES: usize = 1 << 15;

/// The fuel for following one state over one byte, and for one step of a DFA.
const STATE_FUEL: u64 = 4;
const STEP_FUEL: u64 = 4;
/// The fuel for starting a search.
const SEARCH_FUEL: u64 = 64;
/// The fuel for compiling a byte of a pattern, or a state.
pub(super) const COMPILE_FUEL: u64 = 1 << 10;
/// A worst case of up to this much is paid without a walk.
const SHORT_FUEL: u64 = 1 << 16;

/// A pattern, its flags, and the characters that it is compiled for.
type Source = (String, String, Alphabet);

thread_local! {
    /// Compiling costs far more than matching one row. What is remembered never changes a result.
    static COMPILED: RefCell<HashMap<Source, Rc<Matcher>>> = RefCell::default();
}

/// A compiled regular expression.
pub(super) struct Matcher {
    regex: Regex,
    dfa: DFA,
    /// Present if the library would mistake the edges of words.
    nfa: Option<NFA>,
    ctype: Ctype,
    /// Present if the library's match may not be the longest.
    longest: Option<Longest>,
    mixes_preferences: bool,
    captures: usize,
    /// What compiling it cost.
    compile_fuel: u64,
}

/// The same pattern, for searches that go on past a match.
struct Longest {
    dfa: DFA,
    groups: Dissector,
}

/// What is wanted of a match. It can take much more to know its groups than where it ends.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Wanted {
    Whole,
    Groups,
}

/// A match, and what each of its groups matched.
pub(super) struct Found<'a> {
    text: &'a str,
    pub whole: Range<usize>,
    groups: Vec<Option<Range<usize>>>,
}

impl<'a> Found<'a> {
    /// The text of a group. They are numbered from one, and zero is the whole.
    pub fn group(&self, number: usize) -> Option<&'a str> {
        let range =
            number.checked_sub(1).map_or(Some(&self.whole), |at| self.groups.get(at)?.as_ref());
        Some(&self.text[range?.clone()])
    }

    pub fn group_count(&self) -> usize {
        self.groups.len()
    }
}

/// The tables of the DFAs, which the searches of one text share.
#[derive(Default)]
struct Caches {
    first: Option<Cache>,
    longest: Option<Cache>,
    parts: PartCaches,
}

/// What a walk through a DFA found.
struct Walk {
    /// Where the last match that it came to ends.
    end: Option<usize>,
    /// How many bytes a search reads before it knows its match.
    bytes: usize,
}

impl Matcher {
    /// What `compile` makes of this pattern and these flags, or made of them lately.
    pub fn cached(
        pattern: &str,
        flags: &str,
        alphabet: Alphabet,
        compile: impl FnOnce() -> Result<Matcher>,
    ) -> Result<Rc<Matcher>> {
        if pattern.len().max(flags.len()) > MAX_PATTERN_BYTES {
            return Err(too_complex());
        }
        COMPILED.with_borrow_mut(|compiled| {
            let key = (pattern.to_owned(), flags.to_owned(), alphabet);
            if let Some(matcher) = compiled.get(&key) {
                fuel::spend_unless_cached(matcher.compile_fuel, true)?;
                return Ok(matcher.clone());
            }
            let matcher = Rc::new(compile()?);
            let states: usize = compiled.values().map(|matcher| matcher.states()).sum();
            if compiled.len() == REMEMBERED || states + matcher.states() > REMEMBERED_STATES {
                compiled.clear();
            }
            compiled.insert(key, matcher.clone());
            Ok(matcher)
        })
    }

    /// Compiles a pattern. It asks the library for no folding of case, which can take long.
    pub fn new(translation: Translation) -> Result<Matcher> {
        let Translation { ref pattern, mixes_preferences, may_match_more, captures, ctype, .. } =
            translation;
        let meter = fuel::Meter::start();
        fuel::spend(COMPILE_FUEL * pattern.len() as u64)?;
        // One that turns out to be too large has taken its time too, and `OR` goes on to the next.
        let regex = RegexBuilder::new(pattern)
            .size_limit(MAX_COMPILED_BYTES)
            .dfa_size_limit(DFA_BYTES)
            .build();
        let regex = regex.inspect_err(|_| fuel::count(fuel::PAGE)).map_err(|_| too_complex())?;
        let dfa = DFA::builder()
            .thompson(thompson::Config::new().nfa_size_limit(Some(2 * MAX_COMPILED_BYTES)))
            .configure(dfa_config())
            .build(pattern)
            .map_err(|_| too_complex())?;
        let states = dfa.get_nfa().states().len();
        fuel::spend(COMPILE_FUEL * states as u64)?;
        if states * regex.captures_len() > MAX_STATES_TIMES_GROUPS {
            return Err(too_complex());
        }
        let nfa =
            looks_for_edges(dfa.get_nfa()).then(|| NFA::new(pattern).map_err(|_| too_complex()));
        let nfa = nfa.transpose()?;
        let longest = may_match_more.then(|| Longest::new(translation, &dfa)).transpose()?;
        Ok(Matcher {
            regex,
            dfa,
            nfa,
            ctype,
            longest,
            mixes_preferences,
            captures,
            compile_fuel: meter.spent(),
        })
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        if self.nfa.is_some() {
            return Ok(Threads::new(self.dfa.get_nfa(), text, self.ctype).first(0)?.is_some());
        }
        if self.worst_case(text.len()) > SHORT_FUEL
            && let Some(walk) = self.walk(&self.dfa, &mut None, &Input::new(text))?
        {
            return Ok(walk.end.is_some());
        }
        fuel::spend(self.worst_case(text.len()))?;
        Ok(self.regex.is_match(text))
    }

    pub fn first<'a>(&self, text: &'a str, wanted: Wanted) -> Result<Option<Found<'a>>> {
        self.search(&mut Caches::default(), text, 0, wanted)
    }

    /// The matches that do not overlap, from left to right. An empty one may touch the one before.
    pub fn all<'a>(
        &self,
        text: &'a str,
        wanted: Wanted,
    ) -> impl Iterator<Item = Result<Found<'a>>> {
        let (mut caches, mut from) = (Caches::default(), Some(0));
        std::iter::from_fn(move || {
            let found = self.search(&mut caches, text, from.take()?, wanted).transpose()?;
            from = found.as_ref().ok().and_then(|Found { whole: found, .. }| {
                let skipped =
                    if found.is_empty() { text[found.end..].chars().next()?.len_utf8() } else { 0 };
                Some(found.end + skipped)
            });
            Some(found)
        })
    }

    /// The first match at or after `from`.
    fn search<'a>(
        &self,
        caches: &mut Caches,
        text: &'a str,
        from: usize,
        wanted: Wanted,
    ) -> Result<Option<Found<'a>>> {
        let Some(mut found) = self.preferred(caches, text, from)? else { return Ok(None) };
        if self.mixes_preferences {
            return Err(Error::unsupported(
                "taking text by a regular expression that is both greedy and not",
            )
            .with_hint("Write [^x]* in place of .*? before x."));
        }
        if let Some(longest) = &self.longest {
            let Found { whole, groups, .. } = &mut found;
            let end = if self.nfa.is_some() {
                let threads = Threads::new(longest.dfa.get_nfa(), text, self.ctype);
                let lengths = threads.lengths(&(whole.start..text.len()))?;
                lengths.iter().rposition(|&matches| matches).map(|length| whole.start + length)
            } else {
                let input = Input::new(text).range(whole.start..).anchored(Anchored::Yes);
                self.walk(&longest.dfa, &mut caches.longest, &input)?.and_then(|walk| walk.end)
            };
            whole.end = end.ok_or_else(too_complex)?;
            groups.fill(None);
            if wanted == Wanted::Groups {
                longest.groups.dissect(&mut caches.parts, (text, whole.clone()), groups)?;
            }
        }
        Ok(Some(found))
    }

    /// The first match at or after `from`, with each choice made as Perl makes it.
    fn preferred<'a>(
        &self,
        caches: &mut Caches,
        text: &'a str,
        from: usize,
    ) -> Result<Option<Found<'a>>> {
        let found = |group: &dyn Fn(usize) -> Option<Range<usize>>| {
            Some(Found { text, whole: group(0)?, groups: (1..=self.captures).map(group).collect() })
        };
        if let Some(nfa) = &self.nfa {
            let bounds = Threads::new(nfa, text, self.ctype).first(from)?.unwrap_or_default();
            return Ok(found(&|at| Some((*bounds.get(2 * at)?)?..bounds[2 * at + 1]?)));
        }
        let mut bytes = text.len() - from;
        if caches.first.is_some() || self.worst_case(bytes) > SHORT_FUEL {
            match self.walk(&self.dfa, &mut caches.first, &Input::new(text).range(from..))? {
                Some(Walk { end: None, .. }) => return Ok(None),
                Some(walk) => bytes = walk.bytes,
                None => {}
            }
        }
        self.pay_for_groups(bytes)?;
        let groups = self.regex.captures_at(text, from);
        Ok(groups.and_then(|groups| found(&|at| Some(groups.get(at)?.range()))))
    }

    /// Following a state also copies the bounds of the groups.
    fn pay_for_groups(&self, bytes: usize) -> Result<()> {
        fuel::spend(self.worst_case(bytes) * self.regex.captures_len().div_ceil(8) as u64)
    }

    /// Reads the text as a search would. There is no answer if the DFA gives up.
    fn walk(&self, dfa: &DFA, cache: &mut Option<Cache>, input: &Input) -> Result<Option<Walk>> {
        let cache = cache.get_or_insert_with(|| dfa.create_cache());
        let Ok(mut state) = dfa.start_state_forward(cache, input) else { return Ok(None) };
        let (text, from, mut end) = (input.haystack(), input.start(), None);
        for (at, &byte) in text[from..].iter().enumerate() {
            let Some(next) = step(dfa, cache, state, byte)? else { return Ok(None) };
            state = next;
            // A match shows one byte late.
            end = state.is_match().then_some(from + at).or(end);
            if state.is_dead() {
                return Ok(Some(Walk { end, bytes: at + 1 }));
            }
        }
        let Ok(last) = dfa.next_eoi_state(cache, state) else { return Ok(None) };
        Ok(Some(Walk {
            end: last.is_match().then_some(text.len()).or(end),
            bytes: text.len() - from,
        }))
    }

    fn states(&self) -> usize {
        self.dfa.get_nfa().states().len()
    }

    fn worst_case(&self, bytes: usize) -> u64 {
        SEARCH_FUEL + STATE_FUEL * self.states() as u64 * bytes as u64
    }
}

impl Longest {
    fn new(translation: Translation, first: &DFA) -> Result<Longest> {
        let dfa = DFA::builder()
            .configure(dfa_config().match_kind(MatchKind::All))
            .build_from_nfa(first.get_nfa().clone())
            .map_err(|_| too_complex())?;
        Ok(Longest { dfa, groups: Dissector::new(translation) })
    }
}

/// A DFA whose pattern looks for the edges of Unicode's words is built for its NFA, and never walked.
pub(super) fn dfa_config() -> regex_automata::hybrid::dfa::Config {
    DFA::config().skip_cache_capacity_check(true).unicode_word_boundary(true)
}

/// The state that follows a byte, unless the DFA gives up.
pub(super) fn step(
    dfa: &DFA,
    cache: &mut Cache,
    state: LazyStateID,
    byte: u8,
) -> Result<Option<LazyStateID>> {
    // A step that is not yet in the table follows every state. From a tagged state, such as
    // a match, the table cannot be asked beforehand, but a new step reads as growth.
    let is_new = !state.is_tagged() && dfa.next_state_untagged(cache, state, byte).is_unknown();
    let size = state.is_tagged().then(|| cache.memory_usage());
    let next = dfa.next_state(cache, state, byte).ok();
    let is_new = is_new || size.is_some_and(|size| size != cache.memory_usage());
    let states = dfa.get_nfa().states().len() as u64;
    fuel::spend(if is_new { 4 * (SEARCH_FUEL + STATE_FUEL * states) } else { STEP_FUEL })?;
    Ok(next)
}

pub(super) fn too_complex() -> Error {
    Error::unsupported("so complex a regular expression")
}

#[test]
fn a_walk_finds_the_matches_that_the_library_does() {
    let text = "ab é  aab\nb ".repeat(2000);
    for pattern in ["a+", r"\s+", "^b|b$", r"\ya", "", "é", "x", "(a|ab)(b?) $", "(?n)^"] {
        let translation =
            super::regexp::translate(pattern, "", Alphabet::of(&text, <_>::default()));
        let matcher = Matcher::new(translation.unwrap()).unwrap();
        let ours = matcher.all(&text, Wanted::Whole).map(|found| found.unwrap().whole);
        assert!(ours.eq(matcher.regex.find_iter(&text).map(|found| found.range())), "{pattern}");
        assert_eq!(matcher.is_match(&text), Ok(matcher.regex.is_match(&text)), "{pattern}");
    }
}
