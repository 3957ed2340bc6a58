//! Refuses whatever would go by a collation or a type that Weir [lacks](Foreign), and so have another meaning here.
//!
//! Under such a collation, text can be compared for equality, but not ordered, and perhaps not given another case. A value of
//! such a type can only be passed along, or cast to text. `citext` is compared by the cases of the default collation, so under
//! some it cannot be compared at all. A refusal too many costs a `COLLATE`. One too few is a wrong answer.

use std::cell::RefCell;

use pg_query::protobuf::{AExprKind, FuncCall, SubLinkType};
use pg_query::{Node, NodeEnum};
use weir_expr::{TextUse, Typed};
use weir_plan::{Encoding, Foreign};
use weir_types::{Error, Result, SqlState, Type};

use super::Binder;
use super::collation::{Collation, Operand, strongest};
use super::standby::{FUNCTIONS, LSN};
use crate::ast;

const FOR_ALL: &str = "To do so everywhere, run ALTER SUBSCRIPTION ... SET (collation = 'C'), \
    or ALTER TABLE ... SET (collation = 'C') if the table has no subscription.";

/// What becomes of a refusal.
#[derive(Default)]
pub(super) enum Refusals {
    /// It fails the statement.
    #[default]
    Raised,
    /// Binding goes on, and the first is kept. A stored text must not stand in the way of a change at the upstream.
    Kept(RefCell<Option<Error>>),
    /// What is being bound gives no client an answer.
    Ignored,
}

impl Refusals {
    pub fn kept() -> Refusals {
        Refusals::Kept(RefCell::default())
    }

    /// The first that has been kept.
    pub fn take(&self) -> Option<Error> {
        if let Refusals::Kept(first) = self { first.take() } else { None }
    }

    fn raise(&self, error: Error) -> Result<()> {
        match self {
            Refusals::Raised => return Err(error),
            Refusals::Kept(first) => _ = first.borrow_mut().get_or_insert(error),
            Refusals::Ignored => {}
        }
        Ok(())
    }
}

impl Binder<'_> {
    /// Fails unless the expression `node` means what it does at the upstream. It has these `operands`, and was bound as `value`.
    /// Gives its collation too.
    pub(super) fn judge(
        &self,
        node: &Node,
        value: Result<Typed>,
        operands: &[Operand],
        (used_cases, text_use): (bool, TextUse),
    ) -> Result<(Typed, Collation)> {
        let judged = |value: Result<Typed>| {
            let (syntax, ty) = (ast::node(node)?, value.as_ref().ok().map(|(_, ty)| ty));
            let is_cast_to_text = matches!(syntax, NodeEnum::TypeCast(_))
                && matches!(ty, Some(Type::Text | Type::Varchar(_)));
            // That an operator or a function does not take text would be no help.
            let is_mistyped = |error: &Error| MISTYPED.contains(&error.code);
            if !is_cast_to_text && value.as_ref().err().is_none_or(is_mistyped) {
                for (nth, operand) in operands.iter().enumerate() {
                    if !passes_along(syntax, (nth, operand)) {
                        self.require_known_type(&operand.collation, "computing with a value")?;
                    }
                }
            }
            let value = value?;
            if compares(syntax) {
                operands.iter().try_for_each(|it| self.require_known_citext(&it.ty))?;
            }
            for compared in ordered(syntax, operands) {
                let typed = compared.iter().map(|it| &it.ty).find(|ty| **ty != Type::Unknown);
                self.require_known_order(&strongest(compared), typed.unwrap_or(&Type::Text))?;
            }
            if used_cases {
                self.require_known_cases(&self.collations.of_result(operands, &Type::Text))?;
            }
            self.require_known_encoding(text_use.max(use_by_cast(syntax, operands, &value.1)))?;
            let own = self.collations.of_result(operands, &value.1);
            let is_plain_text = is_cast_to_text && lacking_type(&own).is_some();
            Ok((value, if is_plain_text { Collation::default() } else { own }))
        };
        judged(value).map_err(|error| self.blame(node, error))
    }

    /// Fails if a value with this `collation` is of a type that Weir lacks, or has such a field. `what` would be done to it.
    pub(super) fn require_known_type(&self, collation: &Collation, what: &str) -> Result<()> {
        let Some(Foreign::Type { name, .. }) = lacking_type(collation) else { return Ok(()) };
        let hint = match &**name {
            LSN => "To compare two positions, call pg_wal_lsn_diff.",
            _ => "Weir holds only the text of such a value. To go by that, cast it to text.",
        };
        let what = format_args!("{what} of the upstream's type {name}");
        self.refusals.raise(Error::unsupported(what).with_hint(hint))
    }

    /// Fails unless Weir finds the same values of `ty` equal as the upstream does.
    pub(super) fn require_known_equality(&self, collation: &Collation, ty: &Type) -> Result<()> {
        self.require_known_type(collation, "comparing values")?;
        self.require_known_citext(ty)
    }

    /// Fails if values of `ty` have a `citext`, which the upstream would compare by other cases.
    pub(super) fn require_known_citext(&self, ty: &Type) -> Result<()> {
        let has_citext = ty.any_scalar(&|ty| *ty == Type::Citext);
        let Some(name) = has_citext.then(|| self.collations.lacking_citext()).flatten() else {
            return Ok(());
        };
        self.refusals.raise(
            Error::unsupported(format_args!("comparing citext by the upstream's collation {name}"))
                .with_hint(
                    "Compare lower(value::text COLLATE \"C\") to go by ASCII's cases. To have citext go by Unicode's, \
                     run ALTER SUBSCRIPTION ... SET (collation = 'C'), \
                     or ALTER TABLE ... SET (collation = 'C') if the table has no subscription.",
                ),
        )
    }

    /// A value that is no operand, and is to be compared for equality.
    pub(super) fn compared_value(&mut self, node: &Node) -> Result<Typed> {
        let (value, collation) = self.column_value(node)?;
        self.require_known_equality(&collation, &value.1)
            .map_err(|error| self.blame(node, error))?;
        Ok(value)
    }

    /// Fails unless Weir orders the values of `ty` that have this `collation` as the upstream does.
    pub(super) fn require_known_order(&self, collation: &Collation, ty: &Type) -> Result<()> {
        self.require_known_equality(collation, ty)?;
        let lacking = |collation| match self.collations.resolved(collation).foreign.as_deref() {
            Some(Foreign::Collation { lacks_order: true, name, .. }) => Some(name.clone()),
            _ => None,
        };
        // The strings in a document always go by the default.
        let default = Collation::default();
        let (what, name, way) = if ty.any_scalar(&|ty| *ty == Type::Jsonb)
            && let Some(name) = lacking(&default)
        {
            ("jsonb", name, "Cast it to a number, or to text with COLLATE \"C\",")
        } else if ty.any_scalar(&|ty| ty.is_collatable() && *ty != Type::Char)
            && let Some(name) = lacking(collation)
        {
            ("text", name, "Add COLLATE \"C\"")
        } else {
            return Ok(());
        };
        self.refusals.raise(
            Error::unsupported(format_args!("ordering {what} by the upstream's collation {name}"))
                .with_hint(format!("{way} to order by code point instead. {FOR_ALL}")),
        )
    }

    fn require_known_encoding(&self, text_use: TextUse) -> Result<()> {
        if text_use == TextUse::Strings {
            return Ok(());
        }
        let (unit, name) = match (self.collations.of_statement().encoding, text_use) {
            (Encoding::Bytes, TextUse::Characters) => ("characters", "SQL_ASCII".to_owned()),
            (Encoding::Bytes, _) => ("bytes", "SQL_ASCII".to_owned()),
            (Encoding::Converted(name), TextUse::Bytes) => ("bytes", name),
            _ => return Ok(()),
        };
        self.refusals.raise(
            Error::unsupported(format_args!("going by the {unit} of text in the upstream's encoding {name}"))
                .with_hint("To go by UTF-8 instead, run ALTER TABLE ... SET (encoding = 'UTF8') for each table of the statement."),
        )
    }

    fn require_known_cases(&self, collation: &Collation) -> Result<()> {
        match self.collations.resolved(collation).foreign.as_deref() {
            Some(Foreign::Collation { lacks_cases: true, name, .. }) => self.refusals.raise(
                Error::unsupported(format_args!(
                    "a case or a class of characters under the upstream's collation {name}"
                ))
                .with_hint(format!(
                    "Add COLLATE \"C\" to go by ASCII's instead, or COLLATE \"C.utf8\" for Unicode's. {FOR_ALL}"
                )),
            ),
            _ => Ok(()),
        }
    }
}

/// The errors for an operand of the wrong type.
const MISTYPED: [SqlState; 4] = [
    SqlState::UNDEFINED_FUNCTION,
    SqlState::DATATYPE_MISMATCH,
    SqlState::CANNOT_COERCE,
    SqlState::WRONG_OBJECT_TYPE,
];

/// What `node` goes by, if it is a cast of text `to` a type that may cut it short or show its bytes.
fn use_by_cast(node: &NodeEnum, operands: &[Operand], to: &Type) -> TextUse {
    let is_of_text =
        operands.iter().any(|it| it.ty.any_scalar(&|ty| ty.is_collatable() && *ty != Type::Name));
    match to.element().unwrap_or(to) {
        _ if !matches!(node, NodeEnum::TypeCast(_)) || !is_of_text => TextUse::Strings,
        Type::Varchar(Some(_)) | Type::Bpchar(Some(_)) => TextUse::Characters,
        Type::Bytea | Type::Char | Type::Name => TextUse::Bytes,
        _ => TextUse::Strings,
    }
}

fn lacking_type(collation: &Collation) -> Option<&Foreign> {
    collation.foreign.as_deref().filter(|it| it.collation().is_none())
}

/// Whether `node` means the same for its `nth` `operand` as it would if Weir had that one's type.
fn passes_along(node: &NodeEnum, (nth, operand): (usize, &Operand)) -> bool {
    let Some(lacking) = lacking_type(&operand.collation) else { return true };
    let is_lsn = matches!(lacking, Foreign::Type { name, .. } if name == LSN);
    match node {
        NodeEnum::FuncCall(call) if is_lsn && FUNCTIONS.contains(&name_of(call)) => true,
        // The first operand of a simple `CASE` is compared.
        NodeEnum::CaseExpr(case) => is_lsn && (nth > 0 || case.arg.is_none()),
        NodeEnum::AIndirection(_) => operand.ty.has_record(),
        NodeEnum::ColumnRef(_) | NodeEnum::ParamRef(_) | NodeEnum::RowExpr(_) => true,
        NodeEnum::NullTest(_) => !matches!(lacking, Foreign::Type { is_composite: true, .. }),
        NodeEnum::SubLink(link) => {
            matches!(link.sub_link_type(), SubLinkType::ExprSublink | SubLinkType::ExistsSublink)
        }
        NodeEnum::FuncCall(call) => match name_of(call) {
            "count" => !call.agg_distinct,
            "first_value" | "last_value" | "nth_value" | "lag" | "lead" => {
                call.over.is_some() && call.args.len() < 3
            }
            _ => false,
        },
        _ => false,
    }
}

/// Whether `node` may compare its operands, or their elements, without [ordering](ordered) them.
fn compares(node: &NodeEnum) -> bool {
    match node {
        NodeEnum::AExpr(test) => {
            let symbol = ast::names(&test.name).ok().and_then(|mut name| name.pop());
            !symbol.is_some_and(|it| it.contains('~') || it == "||")
        }
        NodeEnum::SubLink(link) => link.testexpr.is_some(),
        NodeEnum::FuncCall(call) => {
            call.agg_distinct
                || matches!(
                    name_of(call),
                    "array_position" | "array_positions" | "array_remove" | "array_replace"
                )
        }
        _ => false,
    }
}

/// The groups of its `operands` that `node` puts in order, each under a collation of its own.
fn ordered<'o>(node: &NodeEnum, operands: &'o [Operand]) -> Vec<Vec<&'o Operand>> {
    let is_ordering =
        |name: &[Node]| matches!(ast::builtin_name(name), Ok("<" | "<=" | ">" | ">="));
    // Rows are compared field by field, and the first of the `sides` with each of the others.
    let pairs = |sides: usize| {
        let width = operands.len() / sides;
        debug_assert_eq!(width * sides, operands.len(), "the sides are equally wide");
        if width * sides != operands.len() {
            return operands.iter().map(|it| vec![it]).collect();
        }
        Vec::from_iter((width..operands.len()).map(|at| vec![&operands[at % width], &operands[at]]))
    };
    match node {
        NodeEnum::AExpr(test) => match test.kind() {
            AExprKind::AexprBetween
            | AExprKind::AexprNotBetween
            | AExprKind::AexprBetweenSym
            | AExprKind::AexprNotBetweenSym => pairs(3),
            _ if is_ordering(&test.name) => pairs(2),
            _ => Vec::new(),
        },
        NodeEnum::SubLink(link) if is_ordering(&link.oper_name) => pairs(2),
        NodeEnum::MinMaxExpr(_) => vec![operands.iter().collect()],
        NodeEnum::FuncCall(call) => {
            let count = match name_of(call) {
                "min" | "max" => 1,
                // These give their distinct values in order.
                "array_agg" | "string_agg" | "json_agg" | "jsonb_agg" if call.agg_distinct => 1,
                "json_object_agg" | "jsonb_object_agg" if call.agg_distinct => 2,
                _ => 0,
            };
            operands.iter().take(count).map(|it| vec![it]).collect()
        }
        _ => Vec::new(),
    }
}

fn name_of(call: &FuncCall) -> &str {
    ast::builtin_name(&call.funcname).unwrap_or_default()
}
