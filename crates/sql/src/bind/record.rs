//! Rows as values: `ROW(a, b)`, `(value).field` and `(value).*`.

use pg_query::{Node, NodeEnum};
use weir_expr::{Resolver, Typed};
use weir_types::Result;

use super::Binder;
use super::expr::star_qualifier;
use super::select::Target;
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
            if let NodeEnum::ColumnRef(it) = ast::node(item)?
                && let Some(name) = star_qualifier(it)
            {
                values.extend(self.star(&ast::names(name)?)?.into_iter().map(|(_, value)| value));
            } else if let Some(fields) = self.expanded_record(item)? {
                fields.iter().for_each(|it| self.meet(&it.collation, &it.value.1));
                values.extend(fields.into_iter().map(|it| it.value));
            } else {
                values.push(self.expr(item)?);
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
    pub(super) fn expanded_record(&mut self, node: &Node) -> Result<Option<Vec<Target>>> {
        let NodeEnum::AIndirection(path) = ast::node(node)? else { return Ok(None) };
        let [steps @ .., Node { node: Some(NodeEnum::AStar(_)) }] = &path.indirection[..] else {
            return Ok(None);
        };
        self.apart(|binder| {
            let value =
                binder.operand(node, |it| it.subscripts(ast::required(&path.arg)?, steps))?;
            let Some(count) = value.1.fields().map(|fields| fields.len()) else {
                bail!(WRONG_OBJECT_TYPE, "type {} is not composite", value.1);
            };
            binder.budget.charge(crate::limits::size(&value.0) * count)?;
            let target = |(name, value): (String, Typed)| {
                let collation = binder.collation_of_field(&value.1)?;
                Ok(Target { name, value, collation, domain: None })
            };
            fields(&value).map(|all| all.into_iter().map(target).collect()).transpose()
        })
    }
}
