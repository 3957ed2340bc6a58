//! Built-in functions and operators: how one is declared, found and called.
//!
//! A function is identified by its signature, such as `+(int4, int4)`, in memory and in the catalog
//! alike, so the tables in [`builtins`](crate::builtins) may be reordered and added to freely.

use std::fmt;
use std::sync::LazyLock;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use weir_types::{Error, HashMap, Result, Type, Value, fuel};

use crate::Context;
use crate::builtins::{self, Args, Ctype};

/// The fuel for a call or a cast, apart from the size of its arguments and its result.
pub(crate) const CALL_FUEL: u64 = 32;

type Body = fn(Args) -> Result<Value>;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Strict,
    Lenient,
    Volatile,
    Refused,
}

/// A line of a table of functions: `name(parameters) -> result`, and what it does.
///
/// A parameter is a type's catalog name or one of the words of [`Slot`]. A last parameter that ends
/// in `...` may be repeated, and those that end in `?` may be left out.
pub(crate) struct Builtin(&'static str, Kind, Body);

/// Declares a function that gives NULL if any argument is, without being called.
pub(crate) const fn strict(declaration: &'static str, body: Body) -> Builtin {
    Builtin(declaration, Kind::Strict, body)
}

/// Declares a function that sees NULL arguments.
pub(crate) const fn lenient(declaration: &'static str, body: Body) -> Builtin {
    Builtin(declaration, Kind::Lenient, body)
}

/// Declares a function that draws on [`Effects`](crate::Effects).
pub(crate) const fn volatile(declaration: &'static str, body: Body) -> Builtin {
    Builtin(declaration, Kind::Volatile, body)
}

/// Declares an overload that only PostgreSQL has. The resolver refuses a call that chooses it.
pub(crate) const fn refused(declaration: &'static str) -> Builtin {
    Builtin(declaration, Kind::Refused, |_| Err(Error::unsupported("this overload")))
}

/// What a function takes or gives in one place.
#[derive(Clone, PartialEq)]
pub(crate) enum Slot {
    Exactly(Type),
    /// `T`: any type, the same wherever it appears in the signature.
    Element,
    /// `T[]`.
    Array,
    /// `foreign`: a type that we lack, which only a literal could be read as.
    Foreign,
    /// `printed`: any type, passed in its text format.
    Printed,
    /// `printed[]`: any array, with its elements passed in their text format.
    PrintedArray,
    /// `stringified`: any type but an array, cast to text.
    Stringified,
    /// `document`: any type, passed as `json` if that is the result's type, and otherwise as `jsonb`.
    Document,
}

impl Slot {
    fn parse(word: &str) -> Self {
        match word.trim_end_matches(['.', '?']) {
            "T" => Self::Element,
            "T[]" => Self::Array,
            "foreign" => Self::Foreign,
            "printed" => Self::Printed,
            "printed[]" => Self::PrintedArray,
            "stringified" => Self::Stringified,
            "document" => Self::Document,
            name => Self::Exactly(Type::from_name(name).expect("declarations name real types")),
        }
    }
}

/// The parameters and result of a function or an aggregate.
pub(crate) struct Signature {
    /// The declaration without its result.
    pub id: &'static str,
    pub name: &'static str,
    params: Vec<Slot>,
    arity: std::ops::RangeInclusive<usize>,
    pub result: Slot,
}

impl Signature {
    pub fn parse(declaration: &'static str) -> Self {
        let (id, result) = declaration.rsplit_once(" -> ").expect("a declared result");
        let (name, params) = id.trim_end_matches(')').split_once('(').expect("declared parameters");
        let words: Vec<_> = params.split_terminator(", ").collect();
        let required = words.iter().filter(|word| !word.contains('?')).count();
        let most = if params.ends_with("...") { usize::MAX } else { words.len() };
        let params = words.into_iter().map(Slot::parse).collect();
        Self { id, name, params, arity: required..=most, result: Slot::parse(result) }
    }

    /// That of a user's function, as far as choosing an overload goes.
    pub fn taking(types: &[Type]) -> Self {
        let params = types.iter().cloned().map(Slot::Exactly).collect();
        Self { id: "", name: "", params, arity: types.len()..=types.len(), result: Slot::Foreign }
    }

    /// The types of its parameters that take only one.
    pub fn exact_types(&self) -> impl Iterator<Item = &Type> {
        self.params.iter().filter_map(|it| if let Slot::Exactly(ty) = it { Some(ty) } else { None })
    }

    pub fn takes(&self, count: usize) -> bool {
        self.arity.contains(&count)
    }

    pub fn param(&self, index: usize) -> &Slot {
        &self.params[index.min(self.params.len() - 1)]
    }
}

struct Overload {
    signature: Signature,
    kind: Kind,
    body: Body,
    /// The fuel that it spends for each unit of its arguments' size.
    rate: u64,
    ctype: Ctype,
    /// Whether it takes a `text[]`, as a path or a list of names or patterns.
    takes_list: bool,
}

/// The rate of a function or a cast that works a character or an element at a time. One that takes
/// more than a constant time for each must spend the rest itself.
pub(crate) const USUAL_RATE: u64 = 8;

fn rate(signature: &Signature) -> u64 {
    let of_jsonb =
        *signature.params.first().unwrap_or(&Slot::Element) == Slot::Exactly(Type::Jsonb);
    match signature.name {
        // These look at one part of a value, however large it is.
        "array element" | "field of" | "array_dims" | "cardinality" | "array_length"
        | "array_upper" | "array_lower" | "array_ndims" | "octet_length" | "jsonb_typeof"
        | "jsonb_array_length" => 0,
        "->" | "->>" if of_jsonb => 0,
        // These try every pattern at each place of a template.
        "to_char" | "zoned to_char" => 128,
        "||" if signature.result == Slot::Array => USUAL_RATE,
        // These copy or scan many bytes at a time.
        "||" | "concat" | "length" | "char_length" | "lower" | "upper" | "older upper"
        | "repeat" | "left" | "right" | "substr" | "starts_with" | "~~" | "!~~" | "~~*"
        | "!~~*" => 1,
        "md5" | "sha256" | "strpos" | "position" => 2,
        _ => USUAL_RATE,
    }
}

static BY_NAME: LazyLock<HashMap<&str, Vec<Overload>>> = LazyLock::new(|| {
    let mut by_name = HashMap::<_, Vec<_>>::default();
    for &Builtin(declaration, kind, body) in builtins::all() {
        let signature = Signature::parse(declaration);
        let (name, rate) = (signature.name, rate(&signature));
        let mut add = |signature: Signature, ctype| {
            let overloads = by_name.entry(signature.name).or_default();
            let takes_list = signature.params.contains(&Slot::Exactly(Type::array(Type::Text)))
                && name != "jsonb_object"
                && !declaration.contains("hstore");
            overloads.push(Overload { signature, kind, body, rate, ctype, takes_list });
        };
        add(signature, Ctype::Unicode);
        if Ctype::matters_to(name, declaration) {
            add(Signature::parse(format!("ascii {declaration}").leak()), Ctype::Ascii);
        }
    }
    by_name
});

/// One overload of a built-in function or operator.
#[derive(Clone, Copy)]
pub struct Function(&'static Overload);

impl Function {
    /// The function with this signature, such as `+(int4, int4)`.
    pub fn find(signature: &str) -> Option<Self> {
        Self::named(signature.split_once('(')?.0)
            .find(|function| function.signature().id == signature)
    }

    pub(crate) fn known(signature: &str) -> Self {
        Self::find(signature).unwrap_or_else(|| panic!("{signature} is built in"))
    }

    /// If its result depends on the time zone, the function that takes the zone as a last argument.
    pub(crate) fn zoned(self) -> Option<Self> {
        let id = self.signature().id;
        let may_have_twin = id.contains("timestamptz") || id.starts_with("to_timestamp");
        may_have_twin.then(|| Self::find(&format!("zoned {}, text)", id.trim_end_matches(')'))))?
    }

    /// If it makes capitals, the function that takes the letters which have none as a last argument.
    pub(crate) fn older(self) -> Option<Self> {
        let is_one = matches!(self.signature().id, "upper(text)" | "initcap(text)");
        is_one.then(|| Self::known(&format!("older {}(text, text)", self.name())))
    }

    /// If it goes by cases or classes of characters, its twin that knows only ASCII, as under `COLLATE "C"`.
    pub fn ascii(self) -> Option<Self> {
        Self::find(&format!("ascii {}", self.signature().id))
    }

    /// The type of an argument, unless it may have several.
    pub fn parameter_type(self, index: usize) -> Option<&'static Type> {
        if let Slot::Exactly(ty) = self.signature().param(index) { Some(ty) } else { None }
    }

    pub(crate) fn named(name: &str) -> impl Iterator<Item = Self> {
        BY_NAME.get(name).into_iter().flatten().map(Self)
    }

    /// Every built-in function and operator.
    pub fn all() -> impl Iterator<Item = Self> {
        BY_NAME.values().flatten().map(Self).filter(|function| !function.is_refused())
    }

    /// Its name, or an operator's symbol.
    pub fn name(self) -> &'static str {
        self.signature().name
    }

    /// Whether it gives NULL if any argument is NULL.
    pub fn is_strict(self) -> bool {
        self.0.kind == Kind::Strict
    }

    /// Whether the same arguments may give different results.
    pub fn is_volatile(self) -> bool {
        self.0.kind == Kind::Volatile
    }

    pub(crate) fn is_refused(self) -> bool {
        self.0.kind == Kind::Refused
    }

    pub(crate) fn signature(self) -> &'static Signature {
        &self.0.signature
    }

    pub(crate) fn call(self, values: &[Value], context: &Context) -> Result<Value> {
        if self.is_strict() && values.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        let size = if self.0.rate == 0 { 0 } else { values.iter().map(Value::fuel).sum() };
        fuel::spend(CALL_FUEL + self.0.rate * size)?;
        let flat = if self.0.takes_list { builtins::as_lists(self.name(), values)? } else { None };
        let values = flat.as_deref().unwrap_or(values);
        let result = (self.0.body)(Args { values, context, ctype: self.0.ctype })?;
        fuel::spend(result.fuel())?;
        Ok(result)
    }
}

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.signature().id == other.signature().id
    }
}

impl Eq for Function {}

impl std::hash::Hash for Function {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.signature().id.hash(state);
    }
}

impl fmt::Debug for Function {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.signature().id)
    }
}

impl Serialize for Function {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.signature().id)
    }
}

impl<'de> Deserialize<'de> for Function {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let signature = String::deserialize(deserializer)?;
        Self::find(&signature)
            .ok_or_else(|| serde::de::Error::custom(format!("no function {signature}")))
    }
}
