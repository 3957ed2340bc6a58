//! Whether a definition makes text or JSON of an interval. Its bound form does not show that if the interval is a constant.

use pg_query::Node;
use weir_plan::{Catalog, Column, Table};
use weir_types::Result;

use super::definition::expression;
use super::scope::Scope;
use super::{Binder, Text};

/// What a text defines.
#[derive(Clone, Copy)]
pub(crate) enum Defined<'a> {
    /// The query of a materialized view.
    View,
    /// A check of a table.
    Check(&'a Table),
    /// A check of a domain with this base.
    DomainCheck(&'a Column),
    /// A value for a column, from a row of a table.
    Value(&'a Table, &'a Column),
}

/// Whether another `IntervalStyle` could give `text` another meaning.
pub(crate) fn prints_interval(text: Text, defined: Defined, catalog: &Catalog) -> Result<bool> {
    let bind = |binder: &mut Binder, node: &Node| {
        let scope = match defined {
            Defined::View => return binder.view_query(node, true).map(drop),
            Defined::Check(table) | Defined::Value(table, _) => {
                Scope::of(binder.table_relation(table))
            }
            Defined::DomainCheck(base) => super::domain::scope_of(base),
        };
        let value = binder.within(scope, |binder| binder.expr(expression(node)?))?;
        match defined {
            Defined::Value(_, column) => binder.assign(value, column).map(drop),
            _ => Ok(()),
        }
    };
    let mut binder = Binder { may_lack_session: true, ..Binder::for_text(text, catalog) };
    binder.define(text, bind)?;
    Ok(binder.resolver.used_interval_style)
}
