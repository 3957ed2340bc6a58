//! Where in its text a statement went wrong.
//!
//! Syntax trees count bytes, and clients count characters. So the binder [marks](mark) an error with an
//! offset in bytes, and [`Origin::locate`] converts that as the error leaves this crate.

use std::sync::Arc;

use pg_query::{Node, NodeEnum};
use weir_types::{Error, SqlState};

/// A syntax error in a longer text is not looked for, since that takes several parses.
const MAX_SEARCHED_BYTES: usize = 4 << 20;

/// A statement, and its place in the text that the client sent.
#[derive(Clone, Debug, Default)]
pub(crate) struct Origin {
    pub text: Arc<str>,
    pub bytes_before: usize,
    pub chars_before: usize,
}

impl Origin {
    pub fn locate(&self, mut error: Error) -> Error {
        error.position = error.position.and_then(|position| {
            let before =
                self.text.get(..(position as usize).checked_sub(self.bytes_before + 1)?)?;
            u32::try_from(self.chars_before + before.chars().count() + 1).ok()
        });
        error
    }
}

/// Puts `error` at `location`, unless it has a place already or is about the whole statement.
pub(crate) fn mark(mut error: Error, location: i32) -> Error {
    let is_local = matches!(&error.code.as_str()[..2], "0A" | "22" | "3F" | "42");
    if error.position.is_none() && is_local && error.code != SqlState::INSUFFICIENT_PRIVILEGE {
        error.position = u32::try_from(location).ok().map(|offset| offset + 1);
    }
    error
}

/// The place that `error`, which `node` itself has caused, is reported at, or -1.
pub(crate) fn location(node: &Node, error: &Error) -> i32 {
    let operands: Vec<&Node> = match &node.node {
        Some(NodeEnum::TypeCast(cast)) => cast.arg.as_deref().into_iter().collect(),
        Some(NodeEnum::AExpr(it))
            if let Some(Node { node: Some(NodeEnum::List(list)) }) = it.rexpr.as_deref() =>
        {
            list.items.iter().collect()
        }
        Some(NodeEnum::AExpr(it)) => it.lexpr.iter().chain(&it.rexpr).map(Box::as_ref).collect(),
        Some(NodeEnum::FuncCall(call)) => call.args.iter().collect(),
        _ => Vec::new(),
    };
    // A literal is read only once its type is known, and an error in it quotes it.
    let is_quoted = |operand: &&Node| {
        error.code.as_str().starts_with("22")
            && crate::ast::constant_text(operand)
                .is_some_and(|text| error.message.contains(&format!("\"{text}\"")))
    };
    match operands.into_iter().find(is_quoted) {
        Some(literal) => location(literal, error),
        None => own_location(node),
    }
}

/// Where the parser says that `node` is. For an operation, that is its operator.
fn own_location(node: &Node) -> i32 {
    macro_rules! of_kinds {
        ($($kind:ident)*) => {
            match &node.node {
                $(Some(NodeEnum::$kind(it)) => it.location,)*
                _ => -1,
            }
        };
    }
    of_kinds!(AConst ColumnRef ParamRef AExpr BoolExpr NullTest BooleanTest TypeCast CollateClause CaseExpr FuncCall
        SubLink CoalesceExpr MinMaxExpr AArrayExpr SetToDefault RowExpr RangeVar ResTarget SqlvalueFunction)
}

/// Where the text of `node` begins, or -1.
pub(crate) fn start(node: Option<&Node>) -> i32 {
    let first = match node.and_then(|it| it.node.as_ref()) {
        Some(NodeEnum::AExpr(it)) => it.lexpr.as_deref(),
        Some(NodeEnum::BoolExpr(it)) => it.args.first(),
        Some(NodeEnum::List(it)) => it.items.first(),
        Some(NodeEnum::NullTest(it)) => it.arg.as_deref(),
        Some(NodeEnum::SortBy(it)) => it.node.as_deref(),
        Some(NodeEnum::TypeCast(it)) => it.arg.as_deref(),
        Some(_) => None,
        None => return -1,
    };
    [start(first), node.map_or(-1, own_location)]
        .into_iter()
        .filter(|&at| at >= 0)
        .min()
        .unwrap_or(-1)
}

/// The position of the syntax error that `text` got. The library keeps only the message, which quotes a token.
///
/// The parser fails at the first token that no statement could go on with. So the text up to that token
/// fails in the same words, and no shorter part does.
pub(crate) fn of_syntax_error(text: &str, message: &str) -> Option<u32> {
    let offset = match message.split_once(" at or near \"") {
        None => message.ends_with(" at end of input").then_some(text.len())?,
        Some(_) if text.len() > MAX_SEARCHED_BYTES => return None,
        Some((_, quoted)) => {
            let token = quoted.strip_suffix('"')?;
            let in_word = |c: char| c.is_alphanumeric() || c == '_';
            let is_whole = |at: &usize| {
                !(token.ends_with(in_word) && text[at + token.len()..].starts_with(in_word))
            };
            let places =
                Vec::from_iter(text.match_indices(token).map(|(at, _)| at).filter(is_whole));
            let is_too_early = |&at: &usize| {
                let parsed = pg_query::split_with_parser(&text[..at + token.len()]);
                !matches!(parsed, Err(pg_query::Error::Split(said)) if said == message)
            };
            places
                .get(places[..places.len().checked_sub(1)?].partition_point(is_too_early))
                .copied()?
        }
    };
    u32::try_from(text[..offset].chars().count() + 1).ok()
}
