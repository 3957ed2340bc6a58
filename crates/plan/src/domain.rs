//! Domains: a built-in type with a name, a default and constraints.
//!
//! No value or expression has a domain as its type. A column of one has the type beneath it, and its table has a copy
//! of each constraint. So writes and migrations check those as they do any other.

use serde::{Deserialize, Serialize};
use weir_expr::Expr;
use weir_types::{DomainId, Error, SqlState};

use crate::{Belonging, Check, Column, Definition};

/// A domain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Domain {
    /// Its identity.
    pub id: DomainId,
    /// Its name.
    pub name: String,
    /// Its schema and its owner.
    pub belongs: Belonging,
    /// Its type, default, `NOT NULL` and comment, as a column with no name.
    pub base: Column,
    /// Its checks, of a row that has only that column, in the order of their names.
    pub checks: Vec<Check>,
}

impl Domain {
    /// Its constraints, as checks of one `column` of a row. That for `NOT NULL` has no name.
    pub fn checks_of(&self, column: usize) -> impl Iterator<Item = Check> {
        let not_null = self.base.not_null.then(|| ("", !Expr::Column(column).is_null(), false));
        let own = self
            .checks
            .iter()
            .map(move |it| (&*it.name, it.expr.map_columns(|_| column), it.not_valid));
        not_null.into_iter().chain(own).map(|(name, expr, not_valid)| Check {
            name: name.to_owned(),
            expr,
            definition: Definition::default(),
            not_valid,
            is_broken: false,
            comment: None,
            domain: Some(self.name.clone()),
        })
    }
}

impl Check {
    /// The error for a value that breaks it, if it is a domain's.
    pub fn domain_violation(&self) -> Option<Error> {
        let (domain, name) = (self.domain.as_ref()?, &self.name);
        Some(match name.is_empty() {
            true => Error::new(
                SqlState::NOT_NULL_VIOLATION,
                format!("domain {domain} does not allow null values"),
            ),
            false => Error::new(
                SqlState::CHECK_VIOLATION,
                format!("value for domain {domain} violates check constraint \"{name}\""),
            )
            .with_constraint(name),
        })
    }
}
