//! Guesses how much memory a text will take to parse and bind, in one pass that takes next to none.

use weir_types::{Error, Result, SqlState, fuel};

use crate::limits::{MAX_COPIED_TREE_BYTES, MAX_NESTED_SET_LISTS};
use crate::rescan;

/// The text is copied for the parser and by it, and its literals into the tree and then the plan.
pub(crate) const TEXT_COPIES: usize = 4;
/// What a name or a literal takes with its punctuation, in a tree.
const TREE_WORD_BYTES: usize = 1400;
/// What it takes among the later rows of an `INSERT`, which are never all in a tree at once.
const ROW_WORD_BYTES: usize = 160;
/// How many words of an `INSERT`'s rows may be in a tree at once.
const BATCH_WORDS: usize = 512;
/// So many marks of punctuation in a row go with a word. Each further one may be a node, as in `- - - 1`.
const WORD_MARKS: usize = 4;

/// About the most memory that parsing and binding `text` takes at any moment.
pub fn footprint(text: &str) -> usize {
    let Tally { words, rows, copied, .. } = Tally::of(text);
    let hidden = rows.hidden_words();
    let bytes = TEXT_COPIES * text.len() + (words - hidden) * TREE_WORD_BYTES;
    bytes + hidden * ROW_WORD_BYTES + copied
}

/// Refuses `text` if the parser, which cannot be interrupted, would copy too much of it.
/// Says whether it has rows that are counted as hidden.
pub(crate) fn check(text: &str) -> Result<bool> {
    let Tally { copied, rows, .. } = Tally::of(text);
    if copied > MAX_COPIED_TREE_BYTES {
        let message = "statement assigns too many columns at once from too long a row or subquery";
        return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, message)
            .with_hint("Assign each column on its own."));
    }
    fuel::foresee(copied as u64).map(|()| rows.hidden_words() > 0)
}

#[derive(Default)]
struct Tally {
    words: usize,
    rows: Rows,
    /// What the parser's copies take. It stops counting once that is too much.
    copied: usize,
    /// The `SET` lists that have begun and not ended, innermost last.
    lists: Vec<SetList>,
}

/// In `SET (a, b) = source`, the tree has the whole source once for each column.
#[derive(Clone, Copy)]
struct SetList {
    /// How many parentheses and brackets it is within.
    depth: usize,
    /// How often the list is in the tree, as part of the sources of others.
    copies: usize,
    /// The columns of its latest assignment.
    columns: usize,
    /// How many have been named so far, within the parentheses that may name them.
    named: Option<usize>,
}

/// Finds the rows that [`bulk`](crate::bulk) will hide from the parser.
#[derive(Default)]
struct Rows {
    part: Part,
    /// The words of this statement's rows, of its latest, and of its longest.
    words: usize,
    latest: usize,
    longest: usize,
    /// The hidden words of earlier statements.
    earlier: usize,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Part {
    #[default]
    Start,
    Insert,
    Values,
    Other,
}

fn is_any(token: &[u8], keywords: &[&str]) -> bool {
    keywords.iter().any(|keyword| token.eq_ignore_ascii_case(keyword.as_bytes()))
}

impl Tally {
    fn of(text: &str) -> Tally {
        let (mut tally, mut previous) = (Tally::default(), &b""[..]);
        let (mut depth, mut marks) = (0_usize, 0);
        for token in rescan::tokens(text.as_bytes()) {
            // The later parts of a name count as marks, and are no keywords.
            let is_mark = previous == b"."
                || matches!(token, [mark] if mark.is_ascii_punctuation() && !b"_;".contains(mark));
            marks = if is_mark { marks + 1 } else { 0 };
            let words =
                usize::from(!is_mark || marks > WORD_MARKS || (previous, token) == (b",", b"*"));
            depth = depth.saturating_sub(matches!(token, b")" | b"]").into());
            let copies = tally.copies_of(previous, token, depth);
            let bytes = words * TREE_WORD_BYTES + TEXT_COPIES * token.len();
            tally.copied += (copies - 1).saturating_mul(bytes).min(MAX_COPIED_TREE_BYTES + 1);
            if tally.copied > MAX_COPIED_TREE_BYTES {
                break;
            }
            tally.words += words;
            tally.rows.add(token, words, depth);
            depth += usize::from(matches!(token, b"(" | b"["));
            previous = token;
        }
        tally
    }

    /// How often the next token will be in the tree.
    fn copies_of(&mut self, previous: &[u8], token: &[u8], depth: usize) -> usize {
        let ends_list = token == b";"
            || (!previous.ends_with(b".") && is_any(token, &["where", "returning", "from"]))
                && !(is_any(previous, &["distinct"]) && is_any(token, &["from"]));
        self.lists.pop_if(|list| list.depth > depth || (list.depth == depth && ends_list));
        // `set` can be a name, so the innermost may be no list, but begin among the columns of the next.
        for list in self.lists.iter_mut().rev().take(2) {
            match (token, depth - list.depth) {
                (b",", 0) => list.columns = 1,
                (b"(", 0) => list.named = is_any(previous, &["set", ","]).then_some(1),
                (b")", 0) => list.columns = list.columns.max(list.named.take().unwrap_or(1)),
                (b",", 1) => list.named = list.named.map(|named| named + 1),
                _ => {}
            }
        }
        let copies = self.lists.last().map_or(1, |list| list.copies.saturating_mul(list.columns));
        if is_any(token, &["set"]) && self.lists.last().is_none_or(|list| list.depth < depth) {
            self.lists.push(SetList { depth, copies, columns: 1, named: None });
            if self.lists.len() > MAX_NESTED_SET_LISTS {
                return usize::MAX;
            }
        }
        copies
    }
}

impl Rows {
    fn add(&mut self, token: &[u8], words: usize, depth: usize) {
        let part = match self.part {
            _ if token == b";" => Part::Start,
            Part::Start if is_any(token, &["insert"]) => Part::Insert,
            Part::Insert if is_any(token, &["values"]) && depth == 0 => Part::Values,
            Part::Insert if !is_any(token, &["values", "select", "with"]) => Part::Insert,
            Part::Values if depth > 0 || matches!(token, b"(" | b")" | b",") => {
                self.latest = if depth > 0 { self.latest + words } else { 0 };
                (self.words, self.longest) = (self.words + words, self.longest.max(self.latest));
                return;
            }
            _ => Part::Other,
        };
        let are_hidden = self.part == Part::Values && is_any(token, &[";", "on", "returning"]);
        let earlier = if are_hidden { self.hidden_words() } else { self.earlier };
        *self = Rows { part, earlier, ..Rows::default() };
    }

    /// If the statement ends here.
    fn hidden_words(&self) -> usize {
        self.earlier + self.words.saturating_sub(self.longest.max(BATCH_WORDS))
    }
}

#[test]
fn the_rows_of_one_insert_cost_less_than_as_many_statements_or_as_long_a_list() {
    let rows = ", (1, 'a b c; d')".repeat(10_000);
    let bulk = footprint(&format!("INSERT INTO t VALUES (1, 'a'){rows}"));
    assert!((3 << 20..6 << 20).contains(&bulk), "{bulk}");
    assert!(footprint(&format!("SELECT (1, 'a') IN ((1, 'a'){rows})")) > 5 * bulk);
    assert!(footprint(&"INSERT INTO t VALUES (1, 'a');".repeat(10_000)) > 5 * bulk);
}

#[test]
fn a_long_list_is_counted_whatever_comes_before_it() {
    let (list, rows) = (", 1".repeat(10_000), ", (1)".repeat(10_000));
    for text in [
        format!("SELECT /* ' */ 1{list}"),
        format!("SELECT 1 AS \"'\"{list}"),
        format!("SELECT $$'$$, E'\\''{list}"),
        format!("SELECT /* insert values */ 1{list}"),
        format!("INSERT INTO t VALUES (ARRAY[1{list}])"),
        format!("INSERT INTO t VALUES (1) RETURNING 1{list}"),
        format!("INSERT INTO t VALUES (1){rows} LIMIT 1"),
        format!("WITH w AS (INSERT INTO t VALUES (1){rows}) SELECT"),
        format!("SELECT *{}", ", *".repeat(10_000)),
        format!("SELECT {} 1", "- ".repeat(10_010)),
    ] {
        assert!(footprint(&text) > 10_000 * TREE_WORD_BYTES, "{text:.50}");
    }
}

#[test]
fn a_source_is_counted_for_each_column_that_is_assigned_from_it() {
    let long = format!("'{}'", "x".repeat(1 << 20));
    let copies = |text: &str| Tally::of(&text.replace('@', &long)).copied / (TEXT_COPIES << 20);
    for (text, expected) in [
        ("UPDATE t SET a = @, (b, c) = (1, 2), d = (@, 1) FROM u, (SELECT 1, 2) v, @ WHERE @", 0),
        ("UPDATE t SET (a, b) = (1, 2); SELECT @", 0),
        ("UPDATE t SET (a, b, c) = (1, 2, @) RETURNING @", 2),
        ("INSERT INTO t VALUES (@) ON CONFLICT (a) DO UPDATE SET a = 1, (b, c) = (SELECT @)", 1),
        ("UPDATE t SET (a, b) = $1.where || set(@)", 1),
        ("UPDATE set SET (a, set) = t.where IS DISTINCT FROM ARRAY[1, @]", 1),
        ("UPDATE t SET (set, b, c) = (@)", 2),
        ("UPDATE t SET (a.set, set[1], c) = (@)", 2),
        ("UPDATE t SET (a[(WITH w AS (UPDATE t SET (a, b, c) = (@)) SELECT)], b) = (@)", 2 + 1),
        ("UPDATE t SET (a, b) = (WITH w AS (UPDATE t SET (a, b, c) = (@)) SELECT @)", 5 + 1),
    ] {
        assert_eq!(copies(text), expected, "{text}");
    }
}

#[test]
fn the_rows_that_are_counted_as_cheap_stay_out_of_the_tree() {
    for (rows, are_hidden) in [(400, false), (8000, true)] {
        let text = format!("INSERT INTO t VALUES (1){}", ",(1)".repeat(rows));
        assert_eq!(footprint(&text) < rows * TREE_WORD_BYTES, are_hidden);
        assert_eq!(!crate::parse(&text).unwrap()[0].later_rows.is_empty(), are_hidden);
    }
}
