//! Writes the labels of enums into the casts and constants that need them.
//!
//! An expression that only compares or moves an enum's values holds no label, and stays right when
//! the labels change. Any other must be resolved again, and [`Enums::used`] tells which those are.

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_types::{Enum, EnumId, Error, Result, SqlState, Type, Value};

use super::overload::Miss;
use super::{Resolver, Typed, folded, types_of};
use crate::cast::Method;
use crate::{Expr, Function};

/// The enums that a statement can see.
#[derive(Clone, Debug, Default)]
pub struct Enums {
    /// Each as it is now.
    pub current: Vec<Arc<Enum>>,
    /// For a definition that is resolved again, those that it used, with their labels as they then were.
    pub as_written: Vec<Arc<Enum>>,
    /// Those whose labels it has read.
    pub used: BTreeSet<EnumId>,
}

impl Enums {
    /// `ty`, able to read and write its text.
    pub(super) fn labelled(&mut self, ty: &Type) -> Type {
        ty.map_scalars(&mut |ty| match ty {
            Type::Enum(of) => {
                self.used.insert(of.id);
                ty.refreshed(&self.current).pinned()
            }
            _ => ty.clone(),
        })
    }

    /// `ty`, able to read a literal.
    pub(super) fn for_literal(&mut self, ty: &Type) -> Type {
        self.labelled(ty).refreshed(&self.as_written)
    }

    fn get(&self, id: EnumId) -> Result<&Arc<Enum>> {
        self.current.iter().find(|known| known.id == id).ok_or_else(|| {
            Error::new(SqlState::UNDEFINED_OBJECT, format!("type with OID {id} does not exist"))
        })
    }

    /// The type of a parameter that its client declared as `ty`. This undoes [`Type::on_wire`].
    pub fn off_wire(&self, ty: &Type) -> Result<Type> {
        Ok(match ty {
            Type::Label(id) => self.get(*id)?.ty(),
            Type::Array(element) => Type::array(self.off_wire(element)?),
            _ => ty.clone(),
        })
    }
}

impl Resolver {
    /// A result as its client is to get it, with labels for the values of enums.
    pub fn on_wire(&mut self, value: Typed) -> Typed {
        let ty = value.1.on_wire();
        (self.convert(value, ty.clone(), Method::Assign), ty)
    }

    /// `enum_first`, `enum_last` or `enum_range`.
    pub(super) fn enum_function(&mut self, name: &str, args: Vec<Typed>) -> Result<Typed> {
        let types = types_of(&args);
        let missing = || Miss::None.of_function(name, &types);
        let (args, ty) = self.unify(name, args).map_err(|_| missing())?;
        let Type::Enum(of) = &ty else { return Err(missing()) };
        self.enums.used.insert(of.id);
        let labels = self.enums.get(of.id)?.in_order();
        let ranks = Vec::from_iter(labels.iter().map(|label| Value::Int(label.rank)));
        let call = |signature, args| folded(Expr::Call(Function::known(signature), args));
        let all = Expr::literal(ranks.clone());
        Ok(match (name, &args[..]) {
            ("enum_range", [_]) => (all, Type::array(ty)),
            ("enum_range", [first, last]) => {
                let place = |end: &Expr, otherwise: i32| {
                    let place =
                        call("array_position(T[], T, int4?)", vec![all.clone(), end.clone()]);
                    folded(Expr::Coalesce(vec![place, Expr::literal(otherwise)]))
                };
                let args = vec![all.clone(), place(first, 1), place(last, i32::MAX)];
                (call("array slice(T[], int4, int4)", args), Type::array(ty))
            }
            (_, [_]) => {
                let end = if name == "enum_first" { ranks.first() } else { ranks.last() };
                let message = format!("enum {ty} contains no values");
                let empty = || Error::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
                (end.cloned().map_or_else(|| Expr::Fail(empty()), Expr::Literal), ty)
            }
            _ => return Err(missing()),
        })
    }
}
