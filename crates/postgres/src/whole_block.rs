//! Finds the blocks that [arrive whole](weir_session::Session::expect_whole_block).
//!
//! Their statements have yet to be bound, so this goes by their first words. The session has the last word.

use std::collections::BTreeMap;

use crate::connection::Connection;
use crate::frontend::{self, Bind, Message, Target};

const WRITES: [&str; 5] = ["INSERT", "UPDATE", "DELETE", "MERGE", "WITH"];

fn starts_with(text: &str, words: &[&str]) -> bool {
    let mut text = text.trim_start();
    // Frameworks put comments before their statements.
    while let Some((_, rest)) = text.strip_prefix("/*").and_then(|it| it.split_once("*/")) {
        text = rest.trim_start();
    }
    let first = text.split(|it: char| !it.is_ascii_alphabetic()).next().unwrap_or_default();
    words.iter().any(|word| first.eq_ignore_ascii_case(word))
}

/// Whether `text` is a statement that is just one of these `words`.
pub(crate) fn is_just(text: &str, words: &[&str]) -> bool {
    let word = text.trim_matches(|c: char| c == ';' || c.is_ascii_whitespace());
    words.iter().any(|other| word.eq_ignore_ascii_case(other))
}

/// Whether some statements begin with a block that writes rows, does nothing else but read, and commits.
fn is_whole<'t>(mut texts: impl Iterator<Item = &'t str>) -> bool {
    let mut writes = false;
    texts.next().is_some_and(|first| starts_with(first, &["BEGIN", "START"]))
        && texts
            .find(|text| {
                let is_write = starts_with(text, &WRITES);
                writes |= is_write;
                !is_write && !starts_with(text, &["SELECT", "SET"])
            })
            .is_some_and(|last| is_just(last, &["COMMIT", "END"]))
        && writes
}

impl Connection {
    /// To be called before the first of the statements that are left of a simple query.
    pub(crate) fn look_ahead_in_script<'t>(&mut self, texts: impl Iterator<Item = &'t str>) {
        if is_whole(texts) {
            self.session.expect_whole_block();
        }
    }

    /// Likewise before the Execute of the statement with the text `first`.
    pub(crate) fn look_ahead_in_input(&mut self, first: &str) {
        let (mut messages, session) = (frontend::arrived(&self.wire.input), &self.session);
        let (mut parsed, mut bound) = (BTreeMap::new(), None);
        // It ends at whatever would send replies, or leave a portal open.
        let later = std::iter::from_fn(move || {
            loop {
                match messages.next()? {
                    Message::Parse { name, text, .. } => _ = parsed.insert(name, text),
                    Message::Bind(Bind { portal: "", statement, .. }) if bound.is_none() => {
                        let kept = || Some(session.statement(statement).ok()?.text());
                        bound = Some(parsed.get(statement).copied().or_else(kept)?);
                    }
                    Message::Execute { portal: "", max_rows: None } => return bound.take(),
                    Message::Describe(_) | Message::Close(Target::Statement(_)) => {}
                    _ => return None,
                }
            }
        });
        if is_whole([first].into_iter().chain(later)) {
            self.session.expect_whole_block();
        }
    }
}

#[test]
fn only_a_block_that_writes_and_commits_is_whole() {
    let is_whole = |script: &str| is_whole(script.split(';'));
    assert!(is_whole("begin isolation level serializable; SELECT 1; /* a */ update t; COMMIT"));
    for script in [
        "BEGIN; UPDATE t",
        "BEGIN; SELECT 1; COMMIT",
        "BEGIN; UPDATE t; ROLLBACK",
        "BEGIN; UPDATE t; COMMIT AND CHAIN",
        "BEGIN; UPDATE t; SAVEPOINT s; COMMIT",
        "UPDATE t; UPDATE t; COMMIT",
    ] {
        assert!(!is_whole(script), "{script}");
    }
}
