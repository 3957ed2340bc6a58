//! Which routine a name means, and which of its parameters each argument is for.

use std::sync::Arc;

use itertools::Itertools;
use pg_query::protobuf::{FuncCall, ObjectWithArgs};
use weir_expr::{CastContext, Expr, Resolver};
use weir_plan::{ObjectId, ParameterMode, Routine};
use weir_types::{Result, Type};

use super::Call;
use crate::ast::{self, bail, cast};
use crate::bind::arguments::Argument;
use crate::bind::{Binder, type_name};
use crate::viewpoint::Viewpoint;

/// The routine that a statement is about, as in `DROP FUNCTION f(int)`.
pub(crate) fn routine_of<'a>(
    written: &ObjectWithArgs,
    viewpoint: &Viewpoint<'a>,
) -> Result<&'a Arc<Routine>> {
    let name = ast::names(&written.objname)?;
    let (all, name) = (viewpoint.routines_named(&name)?, name.join("."));
    if written.args_unspecified {
        match all[..] {
            [only] => return Ok(only),
            [] => bail!(UNDEFINED_FUNCTION, "could not find a function named \"{name}\""),
            _ => bail!(AMBIGUOUS_FUNCTION, "function name \"{name}\" is not unique"),
        }
    }
    let types =
        written.objargs.iter().map(|it| Ok(type_name(cast!(it, TypeName), viewpoint)?.base()));
    let types = types.collect::<Result<Vec<Type>>>()?;
    match all.into_iter().find(|routine| routine.takes(&types)) {
        Some(routine) => Ok(routine),
        None => {
            bail!(UNDEFINED_FUNCTION, "function {name}({}) does not exist", types.iter().join(", "))
        }
    }
}

/// How the arguments of a call would be passed to one routine.
struct Fit<'a> {
    routine: &'a Routine,
    /// The input that each argument is for.
    places: Vec<usize>,
    /// The type that each must have.
    types: Vec<Type>,
    /// The variadic input, unless it is given as one array.
    gathered: Option<usize>,
}

impl<'a> Binder<'a> {
    /// The routines that the text which is being bound may mean by the name in `call`.
    pub(in crate::bind) fn routines_called(
        &self,
        call: &FuncCall,
    ) -> Result<Vec<&'a Arc<Routine>>> {
        self.routines_named(&ast::names(&call.funcname)?)
    }

    pub(in crate::bind) fn routines_named(&self, name: &[&str]) -> Result<Vec<&'a Arc<Routine>>> {
        let Some(vocabulary) = self.vocabulary else { return self.viewpoint.routines_named(name) };
        let meant = vocabulary.iter().filter(|known| known.is_written(name));
        Ok(Vec::from_iter(meant.filter_map(|known| match known.of {
            ObjectId::Routine(id) => self.catalog.routine(id),
            _ => None,
        })))
    }

    /// The one of `candidates` that suits `args` best, unless none does or a built-in function suits them better.
    pub(in crate::bind) fn choose_routine(
        &mut self,
        candidates: &[&'a Arc<Routine>],
        call: &FuncCall,
        args: &[Argument],
    ) -> Result<Option<Call<'a>>> {
        let name = ast::names(&call.funcname)?;
        let may_be_built_in = name.len() == 1 && args.iter().all(|it| it.name.is_none());
        let (name, values) = (name[name.len() - 1], args.iter().map(|it| it.value.clone()));
        if may_be_built_in
            && !Resolver::has_overloads(name)
            && self.built_in(name, values.collect()).is_ok()
        {
            return Ok(None);
        }
        let mut fits = candidates.iter().filter_map(|it| self.fit(it, call, args)).collect_vec();
        // One that takes the arguments as they are hides a variadic one that would take the same.
        let plain = fits.iter().filter(|it| it.gathered.is_none()).map(|it| it.types.clone());
        let plain = plain.collect_vec();
        fits.retain(|it| it.gathered.is_none() || !plain.contains(&it.types));
        let given = args.iter().map(|it| it.value.1.base()).collect_vec();
        let own = fits.iter().map(|fit| &*fit.types);
        let Some(chosen) = Resolver::choose_own(name, own, may_be_built_in, &given)? else {
            return Ok(None);
        };
        let Fit { routine, places, types, gathered } = fits.swap_remove(chosen);
        let (mut passed, mut elements) = (vec![None; routine.inputs().count()], Vec::new());
        for ((arg, place), ty) in args.iter().zip(places).zip(&types) {
            let value = self.cast(arg.value.clone(), ty, CastContext::Implicit)?;
            match gathered == Some(place) {
                true => elements.push(value),
                false => passed[place] = Some(value),
            }
        }
        if let Some(place) = gathered {
            passed[place] = Some(Expr::Array(elements));
        }
        self.uses.insert(ObjectId::Routine(routine.id));
        Ok(Some(Call { routine, args: passed }))
    }

    fn fit(&self, routine: &'a Routine, call: &FuncCall, args: &[Argument]) -> Option<Fit<'a>> {
        let inputs = routine.inputs().collect_vec();
        let variadic = inputs.iter().position(|it| it.mode == ParameterMode::Variadic);
        let gathered = variadic.filter(|&place| !call.func_variadic && place < args.len());
        let place = |(nth, arg): (usize, &Argument)| match &arg.name {
            Some(name) => inputs.iter().position(|it| it.name == *name && gathered.is_none()),
            None => Some(nth.min(gathered.unwrap_or(nth))).filter(|&place| place < inputs.len()),
        };
        let places = args.iter().enumerate().map(place).collect::<Option<Vec<_>>>()?;
        let is_met = |place: usize| match places.iter().filter(|&&it| it == place).count() {
            0 => inputs[place].default.is_some(),
            count => count == 1 || gathered == Some(place),
        };
        (0..inputs.len()).all(is_met).then_some(())?;
        let ty = |&place: &usize| {
            let ty = &inputs[place].ty;
            self.present_type(ty.element().filter(|_| gathered == Some(place)).unwrap_or(ty))
        };
        Some(Fit { routine, types: places.iter().map(ty).collect(), places, gathered })
    }
}
