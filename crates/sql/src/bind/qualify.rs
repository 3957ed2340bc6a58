//! Printed SQL that keeps its meaning in PostgreSQL when an extension's schema is not on the path.
//!
//! Weir finds an extension's operators on any path. PostgreSQL does not, and silently compares `citext`
//! as `text`. So each is given its schema, and a form with no place for one, such as `IN`, is first
//! written with operators. The result is given out only if it binds to the same as the text it came from.
//!
//! `USING`, `IS DISTINCT FROM`, `NULLIF` and a simple `CASE` stay as they are, as in PostgreSQL's own dump.

use std::cmp::Reverse;
use std::ops::Range;

use itertools::Itertools;
use pg_query::protobuf::{AExpr, AExprKind, BoolExprType, ScanToken, SubLink, SubLinkType, Token};
use pg_query::{Node, NodeEnum};
use weir_expr::{Resolver, Typed};
use weir_plan::{Column, Definition, Table};
use weir_types::{Error, Result, Type};

use super::Binder;
use super::definition::{Text, expression, write};
use super::restate::{Site, Sites, find_in_json, on_own_fuel};
use super::scope::Scope;
use crate::ast::{self, cast};
use crate::extension::of_overload;
use crate::viewpoint::Viewpoint;

/// Each round rewrites the outermost of the expressions that need it.
const MAX_ROUNDS: usize = 256;
/// How many words an expression may have after its last node starts, as in `time with time zone`.
const MAX_TRAILING_WORDS: usize = 64;

/// What the names in an expression refer to.
#[derive(Clone, Copy)]
pub(crate) enum Subject<'a> {
    Nothing,
    Row(&'a Table),
    /// The base of a domain.
    Value(&'a Column),
}

/// A default, a check or an index's expression, which is `text` in today's names.
pub(crate) fn qualify_expression(
    text: String,
    (definition, subject): (&Definition, Subject),
    viewpoint: &Viewpoint,
) -> Result<String> {
    let bind = |binder: &mut Binder, node: &Node| {
        binder.may_lack_session = true;
        let scope = match subject {
            Subject::Nothing => Scope::default(),
            Subject::Row(table) => Scope::of(binder.table_relation(table)),
            Subject::Value(base) => super::domain::scope_of(base),
        };
        let (mut expr, ty) = binder.within(scope, |binder| binder.expr(expression(node)?))?;
        expr.fold();
        Ok((expr, ty))
    };
    let sql = qualify(format!("SELECT {text}"), definition, viewpoint, &bind, false)?;
    Ok(sql["SELECT ".len()..].to_owned())
}

/// `sql`, a text of `definition` that `bind` binds. With `tidies`, it gains no needless parentheses.
pub(super) fn qualify<T: PartialEq>(
    mut sql: String,
    definition: &Definition,
    viewpoint: &Viewpoint,
    bind: &dyn Fn(&mut Binder, &Node) -> Result<T>,
    tidies: bool,
) -> Result<String> {
    if !is_off_path(viewpoint, [&Type::Citext, &Type::Hstore]) {
        return Ok(sql);
    }
    let read = |sql: &str| {
        let Ok(node) = tree(sql) else { return (None, Sites::new()) };
        let mut binder = Binder {
            sites: Some(Sites::new()),
            inlined_before: &definition.inlined,
            ..Binder::for_text(
                Text::Trial(&node, &definition.zone, &viewpoint.path),
                viewpoint.catalog,
            )
        };
        let meaning = bind(&mut binder, &node).ok();
        let mut sites = binder.sites.take().unwrap_or_default();
        sites.retain(|_, site| matches!(site, Site::Prefix(_) | Site::Rewrite(..)));
        (meaning, sites)
    };
    let mut construct = String::from("a definition");
    let qualified = on_own_fuel(definition, || {
        let (wanted, mut sites) = read(&sql);
        if sites.is_empty() {
            return Some(sql);
        }
        for _ in 0..MAX_ROUNDS {
            let mut rewritten = sites.values().filter_map(|site| match site {
                Site::Rewrite(node, _) => operand(node).ok(),
                _ => Some("a call".to_owned()),
            });
            construct = rewritten.join(", ");
            sql = edited(&sql, &sites)?;
            let (meaning, remaining) = read(&sql);
            (meaning.as_ref()? == wanted.as_ref()?).then_some(())?;
            if remaining.is_empty() {
                let tidy = tree(&sql).and_then(|it| write(&it)).ok();
                return Some(tidy.filter(|it| tidies && read(it).0 == wanted).unwrap_or(sql));
            }
            sites = remaining;
        }
        None
    });
    qualified.ok_or_else(|| {
        Error::unsupported(format!("printing {construct} without its extension on the search path"))
            .with_hint("Write it with OPERATOR(schema.name), or compare lower() of each side.")
    })
}

fn is_off_path<'t>(viewpoint: &Viewpoint, types: impl IntoIterator<Item = &'t Type>) -> bool {
    types.into_iter().any(|ty| !viewpoint.extension_prefix(ty.extension()).is_empty())
}

fn tree(sql: &str) -> Result<Node> {
    Ok(Node { node: Some(NodeEnum::SelectStmt(Box::new(crate::parse::query(sql)?))) })
}

/// `sql`, with the edit of each site that is not within another.
pub(super) fn edited(sql: &str, sites: &Sites) -> Option<String> {
    let tokens = pg_query::scan_tokens(sql).ok()?;
    let edits = sites.iter().map(|(&at, site)| match site {
        Site::Prefix(prefix) => Some((at as usize..at as usize, prefix.clone())),
        Site::Rewrite(node, text) => {
            let ((span, is_negated), text) = (span_of(node, sql, &tokens)?, text.as_ref()?);
            Some((span, if is_negated { format!("(NOT ({text}))") } else { format!("({text})") }))
        }
        _ => None,
    });
    let mut edits: Vec<_> = edits.collect::<Option<_>>()?;
    edits.sort_by_key(|(span, _)| (span.start, Reverse(span.end)));
    let (mut text, mut done) = (String::new(), 0);
    for (span, new) in edits {
        if span.start >= done {
            text.extend([sql.get(done..span.start)?, new.as_str()]);
            done = span.end;
        }
    }
    Some(text + &sql[done..])
}

/// The bytes of `sql` that `node` was parsed from, and whether they hold a `NOT` that is no part of it,
/// as `NOT IN (SELECT ...)` does. The tree has only where nodes start, so the parser judges each guess.
fn span_of(node: &Node, sql: &str, tokens: &[ScanToken]) -> Option<(Range<usize>, bool)> {
    let starts = find_in_json(&serde_json::to_value(node).ok()?, |it| {
        tokens.binary_search_by_key(&it["location"].as_i64()?, |it| i64::from(it.start)).ok()
    });
    let ((first, last), wanted) = (starts.into_iter().minmax().into_option()?, write(node).ok()?);
    let is_wanted = |node: &Node| write(node).is_ok_and(|text| text == wanted);
    let (mut start, mut depth) = (first, 0);
    let balanced = (first..tokens.len()).filter_map(|end| {
        match tokens[end].token() {
            Token::Ascii40 => depth += 1,
            Token::Ascii41 if depth == 0 => start = start.checked_sub(1)?,
            Token::Ascii41 => depth -= 1,
            _ => {}
        }
        (end >= last && depth == 0).then(|| tokens[start].start as usize..tokens[end].end as usize)
    });
    balanced.take(MAX_TRAILING_WORDS).find_map(|span| {
        let select = tree(&format!("SELECT {}", &sql[span.clone()])).ok()?;
        let guess = expression(&select).ok()?;
        match guess.node.as_ref()? {
            NodeEnum::BoolExpr(not) if not.boolop() == BoolExprType::NotExpr => {
                is_wanted(not.args.first()?).then_some((span, true))
            }
            _ => is_wanted(guess).then_some((span, false)),
        }
    })
}

/// An expression as SQL that can stand beside any operator.
pub(super) fn operand(node: &Node) -> Result<String> {
    let select = write(node)?;
    let text = select.strip_prefix("SELECT ").ok_or_else(ast::malformed)?;
    let is_name = matches!(node.node, Some(NodeEnum::ColumnRef(_)));
    Ok(if is_name { text.to_owned() } else { format!("({text})") })
}

fn operands(nodes: &[Node]) -> Result<Vec<String>> {
    nodes.iter().map(operand).collect()
}

/// `left symbol right` of two rows, column by column.
fn by_columns(symbol: &str, left: &[String], right: &[String]) -> String {
    let pairs = left.iter().zip(right);
    let all_equal = pairs.clone().map(|(a, b)| format!("{a} = {b}")).join(" AND ");
    match symbol {
        "=" => all_equal,
        "<>" if left.len() > 1 => format!("NOT ({all_equal})"),
        _ => pairs.rfold(String::new(), |rest, (a, b)| match rest.is_empty() {
            true => format!("{a} {symbol} {b}"),
            false => {
                format!("{a} {} {b} OR ({a} = {b} AND ({rest}))", symbol.trim_end_matches('='))
            }
        }),
    }
}

impl Binder<'_> {
    fn must_qualify<'t>(&self, values: impl IntoIterator<Item = &'t Typed>) -> bool {
        self.sites.is_some() && is_off_path(&self.viewpoint, values.into_iter().map(|it| &it.1))
    }

    /// A `name` without a schema, and the extension off the path whose version of it takes these `values`.
    fn hidden_overload<'n, 't>(
        &self,
        name: &[&'n str],
        values: impl IntoIterator<Item = &'t Typed>,
    ) -> Option<(&'n str, Option<&'static str>)> {
        let &[name] = name else { return None };
        let extension = of_overload(name, values.into_iter().map(|it| &it.1));
        (!self.viewpoint.extension_prefix(extension).is_empty()).then_some((name, extension))
    }

    fn note_rewrite(&mut self, at: i32, node: NodeEnum, text: Result<String>) {
        let site = Site::Rewrite(Box::new(Node { node: Some(node) }), text.ok());
        self.sites.get_or_insert_default().insert(at, site);
    }

    /// Notes that `operation` is to be what `text` makes of its two sides.
    fn note_sides(&mut self, operation: &AExpr, text: impl FnOnce(&Node, &Node) -> Result<String>) {
        if let (Some(left), Some(right)) = (&operation.lexpr, &operation.rexpr) {
            let node = NodeEnum::AExpr(Box::new(operation.clone()));
            self.note_rewrite(operation.location, node, text(left, right));
        }
    }

    pub(super) fn note_call(&mut self, at: i32, name: &[Node], args: &[Typed]) {
        if self.must_qualify(args)
            && let Ok(name) = ast::names(name)
            && let Some((_, extension)) = self.hidden_overload(&name, args)
        {
            let site = Site::Prefix(self.viewpoint.extension_prefix(extension));
            self.sites.get_or_insert_default().insert(at, site);
        }
    }

    pub(super) fn note_operator(&mut self, operation: &AExpr, values: [&Typed; 2]) {
        if self.must_qualify(values)
            && let Ok(name) = ast::names(&operation.name)
            && let Some((name, extension)) = self.hidden_overload(&name, values)
        {
            let name = self.viewpoint.overload_name(name, extension);
            self.note_sides(operation, |left, right| {
                let (left, right) = (operand(left)?, operand(right)?);
                Ok(match operation.kind() {
                    AExprKind::AexprOpAny => format!("{left} {name} ANY ({right})"),
                    AExprKind::AexprOpAll => format!("{left} {name} ALL ({right})"),
                    _ => format!("{left} {name} {right}"),
                })
            });
        }
    }

    /// A row and a subquery have one operator for all columns. As in PostgreSQL, it is that of the first.
    pub(super) fn note_rows(&mut self, operation: &AExpr, left: &[Typed], right: &[Typed]) {
        let Some(NodeEnum::RowExpr(other)) =
            operation.rexpr.as_ref().and_then(|it| it.node.as_ref())
        else {
            if let ([a, ..], [b, ..]) = (left, right) {
                self.note_operator(operation, [a, b]);
            }
            return;
        };
        if self.must_qualify(left.iter().chain(right)) {
            self.note_sides(operation, |row, _| {
                let (row, other) = (operands(&cast!(row, RowExpr).args)?, operands(&other.args)?);
                Ok(by_columns(ast::builtin_name(&operation.name)?, &row, &other))
            });
        }
    }

    pub(super) fn note_quantified(&mut self, link: &SubLink, left: &[Typed], right: &[Typed]) {
        if let ([a, ..], [b, ..]) = (left, right)
            && self.must_qualify([a, b])
            && let Ok(name) = ast::names(&link.oper_name)
            && let Some((name, extension)) =
                self.hidden_overload(if name.is_empty() { &["="] } else { &name }, [a, b])
        {
            let name = self.viewpoint.overload_name(name, extension);
            let word = if link.sub_link_type() == SubLinkType::AllSublink { "ALL" } else { "ANY" };
            let text = ast::required(&link.testexpr).and_then(operand).and_then(|value| {
                Ok(format!("{value} {name} {word} ({})", write(ast::required(&link.subselect)?)?))
            });
            self.note_rewrite(link.location, NodeEnum::SubLink(Box::new(link.clone())), text);
        }
    }

    /// `value IN (list)`. With `is_split`, each item that names a column is compared on its own.
    pub(super) fn note_in(&mut self, test: &AExpr, value: &Typed, list: &[Typed], is_split: bool) {
        if !self.must_qualify(list.iter().chain([value])) {
            return;
        }
        let is_shared = |item: &Typed| !is_split || item.0.columns().is_empty();
        let types = [value].into_iter().chain(list.iter().filter(|it| is_shared(it)));
        let common = Resolver::common_type("IN", types.map(|it| &it.1)).ok();
        let common = common.filter(|ty| ty.element().is_none());
        let common = common.map(|ty| self.viewpoint.type_in_cast(&ty.base()));
        self.note_sides(test, |value, items| {
            let (value, items) = (operand(value)?, operands(&cast!(items, List).items)?);
            let (shared, own): (Vec<_>, Vec<_>) =
                items.into_iter().zip(list).partition(|it| is_shared(it.1));
            let mut sides = Vec::from_iter(shared.into_iter().map(|it| it.0));
            if let Some(ty) = common.filter(|_| sides.len() > 1) {
                sides = vec![format!("ANY (ARRAY[{}]::{ty}[])", sides.join(", "))];
            }
            sides.extend(own.into_iter().map(|it| it.0));
            equal_to_one(test, &value, &sides)
        });
    }

    pub(super) fn note_row_in(&mut self, test: &AExpr, row: &[Typed], item: &[Typed]) {
        let is_noted = self.sites.as_ref().is_some_and(|it| it.contains_key(&test.location));
        if !is_noted && self.must_qualify(row.iter().chain(item)) {
            self.note_sides(test, |row, items| {
                equal_to_one(test, &operand(row)?, &operands(&cast!(items, List).items)?)
            });
        }
    }

    pub(super) fn note_between<'t>(
        &mut self,
        test: &AExpr,
        values: impl IntoIterator<Item = &'t Typed>,
    ) {
        use AExprKind::{AexprBetweenSym, AexprNotBetween, AexprNotBetweenSym};
        if !self.must_qualify(values) {
            return;
        }
        self.note_sides(test, |value, bounds| {
            let (value, bounds) = (operand(value)?, operands(&cast!(bounds, List).items)?);
            let [low, high] = &bounds[..] else { return Err(ast::malformed()) };
            let [up, down] = [(low, high), (high, low)]
                .map(|(low, high)| format!("{value} >= {low} AND {value} <= {high}"));
            Ok(match test.kind() {
                AexprNotBetween => format!("NOT ({up})"),
                AexprBetweenSym => format!("{down} OR {up}"),
                AexprNotBetweenSym => format!("NOT ({down} OR {up})"),
                _ => up,
            })
        });
    }
}

/// The `IN` or `NOT IN` of `test`, as comparisons of `value` with each of `sides`.
fn equal_to_one(test: &AExpr, value: &str, sides: &[String]) -> Result<String> {
    let any = sides.iter().map(|side| format!("{value} = {side}")).join(" OR ");
    Ok(if ast::builtin_name(&test.name)? == "=" { any } else { format!("NOT ({any})") })
}
