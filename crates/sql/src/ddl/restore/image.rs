//! A schema as text: `format:checksum:bytes`, with the bytes in base 64.
//!
//! One that would not fit in a statement has `lz4:` before its bytes, which are compressed. A schema that an
//! earlier release accepted can be that large, since the catalog's types grow.
//!
//! An image is read by the names of fields and variants, so the catalog's types may grow in the ways that
//! [`tagged`] lists. Functions are named by their signatures. Formats 5 and 6 had no tags, so their layouts are
//! recorded here, and must never change.

use std::sync::Arc;

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::{Deserialize, Serialize};
use weir_expr::Expr;
use weir_format::Version;
use weir_format::tagged::{self, Layout};
use weir_plan::{
    Catalog, Edit, Ids, Index, IndexClauses, Namespace, NamespaceId, Namespaces, Object, Plan,
    Reader, Role, Table, View,
};
use weir_types::{Error, Result, SqlState};

use super::{marker, out_of_turn};
use crate::limits::{MAX_TEXT_BYTES, RESTORE_CALL_BYTES};

const FORMAT: u32 = format_for(Version::NEWEST);
const FIRST_TAGGED: u32 = 7;
const COMPRESSED: &str = "lz4:";
const MAX_EXPANDED_BYTES: usize = 4 * MAX_TEXT_BYTES;

/// An older release would skip what is new in an image. A catalog gains nothing until its cluster has a new `version`, so
/// an image's format follows that.
const fn format_for(version: Version) -> u32 {
    FIRST_TAGGED + version.0 - Version::FIRST.0
}

/// All that users have made. Materializations and implicit indexes are left out, and derived again.
#[derive(Serialize, Deserialize)]
pub(super) struct Image {
    pub ids: Ids,
    /// Tables, indexes, sequences, enums and routines.
    pub stored: Vec<Object>,
    pub views: Vec<(View, Vec<Key>)>,
    pub roles: Vec<Arc<Role>>,
    #[serde(default)]
    pub namespaces: Namespaces,
    /// Whether nothing in it is [outdated](crate::ddl::outdated), and every [rule](crate::ddl::Rule) that a row breaks is marked.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub is_verified: bool,
}

/// What a reader was asked to be, and has been found to need.
#[derive(Serialize, Deserialize)]
pub(super) struct Key {
    pub name: Option<String>,
    pub columns: Vec<usize>,
    #[serde(default)]
    pub clauses: IndexClauses,
    #[serde(default)]
    pub learned: Vec<weir_plan::LearnedRead>,
}

/// The argument with which the two calls restore `catalog`, in which no migration has a part.
pub fn image(catalog: &Catalog) -> Result<String> {
    image_in(catalog, Version::NEWEST, true)
}

/// The same, for a cluster in `format`, which can still go back to the last release if that is not the newest.
/// Unless it `is_verified`, it may have what release 0.2 left wrong, and its restore looks for that.
pub fn image_in(catalog: &Catalog, format: Version, is_verified: bool) -> Result<String> {
    let format = format_for(format.max(Version::OLDEST_PEER));
    Ok(Image { is_verified, ..image_of(catalog)? }.encode(format))
}

fn image_of(catalog: &Catalog) -> Result<Image> {
    if marker(catalog).is_some() {
        return Err(out_of_turn("the cluster holds an unfinished restore"));
    }
    let is_on_row_id = |index: &Index| {
        catalog.table(index.table).is_some_and(|it| it.is_visible() && it.primary == index.id)
    };
    let stored = catalog.objects().filter_map(|object| match object {
        Object::Table(table) if !table.is_visible() => None,
        // A backup has no subscription, so what it restores is a plain table.
        Object::Table(table) if table.followed.is_some() => {
            Some(Object::Table(Arc::new(Table { followed: None, ..Table::clone(table) })))
        }
        Object::Table(_)
        | Object::Sequence(_)
        | Object::Enum(_)
        | Object::Routine(_)
        | Object::Domain(_) => Some(object.clone()),
        Object::Index(index) if !index.implicit || is_on_row_id(index) => {
            Some(Object::Index(Arc::new(Index { heir_of: None, ..Index::clone(index) })))
        }
        Object::Index(_) | Object::View(_) => None,
    });
    let views = catalog.views().map(|view| {
        let mut view = View::clone(view);
        let key = |r: Reader| Key {
            name: r.name,
            columns: r.key,
            clauses: r.clauses,
            learned: r.learned,
        };
        let keys = view.readers.drain(..).map(key).collect();
        (view, keys)
    });
    let roles = catalog.roles().iter().cloned().collect();
    let (stored, views) = (stored.collect(), views.collect());
    let (ids, namespaces) = (catalog.ids(), catalog.namespaces().clone());
    Ok(Image { ids, stored, views, roles, namespaces, is_verified: false })
}

impl Image {
    fn encode(&self, format: u32) -> String {
        let bytes = tagged::encode(self).expect("a catalog can be encoded");
        let (mark, bytes) = match bytes.len().div_ceil(3) * 4 > MAX_TEXT_BYTES - RESTORE_CALL_BYTES
        {
            true => (COMPRESSED, lz4_flex::compress_prepend_size(&bytes)),
            false => ("", bytes),
        };
        format!("{format}:{}:{mark}{}", crc32fast::hash(&bytes), BASE64_STANDARD.encode(&bytes))
    }

    /// Release 0.1 knew only ASCII's cases and classes, and kept no trace of `COLLATE "C"`. So `C` stays the default
    /// collation, as a database's locale does in an upgrade of PostgreSQL, and all that was bound is bound so.
    fn with_collation_c(mut self) -> Image {
        for object in &mut self.stored {
            match object {
                Object::Table(table) => {
                    let Table { checks, columns, .. } = Arc::make_mut(table);
                    let defaults = columns.iter_mut().flat_map(|it| &mut it.default);
                    checks
                        .iter_mut()
                        .map(|it| &mut it.expr)
                        .chain(defaults)
                        .for_each(Expr::restrict_to_ascii);
                }
                Object::Index(index) => Arc::make_mut(index)
                    .partial
                    .iter_mut()
                    .for_each(|it| it.predicate.restrict_to_ascii()),
                _ => {}
            }
        }
        self.views.iter_mut().for_each(|(view, _)| restrict_to_ascii(&mut view.query.plan));
        let mut catalog = Catalog::default();
        catalog.apply(&catalog.namespaces().edits_to(&self.namespaces));
        let database = self.namespaces.get(NamespaceId::WEIR).cloned();
        catalog.apply(
            database
                .map(|it| {
                    Edit::PutNamespace(Namespace { is_ascii: true, ..Namespace::clone(&it) }.into())
                })
                .as_slice(),
        );
        Image { namespaces: catalog.namespaces().clone(), ..self }
    }

    pub fn decode(text: &str) -> Result<Image> {
        let damaged = || Error::new(SqlState::INVALID_PARAMETER_VALUE, "the schema is damaged");
        let (format, rest) = text.split_once(':').ok_or_else(damaged)?;
        let format = format.parse::<u32>().map_err(|_| damaged())?;
        let layout: Option<&[u8]> = match format {
            5 => Some(include_bytes!("layouts/5.json")),
            6 => Some(include_bytes!("layouts/6.json")),
            FIRST_TAGGED..=FORMAT => None,
            _ => {
                return Err(Error::unsupported(format_args!("a schema in format {format}"))
                    .with_hint("Restore it with the version of Weir that made the backup."));
            }
        };
        let (checksum, body) = rest.split_once(':').ok_or_else(damaged)?;
        let compressed = body.strip_prefix(COMPRESSED);
        let bytes = BASE64_STANDARD.decode(compressed.unwrap_or(body)).ok();
        let bytes = bytes.filter(|bytes| checksum.parse() == Ok(crc32fast::hash(bytes)));
        let bytes = if compressed.is_some() { bytes.and_then(|it| expand(&it)) } else { bytes };
        let bytes = bytes.ok_or_else(damaged)?;
        let image = match layout {
            Some(json) => Layout::parse(json)
                .and_then(|layout| layout.decode(&bytes))
                .map(Image::with_collation_c),
            None => tagged::decode(&bytes),
        };
        image.map_err(|error| damaged().with_detail(format!("It cannot be read: {error}.")))
    }
}

fn restrict_to_ascii(plan: &mut Plan) {
    plan.exprs_mut().into_iter().for_each(Expr::restrict_to_ascii);
    plan.children_mut().into_iter().for_each(restrict_to_ascii);
}

fn expand(compressed: &[u8]) -> Option<Vec<u8>> {
    let (size, block) = lz4_flex::block::uncompressed_size(compressed).ok()?;
    (size <= MAX_EXPANDED_BYTES).then(|| lz4_flex::decompress(block, size).ok())?
}

#[test]
fn an_image_that_has_outgrown_a_statement_is_compressed_to_fit() {
    let sequence = weir_plan::Sequence::new(weir_types::SequenceId(1), "s".repeat(MAX_TEXT_BYTES));
    let mut large = Image::decode(&image(&Catalog::default()).unwrap()).unwrap();
    large.stored.push(Object::Sequence(sequence.into()));
    let text = large.encode(FORMAT);
    assert!(text.len() < MAX_TEXT_BYTES - RESTORE_CALL_BYTES);
    assert!(Image::decode(&text).unwrap().stored == large.stored);
}
