//! Rows as values: `ROW(a, b)`, `(value).field` and `(value).*`.

use pg_query::{Node, NodeEnum};
use weir_expr::{Resolver, Typed};
use weir_types::Result;

use super::Binder;
use super::expr::star_qualifier;
use crate::ast::{self, bail};

/// The fields of a value, with their names, if it is a record.
pub(super) fn fields((record, ty): &Typed) -> Option<Vec<(String, Typed)>> {
    let fields = ty.fields()?;
    let fields = fields.iter().cloned().enumerate();
    Some(
        fields
            .map(|(place, (name, ty))| (name, (Resolver::field(record.clone(), place), ty)))
            .collect(),
    )
}

/// `(value).name`.
pub(super) fn field((record, ty): Typed, name: &str) -> Result<Typed> {
    let Some(fields) = ty.fields() else {
        bail!(
            WRONG_OBJECT_TYPE,
            "column notation .{name} applied to type {ty}, which is not a composite type"
        );
    };
    match fields.iter().position(|(own, _)| own == name) {
        Some(place) => Ok((Resolver::field(record, place), fields[place].1.clone())),
        None => bail!(UNDEFINED_COLUMN, "could not identify column \"{name}\" in record data type"),
    }
}

impl Binder<'_> {
    /// The values in a row constructor, where `t.*` stands for several.
    pub(super) fn row_values(&mut self, items: &[Node]) -> Result<Vec<Typed>> {
        let mut values = Vec::new();
        for item in items {
            let several = match ast::node(item)? {
                NodeEnum::ColumnRef(it) if let Some(name) = star_qualifier(it) => {
                    Some(self.star(&ast::names(name)?)?)
                }
                _ => self.expanded_record(item)?,
            };
            match several {
                Some(fields) => values.extend(fields.into_iter().map(|(_, value)| value)),
                None => values.push(self.expr(item)?),
            }
            super::select::check_count(values.len())?;
        }
        Ok(values)
    }

    /// `ROW(items)`, as one value.
    pub(super) fn row(&mut self, items: &[Node]) -> Result<Typed> {
        let values = self.row_values(items)?.into_iter().zip(1..);
        let fields =
            values.map(|(value, nth)| Ok((format!("f{nth}"), self.resolver.settle(value)?)));
        Resolver::record(fields.collect::<Result<_>>()?)
    }

    /// The fields that `node` stands for, if it is `(value).*`.
    pub(super) fn expanded_record(&mut self, node: &Node) -> Result<Option<Vec<(String, Typed)>>> {
        let NodeEnum::AIndirection(path) = ast::node(node)? else { return Ok(None) };
        let [steps @ .., Node { node: Some(NodeEnum::AStar(_)) }] = &path.indirection[..] else {
            return Ok(None);
        };
        let value = self.subscripts(ast::required(&path.arg)?, steps)?;
        let Some(count) = value.1.fields().map(|fields| fields.len()) else {
            bail!(WRONG_OBJECT_TYPE, "type {} is not composite", value.1);
        };
        self.budget.charge(crate::limits::size(&value.0) * count)?;
        Ok(fields(&value))
    }
}
