//! A file of SQL, read as `psql` reads one: statements, the data that follows a `COPY ... FROM stdin`,
//! and the few backslash commands that `pg_dump` writes.

mod kind;

use pg_query::NodeEnum;
use pg_query::protobuf::Token;
use weir_types::Error;

pub use self::kind::{Kind, Subject};
use crate::{Parsed, parse};

/// One statement of a file.
#[derive(Debug)]
pub struct Entry<'a> {
    /// Its text, with any comments before it.
    pub text: &'a str,
    /// Where that starts in the file, in bytes.
    pub offset: usize,
    /// What it does.
    pub kind: Kind,
    /// Whether running it a second time does no more than the first did.
    pub is_idempotent: bool,
    /// Whether it runs a query, whose functions and views may draw from a sequence although its text does not say so.
    pub is_query: bool,
    /// What it makes, drops or writes.
    pub subject: Subject,
    /// For a `COPY ... FROM stdin`, its lines.
    pub data: Option<&'a str>,
}

/// The statements of a file, or an error and the offset of its cause.
pub fn read(file: &str) -> Result<Vec<Entry<'_>>, (Error, usize)> {
    let (mut entries, mut start, mut end) = (Vec::new(), 0, 0);
    let mut lines = file.split_inclusive('\n');
    while let Some(line) = lines.next() {
        end += line.len();
        let is_command = line.trim_start().starts_with('\\');
        let may_copy = line.contains(';') && ends_with_copy(&file[start..end - line.len()], line);
        if !is_command && !may_copy {
            continue;
        }
        let sql_end = if is_command { end - line.len() } else { end };
        match statements(file, start..sql_end) {
            // The line is within a string or a comment.
            Err((error, _)) if error.message.starts_with("unterminated") => continue,
            Err((error, _)) if may_copy && error.message.ends_with("end of input") => continue,
            some => entries.extend(some?),
        }
        if is_command {
            check_command(line).map_err(|error| (error, sql_end))?;
        } else if let Some(copy) =
            entries.last_mut().filter(|it| it.offset >= start && it.data.is_some())
        {
            let first = end;
            for line in lines.by_ref() {
                end += line.len();
                if line.trim_end_matches(['\r', '\n']) == "\\." {
                    break;
                }
                copy.data = Some(&file[first..end]);
            }
        }
        start = end;
    }
    entries.extend(statements(file, start..file.len())?);
    Ok(entries)
}

/// Whether `line` may end a `COPY ... FROM stdin`.
fn ends_with_copy(before: &str, line: &str) -> bool {
    let open = before.rsplit(';').next().unwrap_or_default();
    [open, line].iter().any(|text| text.to_ascii_lowercase().contains("stdin"))
}

/// Fails unless a backslash command has nothing to do here.
fn check_command(line: &str) -> Result<(), Error> {
    match Vec::from_iter(line.split_whitespace())[..] {
        ["\\restrict" | "\\unrestrict", _]
        | ["\\set", "ON_ERROR_STOP"]
        | ["\\set", "ON_ERROR_STOP", "on" | "1" | "true"] => Ok(()),
        ref words => Err(Error::unsupported(format_args!("psql's command {}", words[0]))),
    }
}

fn statements(file: &str, part: std::ops::Range<usize>) -> Result<Vec<Entry<'_>>, (Error, usize)> {
    let text = &file[part.clone()];
    let parsed = parse(text).map_err(|error| {
        let offset = part.start + offset_of(text, error.position.unwrap_or(1));
        (error, offset)
    })?;
    let entry = |parsed: &Parsed| {
        let offset = part.start + parsed.origin.bytes_before;
        let takes_data = matches!(parsed.node.as_deref(), Some(NodeEnum::CopyStmt(copy)) if copy.is_from && copy.filename.is_empty());
        let text = &file[offset..][..parsed.text().len()];
        let data = takes_data.then_some("");
        let mut entry = Entry {
            text,
            offset,
            kind: Kind::Read,
            is_idempotent: true,
            is_query: false,
            subject: Subject::None,
            data,
        };
        if let Some(node) = parsed.node.as_deref() {
            (entry.kind, entry.is_idempotent) = kind::of(node, &entry);
            // A `set_config` of constants is only another spelling of `SET`.
            entry.is_query =
                matches!(node, NodeEnum::SelectStmt(_) | NodeEnum::DeclareCursorStmt(_))
                    && (entry.kind, entry.is_idempotent) != (Kind::Session, true);
            entry.subject = Subject::of(node).unwrap_or(Subject::None);
        }
        entry
    };
    Ok(parsed.iter().map(entry).collect())
}

/// The offset in `text` of an error's position.
pub fn offset_of(text: &str, position: u32) -> usize {
    let nth = position.saturating_sub(1) as usize;
    text.char_indices().nth(nth).map_or(text.trim_end().len(), |(offset, _)| offset)
}

impl<'a> Entry<'a> {
    /// Its words and symbols, without comments, each with its offset in the file.
    pub fn tokens(&self) -> impl Iterator<Item = (usize, &'a str)> {
        let tokens = pg_query::scan_tokens(self.text).unwrap_or_default().into_iter();
        let code = tokens.filter(|it| !matches!(it.token(), Token::SqlComment | Token::CComment));
        code.map(|it| {
            (self.offset + it.start as usize, &self.text[it.start as usize..it.end as usize])
        })
    }
}
