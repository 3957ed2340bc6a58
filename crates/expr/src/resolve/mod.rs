//! Turns operators, calls and casts over typed operands into expressions, by PostgreSQL's rules.
//!
//! A conversion that leaves the value as it is adds nothing to the expression, so `int4 = int8` and
//! `varchar = text` remain equalities between columns, which planners can trace to indexes.

mod aggregate;
mod composite;
mod enums;
mod overload;
mod padding;
mod zone;

use weir_types::datetime::Zone;
use weir_types::{Error, Result, SqlState, Type, Value};

use crate::cast::{Method, is_alike, is_identity, number_rank};
use crate::function::{Signature, Slot};
use crate::{CastContext, Comparison, Expr, Function, Styles};
#[cfg(test)]
pub(crate) use aggregate::AGGREGATES;
pub use enums::Enums;
use overload::{Category, Miss};

/// An expression and its type. [`Type::Unknown`] goes with a string literal, NULL or a parameter.
pub type Typed = (Expr, Type);

/// Resolves the expressions of one statement, learning the types of its parameters as it goes.
#[derive(Clone, Debug, Default)]
pub struct Resolver {
    /// The type of each parameter; [`Type::Unknown`] while it is open.
    pub params: Vec<Type>,
    /// The session's time zone, which is written into the expressions that depend on it.
    pub zone: Zone,
    /// For a definition or a prepared statement, the zone that its literals were written in.
    pub literal_zone: Option<Zone>,
    /// Whether it is a definition, which outlives its session.
    pub is_definition: bool,
    /// Whether another `zone` could have given another expression.
    pub used_zone: bool,
    /// Whether the call at hand is under `COLLATE "C"`.
    pub is_ascii: bool,
    /// The letters that have no capital under its collation, though they have one here.
    pub uncapitalized: Option<std::sync::Arc<str>>,
    /// Whether another locale's cases or classes of characters could have given a call another result.
    pub used_cases: bool,
    /// The most that a call has gone by of its text.
    pub text_use: crate::TextUse,
    /// Whether it calls the correctly rounded `sin`, `exp` and so on, and not those of the host's C library.
    pub rounds_correctly: bool,
    /// Whether the session has `IntervalStyle = iso_8601`.
    pub has_iso_intervals: bool,
    /// Whether another `IntervalStyle` could have given another expression.
    pub used_interval_style: bool,
    /// What else of the session's settings could have given another expression, in PostgreSQL.
    pub used_styles: Styles,
    /// The enums that its types may refer to.
    pub enums: Enums,
    /// If present, it gains each value that is converted implicitly, with its new type.
    pub conversions: Option<Vec<(Typed, Type)>>,
}

/// Functions whose arguments are names and values by turns.
const TAKE_MEMBERS: [&str; 5] = [
    "json_build_object",
    "jsonb_build_object",
    "json_object_agg",
    "jsonb_object_agg",
    "json of row",
];

/// Functions of any type that compare its values.
#[rustfmt::skip]
const COMPARING: [&str; 11] = [
    "@>", "<@", "&&", "array_position", "array_positions", "array_remove", "array_replace",
    "greatest", "least", "min", "max",
];

impl Resolver {
    /// A resolver for a statement whose client gave these parameter types.
    pub fn new(params: Vec<Type>) -> Self {
        Self { params, ..Self::default() }
    }

    /// A parameter, counted from zero, with its type as far as that is known.
    pub fn param(&mut self, index: usize) -> Typed {
        if self.params.len() <= index {
            self.params.resize(index + 1, Type::Unknown);
        }
        let ty = self.params[index].clone();
        (self.convert((Expr::Param(index), ty.on_wire()), ty.clone(), Method::Assign), ty)
    }

    /// A number as written in a statement: an `integer`, a `bigint` or a `numeric`, whichever fits first.
    pub fn number(text: &str) -> Result<Typed> {
        Ok(match text.parse::<i64>() {
            Ok(int) if i32::try_from(int).is_ok() => (Expr::literal(int), Type::Int4),
            Ok(int) => (Expr::literal(int), Type::Int8),
            Err(_) => {
                (Expr::Literal(Value::parse_text(&Type::Numeric(None), text)?), Type::Numeric(None))
            }
        })
    }

    /// Converts to a type. Fails with 42846 if the context does not allow that.
    pub fn cast(&mut self, (expr, from): Typed, to: &Type, context: CastContext) -> Result<Expr> {
        if let Some(conversions) = &mut self.conversions
            && context == CastContext::Implicit
            && from.base() != to.base()
        {
            conversions.push(((expr.clone(), from.clone()), to.base()));
        }
        match (&expr, &from) {
            (&Expr::Param(index), Type::Unknown) => {
                if self.param(index).1 == Type::Unknown {
                    self.params[index] = to.base();
                }
                if self.params[index] != Type::Unknown {
                    let param = self.param(index);
                    return self.cast(param, to, context);
                }
            }
            (Expr::Literal(Value::Text(text)), Type::Unknown)
                if let Some(moment) = self.relative_moment(text, to) =>
            {
                if self.is_definition {
                    // PostgreSQL would keep the time at which the definition was made.
                    return Err(Error::unsupported(format!(
                        "the literal '{text}' in a definition"
                    ))
                    .with_hint("Use now() or current_date, or write the time out."));
                }
                return self.cast(moment, to, CastContext::Assignment);
            }
            (Expr::Literal(Value::Text(text)), Type::Unknown) if *to != Type::Unknown => {
                self.used_zone |= to.has_zone() && self.literal_zone.is_none();
                self.used_styles |= Styles::of_input(to, Some(text));
                // The fields of an interval say what a bare number counts.
                let read_as = match to {
                    Type::IntervalOf(_) => to.clone(),
                    _ => self.enums.for_literal(&to.base()),
                };
                let zone = self.literal_zone.as_ref().unwrap_or(&self.zone);
                let value = Value::parse_text_in(&read_as, text, zone)?;
                return self.cast((Expr::Literal(value), to.base()), to, context);
            }
            _ => {}
        }
        if CastContext::required(&from, to).is_none_or(|required| required > context) {
            let message = format!("cannot cast type {} to {}", from.base(), to.base());
            return Err(Error::new(SqlState::CANNOT_COERCE, message));
        }
        let from = if from == Type::Unknown { Type::Text } else { from };
        let method =
            if context == CastContext::Explicit { Method::Truncate } else { Method::Assign };
        let unchanged = is_identity(&from, to) && self.zone_between(&from, to).is_none();
        Ok(if unchanged { expr } else { self.convert((expr, from), to.clone(), method) })
    }

    /// Gives an operand whose type is still open the type `text`.
    pub fn settle(&mut self, typed: Typed) -> Result<Typed> {
        match typed {
            (Expr::Param(index), Type::Unknown) if self.param(index).1 != Type::Unknown => {
                Ok(self.param(index))
            }
            (_, Type::Unknown) => {
                Ok((self.cast(typed, &Type::Text, CastContext::Implicit)?, Type::Text))
            }
            _ => Ok(typed),
        }
    }

    /// An operand that must be a boolean, of a construct such as `WHERE` or `AND`.
    pub fn condition(&mut self, construct: &str, typed: Typed) -> Result<Expr> {
        if !matches!(typed.1, Type::Bool | Type::Unknown) {
            let message = format!(
                "argument of {construct} must be type boolean, not type {}",
                typed.1.base()
            );
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
        self.cast(typed, &Type::Bool, CastContext::Implicit)
    }

    /// The type that the branches of a construct such as `CASE` or `UNION` are converted to.
    pub fn common_type<'a>(
        construct: &str,
        types: impl IntoIterator<Item = &'a Type>,
    ) -> Result<Type> {
        overload::common_type(types).map_err(|(a, b)| {
            if a.has_record() && b.has_record() {
                return Error::unsupported(format_args!(
                    "{construct} of records whose fields differ in type"
                ))
                .with_hint("Cast the fields, even those that are NULL.");
            }
            if Category::of(&a) == Category::of(&b) && a.oid() != b.oid() {
                let message =
                    format!("{construct} could not convert type {} to {}", b.base(), a.base());
                return Error::new(SqlState::CANNOT_COERCE, message);
            }
            let message =
                format!("{construct} types {} and {} cannot be matched", a.base(), b.base());
            Error::new(SqlState::DATATYPE_MISMATCH, message)
        })
    }

    /// Converts the branches of a construct to their [common type](Self::common_type).
    pub fn unify(&mut self, construct: &str, branches: Vec<Typed>) -> Result<(Vec<Expr>, Type)> {
        let ty = Self::common_type(construct, branches.iter().map(|(_, ty)| ty))?;
        let ty = padding::with_common_length(ty, branches.iter().map(|(expr, ty)| (expr, ty)));
        let exprs =
            branches.into_iter().map(|branch| self.cast(branch, &ty, CastContext::Implicit));
        Ok((exprs.collect::<Result<_>>()?, ty))
    }

    /// Converts two operands so that [`Value::sql_cmp`] compares them as the operator `symbol` should.
    pub fn comparable(&mut self, symbol: &str, left: Typed, right: Typed) -> Result<(Expr, Expr)> {
        let (a, b) = compared_as(symbol, &left.1, &right.1)?;
        Ok((self.compared(left, &a)?, self.compared(right, &b)?))
    }

    /// `left IS NOT DISTINCT FROM right`.
    pub fn not_distinct(&mut self, left: Typed, right: Typed) -> Result<Expr> {
        let (left, right) = self.comparable("=", left, right)?;
        Ok(left.not_distinct(right))
    }

    /// `value IN (list)`, as `= ANY` if the list has a common type with the value.
    pub fn in_list(&mut self, value: Typed, list: Vec<Typed>) -> Result<Expr> {
        let common = overload::common_type([&value].into_iter().chain(&list).map(|(_, ty)| ty));
        if let Some(ty) = common.ok().filter(|ty| list.len() > 1 && ty.element().is_none()) {
            let list =
                list.into_iter().map(|item| self.cast(item, &ty.base(), CastContext::Implicit));
            let array = folded(Expr::Array(list.collect::<Result<_>>()?));
            return self.quantified("=", false, value, (array, Type::array(ty.base())));
        }
        let tests =
            list.into_iter().map(|item| Ok(self.operator("=", vec![value.clone(), item])?.0));
        Ok(Expr::or(tests.collect::<Result<Vec<_>>>()?))
    }

    /// `value symbol ANY (array)`, or `ALL`.
    pub fn quantified(
        &mut self,
        symbol: &str,
        all: bool,
        value: Typed,
        array: Typed,
    ) -> Result<Expr> {
        let array = Self::only_elements(array);
        let element = match &array.1 {
            Type::Array(element) => element,
            Type::Unknown => &Type::Unknown,
            _ => {
                let message = "op ANY/ALL (array) requires array on right side";
                return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
        };
        let Some(comparison) = Comparison::from_symbol(symbol) else {
            let name = format!("{symbol} {}", if all { "ALL" } else { "ANY" });
            if Function::named(&name).next().is_none()
                || [&value.1, element].contains(&&Type::Citext)
            {
                let element = element.clone();
                return self.each_element(symbol, all, value, (array, element));
            }
            return Ok(self.operator(&name, vec![value, array])?.0);
        };
        let (a, b) = compared_as(symbol, &value.1, element)?;
        let value = Box::new(self.compared(value, &a)?);
        let array = Box::new(self.compared(array, &array_of(b)?)?);
        Ok(if all {
            !Expr::Any(comparison.negated(), value, array)
        } else {
            Expr::Any(comparison, value, array)
        })
    }

    /// A prefix or infix operator. `LIKE` is `~~`, as in PostgreSQL's parse tree.
    pub fn operator(&mut self, symbol: &str, mut args: Vec<Typed>) -> Result<Typed> {
        if matches!(symbol, "@>" | "<@" | "&&") {
            args = args.into_iter().map(Self::only_elements).collect();
        }
        if let (Some(comparison), 2) = (Comparison::from_symbol(symbol), args.len()) {
            let is_null = |(expr, ty): &Typed| *ty == Type::Unknown && *expr == Expr::NULL;
            self.used_styles |= Styles::NULL_EQUALS.when(args.iter().any(is_null));
            let (left, right) = self.comparable(symbol, args.remove(0), args.remove(0))?;
            return Ok((left.compare(comparison, right), Type::Bool));
        }
        let types = types_of(&args);
        let function = overload::choose_operator(symbol, &types)
            .map_err(|miss| miss.of_operator(symbol, &types))?;
        self.apply(function, args)
    }

    /// A call of a scalar function, or of `coalesce`, `nullif`, `greatest` or `least`.
    pub fn function(&mut self, name: &str, mut args: Vec<Typed>) -> Result<Typed> {
        match (name, args.as_slice()) {
            ("now" | "transaction_timestamp", []) => {
                return Ok((Expr::Now, Type::TimestampTz));
            }
            ("coalesce", [_, ..]) => {
                return self.unify("COALESCE", args).map(|(all, ty)| (Expr::Coalesce(all), ty));
            }
            ("greatest" | "least", [_, ..]) => {
                let (all, ty) = self.unify(&name.to_uppercase(), args)?;
                if ty == Type::Hstore {
                    return Err(Error::unsupported(format_args!("{name} of hstore")));
                }
                args = all.into_iter().map(|expr| (expr, ty.clone())).collect();
            }
            ("nullif", [value, other]) => return self.null_if(value.clone(), other.clone()),
            ("pg_typeof", [(value, ty)]) => return Ok(Resolver::type_of(value, ty.oid())),
            ("enum_first" | "enum_last" | "enum_range", _) => {
                return self.enum_function(name, args);
            }
            ("row_to_json", [(_, Type::Record(_))]) | ("array_to_json", [(_, Type::Array(_))]) => {
                return self.function("to_json", args);
            }
            ("overlaps", [_, _, _, _]) => {
                let known = || args.iter().map(|(_, ty)| ty).filter(|ty| **ty != Type::Unknown);
                let dated = [Type::Date, Type::Timestamp, Type::TimestampTz];
                let fitting = dated.iter().filter(|&ty| known().all(|it| it == ty));
                if known().count() < 4 && fitting.count() != 1 {
                    return Err(Error::unsupported("OVERLAPS of a time that has no type"));
                }
                for start in [0, 2] {
                    if args[start + 1].1.base() == Type::Interval && !args[start].0.is_volatile() {
                        args[start + 1] = self.operator("+", args[start..start + 2].to_vec())?;
                    }
                }
            }
            ("age", [_]) => {
                args.insert(0, (self.today(), Type::Date));
            }
            ("range_merge", [(_, Type::Unknown), (_, Type::Unknown)]) => return Err(undetermined()),
            ("hstore", [(_, Type::Record(_))]) => {
                return Err(Error::unsupported("hstore of a record"));
            }
            ("hstore", [(_, Type::Array(_))]) => {}
            (_, [(_, from)])
                if let Some(ty) = Type::from_name(name)
                    && (ty != Type::Hstore || CastContext::required(from, &ty).is_some()) =>
            {
                return Ok((self.cast(args.remove(0), &ty, CastContext::Explicit)?, ty));
            }
            _ => {}
        }
        let types = types_of(&args);
        let candidates = Function::named(name).map(|function| (function.signature(), function));
        let (_, function) =
            overload::choose(candidates, &types).map_err(|miss| miss.of_function(name, &types))?;
        self.apply(function, args)
    }

    /// `pg_typeof` of a `value` whose type has this `oid`.
    pub fn type_of(value: &Expr, oid: u32) -> Typed {
        // The operand stays, since it may fail, or be an aggregate or yield rows.
        let (is_null, oid) = (folded(value.clone().is_null()), Expr::literal(i64::from(oid)));
        (folded(Expr::when(is_null, oid.clone(), oid)), Type::RegType)
    }

    /// Whether a call of `name` is a cast, or is resolved among overloads, which a user's function may then outdo.
    pub fn has_overloads(name: &str) -> bool {
        Function::named(name).next().is_some() || Type::from_name(name).is_some()
    }

    /// Which of a user's `own` overloads of `name` suits arguments of these `types` best. None does if a built-in one
    /// is as good, and those are to be considered.
    pub fn choose_own<'a>(
        name: &str,
        own: impl Iterator<Item = &'a [Type]>,
        with_built_in: bool,
        types: &[Type],
    ) -> Result<Option<usize>> {
        let built_in = || Function::named(name).filter(|_| with_built_in).map(Function::signature);
        let own = Vec::from_iter(own.map(Signature::taking));
        let is_hidden = |own: &Signature| {
            built_in().any(|it| {
                it.takes(types.len()) && (0..types.len()).all(|nth| it.param(nth) == own.param(nth))
            })
        };
        let own = own.iter().zip((0..).map(Some)).filter(|(own, _)| !is_hidden(own));
        match overload::choose(own.chain(built_in().map(|it| (it, None))), types) {
            Ok((_, chosen)) => Ok(chosen),
            Err(Miss::None) => Ok(None),
            Err(miss) => Err(miss.of_function(name, types)),
        }
    }

    /// A call of the overload that was chosen.
    fn apply(&mut self, function: Function, args: Vec<Typed>) -> Result<Typed> {
        let types = types_of(&args);
        let compares = COMPARING.contains(&function.name());
        if function.is_refused() || compares && !types.iter().all(Type::has_equality) {
            let types: Vec<_> = types.iter().map(Type::to_string).collect();
            let name = function.name().trim_start_matches("rows of ");
            return Err(Error::unsupported(format_args!("{name}({})", types.join(", "))));
        }
        // The type `name` has collation C.
        let is_ascii = self.is_ascii || types.contains(&Type::Name);
        let function = is_ascii.then(|| function.ascii()).flatten().unwrap_or(function);
        let function =
            self.rounds_correctly.then(|| function.rounded()).flatten().unwrap_or(function);
        let (mut args, ty) = self.arguments(function.signature(), args)?;
        self.used_styles |= Styles::of_call(function, &args);
        self.used_cases |= crate::builtins::goes_by_cases(function, &args);
        self.text_use = self.text_use.max(crate::builtins::text_use(function, &args));
        crate::builtins::guard_pattern(function, &mut args, folded);
        if let Some(letters) = &self.uncapitalized
            && let Some(twin) = function.older()
        {
            args.push(Expr::literal(&**letters));
            return Ok((self.call(twin, args), ty));
        }
        Ok((self.call(function, args), ty))
    }

    /// Refuses a function or an aggregate that only PostgreSQL has, however it is called.
    pub fn refuse_if_absent(name: &str) -> Result<()> {
        if overload::is_absent(name) { Err(Miss::None.of_function(name, &[])) } else { Ok(()) }
    }

    fn null_if(&mut self, value: Typed, other: Typed) -> Result<Typed> {
        let (compared, _) = compared_as("=", &value.1, &other.1)?;
        // A value that PostgreSQL compares as it is keeps its type. A date or a local time is
        // converted for our comparison, so the result must be taken from before that.
        if matches!(value.1, Type::Date | Type::Timestamp) && value.1 != compared {
            if value.0.is_volatile() {
                return Err(Error::unsupported(
                    "nullif of a volatile time and one of another type",
                ));
            }
            let (is_equal, _) = self.operator("=", vec![value.clone(), other])?;
            return Ok((Expr::when(is_equal, Expr::NULL, value.0), value.1));
        }
        let ty = match (&value.1, &other.1) {
            (Type::Float4 | Type::Name, _) | (Type::Char, Type::Char | Type::Unknown) => {
                value.1.clone()
            }
            _ if compared == Type::RegType || compared.names_object() => Type::Oid,
            _ => compared,
        };
        let ty = if ty == value.1.base() { value.1.clone() } else { ty };
        if *padding::scalar(&ty) == Type::Bpchar(None) {
            // What comes back keeps the padding that the comparison ignores.
            let kept = self.cast(value.clone(), &ty, CastContext::Implicit)?;
            if kept.children().next().is_some() {
                Self::refuse_unknown_length(&ty)?;
            }
            let equal = self.operator("=", vec![value, other])?.0;
            return Ok((folded(Expr::when(equal, Expr::NULL, kept)), ty));
        }
        let (value, other) = self.comparable("=", value, other)?;
        Ok((folded(Expr::Call(Function::known("nullif(T, T)"), vec![value, other])), ty))
    }

    /// Converts arguments to what a signature takes, and gives the type of its result.
    fn arguments(&mut self, signature: &Signature, args: Vec<Typed>) -> Result<(Vec<Expr>, Type)> {
        let element =
            overload::element_type(signature, &types_of(&args)).expect("the overload was chosen");
        let element = padding::element_type(element, signature, &args);
        let ignores_padding = padding::is_ignored(signature, &element)?;
        // Some parameters take their type from the argument, so a literal must have a typed neighbour.
        let is_open = |index: usize| match signature.param(index) {
            Slot::Array | Slot::PrintedArray if overload::takes_arrays_as_they_are(signature) => {
                args.iter().all(|(_, ty)| Category::of(ty) != Category::Array)
            }
            Slot::Element => signature.name == "array_fill" && args[index].1 == Type::Unknown,
            Slot::Document => !signature.takes(2) && args[index].1 == Type::Unknown,
            _ => false,
        };
        if (0..args.len()).any(is_open) {
            return Err(undetermined());
        }
        let concrete = |slot: &Slot| match slot {
            Slot::Exactly(ty) => Ok(ty.clone()),
            Slot::Array => array_of(element.clone()),
            _ => Ok(element.clone()),
        };
        let mut exprs = Vec::with_capacity(args.len());
        for (index, arg) in args.into_iter().enumerate() {
            exprs.push(match signature.param(index) {
                Slot::Printed => {
                    let arg = self.settle(arg)?;
                    self.convert(arg, Type::Text, Method::Print)
                }
                Slot::PrintedArray => self.convert(arg, Type::array(Type::Text), Method::Print),
                Slot::Document => {
                    let arg = self.settle(arg)?;
                    if index % 2 == 0 && TAKE_MEMBERS.contains(&signature.name) {
                        self.convert(arg, Type::Text, Method::Name)
                    } else if signature.result == Slot::Exactly(Type::Json) {
                        self.convert(arg, Type::Json, Method::Document)
                    } else {
                        self.convert(arg, Type::Jsonb, Method::Document)
                    }
                }
                Slot::Exactly(Type::Text) if index == 0 && padding::is_seen(signature, &arg.1) => {
                    self.convert(arg, Type::Text, Method::Print)
                }
                slot @ (Slot::Element | Slot::Array) if ignores_padding => {
                    self.compared(arg, &concrete(slot)?)?
                }
                Slot::Stringified => self.cast(arg, &Type::Text, CastContext::Explicit)?,
                slot => self.cast(arg, &concrete(slot)?, CastContext::Implicit)?,
            });
        }
        Ok((exprs, concrete(&signature.result)?))
    }
}

fn undetermined() -> Error {
    let message = "could not determine polymorphic type because input has type unknown";
    Error::new(SqlState::DATATYPE_MISMATCH, message)
}

fn types_of(args: &[Typed]) -> Vec<Type> {
    args.iter().map(|(_, ty)| ty.base()).collect()
}

fn folded(mut expr: Expr) -> Expr {
    expr.fold_node();
    expr
}

fn array_of(element: Type) -> Result<Type> {
    match element {
        Type::Array(_) => {
            let message = format!("could not find array type for data type {element}");
            Err(Error::new(SqlState::UNDEFINED_OBJECT, message))
        }
        _ => Ok(Type::array(element)),
    }
}

/// The types in which two operands are compared.
fn compared_as(symbol: &str, left: &Type, right: &Type) -> Result<(Type, Type)> {
    let (left, right) = (left.base(), right.base());
    let both = |ty: Type| Some((ty.clone(), ty));
    let types = match (&left, &right) {
        (Type::Json | Type::Void, _) | (_, Type::Json | Type::Void) => None,
        (Type::Hstore, _) | (_, Type::Hstore) if !matches!(symbol, "=" | "<>") => None,
        _ if !left.has_equality() => {
            return Err(Error::unsupported(format_args!("comparing values of type {left}")));
        }
        (Type::RegType, Type::Unknown) | (Type::Unknown, Type::RegType) => both(Type::Oid),
        (Type::Cidr, Type::Cidr | Type::Unknown) | (Type::Unknown, Type::Cidr) => both(Type::Inet),
        (Type::Time, Type::Interval) | (Type::Interval, Type::Time) => both(Type::Interval),
        _ if left.is_integer() && right.is_integer() => Some((left.clone(), right.clone())),
        (Type::Float4, other) | (other, Type::Float4)
            if *other != Type::Float4 && number_rank(other).is_some() =>
        {
            both(Type::Float8)
        }
        (Type::Bpchar(_), Type::Bpchar(_) | Type::Varchar(_) | Type::Unknown)
        | (Type::Varchar(_) | Type::Unknown, Type::Bpchar(_)) => both(Type::Bpchar(None)),
        (Type::Varchar(_), Type::Unknown) | (Type::Unknown, Type::Varchar(_)) => both(Type::Text),
        (Type::Bit(_), Type::Varbit(_)) => both(Type::Varbit(None)),
        (Type::Citext, Type::Citext) => both(Type::Citext),
        _ if left.is_collatable() && right.is_collatable() => both(Type::Text),
        (Type::Array(a), Type::Array(b)) if !is_alike(a, b) => None,
        (Type::Array(a), Type::Int2Vector) | (Type::Int2Vector, Type::Array(a))
            if **a != Type::Int2 =>
        {
            None
        }
        _ => overload::common_type([&left, &right]).ok().and_then(both),
    };
    types.ok_or_else(|| Miss::None.of_operator(symbol, &[left, right]))
}
