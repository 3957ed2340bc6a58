//! Names as values: casts between oids and names, and the session's database and schemas.

use pg_query::{Node, NodeEnum};
use weir_expr::{CastContext, Expr, Typed, quote_ident};
use weir_plan::{NamespaceId, Plan, Privilege, Table, View, split_identifiers};
use weir_types::{Error, Result, RoutineId, SqlState, Type, Value};

use super::Binder;
use super::introspect::{internal, search, sorted_lists};
use crate::ast::{self, bail};
use crate::system::objects::{relations, schema_ids};
use crate::viewpoint::{Named, no_such_relation, no_such_schema, qualified_name};

fn unnamed() -> Error {
    Error::unsupported("the name of such an oid in a view, default or constraint")
        .with_hint("Select the oid itself, and print it in the query that reads it.")
}

/// Whether `exprs` print a `regtype` with no [test](Binder::unless_unnamed) that it has a name, as those of release 0.3 do.
fn prints_any_type<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> bool {
    // This is `pg_typeof`, whose type the binder knew.
    let is_known = |ty: &Expr| matches!(ty, Expr::Case { branches, otherwise } if otherwise.is_constant() && branches.iter().all(|it| it.1.is_constant()));
    let prints = |node: &Expr| {
        let Expr::Cast(cast, value) = node else { return false };
        let to = cast.to.element().unwrap_or(&cast.to);
        cast.from.any_scalar(&|it| *it == Type::RegType)
            && (to.is_collatable() || matches!(to, Type::Json | Type::Jsonb))
            && !is_known(value)
    };
    let is_test = |node: &Expr| matches!(node, Expr::Fail(it) if it.message == unnamed().message);
    let exprs = Vec::from_iter(exprs);
    exprs.iter().any(|it| it.contains(&prints)) && !exprs.iter().any(|it| it.contains(&is_test))
}

impl Binder<'_> {
    /// The oid of the object of this kind that a string such as `'public."Votes"'` names, or NULL.
    pub(super) fn oid_named(&self, text: Expr, ty: &Type) -> Expr {
        let (viewpoint, mut spellings) = (&self.viewpoint, Vec::<(Vec<Value>, u32)>::new());
        if *ty == Type::RegClass {
            let all = relations(viewpoint).into_iter();
            for it in all.filter(|it| viewpoint.may(Privilege::Usage, it.belongs.schema)) {
                let schema = it.belongs.schema;
                spellings.push((vec![viewpoint.name_of(schema).into(), it.name.into()], it.oid));
                let in_full = [
                    viewpoint.name_of(viewpoint.path.database),
                    viewpoint.name_of(schema),
                    it.name,
                ];
                spellings.push((in_full.map(Value::text).into(), it.oid));
                let is_visible = viewpoint.is_visible(schema, it.name);
                spellings.extend(is_visible.then(|| (vec![it.name.into()], it.oid)));
            }
        } else {
            spellings
                .extend(schema_ids(viewpoint).map(|id| (vec![viewpoint.name_of(id).into()], id.0)));
        }
        search(internal("name parts(text)", [text]), spellings)
    }

    /// The same for a constant, which must name something.
    fn oid_of_constant(&mut self, text: &str, ty: &Type) -> Result<u32> {
        let name = match (split_identifiers(text, '.').as_deref(), ty) {
            (Some([schema]), Type::RegNamespace) => {
                return Ok(self
                    .viewpoint
                    .schema_named(schema)
                    .ok_or_else(|| no_such_schema(schema))?
                    .0);
            }
            (Some(parts @ [_, ..]), Type::RegClass) => qualified_name(parts)?,
            _ => bail!(INVALID_NAME, "invalid name syntax"),
        };
        let found = self.named(&name)?.ok_or_else(|| no_such_relation(&name))?;
        if let Named::Object(object) = found {
            self.mentions.insert(object.id());
        }
        Ok(found.oid())
    }

    /// The oid and the name of each object that a value of the scalar `ty` may stand for, but for the built-in types.
    fn names_of(&self, ty: &Type) -> Result<Vec<(u32, String)>> {
        if *ty == Type::RegType {
            return Ok(self.names_of_types());
        }
        self.may_introspect(&format!("the name of a {ty}"))?;
        let viewpoint = &self.viewpoint;
        let mut names: Vec<_> = if *ty == Type::RegClass {
            let all = relations(viewpoint).into_iter();
            all.map(|it| (it.oid, viewpoint.short_name(it.belongs.schema, it.name))).collect()
        } else {
            schema_ids(viewpoint).map(|id| (id.0, quote_ident(viewpoint.name_of(id)))).collect()
        };
        names.push((0, "-".to_owned()));
        Ok(names)
    }

    /// What a `regclass`, a `regnamespace` or a `regtype` is shown as.
    fn name_of(&mut self, (oid, ty): Typed) -> Result<Expr> {
        let names = self.names_of(&ty)?;
        let plain = (self.budget.repeat_expr(&oid)?, ty.clone());
        let plain = if ty == Type::RegType { self.unless_unnamed(plain)? } else { plain };
        let plain = self.resolver.cast(plain, &Type::Text, CastContext::Explicit)?;
        if names.is_empty() {
            return Ok(plain);
        }
        let name = search(oid, names);
        self.budget.charge_made(&name)?;
        Ok(Expr::Coalesce(vec![name, plain]))
    }

    /// An array or a record, with a name in place of each oid of the scalar type `kind`.
    fn with_names(&mut self, (value, ty): Typed, kind: &Type) -> Result<Typed> {
        fn shape(ty: &Type, kind: &Type) -> Value {
            match ty.element().unwrap_or(ty) {
                Type::Record(fields) => {
                    Value::Record(fields.iter().map(|(_, ty)| shape(ty, kind)).collect())
                }
                scalar => (scalar == kind).then(|| kind.oid()).into(),
            }
        }
        let [oids, names] = sorted_lists(self.names_of(kind)?);
        [&oids, &names].into_iter().try_for_each(|it| self.budget.charge_made(it))?;
        let args = [value, Expr::literal(shape(&ty, kind)), oids, names];
        let ty = ty.map_scalars(&mut |it| if it == kind { Type::Text } else { it.clone() });
        Ok((internal("with names(T, T, T[], T[])", args), ty))
    }

    /// `value`, which in a definition fails instead of showing a number: that outlasts the catalog's list of names.
    fn unless_unnamed(&mut self, value: Typed) -> Result<Typed> {
        if self.environment.is_some() {
            return Ok(value);
        }
        let (mut parts, mut tests) = (vec![self.repeat(&value)?], Vec::new());
        while let Some(part) = parts.pop() {
            if let Some(fields) = super::record::fields(&part) {
                fields.iter().try_for_each(|(_, it)| self.budget.charge_made(&it.0))?;
                parts
                    .extend(fields.into_iter().map(|it| it.1).filter(|it| self.needs_names(&it.1)));
                continue;
            }
            // The built-in types are printed by name, and the oids of all others have five digits or more.
            let number = if part.1.any_scalar(&Type::names_object) { "[0-9]" } else { "[0-9]{5}" };
            let text = self.resolver.cast(part, &Type::Text, CastContext::Explicit)?;
            let operands = vec![(text, Type::Text), (Expr::literal(number), Type::Text)];
            tests.push(self.resolver.operator("~", operands)?.0);
        }
        let mut checked = Expr::when(Expr::or(tests), Expr::Fail(unnamed()), value.0);
        checked.fold();
        Ok((checked, value.1))
    }

    /// Fails if a statement might get the oid of a type for its name, from `view` or one beneath it.
    pub(super) fn check_prints_names(&self, view: &View) -> Result<()> {
        if self.environment.is_some()
            && self.has_own_types()
            && let Some(old) = self
                .catalog
                .views_from(view)
                .find(|it| prints_any_type(it.query.plan.operators().flat_map(Plan::exprs)))
        {
            let what =
                format!("the view \"{}\", which prints a regtype as release 0.3 did,", old.name);
            return Err(Error::unsupported(what).with_hint("Create it again."));
        }
        Ok(())
    }

    /// Likewise, if a check or a generated column of `table` might get one for a row that is written.
    pub(super) fn check_tests_names(&self, table: &Table) -> Result<()> {
        let checks = table.checks.iter().map(|it| (&it.expr, "check", &it.name));
        let columns = table.generated_columns().filter(|(nth, _)| !table.columns[*nth].hidden);
        let columns = columns.map(|(nth, it)| (it, "generated column", &table.columns[nth].name));
        if table.followed.is_none()
            && let Some((_, kind, name)) = checks.chain(columns).find(|it| prints_any_type([it.0]))
            && self.has_own_types()
        {
            let what = format!("the {kind} \"{name}\", which prints a regtype as release 0.3 did,");
            return Err(Error::unsupported(what).with_hint("Drop it, and add it again."));
        }
        Ok(())
    }

    /// `values`, fit to be [printed](Self::printable).
    pub(super) fn as_printed(&mut self, values: Vec<Typed>) -> Result<Vec<Typed>> {
        values.into_iter().map(|value| self.printable(value)).collect()
    }

    /// Whether `ty` is or holds an oid that is printed as a name which only the catalog has.
    pub(super) fn needs_names(&self, ty: &Type) -> bool {
        let may_be_own = || self.environment.is_none() || self.has_own_types();
        ty.any_scalar(&|it| it.names_object() || *it == Type::RegType && may_be_own())
    }

    /// `value`, with a name in place of each such oid.
    pub(super) fn printable(&mut self, mut value: Typed) -> Result<Typed> {
        const KINDS: [Type; 3] = [Type::RegClass, Type::RegNamespace, Type::RegType];
        if !self.needs_names(&value.1) {
            return Ok(value);
        } else if KINDS.contains(&value.1) {
            return Ok((self.name_of(value)?, Type::Text));
        } else if self.environment.is_none() {
            return self.unless_unnamed(value);
        }
        for kind in &KINDS {
            if value.1.any_scalar(&|it| it == kind) && self.needs_names(kind) {
                value = self.with_names(value, kind)?;
            }
        }
        Ok(value)
    }

    /// Like [`Resolver::cast`](weir_expr::Resolver::cast), which cannot tell names from oids.
    pub(super) fn cast(&mut self, value: Typed, to: &Type, context: CastContext) -> Result<Expr> {
        let is_name = value.1.is_string() || value.1 == Type::Unknown;
        let is_digits = |text: &str| text.parse::<u32>().is_ok();
        if to.element().unwrap_or(to).is_collatable() && self.needs_names(&value.1) {
            let printable = self.printable(value)?;
            return self.resolver.cast(printable, to, context);
        }
        if !to.names_object()
            || !is_name
            || value.0.as_literal().and_then(Value::as_str).is_some_and(is_digits)
        {
            return self.resolver.cast(value, to, context);
        }
        // PostgreSQL looks such a name up each time, even a constant one. A definition would keep the object.
        // One that has come from an older backup has done so already, and must still be typed again.
        if value.1 != Type::Unknown && self.vocabulary.is_none() {
            self.may_introspect(&format!("a cast from text to {to}"))?;
        }
        let text = self.resolver.cast(value, &Type::Text, CastContext::Implicit)?;
        if let Some(name) = text.as_literal() {
            let oid = name.as_str().map(|name| self.oid_of_constant(name, to));
            return Ok(Expr::literal(oid.transpose()?));
        }
        self.may_introspect(&format!("a cast to {to}"))?;
        let (code, kind) = match to {
            Type::RegClass => (SqlState::UNDEFINED_TABLE, "relation"),
            _ => (SqlState::INVALID_SCHEMA_NAME, "schema"),
        };
        let missing = Expr::Fail(Error::new(code, format!("{kind} does not exist")));
        let missing = Expr::when(self.budget.repeat_expr(&text)?.is_null(), Expr::NULL, missing);
        let oid = self.oid_named(text, to);
        self.budget.charge_made(&oid)?;
        Ok(Expr::Coalesce(vec![oid, missing]))
    }

    /// A cast to `regproc` or `regprocedure`. The system tables hold built-in functions by their names, and routines by their oids.
    pub(super) fn function_name(&mut self, operand: &Node) -> Result<Typed> {
        if let Some(function) = ast::constant_text(operand) {
            if let Some(id) = self.routine_spelled(&function) {
                self.may_introspect("a cast to regproc")?;
                return Ok((Expr::literal(id.0), Type::Oid));
            }
            let name = function.trim_start_matches("pg_catalog.").split('(').next();
            return Ok((Expr::literal(name), Type::Name));
        }
        let (value, ty) = self.settled(operand)?;
        let refusal = Expr::Fail(Error::unsupported(format!("a cast from {ty} to regproc")));
        let name =
            if ty == Type::Name { value } else { Expr::when(value.is_null(), Expr::NULL, refusal) };
        Ok((name, Type::Name))
    }

    /// The routine that a text such as `f` or `f(int)` names.
    fn routine_spelled(&self, text: &str) -> Option<RoutineId> {
        let parsed = crate::parse(&format!("DROP FUNCTION {text}")).ok()?;
        let NodeEnum::DropStmt(drop) = parsed.first()?.node.as_deref()? else { return None };
        let NodeEnum::ObjectWithArgs(name) = drop.objects.first()?.node.as_ref()? else {
            return None;
        };
        Some(super::routine::routine_of(name, &self.viewpoint).ok()?.id)
    }

    /// `name[index]`, which counts from zero.
    pub(super) fn letter_of(&mut self, (name, _): Typed, index: Typed) -> Result<Typed> {
        let one = (Expr::literal(1), Type::Int4);
        let place = self.resolver.operator("+", vec![index, one.clone()])?;
        Ok((self.resolver.function("substr", vec![(name, Type::Text), place, one])?.0, Type::Char))
    }

    pub(super) fn current_database(&self) -> Result<Typed> {
        // A definition can hold only the name that never changes.
        if self.viewpoint.path.database != NamespaceId::WEIR {
            self.may_introspect("current_database")?;
        }
        Ok((Expr::literal(&*self.viewpoint.database()?.name), Type::Name))
    }

    pub(super) fn current_schema(&self) -> Result<Typed> {
        Ok((Expr::literal(self.current_schemas(false)?.into_iter().next()), Type::Name))
    }

    pub(super) fn current_schemas(&self, with_implicit: bool) -> Result<Vec<Value>> {
        // A definition from before there were schemas must still be typed again.
        if self.vocabulary.is_none() {
            self.may_introspect("current_schema")?;
        }
        let viewpoint = &self.viewpoint;
        let all =
            viewpoint.searched().filter(|id| with_implicit || viewpoint.listed().contains(id));
        Ok(all.map(|id| viewpoint.name_of(id).into()).collect())
    }
}
