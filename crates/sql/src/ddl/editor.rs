//! A catalog in the middle of one statement: names, ids, and the errors about them.

use std::borrow::Borrow;
use std::sync::Arc;

use pg_query::protobuf::RangeVar;
use weir_plan::{
    Advice, Belonging, Catalog, Edit, Ids, Index, NamespaceId, Object, ObjectId, Privilege, Reader,
    SearchPath, Table, View,
};
use weir_types::datetime::Zone;
use weir_types::{Error, Notice, Result, SqlState, TableId};

use super::Advise;
use crate::ast::{self, bail};
use crate::bind;
use crate::viewpoint::{Named, Viewpoint, no_such_relation, reader_named};

/// PostgreSQL's longest identifier.
const MAX_NAME_BYTES: usize = 63;

/// Each edit takes effect at once, so that the next step of the statement sees it.
pub(super) struct Editor {
    pub catalog: Catalog,
    pub now: i64,
    /// The zone that the statement's definitions are written in.
    pub zone: Zone,
    /// The checks that have another, by their names as SQL.
    pub check_zones: std::collections::BTreeMap<String, Zone>,
    /// Whether the statement's session has `IntervalStyle = iso_8601`.
    pub has_iso_intervals: bool,
    /// Whether a new partial index may leave rows out.
    pub may_be_sparse: bool,
    /// Who sent the statement, and where its names are looked for.
    pub path: SearchPath,
    /// Whether a subscription did.
    pub is_subscriptions: bool,
    pub advise: Advise,
    pub notices: Vec<Notice>,
    pub rewrite: Option<super::rewrite::Rewrite>,
    /// The tables that it has given new ids, each with its old id and its new.
    pub successors: Vec<(TableId, TableId)>,
    pub reuse: super::Reuse,
    pub ids: Ids,
}

impl Editor {
    pub fn new(catalog: &Catalog, now: i64, advise: Advise) -> Editor {
        let (zone, check_zones, path, notices, rewrite, successors) = Default::default();
        Editor {
            catalog: catalog.clone(),
            now,
            zone,
            check_zones,
            has_iso_intervals: false,
            is_subscriptions: false,
            may_be_sparse: false,
            path,
            advise,
            notices,
            rewrite,
            successors,
            reuse: super::Reuse::default(),
            ids: catalog.ids(),
        }
    }

    pub fn finish(self) -> (Catalog, Vec<Notice>) {
        (self.catalog, self.notices)
    }

    /// Refuses a `text` that prints an interval, if the session has another style than that of checks, materialized views
    /// and the rows that a migration makes.
    pub fn check_interval_style(&self, text: bind::Text, defined: bind::Defined) -> Result<()> {
        self.refuse_restyled(
            self.has_iso_intervals && bind::prints_interval(text, defined, &self.catalog)?,
        )
    }

    /// Likewise, for what is known to print one or not.
    pub fn refuse_restyled(&self, prints_interval: bool) -> Result<()> {
        if !(self.has_iso_intervals && prints_interval) {
            return Ok(());
        }
        Err(Error::unsupported(
            "making text of an interval in this statement, under IntervalStyle iso_8601,",
        )
        .with_hint("Run it under SET IntervalStyle = postgres."))
    }

    pub fn zone_of_check(&self, name: &str) -> &Zone {
        self.check_zones.get(&weir_expr::quote_ident(name)).unwrap_or(&self.zone)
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
            let name = self.implicit_name(&index);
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

    pub fn viewpoint(&self) -> Viewpoint<'_> {
        Viewpoint::new(&self.catalog, self.path.clone())
    }

    /// A relation that the statement names, which must exist.
    pub fn relation(&self, name: Option<&RangeVar>) -> Result<Object> {
        let name = name.ok_or_else(ast::malformed)?;
        match self.viewpoint().find(name)?.ok_or_else(|| no_such_relation(name))? {
            Named::Object(object) => Ok(object.clone()),
            Named::Reader(..) => Err(Error::unsupported("this use of an index on a view")),
            Named::System(table) => Err(table.is_read_only()),
        }
    }

    /// The relation that the statement changes, which must be its role's.
    pub fn subject(&self, name: Option<&RangeVar>) -> Result<Object> {
        let object = self.relation(name)?;
        self.check_owner(&object).map(|()| object)
    }

    pub fn check_owner(&self, object: &Object) -> Result<()> {
        if !self.viewpoint().acts_for(self.catalog.belonging(object).owner) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be owner of {}", describe(object));
        }
        Ok(())
    }

    /// Fails unless the statement's role has `privilege` on `object`.
    pub fn require(&self, privilege: Privilege, object: ObjectId) -> Result<()> {
        crate::Needs::only(vec![(object, privilege)]).check(self.path.role, &self.catalog)
    }

    /// The schema, the owner and the name of the relation that the statement makes.
    pub fn new_name<'n>(&self, name: Option<&'n RangeVar>) -> Result<(Belonging, &'n str)> {
        let (relation, viewpoint) = (name.ok_or_else(ast::malformed)?, self.viewpoint());
        let is_temporary = relation.relpersistence == "t";
        let usual = if is_temporary {
            viewpoint.temporary_schema()
        } else {
            viewpoint.listed().first().copied()
        };
        let Some(schema) = viewpoint.qualifier(relation)?.or(usual) else {
            bail!(INVALID_SCHEMA_NAME, "no schema has been selected to create in")
        };
        if is_temporary && !viewpoint.is_temporary(schema) {
            bail!(
                INVALID_TABLE_DEFINITION,
                "cannot create temporary relation in non-temporary schema"
            );
        }
        viewpoint.require(Privilege::Create, schema)?;
        Ok((Belonging { schema, owner: self.path.role }, &relation.relname))
    }

    pub fn is_taken(&self, schema: NamespaceId, name: &str) -> bool {
        self.catalog.named(schema, name).is_some()
            || reader_named(&self.catalog, schema, name).is_some()
    }

    /// Whether a relation called `name` is to be made. It is not if one exists and that is `fine`.
    pub fn claim(&mut self, schema: NamespaceId, name: &str, fine: bool) -> Result<bool> {
        if !self.is_taken(schema, name) {
            return Ok(true);
        }
        let message = format!("relation \"{name}\" already exists");
        self.skip(fine, Error::new(SqlState::DUPLICATE_TABLE, message)).map(|()| false)
    }

    /// Turns `error` into a notice if the statement said `IF EXISTS` or `IF NOT EXISTS`.
    pub fn skip(&mut self, allowed: bool, error: Error) -> Result<()> {
        if !allowed
            || matches!(
                error.code,
                SqlState::INSUFFICIENT_PRIVILEGE | SqlState::FEATURE_NOT_SUPPORTED
            )
        {
            return Err(error);
        }
        self.notices.push(Notice::new(format!("{}, skipping", error.message)));
        Ok(())
    }

    /// A name like PostgreSQL's `votes_story_id_idx` that no relation has.
    pub fn choose_name(
        &self,
        schema: NamespaceId,
        parts: &[impl Borrow<str>],
        label: &str,
    ) -> String {
        choose_name(parts, label, |name| self.is_taken(schema, name))
    }

    /// A name for an index that Weir keeps for itself.
    pub fn implicit_name(&self, index: &Index) -> String {
        let table = self.table(index.table);
        self.choose_name(table.belongs.schema, &name_parts(&table, &index.columns), "auto")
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
    let columns = columns.iter().map(|&column| &table.columns[column]);
    let columns = columns.map(|column| if column.hidden { "expr" } else { column.name.as_str() });
    std::iter::once(table.name.as_str()).chain(columns).collect()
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
        Object::Enum(_) | Object::Domain(_) => "type",
        Object::Routine(_) => "function",
        Object::Sequence(_) => "sequence",
    }
}

pub(crate) fn describe(object: &Object) -> String {
    match object {
        Object::Routine(routine) => format!("function {}", routine.signature()),
        _ => format!("{} {}", kind_of(object), object.name()),
    }
}

pub(super) fn wrong_kind(name: &str, wanted: &str) -> Error {
    let article = if wanted == "index" { "an" } else { "a" };
    Error::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not {article} {wanted}"))
}
