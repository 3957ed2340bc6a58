//! The arguments of a call: by position, by name, and after `VARIADIC`.

use pg_query::protobuf::FuncCall;
use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, Typed};
use weir_types::{Error, Result, Type, Value};

use super::Binder;
use crate::ast::{self, bail};

/// PostgreSQL's limit.
pub(crate) const MAX_PARAMETERS: usize = 100;

/// The built-in functions whose parameters have names. Those of `make_interval` are zero if they are left out.
const PARAMETER_NAMES: [(&str, &[&str]); 7] = [
    ("make_interval", &["years", "months", "weeks", "days", "hours", "mins", "secs"]),
    ("make_date", &["year", "month", "day"]),
    ("make_time", &["hour", "min", "sec"]),
    ("make_timestamp", &["year", "month", "mday", "hour", "min", "sec"]),
    ("make_timestamptz", &["year", "month", "mday", "hour", "min", "sec", "timezone"]),
    ("jsonb_set", &["jsonb_in", "path", "replacement", "create_if_missing"]),
    ("jsonb_insert", &["jsonb_in", "path", "replacement", "insert_after"]),
];

pub(super) struct Argument {
    pub name: Option<String>,
    pub value: Typed,
}

impl Binder<'_> {
    pub(super) fn arguments(&mut self, call: &FuncCall) -> Result<Vec<Argument>> {
        let mut args = Vec::<Argument>::new();
        for node in &call.args {
            let (name, node) = match ast::node(node)? {
                NodeEnum::NamedArgExpr(named) => {
                    (Some(named.name.clone()), ast::required(&named.arg)?)
                }
                _ => (None, node),
            };
            match &name {
                None if self.is_void_parameter(node) => {}
                None if args.last().is_some_and(|it| it.name.is_some()) => {
                    bail!(SYNTAX_ERROR, "positional argument cannot follow named argument")
                }
                Some(_) if args.len() >= MAX_PARAMETERS => {
                    bail!(
                        TOO_MANY_ARGUMENTS,
                        "cannot pass more than {MAX_PARAMETERS} arguments to a function"
                    )
                }
                Some(word) if args.iter().any(|it| it.name == name) => {
                    bail!(SYNTAX_ERROR, "argument name \"{word}\" used more than once")
                }
                _ => args.push(Argument { name, value: self.expr(node)? }),
            }
        }
        Ok(args)
    }

    /// JDBC sends one for each result of a call. As in PostgreSQL, it is no argument.
    fn is_void_parameter(&self, node: &Node) -> bool {
        let Some(NodeEnum::ParamRef(param)) = &node.node else { return false };
        let declared =
            usize::try_from(param.number - 1).ok().and_then(|it| self.resolver.params.get(it));
        self.frames.is_empty() && declared == Some(&Type::Void)
    }
}

/// The `args` of a `call` of the built-in function `name`, by position.
pub(super) fn by_position(name: &str, call: &FuncCall, args: Vec<Argument>) -> Result<Vec<Typed>> {
    let mut values = Vec::<Option<Typed>>::new();
    for arg in &args {
        let Some(word) = &arg.name else { continue };
        let known = PARAMETER_NAMES.iter().find(|(own, _)| *own == name).map_or(&[][..], |it| it.1);
        let is_free = |&place: &usize| args.get(place).is_none_or(|it| it.name.is_some());
        let place = known.iter().position(|it| it == word).filter(is_free);
        let place = place.ok_or_else(|| no_such_function(name, &args))?;
        values.resize(values.len().max(place + 1), None);
        values[place] = Some(arg.value.clone());
    }
    let first_named = args.iter().take_while(|it| it.name.is_none()).count();
    let zero = (name == "make_interval").then(|| (Expr::literal(0), Type::Int4));
    let named = values.into_iter().skip(first_named).map(|value| value.or(zero.clone()));
    let named: Vec<Typed> =
        named.collect::<Option<_>>().ok_or_else(|| no_such_function(name, &args))?;
    let mut values =
        Vec::from_iter(args.into_iter().take(first_named).map(|it| it.value).chain(named));
    if let Some((array, ty)) = values.pop_if(|_| call.func_variadic) {
        let Some(element) = ty.element() else {
            bail!(DATATYPE_MISMATCH, "VARIADIC argument must be an array")
        };
        let elements = match array {
            Expr::Array(all) => all,
            Expr::Literal(Value::Array(all))
                if !matches!(all.first(), None | Some(Value::Array(_))) =>
            {
                all.iter().cloned().map(Expr::Literal).collect()
            }
            _ => {
                return Err(Error::unsupported(format!(
                    "{name} with VARIADIC of a computed array"
                )));
            }
        };
        values.extend(elements.into_iter().map(|expr| (expr, element.clone())));
    }
    Ok(values)
}

pub(super) fn no_such_function(name: &str, args: &[Argument]) -> Error {
    let shown = args.iter().map(|Argument { name, value: (_, ty) }| match name {
        Some(name) => format!("{name} => {}", ty.base()),
        None => ty.base().to_string(),
    });
    let message = format!("function {name}({}) does not exist", Vec::from_iter(shown).join(", "));
    Error::new(weir_types::SqlState::UNDEFINED_FUNCTION, message)
}
