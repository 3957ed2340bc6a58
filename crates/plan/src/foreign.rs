//! What the text of a followed table means at its upstream, where Weir cannot give it that meaning.
//!
//! These marks stay with a table through a cutover and a backup, and pass to the views and tables that are made from it.
//! The binder refuses whatever would depend on one (`sql/src/bind/foreign.rs`).

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_types::Type;

use crate::Table;

/// A collation or a type that Weir lacks. Of two, the one that rules out more is the greater.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Foreign {
    /// A deterministic collation, so equality is Weir's, unless it is [that of `citext`](DefaultCollation::lacks_citext).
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

    /// Whether it marks a default collation such as `C`, of which Weir lacks nothing but how it compares `citext`.
    pub fn is_only_for_citext(&self) -> bool {
        matches!(self, Foreign::Collation { lacks_order: false, lacks_cases: false, .. })
    }
}

/// The collation of text that comes from no column of text, such as a literal or a member of a document.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultCollation {
    /// Whether only ASCII has cases and classes.
    pub is_ascii: bool,
    /// What Weir lacks of it.
    pub foreign: Option<Arc<Foreign>>,
    /// That of its database.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub encoding: Encoding,
    /// The letters that have a capital only in a later Unicode than its own, if there are any.
    #[serde(default, with = "weir_format::Since::<5>")]
    pub uncapitalized: Option<Arc<str>>,
}

/// The encoding that text has at an upstream. Of two, the one that rules out more is the greater.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Encoding {
    /// Weir's own.
    #[default]
    Utf8,
    /// Another, but the table's owner has asked for Weir's.
    GivenUp,
    /// The one with this name, in which the same characters have other bytes.
    Converted(String),
    /// `SQL_ASCII`, in which each byte is a character.
    Bytes,
}

/// Whether policies guard the rows of a table at its upstream. Weir has none, so it refuses the roles that they would bind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowSecurity {
    /// They do not.
    #[default]
    Off,
    /// They bind all but superusers and its owner.
    On,
    /// They bind its owner too.
    Forced,
    /// They do, but its owner in Weir has given them up.
    GivenUp,
}

impl DefaultCollation {
    /// Its name, if some letters have other cases under it than Unicode's simple ones.
    ///
    /// PostgreSQL compares `citext` by these cases, whatever collation the values have. Weir's values go by Unicode's.
    pub fn lacks_citext(&self) -> Option<&str> {
        let mark = self.foreign.as_deref()?;
        let Foreign::Collation { lacks_cases, name, .. } = mark else { return None };
        (self.is_ascii || mark.is_only_for_citext() || *lacks_cases).then_some(name)
    }

    /// That of a statement which reads tables with both.
    pub fn and(&self, other: &DefaultCollation) -> DefaultCollation {
        let foreign = self.foreign.clone().max(other.foreign.clone());
        let encoding = (&self.encoding).max(&other.encoding).clone();
        let uncapitalized = self.uncapitalized.clone().max(other.uncapitalized.clone());
        DefaultCollation {
            is_ascii: self.is_ascii && other.is_ascii,
            foreign,
            encoding,
            uncapitalized,
        }
    }
}

impl Table {
    /// The marks of its columns, and that of its default collation unless it bears on none of them.
    pub fn foreign(&self) -> impl Iterator<Item = &Foreign> {
        let columns = self.visible_columns().map(|(_, column)| &column.foreign);
        let is_citext = |ty: &Type| *ty == Type::Citext;
        let has_citext = self.visible_columns().any(|(_, it)| it.ty.any_scalar(&is_citext));
        let all = columns.chain([&self.default_collation.foreign]).flatten().map(|it| &**it);
        all.filter(move |it| has_citext || !it.is_only_for_citext())
    }

    /// Whether its [row security](RowSecurity) keeps out a role that is no superuser, and that may or may not be its owner.
    pub fn keeps_out(&self, is_owner: impl FnOnce() -> bool) -> bool {
        self.row_security == RowSecurity::Forced
            || self.row_security == RowSecurity::On && !is_owner()
    }

    /// Has all its text go by Weir's own order, cases and classes. The marks of types stay.
    pub fn forget_collations(&mut self) {
        let columns = self.columns.iter_mut().map(|column| &mut column.foreign);
        for mark in columns.chain([&mut self.default_collation.foreign]) {
            mark.take_if(|it| it.collation().is_some());
        }
    }
}
