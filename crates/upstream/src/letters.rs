//! The few letters that have another case in Weir's Unicode than in the upstream's.
//!
//! To refuse every `lower` for their sake would serve nobody. So the upstream is asked which they are, and a column is
//! [marked](crate::marks) as lacking its cases before a reader can see a row that has one there. It stays so until the next copy.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use itertools::Itertools;
use parking_lot::Mutex;
use weir_expr::upper_case;
use weir_plan::Followed;
use weir_types::{Result, Value, lower_case};

use crate::catalog::{ColumnShape, Dependents, Locale, Shape, literal, literals, quoted};
use crate::editor::Editor;
use crate::term::{Haste, Term};
use crate::wire::Connection;
use crate::{altered, marks, query};

/// The letters beyond ASCII that have another case here.
static CASED: LazyLock<String> = LazyLock::new(|| {
    ('\u{80}'..'\u{20000}').filter(|&it| upper_case(it) != it || lower_case(it) != it).collect()
});

/// Fills in the [letters](Shape::other_letters) of `shapes`, which have just been read through `connection`.
pub async fn ask(connection: &mut Connection, shapes: &mut [Shape]) -> Result<()> {
    let has_unicode = |it: &Option<Locale>| {
        it.as_ref().is_some_and(|it| it.has_known_cases && !it.has_ascii_cases)
    };
    let own = shapes.iter().flat_map(|it| &it.columns).filter(|it| has_unicode(&it.locale));
    let default = shapes.first().filter(|it| has_unicode(&it.locale)).map(|_| "\"default\"");
    let (mut names, mut others) =
        (Vec::from_iter(own.filter_map(|it| it.collation.clone())), BTreeSet::new());
    names.extend(default.map(str::to_owned));
    // A role may read a column whose collation it cannot name.
    let usable = format!(
        "SELECT name FROM pg_collation, CAST(oid::regcollation AS text) name
         WHERE name = ANY (ARRAY[{}]::text[]) AND has_schema_privilege(collnamespace, 'USAGE')",
        literals(&Vec::from_iter(names.into_iter().unique()))
    );
    for name in connection.query(&usable).await?.concat() {
        let sql = format!(
            "SELECT upper(it), lower(it) FROM (SELECT {} COLLATE {name}) t (it)",
            literal(&CASED)
        );
        let [upper, lower] = connection.values(&sql).await?;
        let theirs = CASED.chars().zip(upper.chars().zip(lower.chars()));
        others.extend(
            theirs.filter(|&(it, cases)| cases != (upper_case(it), lower_case(it))).map(|it| it.0),
        );
    }
    let others = String::from_iter(others);
    shapes.iter_mut().for_each(|it| it.other_letters.clone_from(&others));
    Ok(())
}

/// Looks for those letters in the values of one table.
pub struct Finder {
    /// In order.
    letters: Vec<char>,
    /// The names of the columns that have had one.
    found: Mutex<BTreeSet<String>>,
}

impl Finder {
    pub fn new(shape: &Shape) -> Finder {
        Finder { letters: shape.other_letters.chars().collect(), found: Mutex::default() }
    }

    pub fn search(&self, column: &str, text: &str) {
        if !text.is_ascii() && text.chars().any(|it| self.letters.binary_search(&it).is_ok()) {
            self.found.lock().insert(column.to_owned());
        }
    }

    /// The numbers of the columns of `shape` that have had one.
    pub fn found(&self, shape: &Shape) -> Vec<i16> {
        let found = self.found.lock();
        shape.columns.iter().filter(|it| found.contains(&it.name)).map(|it| it.number).collect()
    }
}

/// Whether any row may have such a letter in `column`.
pub fn are_in(column: &ColumnShape, shape: &Shape, dependents: &Dependents) -> bool {
    dependents.lettered.contains(&column.number)
        || column.missing.iter().any(|it| it.chars().any(|it| shape.other_letters.contains(it)))
}

/// Marks these `columns` of the table of `shape`.
pub async fn record(term: &Term, shape: &Shape, columns: &[i16]) -> Result<()> {
    match columns {
        [] => Ok(()),
        _ => term.alter(Haste::MayWait, |it| stage(it, term, shape, columns, false)).await,
    }
}

fn stage(
    editor: &mut Editor,
    term: &Term,
    shape: &Shape,
    columns: &[i16],
    is_all: bool,
) -> Result<()> {
    let table = editor.table(shape)?;
    let mark = table.followed.as_deref().ok_or_else(altered)?;
    let (latest, mut dependents) = (Shape::of(mark)?, Dependents::of(mark));
    latest.is_same_table(shape).then_some(()).ok_or_else(altered)?;
    dependents.lettered.extend(columns);
    if is_all {
        dependents.letters_sought.clone_from(&shape.other_letters);
    }
    let dependents = dependents.encode();
    if dependents != mark.dependents {
        editor.mark(&table, Some(Followed { dependents, ..mark.clone() }));
    }
    marks::stage(editor, &latest, term.id)
}

/// Searches a table that was copied before its letters were known, as under an earlier release.
pub async fn search_old_rows(term: &Term, shape: &Shape, dependents: &Dependents) -> Result<()> {
    if shape.other_letters.chars().all(|it| dependents.letters_sought.contains(it)) {
        return Ok(());
    }
    let table = term.editor().await?.table(shape)?;
    let may_have_text = |it: &&ColumnShape| {
        table.column_named(&it.name).is_some_and(|it| marks::may_hold_text(&table.columns[it].ty))
    };
    let (columns, pattern) = (
        Vec::from_iter(shape.columns.iter().filter(may_have_text)),
        literal(&format!("[{}]", shape.other_letters)),
    );
    let tests = columns
        .iter()
        .map(|it| format!("bool_or({}::text ~ {pattern})", quoted(&it.name)))
        .join(", ");
    let mut found = Vec::new();
    if !columns.is_empty() {
        let rows = query::rows(term, &format!("SELECT {tests} FROM {}", shape.name())).await?;
        let answers = columns.iter().zip(rows.iter().flat_map(|it| it.iter()));
        found.extend(answers.filter(|(_, it)| **it == Value::Bool(true)).map(|(it, _)| it.number));
    }
    term.alter(Haste::MayWait, |it| stage(it, term, shape, &found, true)).await
}
