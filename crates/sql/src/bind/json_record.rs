//! `json_to_record` and `json_populate_record`, with their twins for sets and for `jsonb`. Their columns are
//! those that the query lists, or those of a table.

use pg_query::{Node, NodeEnum};
use weir_expr::{CastContext, Expr, Typed};
use weir_plan::{Column, Object};
use weir_types::{Error, Result, Type};

use super::introspect::internal;
use super::{Binder, types};
use crate::ast::{self, cast, refuse};
use crate::viewpoint::qualified_name;

/// If `name` is such a function, the type that it takes, and whether that is an array of objects.
pub(super) fn takes(name: &str) -> Option<(Type, bool)> {
    match name.split_once("_to_record").or(name.split_once("_populate_record"))? {
        (ty @ ("json" | "jsonb"), end @ ("" | "set")) => Some((Type::from_name(ty)?, end == "set")),
        _ => None,
    }
}

type Fields = Vec<(String, Typed)>;

impl Binder<'_> {
    /// If an item of `FROM` is such a call: the array of its objects, each column as a function of one of them, and a test
    /// that fails if one breaks the domain of a column.
    pub(super) fn json_record(
        &mut self,
        function: &Node,
        columns: &[Node],
    ) -> Result<Option<(Expr, Fields, Option<Expr>)>> {
        let other = || refuse(!columns.is_empty(), "a column definition list").map(|()| None);
        let NodeEnum::FuncCall(call) = ast::node(function)? else { return other() };
        let name = ast::builtin_name(&call.funcname).unwrap_or_default();
        let Some((ty, is_set)) = takes(name) else { return other() };
        super::call::reject_aggregate_syntax(name, call)?;
        let (columns, document) = match (name.contains("_to_"), &call.args[..], columns) {
            (true, [document], [_, ..]) => (self.listed_fields(columns)?, document),
            (false, [base, document], []) => (self.fields_of_null(base, name)?, document),
            _ => return other(),
        };
        let document = self.expr(document)?;
        let document = (self.cast(document, &ty, CastContext::Implicit)?, ty);
        let document = self.cast(document, &Type::Json, CastContext::Explicit)?;
        let objects = match is_set {
            true => internal("rows of json_array_elements(json)", [document]),
            false => Expr::Array(vec![document]),
        };
        let (mut fields, mut checked) = (Fields::new(), Vec::new());
        for column in columns {
            let ty = column.ty.clone();
            let is_document = matches!(ty.element().unwrap_or(&ty), Type::Json | Type::Jsonb);
            let kind = if is_document { "document" } else { "scalar" };
            let reader =
                format!("member as {kind}{}(json, text)", ty.element().map_or("", |_| "s"));
            let text =
                (internal(&reader, [Expr::Column(0), Expr::literal(&*column.name)]), Type::Text);
            let read = (self.cast(text, &ty.base(), CastContext::Explicit)?, ty.base());
            let value = self.cast(read, &ty, CastContext::Assignment)?;
            let value = (column.rounded(value), ty);
            if let Some(domain) = column.domain.and_then(|id| self.catalog.domain(id)) {
                checked.push(self.cast_to_domain(value.clone(), domain)?.0);
            }
            fields.push((column.name.clone(), value));
        }
        // Every field is checked, whichever are read. A NULL document has none.
        let is_checked = |value: Expr| Expr::when(value.is_null(), Expr::TRUE, Expr::TRUE);
        let test = crate::algebra::conjunction(checked.into_iter().map(is_checked));
        let test = test.map(|all| Expr::or([Expr::Column(0).is_null(), all]));
        Ok(Some((objects, fields, test)))
    }

    fn listed_fields(&mut self, list: &[Node]) -> Result<Vec<Column>> {
        super::select::check_count(list.len())?;
        let column = |node: &Node| {
            let column = cast!(node, ColumnDef);
            let name = column.type_name.as_ref().ok_or_else(ast::malformed)?;
            Ok(Column {
                precision: types::time_precision(name),
                ..Column::new(&column.colname, self.type_name(name)?)
            })
        };
        list.iter().map(column).collect()
    }

    /// The columns of the table in `NULL::table`.
    fn fields_of_null(&mut self, base: &Node, function: &str) -> Result<Vec<Column>> {
        let refusal = || Error::unsupported(format_args!("{function} of other than NULL::table"));
        let NodeEnum::TypeCast(cast) = ast::node(base)? else { return Err(refusal()) };
        let name = ast::names(&cast.type_name.as_ref().ok_or_else(ast::malformed)?.names)?;
        let is_null = self.expr(ast::required(&cast.arg)?)?.0 == Expr::NULL;
        let (true, Object::Table(table)) = (is_null, self.object(&qualified_name(&name)?)?) else {
            return Err(refusal());
        };
        // A view would have to follow each change of the table's columns.
        refuse(self.environment.is_none(), &format!("{function} in a view"))?;
        Ok(table.visible_columns().map(|(_, column)| column.clone()).collect())
    }
}
