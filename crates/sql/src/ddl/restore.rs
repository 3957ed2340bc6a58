//! A schema as one value, for a backup, and the two calls that put it into a new cluster.
//!
//! An image holds the bound form of everything, so nothing depends on writing SQL back or on what
//! a name means today. Its ids are kept, which is why the cluster must never have used any.
//!
//! `weir_begin_restore` makes what rows need: tables, indexes and sequences. `weir_finish_restore`
//! adds what needs the rows, or would let others at them: foreign keys, views and roles.

use std::sync::Arc;

use base64::{Engine, prelude::BASE64_STANDARD};
use pg_query::protobuf::CallStmt;
use serde::{Deserialize, Serialize};
use weir_plan::{
    Catalog, Edit, ForeignKey, Ids, Index, Object, ObjectId, Role, Sequence, Table, View,
};
use weir_types::{Error, Result, SequenceId, SqlState, Type};

use super::editor::Editor;
use crate::ast::{self, bail};

/// To be raised whenever the encoding of anything in an [`Image`] changes. A test restores an image
/// that is checked in, and fails if that no longer means what it did.
const FORMAT: u32 = 5;
const BEGIN: &str = "weir_begin_restore";
const FINISH: &str = "weir_finish_restore";
/// A sequence that exists from the first call to the second.
const MARKER: &str = "weir_unfinished_restore";

/// All that users have made. Stored tables and implicit indexes are left out, and derived again.
#[derive(Serialize, Deserialize)]
struct Image {
    ids: Ids,
    /// Tables, indexes and sequences.
    stored: Vec<Object>,
    views: Vec<(View, Vec<Key>)>,
    roles: Vec<Arc<Role>>,
}

/// What a reader was asked to be.
#[derive(Serialize, Deserialize)]
struct Key {
    name: Option<String>,
    columns: Vec<usize>,
}

/// The argument with which the two calls restore `catalog`, in which no migration has a part.
pub fn image(catalog: &Catalog) -> Result<String> {
    if catalog.named(MARKER).is_some() {
        return Err(out_of_turn("the cluster holds an unfinished restore"));
    }
    let stored = catalog.objects().filter_map(|object| match object {
        Object::Table(table) if table.derivation.is_some() => None,
        Object::Table(_) | Object::Sequence(_) => Some(object.clone()),
        Object::Index(index) if !index.implicit => {
            Some(Object::Index(Arc::new(Index { heir_of: None, ..Index::clone(index) })))
        }
        Object::Index(_) | Object::View(_) => None,
    });
    let views = catalog.views().map(|view| {
        let mut view = View::clone(view);
        let keys = view.readers.drain(..).map(|r| Key { name: r.name, columns: r.key }).collect();
        (view, keys)
    });
    let roles = catalog.roles().iter().cloned().collect();
    let (stored, views) = (stored.collect(), views.collect());
    Ok(Image { ids: catalog.ids(), stored, views, roles }.encode())
}

impl Image {
    fn encode(&self) -> String {
        let bytes = postcard::to_stdvec(self).expect("a catalog can be encoded");
        format!("{FORMAT}:{}:{}", crc32fast::hash(&bytes), BASE64_STANDARD.encode(bytes))
    }

    fn decode(text: &str) -> Result<Image> {
        let damaged = || Error::new(SqlState::INVALID_PARAMETER_VALUE, "the schema is damaged");
        let (format, rest) = text.split_once(':').ok_or_else(damaged)?;
        if format.parse::<u32>().map_err(|_| damaged())? != FORMAT {
            return Err(Error::unsupported(format_args!("a schema in format {format}"))
                .with_hint("Restore it with the version of Weir that made the backup."));
        }
        let (checksum, body) = rest.split_once(':').ok_or_else(damaged)?;
        let bytes = BASE64_STANDARD.decode(body).ok();
        let bytes = bytes.filter(|bytes| checksum.parse() == Ok(crc32fast::hash(bytes)));
        bytes.and_then(|bytes| weir_types::decode(&bytes).ok()).ok_or_else(damaged)
    }

    /// Whether `catalog` is as the first call left it, but for the ids that loads give to indexes.
    fn is_begun_in(&self, catalog: &Catalog) -> bool {
        let is_there = |object: &Object| match (object, catalog.named(object.name())) {
            (Object::Table(old), Some(Object::Table(new))) => {
                Table { primary: new.primary, ..unlinked(old) } == **new
            }
            (Object::Index(old), Some(Object::Index(new))) => {
                Index { id: new.id, heir_of: new.heir_of, ..Index::clone(old) } == **new
            }
            (old, new) => Some(old) == new,
        };
        let marker = catalog.sequence_named(MARKER);
        marker.is_some_and(|marker| marker.id.0 == self.ids.clone().allocate())
            && catalog.objects().count() == self.stored.len() + 1
            && catalog.roles().iter().count() == Catalog::default().roles().iter().count()
            && self.stored.iter().all(is_there)
    }
}

/// Whether `call` is one of the two.
pub(super) fn is_restore(call: &CallStmt) -> bool {
    let name = call.funccall.as_ref().and_then(|call| ast::names(&call.funcname).ok());
    matches!(name.as_deref(), Some([BEGIN | FINISH]))
}

impl Editor {
    pub(super) fn restore(&mut self, call: &CallStmt) -> Result<()> {
        let call = call.funccall.as_ref().ok_or_else(ast::malformed)?;
        let text = if let [text] = &call.args[..] { ast::constant_text(text) } else { None };
        let Some(text) = text else {
            bail!(INVALID_PARAMETER_VALUE, "a restore takes a schema, as a constant")
        };
        match ast::names(&call.funcname)?[..] {
            [BEGIN] => self.begin_restore(Image::decode(&text)?),
            _ => self.finish_restore(Image::decode(&text)?),
        }
    }

    fn begin_restore(&mut self, mut image: Image) -> Result<()> {
        if image.is_begun_in(&self.catalog) {
            return Ok(());
        }
        if self.catalog.ids() != Catalog::default().ids() {
            return Err(out_of_turn("the cluster is not new").with_hint(
                "Restore into one that has never had a table, view, sequence or role, even in a \
                 transaction that was rolled back.",
            ));
        }
        // Its id is above the image's, so none of those is handed out while the rows are loaded.
        let marker = Sequence {
            id: SequenceId(image.ids.allocate()),
            name: MARKER.to_owned(),
            ty: Type::Int8,
            start: 1,
            increment: 1,
            min: 1,
            max: i64::MAX,
            owner: None,
        };
        let stored = image.stored.into_iter().map(|object| match object {
            Object::Table(table) => unlinked(&table).into(),
            other => Edit::Put(other),
        });
        self.catalog.apply(&Vec::from_iter(stored.chain([marker.into()])));
        Ok(())
    }

    fn finish_restore(&mut self, mut image: Image) -> Result<()> {
        if !image.is_begun_in(&self.catalog) {
            return Err(out_of_turn("the schema is not as the restore's beginning left it"));
        }
        self.remove(ObjectId::Sequence(SequenceId(image.ids.allocate())));
        let views = image.views.iter().map(|(view, _)| Edit::from(view.clone()));
        let roles = image.roles.iter().cloned().map(Edit::PutRole);
        self.catalog.apply(&Vec::from_iter(views.chain(roles)));
        for object in &image.stored {
            let Object::Table(table) = object else { continue };
            for key in &table.foreign_keys {
                let old = image.stored.iter().find(|o| o.id() == ObjectId::Index(key.references));
                let new = old.and_then(|old| self.catalog.index_named(old.name()));
                let references = new.expect("a foreign key refers to a user's index").id;
                self.index_references(table.id, &key.columns);
                let key = ForeignKey { references, ..key.clone() };
                self.edit_table(table.id, |table| table.foreign_keys.push(key));
            }
        }
        for (mut view, keys) in image.views {
            for Key { name, columns } in keys {
                view.readers.push(self.reader(&view, name, columns, None));
            }
            self.put_view(view)?;
        }
        Ok(())
    }
}

/// Without foreign keys, tables can be loaded in any order, and side by side.
fn unlinked(table: &Table) -> Table {
    Table { foreign_keys: Vec::new(), ..table.clone() }
}

fn out_of_turn(message: &str) -> Error {
    Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
}
