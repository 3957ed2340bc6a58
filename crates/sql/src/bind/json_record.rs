//! `json_to_record`, `json_to_recordset` and their `jsonb` twins, whose columns the query lists.

use pg_query::{Node, NodeEnum};
use weir_expr::{CastContext, Expr, Typed};
use weir_types::{Result, Type};

use super::introspect::internal;
use super::{Binder, types};
use crate::ast::{self, cast, refuse};

/// If `name` is such a function, the type that it takes, and whether that is an array of objects.
pub(super) fn takes(name: &str) -> Option<(Type, bool)> {
    match name.split_once("_to_record")? {
        (ty @ ("json" | "jsonb"), end @ ("" | "set")) => Some((Type::from_name(ty)?, end == "set")),
        _ => None,
    }
}

type Fields = Vec<(String, Typed)>;

impl Binder<'_> {
    /// If an item of `FROM` lists its `columns`: the array of its objects, and each column as a function of one of them.
    pub(super) fn json_record(
        &mut self,
        function: &Node,
        columns: &[Node],
    ) -> Result<Option<(Expr, Fields)>> {
        let (false, NodeEnum::FuncCall(call)) = (columns.is_empty(), ast::node(function)?) else {
            return refuse(!columns.is_empty(), "a column definition list").map(|()| None);
        };
        let name = ast::builtin_name(&call.funcname)?;
        let (Some((ty, is_set)), [document]) = (takes(name), &call.args[..]) else {
            return Err(weir_types::Error::unsupported(format_args!(
                "a column definition list for {name}"
            )));
        };
        super::call::reject_aggregate_syntax(name, call)?;
        super::select::check_count(columns.len())?;
        let document = self.expr(document)?;
        let document = (self.cast(document, &ty, CastContext::Implicit)?, ty);
        let document = self.cast(document, &Type::Json, CastContext::Explicit)?;
        let objects = match is_set {
            true => internal("rows of json_array_elements(json)", [document]),
            false => Expr::Array(vec![document]),
        };
        let mut fields = Fields::new();
        for column in columns {
            let column = cast!(column, ColumnDef);
            let name = column.type_name.as_ref().ok_or_else(ast::malformed)?;
            let ty = self.type_name(name)?;
            let is_document = matches!(ty.element().unwrap_or(&ty), Type::Json | Type::Jsonb);
            let kind = if is_document { "document" } else { "scalar" };
            let reader =
                format!("member as {kind}{}(json, text)", ty.element().map_or("", |_| "s"));
            let text =
                (internal(&reader, [Expr::Column(0), Expr::literal(&*column.colname)]), Type::Text);
            let read = (self.cast(text, &ty.base(), CastContext::Explicit)?, ty.base());
            let value = self.cast(read, &ty, CastContext::Assignment)?;
            let value = types::time_precision(name).into_iter().fold(value, Expr::rounded_time);
            fields.push((column.colname.clone(), (value, ty)));
        }
        Ok(Some((objects, fields)))
    }
}
