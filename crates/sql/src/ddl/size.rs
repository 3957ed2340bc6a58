//! Bounds the catalog, so that whatever has been accepted can be sent to a new node, and backed up.

use std::collections::BTreeMap;

use serde::Serialize;
use weir_plan::{Catalog, Edit, Object, RoleId};
use weir_types::{Error, Result, SqlState};

use super::restore::marker;
use crate::footprint::TEXT_COPIES;
use crate::limits::{MAX_CATALOG_GROWTH, MAX_TEXT_BYTES, RESTORE_CALL_BYTES};

/// A followed column takes about 40 bytes of the schema, and its subscription's notes about 170 more.
const NOTES_PER_SCHEMA: usize = 4;

/// Encoded sizes, in bytes.
#[derive(Default)]
struct Size {
    /// What a backup holds.
    schema: usize,
    /// That, and what Weir has made for itself.
    whole: usize,
    /// What the temporary relations of each role take. Any role may make those, so they count toward neither.
    temporary: BTreeMap<RoleId, usize>,
    /// What subscriptions have noted of their upstreams' tables. That too counts toward neither.
    followed: usize,
}

impl Size {
    fn of(catalog: &Catalog) -> Size {
        let mut size = Size::default();
        catalog.objects().for_each(|object| size.add_object(object, catalog));
        size.add(encoded(catalog.roles()), 0);
        size.add(encoded(catalog.namespaces()), 0);
        size
    }

    fn add_object(&mut self, object: &Object, catalog: &Catalog) {
        let (mut bytes, belongs) = (encoded(object), catalog.belonging(object));
        if let Object::Table(table) = object {
            let notes = table.followed.as_ref().map_or(0, encoded);
            (self.followed, bytes) = (self.followed + notes, bytes - notes);
        }
        if catalog.namespaces().get(belongs.schema).is_some_and(|it| it.is_temporary()) {
            *self.temporary.entry(belongs.owner).or_default() += bytes;
            return;
        }
        let derived = match object {
            Object::Table(table) if table.derivation.is_some() => bytes,
            Object::Index(index) if index.implicit => bytes,
            Object::View(view) => {
                view.readers.iter().map(|it| encoded(&(&it.learned, &it.indexes))).sum()
            }
            _ => 0,
        };
        self.add(bytes, derived);
    }

    fn all_temporary(&self) -> usize {
        self.temporary.values().sum()
    }

    fn add(&mut self, bytes: usize, derived: usize) {
        self.schema += bytes - derived;
        self.whole += bytes;
    }
}

fn encoded(value: &impl Serialize) -> usize {
    let counter = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, counter).expect("a catalog can be encoded")
}

/// Fails if a change from `before` to `after` makes the catalog too large, should the `pending` edits
/// of running migrations be published as well. A change that makes it no larger is always allowed.
///
/// A restore sends the schema in base 64 in one statement, which a worker must parse in `parsing_bytes`.
pub fn check_size<'a>(
    before: &Catalog,
    after: &Catalog,
    pending: impl Iterator<Item = &'a Edit>,
    parsing_bytes: usize,
) -> Result<()> {
    // What a restore brings has been accepted once. Its views may share less here than they did there.
    if marker(before).is_some() != marker(after).is_some() {
        return Ok(());
    }
    let (new, mut more) = (Size::of(after), Size::default());
    for edit in pending {
        match edit {
            Edit::Put(object) => more.add_object(object, after),
            Edit::PutRole(role) => more.add(encoded(role), 0),
            Edit::PutNamespace(namespace) => more.add(encoded(namespace), 0),
            Edit::RemoveNamespace(_) | Edit::Remove(_) | Edit::RemoveRole(_) | Edit::Take(_) => {}
        }
    }
    let max_text = MAX_TEXT_BYTES.min(parsing_bytes / TEXT_COPIES);
    let max_schema = max_text.saturating_sub(RESTORE_CALL_BYTES) / 4 * 3;
    let max_whole = MAX_CATALOG_GROWTH * max_schema;
    let max_notes = NOTES_PER_SCHEMA * max_schema;
    let (what, limit) =
        if new.schema + more.schema > max_schema && new.schema > Size::of(before).schema {
            ("the schema", max_schema)
        } else if new.whole + more.whole > max_whole && new.whole > Size::of(before).whole {
            ("the schema, with what its views need,", max_whole)
        } else if new.followed > max_notes && new.followed > Size::of(before).followed {
            ("the definitions of an upstream's tables", max_notes)
        } else if new.all_temporary() > max_schema
            && new.all_temporary() > Size::of(before).all_temporary()
        {
            ("the definitions of temporary relations", max_schema)
        } else if new.temporary.iter().any(|(role, bytes)| {
            *bytes > max_schema / 2 && Some(bytes) > Size::of(before).temporary.get(role)
        }) {
            ("the definitions of one role's temporary relations", max_schema / 2)
        } else {
            return Ok(());
        };
    let message = format!("{what} may take at most {} KiB", limit >> 10);
    Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
        .with_hint("Drop some views, tables, comments or roles."))
}
