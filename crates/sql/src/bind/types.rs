//! Names of types.

use std::sync::Arc;

use pg_query::protobuf::TypeName;
use weir_plan::Object;
use weir_types::datetime::IntervalModifier;
use weir_types::{Enum, Error, Precision, Result, Type};

use super::Binder;
use crate::ast::{self, bail, refuse};
use crate::viewpoint::{Named, Viewpoint, qualified_name};

/// The names in PostgreSQL's `pg_type`, which tell a type that Weir lacks from a misspelling.
const POSTGRES_TYPES: &str = include_str!("postgres_types.txt");

const MAX_LENGTH: i32 = 10 << 20;

impl Binder<'_> {
    /// The type that the text which is being bound means by `name`.
    pub(super) fn type_name(&mut self, name: &TypeName) -> Result<Type> {
        let is_domain = self.domain_named(&ast::names(&name.names)?).is_some();
        refuse(is_domain, "a domain as anything but the whole type of a column or a cast")?;
        let own = self.enum_named(&ast::names(&name.names)?);
        // A definition that the catalog has kept was checked when it was made.
        if own.is_none() && self.vocabulary.is_none() {
            check_extension(name, &self.viewpoint)
                .map_err(|error| self.mark(name.location, error))?;
        }
        self.resolver.enums.used.extend(own.map(|own| own.id));
        resolve(name, own, &self.viewpoint).map_err(|error| self.mark(name.location, error))
    }
}

/// The type that `name` names.
pub(crate) fn type_name(name: &TypeName, viewpoint: &Viewpoint) -> Result<Type> {
    Binder { viewpoint: viewpoint.clone(), ..Binder::new(viewpoint.catalog, None) }.type_name(name)
}

/// Whether `name` is only a name, with no modifiers or brackets.
pub(crate) fn is_bare(name: &TypeName) -> bool {
    name.array_bounds.is_empty() && name.typmods.is_empty() && !name.setof
}

/// `own` is the enum of that name, if there is one.
fn resolve(name: &TypeName, own: Option<&Arc<Enum>>, viewpoint: &Viewpoint) -> Result<Type> {
    refuse(name.setof, "SETOF")?;
    refuse(name.pct_type, "%TYPE")?;
    let base = own.map_or_else(|| built_in(name, viewpoint), |own| Ok(own.ty()))?;
    let modifiers = name.typmods.iter().map(|node| ast::constant_text(node)?.parse().ok());
    let Some(modifiers) = modifiers.collect::<Option<Vec<i32>>>() else {
        bail!(SYNTAX_ERROR, "type modifiers must be simple constants or identifiers");
    };
    refuse(
        time_precision(name).is_some_and(|digits| digits < 6) && !name.array_bounds.is_empty(),
        "an array of rounded times",
    )?;
    let ty = modified(base, &modifiers)?;
    Ok(if name.array_bounds.is_empty() || ty.element().is_some() { ty } else { Type::array(ty) })
}

/// Fails if `name` is that of an extension's type, and the extension is not where it is looked for.
fn check_extension(name: &TypeName, at: &Viewpoint) -> Result<()> {
    let parts = ast::names(&name.names)?;
    let Some(extension) = parts.last().and_then(|it| Type::from_name(it)?.extension()) else {
        return Ok(());
    };
    let written = at.qualifier(&qualified_name(&parts)?)?;
    let is_found = |id| written.map_or_else(|| at.listed().contains(&id), |it| it == id);
    if !at.schema_of_extension(extension).is_some_and(|schema| is_found(schema.id)) {
        bail!(UNDEFINED_OBJECT, "type \"{}\" does not exist", parts.join("."));
    }
    Ok(())
}

fn built_in(name: &TypeName, viewpoint: &Viewpoint) -> Result<Type> {
    let written = qualified_name(&ast::names(&name.names)?)?;
    let word = &written.relname;
    if let Some(ty) = Type::from_name(word).filter(|it| it.extension().is_some()) {
        return Ok(ty);
    }
    if (name.names.len() > 1 || Type::from_name(word).is_none())
        && let Some(Named::Object(Object::Table(_) | Object::View(_))) = viewpoint.find(&written)?
    {
        return Err(Error::unsupported(format!("the row type of {word}")));
    }
    let word = ast::builtin_name(&name.names)?;
    let Some(base) = Type::from_name(word).filter(|ty| *ty != Type::Unknown) else {
        let element = word.strip_prefix('_').unwrap_or(word);
        if POSTGRES_TYPES.split_whitespace().any(|known| known == element) {
            return Err(Error::unsupported(format!("the type {word}"))
                .with_hint("Weir's docs/functions.md lists its types. Text or jsonb may serve."));
        }
        bail!(UNDEFINED_OBJECT, "type \"{word}\" does not exist");
    };
    Ok(base)
}

/// The `p` of `timestamp(p)` or `time(p)`. It is no part of the type: whoever asks must round.
pub(crate) fn time_precision(name: &TypeName) -> Option<u8> {
    let base = Type::from_name(ast::builtin_name(&name.names).ok()?)?;
    let digits: u32 = ast::constant_text(name.typmods.first()?)?.parse().ok()?;
    matches!(base, Type::Time | Type::Timestamp | Type::TimestampTz).then_some(digits.min(6) as u8)
}

fn modified(base: Type, modifiers: &[i32]) -> Result<Type> {
    Ok(match (&base, modifiers) {
        (_, []) | (Type::Time | Type::Timestamp | Type::TimestampTz, [0..=i32::MAX]) => base,
        (Type::Varchar(_), &[length]) => Type::Varchar(Some(string_length(length, "varchar")?)),
        (Type::Bpchar(_), &[length]) => Type::Bpchar(Some(string_length(length, "char")?)),
        (Type::Bit(_), &[length]) => Type::Bit(Some(string_length(length, "bit")?)),
        (Type::Varbit(_), &[length]) => Type::Varbit(Some(string_length(length, "varbit")?)),
        (Type::Numeric(_), &[precision]) => numeric(precision, 0)?,
        (Type::Numeric(_), &[precision, scale]) => numeric(precision, scale)?,
        (Type::Interval, &[fields] | &[fields, _])
            if let Some(of) = IntervalModifier::new(fields, modifiers.get(1).copied()) =>
        {
            Type::IntervalOf(of)
        }
        (Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval, _) => {
            bail!(INVALID_PARAMETER_VALUE, "invalid type modifier")
        }
        _ => bail!(SYNTAX_ERROR, "type modifier is not allowed for type \"{}\"", base.name()),
    })
}

fn string_length(length: i32, ty: &str) -> Result<u32> {
    match length {
        ..1 => bail!(INVALID_PARAMETER_VALUE, "length for type {ty} must be at least 1"),
        1..=MAX_LENGTH => Ok(length.unsigned_abs()),
        _ => bail!(INVALID_PARAMETER_VALUE, "length for type {ty} cannot exceed {MAX_LENGTH}"),
    }
}

fn numeric(precision: i32, scale: i32) -> Result<Type> {
    let Ok(precision @ 1..=1000) = u16::try_from(precision) else {
        bail!(INVALID_PARAMETER_VALUE, "NUMERIC precision {precision} must be between 1 and 1000");
    };
    let Ok(scale @ -1000..=1000) = i16::try_from(scale) else {
        bail!(INVALID_PARAMETER_VALUE, "NUMERIC scale {scale} must be between -1000 and 1000");
    };
    Ok(Type::Numeric(Some(Precision { precision, scale })))
}
