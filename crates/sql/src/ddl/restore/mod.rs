//! A schema as one value, for a backup, and the two calls that put it into a new cluster.
//!
//! An image holds the bound form of everything, so nothing depends on writing SQL back or on what
//! a name means today. Its ids are kept, which is why the cluster must never have used any.
//!
//! `weir_begin_restore` makes what rows need: databases, schemas, tables, indexes and sequences. `weir_finish_restore`
//! adds what needs the rows, or would let others at them: foreign keys, views and roles. It also
//! adds the checks and the partial unique indexes whose conditions are not [plain](is_plain).
//!
//! The rows of an earlier release may break any rule. So those are loaded with none in force, and tested before the finish.
//!
//! Each attempt is a *run*, with a number. A run owns an empty table, which is its fencing token: a
//! later run drops it, and so does the finish. Every step of a run reads or names that table, so the
//! log refuses a step that comes late.

mod image;

use std::sync::Arc;

use pg_query::protobuf::{CallStmt, DropBehavior};
use weir_expr::Expr;
use weir_plan::{
    Belonging, Catalog, Column, Edit, ForeignKey, Index, Namespace, NamespaceId, Object, ObjectId,
    Partial, Reader, RoleId, Sequence, Table, Timing,
};
use weir_types::{Error, HashMap, IndexId, Result, SequenceId, SqlState, TableId, Type, fuel};

use self::image::{Image, Key};
pub use self::image::{image, image_in};
use super::Advise;
use super::editor::Editor;
use super::outdated::outdated;
use crate::ast::{self, bail};

pub(crate) const BEGIN: &str = "weir_begin_restore";
pub(crate) const FINISH: &str = "weir_finish_restore";
/// A sequence that exists from the first call to the second. It starts at the current run's number.
/// Underscores are added to the name for as long as the backup has an object of that name.
pub const MARKER: &str = "weir_unfinished_restore";
/// The marker, and the current run's table with its index.
const OWN_OBJECTS: usize = 3;

/// The name of the table that exists for as long as `run` is the current run of a restore.
pub fn fence_of(run: i64) -> String {
    format!("weir_restore_{run}")
}

/// The error for a step of a run that is not the current one.
pub fn superseded() -> Error {
    out_of_turn("this is not the current run of a restore into this cluster")
}

/// The schema `public` of the database `weir`, which holds the marker and the fence.
fn own_schema(catalog: &Catalog) -> Option<NamespaceId> {
    Some(catalog.namespaces().named(Some(NamespaceId::WEIR), "public")?.id)
}

/// The fence with this name.
pub fn restore_object<'a>(catalog: &'a Catalog, name: &str) -> Option<&'a Object> {
    catalog.named(own_schema(catalog)?, name)
}

/// The marker of an unfinished restore. Any role may use its name, but only a restore gives it and its fence to `weir`.
pub(super) fn marker(catalog: &Catalog) -> Option<&Sequence> {
    let names = (0..).map(|underscores| format!("{MARKER}{}", "_".repeat(underscores)));
    names.map_while(|name| restore_object(catalog, &name)).find_map(|object| {
        let Object::Sequence(marker) = object else { return None };
        let fence = restore_object(catalog, &fence_of(marker.start))?;
        [object, fence]
            .iter()
            .all(|it| catalog.belonging(it).owner == RoleId::ROOT)
            .then_some(&**marker)
    })
}

impl Image {
    /// What the first call makes. Without foreign keys, tables can be loaded in any order, and side by side.
    fn loadable(&self) -> Vec<Object> {
        let indexes = HashMap::from_iter(self.indexes().map(|index| (index.id, index)));
        let tables = HashMap::from_iter(self.tables().map(|table| (table.id, table)));
        let loadable = self.stored.iter().filter_map(|object| match object {
            Object::Table(old) => {
                let mut table = Table { foreign_keys: Vec::new(), ..Table::clone(old) };
                table.checks.retain(|it| self.is_verified && !it.not_valid && is_plain(&it.expr));
                for (number, column) in table.columns.iter_mut().enumerate() {
                    column.not_null &=
                        self.is_verified || indexes[&old.primary].columns.contains(&number);
                }
                Some(Object::Table(table.into()))
            }
            Object::Index(index) if self.is_late(index) => None,
            Object::Index(index)
                if self.may_be_broken(index) && tables[&index.table].primary != index.id =>
            {
                Some(Object::Index(unenforced(index).into()))
            }
            other => Some(other.clone()),
        });
        loadable.collect()
    }

    fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.stored.iter().filter_map(|it| if let Object::Table(it) = it { Some(it) } else { None })
    }

    fn indexes(&self) -> impl Iterator<Item = &Arc<Index>> {
        self.stored.iter().filter_map(|it| if let Object::Index(it) = it { Some(it) } else { None })
    }

    fn may_be_broken(&self, index: &Index) -> bool {
        !self.is_verified || index.clauses.is_broken
    }

    /// Whether `index` is built once the rows are in.
    fn is_late(&self, index: &Index) -> bool {
        !self.may_be_broken(index)
            && index.partial.as_ref().is_some_and(|it| it.unique && !is_plain(&it.predicate))
    }

    /// Whether `catalog` is as the first call left it, but for the ids that loads give to indexes.
    fn is_begun_in(&self, catalog: &Catalog) -> bool {
        let is_there = |object: &Object| match (
            object,
            catalog.named(catalog.belonging(object).schema, object.name()),
        ) {
            (Object::Table(old), Some(Object::Table(new))) => {
                Table { primary: new.primary, ..Table::clone(old) } == **new
            }
            (Object::Index(old), Some(Object::Index(new))) => {
                Index { heir_of: new.heir_of, ..old.with_id(new.id) } == **new
            }
            (Object::Routine(_), _) => catalog.object(object.id()) == Some(object),
            (old, new) => Some(old) == new,
        };
        let early = self.loadable();
        marker(catalog).is_some_and(|marker| marker.id.0 == self.ids.clone().allocate())
            && catalog.objects().count() == early.len() + OWN_OBJECTS
            && catalog.roles().iter().count() == Catalog::default().roles().iter().count()
            && early.iter().all(is_there)
    }
}

/// What a backup holds of `catalog`, if it cannot have the rows of some `tables`. A restore would show those as empty, so
/// they are left out, with all that depends on them. So are temporary relations.
pub fn backed_up(catalog: &Catalog, tables: &[Object], advise: Advise) -> Result<Catalog> {
    let mut editor = Editor::new(catalog, 0, advise);
    let all = catalog.namespaces();
    let schemas = all.within(None).flat_map(|database| all.within(Some(database.id)));
    let temporary = Vec::from_iter(schemas.filter(|it| it.is_temporary()).map(|it| it.id));
    if !tables.is_empty() || !temporary.is_empty() {
        editor.remove_schemas(&temporary)?;
        editor.drop_objects(tables, DropBehavior::DropCascade)?;
        editor.drop_broken_routines(catalog, DropBehavior::DropCascade)?;
    }
    Ok(editor.catalog)
}

/// Whether `call` is one of the two.
pub(super) fn is_restore(call: &CallStmt) -> bool {
    let name = call.funccall.as_ref().and_then(|call| ast::names(&call.funcname).ok());
    matches!(name.as_deref(), Some([BEGIN | FINISH]))
}

/// Whether `call` is the second, for an image that does not vouch for all its rows.
pub(super) fn finishes_unverified(call: &CallStmt) -> bool {
    let call =
        call.funccall.as_ref().filter(|it| ast::names(&it.funcname).is_ok_and(|it| it == [FINISH]));
    let image = call.and_then(|call| Image::decode(&ast::constant_text(call.args.first()?)?).ok());
    image.is_some_and(|image| {
        !image.is_verified || image.tables().flat_map(|it| &it.foreign_keys).any(was_suspended)
    })
}

/// Whether `key` is in force and called valid, though rows may have been written without it.
fn was_suspended(key: &ForeignKey) -> bool {
    key.has_skipped && !(key.skips_checks || key.skips_actions || key.not_valid)
}

impl Editor {
    pub(super) fn restore(&mut self, call: &CallStmt) -> Result<()> {
        let call = call.funccall.as_ref().ok_or_else(ast::malformed)?;
        let arguments: Option<Vec<_>> = call.args.iter().map(ast::constant_text).collect();
        let arguments = arguments.unwrap_or_default();
        let runs: Option<Vec<i64>> = arguments.iter().skip(1).map(|run| run.parse().ok()).collect();
        match (&ast::names(&call.funcname)?[..], runs.as_deref()) {
            ([BEGIN], Some(&[run, previous])) if run > 0 && run != previous => {
                self.begin_restore(Image::decode(&arguments[0])?, run, previous)
            }
            ([FINISH], Some(&[run])) if run > 0 => {
                self.finish_restore(Image::decode(&arguments[0])?, run)
            }
            _ => bail!(INVALID_PARAMETER_VALUE, "a restore takes a schema and a run, as constants"),
        }
    }

    /// The number of the current run, or zero if no restore is unfinished.
    fn current_run(&self) -> i64 {
        marker(&self.catalog).map_or(0, |it| it.start)
    }

    /// Makes `run` the current run, in place of `previous`. It leaves that one's rows in the tables.
    fn begin_restore(&mut self, mut image: Image, run: i64, previous: i64) -> Result<()> {
        let is_begun = image.is_begun_in(&self.catalog);
        if !is_begun && self.catalog.ids() != Catalog::default().ids() {
            return Err(out_of_turn("the cluster is not new").with_hint(
                "Restore into one that has never had a table, view, sequence or role, even in a \
                 transaction that was rolled back.",
            ));
        }
        // This call can come late too, and must not then stop the run that has replaced its own.
        if self.current_run() != previous {
            return Err(out_of_turn("another run of the restore has begun"));
        }
        if is_begun {
            self.remove_fence(previous)?;
        } else {
            let stored = image.loadable().into_iter().map(Edit::Put);
            let namespaces = self.catalog.namespaces().edits_to(&image.namespaces);
            self.catalog.apply(&Vec::from_iter(stored.chain(namespaces)));
        }
        // Its id is above the image's, so none of those is handed out while the rows are loaded.
        let id = SequenceId(image.ids.allocate());
        let schema = own_schema(&self.catalog).unwrap_or_else(|| {
            let lent = NamespaceId(image.ids.allocate());
            self.put_namespace(Namespace::schema(lent, NamespaceId::WEIR, "public", RoleId::ROOT));
            lent
        });
        let belongs = Belonging { schema, owner: RoleId::ROOT };
        let mut name = MARKER.to_owned();
        while restore_object(&self.catalog, &name)
            .is_some_and(|it| it.id() != ObjectId::Sequence(id))
        {
            name.push('_');
        }
        self.put(Sequence { belongs, start: run, ..Sequence::new(id, &name) });
        self.put_fence(run, belongs)
    }

    fn put_fence(&mut self, run: i64, belongs: Belonging) -> Result<()> {
        let (name, mut ids) = (fence_of(run), self.catalog.ids());
        self.claim(belongs.schema, &name, false)?;
        let (id, primary) = (TableId(ids.allocate()), IndexId(ids.allocate()));
        let key = Index {
            name: self.choose_name(belongs.schema, &[name.as_str()], "pkey"),
            unique: true,
            constraint: true,
            ..Index::new(primary, id, vec![0])
        };
        let columns = vec![Column { not_null: true, ..Column::new("id", Type::Int8) }];
        self.put(Table { belongs, ..Table::new(id, name, columns, primary) });
        self.put(key);
        Ok(())
    }

    fn remove_fence(&mut self, run: i64) -> Result<()> {
        let Some(Object::Table(fence)) = restore_object(&self.catalog, &fence_of(run)).cloned()
        else {
            return Err(superseded());
        };
        self.remove(ObjectId::Index(fence.primary));
        self.remove(ObjectId::Table(fence.id));
        Ok(())
    }

    fn finish_restore(&mut self, mut image: Image, run: i64) -> Result<()> {
        if self.current_run() != run {
            return Err(superseded());
        }
        if !image.is_begun_in(&self.catalog) {
            return Err(out_of_turn("the schema is not as the restore's beginning left it"));
        }
        self.remove_fence(run)?;
        self.remove(ObjectId::Sequence(SequenceId(image.ids.allocate())));
        let views = image.views.iter().map(|(view, _)| Edit::from(view.clone()));
        let roles = image.roles.iter().cloned().map(Edit::PutRole);
        let namespaces = self.catalog.namespaces().edits_to(&image.namespaces);
        self.catalog.apply(&Vec::from_iter(views.chain(roles).chain(namespaces)));
        // These come before the foreign keys, which may need them, and whose own indexes must not take their names.
        self.enforce_rules(&image);
        for table in image.tables() {
            fuel::check_stop()?;
            for key in &table.foreign_keys {
                let old = image.stored.iter().find(|o| o.id() == ObjectId::Index(key.references));
                let new = old.and_then(|old| {
                    self.catalog.index_named(self.catalog.belonging(old).schema, old.name())
                });
                let references = new.expect("a foreign key refers to a user's index").id;
                self.index_references(table.id, &key.columns)?;
                let has_skipped = key.has_skipped && !was_suspended(key);
                let key = ForeignKey { references, has_skipped, ..key.clone() };
                self.edit_table(table.id, |table| table.foreign_keys.push(key));
            }
        }
        // A plain view is complete already, and each `put` goes through the whole catalog.
        for (mut view, keys) in image.views.into_iter().filter(|(view, _)| view.materialized) {
            for Key { name, columns, clauses, learned } in keys {
                view.readers.push(Reader {
                    clauses,
                    learned,
                    ..self.reader(&view, name, columns, None)
                });
            }
            self.put_view(view)?;
        }
        if !image.is_verified {
            let outdated = outdated(self.catalog.objects(), &self.catalog)?;
            outdated.into_iter().try_for_each(|id| self.rebind(id, None))?;
        }
        Ok(())
    }

    /// Gives the tables all the checks, `NOT NULL`s and indexes of `image`, as they are there.
    fn enforce_rules(&mut self, image: &Image) {
        let mut edits = Vec::new();
        for table in image.tables() {
            let loaded = self.table(table.id);
            let whole =
                Table { primary: loaded.primary, foreign_keys: Vec::new(), ..Table::clone(table) };
            edits.extend((whole != *loaded).then(|| whole.into()));
        }
        for index in image.indexes() {
            let mut indexes = self.catalog.indexes_of(index.table).iter();
            let loaded = indexes.find(|it| it.name == index.name).cloned();
            let (id, heir_of) = match &loaded {
                Some(loaded) => (loaded.id, loaded.heir_of),
                None => (IndexId(self.fresh_id()), None),
            };
            let whole = Index { heir_of, ..index.with_id(id) };
            edits.extend((Some(&whole) != loaded.as_deref()).then(|| whole.into()));
        }
        self.catalog.apply(&edits);
    }
}

/// `index`, as one that is about no row, and so refuses none. It stores the rows that `index` does.
fn unenforced(index: &Index) -> Index {
    let definition = weir_plan::Definition { sql: "SELECT false".into(), ..Default::default() };
    let sieve = index.sieve().cloned().unwrap_or_default();
    let partial = Some(Partial { predicate: Expr::FALSE, definition, unique: false, sieve });
    let mut index = Index { unique: false, constraint: false, partial, ..index.clone() };
    index.clauses.timing = Timing::NotDeferrable;
    index
}

/// Whether a load can apply `condition` to any row, with the outcome that it had before. One that reads the clock
/// may be false today. One that makes a value may need more memory than a load leaves.
fn is_plain(condition: &Expr) -> bool {
    let makes_value =
        |expr: &Expr| matches!(expr, Expr::Call(..) | Expr::Cast(..) | Expr::Array(_));
    !condition.uses_now() && !condition.is_volatile() && !condition.contains(&makes_value)
}

fn out_of_turn(message: &str) -> Error {
    Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}
