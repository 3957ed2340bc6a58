//! The two ways in which an answer may differ from PostgreSQL's. `docs/functions.md` lists both.

/// Whether two different answers, each `type: text` or a SQLSTATE, differ in one of those ways.
pub fn differs_as_documented(subject: &str, sql: &str, ours: &str, theirs: &str) -> bool {
    let (Some((ty, ours)), Some((their_ty, theirs))) =
        (ours.split_once(": "), theirs.split_once(": "))
    else {
        return false;
    };
    ty == their_ty
        && (is_choice_of_match(subject, sql, ty)
            || ty == "numeric" && is_last_digits(subject, ours, theirs))
}

/// A pattern with alternatives or a repeated group can match in several ways from one place.
/// That shows only if a part of it is not greedy. Whether it matches at all is never a choice.
fn is_choice_of_match(subject: &str, sql: &str, ty: &str) -> bool {
    let offers_choice = ["|", ")*", ")+", ")?", "){"].iter().any(|mark| sql.contains(mark));
    let shows = (subject == "substring" || subject.contains("regexp"))
        && ["*?", "+?", "??", "}?"].iter().any(|lazy| sql.contains(lazy));
    shows && ty != "boolean" && offers_choice
}

/// Powers and logarithms of over twenty digits, which agree in length and in all but the last tenth.
fn is_last_digits(subject: &str, ours: &str, theirs: &str) -> bool {
    let same = ours.bytes().zip(theirs.bytes()).take_while(|(a, b)| a == b).count();
    matches!(subject, "^" | "pow" | "power" | "exp" | "ln" | "log" | "log10")
        && ours.len() == theirs.len()
        && ours.len() > 20
        && same >= ours.len() * 9 / 10
}
