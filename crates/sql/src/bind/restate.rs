//! A definition as SQL that means the same today.
//!
//! A [`Definition`] keeps its text in the names of the day it was written. Since then relations and
//! columns may have been renamed, added or dropped, so the text is edited to undo that. Each edited
//! text is bound, and is given out only if it comes to the same as the definition does.

mod edits;
mod verify;

use std::collections::{BTreeMap, BTreeSet};

use pg_query::protobuf::RangeVar;
use pg_query::{Node, NodeEnum};
use weir_expr::{Expr, quote_ident};
use weir_plan::{Column, Definition, Object, ObjectId, Query, Routine, View};
use weir_types::datetime::Zone;
use weir_types::{Error, Result, fuel};

use self::edits::Edits;
use self::verify::other_than;
use super::definition::{Text, expression, names};
use super::qualify::qualify;
use super::routine::makers_viewpoint;
use super::scope::{Field, Relation};
use super::{Binder, ViewQuery};
use crate::viewpoint::Viewpoint;

/// About what a byte of a definition costs to parse and bind twice.
const BYTE_FUEL: u64 = 1024;

/// Binds a text, and gives what tells one meaning from another.
type Meaning<'a, T> = &'a dyn Fn(Text) -> Result<T>;

/// A definition as SQL. Without an error, there is none to show, and the catalogs give NULL.
pub(crate) type Printed<T = String> = std::result::Result<T, Option<Error>>;

/// Binds the tree of a query.
type Bind<'a> = &'a dyn Fn(&mut Binder, &Node) -> Result<ViewQuery>;

/// What the binder made of the parts of a query, by their offsets in its text.
pub(super) type Sites = BTreeMap<i32, Site>;

pub(super) enum Site {
    /// An item of `FROM`.
    Relation(RangeVar, ObjectId),
    /// A `*` with so many names before it, and the list that it stands for.
    Star(usize, String),
    /// A call of an extension's function, and the schema to put before it.
    Prefix(String),
    /// A use of an extension's operator, and a text for it that is nearer to naming the schema.
    Rewrite(Box<Node>, Option<String>),
}

/// Ways to give a relation the columns that it had, from the tidiest.
#[derive(Clone, Copy, PartialEq)]
enum Style {
    AsItIs,
    /// Each `*` is written out.
    Expanded,
    /// So it is, and an alias renames the columns.
    Aliased,
    /// A subquery stands for the relation. That hides its primary key from `GROUP BY`.
    Selected,
}

impl Binder<'_> {
    pub(super) fn note_relation(&mut self, item: &RangeVar, id: ObjectId) {
        if let Some(sites) = &mut self.sites {
            sites.insert(item.location, Site::Relation(item.clone(), id));
        }
    }

    pub(super) fn note_star(&mut self, location: i32, qualifier: &[&str]) -> Result<()> {
        if self.sites.is_none() {
            return Ok(());
        }
        let name = |relation: Option<&Relation>, field: &Field| match relation {
            Some(Relation { name, .. }) if !name.is_empty() => {
                format!("{}.{}", quote_ident(name), quote_ident(&field.name))
            }
            _ => quote_ident(&field.name),
        };
        let list: Vec<String> = if qualifier.is_empty() {
            let scope = self.scope();
            let has = |it: &Relation, column| it.fields.iter().any(|own| own.column == column);
            let owner = |field: &Field| scope.relations.iter().find(|it| has(it, field.column));
            scope.fields.iter().map(|field| name(owner(field), field)).collect()
        } else {
            let (_, relation) = self.qualifier(qualifier)?;
            relation.fields.iter().map(|field| name(Some(relation), field)).collect()
        };
        let star = Site::Star(qualifier.len(), list.join(", "));
        self.sites.get_or_insert_default().insert(location, star);
        Ok(())
    }
}

/// The query of a view, unless no text can be found for it.
pub(crate) fn restate_view(kept: &View, viewpoint: &Viewpoint) -> Printed {
    let bind: Bind = &|binder, node| binder.view_query(node, kept.materialized);
    let (sql, wanted) = qualified_query(&kept.definition, viewpoint, bind)?;
    // The statement that made it may have listed other names for its columns.
    let columns = kept.query.columns.iter().map(|column| &column.name);
    if columns.clone().eq(wanted.columns.iter().map(|column| &column.name)) {
        return Ok(sql);
    }
    let columns = Vec::from_iter(columns.map(|name| quote_ident(name))).join(", ");
    Ok(format!("SELECT {columns} FROM ({sql}) {}({columns})", quote_ident(&kept.name)))
}

/// The query of a standard body.
pub(crate) fn restate_body(routine: &Routine, viewpoint: &Viewpoint) -> Printed {
    let (bare, definition) = body_of(routine, viewpoint).ok_or(None)?;
    let bind: Bind = &|binder, node| binder.for_any_call(&bare, node);
    // A dump would take NULL for an empty body.
    let failed =
        || Error::unsupported(format_args!("printing the body of function {}", routine.name));
    Ok(qualified_query(&definition, viewpoint, bind)
        .map_err(|error| error.unwrap_or_else(failed))?
        .0)
}

/// `routine` without its defaults, and its standard body with what the quoted bodies that it calls name for its maker.
fn body_of(routine: &Routine, viewpoint: &Viewpoint) -> Option<(Routine, Definition)> {
    let (kept, mut bare) = (routine.definition()?, routine.clone());
    bare.parameters.iter_mut().for_each(|it| it.default = None);
    let bound = on_own_fuel(kept, || {
        let mut binder = Binder::for_text(Text::Kept(kept), viewpoint.catalog);
        binder.viewpoint = makers_viewpoint(routine, viewpoint.catalog);
        binder.define(Text::Kept(kept), |it, node| it.for_any_call(&bare, node)).ok()
    });
    Some((bare, bound.map_or_else(|| kept.clone(), |(_, definition)| definition)))
}

fn qualified_query(
    definition: &Definition,
    viewpoint: &Viewpoint,
    bind: Bind,
) -> Printed<(String, Query)> {
    let (sql, query) =
        on_own_fuel(definition, || restate_query(definition, viewpoint, bind)).ok_or(None)?;
    let meaning = |binder: &mut Binder, node: &Node| Ok(bind(binder, node)?.query);
    Ok((qualify(sql, definition, viewpoint, &meaning, true)?, query))
}

/// A text for the query that `bind` makes of `definition`, and that query.
fn restate_query(
    definition: &Definition,
    viewpoint: &Viewpoint,
    bind: Bind,
) -> Option<(String, Query)> {
    let (text, catalog) = (Text::Kept(definition), viewpoint.catalog);
    let mut binder = Binder { sites: Some(Sites::new()), ..Binder::for_meaning(text, catalog) };
    let (ViewQuery { query: wanted, uses, .. }, sites) =
        (binder.define(text, bind).ok()?.0, binder.sites?);
    // The new text calls the same routines, whose names are not its to resolve.
    let whole = |text: Text| {
        let mut binder =
            Binder { inlined_before: &definition.inlined, ..Binder::for_meaning(text, catalog) };
        Ok(binder.define(text, bind)?.0)
    };
    let meaning = |text: Text| whole(text).map(|bound: ViewQuery| bound.query);
    let styles = [Style::AsItIs, Style::Expanded, Style::Aliased, Style::Selected];
    let sql = styles.into_iter().find_map(|style| {
        let mut edits = Edits::of(definition, viewpoint)?;
        if !definition.inlined.is_empty() {
            edits.keep_headings()?;
        }
        for (&location, site) in &sites {
            let at = edits.token_at(location)?;
            match site {
                Site::Relation(item, id) => edits.relation(at, item, *id, style)?,
                Site::Star(names, list) if matches!(style, Style::Expanded | Style::Aliased) => {
                    edits.replace(at..at + 2 * names + 1, list.clone());
                }
                Site::Star(..) | Site::Prefix(_) | Site::Rewrite(..) => {}
            }
        }
        let with_casts = || edits.clone().with_cast_arguments()?.verified(&wanted, &meaning);
        if style != Style::Selected || !edits.old_labels().is_empty() {
            return edits.clone().verified(&wanted, &meaning).or_else(with_casts);
        }
        // Every name sees just what it saw then, though the subqueries may leave another plan.

        let own = meaning_of(&edits.text(), (&definition.zone, viewpoint), &whole)?;
        (own.query.columns == wanted.columns && own.uses == uses).then_some(())?;
        edits.verified(&own.query, &meaning)
    })?;
    Some((sql, wanted))
}

/// Whether the `GROUP BY` of a view or a standard body leaves out columns that only a primary key determines.
pub(crate) fn relies_on_keys(object: &Object, viewpoint: &Viewpoint) -> bool {
    let relies = |definition: &Definition, bind: Bind| {
        let text = Text::Kept(definition);
        let without_keys = || {
            Binder { ignores_keys: true, ..Binder::for_text(text, viewpoint.catalog) }
                .define(text, bind)
                .err()
        };
        on_own_fuel(definition, without_keys).is_some()
    };
    let groups = |it: &Definition| it.sql.to_ascii_lowercase().contains("group by");
    match object {
        Object::View(view) if groups(&view.definition) => {
            relies(&view.definition, &|binder, node| binder.view_query(node, view.materialized))
        }
        Object::Routine(routine) if routine.definition().is_some_and(groups) => {
            body_of(routine, viewpoint).is_some_and(|(bare, body)| {
                relies(&body, &|binder, node| binder.for_any_call(&bare, node))
            })
        }
        _ => false,
    }
}

impl Viewpoint<'_> {
    /// What is named only by the bodies that a view or a standard body calls.
    pub(crate) fn named_by_bodies(&self, object: &Object) -> BTreeSet<ObjectId> {
        let definition = match object {
            Object::View(view) => &view.definition,
            Object::Routine(it) if let Some((_, body)) = body_of(it, self) => &{ body },
            _ => return BTreeSet::new(),
        };
        let named = definition.inlined.iter().flat_map(|it| &it.vocabulary).map(|it| it.of);
        named.filter(|&id| definition.vocabulary.iter().all(|own| own.of != id)).collect()
    }

    /// What the default `text` comes to for a session in another zone than its maker's.
    pub(crate) fn default_abroad(&self, text: Text, column: &Column) -> Result<Expr> {
        let mut binder = Binder::for_text(text, self.catalog);
        binder.resolver.zone = other_than(&binder.resolver.zone);
        Ok(binder.define(text, |it, node| it.default(node, column))?.0)
    }
}

/// A default or a condition on a row, which `meaning` binds. It is `preferred` if that means the same.
pub(crate) fn restate_expression(
    definition: &Definition,
    preferred: String,
    viewpoint: &Viewpoint,
    (table, meaning): (Option<ObjectId>, Meaning<Expr>),
) -> Option<String> {
    on_own_fuel(definition, || {
        let wanted = meaning(Text::Kept(definition)).ok()?;
        if !definition.hides_calls()
            && meaning_of(&format!("SELECT {preferred}"), (&definition.zone, viewpoint), meaning)
                .as_ref()
                == Some(&wanted)
        {
            return Some(preferred);
        }
        let sql = with_present_columns(definition, viewpoint, table)?.verified(&wanted, meaning)?;
        let select =
            Node { node: Some(NodeEnum::SelectStmt(Box::new(crate::parse::query(&sql).ok()?))) };
        let is_call = definition.hides_calls()
            && matches!(
                expression(&select).ok()?.node,
                Some(NodeEnum::FuncCall(_) | NodeEnum::SqlvalueFunction(_))
            );
        let text = sql.strip_prefix("SELECT ")?;
        Some(if is_call { text.to_owned() } else { format!("({text})") })
    })
}

/// Each definition gets the fuel that it had when it was made, however many a statement prints.
pub(super) fn on_own_fuel<T>(
    definition: &Definition,
    work: impl FnOnce() -> Option<T>,
) -> Option<T> {
    fuel::foresee(definition.sql.len() as u64 * BYTE_FUEL).ok()?;
    if fuel::is_attempt() { work() } else { fuel::exempt(work) }
}

fn with_present_columns<'a>(
    definition: &'a Definition,
    viewpoint: &'a Viewpoint<'a>,
    table: Option<ObjectId>,
) -> Option<Edits<'a>> {
    let mut edits = Edits::of(definition, viewpoint)?;
    for (location, parts) in dotted_names(&definition.sql, "ColumnRef", "fields")? {
        let (then, now) =
            (edits.known(table?)?, names(viewpoint.catalog.object(table?)?, viewpoint));
        let first = edits.token_at(location)?;
        let last = first + 2 * (parts - 1);
        let column = then.columns.iter().position(|it| *it == Some(edits.identifier(last)));
        let name = match column {
            Some(column) => quote_ident(now.columns[column].as_ref()?),
            None => format!("{}.*", quote_ident(&now.relation)),
        };
        edits.replace(first..last + 1, name);
    }
    Some(edits)
}

/// The offset of each name of one `kind` in the syntax tree of `sql`, and how many `parts` it has.
fn dotted_names(sql: &str, kind: &str, parts: &str) -> Option<Vec<(i32, usize)>> {
    find_in_tree(sql, |node| {
        Some((node[kind]["location"].as_i64()? as i32, node[kind][parts].as_array()?.len()))
    })
}

/// All that `pick` finds at the nodes of the syntax tree of `sql`.
fn find_in_tree<T>(sql: &str, pick: impl Fn(&serde_json::Value) -> Option<T>) -> Option<Vec<T>> {
    Some(find_in_json(&serde_json::to_value(crate::parse::query(sql).ok()?).ok()?, pick))
}

pub(super) fn find_in_json<T>(
    tree: &serde_json::Value,
    pick: impl Fn(&serde_json::Value) -> Option<T>,
) -> Vec<T> {
    let (mut found, mut unvisited) = (Vec::new(), vec![tree]);
    while let Some(node) = unvisited.pop() {
        found.extend(pick(node));
        unvisited.extend(node.as_array().into_iter().flatten());
        unvisited.extend(node.as_object().into_iter().flat_map(|fields| fields.values()));
    }
    found
}

/// What `sql` comes to, if it is written now in `zone`.
fn meaning_of<T>(
    sql: &str,
    (zone, viewpoint): (&Zone, &Viewpoint),
    meaning: Meaning<T>,
) -> Option<T> {
    let select = crate::parse::query(sql).ok()?;
    let node = Node { node: Some(NodeEnum::SelectStmt(Box::new(select))) };
    meaning(Text::Trial(&node, zone, &viewpoint.path)).ok()
}
