//! Cases and classes of characters, as PostgreSQL has them under `C.UTF-8` and under `C`.
//!
//! A character's other case is always one character, whatever surrounds it: `ß` has no capital, and
//! `Σ` becomes `σ` at the end of a word too.

use std::fmt::Write;

use weir_types::fuel;

/// The fuel for looking up the case of a character beyond ASCII, for each of its bytes.
pub(super) const CASE_FUEL: u64 = 16;

/// Which characters have a case or a class.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) enum Ctype {
    #[default]
    Unicode,
    Ascii,
}

impl Ctype {
    /// Whether the function or operator that is declared so depends on it.
    pub(crate) fn matters_to(name: &str, declaration: &str) -> bool {
        matches!(name, "lower" | "upper" | "initcap")
            || matches!(name, "substring" | "~" | "!~") && declaration.contains("(text, text)")
            || name.contains("~*")
            || name.contains("regexp_")
            || declaration.contains("(citext")
    }

    pub(super) fn lower(self, c: char) -> char {
        match self {
            Self::Ascii => c.to_ascii_lowercase(),
            Self::Unicode => weir_types::lower_case(c),
        }
    }

    pub(super) fn upper(self, c: char) -> char {
        let later = |by| char::from_u32(u32::from(c) + by).unwrap_or(c);
        match c {
            _ if self == Self::Ascii => c.to_ascii_uppercase(),
            // Greek letters with an iota beneath, whose full capitals are two letters.
            'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => later(8),
            'ᾳ' | 'ῃ' | 'ῳ' => later(9),
            _ => {
                let mut capitals = c.to_uppercase();
                capitals.next().filter(|_| capitals.len() == 0).unwrap_or(c)
            }
        }
    }

    /// Whether `\w` matches `c`.
    pub(super) fn is_word(self, c: char) -> bool {
        let is_letter = || c.is_alphanumeric() && regex_syntax::is_word_character(c);
        c == '_' || c.is_ascii_alphanumeric() || self == Self::Unicode && is_letter()
    }

    pub(super) fn lowercase(self, text: &str) -> String {
        if text.is_ascii() { text.to_ascii_lowercase() } else { map(text, |c| self.lower(c)) }
    }

    pub(super) fn uppercase(self, text: &str) -> String {
        if text.is_ascii() { text.to_ascii_uppercase() } else { map(text, |c| self.upper(c)) }
    }

    pub(super) fn initcap(self, text: &str) -> String {
        let mut in_word = false;
        map(text, |c| {
            let is_letter = c.is_alphanumeric() && (self == Self::Unicode || c.is_ascii());
            if std::mem::replace(&mut in_word, is_letter) { self.lower(c) } else { self.upper(c) }
        })
    }
}

/// The letters beyond ASCII that have a capital.
pub fn small_letters() -> String {
    ('\u{80}'..'\u{20000}').filter(|&it| Ctype::Unicode.upper(it) != it).collect()
}

fn map(text: &str, f: impl FnMut(char) -> char) -> String {
    fuel::count(CASE_FUEL * text.len() as u64);
    text.chars().map(f).collect()
}

/// Where each region of the code points beyond ASCII starts, and where the last ends.
#[rustfmt::skip]
const REGIONS: [u32; 14] = [
    0x80, 0x250, 0x530, 0x900, 0xe00, 0x1e00, 0x2000, 0x2c00, 0x3000, 0xa000, 0xac00, 0x1_0000, 0x1_f000, 0x11_0000,
];

const LETTERS: &str = r"\p{Alphabetic}\p{Nd}";
const NO_BREAK: &str = r"\xa0\x{2007}\x{202f}";

/// The characters that a regular expression must tell apart to be right for one text.
///
/// All of Unicode's `\w` takes hundreds of states, so `\w{1,64}` would be too large to compile. Each
/// class is therefore cut down to the regions that the text has characters from.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Alphabet {
    pub ctype: Ctype,
    /// A bit for each of [`REGIONS`].
    regions: u16,
    /// Whether the text has any character beyond ASCII, and whether one of them is a letter.
    pub is_beyond_ascii: bool,
    pub has_letters: bool,
}

impl Alphabet {
    pub fn of(text: &str, ctype: Ctype) -> Alphabet {
        let mut alphabet = Alphabet { ctype, is_beyond_ascii: !text.is_ascii(), ..<_>::default() };
        if ctype == Ctype::Unicode && alphabet.is_beyond_ascii {
            for c in text.chars().filter(|c| !c.is_ascii()) {
                alphabet.regions |= 1 << (REGIONS.partition_point(|&start| start <= c.into()) - 1);
                alphabet.has_letters = alphabet.has_letters || ctype.is_word(c);
            }
        }
        alphabet
    }

    /// The class that POSIX calls `name`, in the syntax of the `regex` library.
    pub fn class(self, name: &str) -> Option<String> {
        let unprintable = r"\p{Cn}\p{Cc}\p{Zl}\p{Zp}";
        let beyond_ascii = match name {
            "ascii" | "digit" | "xdigit" => return Some(format!("[[:{name}:]]")),
            "blank" => return Some(r"[\x20\t]".into()),
            "cntrl" => return Some(r"[[:cntrl:]\x80-\x9f]".into()),
            "alpha" | "alnum" | "word" => LETTERS.into(),
            "lower" => r"\p{Lowercase}ǅǈǋǲ".into(),
            "upper" => r"\p{Uppercase}\p{Lt}".into(),
            "space" => format!(r"\p{{Z}}--[{NO_BREAK}]"),
            "print" => format!("^{unprintable}"),
            "graph" => format!(r"[^{unprintable}\p{{Zs}}]{NO_BREAK}"),
            "punct" => format!(r"[^{unprintable}\p{{Zs}}{LETTERS}]{NO_BREAK}"),
            _ => return None,
        };
        let mut regions = String::new();
        for (bit, ends) in REGIONS.windows(2).enumerate() {
            if self.regions >> bit & 1 == 1 {
                write!(regions, r"\x{{{:x}}}-\x{{{:x}}}", ends[0], ends[1] - 1)
                    .expect("strings grow");
            }
        }
        Some(match self.regions {
            0 => format!("[[:{name}:]]"),
            _ => format!("[[:{name}:][[{beyond_ascii}]&&[{regions}]]]"),
        })
    }
}
