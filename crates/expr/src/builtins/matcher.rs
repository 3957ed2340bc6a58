//! Runs regular expressions, and spends fuel for what that takes.
//!
//! The library cannot be interrupted. One search takes at worst the text's length times the
//! pattern's states, and finding every match can take that once for each. For a short text the worst
//! case is simply paid. For a long one it would refuse ordinary patterns, so the text is first walked
//! here, a byte at a time, through a lazy DFA that starts empty. That tells whether there is a match
//! and how far the library will have to read, at a cost that depends on the pattern and the text alone.

use std::cell::RefCell;
use std::rc::Rc;

use regex::{Captures, Regex, RegexBuilder};
use regex_automata::Input;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson;
use regex_automata::util::syntax;
use weir_types::{Error, HashMap, Result, SqlState, fuel};

const MAX_PATTERN_BYTES: usize = 64 << 10;
const MAX_COMPILED_BYTES: usize = 1 << 20;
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
const COMPILE_FUEL: u64 = 1 << 10;
/// The fuel for finding the other case of each character in a class, which may have a million.
const WIDE_CLASS_FUEL: u64 = 1 << 23;
/// A worst case of up to this much is paid without a walk.
const SHORT_FUEL: u64 = 1 << 16;

thread_local! {
    /// Compiling costs far more than matching one row. What is remembered never changes a result.
    static COMPILED: RefCell<HashMap<(String, String), Rc<Matcher>>> = RefCell::default();
}

/// A compiled regular expression.
pub(super) struct Matcher {
    regex: Regex,
    dfa: DFA,
    /// What compiling it cost.
    compile_fuel: u64,
}

/// What a walk through the DFA found.
struct Walk {
    has_match: bool,
    /// How many bytes a search reads before it knows its match.
    bytes: usize,
}

impl Matcher {
    /// What `compile` makes of this pattern and these flags, or made of them lately.
    pub fn cached(
        pattern: &str,
        flags: &str,
        compile: impl FnOnce() -> Result<Matcher>,
    ) -> Result<Rc<Matcher>> {
        if pattern.len().max(flags.len()) > MAX_PATTERN_BYTES {
            return Err(too_complex());
        }
        COMPILED.with_borrow_mut(|compiled| {
            let key = (pattern.to_owned(), flags.to_owned());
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

    /// Compiles a pattern in the library's own syntax.
    pub fn new(pattern: &str, syntax: syntax::Config) -> Result<Matcher> {
        let (syntax, meter) = (syntax.nest_limit(64), fuel::Meter::start());
        let may_ignore_case =
            syntax.get_case_insensitive() || pattern.replace("(?:", "").contains("(?");
        let wide_classes = if may_ignore_case { wide_classes(pattern) } else { 0 };
        fuel::spend(COMPILE_FUEL * pattern.len() as u64 + WIDE_CLASS_FUEL * wide_classes)?;
        // One that turns out to be too large has taken its time too, and `OR` goes on to the next.
        let regex = build(pattern, &syntax).inspect_err(|_| fuel::count(fuel::PAGE))?;
        let dfa = DFA::builder()
            .syntax(syntax)
            .thompson(thompson::Config::new().nfa_size_limit(Some(2 * MAX_COMPILED_BYTES)))
            .configure(DFA::config().unicode_word_boundary(true).skip_cache_capacity_check(true))
            .build(pattern)
            .map_err(|_| too_complex())?;
        let states = dfa.get_nfa().states().len();
        fuel::spend(COMPILE_FUEL * states as u64)?;
        if states * regex.captures_len() > MAX_STATES_TIMES_GROUPS {
            return Err(too_complex());
        }
        Ok(Matcher { regex, dfa, compile_fuel: meter.spent() })
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        if self.worst_case(text.len()) > SHORT_FUEL
            && let Some(walk) = self.walk(&mut self.dfa.create_cache(), text, 0)?
        {
            return Ok(walk.has_match);
        }
        fuel::spend(self.worst_case(text.len()))?;
        Ok(self.regex.is_match(text))
    }

    pub fn first<'a>(&self, text: &'a str) -> Result<Option<Captures<'a>>> {
        self.search(&mut None, text, 0)
    }

    /// The matches that do not overlap, from left to right. An empty one may not touch the one before.
    pub fn all<'a>(&self, text: &'a str) -> impl Iterator<Item = Result<Captures<'a>>> {
        let (mut cache, mut from, mut last_end) = (None, Some(0), None);
        std::iter::from_fn(move || {
            loop {
                let found = match self.search(&mut cache, text, from.take()?) {
                    Ok(found) => found?,
                    Err(error) => return Some(Err(error)),
                };
                let end = found.get_match().end();
                if last_end.replace(end) != Some(end) {
                    from = Some(end);
                    return Some(Ok(found));
                }
                from = text[end..].chars().next().map(|next| end + next.len_utf8());
            }
        })
    }

    /// The first match at or after `from`. The searches of one text share `cache`.
    fn search<'a>(
        &self,
        cache: &mut Option<Cache>,
        text: &'a str,
        from: usize,
    ) -> Result<Option<Captures<'a>>> {
        let mut bytes = text.len() - from;
        if cache.is_some() || self.worst_case(bytes) > SHORT_FUEL {
            match self.walk(cache.get_or_insert_with(|| self.dfa.create_cache()), text, from)? {
                Some(Walk { has_match: false, .. }) => return Ok(None),
                Some(walk) => bytes = walk.bytes,
                None => {}
            }
        }
        // Following a state also copies the bounds of the groups.
        fuel::spend(self.worst_case(bytes) * self.regex.captures_len().div_ceil(8) as u64)?;
        Ok(self.regex.captures_at(text, from))
    }

    /// Reads the text as a search would. A DFA cannot tell a word's edge beside a character that is
    /// not ASCII, and then there is no answer.
    fn walk(&self, cache: &mut Cache, text: &str, from: usize) -> Result<Option<Walk>> {
        let Ok(mut state) = self.dfa.start_state_forward(cache, &Input::new(text).range(from..))
        else {
            return Ok(None);
        };
        let mut has_match = false;
        for (at, &byte) in text.as_bytes()[from..].iter().enumerate() {
            // A step that is not yet in the table follows every state. From a tagged state, such as
            // a match, the table cannot be asked beforehand, but a new step reads as growth.
            let is_new =
                !state.is_tagged() && self.dfa.next_state_untagged(cache, state, byte).is_unknown();
            let size = state.is_tagged().then(|| cache.memory_usage());
            let Ok(next) = self.dfa.next_state(cache, state, byte) else { return Ok(None) };
            let is_new = is_new || size.is_some_and(|size| size != cache.memory_usage());
            fuel::spend(if is_new { 4 * self.worst_case(1) } else { STEP_FUEL })?;
            state = next;
            has_match |= state.is_match();
            if state.is_quit() {
                return Ok(None);
            } else if state.is_dead() {
                return Ok(Some(Walk { has_match, bytes: at + 1 }));
            }
        }
        let Ok(last) = self.dfa.next_eoi_state(cache, state) else { return Ok(None) };
        Ok(Some(Walk { has_match: has_match || last.is_match(), bytes: text.len() - from }))
    }

    fn states(&self) -> usize {
        self.dfa.get_nfa().states().len()
    }

    fn worst_case(&self, bytes: usize) -> u64 {
        SEARCH_FUEL + STATE_FUEL * self.states() as u64 * bytes as u64
    }
}

fn build(pattern: &str, syntax: &syntax::Config) -> Result<Regex> {
    let mut builder = RegexBuilder::new(pattern);
    builder.size_limit(MAX_COMPILED_BYTES).dfa_size_limit(DFA_BYTES);
    builder.nest_limit(syntax.get_nest_limit()).case_insensitive(syntax.get_case_insensitive());
    builder.multi_line(syntax.get_multi_line()).ignore_whitespace(syntax.get_ignore_whitespace());
    builder.dot_matches_new_line(syntax.get_dot_matches_new_line());
    builder.unicode(syntax.get_unicode()).octal(syntax.get_octal());
    builder.build().map_err(|error| {
        let error = error.to_string();
        let why = error.rsplit_once("error: ").map_or(error.as_str(), |(_, why)| why);
        if why.contains("not supported") {
            Error::new(SqlState::FEATURE_NOT_SUPPORTED, why)
        } else {
            malformed(why)
        }
    })
}

/// At least as many as the classes in `pattern` that reach far beyond ASCII.
fn wide_classes(pattern: &str) -> u64 {
    let is_wide = |pair: &&[u8]| {
        matches!(pair, [b'\\', b'p' | b'P' | b'S' | b'x' | b'u' | b'U'] | [b'-', 0xe0..=0xff])
    };
    pattern.as_bytes().windows(2).filter(is_wide).count() as u64
}

fn malformed(why: &str) -> Error {
    Error::new(SqlState::INVALID_REGULAR_EXPRESSION, format!("invalid regular expression: {why}"))
}

fn too_complex() -> Error {
    malformed("regular expression is too complex")
}

#[test]
fn a_walk_finds_the_matches_that_the_library_does() {
    let text = "ab é  aab\nb ".repeat(2000);
    for pattern in ["a*", r"\s+", "^b|b$", r"\ba", "", "é?", "x", "(a|ab)(b?) $", "(?m)^"] {
        let matcher = Matcher::new(pattern, syntax::Config::new()).unwrap();
        let ours = matcher.all(&text).map(|found| found.unwrap().get_match());
        assert!(ours.eq(matcher.regex.find_iter(&text)), "{pattern}");
        assert_eq!(matcher.is_match(&text), Ok(matcher.regex.is_match(&text)), "{pattern}");
    }
}
