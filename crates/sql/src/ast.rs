//! Reading syntax trees, whose generated types make every child optional and every name a node.

use pg_query::protobuf::{DefElem, a_const};
use pg_query::{Node, NodeEnum};
use weir_types::{Error, Result, SqlState};

/// The contents of a node.
pub(crate) fn node(node: &Node) -> Result<&NodeEnum> {
    node.node.as_ref().ok_or_else(malformed)
}

/// A child that the grammar always supplies.
pub(crate) fn required<T>(child: &Option<Box<T>>) -> Result<&T> {
    child.as_deref().ok_or_else(malformed)
}

/// The contents of a node that the grammar makes of only one kind.
macro_rules! cast {
    ($node:expr, $kind:ident) => {
        match &$node.node {
            Some(pg_query::NodeEnum::$kind(contents)) => contents,
            _ => return Err($crate::ast::malformed()),
        }
    };
}
pub(crate) use cast;

pub(crate) fn malformed() -> Error {
    Error::new(SqlState::INTERNAL_ERROR, "unexpected syntax tree")
}

/// A list of identifiers, or the parts of a qualified name.
pub(crate) fn names(nodes: &[Node]) -> Result<Vec<&str>> {
    nodes.iter().map(|node| Ok(cast!(node, String).sval.as_str())).collect()
}

/// The name of a built-in function, operator or type, without its schema.
pub(crate) fn builtin_name(nodes: &[Node]) -> Result<&str> {
    match names(nodes)?[..] {
        [name] | ["pg_catalog", name] | ["information_schema", name @ "_pg_expandarray"] => {
            Ok(name)
        }
        [_, name] if crate::extension::has_function(name) || crate::extension::overloads(name) => {
            Ok(name)
        }
        ref parts => Err(Error::unsupported(format!("the name {}", parts.join(".")))),
    }
}

/// A constant in an option or a setting, as text.
pub(crate) fn constant_text(node: &Node) -> Option<String> {
    match node.node.as_ref()? {
        NodeEnum::String(string) => Some(string.sval.clone()),
        NodeEnum::Integer(integer) => Some(integer.ival.to_string()),
        NodeEnum::Float(float) => Some(float.fval.clone()),
        NodeEnum::Boolean(boolean) => Some(boolean.boolval.to_string()),
        NodeEnum::TypeCast(cast) => constant_text(cast.arg.as_ref()?),
        NodeEnum::AConst(constant) => match constant.val.as_ref()? {
            a_const::Val::Sval(string) => Some(string.sval.clone()),
            a_const::Val::Ival(integer) => Some(integer.ival.to_string()),
            a_const::Val::Fval(float) => Some(float.fval.clone()),
            a_const::Val::Boolval(boolean) => Some(boolean.boolval.to_string()),
            a_const::Val::Bsval(_) => None,
        },
        _ => None,
    }
}

/// The value of an option that needs one.
pub(crate) fn option_text(option: &DefElem) -> Result<String> {
    let message = || format!("{} requires a parameter", option.defname);
    let text = option.arg.as_deref().and_then(constant_text);
    text.ok_or_else(|| Error::new(SqlState::SYNTAX_ERROR, message()))
}

/// The value of an option that is on if merely named.
pub(crate) fn option_flag(option: &DefElem) -> Result<bool> {
    if option.arg.is_none() {
        return Ok(true);
    }
    match option_text(option)?.to_ascii_lowercase().as_str() {
        "true" | "on" | "1" => Ok(true),
        "false" | "off" | "0" => Ok(false),
        _ => Err(Error::new(
            SqlState::SYNTAX_ERROR,
            format!("{} requires a Boolean value", option.defname),
        )),
    }
}

/// Refuses `construct` if it is `present`.
pub(crate) fn refuse(present: bool, construct: &str) -> Result<()> {
    if present { Err(Error::unsupported(construct)) } else { Ok(()) }
}

/// Returns an error with a SQLSTATE and a formatted message.
macro_rules! bail {
    ($code:ident, $($message:tt)+) => {
        return Err(weir_types::Error::new(weir_types::SqlState::$code, format!($($message)+)))
    };
}
pub(crate) use bail;
