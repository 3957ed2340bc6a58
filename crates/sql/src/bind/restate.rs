//! A definition as SQL that means the same today.
//!
//! A [`Definition`] keeps its text in the names of the day it was written. Since then relations and
//! columns may have been renamed, added or dropped, so the text is edited to undo that. Each edited
//! text is bound, and is given out only if it comes to the same as the definition does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pg_query::protobuf::{RangeVar, ScanToken, Token};
use pg_query::{Node, NodeEnum};
use weir_expr::{CastContext, Expr, Resolver, quote_ident};
use weir_plan::{Column, Definition, Names, Object, ObjectId, ParameterMode, Query, Routine, View};
use weir_types::datetime::Zone;
use weir_types::{Error, Result, Type, Value, fuel};

use super::definition::{Text, expression, names};
use super::qualify::qualify;
use super::routine::makers_viewpoint;
use super::scope::{Field, Relation};
use super::{Binder, ViewQuery};
use crate::viewpoint::Viewpoint;

/// How many literals are tried one at a time, to find which of them are instants.
const MAX_TRIED_LITERALS: usize = 64;
/// How many are tried in every combination, to find which of them are labels.
const MAX_TRIED_LABELS: usize = 6;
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
    let mut binder = Binder { sites: Some(Sites::new()), ..Binder::for_text(text, catalog) };
    let (ViewQuery { query: wanted, uses, .. }, sites) =
        (binder.define(text, bind).ok()?.0, binder.sites?);
    // The new text calls the same routines, whose names are not its to resolve.
    let whole = |text: Text| {
        let mut binder =
            Binder { inlined_before: &definition.inlined, ..Binder::for_text(text, catalog) };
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
    meaning(Text::New(&node, zone, &viewpoint.path)).ok()
}

/// The text of a definition, with some runs of its tokens replaced.
#[derive(Clone)]
struct Edits<'a> {
    definition: &'a Definition,
    viewpoint: &'a Viewpoint<'a>,
    tokens: Vec<ScanToken>,
    /// For the first token of each run, the token after it and what takes its place.
    replacements: BTreeMap<usize, (usize, String)>,
}

impl<'a> Edits<'a> {
    /// The text, with today's names in the strings that name relations.
    fn of(definition: &'a Definition, viewpoint: &'a Viewpoint<'a>) -> Option<Edits<'a>> {
        let tokens = pg_query::scan_tokens(&definition.sql).ok()?;
        let mut edits = Edits { definition, viewpoint, tokens, replacements: BTreeMap::new() };
        for (at, string) in edits.strings() {
            let word = |offset| at.checked_add_signed(offset).map_or("", |at| edits.word(at));
            let is_name = matches!(word(-2), "nextval" | "currval")
                || [word(-1), word(2)].contains(&"regclass")
                || [word(2), word(4)] == ["pg_catalog", "regclass"];
            if is_name && string.parse::<u32>().is_err() {
                let mut binder = Binder::for_text(Text::Kept(definition), viewpoint.catalog);
                let name = (Expr::literal(string), Type::Unknown);
                binder.cast(name, &Type::RegClass, CastContext::Explicit).ok()?;
                if let Some(&id) = binder.mentions.first() {
                    edits.replace(
                        at..at + 1,
                        quoted(&edits.name_of(viewpoint.catalog.object(id)?, false)),
                    );
                }
            }
        }
        if definition
            .vocabulary
            .iter()
            .any(|it| matches!(it.of, ObjectId::Enum(_) | ObjectId::Domain(_)))
            || (0..edits.tokens.len()).any(|at| edits.extension_type(at).is_some())
        {
            edits.rename_types()?;
        }
        if definition.vocabulary.iter().any(|it| matches!(it.of, ObjectId::Routine(_))) {
            edits.rename_routines()?;
        }
        Some(edits)
    }

    fn rename_routines(&mut self) -> Option<()> {
        let binder = Binder::for_text(Text::Kept(self.definition), self.viewpoint.catalog);
        for (location, parts) in dotted_names(&self.definition.sql, "FuncCall", "funcname")? {
            let Some(first) = self.token_at(location) else { continue };
            let name = Vec::from_iter((0..parts).map(|nth| self.identifier(first + 2 * nth)));
            if let Some(routine) = binder
                .routines_named(&Vec::from_iter(name.iter().map(String::as_str)))
                .ok()?
                .first()
            {
                let name = match parts == 1 && self.viewpoint.is_routine_visible(routine) {
                    true => quote_ident(&routine.name),
                    false => self.viewpoint.full_name(routine.belongs.schema, &routine.name),
                };
                self.replace(first..first + 2 * parts - 1, name);
            }
        }
        Some(())
    }

    /// The text with each argument of a routine cast to its parameter's type, so that no later overload takes the call.
    fn with_cast_arguments(mut self) -> Option<Self> {
        self.definition.inlined.first()?;
        let binder = Binder::for_text(Text::Kept(self.definition), self.viewpoint.catalog);
        for (location, parts) in dotted_names(&self.definition.sql, "FuncCall", "funcname")? {
            let Some(first) = self.token_at(location) else { continue };
            let name = Vec::from_iter((0..parts).map(|nth| self.identifier(first + 2 * nth)));
            let known =
                binder.routines_named(&Vec::from_iter(name.iter().map(String::as_str))).ok()?;
            let [routine] = known[..] else { continue };
            for (nth, mut argument) in self.arguments(first + 2 * parts).into_iter().enumerate() {
                let mut parameter = routine.inputs().nth(nth);
                if matches!(self.word(argument.start + 1), "=>" | ":=") {
                    parameter =
                        routine.inputs().find(|it| it.name == self.identifier(argument.start));
                    argument.start += 2;
                }
                if let Some(parameter) = parameter.filter(|it| it.mode != ParameterMode::Variadic) {
                    self.surround(argument.start - 1, "", "(");
                    self.surround(
                        argument.end,
                        &format!(")::{}", self.viewpoint.type_in_cast(&parameter.ty)),
                        "",
                    );
                }
            }
        }
        Some(self)
    }

    /// The tokens of each argument in the list that begins at the token `start`.
    fn arguments(&self, mut start: usize) -> Vec<Range<usize>> {
        let (mut arguments, mut depth, rest) = (Vec::new(), 0, start..self.tokens.len());
        for at in rest {
            depth += i32::from(matches!(self.word(at), "(" | "["))
                - i32::from(matches!(self.word(at), ")" | "]"));
            if at > start && (depth < 0 || depth == 0 && self.word(at) == ",") {
                arguments.push(std::mem::replace(&mut start, at + 1)..at);
            }
            if depth < 0 {
                break;
            }
        }
        arguments
    }

    /// Adds text around one token, or around what has replaced it.
    fn surround(&mut self, at: usize, before: &str, after: &str) {
        let own = self.replacements.get(&at).map_or(self.word(at), |(_, text)| text);
        self.replace(at..at + 1, format!("{before}{own}{after}"));
    }

    /// Gives an alias to each column or item of `FROM` that took its name from a routine which has been renamed.
    fn keep_headings(&mut self) -> Option<()> {
        let unnamed = find_in_tree(&self.definition.sql, |node| {
            let (target, item) = (&node["ResTarget"], &node["RangeFunction"]);
            let call = match item["alias"].is_null() {
                _ if target["name"] == "" => &target["val"],
                true => &item["functions"][0]["node"]["List"]["items"][0],
                false => return None,
            };
            call["node"]["FuncCall"]["location"].as_i64()
        })?;
        for location in unnamed {
            let Some((open, new)) =
                self.token_at(location as i32).and_then(|at| self.replacements.get(&at))
            else {
                continue;
            };
            let (old, mut depth) = (quote_ident(&self.identifier(open - 1)), 0);
            if *new != old && !new.ends_with(&format!(".{old}")) {
                let close = (*open..self.tokens.len()).find(|&at| {
                    depth += i32::from(self.word(at) == "(") - i32::from(self.word(at) == ")");
                    depth == 0
                })?;
                self.replace(close..close + 1, format!(") AS {old}"));
            }
        }
        Some(())
    }

    fn rename_types(&mut self) -> Option<()> {
        let binder = Binder::for_text(Text::Kept(self.definition), self.viewpoint.catalog);
        for (location, parts) in dotted_names(&self.definition.sql, "type_name", "names")? {
            // The grammar makes some casts of its own, which are nowhere in the text.
            let Some(first) = self.token_at(location) else { continue };
            let name = Vec::from_iter((0..parts).map(|nth| self.identifier(first + 2 * nth)));
            let name = Vec::from_iter(name.iter().map(String::as_str));
            let of_enum = binder.enum_named(&name).map(|of| self.viewpoint.type_name(&of.ty()));
            let of_domain = || binder.domain_named(&name).map(|it| self.viewpoint.domain_name(it));
            let of_extension = || self.extension_type(first + 2 * parts - 2);
            if let Some(now) = of_enum.or_else(of_domain).or_else(of_extension) {
                self.replace(first..first + 2 * parts - 1, now);
            }
        }
        Some(())
    }

    /// The type of an extension that the token `at` names, with its schema if that is needed.
    fn extension_type(&self, at: usize) -> Option<String> {
        let ty = Type::from_name(&self.identifier(at)).filter(|ty| ty.extension().is_some())?;
        Some(self.viewpoint.type_name(&ty))
    }

    /// What the label that was written as `text` is called now, if it has been renamed.
    fn new_label(&self, text: &str) -> Option<&'a str> {
        self.definition.enums().find_map(|id| {
            let (then, now) =
                (self.known(ObjectId::Enum(id))?, self.viewpoint.catalog.enum_type(id)?);
            let place = then.columns.iter().position(|label| label.as_deref() == Some(text))?;
            Some(now.labels[place].text.as_str()).filter(|label| *label != text)
        })
    }

    fn relabelled(&self, value: &Value) -> Value {
        match value {
            Value::Array(all) => Value::Array(all.iter().map(|it| self.relabelled(it)).collect()),
            Value::Text(text) if let Some(label) = self.new_label(text) => label.into(),
            _ => value.clone(),
        }
    }

    /// The strings that may be renamed labels of an enum, or arrays with some, each with its new text.
    fn old_labels(&self) -> Vec<(usize, String)> {
        let renamed = |(at, text): (usize, String)| {
            [Type::Text, Type::array(Type::Text)].iter().find_map(|ty| {
                let old = Value::parse_text(ty, &text).ok()?;
                let new = self.relabelled(&old);
                (new != old).then(|| (at, new.to_text(ty)))
            })
        };
        self.strings().into_iter().filter_map(renamed).collect()
    }

    fn word(&self, at: usize) -> &'a str {
        let span = self.tokens.get(at).map_or(0..0, |it| it.start as usize..it.end as usize);
        &self.definition.sql[span]
    }

    fn identifier(&self, at: usize) -> String {
        unquoted(self.word(at), "\"").unwrap_or_else(|| self.word(at).to_ascii_lowercase())
    }

    /// The string constants, each with the number of its token.
    fn strings(&self) -> Vec<(usize, String)> {
        let all = (0..self.tokens.len()).filter(|&at| self.tokens[at].token() == Token::Sconst);
        // A tree is written back with an `E` before each string that has a backslash.
        let read = |word: &str| match word.strip_prefix('E') {
            Some(escaped) => Some(unquoted(escaped, "'")?.replace(r"\\", r"\")),
            None => unquoted(word, "'"),
        };
        all.filter_map(|at| Some((at, read(self.word(at))?))).collect()
    }

    fn token_at(&self, location: i32) -> Option<usize> {
        self.tokens.binary_search_by_key(&location, |token| token.start).ok()
    }

    fn known(&self, id: ObjectId) -> Option<&'a Names> {
        self.definition.vocabulary.iter().find(|known| known.of == id)
    }

    fn replace(&mut self, tokens: Range<usize>, text: String) {
        self.replacements.insert(tokens.start, (tokens.end, text));
    }

    fn name_of(&self, object: &Object, in_full: bool) -> String {
        let (viewpoint, name) = (self.viewpoint, object.name());
        let schema = viewpoint.catalog.belonging(object).schema;
        if in_full { viewpoint.full_name(schema, name) } else { viewpoint.short_name(schema, name) }
    }

    /// Writes the `FROM` item that starts at the token `at` anew, under the name that the rest of the query uses.
    fn relation(&mut self, at: usize, item: &RangeVar, id: ObjectId, style: Style) -> Option<()> {
        let object = self.viewpoint.catalog.object(id)?;
        let (then, now) = (self.known(id)?, names(object, self.viewpoint));
        let is_renamed = then.relation != now.relation;
        // A query of a `WITH` clause may have its new name.
        let is_shadowed =
            is_renamed && (0..self.tokens.len()).any(|at| self.identifier(at) == now.relation);
        let mut source = self.name_of(object, is_shadowed || !item.schemaname.is_empty());
        let qualifiers = [&item.catalogname, &item.schemaname].map(|it| !it.is_empty());
        let mut end = at + 1 + 2 * qualifiers.into_iter().filter(|&is_there| is_there).count();
        let listed = item.alias.as_ref().map_or(&[][..], |alias| &alias.colnames);
        let mut listed =
            Vec::from_iter(crate::ast::names(listed).ok()?.into_iter().map(From::from));
        if item.alias.is_some() {
            end += 1 + usize::from(self.tokens.get(end)?.token() == Token::As);
            end += if listed.is_empty() { 0 } else { 2 * listed.len() + 1 };
        }
        let style = if then.columns == now.columns { Style::AsItIs } else { style };
        let old = places(then, &now);
        match style {
            Style::AsItIs | Style::Expanded => {}
            Style::Aliased => {
                let present = now.columns.iter().enumerate().filter(|(_, name)| name.is_some());
                let name = |(place, _)| match old.iter().position(|old| old.1 == Some(place)) {
                    Some(nth) => listed.get(nth).unwrap_or(old[nth].0).clone(),
                    None => format!("unused_{at}_{place}"),
                };
                listed = present.map(name).collect();
            }
            Style::Selected => {
                let select = |&(name, place): &(&String, Option<usize>)| {
                    let value = match (place.map(|place| (place, &now.columns[place])), object) {
                        (Some((_, Some(present))), _) => quote_ident(present),
                        (Some((place, None)), Object::Table(table)) => {
                            format!(
                                "NULL::{}",
                                self.viewpoint.type_in_cast(&table.columns[place].ty)
                            )
                        }
                        _ => "NULL".to_owned(),
                    };
                    format!("{value} AS {}", quote_ident(name))
                };
                let columns = Vec::from_iter(old.iter().map(select)).join(", ");
                source = format!("(SELECT {columns} FROM {source})");
            }
        }
        let needs_alias = is_renamed || matches!(style, Style::Aliased | Style::Selected);
        let alias = item.alias.as_ref().map(|alias| &alias.aliasname);
        if let Some(alias) = alias.or(needs_alias.then_some(&then.relation)) {
            source += &format!(" {}", quote_ident(alias));
        }
        if !listed.is_empty() {
            let listed = Vec::from_iter(listed.iter().map(|name: &String| quote_ident(name)));
            source += &format!("({})", listed.join(", "));
        }
        if alias.is_none() {
            let schema = format!("{}.", quote_ident(&now.schema));
            self.requalify(then, if needs_alias { "" } else { &schema });
        }
        self.replace(at..end, source);
        Some(())
    }

    /// Puts `prefix` in place of the schema in each `schema.relation.column`.
    fn requalify(&mut self, relation: &Names, prefix: &str) {
        for at in 0..self.tokens.len() {
            if [self.word(at + 1), self.word(at + 3)] == ["."; 2]
                && self.identifier(at) == relation.schema
                && self.identifier(at + 2) == relation.relation
            {
                self.replace(at..at + 2, prefix.to_owned());
            }
        }
    }

    fn text(&self) -> String {
        let (sql, mut text, mut done) = (&self.definition.sql, String::new(), 0);
        for (&first, (end, replacement)) in &self.replacements {
            text += sql.get(done..self.tokens[first].start as usize).unwrap_or_default();
            text += replacement;
            done = self.tokens.get(end - 1).map_or(sql.len(), |last| last.end as usize);
        }
        text + &sql[done..]
    }

    /// The text, if it comes to `wanted`. Its instants are given offsets, so that it does in any zone.
    fn verified<T: PartialEq>(mut self, wanted: &T, meaning: Meaning<T>) -> Option<String> {
        let zone = &self.definition.zone;
        let holds = |edits: &Edits| {
            meaning_of(&edits.text(), (zone, edits.viewpoint), meaning).as_ref() == Some(wanted)
        };
        // Each bit keeps one of the strings as it is, for it may be plain text.
        let labels = self.old_labels();
        let relabelled = |kept: usize| {
            let mut edits = self.clone();
            for (nth, &(at, ref label)) in labels.iter().enumerate() {
                if nth >= MAX_TRIED_LABELS || kept >> nth & 1 == 0 {
                    edits.replace(at..at + 1, quoted(label));
                }
            }
            edits
        };
        self = (0..1 << labels.len().min(MAX_TRIED_LABELS)).map(relabelled).find(holds)?;
        let local = |(at, text): (usize, String)| Some((at, as_instants(&text, zone)?));
        let local = Vec::from_iter(self.strings().into_iter().filter_map(local));
        // Only the binder knows which of them are instants. A date or a string would not stay
        // the same in two spellings that are over a day apart.
        let mut attempt = |literals: &[(usize, (Value, Type))]| {
            let spelled = |zone: &Zone| {
                let mut edits = self.clone();
                for (at, (value, ty)) in literals {
                    edits.replace(
                        *at..at + 1,
                        quoted(&value.shown_in(ty, zone, false).to_text(&ty.as_shown())),
                    );
                }
                edits
            };
            let are_instants = far_zones().iter().all(|zone| holds(&spelled(zone)));
            if are_instants {
                self = spelled(&Zone::default());
            }
            are_instants
        };
        if !local.is_empty() && !attempt(&local) {
            local.chunks(1).take(MAX_TRIED_LITERALS).for_each(|literal| _ = attempt(literal));
            let elsewhere = Definition { zone: other_than(zone), ..self.definition.clone() };
            if local.len() > MAX_TRIED_LITERALS && meaning(Text::Kept(&elsewhere)).ok()? != *wanted
            {
                return None;
            }
        }
        Some(self.text())
    }
}

/// Each column that a relation had `then`, with the place that it has `now`.
fn places<'n>(then: &'n Names, now: &Names) -> Vec<(&'n String, Option<usize>)> {
    let place = |(place, name): (usize, &'n Option<String>)| match then.of {
        ObjectId::Table(_) => Some((name.as_ref()?, Some(place))),
        _ => Some((name.as_ref()?, now.columns.iter().position(|other| other == name))),
    };
    then.columns.iter().enumerate().filter_map(place).collect()
}

/// The instant, or the range or array of them, that `text` is in `zone`, if it would be another in other zones.
fn as_instants(text: &str, zone: &Zone) -> Option<(Value, Type)> {
    // A lone instant comes last, since its reader passes over brackets.
    let types = [Type::range(Type::TimestampTz), Type::TimestampTz];
    types.into_iter().flat_map(|ty| [Type::array(ty.clone()), ty]).find_map(|ty| {
        let read = |zone: Zone| {
            let mut resolver = Resolver { zone, ..Resolver::default() };
            let literal = (Expr::literal(text), Type::Unknown);
            resolver.cast(literal, &ty, CastContext::Explicit).ok()?.as_literal().cloned()
        };
        let here =
            read(zone.clone()).filter(|here| read(other_than(zone)).as_ref() != Some(here))?;
        Some((here, ty))
    })
}

fn other_than(zone: &Zone) -> Zone {
    far_zones().into_iter().find(|other| other != zone).expect("they differ")
}

fn far_zones() -> [Zone; 2] {
    ["-13.25", "13.25"].map(|hours| Zone::of_session(hours).expect("an offset is a zone"))
}

fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn unquoted(word: &str, quote: &str) -> Option<String> {
    Some(word.strip_prefix(quote)?.strip_suffix(quote)?.replace(&quote.repeat(2), quote))
}
