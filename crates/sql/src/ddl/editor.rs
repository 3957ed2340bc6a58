//! A catalog in the middle of one statement: names, ids, and the errors about them.

use std::borrow::Borrow;
use std::sync::Arc;

use pg_query::protobuf::RangeVar;
use weir_plan::{Advice, Catalog, Edit, Ids, Index, Object, ObjectId, Reader, Table, View};
use weir_types::datetime::Zone;
use weir_types::{Error, Notice, Result, SqlState, TableId};

use super::Advise;
use crate::ast::refuse;
use crate::bind;

/// PostgreSQL's longest identifier.
const MAX_NAME_BYTES: usize = 63;

/// Each edit takes effect at once, so that the next step of the statement sees it.
pub(super) struct Editor {
    pub catalog: Catalog,
    pub now: i64,
    /// The zone that the statement's definitions are written in.
    pub zone: Zone,
    pub advise: Advise,
    pub notices: Vec<Notice>,
    ids: Ids,
}

impl Editor {
    pub fn new(catalog: &Catalog, now: i64, advise: Advise) -> Editor {
        let (zone, notices) = Default::default();
        Editor { catalog: catalog.clone(), now, zone, advise, notices, ids: catalog.ids() }
    }

    pub fn finish(self) -> (Catalog, Vec<Notice>) {
        (self.catalog, self.notices)
    }

    pub fn fresh_id(&mut self) -> u32 {
        self.ids.allocate()
    }

    /// Asks what `reader` needs, and makes that. Gives the reader with its indexes listed, and any notices.
    pub fn provide_for(&mut self, view: &View, reader: &Reader) -> Result<(Reader, Vec<Notice>)> {
        let Advice { made, indexes, notices } =
            (self.advise)(view, reader, &self.catalog, &mut || self.ids.allocate())?;
        for object in made {
            let Object::Index(index) = object else {
                self.put(Edit::Put(object));
                continue;
            };
            let name =
                self.choose_name(&name_parts(&self.table(index.table), &index.columns), "auto");
            self.put(Index { name, ..Index::clone(&index) });
        }
        Ok((Reader { indexes, ..reader.clone() }, notices))
    }

    pub fn put(&mut self, object: impl Into<Edit>) {
        let edit = object.into();
        // The stores delete whatever no index points to, and never move rows.
        if let Edit::Put(Object::Index(new)) = &edit
            && let Some(old) = self.catalog.index(new.id)
        {
            assert_eq!(
                (new.table, &new.columns, new.storage()),
                (old.table, &old.columns, old.storage()),
                "an index that keeps its id keeps its rows where they are"
            );
        }
        self.catalog.apply(&[edit]);
    }

    pub fn remove(&mut self, id: ObjectId) {
        self.catalog.apply(&[Edit::Remove(id)]);
    }

    pub fn table(&self, id: TableId) -> Arc<Table> {
        self.catalog.table(id).expect("the table is in the catalog").clone()
    }

    pub fn edit_table(&mut self, id: TableId, edit: impl FnOnce(&mut Table)) {
        let mut table = Table::clone(&self.table(id));
        edit(&mut table);
        // As in PostgreSQL, a row is tested in this order. So one check can guard the next from an error.
        table.checks.sort_by(|a, b| a.name.cmp(&b.name));
        self.put(table);
    }

    /// The relation that a statement names, which must exist.
    pub fn relation(&self, name: &str) -> Result<Object> {
        self.catalog.named(name).filter(|it| !matches!(it, Object::Enum(_))).cloned().ok_or_else(
            || Error::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist")),
        )
    }

    /// The reader that `CREATE INDEX` on a view gave this name.
    pub fn reader_named(&self, name: &str) -> Option<(&Arc<View>, &Reader)> {
        self.catalog.views().find_map(|view| {
            Some((view, view.readers.iter().find(|r| r.name.as_deref() == Some(name))?))
        })
    }

    pub fn is_taken(&self, name: &str) -> bool {
        self.catalog.named(name).is_some() || self.reader_named(name).is_some()
    }

    /// Whether a relation called `name` is to be made. It is not if one exists and that is `fine`.
    pub fn claim(&mut self, name: &str, fine: bool) -> Result<bool> {
        if !self.is_taken(name) {
            return Ok(true);
        }
        let message = format!("relation \"{name}\" already exists");
        self.skip(fine, Error::new(SqlState::DUPLICATE_TABLE, message)).map(|()| false)
    }

    /// Turns `error` into a notice if the statement said `IF EXISTS` or `IF NOT EXISTS`.
    pub fn skip(&mut self, allowed: bool, error: Error) -> Result<()> {
        if !allowed {
            return Err(error);
        }
        self.notices.push(Notice::new(format!("{}, skipping", error.message)));
        Ok(())
    }

    /// A name like PostgreSQL's `votes_story_id_idx` that no relation has.
    pub fn choose_name(&self, parts: &[impl Borrow<str>], label: &str) -> String {
        choose_name(parts, label, |name| self.is_taken(name))
    }
}

/// `parts` and `label` joined, shortened to fit, and numbered until the result is not `taken`.
pub(super) fn choose_name(
    parts: &[impl Borrow<str>],
    label: &str,
    taken: impl Fn(&str) -> bool,
) -> String {
    let (table, columns): (&str, _) = (parts[0].borrow(), parts[1..].join("_"));
    let numbered = |number: u32| {
        let suffix = if number == 0 { format!("_{label}") } else { format!("_{label}{number}") };
        let separator = if columns.is_empty() { "" } else { "_" };
        let room = MAX_NAME_BYTES - suffix.len() - separator.len();
        // Later statements name it as PostgreSQL would have, which takes bytes from whichever half is longer.
        let of_columns = columns.len().min((room / 2).max(room.saturating_sub(table.len())));
        let table = &table[..table.floor_char_boundary(room - of_columns)];
        format!("{table}{separator}{}{suffix}", &columns[..columns.floor_char_boundary(of_columns)])
    };
    (0..).map(numbered).find(|name| !taken(name)).expect("a catalog is finite")
}

/// What an index is named after: its relation, and its keys and included columns, of which any that recur are numbered.
pub(super) fn index_name_parts(parts: &[&str]) -> Vec<String> {
    let mut numbered = vec![parts[0].to_owned()];
    // More than these cannot show in a name.
    for column in parts[1..].iter().take(MAX_NAME_BYTES) {
        let mut names =
            std::iter::once(column.to_string()).chain((1..).map(|nth| format!("{column}{nth}")));
        numbered.extend(names.find(|name| !numbered[1..].contains(name)));
    }
    numbered
}

/// The table's name, then the names of `columns`.
pub(super) fn name_parts<'a>(table: &'a Table, columns: &[usize]) -> Vec<&'a str> {
    let columns = columns.iter().map(|&column| table.columns[column].name.as_str());
    std::iter::once(table.name.as_str()).chain(columns).collect()
}

/// The name of the relation that a statement is about.
pub(super) fn subject(relation: Option<&RangeVar>) -> Result<&str> {
    bind::relation_name(relation.ok_or_else(crate::ast::malformed)?)
}

/// The name of the relation that a statement makes.
pub(super) fn new_name(relation: Option<&RangeVar>) -> Result<&str> {
    let relation = relation.ok_or_else(crate::ast::malformed)?;
    refuse(relation.relpersistence == "t", "TEMPORARY")?;
    refuse(relation.relpersistence == "u", "UNLOGGED")?;
    bind::name_in_public(relation)
}

pub(super) fn column_of(table: &Table, name: &str) -> Result<usize> {
    table.column_named(name).ok_or_else(|| {
        let message = format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
        Error::new(SqlState::UNDEFINED_COLUMN, message)
    })
}

/// What PostgreSQL's messages call an object.
pub(super) fn kind_of(object: &Object) -> &'static str {
    match object {
        Object::Table(_) => "table",
        Object::Index(_) => "index",
        Object::View(view) if view.materialized => "materialized view",
        Object::View(_) => "view",
        Object::Enum(_) => "type",
        Object::Sequence(_) => "sequence",
    }
}

pub(crate) fn describe(object: &Object) -> String {
    format!("{} {}", kind_of(object), object.name())
}

pub(super) fn wrong_kind(name: &str, wanted: &str) -> Error {
    let article = if wanted == "index" { "an" } else { "a" };
    Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not {article} {wanted}"))
}
