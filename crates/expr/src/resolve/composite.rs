//! Making arrays and records, and taking their parts.

use weir_types::{Error, Json, Result, SqlState, Type};

use super::overload::{self, Category};
use super::{Resolver, Typed, folded};
use crate::{CastContext, Expr, Function};

/// How deeply records may nest. Each level doubles the quotes in the text of those within it.
const MAX_RECORD_DEPTH: usize = 4;

fn depth(ty: &Type) -> usize {
    match ty {
        Type::Array(element) => depth(element),
        Type::Record(fields) => 1 + fields.iter().map(|(_, ty)| depth(ty)).max().unwrap_or(0),
        _ => 0,
    }
}

impl Resolver {
    /// A record of these fields, whose types are settled.
    pub fn record(fields: Vec<(String, Typed)>) -> Result<Typed> {
        let (exprs, types): (_, Vec<_>) =
            fields.into_iter().map(|(name, (expr, ty))| (expr, (name, ty))).unzip();
        let ty = Type::Record(types.into());
        if depth(&ty) > MAX_RECORD_DEPTH {
            let message = format!("records may be nested at most {MAX_RECORD_DEPTH} deep");
            return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, message));
        }
        Ok((Expr::Call(Function::known("row of(T?...)"), exprs), ty))
    }

    /// The field of `record` at `place`, counted from zero.
    pub fn field(record: Expr, place: usize) -> Expr {
        Expr::Call(Function::known("field of(T, int4)"), vec![record, Expr::literal(place as i64)])
    }

    /// Whether `array` has more than one element.
    pub fn has_several(array: Expr) -> Expr {
        let length =
            Expr::Call(Function::known("array_length(T[], int4)"), vec![array, Expr::literal(1)]);
        length.compare(crate::Comparison::Gt, Expr::literal(1))
    }

    /// `value IS NULL`, or `IS NOT NULL`. Either is true of a record only if it is true of every field.
    pub fn null_test((value, ty): Typed, negated: bool) -> Expr {
        let Some(fields) = ty.fields() else {
            return if negated { !value.is_null() } else { value.is_null() };
        };
        let nulls = Expr::Call(Function::known("null fields(T)"), vec![value]);
        let wanted = Expr::literal(if negated { 0 } else { fields.len() as i64 });
        Expr::Coalesce(vec![nulls.equals(wanted), Expr::literal(!negated)])
    }

    /// `ARRAY[elements]`.
    pub fn array(&mut self, elements: Vec<Typed>) -> Result<Typed> {
        if elements.is_empty() {
            return Err(Error::new(
                SqlState::INDETERMINATE_DATATYPE,
                "cannot determine type of empty array",
            ));
        }
        let (elements, ty) = self.unify("ARRAY", elements)?;
        if ty.element().is_some() {
            return Ok((
                folded(Expr::Call(Function::known("array of arrays(T[]...)"), elements)),
                ty,
            ));
        }
        Ok((folded(Expr::Array(elements)), Type::array(ty)))
    }

    /// `value symbol ANY (array)` or `ALL`, for an operator that has no form of its own for arrays.
    pub(super) fn each_element(
        &mut self,
        symbol: &str,
        all: bool,
        value: Typed,
        (array, element): (Typed, Type),
    ) -> Result<Expr> {
        let types = [value.1.base(), element.base()];
        let chosen = overload::choose_operator(symbol, &types)
            .map_err(|miss| miss.of_operator(symbol, &types))?;
        let refusal =
            || Error::unsupported(format_args!("{symbol} with ANY or ALL of {}", types[1]));
        let element =
            chosen.parameter_type(1).filter(|ty| ty.element().is_none()).ok_or_else(refusal)?;
        // A column stands in for the element, so that the call is not folded.
        let call = self.apply(chosen, vec![value, (Expr::Column(0), element.clone())])?;
        let (Expr::Call(function, mut args), Type::Bool) = call else {
            let message = "op ANY/ALL (array) requires operator to yield boolean";
            return Err(Error::new(SqlState::WRONG_OBJECT_TYPE, message));
        };
        args[1] = self.cast(array, &Type::array(element.clone()), CastContext::Implicit)?;
        args.extend([Expr::literal(format!("{function:?}")), Expr::literal(!all)]);
        Ok(folded(Expr::Call(Function::known("for elements(T, T[], text, bool)"), args)))
    }

    /// `array[i][j]`. A `jsonb` takes one subscript after another.
    pub fn element(&mut self, array: Typed, indexes: Vec<Typed>) -> Result<Typed> {
        match array.1.element() {
            Some(_) => self.subscripted("array element", array, indexes),
            None => {
                indexes.into_iter().try_fold(array, |value, index| self.subscript(value, index))
            }
        }
    }

    fn subscripted(&mut self, name: &str, array: Typed, numbers: Vec<Typed>) -> Result<Typed> {
        let mut args = vec![array];
        for number in numbers {
            args.push((self.cast(number, &Type::Int4, CastContext::Assignment)?, Type::Int4));
        }
        self.function(name, args)
    }

    /// What `SET whole[i][j] = part` makes of an array or a `jsonb`. The part has the type of an element already.
    pub fn with_element(&mut self, whole: Typed, indexes: Vec<Typed>, part: Expr) -> Result<Typed> {
        let (whole, ty) = (whole.0, whole.1.base());
        if let Some(element) = ty.element() {
            let mut args = vec![(whole, ty.clone()), (part, element.clone())];
            for index in indexes {
                args.push((self.cast(index, &Type::Int4, CastContext::Assignment)?, Type::Int4));
            }
            return self.function("with element", args);
        }
        if ty == Type::Hstore {
            let [key] = &indexes[..] else {
                return Err(Error::unsupported("a second subscript of an hstore"));
            };
            let key = self.cast(key.clone(), &Type::Text, CastContext::Assignment)?;
            let pair = self.function(
                "hstore",
                vec![(Expr::Array(vec![key, part]), Type::array(Type::Text))],
            )?;
            let whole = Expr::Coalesce(vec![whole, Expr::literal(Json::Object(Vec::new()))]);
            return self.operator("||", vec![(whole, ty), pair]);
        }
        let empty = match indexes[0].1.is_integer() {
            true => Json::Array(Vec::new()),
            false => Json::Object(Vec::new()),
        };
        let whole = Expr::Coalesce(vec![whole, Expr::literal(empty)]);
        let mut args = vec![(whole, ty.clone()), (part, ty)];
        for index in indexes {
            args.push((self.step(index)?, Type::Text));
        }
        self.function("with member", args)
    }

    /// A subscript of a `jsonb` is a step of a path, whichever type it has.
    fn step(&mut self, index: Typed) -> Result<Expr> {
        if !matches!(index.1, Type::Unknown | Type::Int2 | Type::Int4) && !index.1.is_string() {
            let message = format!("subscript type {} is not supported", index.1.base());
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
        self.cast(index, &Type::Text, CastContext::Explicit)
    }

    /// `value[index]`, on an array or a `jsonb`.
    pub fn subscript(&mut self, value: Typed, index: Typed) -> Result<Typed> {
        match &value.1 {
            Type::Jsonb => {
                let step = self.step(index)?;
                self.operator(
                    "#>",
                    vec![value, (folded(Expr::Array(vec![step])), Type::array(Type::Text))],
                )
            }
            Type::Hstore => {
                let key = self.cast(index, &Type::Text, CastContext::Assignment)?;
                self.operator("->", vec![value, (key, Type::Text)])
            }
            Type::Int2Vector => {
                let index = self.operator("+", vec![index, (Expr::literal(1), Type::Int4)])?;
                self.subscript((value.0, Type::array(Type::Int2)), index)
            }
            Type::Array(_) => self.element(value, vec![index]),
            other => {
                let message = format!(
                    "cannot subscript type {other} because it does not support subscripting"
                );
                Err(Error::new(SqlState::DATATYPE_MISMATCH, message))
            }
        }
    }

    /// An `int2vector`, even one that was cast to an array of integers, as an array indexed from one.
    /// This is for uses that see no subscripts, since otherwise the conversion is refused.
    pub fn only_elements(operand: Typed) -> Typed {
        match operand {
            (expr, Type::Int2Vector) => (expr, Type::array(Type::Int2)),
            (Expr::Cast(cast, vector), ty)
                if cast.from == Type::Int2Vector && ty.element().is_some_and(Type::is_integer) =>
            {
                (*vector, ty)
            }
            other => other,
        }
    }

    /// `array[from:to]`, with a pair of bounds for each of the first dimensions.
    pub fn slice(&mut self, array: Typed, bounds: Vec<[Option<Typed>; 2]>) -> Result<Typed> {
        if Category::of(&array.1) != Category::Array {
            let message = format!("cannot take a slice of type {}", array.1);
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
        let or = |bound: Option<Typed>, end: i32| bound.unwrap_or((Expr::literal(end), Type::Int4));
        let bounds = bounds.into_iter().flat_map(|[from, to]| [or(from, 1), or(to, i32::MAX)]);
        self.subscripted("array slice", array, bounds.collect())
    }
}
