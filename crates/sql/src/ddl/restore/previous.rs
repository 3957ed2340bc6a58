//! The previous format of an image, which is still read: a backup is how data gets to a new release.
//!
//! It differs in that indexes have no clauses, and sequences no cache. A struct is encoded as the tuple
//! of its fields.

use std::sync::Arc;

use serde::Deserialize;
use weir_expr::SortKey;
use weir_plan::{Index, Object, Partial, Sequence, Table, View};
use weir_types::{IndexId, SequenceId, TableId, Type};

pub const FORMAT: u32 = 5;

/// The name and the columns of a view's reader.
pub type Key = (Option<String>, Vec<usize>);

/// An [`Object`] of that format.
#[derive(Deserialize)]
pub enum Stored {
    Table(Arc<Table>),
    Index(
        IndexId,
        String,
        TableId,
        Vec<usize>,
        Vec<SortKey>,
        [bool; 4],
        Option<Partial>,
        Option<IndexId>,
    ),
    View(Arc<View>),
    Sequence(SequenceId, String, Type, [i64; 4], Option<(TableId, usize)>),
}

impl From<Stored> for Object {
    fn from(stored: Stored) -> Object {
        match stored {
            Stored::Table(table) => Object::Table(table),
            Stored::Index(id, name, table, columns, reordered, flags, partial, heir_of) => {
                let [unique, constraint, ready, implicit] = flags;
                let plain = Index::new(id, table, columns);
                let index = Index { name, reordered, unique, constraint, ready, implicit, ..plain };
                Object::Index(Arc::new(Index { partial, heir_of, ..index }))
            }
            Stored::View(view) => Object::View(view),
            Stored::Sequence(id, name, ty, [start, increment, min, max], owner) => {
                let sequence =
                    Sequence { id, name, ty, start, increment, min, max, owner, cache: None };
                Object::Sequence(Arc::new(sequence))
            }
        }
    }
}
