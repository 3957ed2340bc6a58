//! `CREATE`, `ALTER`, `DROP` and `COMMENT ON FUNCTION`, for functions that are written in SQL.
//!
//! Whatever calls a routine holds a copy of its body, and so is [bound again](super::users) when that changes.

use std::cell::LazyCell;
use std::sync::Arc;

use pg_query::protobuf::{
    CreateFunctionStmt, DefElem, DropBehavior, DropStmt, FunctionParameterMode, ObjectType,
    TypeName, a_const,
};
use pg_query::{Node, NodeEnum};
use weir_plan::{
    Catalog, Object, ObjectId, Parameter, ParameterMode, Returns, Routine, RoutineBody,
};
use weir_types::{Error, Result, RoutineId, SqlState, Type, fuel};

use super::editor::{Editor, describe};
use crate::Statement;
use crate::ast::{self, bail, cast, refuse};
use crate::bind::{self, MAX_PARAMETERS, Text, routine};
use crate::viewpoint::{Named, qualified_name};

/// The command tag of `node`, if it is about a function.
pub(super) fn tag(node: &NodeEnum) -> Option<&'static str> {
    let (kind, tag) = match node {
        NodeEnum::CreateFunctionStmt(create) if !create.is_procedure => {
            return Some("CREATE FUNCTION");
        }
        NodeEnum::AlterFunctionStmt(alter) => (alter.objtype(), "ALTER FUNCTION"),
        NodeEnum::RenameStmt(rename) => (rename.rename_type(), "ALTER FUNCTION"),
        NodeEnum::AlterOwnerStmt(alter) => (alter.object_type(), "ALTER FUNCTION"),
        NodeEnum::AlterObjectSchemaStmt(alter) => (alter.object_type(), "ALTER FUNCTION"),
        NodeEnum::DropStmt(drop) => (drop.remove_type(), "DROP FUNCTION"),
        NodeEnum::CommentStmt(comment) => (comment.objtype(), "COMMENT"),
        _ => return None,
    };
    matches!(kind, ObjectType::ObjectFunction | ObjectType::ObjectRoutine).then_some(tag)
}

impl Editor {
    /// Runs a statement that has a [`tag`]. A quoted body may name what is yet to be made, unless it `checks_bodies`.
    pub(super) fn change_routine(&mut self, node: &NodeEnum, checks_bodies: bool) -> Result<()> {
        let subject = |object: &Option<Box<Node>>| self.own_routine(ast::required(object)?);
        match node {
            NodeEnum::CreateFunctionStmt(create) => self.create_routine(create, checks_bodies),
            NodeEnum::AlterFunctionStmt(alter) => {
                let name = alter.func.clone().map(NodeEnum::ObjectWithArgs);
                let mut new = self.own_routine(&Node { node: name })?;
                alter.actions.iter().try_for_each(|it| set_option(&mut new, cast!(it, DefElem)))?;
                self.replace_used(Object::Routine(
                    Routine { revision: new.revision + 1, ..new }.into(),
                ))
            }
            NodeEnum::AlterOwnerStmt(alter) => {
                self.give(Object::Routine(subject(&alter.object)?.into()), alter.newowner.as_ref())
            }
            NodeEnum::AlterObjectSchemaStmt(alter) => {
                let mut new = subject(&alter.object)?;
                let name = qualified_name(&[&alter.newschema, &new.name])?;
                new.belongs.schema = self.new_name(Some(&name))?.0.schema;
                self.put_routine(new)
            }
            NodeEnum::RenameStmt(rename) => self
                .put_routine(Routine { name: rename.newname.clone(), ..subject(&rename.object)? }),
            NodeEnum::CommentStmt(statement) => {
                let comment = Some(statement.comment.clone()).filter(|text| !text.is_empty());
                self.put_routine(Routine { comment, ..subject(&statement.object)? })
            }
            NodeEnum::DropStmt(drop) => self.drop_routines(drop),
            _ => Err(ast::malformed()),
        }
    }

    fn own_routine(&self, name: &Node) -> Result<Routine> {
        let found = routine::routine_of(cast!(name, ObjectWithArgs), &self.viewpoint())?;
        self.check_owner(&Object::Routine(found.clone())).map(|()| Routine::clone(found))
    }

    /// Another routine that has the schema, the name and the inputs of `new`.
    fn twin_of(&self, new: &Routine) -> Option<Arc<Routine>> {
        let types = Vec::from_iter(new.input_types().cloned());
        let mut namesakes = self.catalog.routines_named(new.belongs.schema, &new.name);
        namesakes.find(|it| it.id != new.id && it.takes(&types)).cloned()
    }

    fn put_routine(&mut self, new: Routine) -> Result<()> {
        if self.twin_of(&new).is_some() {
            bail!(
                DUPLICATE_FUNCTION,
                "function \"{}\" already exists with same argument types",
                new.name
            );
        }
        self.put(new);
        Ok(())
    }

    fn create_routine(&mut self, create: &CreateFunctionStmt, checks_bodies: bool) -> Result<()> {
        let name = qualified_name(&ast::names(&create.funcname)?)?;
        let (belongs, name) = self.new_name(Some(&name))?;
        let (text, parameters) = (body_text(create)?, self.parameters(&create.parameters)?);
        routine::parse_body(&text)?;
        let mut new = Routine {
            id: RoutineId(self.fresh_id()),
            name: name.to_owned(),
            belongs,
            returns: self.returns(create.return_type.as_ref(), &parameters)?,
            returns_set: create.return_type.as_ref().is_some_and(|ty| ty.setof),
            parameters,
            body: RoutineBody::Quoted(text.clone()),
            revision: 0,
            makers_path: self.path.setting.to_string(),
            own_path: None,
            is_strict: false,
            volatility: "volatile".to_owned(),
            parallel: "unsafe".to_owned(),
            cost: None,
            rows: None,
            is_leakproof: false,
            comment: None,
        };
        create.options.iter().try_for_each(|it| set_option(&mut new, cast!(it, DefElem)))?;
        if let Some(old) = self.twin_of(&new).filter(|_| create.replace) {
            self.check_owner(&Object::Routine(old.clone()))?;
            check_replaceable(&old, &new)?;
            (new.id, new.belongs, new.revision) = (old.id, old.belongs, old.revision + 1);
            new.comment.clone_from(&old.comment);
        }
        // The body must find the routine itself, if only to be told that it is recursive.
        self.put_routine(new.clone())?;
        if create.sql_body.is_some() {
            let query = NodeEnum::SelectStmt(Box::new(routine::parse_body(&text)?));
            // A dump's path is empty, and the quoted bodies that this one calls will be run under a usual one.
            let mut path = self.path.clone();
            if !checks_bodies && self.viewpoint().listed().is_empty() {
                let schema = weir_expr::quote_ident(self.viewpoint().name_of(new.belongs.schema));
                path.setting = format!("{schema}, public").into();
            }
            let text = Text::New(&Node { node: Some(query) }, &self.zone, &path);
            let (_, mut definition) = routine::define_body(text, &new, &self.catalog)?;
            // What it calls is inlined anew wherever it is called itself.
            definition.inlined.clear();
            new.body = RoutineBody::Standard(definition);
        } else {
            routine::check_defaults(&new, (&self.zone, &self.path), &self.catalog)?;
            if checks_bodies {
                routine::check_body(&new, (&self.zone, &self.path), &self.catalog)?;
            }
            // This gives their instants an offset.
            let made = (&new, &self.catalog, &self.zone);
            new = routine::carry_defaults(made, (&new, &self.catalog)).unwrap_or(new);
        }
        self.replace_used(Object::Routine(new.into()))
    }

    fn parameters(&self, nodes: &[Node]) -> Result<Vec<Parameter>> {
        use FunctionParameterMode::*;
        if nodes.len() > MAX_PARAMETERS {
            bail!(TOO_MANY_ARGUMENTS, "functions cannot have more than {MAX_PARAMETERS} arguments");
        }
        let mut all = Vec::<Parameter>::new();
        for node in nodes {
            let written = cast!(node, FunctionParameter);
            let ty = written.arg_type.as_ref().ok_or_else(ast::malformed)?;
            let ty = bind::type_name(ty, &self.viewpoint())?.base();
            let mode = match written.mode() {
                FuncParamOut => ParameterMode::Out,
                FuncParamInout => ParameterMode::InOut,
                FuncParamVariadic => ParameterMode::Variadic,
                FuncParamTable => ParameterMode::Table,
                FuncParamIn | FuncParamDefault | Undefined => ParameterMode::In,
            };
            let default = written.defexpr.as_deref().map(|it| default_text(it, &ty)).transpose()?;
            let new = Parameter { name: written.name.clone(), ty, mode, default };
            check_parameter(&new, &all)?;
            all.push(new);
        }
        Ok(all)
    }

    fn returns(&self, written: Option<&TypeName>, parameters: &[Parameter]) -> Result<Returns> {
        let implied = match Vec::from_iter(parameters.iter().filter(|it| it.is_output()))[..] {
            [] => None,
            [only] => Some(Returns::Value(only.ty.clone())),
            _ => Some(Returns::Outputs),
        };
        let Some(written) = written else {
            return implied.ok_or_else(|| invalid("function result type must be specified"));
        };
        let (viewpoint, name) = (self.viewpoint(), qualified_name(&ast::names(&written.names)?)?);
        let declared =
            match bind::type_name(&TypeName { setof: false, ..written.clone() }, &viewpoint) {
                Ok(Type::Void) => return Err(Error::unsupported("a function that returns void")),
                Ok(ty) => Returns::Value(ty.base()),
                Err(_) if name.relname == "record" && implied.is_some() => Returns::Outputs,
                Err(error) => match viewpoint.find(&name) {
                    Ok(Some(Named::Object(it @ (Object::Table(_) | Object::View(_)))))
                        if written.array_bounds.is_empty() && !written.pct_type =>
                    {
                        Returns::RowOf(it.id())
                    }
                    _ => return Err(error),
                },
            };
        if implied.is_some_and(|implied| implied != declared) {
            return Err(invalid("function result type must match its OUT parameters"));
        }
        Ok(declared)
    }

    fn drop_routines(&mut self, drop: &DropStmt) -> Result<()> {
        let mut doomed = Vec::new();
        for name in &drop.objects {
            match self.own_routine(name) {
                Ok(found) => doomed.push(Object::Routine(found.into())),
                Err(error) if error.code == SqlState::AMBIGUOUS_FUNCTION => return Err(error),
                Err(missing) => self.skip(drop.missing_ok, missing)?,
            }
        }
        doomed.iter().try_for_each(|doomed| self.drop_used(doomed, drop.behavior()))
    }

    /// Deals with the routines that depend on what a statement has changed since `before`, and can no longer be
    /// called. Under `CASCADE` they are dropped, and otherwise they fail the statement.
    pub(super) fn drop_broken_routines(
        &mut self,
        before: &Catalog,
        behavior: DropBehavior,
    ) -> Result<()> {
        loop {
            let (routine, cause) = match self.broken_routine(before)? {
                Some(broken) => broken,
                None if let Some(broken) = self.carry_defaults(before) => broken,
                None => return Ok(()),
            };
            self.announce_cascade(&describe(cause), &[describe(&routine)], behavior)?;
            self.drop_used(&routine, behavior)?;
        }
    }

    /// Has the defaults of quoted bodies go on meaning what they did `before`. If one cannot, changes none, and gives
    /// its routine and what it lacks.
    fn carry_defaults<'b>(&mut self, before: &'b Catalog) -> Option<(Object, &'b Object)> {
        let after = self.catalog.clone();
        let changed = LazyCell::new(|| {
            let is_shared = |it: &Object, other: &Catalog| {
                other.object(it.id()).is_some_and(|own| own.is_shared_with(it))
            };
            let objects = before.objects().filter(|it| !is_shared(it, &after));
            let objects = objects.chain(after.objects().filter(|it| !is_shared(it, before)));
            Vec::from_iter(objects.map(|it| (it.id(), letters(it.name()))))
        });
        // A path has only the schemas that its role may use.
        let have_paths_changed = LazyCell::new(|| {
            !before.namespaces().edits_to(after.namespaces()).is_empty()
                || before.roles() != after.roles()
        });
        let mut rewritten = Vec::new();
        for new in after.routines().filter(|it| it.definition().is_none()) {
            let may_change = |parameter: &Parameter| {
                let Some(text) = parameter.default.as_deref().map(letters) else { return false };
                let is_its_type =
                    |id| parameter.ty.enums().into_iter().any(|it| ObjectId::Enum(it) == id);
                *have_paths_changed
                    || changed.iter().any(|(id, name)| {
                        *id == ObjectId::Routine(new.id) || is_its_type(*id) || text.contains(name)
                    })
            };
            // One that the statement has replaced has new defaults.
            let old = before.routine(new.id).filter(|old| old.revision == new.revision);
            let Some(old) = old.filter(|_| new.parameters.iter().any(may_change)) else { continue };
            match routine::carry_defaults((old, before, &self.zone), (new, &after)) {
                Ok(carried) => rewritten.extend((carried != **new).then_some(carried)),
                Err(routine::Lacking(id)) => {
                    return Some((Object::Routine(new.clone()), before.object(id)?));
                }
            }
        }
        rewritten.into_iter().for_each(|routine| self.put(routine));
        None
    }

    /// One of those, and the object that it cannot do without.
    fn broken_routine<'b>(&self, before: &'b Catalog) -> Result<Option<(Object, &'b Object)>> {
        for routine in self.catalog.routines() {
            let Some(old) = before.object(ObjectId::Routine(routine.id)) else { continue };
            let is_changed = |it: &&Object| {
                it.id() != old.id()
                    && self.catalog.object(it.id()).is_none_or(|now| !now.is_shared_with(it))
            };
            let mut needed = old.mentions().into_iter().filter_map(|id| before.object(id));
            let Some(cause) = needed.find(is_changed) else { continue };
            let new = Object::Routine(routine.clone());
            let check = || routine::check_body(routine, (&self.zone, &self.path), &self.catalog);
            // A fault within a quoted body that it calls is no reason, as it is none for that one.
            let is_broken = new.mentions().into_iter().any(|id| self.catalog.object(id).is_none())
                || routine.definition().is_some() && check().is_err_and(|it| it.context.is_none());
            fuel::check_stop()?;
            if is_broken {
                return Ok(Some((new, cause)));
            }
        }
        Ok(None)
    }
}

/// What is the same in every way of writing a name.
fn letters(text: &str) -> String {
    text.replace(['"', '\'', '\\'], "").to_ascii_lowercase()
}

fn invalid(message: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_FUNCTION_DEFINITION, message)
}

/// The SQL of the body, however that is given.
fn body_text(create: &CreateFunctionStmt) -> Result<String> {
    let (mut language, mut quoted) = (create.sql_body.as_ref().map(|_| "sql".to_owned()), None);
    for option in &create.options {
        let option = cast!(option, DefElem);
        match &*option.defname {
            "language" => language = Some(ast::option_text(option)?),
            "as" => quoted = ast::names(&cast!(ast::required(&option.arg)?, List).items)?.pop(),
            _ => {}
        }
    }
    let language = language.ok_or_else(|| invalid("no language specified"))?;
    if language != "sql" {
        return Err(Error::unsupported(format!("a function in the language {language}"))
            .with_hint("Functions can be written in SQL."));
    }
    match (quoted, create.sql_body.as_deref().map(ast::node).transpose()?) {
        (Some(text), None) => Ok(text.to_owned()),
        (None, Some(NodeEnum::ReturnStmt(value))) => bind::write(ast::required(&value.returnval)?),
        (None, Some(NodeEnum::List(block))) => {
            let Some(NodeEnum::List(statements)) = &block.items[0].node else {
                return Ok(String::new());
            };
            refuse(statements.items.len() > 1, "a function of several statements")?;
            match ast::node(&statements.items[0])? {
                NodeEnum::ReturnStmt(value) => bind::write(ast::required(&value.returnval)?),
                NodeEnum::SelectStmt(_) => bind::write(&statements.items[0]),
                _ => Err(Error::unsupported("a function whose body is not a query")),
            }
        }
        (Some(_), Some(_)) => Err(invalid("duplicate function body specified")),
        (None, _) => Err(invalid("no function body specified")),
    }
}

/// The default of a parameter of type `ty`, as PostgreSQL's catalogs show it.
fn default_text(node: &Node, ty: &Type) -> Result<String> {
    let text = bind::write(node)?.split_off("SELECT ".len());
    let is_untyped = matches!(ast::node(node)?, NodeEnum::AConst(constant)
        if matches!(constant.val, None | Some(a_const::Val::Sval(_))));
    // An enum may be renamed.
    Ok(if is_untyped && !ty.has_enum() { format!("{text}::{}", ty.in_cast()) } else { text })
}

fn check_parameter(new: &Parameter, earlier: &[Parameter]) -> Result<()> {
    let inputs = || earlier.iter().filter(|it| it.is_input() && new.is_input());
    let clashes = |it: &Parameter| {
        it.name == new.name
            && (it.is_input() && new.is_input() || it.is_output() && new.is_output())
    };
    Err(if !new.name.is_empty() && earlier.iter().any(clashes) {
        invalid(format!("parameter name \"{}\" used more than once", new.name))
    } else if inputs().any(|it| it.mode == ParameterMode::Variadic) {
        invalid("VARIADIC parameter must be the last input parameter")
    } else if new.mode == ParameterMode::Variadic && new.ty.element().is_none() {
        invalid("VARIADIC parameter must be an array")
    } else if new.default.is_some() && !new.is_input() {
        invalid("only input parameters can have default values")
    } else if new.default.is_none() && inputs().any(|it| it.default.is_some()) {
        invalid("input parameters after one with a default value must also have defaults")
    } else {
        return Ok(());
    })
}

/// Calls that were written for `old` must be as good for `new`.
fn check_replaceable(old: &Routine, new: &Routine) -> Result<()> {
    let result = |it: &Routine| {
        let columns: Vec<(String, u32)> = match &it.returns {
            Returns::Value(ty) => vec![(String::new(), ty.oid())],
            Returns::RowOf(relation) => vec![(String::new(), relation.oid())],
            Returns::Outputs => it.outputs().map(|it| (it.name.clone(), it.ty.oid())).collect(),
        };
        (it.returns_set, columns)
    };
    if result(old) != result(new) {
        return Err(invalid("cannot change return type of existing function"));
    }
    for (old, new) in old.inputs().zip(new.inputs()) {
        if !old.name.is_empty() && old.name != new.name {
            return Err(invalid(format!("cannot change name of input parameter \"{}\"", old.name)));
        }
        if old.default.is_some() && new.default.is_none() {
            return Err(invalid("cannot remove parameter defaults from existing function"));
        }
    }
    Ok(())
}

fn set_option(routine: &mut Routine, option: &DefElem) -> Result<()> {
    let positive = || match ast::option_text(option)? {
        text if text.parse::<f32>().is_ok_and(|it| it > 0.0 && it.is_finite()) => Ok(Some(text)),
        _ => bail!(INVALID_PARAMETER_VALUE, "{} must be positive", option.defname.to_uppercase()),
    };
    match &*option.defname {
        "language" | "as" => {}
        "volatility" => routine.volatility = ast::option_text(option)?,
        "strict" => routine.is_strict = ast::option_flag(option)?,
        "leakproof" => routine.is_leakproof = ast::option_flag(option)?,
        "security" => refuse(ast::option_flag(option)?, "SECURITY DEFINER")?,
        "cost" => routine.cost = positive()?,
        "rows" if routine.returns_set => routine.rows = positive()?,
        "rows" => bail!(
            INVALID_PARAMETER_VALUE,
            "ROWS is not applicable when function does not return a set"
        ),
        "parallel" => match ast::option_text(option)? {
            word if matches!(&*word, "safe" | "restricted" | "unsafe") => routine.parallel = word,
            _ => bail!(SYNTAX_ERROR, "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE"),
        },
        "set" => match bind::set(cast!(ast::required(&option.arg)?, VariableSetStmt))? {
            Statement::Set { name, value, .. } if name == "search_path" => routine.own_path = value,
            Statement::Reset(name) if name.as_ref().is_none_or(|it| it == "search_path") => {
                routine.own_path = None;
            }
            _ => return Err(Error::unsupported("a function that sets anything but search_path")),
        },
        other => {
            return Err(Error::unsupported(format!("a function with {}", other.to_uppercase())));
        }
    }
    Ok(())
}
