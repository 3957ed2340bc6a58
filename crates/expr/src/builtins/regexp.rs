//! Translates PostgreSQL's regular expressions into the syntax of the `regex` library.
//!
//! The two look alike and differ in dozens of details, so nothing is passed through: the pattern is
//! parsed, and every character, class and flag is written out in a form that has only one meaning.
//! Classes and cases are those of an [`Alphabet`].

use std::fmt::Write;
use std::ops::Range;

use weir_types::{Error, Result, SqlState, fuel, is_space};

use super::ctype::{Alphabet, CASE_FUEL, Ctype};
use super::invalid;

const MAX_REPETITIONS: u32 = 255;
const MAX_DEPTH: usize = 20;
/// No later character has another case.
const LAST_CASED: char = '\u{1e943}';

/// A pattern in the library's syntax.
pub(super) struct Translation {
    pub pattern: String,
    /// Whether some parts prefer long matches and others short ones. PostgreSQL then lets the first
    /// decide for the whole, so it agrees with the library only on whether there is a match.
    pub mixes_preferences: bool,
    /// Whether it is greedy, and has alternatives or a repeated group. The library takes the first choice
    /// that matches, where PostgreSQL takes the one that matches most.
    pub may_match_more: bool,
    /// Whether it is not greedy, and has a repeated group. PostgreSQL may then take other text than the library.
    pub repeats_lazily: bool,
    /// How many of its groups capture. The library does not count those at the end that are repeated `{0}` times.
    pub captures: usize,
    pub branches: Vec<Branch>,
    pub ctype: Ctype,
}

/// One of the alternatives of a pattern or of a group.
pub(super) struct Branch {
    /// Where it is in the translated pattern.
    pub text: Range<usize>,
    /// Those of its groups that capture, or hold one that does.
    pub groups: Vec<Group>,
}

pub(super) struct Group {
    /// Its place among the groups that capture, from zero, if it is one.
    pub number: Option<usize>,
    /// Where it is in the translated pattern, and where its quantifier ends.
    pub text: Range<usize>,
    pub end: usize,
    pub counts: Counts,
    pub branches: Vec<Branch>,
}

/// How often something is repeated, at the least and at the most.
pub(super) type Counts = (u32, Option<u32>);

#[derive(Default)]
struct Flags {
    ignores_case: bool,
    /// Whether `.` and `[^x]` stop at a newline.
    stops_at_newline: bool,
    /// Whether `^` and `$` match at one.
    anchors_at_newline: bool,
    /// Whether space and comments are ignored.
    is_expanded: bool,
    is_literal: bool,
}

impl Flags {
    /// Applies an option, unless there is none with that letter.
    fn set(&mut self, letter: char) -> Result<Option<()>> {
        match letter {
            'i' | 'c' => self.ignores_case = letter == 'i',
            'n' | 'm' | 'p' | 'w' | 's' => {
                self.stops_at_newline = !matches!(letter, 'w' | 's');
                self.anchors_at_newline = !matches!(letter, 'p' | 's');
            }
            'x' | 't' => self.is_expanded = letter == 'x',
            'q' => self.is_literal = true,
            'b' | 'e' => return Err(refused("POSIX's basic or extended syntax")),
            _ => return Ok(None),
        }
        Ok(Some(()))
    }
}

fn malformed(why: &str) -> Error {
    Error::new(SqlState::INVALID_REGULAR_EXPRESSION, format!("invalid regular expression: {why}"))
}

fn refused(what: &str) -> Error {
    Error::unsupported(format_args!("{what} in a regular expression"))
}

/// A character in a form that means only itself, between brackets or not.
fn spelled(c: char) -> String {
    if c.is_alphanumeric() { c.to_string() } else { format!(r"\x{{{:x}}}", u32::from(c)) }
}

/// A greedy quantifier in the library's syntax.
pub(super) fn quantifier(counts: Counts) -> String {
    match counts {
        (0, None) => "*".into(),
        (1, None) => "+".into(),
        (0, Some(1)) => "?".into(),
        (least, None) => format!("{{{least},}}"),
        (least, Some(most)) => format!("{{{least},{most}}}"),
    }
}

/// What a backslash, or a place between brackets, stands for.
enum Item {
    Char(char),
    /// A class, in a form that may stand between brackets.
    Class(String),
    /// A condition on the place, which matches no character.
    Anchor(String),
}

#[derive(Default)]
struct Translator<'a> {
    rest: &'a str,
    alphabet: Alphabet,
    flags: Flags,
    out: String,
    prefers_long: bool,
    prefers_short: bool,
    has_choices: bool,
    captures: usize,
}

/// Translates a pattern under the option letters that a function was given.
pub(super) fn translate(pattern: &str, options: &str, alphabet: Alphabet) -> Result<Translation> {
    let mut translator = Translator { rest: pattern, alphabet, ..Translator::default() };
    for letter in options.chars() {
        let unknown = || invalid(format!("invalid regular expression option: \"{letter}\""));
        translator.flags.set(letter)?.ok_or_else(unknown)?;
    }
    translator.prefix()?;
    let branches = if translator.flags.is_literal {
        translator.rest.chars().for_each(|c| translator.literal(c));
        Vec::new()
    } else {
        translator.alternatives(0)?
    };
    let mixes_preferences = translator.prefers_long && translator.prefers_short;
    let may_match_more = translator.has_choices && !translator.prefers_short;
    let repeats_lazily = translator.has_choices && translator.prefers_short && !mixes_preferences;
    let Translator { out: pattern, captures, .. } = translator;
    Ok(Translation {
        pattern,
        mixes_preferences,
        may_match_more,
        repeats_lazily,
        captures,
        branches,
        ctype: alphabet.ctype,
    })
}

impl Translator<'_> {
    fn eat(&mut self, text: &str) -> bool {
        self.rest.strip_prefix(text).map(|rest| self.rest = rest).is_some()
    }

    fn next(&mut self) -> Option<char> {
        let next = self.rest.chars().next()?;
        self.rest = &self.rest[next.len_utf8()..];
        Some(next)
    }

    /// Reads the options that a pattern may start with: `***=`, `***:` and `(?i)`.
    fn prefix(&mut self) -> Result<()> {
        let flags = &self.flags;
        if flags.is_literal
            && (flags.is_expanded || flags.stops_at_newline || flags.anchors_at_newline)
        {
            return Err(malformed("invalid argument to regex function"));
        }
        self.flags.is_literal = self.flags.is_literal || self.eat("***=");
        if self.flags.is_literal {
            return Ok(());
        }
        self.eat("***:");
        if let Some(letters) = self.rest.strip_prefix("(?")
            && letters.starts_with(|c: char| c.is_ascii_alphabetic())
        {
            self.rest = letters;
            while !self.eat(")") {
                let letter = self.next().unwrap_or_default();
                self.flags.set(letter)?.ok_or_else(|| malformed("invalid embedded option"))?;
            }
        }
        Ok(())
    }

    fn skip_space(&mut self) {
        while self.flags.is_expanded {
            self.rest = self.rest.trim_start_matches(is_space);
            if !self.eat("#") {
                break;
            }
            self.rest = self.rest.trim_start_matches(|c| c != '\n');
        }
    }

    /// Reads to the end of a group, or at depth zero to the end of the pattern.
    fn alternatives(&mut self, depth: usize) -> Result<Vec<Branch>> {
        if depth > MAX_DEPTH {
            return Err(refused("such deep nesting"));
        }
        let mut branches = vec![self.branch(depth)?];
        while self.eat("|") {
            (self.prefers_long, self.has_choices) = (true, true);
            self.out += "|";
            branches.push(self.branch(depth)?);
        }
        if self.eat(")") != (depth > 0) {
            return Err(malformed("parentheses () not balanced"));
        }
        Ok(branches)
    }

    /// Reads up to the next alternative, or to the end of the last.
    fn branch(&mut self, depth: usize) -> Result<Branch> {
        let (start, mut groups) = (self.out.len(), Vec::new());
        loop {
            if self.quantifier()?.is_some() {
                return Err(malformed("quantifier operand invalid"));
            } else if self.eat("[[:<:]]") {
                self.out += &self.boundary(r"\b{start}");
                continue;
            } else if self.eat("[[:>:]]") {
                self.out += &self.boundary(r"\b{end}");
                continue;
            }
            let next = if self.rest.starts_with(['|', ')']) { None } else { self.next() };
            let item = match next {
                None => return Ok(Branch { text: start..self.out.len(), groups }),
                Some('^') => Item::Anchor(
                    if self.flags.anchors_at_newline { "(?m:^)" } else { r"\A" }.into(),
                ),
                Some('$') => Item::Anchor(
                    if self.flags.anchors_at_newline { "(?m:$)" } else { r"\z" }.into(),
                ),
                Some('.') => Item::Class(
                    if self.flags.stops_at_newline { r"[^\n]" } else { "(?s:.)" }.into(),
                ),
                Some('[') => Item::Class(self.brackets()?),
                Some('\\') => self.escape()?,
                Some('(') => {
                    groups.extend(self.group(depth + 1)?);
                    continue;
                }
                Some(c) => Item::Char(c),
            };
            match item {
                // No quantifier may follow, which the top of the loop sees to.
                Item::Anchor(text) => {
                    self.out += &text;
                    continue;
                }
                Item::Class(text) => self.out += &text,
                Item::Char(c) => self.literal(c),
            }
            self.quantifier()?;
        }
    }

    /// Reads what follows `(`, with its quantifier. Gives the group unless nothing in it captures.
    fn group(&mut self, depth: usize) -> Result<Option<Group>> {
        if ["?=", "?!", "?<=", "?<!", "?#"].iter().any(|mark| self.rest.starts_with(mark)) {
            return Err(refused("lookahead, lookbehind or a comment"));
        }
        let (start, earlier) = (self.out.len(), self.captures);
        let number = (!self.eat("?:")).then_some(earlier);
        self.captures += usize::from(number.is_some());
        self.out += if number.is_some() { "(" } else { "(?:" };
        let branches = self.alternatives(depth)?;
        self.out += ")";
        let (text, counts) = (start..self.out.len(), self.quantifier()?);
        self.has_choices |= counts.is_some();
        let (end, counts) = (self.out.len(), counts.unwrap_or((1, Some(1))));
        Ok((self.captures > earlier).then_some(Group { number, text, end, counts, branches }))
    }

    fn literal(&mut self, c: char) {
        let ctype = self.alphabet.ctype;
        let folds = self.flags.ignores_case && ctype.lower(c) != ctype.upper(c);
        self.out += &if folds { format!("[{}]", self.range(c, c)) } else { spelled(c) };
    }

    /// A range of characters as it stands between brackets, with its other case if that is ignored.
    fn range(&self, first: char, last: char) -> String {
        let mut text = format!("{}-{}", spelled(first), spelled(last));
        // If the fuel has run out, compiling fails before the pattern is used.
        let cased = first..=last.min(LAST_CASED);
        if self.flags.ignores_case && fuel::spend(CASE_FUEL * cased.size_hint().0 as u64).is_ok() {
            let ctype = self.alphabet.ctype;
            let cases = cased.flat_map(|c| [ctype.lower(c), ctype.upper(c)]);
            text.extend(cases.filter(|c| !(first..=last).contains(c)));
        }
        text
    }

    fn class(&self, name: &str) -> Result<String> {
        let has_any_case = self.flags.ignores_case && matches!(name, "lower" | "upper");
        let class = self.alphabet.class(if has_any_case { "alpha" } else { name });
        class.ok_or_else(|| malformed("invalid character class"))
    }

    /// A test for the edge of a word. The one for ASCII is faster, but by it `\B` holds inside a character.
    fn boundary(&self, test: &str) -> String {
        let Alphabet { has_letters, is_beyond_ascii, .. } = self.alphabet;
        if has_letters || is_beyond_ascii && test == r"\B" {
            format!("(?:{test})")
        } else {
            format!("(?-u:{test})")
        }
    }

    /// Reads and writes out a quantifier, if one is next.
    fn quantifier(&mut self) -> Result<Option<Counts>> {
        self.skip_space();
        let (counts, is_exact) = match self.rest.as_bytes() {
            _ if self.eat("*") => ((0, None), false),
            _ if self.eat("+") => ((1, None), false),
            _ if self.eat("?") => ((0, Some(1)), false),
            [b'{', b'0'..=b'9', ..] => self.bounds()?,
            [b'{', b'#' | ..=b' ', ..] if self.flags.is_expanded => {
                return Err(refused("space after a brace"));
            }
            _ => return Ok(None),
        };
        self.out += &quantifier(counts);
        let is_lazy = self.eat("?");
        if !is_exact {
            self.prefers_short |= is_lazy;
            self.prefers_long |= !is_lazy;
            self.out.extend(is_lazy.then_some('?'));
        }
        Ok(Some(counts))
    }

    /// Reads `{m}`, `{m,}` or `{m,n}`, and says whether it was the first.
    fn bounds(&mut self) -> Result<(Counts, bool)> {
        let bad = || malformed("invalid repetition count(s)");
        let (inside, rest) = self.rest[1..].split_once('}').ok_or_else(bad)?;
        if self.flags.is_expanded && inside.contains(|c| c == '#' || is_space(c)) {
            return Err(refused("space between braces"));
        }
        self.rest = rest;
        let count = |digits: &str| {
            let count = digits.parse().ok().filter(|_| !digits.starts_with('+'));
            count.filter(|&count: &u32| count <= MAX_REPETITIONS).ok_or_else(bad)
        };
        Ok(match inside.split_once(',') {
            None => ((count(inside)?, Some(count(inside)?)), true),
            Some((least, "")) => ((count(least)?, None), false),
            Some((least, most)) if count(least)? > count(most)? => return Err(bad()),
            Some((least, most)) => ((count(least)?, Some(count(most)?)), false),
        })
    }

    /// Reads what follows a backslash.
    fn escape(&mut self) -> Result<Item> {
        let bad = || malformed("invalid escape \\ sequence");
        let class = |text: &str| Item::Class(text.to_owned());
        Ok(match self.next().ok_or_else(bad)? {
            'd' => class("[0-9]"),
            'D' => class("[^0-9]"),
            's' => Item::Class(self.class("space")?),
            'S' => Item::Class(format!("[^{}]", self.class("space")?)),
            'w' => Item::Class(self.class("word")?),
            'W' => Item::Class(format!("[^{}]", self.class("word")?)),
            'A' => Item::Anchor(r"\A".into()),
            'Z' => Item::Anchor(r"\z".into()),
            'm' => Item::Anchor(self.boundary(r"\b{start}")),
            'M' => Item::Anchor(self.boundary(r"\b{end}")),
            'y' => Item::Anchor(self.boundary(r"\b")),
            'Y' => Item::Anchor(self.boundary(r"\B")),
            'a' => Item::Char('\x07'),
            'b' => Item::Char('\x08'),
            'B' => Item::Char('\\'),
            'e' => Item::Char('\x1b'),
            'f' => Item::Char('\x0c'),
            'n' => Item::Char('\n'),
            'r' => Item::Char('\r'),
            't' => Item::Char('\t'),
            'v' => Item::Char('\x0b'),
            'c' => Item::Char(char::from(self.next().ok_or_else(bad)? as u8 & 0x1f)),
            letter @ ('x' | 'u' | 'U') => {
                let (least, most) = match letter {
                    'x' => (1, 255),
                    'u' => (4, 4),
                    _ => (8, 8),
                };
                let length = self.rest.bytes().take(most).take_while(u8::is_ascii_hexdigit).count();
                let (digits, rest) = self.rest.split_at(length);
                self.rest = rest;
                let c = u32::from_str_radix(digits, 16).ok().and_then(char::from_u32);
                match c {
                    _ if length < least => return Err(bad()),
                    Some(c) => Item::Char(c),
                    None => return Err(refused("a code that is not a character's")),
                }
            }
            '0'..='9' => return Err(refused("a backreference or an octal escape")),
            c if c.is_ascii_alphabetic() => return Err(bad()),
            c => Item::Char(c),
        })
    }

    /// Reads what follows `[`.
    fn brackets(&mut self) -> Result<String> {
        let is_negated = self.eat("^");
        let (mut out, mut is_first) = (String::from(if is_negated { "[^" } else { "[" }), true);
        let bad_range = || malformed("invalid character range");
        // A dash is itself only at either end.
        let is_range = |rest: &str| rest.starts_with('-') && !rest.starts_with("-]");
        while is_first || !self.eat("]") {
            if !std::mem::take(&mut is_first) && is_range(self.rest) {
                return Err(bad_range());
            }
            match self.bracketed_item()? {
                Item::Char(first) if is_range(self.rest) && self.eat("-") => {
                    match self.bracketed_item()? {
                        Item::Char(last) if first <= last => out += &self.range(first, last),
                        _ => return Err(bad_range()),
                    }
                }
                Item::Char(only) => out += &self.range(only, only),
                Item::Class(class) => out += &class,
                Item::Anchor(_) => return Err(malformed("invalid escape \\ sequence")),
            }
        }
        let newline = if is_negated && self.flags.stops_at_newline { r"\n" } else { "" };
        write!(out, "{newline}]").expect("strings grow");
        Ok(out)
    }

    fn bracketed_item(&mut self) -> Result<Item> {
        let unclosed = || malformed("brackets [] not balanced");
        match self.next().ok_or_else(unclosed)? {
            '\\' => self.escape(),
            '[' if self.rest.starts_with(['.', '=']) => Err(refused("a collating element")),
            '[' if self.eat(":") => {
                let name;
                (name, self.rest) = self.rest.split_once(":]").ok_or_else(unclosed)?;
                self.class(name).map(Item::Class)
            }
            c => Ok(Item::Char(c)),
        }
    }
}
