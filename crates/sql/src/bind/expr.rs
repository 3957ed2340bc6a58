//! Expressions. This file walks the syntax; [`Resolver`] chooses the overloads and the casts.

use pg_query::protobuf::{
    AConst, AIndirection, BoolExpr, BoolExprType, BoolTestType, BooleanTest, CaseExpr,
    CollateClause, ColumnRef, MinMaxOp, NullTest, NullTestType, TypeCast, a_const,
};
use pg_query::{Node, NodeEnum};
use weir_expr::{CastContext, Expr, Resolver, Typed};
use weir_plan::Column;
use weir_types::{Error, Result, SqlState, Type};

use super::{Binder, types};
use crate::ast::{self, bail, cast};
use crate::limits;

/// The protocol counts parameters in sixteen bits.
pub(super) const MAX_PARAMS: usize = 65535;

/// Subscripts are a list in the syntax, but nest in an expression.
const MAX_SUBSCRIPTS: usize = 16;

impl Binder<'_> {
    pub(super) fn expr(&mut self, node: &Node) -> Result<Typed> {
        let boolean = |expr| (expr, Type::Bool);
        match ast::node(node)? {
            NodeEnum::AConst(constant) => literal(constant),
            NodeEnum::ColumnRef(reference) => self.column_reference(reference),
            NodeEnum::ParamRef(param) => self.param(param.number),
            NodeEnum::AExpr(operation) => self.operation(operation),
            NodeEnum::BoolExpr(logic) => self.logic(logic).map(boolean),
            NodeEnum::NullTest(test) => self.null_test(test).map(boolean),
            NodeEnum::BooleanTest(test) => self.boolean_test(test).map(boolean),
            NodeEnum::TypeCast(cast) => self.type_cast(cast),
            NodeEnum::CollateClause(collate) => self.collate(collate),
            NodeEnum::CaseExpr(case) => self.case(case),
            NodeEnum::FuncCall(call) => self.call(call),
            NodeEnum::SqlvalueFunction(function) => self.keyword_function(function),
            NodeEnum::SubLink(link) => self.sublink(link),
            NodeEnum::AIndirection(indirection) => self.subscripts(indirection),
            NodeEnum::CoalesceExpr(coalesce) => self.function("coalesce", &coalesce.args),
            NodeEnum::MinMaxExpr(extreme) => {
                let name = if extreme.op() == MinMaxOp::IsLeast { "least" } else { "greatest" };
                self.function(name, &extreme.args)
            }
            NodeEnum::AArrayExpr(array) => {
                let elements = self.exprs(&array.elements)?;
                self.resolver.array(elements)
            }
            NodeEnum::SetToDefault(_) => {
                bail!(SYNTAX_ERROR, "DEFAULT is not allowed in this context")
            }
            NodeEnum::RowExpr(_) => Err(Error::unsupported("a row outside a comparison")),
            NodeEnum::NamedArgExpr(_) => Err(Error::unsupported("a named argument")),
            NodeEnum::GroupingFunc(call) => self.grouping(&call.args),
            NodeEnum::CurrentOfExpr(_) => Err(Error::unsupported("WHERE CURRENT OF")),
            NodeEnum::XmlExpr(_) | NodeEnum::XmlSerialize(_) => Err(Error::unsupported("XML")),
            NodeEnum::MergeSupportFunc(_) => Err(Error::unsupported("MERGE_ACTION")),
            _ => Err(Error::unsupported("SQL/JSON syntax")
                .with_hint("Use the jsonb functions and operators.")),
        }
    }

    pub(super) fn exprs(&mut self, nodes: &[Node]) -> Result<Vec<Typed>> {
        nodes.iter().map(|node| self.expr(node)).collect()
    }

    /// An expression that is used as it is, so that a type still open becomes `text`.
    pub(super) fn settled(&mut self, node: &Node) -> Result<Typed> {
        let value = self.expr(node)?;
        self.resolver.settle(value)
    }

    /// The boolean operand of `construct`.
    pub(super) fn condition(&mut self, node: &Node, construct: &str) -> Result<Expr> {
        let value = self.expr(node)?;
        self.resolver.condition(construct, value)
    }

    /// `value`, converted for storing in `column`.
    pub(super) fn assign(&mut self, value: Typed, column: &Column) -> Result<Expr> {
        let from = value.1.base();
        let value = self.cast(value, &column.ty, CastContext::Assignment);
        value.map(|value| column.rounded(value)).map_err(|error| {
            if error.code != SqlState::CANNOT_COERCE {
                return error;
            }
            let (name, to) = (&column.name, column.ty.base());
            let message =
                format!("column \"{name}\" is of type {to} but expression is of type {from}");
            Error::new(SqlState::DATATYPE_MISMATCH, message)
                .with_hint("You will need to rewrite or cast the expression.")
        })
    }

    pub(super) fn repeat(&mut self, (expr, ty): &Typed) -> Result<Typed> {
        Ok((self.budget.repeat_expr(expr)?, ty.clone()))
    }

    fn function(&mut self, name: &str, args: &[Node]) -> Result<Typed> {
        let args = self.exprs(args)?;
        self.resolver.function(name, args)
    }

    fn column_reference(&self, reference: &ColumnRef) -> Result<Typed> {
        match star_qualifier(reference) {
            Some(qualifier) => self.relation_as_value(&ast::names(qualifier)?),
            None => self.column(&ast::names(&reference.fields)?),
        }
    }

    fn param(&mut self, number: i32) -> Result<Typed> {
        match usize::try_from(number) {
            Ok(number @ 1..=MAX_PARAMS) if self.environment.is_some() => {
                Ok(self.resolver.param(number - 1))
            }
            _ => bail!(UNDEFINED_PARAMETER, "there is no parameter ${number}"),
        }
    }

    fn logic(&mut self, logic: &BoolExpr) -> Result<Expr> {
        let mut operands = |construct| -> Result<Vec<Expr>> {
            logic.args.iter().map(|arg| self.condition(arg, construct)).collect()
        };
        Ok(match logic.boolop() {
            BoolExprType::AndExpr => Expr::and(operands("AND")?),
            BoolExprType::OrExpr => Expr::or(operands("OR")?),
            BoolExprType::NotExpr => !Expr::and(operands("NOT")?),
            BoolExprType::Undefined => return Err(ast::malformed()),
        })
    }

    fn null_test(&mut self, test: &NullTest) -> Result<Expr> {
        let negated = test.nulltesttype() == NullTestType::IsNotNull;
        let operands = self.row_or_value(ast::required(&test.arg)?)?.into_iter();
        Ok(Expr::and(operands.map(|(e, _)| if negated { !e.is_null() } else { e.is_null() })))
    }

    fn boolean_test(&mut self, test: &BooleanTest) -> Result<Expr> {
        let (construct, build): (_, fn(Expr) -> Expr) = match test.booltesttype() {
            BoolTestType::IsTrue => ("IS TRUE", |e| e.is_true()),
            BoolTestType::IsNotTrue => ("IS NOT TRUE", |e| !e.is_true()),
            BoolTestType::IsFalse => ("IS FALSE", |e| (!e).is_true()),
            BoolTestType::IsNotFalse => ("IS NOT FALSE", |e| !(!e).is_true()),
            BoolTestType::IsUnknown => ("IS UNKNOWN", |e| e.is_null()),
            BoolTestType::IsNotUnknown => ("IS NOT UNKNOWN", |e| !e.is_null()),
            BoolTestType::Undefined => return Err(ast::malformed()),
        };
        self.condition(ast::required(&test.arg)?, construct).map(build)
    }

    fn type_cast(&mut self, cast: &TypeCast) -> Result<Typed> {
        let name = cast.type_name.as_ref().ok_or_else(ast::malformed)?;
        let operand = ast::required(&cast.arg)?;
        // The system tables hold functions by name, which a `regproc` is compared with.
        if ast::builtin_name(&name.names)? == "regproc"
            && let Some(function) = ast::constant_text(operand)
        {
            return Ok((Expr::literal(function.trim_start_matches("pg_catalog.")), Type::Name));
        }
        let ty = types::type_name(name, self.catalog)?;
        if let (NodeEnum::AArrayExpr(array), Some(element)) = (ast::node(operand)?, ty.element()) {
            let mut elements = Vec::new();
            for value in self.exprs(&array.elements)? {
                ast::refuse(value.1.element().is_some(), "an array of more than one dimension")?;
                elements.push(self.resolver.cast(value, element, CastContext::Explicit)?);
            }
            return Ok((Expr::Array(elements), ty));
        }
        let value = self.expr(operand)?;
        let value = self.cast(value, &ty, CastContext::Explicit)?;
        Ok((types::time_precision(name).into_iter().fold(value, Expr::rounded_time), ty))
    }

    fn collate(&mut self, collate: &CollateClause) -> Result<Typed> {
        let name = ast::builtin_name(&collate.collname)?;
        if !matches!(name, "C" | "POSIX" | "default" | "ucs_basic") {
            return Err(Error::unsupported(format!("collation \"{name}\""))
                .with_hint("Strings compare by their bytes, as under collation \"C\"."));
        }
        let (expr, ty) = self.settled(ast::required(&collate.arg)?)?;
        if !ty.element().unwrap_or(&ty).is_string() {
            bail!(DATATYPE_MISMATCH, "collations are not supported by type {ty}");
        }
        Ok((expr, ty))
    }

    fn case(&mut self, case: &CaseExpr) -> Result<Typed> {
        let subject = case.arg.as_deref().map(|arg| self.settled(arg)).transpose()?;
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for branch in &case.args {
            let branch = cast!(branch, CaseWhen);
            let mut test = self.expr(ast::required(&branch.expr)?)?;
            if let Some(subject) = &subject {
                let subject = self.repeat(subject)?;
                test = self.resolver.operator("=", vec![subject, test])?;
            }
            conditions.push(self.resolver.condition("CASE/WHEN", test)?);
            results.push(self.expr(ast::required(&branch.result)?)?);
        }
        // PostgreSQL considers the ELSE first when it looks for a common type.
        let otherwise = case.defresult.as_deref().map(|result| self.expr(result)).transpose()?;
        results.insert(0, otherwise.unwrap_or((Expr::NULL, Type::Unknown)));
        let (mut results, ty) = self.resolver.unify("CASE", results)?;
        let otherwise = Box::new(results.remove(0));
        let case =
            Expr::Case { branches: conditions.into_iter().zip(results).collect(), otherwise };
        if self.has(&case, super::deferred::Kind::is_set_function) {
            bail!(FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in CASE");
        }
        Ok((case, ty))
    }

    fn subscripts(&mut self, indirection: &AIndirection) -> Result<Typed> {
        if indirection.indirection.len() > MAX_SUBSCRIPTS {
            return Err(limits::too_complex());
        }
        let mut value = self.expr(ast::required(&indirection.arg)?)?;
        let several = indirection.indirection.len() > 1 && value.1.element().is_some();
        ast::refuse(several, "an array of more than one dimension")?;
        for step in &indirection.indirection {
            let NodeEnum::AIndices(indices) = ast::node(step)? else {
                value = Self::field(value, &ast::constant_text(step).unwrap_or_default())?;
                continue;
            };
            if indices.is_slice && value.1 == Type::Int2Vector {
                return Err(Error::unsupported("a slice of an int2vector"));
            }
            let from = indices.lidx.as_deref().map(|bound| self.expr(bound)).transpose()?;
            let to = indices.uidx.as_deref().map(|bound| self.expr(bound)).transpose()?;
            value = match to {
                Some(index) if !indices.is_slice => self.resolver.subscript(value, index)?,
                to => self.resolver.slice(value, from, to)?,
            };
        }
        Ok(value)
    }
}

/// What stands before the `*`, if `reference` ends in one.
pub(super) fn star_qualifier(reference: &ColumnRef) -> Option<&[Node]> {
    let (last, qualifier) = reference.fields.split_last()?;
    matches!(last.node, Some(NodeEnum::AStar(_))).then_some(qualifier)
}

fn literal(constant: &AConst) -> Result<Typed> {
    Ok(match &constant.val {
        None => (Expr::NULL, Type::Unknown),
        Some(a_const::Val::Ival(integer)) => (Expr::literal(integer.ival), Type::Int4),
        Some(a_const::Val::Fval(number)) => Resolver::number(&number.fval.replace('_', ""))?,
        Some(a_const::Val::Boolval(boolean)) => (Expr::literal(boolean.boolval), Type::Bool),
        Some(a_const::Val::Sval(string)) => (Expr::literal(string.sval.as_str()), Type::Unknown),
        Some(a_const::Val::Bsval(_)) => return Err(Error::unsupported("a bit string")),
    })
}
