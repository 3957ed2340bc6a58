//! The names of enums: in casts and declarations, and as the values of `regtype`.

use std::sync::Arc;

use weir_expr::{CastContext, Enums, Expr, Typed};
use weir_plan::{Catalog, Names, NamespaceId, ObjectId};
use weir_types::{Enum, Label, Result, Type, Value};

use super::Binder;
use super::introspect::{internal, search, sorted_lists};

/// The enums that a statement can see in `catalog`.
pub(super) fn of(catalog: &Catalog) -> Enums {
    Enums { current: catalog.enums().cloned().collect(), ..Enums::default() }
}

/// The enums that a definition used, with the labels that they had when it was written.
pub(super) fn as_written(vocabulary: &[Names], catalog: &Catalog) -> Vec<Arc<Enum>> {
    let old = |names: &Names| {
        let ObjectId::Enum(id) = names.of else { return None };
        let now = catalog.enum_type(id)?;
        let labels = now.labels.iter().zip(names.columns.iter().flatten());
        let labels = labels.map(|(label, text)| Label { text: text.into(), rank: label.rank });
        Some(Arc::new(Enum { labels: labels.collect(), ..Enum::clone(now) }))
    };
    vocabulary.iter().filter_map(old).collect()
}

impl<'a> Binder<'a> {
    /// The enum that the text which is being bound means by `name`.
    pub(super) fn enum_named(&self, name: &[&str]) -> Option<&'a Arc<Enum>> {
        let Some(vocabulary) = self.vocabulary else { return self.viewpoint.enum_named(name) };
        if matches!(*name, ["pg_catalog", _])
            || matches!(*name, [word] if Type::from_name(word).is_some_and(|it| it.extension().is_none()))
        {
            return None;
        }

        vocabulary.iter().filter(|known| known.is_written(name)).find_map(|known| match known.of {
            ObjectId::Enum(id) => self.catalog.enum_type(id),
            _ => None,
        })
    }

    /// Whether a `regtype` may stand for a type that only the catalog can name.
    pub(super) fn has_own_types(&self) -> bool {
        if self.environment.is_none() {
            return !self.resolver.enums.used.is_empty();
        }
        !self.resolver.enums.current.is_empty()
            || self.catalog.domains().next().is_some()
            || self.viewpoint.extension_types().next().is_some()
    }

    /// The name of the type with this `oid`. That of a built-in one is `otherwise`.
    pub(super) fn name_of_type(&mut self, oid: Expr, otherwise: Expr) -> Result<Expr> {
        let name = Expr::Coalesce(vec![search(oid, self.names_of_types()), otherwise]);
        self.budget.charge_made(&name).map(|()| name)
    }

    /// The oid and the name of each type that is not built in.
    pub(super) fn names_of_types(&self) -> Vec<(u32, String)> {
        if self.environment.is_none() {
            // A definition knows the enums that it depends on, and is bound again when they change. It has no path.
            let names = self
                .resolver
                .enums
                .used
                .iter()
                .filter_map(|&id| self.catalog.enum_type(id))
                .flat_map(|of| {
                    let name = match self.viewpoint.name_of(NamespaceId(of.schema)) {
                        "public" => weir_expr::quote_ident(&of.name),
                        _ => self.viewpoint.full_name(NamespaceId(of.schema), &of.name),
                    };
                    [(of.id.array_oid(), format!("{name}[]")), (of.id.0, name)]
                });
            return names.collect();
        }
        let types =
            self.viewpoint.enums().map(|of| of.ty()).chain(self.viewpoint.extension_types());
        let names = types
            .flat_map(|ty| [Type::array(ty.clone()), ty])
            .map(|ty| (ty.oid(), self.viewpoint.type_name(&ty)));
        let domains = self.viewpoint.domains().map(|it| (it.id.0, self.viewpoint.domain_name(it)));
        names.chain(domains).collect()
    }

    /// The oid of the type with this `name`. That of a built-in one is `otherwise`.
    fn oid_of_type(&mut self, name: Expr, otherwise: Expr) -> Result<Expr> {
        if self.environment.is_none() {
            return Ok(otherwise);
        }
        let own = search(internal("name parts(text)", [name]), self.spellings_of_types());
        let oid = Expr::Coalesce(vec![own, otherwise]);
        self.budget.charge_made(&oid).map(|()| oid)
    }

    /// Each way to name a type that is not built in, and its oid.
    fn spellings_of_types(&self) -> Vec<(Vec<Value>, u32)> {
        let mut spellings = Vec::new();
        let mut add = |oid: u32, (schema, is_visible): (NamespaceId, bool), name: String| {
            spellings.extend(is_visible.then(|| (vec![Value::text(&name)], oid)));
            spellings.push((vec![self.viewpoint.name_of(schema).into(), name.into()], oid));
        };
        for of in self.viewpoint.enums() {
            let place = (NamespaceId(of.schema), self.viewpoint.is_enum_visible(of));
            add(of.id.0, place, of.name.clone());
            add(of.id.array_oid(), place, format!("{}[]", of.name));
            add(of.id.array_oid(), place, format!("_{}", of.name));
        }
        for ty in self.viewpoint.extension_types() {
            add(ty.oid(), (self.viewpoint.schema_of_type(&ty), false), ty.name().to_owned());
        }
        for it in self.viewpoint.domains() {
            add(
                it.id.0,
                (it.belongs.schema, self.viewpoint.is_domain_visible(it)),
                it.name.clone(),
            );
        }
        spellings
    }

    /// A cast that the statement asks for.
    pub(super) fn explicit_cast(&mut self, value: Typed, to: &Type) -> Result<Expr> {
        let context = CastContext::Explicit;
        let is_name = |ty: &Type| ty.is_string() || *ty == Type::Unknown;
        match (&value.1, to) {
            (from, Type::Array(element))
                if **element == Type::RegType
                    && is_name(from.element().unwrap_or(from))
                    && self.environment.is_some()
                    && self.has_own_types() =>
            {
                let names = self.cast(value, &Type::array(Type::Text), context)?;
                let [spellings, oids] = sorted_lists(self.spellings_of_types());
                let oids = internal("types named(T[], T[], T[])", [names, spellings, oids]);
                self.budget.charge_made(&oids).map(|()| oids)
            }
            _ if ![&value.1, to].contains(&&Type::RegType) || !self.has_own_types() => {
                self.cast(value, to, context)
            }
            (from, Type::RegType) if is_name(from) => {
                let name = self.cast(value, &Type::Text, context)?;
                let built_in = self.cast((name.clone(), Type::Text), to, context)?;
                self.oid_of_type(name, built_in)
            }
            _ => self.cast(value, to, context),
        }
    }

    /// The answer of the catalog function `name`, given the one that knows only built-in types.
    pub(super) fn with_own_types(
        &mut self,
        name: &str,
        args: &[Typed],
        (answer, ty): Typed,
    ) -> Result<Typed> {
        let answer = match name {
            "format_type" if self.has_own_types() => {
                let oid = self.cast(args[0].clone(), &Type::Oid, CastContext::Assignment)?;
                self.name_of_type(oid, answer)?
            }
            "to_regtype" if self.has_own_types() => {
                let name = self.cast(args[0].clone(), &Type::Text, CastContext::Assignment)?;
                self.oid_of_type(name, answer)?
            }
            _ => answer,
        };
        Ok((answer, ty))
    }

    /// Whether a result of this type is sent as something other than what is held.
    pub(super) fn is_sent_as_text(&self, ty: &Type) -> bool {
        ty.has_enum() || self.needs_names(ty)
    }

    /// Such a result, as it is sent.
    pub(super) fn as_sent(&mut self, value: Typed) -> Result<Typed> {
        let value = self.printable(value)?;
        Ok(self.resolver.on_wire(value))
    }
}
