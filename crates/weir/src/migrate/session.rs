//! Gives a file that is resumed the session that its earlier statements made, or finds that it cannot.
//!
//! Settings and prepared statements are made again. Temporary relations and cursors cannot be: their rows came from
//! tables that have changed since. Without them a name could find a real table, so a file that still needs one is refused.

use std::collections::BTreeMap;

use weir_sql::script::{Entry, Kind, Subject};

/// The statements among those `done` that must be run again before the `rest`, or one whose lost effect the rest needs.
pub fn to_repeat<'a>(
    done: &'a [Entry<'a>],
    rest: &[Entry],
) -> Result<Vec<&'a Entry<'a>>, &'a Entry<'a>> {
    let mut prepared = BTreeMap::new();
    for statement in done {
        match &statement.subject {
            Subject::Prepares(name) => drop(prepared.insert(name, statement)),
            Subject::Deallocates(Some(name)) => drop(prepared.remove(name)),
            Subject::Deallocates(None) => prepared.clear(),
            _ => {}
        }
    }
    // One that is not needed may no longer be valid.
    prepared.retain(|name, _| rest.iter().any(|it| mentions(it, name)));
    for (name, maker) in temporary_objects(done) {
        let user = prepared.values().copied().chain(rest).find(|it| mentions(it, name));
        if user.is_some_and(|it| !makes_afresh(it, name)) {
            return Err(maker);
        }
    }
    let computes_setting = |it: &&Entry| {
        (!it.is_idempotent || matches!(it.subject, Subject::Prepares(_)))
            && it.tokens().any(|(_, word)| word.eq_ignore_ascii_case("set_config"))
    };
    if let Some(statement) = done.iter().find(computes_setting) {
        return Err(statement);
    }
    let is_needed = |it: &&Entry| match &it.subject {
        Subject::Prepares(name) => prepared.get(name).is_some_and(|last| last.offset == it.offset),
        Subject::Deallocates(Some(_)) => false,
        _ => !matches!(it.kind, Kind::Change | Kind::Read),
    };
    Ok(done.iter().filter(is_needed).collect())
}

/// Whether `statements` may do anything but change the settings of their session.
pub fn has_work(statements: &[Entry]) -> bool {
    statements.iter().any(|it| it.is_query || !matches!(it.kind, Kind::Session | Kind::Limit))
}

/// What `statements` may have left in their session, each with the statement that made it.
fn temporary_objects<'a>(statements: &'a [Entry<'a>]) -> BTreeMap<&'a str, &'a Entry<'a>> {
    let (mut objects, mut dropped) = (BTreeMap::<&str, _>::new(), BTreeMap::new());
    let (mut is_path_temporary, mut is_in_transaction) = (false, false);
    for statement in statements {
        match &statement.subject {
            Subject::Makes { name, is_temporary, is_dependent }
                if *is_temporary
                    || is_path_temporary
                    || *is_dependent && objects.keys().any(|it| mentions(statement, it)) =>
            {
                objects.insert(name, statement);
            }
            Subject::Drops(names) => {
                dropped.extend(names.iter().filter_map(|it| objects.remove_entry(&**it)))
            }
            _ => {}
        }
        if matches!(statement.kind, Kind::Undo | Kind::End { commits: false, .. }) {
            objects.append(&mut dropped);
        }
        match statement.kind {
            Kind::Begin => is_in_transaction = true,
            Kind::End { chains, .. } => is_in_transaction = chains,
            Kind::Session => is_path_temporary |= puts_temporary_schema_first(statement),
            _ => {}
        }
        if !is_in_transaction {
            dropped.clear();
        }
    }
    objects
}

/// Whether relations may be temporary from now on without saying so. The usual `public, pg_temp` does not do that.
fn puts_temporary_schema_first(statement: &Entry) -> bool {
    let text = statement.text.to_lowercase();
    text.split_once("pg_temp").is_some_and(|(before, _)| !before.trim_end().ends_with("public,"))
}

/// Whether `statement` makes a temporary object of this name, and so shows that the earlier one had gone.
fn makes_afresh(statement: &Entry, wanted: &str) -> bool {
    matches!(&statement.subject, Subject::Makes { name, is_temporary: true, .. } if name == wanted)
        && !mentions(statement, "if")
}

/// Whether `statement` may name this object, or a sequence or an index that is named after it. A string counts too.
fn mentions(statement: &Entry, name: &str) -> bool {
    let (name, is_letter) = (name.to_lowercase(), |it: char| it.is_alphanumeric() || it == '_');
    statement.tokens().any(|(_, token)| {
        let token = token.to_lowercase().replace("\"\"", "\"");
        token.match_indices(&name).any(|(at, _)| {
            let suffix =
                token[at + name.len()..].split(|it| !is_letter(it)).next().unwrap_or_default();
            let is_derived = suffix.starts_with('_')
                && ["_seq", "key", "_idx"].iter().any(|it| suffix.ends_with(it));
            !token[..at].ends_with(is_letter) && (suffix.is_empty() || is_derived)
        })
    })
}
