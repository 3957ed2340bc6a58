//! Bounds the one part of PostgreSQL's scanner that is not linear.
//!
//! At each operator, and each start of a comment, the scanner reads to the end of the run of operator characters
//! and then goes back. So `/*/*/* ...` and `+++ ...` take quadratic time, and nothing can interrupt it.

use weir_types::{Error, Result, SqlState, fuel};

use crate::limits::{MAX_RESCANNED_BYTES, RESCANNED_BYTE_FUEL, SHORT_OPERATOR_BYTES};

/// Refuses `text` if the scanner would read too much of it again.
pub(crate) fn check(text: &str) -> Result<()> {
    let bytes = rescanned_bytes(text.as_bytes());
    if bytes > MAX_RESCANNED_BYTES {
        let message = "statement has too long a run of operators or comment marks";
        return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, message)
            .with_hint("Put spaces between them."));
    }
    fuel::foresee(bytes * RESCANNED_BYTE_FUEL)
}

fn rescanned_bytes(text: &[u8]) -> u64 {
    let (mut run_end, mut bytes) = (0, 0);
    for (at, piece, is_comment) in pieces(text) {
        if is_operator(piece[0]) && (!is_comment || piece == b"/*" || piece.starts_with(b"--")) {
            if run_end <= at {
                run_end = at + span(&text[at..], is_operator);
            }
            bytes += (run_end - at).saturating_sub(SHORT_OPERATOR_BYTES) as u64;
        }
    }
    bytes
}

/// The names, numbers and strings of `text` as the scanner will find them, and each byte of its punctuation.
pub(crate) fn tokens(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_space = |piece: &[u8]| matches!(piece, [b' ' | b'\t'..=b'\r']);
    pieces(text)
        .filter(move |(_, piece, is_comment)| !is_comment && !is_space(piece))
        .map(|it| it.1)
}

/// All of `text`, as those and what is between them. Each comes with its offset, and whether it is in a comment.
pub(crate) fn pieces(text: &[u8]) -> impl Iterator<Item = (usize, &[u8], bool)> {
    let (mut at, mut comments) = (0, 0_usize);
    std::iter::from_fn(move || {
        let rest @ [first, ..] = &text[at..] else { return None };
        let is_comment = comments > 0 || matches!(rest, [b'/', b'*', ..] | [b'-', b'-', ..]);
        let length = match rest {
            [b'/', b'*', ..] => {
                comments += 1;
                2
            }
            [b'*', b'/', ..] if comments > 0 => {
                comments -= 1;
                2
            }
            _ if comments > 0 => 1,
            [b'-', b'-', ..] => span(rest, |byte| !is_newline(byte)),
            [b'"', name @ ..] => rest.len().min(2 + span(name, |byte| byte != b'"')),
            [b'\'', ..] => string(rest, false),
            [b'e' | b'E', b'\'', ..] => 1 + string(&rest[1..], true),
            [b'$', ..] => dollar_quoted(rest),
            [b'0'..=b'9', ..] => span(rest, |byte| byte.is_ascii_digit() || byte == b'.'),
            _ if starts_name(*first) => span(rest, |byte| is_in_tag(byte) || byte == b'$'),
            _ => 1,
        };
        at += length;
        Some((at - length, &rest[..length], is_comment))
    })
}

/// The length of the quoted string at the start of `text`. It goes on after a doubled quote, or on a later line.
fn string(text: &[u8], has_escapes: bool) -> usize {
    let mut at = 1;
    while at < text.len() {
        at += match &text[at..] {
            [b'\\', _, ..] if has_escapes => 2,
            [b'\'', b'\'', ..] => 2,
            [b'\'', after @ ..] => {
                let gap = &after[..whitespace(after)];
                if after.get(gap.len()) != Some(&b'\'') || !gap.iter().copied().any(is_newline) {
                    return at + 1;
                }
                gap.len() + 2
            }
            _ => 1,
        };
    }
    text.len()
}

/// The length of the spaces and `--` comments at the start of `text`.
fn whitespace(text: &[u8]) -> usize {
    let mut at = 0;
    loop {
        at += match &text[at..] {
            [b' ' | b'\t'..=b'\r', ..] => 1,
            rest @ [b'-', b'-', ..] => span(rest, |byte| !is_newline(byte)),
            _ => return at,
        };
    }
}

/// The length of the string such as `$a$ ... $a$` at the start of `text`, or else of its `$`.
fn dollar_quoted(text: &[u8]) -> usize {
    let has_tag = text.get(1).is_some_and(|&byte| starts_name(byte));
    let length = 2 + if has_tag { span(&text[1..], is_in_tag) } else { 0 };
    let Some(quote @ [.., b'$']) = text.get(..length) else { return 1 };
    // A comparison goes no further than the next `$`.
    let closes =
        |&at: &usize| text[at..].iter().zip(quote).take_while(|(a, b)| a == b).count() == length;
    (length..text.len()).find(closes).map_or(text.len(), |at| at + length)
}

fn span(text: &[u8], belongs: impl Fn(u8) -> bool) -> usize {
    text.iter().take_while(|&&byte| belongs(byte)).count()
}

fn is_operator(byte: u8) -> bool {
    b"~!@#^&|`?+-*/%<>=".contains(&byte)
}

fn is_newline(byte: u8) -> bool {
    matches!(byte, b'\n' | b'\r')
}

fn starts_name(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_' || !byte.is_ascii()
}

fn is_in_tag(byte: u8) -> bool {
    starts_name(byte) || byte.is_ascii_digit()
}
