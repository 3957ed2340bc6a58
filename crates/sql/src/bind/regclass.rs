//! Names as values: casts between oids and names, and the session's database and schemas.

use pg_query::{Node, NodeEnum};
use weir_expr::{CastContext, Expr, Typed, quote_ident};
use weir_plan::{NamespaceId, Privilege, split_identifiers};
use weir_types::{Error, Result, RoutineId, SqlState, Type, Value};

use super::Binder;
use super::introspect::{internal, search};
use crate::ast::{self, bail};
use crate::system::objects::{relations, schema_ids};
use crate::viewpoint::{Named, no_such_relation, no_such_schema, qualified_name};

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

    /// What a `regclass` or a `regnamespace` is shown as.
    pub(super) fn name_of(&mut self, (oid, ty): Typed) -> Result<Expr> {
        self.may_introspect(&format!("the name of a {ty}"))?;
        let digits = (self.budget.repeat_expr(&oid)?, Type::Oid);
        let digits = self.resolver.cast(digits, &Type::Text, CastContext::Explicit)?;
        let viewpoint = &self.viewpoint;
        let mut names: Vec<_> = if ty == Type::RegClass {
            let all = relations(viewpoint).into_iter();
            all.map(|it| (it.oid, viewpoint.short_name(it.belongs.schema, it.name))).collect()
        } else {
            schema_ids(viewpoint).map(|id| (id.0, quote_ident(viewpoint.name_of(id)))).collect()
        };
        names.push((0, "-".to_owned()));
        let name = search(oid, names);
        self.budget.charge_made(&name)?;
        Ok(Expr::Coalesce(vec![name, digits]))
    }

    /// `values`, fit to be [printed](Self::printable).
    pub(super) fn as_printed(&mut self, values: Vec<Typed>) -> Result<Vec<Typed>> {
        values.into_iter().map(|value| self.printable(value)).collect()
    }

    /// Whether `ty` is or holds an oid that is printed as a name which only the catalog has.
    pub(super) fn needs_names(&self, ty: &Type) -> bool {
        ty.any_scalar(&|it| it.names_object() || *it == Type::RegType && self.has_own_types())
    }

    /// Whether `ty` is an array or a record that some table has a column of. Those are printed with their oids, since
    /// to refuse them would keep that table from being read or backed up.
    fn is_stored_collection(&self, ty: &Type) -> bool {
        let columns = || self.catalog.tables().flat_map(|table| &table.columns);
        *ty != Type::RegType && columns().any(|column| column.ty == *ty)
    }

    /// `value`, with its name in place of such an oid. One within an array or a row fails instead of showing a number.
    pub(super) fn printable(&mut self, value: Typed) -> Result<Typed> {
        let ty = &value.1;
        if ty.names_object() {
            return Ok((self.name_of(value)?, Type::Text));
        } else if !self.needs_names(ty) || self.is_stored_collection(ty) {
            return Ok(value);
        }
        let text = self.repeat(&value)?;
        let text = self.resolver.cast(text, &Type::Text, CastContext::Explicit)?;
        if *ty == Type::RegType {
            return Ok((self.name_of_type(value.0, text)?, Type::Text));
        }
        // The built-in types are printed by name, and the oids of all others have five digits or more.
        let number = if ty.any_scalar(&Type::names_object) { "[0-9]" } else { "[0-9]{5}" };
        let operands = vec![(text, Type::Text), (Expr::literal(number), Type::Text)];
        let (has_number, _) = self.resolver.operator("~", operands)?;
        let refusal = Error::unsupported("a regclass or a regtype within an array or a row")
            .with_hint("Cast it to text first.");
        Ok((Expr::when(has_number, Expr::Fail(refusal), value.0), value.1))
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
