//! Operators, the keyword forms that stand for them, and comparisons of rows.

use pg_query::protobuf::{AExpr, AExprKind, SubLinkType};
use pg_query::{Node, NodeEnum};
use weir_expr::{Comparison, Expr, Typed};
use weir_types::{Error, Result, Type};

use super::Binder;
use crate::ast::{self, bail, cast};
use crate::limits;

/// An ordering of rows nests once for each column.
const MAX_ORDERED_COLUMNS: usize = 32;

impl Binder<'_> {
    pub(super) fn operation(&mut self, operation: &AExpr) -> Result<Typed> {
        use AExprKind::*;
        let symbol = ast::builtin_name(&operation.name)?;
        let right = ast::required(&operation.rexpr)?;
        let Some(left) = operation.lexpr.as_deref() else {
            let operand = self.expr(right)?;
            return self.resolver.operator(symbol, vec![operand]);
        };
        let test = match operation.kind() {
            AexprOp if is_row(left) && suits_row(right) => {
                let left = self.row_or_value(left)?;
                let right = self.compared_with_row(right, left.len())?;
                self.note_rows(operation, &left, &right);
                self.compare_rows(symbol, left, right)?
            }
            AexprOp | AexprLike | AexprIlike | AexprSimilar => {
                let mut operands = vec![self.expr(left)?, self.expr(right)?];
                if symbol == "||" && operands.iter().all(|(_, ty)| ty.element().is_none()) {
                    operands = self.as_printed(operands)?;
                }
                self.note_operator(operation, [&operands[0], &operands[1]]);
                return self.resolver.operator(symbol, operands);
            }
            AexprNullif => {
                let operands = vec![self.expr(left)?, self.expr(right)?];
                return self.resolved_call("nullif", operands);
            }
            kind @ (AexprOpAny | AexprOpAll) => {
                let (value, array) = (self.expr(left)?, self.expr(right)?);
                let element = (Expr::NULL, array.1.element().cloned().unwrap_or(Type::Unknown));
                self.note_operator(operation, [&value, &element]);
                self.resolver.quantified(symbol, kind == AexprOpAll, value, array)?
            }
            AexprNotDistinct => self.not_distinct(left, right)?,
            AexprDistinct => !self.not_distinct(left, right)?,
            AexprIn if symbol == "=" => self.in_list(operation, left, &cast!(right, List).items)?,
            AexprIn => !self.in_list(operation, left, &cast!(right, List).items)?,
            AexprBetween => self.between(operation, left, right, false)?,
            AexprNotBetween => !self.between(operation, left, right, false)?,
            AexprBetweenSym => self.between(operation, left, right, true)?,
            AexprNotBetweenSym => !self.between(operation, left, right, true)?,
            Undefined => return Err(ast::malformed()),
        };
        Ok((self.written_as(test, "a test in words")?, Type::Bool))
    }

    /// The values of a row constructor, or else the one value of an expression.
    pub(super) fn row_or_value(&mut self, node: &Node) -> Result<Vec<Typed>> {
        match ast::node(node)? {
            NodeEnum::RowExpr(row) => self.row_values(&row.args),
            _ => Ok(vec![self.expr(node)?]),
        }
    }

    /// The same, where a row is expected, so that a subquery may have several columns.
    pub(super) fn row_beside_row(&mut self, node: &Node) -> Result<Vec<Typed>> {
        match ast::node(node)? {
            NodeEnum::SubLink(link) if link.sub_link_type() == SubLinkType::ExprSublink => {
                self.row_subquery(link)
            }
            _ => self.row_or_value(node),
        }
    }

    /// What a row of `width` values is compared with. No comparison with a NULL row is decided.
    fn compared_with_row(&mut self, node: &Node, width: usize) -> Result<Vec<Typed>> {
        match ast::node(node)? {
            NodeEnum::AConst(constant) if constant.val.is_none() => {
                (0..width).map(|_| self.expr(node)).collect()
            }
            _ => self.row_beside_row(node),
        }
    }

    /// `left symbol right`, column by column.
    pub(super) fn compare_rows(
        &mut self,
        symbol: &str,
        left: Vec<Typed>,
        right: Vec<Typed>,
    ) -> Result<Expr> {
        let mut pairs = pair_up(left, right)?;
        if pairs.len() == 1 {
            let test = self.resolver.operator(symbol, <[_; 2]>::from(pairs.remove(0)).into())?;
            return self.resolver.condition("the comparison", test);
        }
        let Some(comparison) = Comparison::from_symbol(symbol) else {
            return Err(Error::unsupported(format!("the operator {symbol} between rows")));
        };
        let pairs = pairs.into_iter().map(|(a, b)| self.resolver.comparable(symbol, a, b));
        let mut pairs = pairs.collect::<Result<Vec<_>>>()?.into_iter();
        let strict = match comparison {
            Comparison::Eq => return Ok(Expr::and(pairs.map(|(a, b)| a.equals(b)))),
            Comparison::Ne => return Ok(!Expr::and(pairs.map(|(a, b)| a.equals(b)))),
            _ if pairs.len() > MAX_ORDERED_COLUMNS => return Err(limits::too_complex()),
            Comparison::Lt | Comparison::Le => Comparison::Lt,
            Comparison::Gt | Comparison::Ge => Comparison::Gt,
        };
        let (a, b) = pairs.next_back().ok_or_else(ast::malformed)?;
        pairs.try_rfold(a.compare(comparison, b), |rest, (a, b)| {
            let tie = self.budget.repeat_expr(&a)?.equals(self.budget.repeat_expr(&b)?);
            Ok(Expr::or([a.compare(strict, b), Expr::and([tie, rest])]))
        })
    }

    fn not_distinct(&mut self, left: &Node, right: &Node) -> Result<Expr> {
        if is_row(left) != is_row(right) {
            let (left, right) = (self.expr(left)?, self.expr(right)?);
            return self.resolver.not_distinct(left, right);
        }
        let pairs = pair_up(self.row_or_value(left)?, self.row_or_value(right)?)?;
        let tests = pairs.into_iter().map(|(a, b)| self.resolver.not_distinct(a, b));
        Ok(Expr::and(tests.collect::<Result<Vec<_>>>()?))
    }

    fn in_list(&mut self, test: &AExpr, value: &Node, list: &[Node]) -> Result<Expr> {
        if !is_row(value) || !list.iter().all(suits_row) {
            let (value, list) = (self.expr(value)?, self.exprs(list)?);
            // Without a common type, the value is repeated for each item.
            self.budget.charge((limits::size(&value.0) - 1) * (list.len() - 1))?;
            // An item that names a column is compared on its own, and has no say in the type of the others.
            let is_mixed =
                list.iter().any(|(item, ty)| !item.is_constant() && ty.base() != value.1.base());
            let is_split = is_mixed && !value.0.is_volatile();
            self.note_in(test, &value, &list, is_split);
            if !is_split {
                return self.resolver.in_list(value, list);
            }
            let (constants, own): (Vec<Typed>, _) =
                list.into_iter().partition(|(item, _)| item.columns().is_empty());
            let lists = [constants].into_iter().chain(own.into_iter().map(|item| vec![item]));
            let tests = lists.map(|list| self.resolver.in_list(value.clone(), list));
            return Ok(Expr::or(tests.collect::<Result<Vec<_>>>()?));
        }
        let row = self.row_or_value(value)?;
        let mut tests = Vec::new();
        for item in list {
            let row: Vec<Typed> =
                row.iter().map(|value| self.repeat(value)).collect::<Result<_>>()?;
            let item = match ast::node(item)? {
                NodeEnum::SubLink(_) => self.row_or_value(item)?,
                _ => self.compared_with_row(item, row.len())?,
            };
            self.note_row_in(test, &row, &item);
            tests.push(self.compare_rows("=", row, item)?);
        }
        Ok(Expr::or(tests))
    }

    fn between(
        &mut self,
        test: &AExpr,
        value: &Node,
        bounds: &Node,
        symmetric: bool,
    ) -> Result<Expr> {
        let [low, high] = &cast!(bounds, List).items[..] else { return Err(ast::malformed()) };
        if [value, low, high].into_iter().all(is_row) {
            ast::refuse(symmetric, "BETWEEN SYMMETRIC of rows")?;
            let row = self.row_or_value(value)?;
            let again = row.iter().map(|value| self.repeat(value)).collect::<Result<_>>()?;
            let (low, high) = (self.row_or_value(low)?, self.row_or_value(high)?);
            self.note_between(test, row.iter().chain(&low).chain(&high));
            return Ok(Expr::and([
                self.compare_rows(">=", row, low)?,
                self.compare_rows("<=", again, high)?,
            ]));
        }
        let (value, low, high) = (self.expr(value)?, self.expr(low)?, self.expr(high)?);
        self.note_between(test, [&value, &low, &high]);
        let mut ranges = Vec::new();
        if symmetric {
            ranges.push((self.repeat(&high)?, self.repeat(&low)?));
        }
        ranges.push((low, high));
        let mut tests = Vec::new();
        for (low, high) in ranges {
            let operands = [vec![self.repeat(&value)?, low], vec![self.repeat(&value)?, high]];
            let [above, below] = operands;
            let above = self.resolver.operator(">=", above)?.0;
            tests.push(Expr::and([above, self.resolver.operator("<=", below)?.0]));
        }
        Ok(Expr::or(tests))
    }
}

fn is_row(node: &Node) -> bool {
    matches!(node.node, Some(NodeEnum::RowExpr(_)))
}

/// Whether a row constructor is compared with `node` column by column, rather than as one value.
fn suits_row(node: &Node) -> bool {
    match &node.node {
        Some(NodeEnum::AConst(constant)) => constant.val.is_none(),
        other => matches!(other, Some(NodeEnum::RowExpr(_) | NodeEnum::SubLink(_))),
    }
}

fn pair_up(left: Vec<Typed>, right: Vec<Typed>) -> Result<Vec<(Typed, Typed)>> {
    if left.len() != right.len() {
        bail!(SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    ast::refuse(left.is_empty(), "comparing rows of zero length")?;
    Ok(left.into_iter().zip(right).collect())
}
