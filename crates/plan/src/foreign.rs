//! What the text of a followed table means at its upstream, where Weir cannot give it that meaning.
//!
//! These marks stay with a table through a cutover and a backup, and pass to the views and tables that are made from it.
//! The binder refuses whatever would depend on one (`sql/src/bind/foreign.rs`).

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Table;

/// A collation or a type that Weir lacks. Of two, the one that rules out more is the greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Foreign {
    /// A deterministic collation, so equality is Weir's.
    Collation {
        /// Whether it orders text otherwise than by code point.
        lacks_order: bool,
        /// Whether its cases and classes of characters are neither those of `C.UTF-8` nor those of `C`.
        lacks_cases: bool,
        /// Whether it is the default of its database, and so gives way to any other.
        is_default: bool,
        /// What messages call it.
        name: String,
    },
    /// A type whose values are held as their text.
    Type {
        /// Whether it may be a row, for which even `IS NULL` has another meaning.
        is_composite: bool,
        /// Its name at the upstream.
        name: String,
    },
}

impl Foreign {
    /// Its name, if it is a collation.
    pub fn collation(&self) -> Option<&str> {
        if let Foreign::Collation { name, .. } = self { Some(name) } else { None }
    }
}

/// The collation of text that comes from no column of text, such as a literal or a member of a document.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultCollation {
    /// Whether only ASCII has cases and classes.
    pub is_ascii: bool,
    /// What Weir lacks of it.
    pub foreign: Option<Arc<Foreign>>,
}

impl DefaultCollation {
    /// That of a statement which reads tables with both.
    pub fn and(&self, other: &DefaultCollation) -> DefaultCollation {
        let foreign = self.foreign.clone().max(other.foreign.clone());
        DefaultCollation { is_ascii: self.is_ascii && other.is_ascii, foreign }
    }
}

impl Table {
    /// The marks of its default collation and of its columns.
    pub fn foreign(&self) -> impl Iterator<Item = &Foreign> {
        let columns = self.visible_columns().map(|(_, column)| &column.foreign);
        columns.chain([&self.default_collation.foreign]).flatten().map(|it| &**it)
    }

    /// Has all its text go by Weir's own order, cases and classes. The marks of types stay.
    pub fn forget_collations(&mut self) {
        let columns = self.columns.iter_mut().map(|column| &mut column.foreign);
        for mark in columns.chain([&mut self.default_collation.foreign]) {
            mark.take_if(|it| it.collation().is_some());
        }
    }
}
