//! Edits the tokens of a definition, to give relations, columns, types and routines the names that they have today.

use std::collections::BTreeMap;
use std::ops::Range;

use pg_query::protobuf::{RangeVar, ScanToken, Token};
use weir_expr::{CastContext, Expr, quote_ident};
use weir_plan::{Definition, Names, Object, ObjectId, ParameterMode};
use weir_types::{Type, Value};

use super::{Style, dotted_names, find_in_tree};
use crate::bind::Binder;
use crate::bind::definition::{Text, names};
use crate::viewpoint::Viewpoint;

/// The text of a definition, with some runs of its tokens replaced.
#[derive(Clone)]
pub(super) struct Edits<'a> {
    pub definition: &'a Definition,
    pub viewpoint: &'a Viewpoint<'a>,
    pub tokens: Vec<ScanToken>,
    /// For the first token of each run, the token after it and what takes its place.
    replacements: BTreeMap<usize, (usize, String)>,
}

impl<'a> Edits<'a> {
    /// The text, with today's names in the strings that name relations.
    pub(super) fn of(
        definition: &'a Definition,
        viewpoint: &'a Viewpoint<'a>,
    ) -> Option<Edits<'a>> {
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
    pub(super) fn with_cast_arguments(mut self) -> Option<Self> {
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
    pub(super) fn keep_headings(&mut self) -> Option<()> {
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
    pub(super) fn old_labels(&self) -> Vec<(usize, String)> {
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

    pub(super) fn identifier(&self, at: usize) -> String {
        unquoted(self.word(at), "\"").unwrap_or_else(|| self.word(at).to_ascii_lowercase())
    }

    /// The string constants, each with the number of its token.
    pub(super) fn strings(&self) -> Vec<(usize, String)> {
        let all = (0..self.tokens.len()).filter(|&at| self.tokens[at].token() == Token::Sconst);
        // A tree is written back with an `E` before each string that has a backslash.
        let read = |word: &str| match word.strip_prefix('E') {
            Some(escaped) => Some(unquoted(escaped, "'")?.replace(r"\\", r"\")),
            None => unquoted(word, "'"),
        };
        all.filter_map(|at| Some((at, read(self.word(at))?))).collect()
    }

    pub(super) fn token_at(&self, location: i32) -> Option<usize> {
        self.tokens.binary_search_by_key(&location, |token| token.start).ok()
    }

    pub(super) fn known(&self, id: ObjectId) -> Option<&'a Names> {
        self.definition.vocabulary.iter().find(|known| known.of == id)
    }

    pub(super) fn replace(&mut self, tokens: Range<usize>, text: String) {
        self.replacements.insert(tokens.start, (tokens.end, text));
    }

    fn name_of(&self, object: &Object, in_full: bool) -> String {
        let (viewpoint, name) = (self.viewpoint, object.name());
        let schema = viewpoint.catalog.belonging(object).schema;
        if in_full { viewpoint.full_name(schema, name) } else { viewpoint.short_name(schema, name) }
    }

    /// Writes the `FROM` item that starts at the token `at` anew, under the name that the rest of the query uses.
    pub(super) fn relation(
        &mut self,
        at: usize,
        item: &RangeVar,
        id: ObjectId,
        style: Style,
    ) -> Option<()> {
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

    pub(super) fn text(&self) -> String {
        let (sql, mut text, mut done) = (&self.definition.sql, String::new(), 0);
        for (&first, (end, replacement)) in &self.replacements {
            text += sql.get(done..self.tokens[first].start as usize).unwrap_or_default();
            text += replacement;
            done = self.tokens.get(end - 1).map_or(sql.len(), |last| last.end as usize);
        }
        text + &sql[done..]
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

pub(super) fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

fn unquoted(word: &str, quote: &str) -> Option<String> {
    Some(word.strip_prefix(quote)?.strip_suffix(quote)?.replace(&quote.repeat(2), quote))
}
