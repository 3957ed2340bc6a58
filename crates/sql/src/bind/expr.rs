//! Expressions. This file walks the syntax; [`Resolver`] chooses the overloads and the casts.

use pg_query::protobuf::{
    AConst, BoolExpr, BoolExprType, BoolTestType, BooleanTest, CaseExpr, ColumnRef, MinMaxOp,
    NullTest, NullTestType, TypeCast, a_const,
};
use pg_query::{Node, NodeEnum};
use weir_expr::{CastContext, Expr, Resolver, Typed};
use weir_plan::Column;
use weir_types::{Error, Result, SqlState, Type};

use super::domain::Declared;
use super::{Binder, record, types};
use crate::ast::{self, bail, cast};
use crate::{limits, position};

/// The protocol counts parameters in sixteen bits.
pub(super) const MAX_PARAMS: usize = 65535;

/// Subscripts are a list in the syntax, but nest in an expression.
pub(super) const MAX_SUBSCRIPTS: usize = 16;

/// What a part of an expression is, for an error that is found only once its whole clause is bound.
#[derive(PartialEq)]
pub(super) enum Mention {
    Column(weir_types::Text),
    Aggregate,
    Window,
}

impl Binder<'_> {
    pub(super) fn expr(&mut self, node: &Node) -> Result<Typed> {
        crate::depth::check_stack()?;
        self.begin_operand();
        let first_operand = self.operand_domains.as_ref().map_or(0, Vec::len);
        let value = self.operand(node, |binder| {
            binder.bare_expr(node).map_err(|error| binder.blame(node, error))
        })?;
        self.note_domain(node, &value.1, first_operand);
        self.end_operand(node, &value);
        Ok(value)
    }

    /// Reports `error` at `node`, unless it has a place already.
    pub(super) fn blame(&self, node: &Node, error: Error) -> Error {
        self.mark(position::location(node, &error), error)
    }

    /// Reports `error` at the start of `node`, unless it has a place already.
    pub(super) fn mark_at(&self, node: Option<&Node>, error: Error) -> Error {
        self.mark(position::start(node), error)
    }

    /// Reports an error about groups or windows at its cause, which is among the places from `first` on.
    pub(super) fn mark_misplaced(&self, first: usize, error: Error) -> Error {
        let is_cause = |(mention, _): &&(Mention, i32)| match (mention, error.code) {
            (Mention::Column(name), SqlState::GROUPING_ERROR) => {
                error.message.contains(&format!(".{name}\""))
            }
            (Mention::Aggregate, SqlState::GROUPING_ERROR) => {
                error.message.starts_with("aggregate")
            }
            (_, code) => *mention == Mention::Window && code == SqlState::WINDOWING_ERROR,
        };
        let place = self.places.iter().skip(first).find(is_cause).map_or(-1, |(_, at)| *at);
        self.mark(place, error)
    }

    fn call_with_place(&mut self, call: &pg_query::protobuf::FuncCall) -> Result<Typed> {
        let first = self.places.len();
        let value = self.call(call).map_err(|error| self.mark_misplaced(first, error))?;
        if call.over.is_some() {
            self.places.push((Mention::Window, call.location));
        } else if ast::builtin_name(&call.funcname).is_ok_and(Resolver::is_aggregate) {
            self.places.truncate(first);
            self.places.push((Mention::Aggregate, call.location));
        }
        Ok(value)
    }

    /// The text of a definition that the catalog has kept is not the client's, so it has no places.
    pub(super) fn mark(&self, location: i32, error: Error) -> Error {
        if self.vocabulary.is_some() { error } else { position::mark(error, location) }
    }

    fn bare_expr(&mut self, node: &Node) -> Result<Typed> {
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
            NodeEnum::FuncCall(call) => self.call_with_place(call),
            NodeEnum::SqlvalueFunction(function) => {
                self.of_session(|it| it.keyword_function(function))
            }
            NodeEnum::SubLink(link) => self.sublink(link),
            NodeEnum::AIndirection(path) => {
                self.subscripts(ast::required(&path.arg)?, &path.indirection)
            }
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
            NodeEnum::RowExpr(row) => self.row(&row.args),
            NodeEnum::NamedArgExpr(_) => Err(Error::unsupported("a named argument in this place")),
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
        // Only the values that a write stores may go by the C library. It chooses its rows as a query would.
        let for_values = std::mem::replace(&mut self.resolver.rounds_correctly, true);
        let value = self.expr(node);
        self.resolver.rounds_correctly = for_values;
        let value = value?;
        self.resolver.condition(construct, value).map_err(|error| self.blame(node, error))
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
        self.resolved_call(name, args)
    }

    /// A call of a built-in function. The resolver writes a few of those out with an operand repeated, which is paid for.
    pub(super) fn resolved_call(&mut self, name: &str, args: Vec<Typed>) -> Result<Typed> {
        let given: usize = args.iter().map(|(arg, _)| limits::size(arg)).sum();
        if let ("pg_typeof", [(value, ty)]) = (name, &args[..]) {
            self.resolver.enums.used.extend(ty.enums());
            if let Some(oid) = self.oid_of_last_domain(ty)? {
                return Ok(weir_expr::Resolver::type_of(value, oid));
            }
        }
        let call = self.resolver.function(name, args)?;
        self.budget.charge(limits::size(&call.0).saturating_sub(given + 1)).map(|()| call)
    }

    fn column_reference(&mut self, reference: &ColumnRef) -> Result<Typed> {
        match star_qualifier(reference) {
            Some(qualifier) => {
                self.last_domain = None;
                self.relation_as_value(&ast::names(qualifier)?)
            }
            None => {
                let parts = ast::names(&reference.fields)?;
                self.places.extend(
                    parts.last().map(|&name| (Mention::Column(name.into()), reference.location)),
                );
                self.column(&parts)
            }
        }
    }

    fn param(&mut self, number: i32) -> Result<Typed> {
        match (self.numbered_parameter(number), usize::try_from(number)) {
            (Some(Some(parameter)), _) => Ok(parameter),
            (None, Ok(number @ 1..=MAX_PARAMS)) if self.environment.is_some() => {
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
        let operand = ast::required(&test.arg)?;
        let NodeEnum::RowExpr(row) = ast::node(operand)? else {
            let test = Resolver::null_test(self.expr(operand)?, negated);
            return self.written_as(test, "IS NULL");
        };
        let operands = self.row_values(&row.args)?.into_iter();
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
        let test = build(self.condition(ast::required(&test.arg)?, construct)?);
        self.written_as(test, construct)
    }

    fn type_cast(&mut self, cast: &TypeCast) -> Result<Typed> {
        let name = cast.type_name.as_ref().ok_or_else(ast::malformed)?;
        let operand = ast::required(&cast.arg)?;
        if let Ok("regproc" | "regprocedure") = ast::builtin_name(&name.names) {
            return self.function_name(operand);
        }
        if let Some(domain) =
            self.domain_named(&ast::names(&name.names)?).filter(|_| types::is_bare(name))
        {
            let value = match (ast::node(operand)?, domain.base.ty.element()) {
                (NodeEnum::AArrayExpr(array), Some(element)) => {
                    (self.array_of(element, &array.elements)?, domain.base.ty.clone())
                }
                _ => self.expr(operand)?,
            };
            // A value of the domain is not checked again, and an outer join may have made it NULL.
            let declared = self.last_domain.replace(Declared::As(domain.id));
            if self.domain_of(declared) == Some(domain.id) {
                self.mentions.insert(weir_plan::ObjectId::Domain(domain.id));
                return Ok(value);
            }
            let (value, ty) = self.cast_to_domain(value, domain)?;
            return Ok((self.written_as(value, &domain.name)?, ty));
        }
        let ty = self.type_name(name)?;
        if let (NodeEnum::AArrayExpr(array), Some(element)) = (ast::node(operand)?, ty.element()) {
            return Ok((self.array_of(element, &array.elements)?, ty));
        }
        let value = self.expr(operand)?;
        self.last_domain = None;
        let before = (self.may_be_key() && value.1 != ty).then(|| value.0.clone());
        let mut value = self.explicit_cast(value, &ty)?;
        if before.as_ref() == Some(&value) {
            value = self.written_as(value, &ty)?;
        }
        Ok((types::time_precision(name).into_iter().fold(value, Expr::rounded_time), ty))
    }

    /// `ARRAY[items]::element[]`, which casts each item rather than find them a common type.
    fn array_of(&mut self, element: &Type, items: &[Node]) -> Result<Expr> {
        let (array, mut values) = (Type::array(element.clone()), Vec::new());
        for item in items {
            values.push(match ast::node(item)? {
                NodeEnum::AArrayExpr(inner) => {
                    (self.array_of(element, &inner.elements)?, array.clone())
                }
                _ => self.expr(item)?,
            });
        }
        self.last_domain = None;
        let is_nested = values.iter().any(|(_, ty)| ty.element().is_some());
        let to = if is_nested { &array } else { element };
        let exprs = values.into_iter().map(|value| {
            match self.needs_names(&value.1) || self.needs_names(to) {
                true => self.explicit_cast(value, to),
                false => self.resolver.cast(value, to, CastContext::Explicit),
            }
        });
        let exprs = exprs.collect::<Result<Vec<_>>>()?;
        Ok(if is_nested {
            super::introspect::internal("array of arrays(T[]...)", exprs)
        } else {
            Expr::Array(exprs)
        })
    }

    fn case(&mut self, case: &CaseExpr) -> Result<Typed> {
        let subject = case.arg.as_deref().map(|arg| self.compared_value(arg)).transpose()?;
        let subject = subject.map(|subject| self.resolver.settle(subject)).transpose()?;
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for branch in &case.args {
            let branch = cast!(branch, CaseWhen);
            let mut test = self.compared_value(ast::required(&branch.expr)?)?;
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
        Ok((if subject.is_some() { self.written_as(case, "CASE of a value")? } else { case }, ty))
    }

    /// `operand`, with each of the subscripts and fields in `steps` taken in turn.
    pub(super) fn subscripts(&mut self, operand: &Node, steps: &[Node]) -> Result<Typed> {
        if steps.len() > MAX_SUBSCRIPTS {
            return Err(limits::too_complex());
        }
        let mut value = self.expr(operand)?;
        let is_subscript = |step: &Node| matches!(step.node, Some(NodeEnum::AIndices(_)));
        for run in steps.chunk_by(|a, b| is_subscript(a) && is_subscript(b)) {
            value = match ast::constant_text(&run[0]) {
                _ if is_subscript(&run[0]) => self.subscripted(value, run)?,
                Some(name) => {
                    let field = record::field(value, &name)?;
                    self.meet(&self.collation_of_field(&field.1)?, &field.1);
                    field
                }
                None => return Err(Error::unsupported("row expansion via \"*\" in this place")),
            };
        }
        Ok(value)
    }

    /// An array takes one of `subscripts` for each dimension. If any is a slice, all are.
    fn subscripted(&mut self, value: Typed, subscripts: &[Node]) -> Result<Typed> {
        let (mut bounds, mut is_slice) = (Vec::new(), false);
        for subscript in subscripts {
            let indices = cast!(subscript, AIndices);
            let from = indices.lidx.as_deref().map(|bound| self.expr(bound)).transpose()?;
            let to = indices.uidx.as_deref().map(|bound| self.expr(bound)).transpose()?;
            is_slice |= indices.is_slice;
            bounds.push([from, to]);
        }
        if is_slice {
            ast::refuse(value.1 == Type::Int2Vector, "a slice of an int2vector")?;
            return self.resolver.slice(value, bounds);
        }
        if let (Type::Name, [[_, Some(index)]]) = (&value.1, &bounds[..]) {
            return self.letter_of(value, index.clone());
        }
        self.resolver.element(value, bounds.into_iter().flatten().flatten().collect())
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
        Some(a_const::Val::Bsval(bits)) => (
            Expr::Literal(weir_types::Value::parse_text(&Type::Bit(None), &bits.bsval)?),
            Type::Bit(None),
        ),
    })
}
