//! Binding the body of a routine, which sees its parameters and no name of the query around it.

use std::collections::BTreeSet;
use std::mem::{replace, take};

use itertools::Itertools;
use pg_query::protobuf::SelectStmt;
use pg_query::{Node, NodeEnum};
use weir_expr::{CastContext, Expr, Typed, quote_ident};
use weir_plan::{
    Catalog, Definition, Inlined, Names, Object, ObjectId, Returns, Routine, RoutineBody,
    SearchPath,
};
use weir_types::datetime::Zone;
use weir_types::{Error, Result, RoutineId, SqlState, Type};

use super::Call;
use crate::ast::{self, bail, refuse};
use crate::bind::collation::Collation;
use crate::bind::definition::{lost_column, names};
use crate::bind::foreign::Refusals;
use crate::bind::local::Caller;
use crate::bind::query::Rows;
use crate::bind::scope::{Field, Relation, Scope};
use crate::bind::{AnySession, Binder, Text, ViewQuery, enums};
use crate::limits::{self, SMALL_EXPR_NODES};
use crate::optimize::columns_read;
use crate::symbol::Level;
use crate::viewpoint::Viewpoint;

/// How deep routines may call each other. Together their bodies nest about as deep as one statement may.
const MAX_NESTED_CALLS: usize = 10;

/// A call whose body is being bound.
pub(in crate::bind) struct Frame {
    routine: RoutineId,
    /// Whether the routine's own `search_path` is in force, as it is not for the defaults of its parameters.
    sets_path: bool,
    /// The scope whose fields are the parameters.
    level: Level,
    /// The arguments that the body takes as they are, so that they can be a `LIMIT` or choose an index.
    pub(super) constants: Vec<Option<Expr>>,
    /// The columns that the caller knows the routine to return.
    pub(super) expected: Vec<Field>,
}

/// The query in the text of a body.
pub(crate) fn parse_body(text: &str) -> Result<SelectStmt> {
    let statements = crate::parse(text).map_err(without_position)?;
    refuse(statements.len() > 1, "a function of several statements")?;
    match statements.first().and_then(|only| only.node.as_deref()) {
        Some(NodeEnum::SelectStmt(select)) if crate::depth::fits(MAX_NESTED_CALLS, select) => {
            Ok(SelectStmt::clone(select))
        }
        Some(NodeEnum::SelectStmt(_)) => Err(limits::too_complex()),
        Some(_) => Err(Error::unsupported("a function whose body is not a query")),
        None => Err(wrong_result("Function's final statement must be SELECT.")),
    }
}

/// A body is not the text that the client has sent.
pub(super) fn without_position(mut error: Error) -> Error {
    error.position = None;
    error
}

pub(super) fn wrong_result(detail: impl Into<String>) -> Error {
    Error::new(SqlState::INVALID_FUNCTION_DEFINITION, "return type mismatch in function")
        .with_detail(detail)
}

/// The schemas that are listed `first`, and then those that the maker of `routine` had or would most likely have had.
pub(super) fn likely_path(first: &str, routine: &Routine, viewpoint: &Viewpoint) -> String {
    let schema = quote_ident(viewpoint.name_of(routine.belongs.schema));
    let lists = [first, &routine.makers_path, &schema, "public"];
    lists.iter().filter(|list| !list.trim().is_empty()).join(", ")
}

/// The standard body `text` of `routine`, bound for any arguments.
pub(crate) fn define_body(
    text: Text,
    routine: &Routine,
    catalog: &Catalog,
) -> Result<(ViewQuery, Definition)> {
    Binder::for_text(text, catalog)
        .define(text, |binder, node| binder.for_any_call(routine, node))
        .map_err(without_position)
}

/// Fails unless `routine` could be called now, by a session with this `zone` and `path`.
pub(crate) fn check_body(
    routine: &Routine,
    (zone, path): (&Zone, &SearchPath),
    catalog: &Catalog,
) -> Result<()> {
    let setting = routine.own_path.as_deref().map_or(path.setting.clone(), From::from);
    let bound = match &routine.body {
        RoutineBody::Standard(kept) => define_body(Text::Kept(kept), routine, catalog),
        RoutineBody::Quoted(text) => {
            let node = Node { node: Some(NodeEnum::SelectStmt(Box::new(parse_body(text)?))) };
            let path = SearchPath { setting, ..path.clone() };
            define_body(Text::New(&node, zone, &path), routine, catalog)
        }
    };
    let is_dropped = |&(table, column): &(_, usize)| {
        catalog.table(table).is_some_and(|table| table.columns[column].is_vacant())
    };
    if columns_read(&bound?.0.query.plan).iter().any(is_dropped) {
        bail!(UNDEFINED_COLUMN, "it would read a column that has been dropped");
    }
    Ok(())
}

impl<'a> Binder<'a> {
    /// The body `node` of `routine`, with a statement's parameters for arguments.
    pub(in crate::bind) fn for_any_call(
        &mut self,
        routine: &Routine,
        node: &Node,
    ) -> Result<ViewQuery> {
        self.environment = Some(&AnySession);
        self.session = self.environment;
        self.resolver.is_definition = false;
        // Each call is judged by itself, with the collations of its arguments.
        self.refusals = Refusals::Ignored;
        self.within(Scope::default(), |binder| {
            let count = binder.with_defaults(routine, vec![None; routine.inputs().count()])?.len();
            let (args, expected) = ((0..count).map(Expr::Param), binder.result_fields(routine)?);
            let select = ast::cast!(node, SelectStmt);
            let rows: Rows =
                binder.in_frame(routine, (&args.collect_vec(), expected), |binder| {
                    binder.body_rows(routine, select)
                })?;
            let order = rows.order.all();
            let (query, uses) = (binder.sorted_query(rows, order)?, binder.all_uses());
            Ok(ViewQuery {
                query,
                key_origins: Vec::new(),
                uses: uses.into_iter().collect(),
                withheld: None,
            })
        })
    }

    /// Runs `bind` on the body of `call` and its arguments, and gives those too, with the defaults filled in.
    /// The scope of the parameters takes the place of the innermost one.
    pub(super) fn in_body<T>(
        &mut self,
        Call { routine, args }: Call<'a>,
        bind: impl FnOnce(&mut Self, &SelectStmt, &[Expr]) -> Result<T>,
    ) -> Result<(T, Vec<Expr>)> {
        refuse(self.frames.iter().any(|it| it.routine == routine.id), "a recursive function")?;
        if self.frames.len() == MAX_NESTED_CALLS {
            return Err(limits::too_complex());
        }
        let (RoutineBody::Quoted(text) | RoutineBody::Standard(Definition { sql: text, .. })) =
            &routine.body;
        self.budget.charge(text.len())?;
        let (select, expected) = (parse_body(text)?, self.result_fields(routine)?);
        let bound = self.with_names_of(routine, |binder| {
            let args = binder.with_defaults(routine, args)?;
            let bound = binder
                .in_frame(routine, (&args, expected), |binder| bind(binder, &select, &args))?;
            Ok((bound, args))
        });
        bound.map_err(|mut error| {
            error
                .context
                .get_or_insert(format!("SQL function \"{}\" during inlining", routine.name));
            without_position(error)
        })
    }

    /// Runs `bind` with the relations, types and routines that the body of `routine` means by their names.
    fn with_names_of<T>(
        &mut self,
        routine: &'a Routine,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let (earlier, callers) = self.called_from(routine);
        let is_current = |it: &&Inlined| it.revision == routine.revision;
        let kept: Option<&'a [Names]> = match routine.definition() {
            Some(definition) => Some(&definition.vocabulary),
            None => earlier.filter(is_current).map(|it| &*it.vocabulary),
        };
        let viewpoint = self.viewpoint.with_path(self.path_within(routine, &callers));
        let labels = enums::as_written(kept.unwrap_or_default(), self.catalog);
        let zone = routine.definition().map(|it| it.zone.clone());

        let outer = (
            replace(&mut self.viewpoint, viewpoint),
            replace(&mut self.vocabulary, kept),
            replace(&mut self.resolver.enums.as_written, labels),
            replace(&mut self.resolver.literal_zone, zone),
            self.sites.as_mut().map(take),
        );
        let named =
            (take(&mut self.uses), take(&mut self.mentions), take(&mut self.resolver.enums.used));
        let bound = bind(self);
        let vocabulary = kept.map_or_else(|| self.names_used(), <[Names]>::to_vec);
        let Routine { id, revision, .. } = *routine;
        let fresh = Inlined { routine: id, revision, path: callers, vocabulary: Vec::new() };
        // Each call may have left out other arguments, whose defaults have names too.
        let known = &mut self.inlined.entry(id).or_insert(fresh).vocabulary;
        let seen = BTreeSet::from_iter(known.iter().map(|it| it.of));
        known.extend(vocabulary.into_iter().filter(|it| !seen.contains(&it.of)));
        let mut callers = self.frames.iter().filter_map(|it| self.catalog.routine(it.routine));
        if routine.volatility == "volatile" || callers.any(|it| it.volatility == "volatile") {
            self.uses.iter().for_each(|&used| self.volatile_reads.add_read(used, self.catalog));
        }
        self.uses_of_bodies.append(&mut self.uses);
        (self.uses, self.mentions, self.resolver.enums.used) = named;
        (
            self.viewpoint,
            self.vocabulary,
            self.resolver.enums.as_written,
            self.resolver.literal_zone,
            self.sites,
        ) = outer;
        bound
    }

    /// What the names in the body of `routine` are to go on meaning, if anything, and the path of its caller.
    fn called_from(&self, routine: &Routine) -> (Option<&'a Inlined>, SearchPath) {
        let among = |all: &'a [Inlined]| all.iter().find(|it| it.routine == routine.id);
        let earlier = match &self.caller {
            None => among(self.inlined_before),
            Some(Caller { found: None, .. }) => None,
            Some(Caller { found: Some(found), path }) => {
                among(found).or(among(self.inlined_before).filter(|_| path.setting.is_empty()))
            }
        };
        let outermost = self.caller.as_ref().filter(|_| self.frames.is_empty());
        let own = outermost.map_or(&self.viewpoint.path, |it| &it.path);
        (earlier, earlier.map_or(own, |it| &it.path).clone())
    }

    /// The `search_path` that a routine has set for the body that is being bound.
    pub(in crate::bind) fn path_of_routine(&self) -> Option<&'a str> {
        let innermost = self.frames.iter().rfind(|it| it.sets_path)?;
        self.catalog.routine(innermost.routine)?.own_path.as_deref()
    }

    /// Where a quoted body looks for names. A definition needs them when it is made, and a dump makes its views under an
    /// empty path. So there it goes on to the schemas that the routine's later callers would most likely have.
    fn path_within(&self, routine: &Routine, callers: &SearchPath) -> SearchPath {
        let is_run =
            self.environment.is_some() || matches!(self.caller, Some(Caller { found: None, .. }));
        let setting = match &routine.own_path {
            Some(own) => own.clone(),
            None if is_run => return callers.clone(),
            None => likely_path(&callers.setting, routine, &self.viewpoint),
        };
        SearchPath { setting: setting.into(), ..callers.clone() }
    }

    /// Runs `bind` with the parameters of `routine` for the only columns in reach.
    pub(super) fn in_frame<T>(
        &mut self,
        routine: &Routine,
        (args, expected): (&[Expr], Vec<Field>),
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let is_constant = |arg: &&Expr| {
            arg.is_constant() && !self.has(arg, |_| true) && limits::size(arg) <= SMALL_EXPR_NODES
        };
        let constants = args.iter().map(|arg| Some(arg).filter(is_constant).cloned()).collect();
        let inputs = routine.inputs().map(|it| (it.name.clone(), self.present_type(&it.ty)));
        // A standard body may qualify a parameter by the name that the routine had then.
        let own = self.known_names(ObjectId::Routine(routine.id));
        let parameters = Relation::new(own.map_or(&routine.name, |it| &it.relation), inputs)
            .collated(std::iter::repeat(self.collations.of_call()));
        let level = self.level();
        let mut scopes = vec![Scope::default(); level.0];
        scopes.push(Scope::of(parameters));
        self.mentions.insert(ObjectId::Routine(routine.id));

        let sets_path = routine.own_path.is_some();
        self.frames.push(Frame { routine: routine.id, sets_path, level, constants, expected });
        let outer = (
            replace(&mut self.scopes, scopes),
            take(&mut self.ctes),
            take(&mut self.windows),
            take(&mut self.sharing),
            take(&mut self.repeats_targets),
        );
        let bound = self.apart(bind);
        (self.scopes, self.ctes, self.windows, self.sharing, self.repeats_targets) = outer;
        self.frames.pop();
        bound
    }

    /// The columns of the result, as the text that is being bound knows them. Those of a relation keep their numbers.
    pub(super) fn result_fields(&mut self, routine: &Routine) -> Result<Vec<Field>> {
        let columns: Vec<(String, &Type)> = match &routine.returns {
            Returns::Value(ty) => {
                vec![(routine.outputs().next().map(|it| it.name.clone()).unwrap_or_default(), ty)]
            }
            Returns::Outputs => (routine.outputs().zip(1..))
                .map(|(it, nth)| match &*it.name {
                    "" => (format!("column{nth}"), &it.ty),
                    name => (name.to_owned(), &it.ty),
                })
                .collect(),
            &Returns::RowOf(id) => {
                self.mentions.insert(id);
                return self.fields_of_relation(id);
            }
        };
        let columns = columns.into_iter().map(|(name, ty)| (name, self.present_type(ty)));
        Ok(Relation::new("", columns).fields)
    }

    fn fields_of_relation(&self, id: ObjectId) -> Result<Vec<Field>> {
        let (object, view) = match self.catalog.object(id) {
            Some(Object::Table(table)) => return Ok(self.table_relation(table).fields),
            Some(object @ Object::View(view)) => (object, view),
            _ => bail!(UNDEFINED_OBJECT, "the type that the function returns has been dropped"),
        };
        let known = self.known_names(id).cloned().unwrap_or_else(|| names(object, &self.viewpoint));
        let field = |name: String| match view.query.columns.iter().position(|it| it.name == name) {
            Some(column) => {
                let output = &view.query.columns[column];
                Ok(Field {
                    collation: Collation::of_output(output),
                    ..Field::new(name, output.ty.clone(), column)
                })
            }
            None => Err(lost_column(&view.name, &name)),
        };
        known.columns.into_iter().flatten().map(field).collect()
    }

    /// A type of a signature, with its enum as that is now.
    pub(super) fn present_type(&self, ty: &Type) -> Type {
        ty.refreshed(&self.resolver.enums.current)
    }

    /// A `value` of the body, as the type that the routine declares for it.
    pub(super) fn returned(&mut self, value: Typed, ty: &Type) -> Result<Expr> {
        let value = if value.0 == Expr::NULL { value } else { self.resolver.settle(value)? };
        let actual = value.1.base();
        self.cast(value, ty, CastContext::Assignment).map_err(|error| match error.code {
            SqlState::CANNOT_COERCE => wrong_result(format!("Actual return type is {actual}.")),
            _ => error,
        })
    }

    pub(super) fn innermost_call(&self) -> &Frame {
        self.frames.last().expect("a body is being bound")
    }

    /// `$number`, if a body is being bound.
    pub(in crate::bind) fn numbered_parameter(&self, number: i32) -> Option<Option<Typed>> {
        let level = self.frames.last()?.level;
        let field =
            usize::try_from(number - 1).ok().and_then(|it| self.scopes[level.0].fields.get(it));
        Some(field.map(|field| self.reference(level, field)))
    }

    /// The constant that a column of the scope at `level` stands for, if it is such a parameter.
    pub(in crate::bind) fn constant_argument(&self, level: Level, column: usize) -> Option<Expr> {
        self.frames.last().filter(|frame| frame.level == level)?.constants.get(column)?.clone()
    }
}
