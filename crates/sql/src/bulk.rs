//! Keeps long texts from becoming huge syntax trees.
//!
//! A tree takes up to 1.4 kB for each token, so their number is bounded. The one statement that is
//! long in ordinary use, an `INSERT` of many rows, escapes the bound: all its rows but the first are
//! hidden from the parser, and are parsed a batch at a time when the statement is bound.

use std::borrow::Cow;
use std::ops::Range;

use pg_query::protobuf::{ScanToken, Token};
use weir_types::{Error, Result, SqlState};

use crate::limits::MAX_TEXT_BYTES;

const MAX_TOKENS: usize = 200_000;

/// A text no longer than this is parsed whole, without being scanned first, unless it has many rows.
const SHORT_TEXT_BYTES: usize = 32 << 10;
const BATCH_TOKENS: usize = 1024;

/// `text` with spaces in place of the hidden rows, and where each batch of those is. A batch starts
/// with the comma before its first row.
pub(crate) fn hide_rows(
    text: &str,
    has_many_rows: bool,
) -> Result<(Cow<'_, str>, Vec<Range<usize>>)> {
    if text.len() > MAX_TEXT_BYTES {
        return Err(too_long(format!("{} MiB", MAX_TEXT_BYTES >> 20)));
    }
    let mut shown = Cow::Borrowed(text);
    // Text that does not scan does not parse either, and the parser has the better message.
    let scanned =
        (has_many_rows || text.len() > SHORT_TEXT_BYTES).then(|| pg_query::scan_tokens(text).ok());
    let mut tokens = scanned.flatten().unwrap_or_default();
    tokens.retain(|token| !matches!(token.token(), Token::SqlComment | Token::CComment));
    let (mut batches, mut remaining) = (Vec::new(), tokens.len());
    for statement in tokens.split(|token| token.token() == Token::Ascii59) {
        for batch in later_rows(statement).unwrap_or_default() {
            let span = batch[0].start as usize..batch[batch.len() - 1].end as usize;
            if batch.len() <= MAX_TOKENS {
                remaining -= batch.len();
            }
            shown.to_mut().replace_range(span.clone(), &" ".repeat(span.len()));
            batches.push(span);
        }
    }
    if remaining > MAX_TOKENS {
        return Err(too_long(format!("{MAX_TOKENS} tokens, apart from the rows of an INSERT")));
    }
    Ok((shown, batches))
}

/// If `statement` is `INSERT ... VALUES`, its rows after the first, in batches.
fn later_rows(statement: &[ScanToken]) -> Option<Vec<&[ScanToken]>> {
    use Token::{Except, Insert, Intersect, On, Returning, Select, Union, Values, With};
    let kind = |index: usize| statement.get(index).map(ScanToken::token);
    let values = statement.iter().position(|token| token.token() == Values)?;
    let is_query =
        |token: &ScanToken| matches!(token.token(), Select | With | Union | Intersect | Except);
    if kind(0) != Some(Insert) || statement[..values].iter().any(is_query) {
        return None;
    }
    let mut end = row_end(statement, values + 1)?;
    let (mut batches, mut start) = (Vec::new(), end);
    while kind(end) == Some(Token::Ascii44) {
        end = row_end(statement, end + 1)?;
        if end - start >= BATCH_TOKENS || kind(end) != Some(Token::Ascii44) {
            batches.push(&statement[start..end]);
            start = end;
        }
    }
    matches!(kind(end), None | Some(On | Returning)).then_some(batches)
}

/// Just past the parenthesis that closes the one at `start`.
fn row_end(tokens: &[ScanToken], start: usize) -> Option<usize> {
    let mut depth = 0;
    for (index, token) in tokens.iter().enumerate().skip(start) {
        match (token.token(), depth) {
            (Token::Ascii40, _) => depth += 1,
            (_, 0) => return None,
            (Token::Ascii41, 1) => return Some(index + 1),
            (Token::Ascii41, _) => depth -= 1,
            _ => {}
        }
    }
    None
}

fn too_long(limit: String) -> Error {
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, format!("query is longer than {limit}"))
        .with_hint("Use arrays as parameters, or COPY, for bulk data.")
}
