//! The columns of tables.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::Expr;
use weir_types::{DomainId, Type, Value};

use crate::{Definition, Foreign};

/// A column of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// Its type.
    pub ty: Type,
    /// For `timestamp(p)` and its kin, the digits after the point that a value is rounded to.
    pub precision: Option<u8>,
    /// Whether NULL is refused.
    pub not_null: bool,
    /// What an `INSERT` that omits it writes, already of type `ty`. None means NULL.
    pub default: Option<Expr>,
    /// How `default` was written, unless Weir made it for a serial or identity column.
    pub default_definition: Option<Definition>,
    /// Whether it is an identity column, whose `default` draws from a sequence.
    pub identity: Option<Identity>,
    /// Its value in rows written before it was added.
    pub missing: Value,
    /// Whether SQL cannot see it: it has been dropped and only holds its place, or it is `hidden`.
    pub dropped: bool,
    /// What `COMMENT ON` said of it.
    pub comment: Option<String>,
    /// Whether Weir added it, as a row id or to hold the expression of an index.
    #[serde(default)]
    pub hidden: bool,
    /// What every write computes it from, if it is a generated column.
    #[serde(default)]
    pub generated: Option<Generated>,
    /// Whether it has collation `C`, under which only ASCII has cases and classes.
    #[serde(default)]
    pub is_ascii: bool,
    /// The domain that it was declared with, of which `ty` is the base.
    #[serde(default)]
    pub domain: Option<DomainId>,
    /// The collation or the type that it has at an upstream, if Weir lacks that.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub foreign: Option<Arc<Foreign>>,
}

/// The expression of a generated column.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generated {
    /// An immutable function of the row's other columns, of which none is generated.
    pub expr: Expr,
    /// How that was written.
    pub definition: Definition,
}

impl Column {
    /// A nullable column with no default.
    pub fn new(name: impl Into<String>, ty: Type) -> Column {
        Column {
            name: name.into(),
            ty,
            not_null: false,
            default: None,
            default_definition: None,
            identity: None,
            missing: Value::Null,
            dropped: false,
            precision: None,
            comment: None,
            hidden: false,
            generated: None,
            is_ascii: false,
            domain: None,
            foreign: None,
        }
    }

    /// A hidden column that holds nothing yet.
    pub fn hidden(ty: Type) -> Column {
        Column { dropped: true, hidden: true, ..Column::new("", ty) }
    }

    /// The hidden column that tells apart the rows of a table with no primary key.
    pub fn row_id() -> Column {
        Column { not_null: true, ..Column::hidden(Type::Uuid) }
    }

    pub(crate) fn is_row_id(&self) -> bool {
        self.hidden && self.not_null
    }

    /// What messages and plans call it.
    pub fn label(&self) -> &str {
        match &self.generated {
            _ if !self.hidden => &self.name,
            Some(held) => held.definition.expression(),
            None => "row id",
        }
    }

    /// Whether it only holds its place, so that writes give it no value.
    pub fn is_vacant(&self) -> bool {
        self.dropped && self.generated.is_none() && !self.is_row_id()
    }

    /// Whether a writer fills the two in the same way.
    pub fn is_filled_like(&self, other: &Column) -> bool {
        (&self.name, &self.ty, &self.default, self.dropped)
            == (&other.name, &other.ty, &other.default, other.dropped)
    }

    /// Sets or removes its default.
    pub fn set_default(&mut self, default: Option<(Expr, Definition)>) {
        (self.default, self.default_definition) = default.unzip();
    }

    /// `value`, which is of its type, as it is to be stored.
    pub fn rounded(&self, value: Expr) -> Expr {
        match self.precision {
            Some(digits) => value.rounded_time(digits),
            None => value,
        }
    }

    /// What was given to [`Column::rounded`].
    pub fn unrounded<'a>(&self, value: &'a Expr) -> &'a Expr {
        value
            .children()
            .next()
            .filter(|&given| self.rounded(given.clone()) == *value)
            .unwrap_or(value)
    }

    /// What holds its place once it is dropped. Old rows still read the same.
    pub fn placeholder(&self) -> Column {
        let (missing, hidden) = (self.missing.clone(), self.hidden);
        Column { missing, hidden, dropped: true, ..Column::new("", self.ty.clone()) }
    }

    /// What holds its place until it is published, or until another takes it. The name tells this from
    /// a [placeholder](Self::placeholder), beneath which rows may still have the values that they were given.
    pub fn unpublished(&self) -> Column {
        // A migration may drop a column that it adds.
        let name = if self.name.is_empty() { "?column?" } else { &self.name };
        Column { name: name.to_owned(), ..self.placeholder() }
    }

    pub(crate) fn is_unpublished(&self) -> bool {
        self.dropped && !self.name.is_empty()
    }
}

/// When an identity column generates its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Identity {
    /// Unless the statement says `OVERRIDING SYSTEM VALUE`.
    Always,
    /// Unless the statement gives one.
    ByDefault,
}
