//! What may be shown of a statement's text.

use crate::ddl::{RESTORE_BEGIN, RESTORE_FINISH};
use crate::subscription::before_connection_string;

/// As much of `text` as is sure to hold no password, verifier or connection string. It may be misspelt or cut short, so it is not parsed.
pub fn before_secrets(text: &str) -> &str {
    let text = before_connection_string(text);
    let call = [RESTORE_BEGIN, RESTORE_FINISH]
        .iter()
        .filter_map(|name| Some(text.find(name)? + name.len()))
        .min();
    let text = &text[..call.unwrap_or(text.len())];
    let mut words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    let mut next =
        |any: &[&str]| words.find(|word| any.iter().any(|it| word.eq_ignore_ascii_case(it)));
    let password = next(&["create", "alter"])
        .and_then(|_| next(&["role", "user", "group"]))
        .and_then(|_| next(&["password", "identified"]));
    password.map_or(text, |word| &text[..word.as_ptr().addr() - text.as_ptr().addr() + word.len()])
}

#[test]
fn no_spelling_of_a_password_is_shown() {
    for text in [
        "CREATE ROLE web LOGIN PASSWORD 'x'",
        "select 1; Alter /* it */ User web Encrypted Password'x' VALID UNTIL 'infinity'",
        "CREATE GROUP web PASSWORD $$x$$",
        "DO $$ BEGIN CREATE ROLE web PASSWORD E'x",
        "ALTER ROLE web PASSWORD x",
        "CREATE SUBSCRIPTION s CONNECTION 'password=x'",
        "CALL weir_begin_restore('x', '1', '0')",
        "CALL weir_finish_restore('x', '1')",
    ] {
        assert!(!before_secrets(text).contains('x'), "{text}");
    }
    let other = "SELECT role, password FROM users WHERE name = 'a'";
    assert_eq!(before_secrets(other), other);
}
