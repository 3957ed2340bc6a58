//! A file of SQL, read as `psql` reads one: statements, the data that follows a `COPY ... FROM stdin`,
//! and the few backslash commands that `pg_dump` writes.

mod kind;

use pg_query::NodeEnum;
use pg_query::protobuf::Token;
use weir_types::{Charset, Error};

pub use self::kind::{Kind, Subject};
use crate::{Parsed, parse, rescan};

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
    /// The encoding to send those in. If the statement names one, they go as the bytes that the file had.
    pub data_charset: Charset,
}

/// The statements of a file that was in `charset`, or an error and the offset of its cause. Each is parsed alone,
/// so the limits of a statement are none for the file.
pub fn read(file: &str, charset: Charset) -> Result<Vec<Entry<'_>>, (Error, usize)> {
    let (mut entries, mut start, mut from) = (Vec::new(), 0, 0);
    while let Some(at) = next_boundary(file, from) {
        if file[at..].starts_with('\\') {
            entries.extend(statements(file, start..at, charset)?);
            from = end_of_line(file, at);
            check_command(&file[at..from]).map_err(|error| (error, at))?;
        } else {
            from = at + 1;
            let mut found = match statements(file, start..from, charset) {
                // The semicolon is within a statement, as in the body of a function.
                Err((error, _)) if error.message.ends_with("end of input") => continue,
                found => found?,
            };
            if found.iter().any(|it| it.data.is_some()) {
                let rest_of_line = from..end_of_line(file, at);
                from = rest_of_line.end;
                found.extend(statements(file, rest_of_line, charset)?);
                for data in found.iter_mut().filter_map(|it| it.data.as_mut()) {
                    (*data, from) = copied_lines(file, from);
                }
            }
            entries.extend(found);
        }
        start = from;
    }
    entries.extend(statements(file, start..file.len(), charset)?);
    Ok(entries)
}

/// The next semicolon, or backslash at the start of a line, that is in no string or comment.
fn next_boundary(file: &str, from: usize) -> Option<usize> {
    let starts_line = |at: usize| {
        let before = file[..at].trim_end_matches(|it: char| it != '\n' && it.is_whitespace());
        before.is_empty() || before.ends_with('\n')
    };
    rescan::pieces(&file.as_bytes()[from..]).find_map(|(at, piece, is_comment)| {
        let is_boundary = piece == b";" || piece == b"\\" && starts_line(from + at);
        (is_boundary && !is_comment).then_some(from + at)
    })
}

/// Where the line after the one with `at` starts.
fn end_of_line(file: &str, at: usize) -> usize {
    file[at..].find('\n').map_or(file.len(), |length| at + length + 1)
}

/// The lines of a `COPY` that start at `first`, and where the file goes on after their end mark.
fn copied_lines(file: &str, first: usize) -> (&str, usize) {
    let lines = file[first..].split_inclusive('\n');
    let lines = lines.take_while(|line| line.trim_end_matches(['\r', '\n']) != "\\.");
    let end = first + lines.map(str::len).sum::<usize>();
    (&file[first..end], end_of_line(file, end))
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

fn statements(
    file: &str,
    part: std::ops::Range<usize>,
    charset: Charset,
) -> Result<Vec<Entry<'_>>, (Error, usize)> {
    let text = &file[part.clone()];
    let parsed = parse(text).map_err(|error| {
        let offset = part.start + offset_of(text, error.position.unwrap_or(1));
        (error, offset)
    })?;
    let entry = |parsed: &Parsed| {
        let offset = part.start + parsed.origin.bytes_before;
        let copy = match parsed.node.as_deref() {
            Some(NodeEnum::CopyStmt(copy)) if copy.is_from && copy.filename.is_empty() => {
                Some(copy)
            }
            _ => None,
        };
        let mut options = copy.into_iter().flat_map(|it| &it.options);
        let names_encoding = options
            .any(|it| matches!(&it.node, Some(NodeEnum::DefElem(it)) if it.defname == "encoding"));
        let text = &file[offset..][..parsed.text().len()];
        let mut entry = Entry {
            text,
            offset,
            kind: Kind::Read,
            is_idempotent: true,
            is_query: false,
            subject: Subject::None,
            data: copy.map(|_| &text[text.len()..]),
            data_charset: if names_encoding { charset } else { Charset::default() },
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

#[test]
fn a_file_is_split_where_the_scanner_finds_semicolons() {
    let read = |file| {
        let entries = read(file, Charset::default()).unwrap();
        Vec::from_iter(entries.iter().map(|it| it.data))
    };
    let copies = "COPY t FROM stdin ( -- a; b\n DELIMITER ';',\n HEADER\n); COPY t FROM stdin; -- c\n\
                  it's;\n\\.\n/*\n\\.\nSELECT $a$;\n\\x$a$ /* ;\n\\ */, E'\\';'";
    assert_eq!(read(copies), [Some("it's;\n"), Some("/*\n"), None]);
    assert_eq!(read("CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2);;").len(), 1);
    let long = "UPDATE t SET a = 1 WHERE b = 2;".repeat(30_000);
    assert_eq!(read(&long).len(), 30_000);
}
