//! The defaults of a routine's parameters, which mean what they did when it was made.
//!
//! A standard body has recorded their names with its own. A quoted body has no such record. So its defaults are read by its
//! maker's path, and each change of the schema or the roles that would make their text mean something else writes that anew.

use std::mem::{replace, take};

use pg_query::{Node, NodeEnum};
use weir_expr::Expr;
use weir_plan::{
    Catalog, Column, Definition, NamespaceId, ObjectId, Parameter, Routine, SearchPath,
};
use weir_types::Result;
use weir_types::datetime::Zone;

use super::body::{likely_path, parse_body, without_position};
use crate::bind::definition::expression;
use crate::bind::scope::Scope;
use crate::bind::{AnySession, Binder, Text, restate_expression, write};
use crate::viewpoint::Viewpoint;

/// Something that a default cannot do without.
pub(crate) struct Lacking(pub ObjectId);

/// `new`, with defaults that mean in the catalog `after` what those of `old` meant in the one `before`, and in `zone`.
pub(crate) fn carry_defaults(
    (old, before, zone): (&Routine, &Catalog, &Zone),
    (new, after): (&Routine, &Catalog),
) -> std::result::Result<Routine, Lacking> {
    let (then, now) = (makers_viewpoint(old, before), makers_viewpoint(new, after));
    let mut carried = new.clone();
    for parameter in &mut carried.parameters {
        let Some(Ok(node)) = parameter.default.as_deref().map(parse) else { continue };
        let bind = |text: Text, catalog| bind_default(text, parameter, catalog);
        let Ok((_, definition)) = bind(Text::New(&node, zone, &then.path), before) else {
            continue;
        };
        let mut named = definition.vocabulary.iter().map(|it| it.of);
        if let Some(gone) = named.clone().find(|&id| after.object(id).is_none()) {
            return Err(Lacking(gone));
        }
        let meaning = |text: Text| bind(text, after).map(|it| it.0);
        match restate(&definition, parameter, &now) {
            Some(text) => parameter.default = Some(text),
            None if meaning(Text::New(&node, zone, &now.path))
                == meaning(Text::Kept(&definition)) => {}
            None => named.try_for_each(|id| Err(Lacking(id)))?,
        }
    }
    Ok(carried)
}

/// Fails unless a session with this `zone` and `path` can find all that the defaults of `routine` name. No caller needs to.
pub(crate) fn check_defaults(
    routine: &Routine,
    (zone, path): (&Zone, &SearchPath),
    catalog: &Catalog,
) -> Result<()> {
    for parameter in &routine.parameters {
        let Some(text) = &parameter.default else { continue };
        let text = Text::New(&parse(text)?, zone, path);
        match define_default(Binder::for_text(text, catalog), text, parameter) {
            // A quoted body that it calls may name what is yet to be made.
            Err(error) if error.context.is_none() => return Err(without_position(error)),
            _ => {}
        }
    }
    Ok(())
}

fn bind_default(
    text: Text,
    parameter: &Parameter,
    catalog: &Catalog,
) -> Result<(Expr, Definition)> {
    let mut binder = Binder::for_text(text, catalog);
    binder.viewpoint.is_authorized = true;
    define_default(binder, text, parameter)
}

fn define_default(
    mut binder: Binder,
    text: Text,
    parameter: &Parameter,
) -> Result<(Expr, Definition)> {
    binder.environment = Some(&AnySession);
    binder.session = binder.environment;
    binder.resolver.is_definition = false;
    binder.define(text, |it, node| {
        it.within(Scope::default(), |it| it.given_default(node, parameter))
    })
}

fn restate(default: &Definition, parameter: &Parameter, viewpoint: &Viewpoint) -> Option<String> {
    let meaning = |text: Text| Ok(bind_default(text, parameter, viewpoint.catalog)?.0);
    let text = restate_expression(default, String::new(), viewpoint, (None, &meaning))?;
    Some(write(&parse(&text).ok()?).ok()?.split_off("SELECT ".len()))
}

impl Viewpoint<'_> {
    /// The default of `parameter`, as SQL that means the same from here.
    pub(crate) fn parameter_default(
        &self,
        routine: &Routine,
        parameter: &Parameter,
    ) -> Option<String> {
        let written = parameter.default.as_ref()?;
        let restated = || {
            let definition = match routine.definition() {
                Some(body) => Definition { sql: as_query(written), ..body.clone() },
                None => {
                    let (node, makers) =
                        (parse(written).ok()?, makers_viewpoint(routine, self.catalog));
                    bind_default(
                        Text::New(&node, &Zone::default(), &makers.path),
                        parameter,
                        self.catalog,
                    )
                    .ok()?
                    .1
                }
            };
            restate(&definition, parameter, self)
        };
        restated().or_else(|| Some(written.clone()))
    }
}

/// Release 0.2 gave a string the type `bit`, which has one bit. A cast that a user has written is never spelled so.
fn as_query(default: &str) -> String {
    match default.rsplit_once("'::bit") {
        Some((string, brackets @ ("" | "[]"))) => format!("SELECT {string}'::\"bit\"{brackets}"),
        _ => format!("SELECT {default}"),
    }
}

fn parse(default: &str) -> Result<Node> {
    let select = parse_body(&as_query(default))?;
    Ok(Node { node: Some(NodeEnum::SelectStmt(Box::new(select))) })
}

pub(in crate::bind) fn makers_viewpoint<'a>(
    routine: &Routine,
    catalog: &'a Catalog,
) -> Viewpoint<'a> {
    let schema = catalog.namespaces().get(routine.belongs.schema);
    let database = schema.and_then(|it| it.database).unwrap_or(NamespaceId::WEIR);
    let path = SearchPath { database, role: routine.belongs.owner, ..SearchPath::default() };
    let setting = likely_path("", routine, &Viewpoint::new(catalog, path.clone())).into();
    let mut viewpoint = Viewpoint::new(catalog, SearchPath { setting, ..path });
    viewpoint.is_authorized = true;
    viewpoint
}

impl Binder<'_> {
    /// `args`, with the default in the place of each that is absent.
    pub(super) fn with_defaults(
        &mut self,
        routine: &Routine,
        args: Vec<Option<Expr>>,
    ) -> Result<Vec<Expr>> {
        let filled = args.into_iter().zip(routine.inputs()).map(|(arg, parameter)| {
            match (arg, &parameter.default) {
                (None, Some(text)) => self.default_of_parameter(routine, parameter, text),
                (arg, _) => Ok(arg.unwrap_or(Expr::NULL)),
            }
        });
        filled.collect()
    }

    fn default_of_parameter(
        &mut self,
        routine: &Routine,
        parameter: &Parameter,
        text: &str,
    ) -> Result<Expr> {
        self.budget.charge(text.len())?;
        let (node, bare) =
            (parse(text)?, Routine { parameters: Vec::new(), own_path: None, ..routine.clone() });
        let bind = |this: &mut Self| {
            this.in_frame(&bare, (&[], Vec::new()), |it| it.given_default(&node, parameter))
        };
        if routine.definition().is_some() {
            return bind(self);
        }
        let outer = (
            replace(&mut self.viewpoint, makers_viewpoint(routine, self.catalog)),
            take(&mut self.vocabulary),
            take(&mut self.resolver.enums.as_written),
        );
        let value = bind(self);
        (self.viewpoint, self.vocabulary, self.resolver.enums.as_written) = outer;
        value
    }

    fn given_default(&mut self, node: &Node, parameter: &Parameter) -> Result<Expr> {
        let value = self.expr(expression(node)?)?;
        self.require_simple(&value.0, "DEFAULT expressions")?;
        self.assign(value, &Column::new(&parameter.name, self.present_type(&parameter.ty)))
    }
}

#[test]
fn a_bit_string_that_release_0_2_stored_keeps_its_length() {
    assert_eq!(as_query("'101'::bit"), r#"SELECT '101'::"bit""#);
    let written = write(&parse("'101'::bit /* by a user */").unwrap()).unwrap();
    assert_eq!(as_query(&written["SELECT ".len()..]), written);
}
