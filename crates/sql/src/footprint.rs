//! Guesses how much memory a text will take to parse and bind, in one pass that takes none.

/// The text is copied for the parser and by it, and its literals into the tree and then the plan.
pub(crate) const TEXT_COPIES: usize = 4;
/// What a name or a literal takes with its punctuation, in a tree.
const TREE_WORD_BYTES: usize = 1400;
/// What it takes among the later rows of an `INSERT`, which are never all in a tree at once.
const ROW_WORD_BYTES: usize = 160;
/// How many words of an `INSERT`'s rows may be in a tree at once.
const BATCH_WORDS: usize = 512;

/// About the most memory that parsing and binding `text` takes at any moment.
pub fn footprint(text: &str) -> usize {
    let mut bytes = TEXT_COPIES * text.len();
    let (mut is_insert, mut row_words) = (false, None);
    for word in words(text.as_bytes()) {
        match word {
            b";" => (is_insert, row_words) = (false, None),
            _ if word.eq_ignore_ascii_case(b"insert") => is_insert = true,
            _ if word.eq_ignore_ascii_case(b"select") && row_words.is_none() => is_insert = false,
            _ if word.eq_ignore_ascii_case(b"values") && is_insert => row_words = Some(0),
            _ => row_words = row_words.map(|words| words + 1),
        }
        bytes += if row_words > Some(BATCH_WORDS) { ROW_WORD_BYTES } else { TREE_WORD_BYTES };
    }
    bytes
}

/// Names, numbers, quoted strings and semicolons.
fn words(mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_letter =
        |byte: &u8| byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'.' | 0x80..);
    std::iter::from_fn(move || {
        text = &text[text.iter().position(|byte| is_letter(byte) || b"';".contains(byte))?..];
        let length = match text[0] {
            b';' => Some(1),
            b'\'' => text[1..].iter().position(|&byte| byte == b'\'').map(|inner| inner + 2),
            _ => text.iter().position(|byte| !is_letter(byte)),
        };
        text.split_off(..length.unwrap_or(text.len()))
    })
}

#[test]
fn the_rows_of_one_insert_cost_less_than_as_many_statements_or_as_long_a_list() {
    let rows = ", (1, 'a b c; d')".repeat(10_000);
    let bulk = footprint(&format!("INSERT INTO t VALUES (1, 'a'){rows}"));
    assert!((3 << 20..6 << 20).contains(&bulk), "{bulk}");
    assert!(footprint(&format!("SELECT (1, 'a') IN ((1, 'a'){rows})")) > 5 * bulk);
    assert!(footprint(&"INSERT INTO t VALUES (1, 'a');".repeat(10_000)) > 5 * bulk);
}
