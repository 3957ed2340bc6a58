//! Defaults, constraints and indexes as SQL, spelled as PostgreSQL's `pg_get_*` functions spell them,
//! because ORMs take these strings apart with regular expressions.
//!
//! They are written from the bound form, so they follow every renaming. Constants have been folded.
//! Where that spelling would not bind to the same expression, the definition's own words are
//! [restated](crate::bind::restate_expression) instead. What has no exact text is shown as NULL.

use weir_expr::{Comparison, Expr, quote_ident};
use weir_plan::{
    Check, Column, Definition, Domain, Object, ObjectId, ReferentialAction, Table, View,
};
use weir_types::{Type, Value};

use super::objects::{Constraint, Key, Rule};
use crate::bind::{
    self, Printed, Subject, Text, qualify_expression, restate_expression, restate_view,
};
use crate::extension::{self, EXTENSIONS};
use crate::viewpoint::Viewpoint;

/// The start of a comment in the query of a materialized view that holds its options.
pub(crate) const OPTIONS_COMMENT: &str = "/* weir: WITH ";
/// The start of one that holds the zone of a check.
pub(crate) const ZONE_COMMENT: &str = "/* weir: TIME ZONE ";

/// That comment, if a dump of `check` needs it.
fn zone_comment(Check { definition, .. }: &Check, at: &Viewpoint) -> String {
    match definition.uses_zone && is_portable(at) {
        true => format!("{ZONE_COMMENT}{} */ ", definition.zone.name()),
        false => String::new(),
    }
}

/// The default that a user gave to a column. An identity column is not said to have one.
pub(crate) fn default(column: &Column, at: &Viewpoint) -> Option<String> {
    let expr = column.default.as_ref().filter(|_| column.identity.is_none())?;
    // The conversions on the way into the column were not written.
    let (expr, ty) = match column.unrounded(expr) {
        Expr::Cast(cast, operand) => (&**operand, &cast.from),
        expr => (expr, &column.ty),
    };
    // A string has been given the column's scale. PostgreSQL shows it as it was written.
    let written = column.default_definition.as_ref().map_or("", Definition::expression);
    if let (Type::Numeric(_), Some(digits)) =
        (ty, written.strip_prefix('\'').and_then(|it| it.strip_suffix('\'')))
        && digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.')
    {
        return Some(if digits.contains('.') {
            digits.to_owned()
        } else {
            format!("{written}::numeric")
        });
    }
    let text = Writer { at, columns: &[], pretty: false }.operand(expr, Some(ty));
    let is_plain = matches!(expr, Expr::Literal(_) | Expr::NextValue(_) | Expr::Now);
    let Some(definition) = column
        .default_definition
        .as_ref()
        .filter(|it| !is_plain || it.hides_calls() || it.uses_zone)
    else {
        return Some(text);
    };
    let meaning = |text: Text| at.default_abroad(text, column);
    let text = restate_expression(definition, text, at, (None, &meaning))?;
    Some(qualify_calls(qualify_expression(text, (definition, Subject::Nothing), at).ok()?, at))
}

/// A check, or the predicate of an index.
pub(crate) fn condition(
    (expr, definition): (&Expr, &Definition),
    table: &Table,
    at: &Viewpoint,
    pretty: bool,
) -> Printed {
    let meaning = |text: Text| Ok(bind::check(text, table, at.catalog)?.0);
    of_row((expr, definition), (table, &meaning), at, pretty)
}

/// The condition of a domain's check. It names nothing that can be renamed, so its own words will always do.
pub(crate) fn domain_condition(
    check: &Check,
    domain: &Domain,
    at: &Viewpoint,
    pretty: bool,
) -> Printed {
    let writer = Writer { at, columns: std::slice::from_ref(&domain.base), pretty };
    let meaning = |text: Text| Ok(bind::domain_check(text, &domain.base, at.catalog)?.0);
    let text =
        restate_expression(&check.definition, writer.whole(&check.expr), at, (None, &meaning));
    let text = text.unwrap_or_else(|| format!("({})", check.definition.expression()));
    let subject = Subject::Value(&domain.base);
    Ok(qualify_calls(qualify_expression(text, (&check.definition, subject), at)?, at))
}

pub(crate) fn domain_check(
    check: &Check,
    domain: &Domain,
    at: &Viewpoint,
    pretty: bool,
) -> Printed {
    let validity = if check.not_valid { " NOT VALID" } else { "" };
    Ok(format!(
        "CHECK ({}{}){validity}",
        zone_comment(check, at),
        domain_condition(check, domain, at, pretty)?
    ))
}

type Meaning<'a> = dyn Fn(Text) -> weir_types::Result<Expr> + 'a;

/// An expression of one row of `table`, which `meaning` binds.
fn of_row(
    (expr, definition): (&Expr, &Definition),
    (table, meaning): (&Table, &Meaning),
    at: &Viewpoint,
    pretty: bool,
) -> Printed {
    let writer = Writer { at, columns: &table.columns, pretty };
    let text = writer.whole(expr);
    let id = Some(ObjectId::Table(table.id));
    let text = restate_expression(definition, text, at, (id, meaning)).ok_or(None)?;
    Ok(qualify_calls(qualify_expression(text, (definition, Subject::Row(table)), at)?, at))
}

/// The expression of a generated column, or of the hidden one that holds an index's expression.
pub(crate) fn generated(column: &Column, table: &Table, at: &Viewpoint, pretty: bool) -> Printed {
    let own = column.generated.as_ref().ok_or(None)?;
    if let (true, Some(cast)) = (column.hidden, own.expr.as_column()) {
        let (name, ty) = (quote_ident(&table.columns[cast].name), at.type_in_cast(&column.ty));
        return Ok(if pretty { format!("{name}::{ty}") } else { format!("({name})::{ty}") });
    }
    let meaning = |text: Text| match column.hidden {
        true => Ok(bind::computed::indexed(text, table, at.catalog)?.0.expr),
        false => Ok(bind::computed::generated(text, (table, column), at.catalog)?.expr),
    };
    of_row((&own.expr, &own.definition), (table, &meaning), at, pretty)
}

/// The columns and the expressions of an index, and then the columns that it includes.
pub(crate) fn index_items(key: &Key, at: &Viewpoint, pretty: bool) -> Printed<Vec<String>> {
    let item = |(number, described): (usize, Column)| match key.on {
        Object::Table(table) if table.columns[number].hidden => {
            let column = &table.columns[number];
            let text = generated(column, table, at, pretty)?;
            let is_call = matches!(&column.generated.as_ref().ok_or(None)?.expr,
                Expr::Call(function, args) if text.starts_with(&format!("{}(", as_written(function.name(), args).0)));
            Ok(if is_call { text } else { format!("({text})") })
        }
        _ => Ok(quote_ident(&described.name)),
    };
    key.all_columns().into_iter().zip(key.described()).map(item).collect()
}

pub(crate) fn constraint(constraint: &Constraint, at: &Viewpoint, pretty: bool) -> Printed {
    let validity = if constraint.is_valid() { "" } else { " NOT VALID" };
    let list = |table: &Table, columns: &[usize]| {
        let names: Vec<_> = columns.iter().map(|&c| quote_ident(&table.columns[c].name)).collect();
        names.join(", ")
    };
    let (table, (_, kind)) = (constraint.table, constraint.kind());
    if let Rule::Check(rule) = constraint.rule {
        let text = condition((&rule.expr, &rule.definition), table, at, pretty)?;
        return Ok(format!("{kind} ({}{text}){validity}", zone_comment(rule, at)));
    }
    let nulls =
        if let Rule::Unique(index) = constraint.rule { nulls_clause(&index.clauses) } else { "" };
    let mut text = format!("{kind}{nulls} ({})", list(table, &constraint.columns()));
    if let Rule::Primary(index) | Rule::Unique(index) = constraint.rule {
        text += &include_clause(&list(table, &index.clauses.included));
    }
    if let Rule::Foreign { key, parent, index } = constraint.rule {
        text += &format!(
            " REFERENCES {}({})",
            at.short_name(parent.belongs.schema, &parent.name),
            list(parent, &key.as_written(&index.columns))
        );
        for (event, what) in [("UPDATE", key.on_update), ("DELETE", key.on_delete)] {
            if what != ReferentialAction::NoAction {
                text += &format!(" ON {event} {}", action(what).1);
            }
        }
    }
    let clauses = [" DEFERRABLE", " INITIALLY DEFERRED"].into_iter().zip(constraint.deferral());
    text.extend(clauses.filter_map(|(clause, applies)| applies.then_some(clause)));
    Ok(text + validity)
}

/// An action's letter in `pg_constraint`, and its words.
pub(crate) fn action(action: ReferentialAction) -> (&'static str, &'static str) {
    match action {
        ReferentialAction::NoAction => ("a", "NO ACTION"),
        ReferentialAction::Restrict => ("r", "RESTRICT"),
        ReferentialAction::Cascade => ("c", "CASCADE"),
        ReferentialAction::SetNull => ("n", "SET NULL"),
        ReferentialAction::SetDefault => ("d", "SET DEFAULT"),
    }
}

pub(crate) fn predicate(key: &Key, at: &Viewpoint, pretty: bool) -> Printed {
    let (partial, table) = key.partial.ok_or(None)?;
    condition((&partial.predicate, &partial.definition), table, at, pretty)
}

pub(crate) fn index(name: &str, key: &Key, at: &Viewpoint, pretty: bool) -> Printed {
    let mut columns = index_items(key, at, pretty)?;
    let included = columns.split_off(key.columns.len());
    for (text, &column) in columns.iter_mut().zip(key.columns) {
        let class = key.clauses.classes.iter().find(|(of, _)| *of == column);
        text.extend(class.map(|(_, class)| {
            format!(" {}{class}", at.extension_prefix(extension::of_class(class)))
        }));
        let order = key.order(column);
        *text += match (order.descending, order.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, false) => " DESC NULLS LAST",
            (true, true) => " DESC",
        };
    }
    let (schema, on) = (at.catalog.belonging(key.on).schema, key.on.name());
    let options = key.clauses.options.iter().map(|option| match option.split_once('=') {
        Some((name, value)) if quote_ident(value) != value => format!("{name}='{value}'"),
        _ => option.clone(),
    });
    let options = Vec::from_iter(options).join(", ");
    let with = if options.is_empty() { options } else { format!(" WITH ({options})") };
    let predicate = match key.partial {
        Some(_) => format!(" WHERE {}", predicate(key, at, pretty)?),
        None => String::new(),
    };
    Ok(format!(
        "CREATE {}INDEX {} ON {} USING {} ({}){}{with}{}",
        if key.unique { "UNIQUE " } else { "" },
        quote_ident(name),
        if pretty { at.short_name(schema, on) } else { at.full_name(schema, on) },
        key.clauses.method(),
        columns.join(", "),
        include_clause(&included.join(", ")) + nulls_clause(key.clauses),
        predicate
    ))
}

fn nulls_clause(clauses: &weir_plan::IndexClauses) -> &'static str {
    if clauses.equates_nulls { " NULLS NOT DISTINCT" } else { "" }
}

fn include_clause(columns: &str) -> String {
    if columns.is_empty() { String::new() } else { format!(" INCLUDE ({columns})") }
}

pub(crate) fn view(view: &View, at: &Viewpoint) -> Printed {
    let query = match view.query.plan.failure() {
        // Its owner needs its text in order to replace it, even if that cannot be bound.
        Some(_) => restate_view(view, at).unwrap_or_else(|_| view.definition.sql.clone()),
        None => restate_view(view, at)?,
    };
    let (mut text, options) = (qualify_calls(query, at), options(view));
    if is_portable(at) && !options.is_empty() {
        // An escape keeps a name from ending the comment.
        let escape =
            |value: &str| value.replace('\\', r"\\").replace('\'', "''").replace('*', r"\052");
        let options = options.iter().map(|(name, value)| format!("{name} = E'{}'", escape(value)));
        text += &format!(" {OPTIONS_COMMENT}({}) */", Vec::from_iter(options).join(", "));
    }
    Ok(format!(" {text};"))
}

/// Whether the reader wants SQL that means the same wherever it is loaded. An empty path asks for that. The options of a
/// materialized view, which PostgreSQL would refuse, are then in a comment of its query, and not in `reloptions`.
pub(super) fn is_portable(at: &Viewpoint) -> bool {
    at.listed().is_empty()
}

/// What the `WITH` of a materialized view says.
pub(super) fn options(view: &View) -> Vec<(&'static str, String)> {
    let key = view.readers.iter().filter(|it| it.name.is_none()).flat_map(|it| &it.key);
    let key = Vec::from_iter(key.map(|&column| {
        let name = &view.query.columns[column].name;
        if name.contains(char::is_uppercase) { quote_ident(name) } else { name.clone() }
    }));
    let key = (!key.is_empty()).then(|| ("key", key.join(",")));
    key.into_iter().chain(view.fixed_zone().map(|it| ("timezone", it.name().to_owned()))).collect()
}

/// `sql`, with each function and type of an extension named as PostgreSQL would have to have it.
pub(super) fn qualify_calls(mut sql: String, at: &Viewpoint) -> String {
    if !sql.split(|it: char| !it.is_alphanumeric() && it != '_').any(extension::has_function) {
        return sql;
    }
    let (written, tokens) = (sql.clone(), pg_query::scan_tokens(&sql).unwrap_or_default());
    let word =
        |nth: usize| tokens.get(nth).map_or("", |it| &written[it.start as usize..it.end as usize]);
    for nth in (0..tokens.len()).rev().filter(|&nth| extension::has_function(word(nth))) {
        let first = if word(nth.wrapping_sub(1)) == "." { nth - 2 } else { nth };
        let is_type = Type::from_name(word(nth)).is_some()
            && matches!(
                (word(first.wrapping_sub(1)), word(nth + 1)),
                ("::", _) | ("AS", ")" | "[")
            );
        if is_type || word(nth + 1) == "(" {
            let extension = EXTENSIONS.iter().find(|it| (it.has)(word(nth))).map(|it| it.name);
            let prefix = at.extension_prefix(extension);
            sql.replace_range(tokens[first].start as usize..tokens[nth].start as usize, &prefix);
        }
    }
    sql
}

/// How tightly an expression holds together.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Binding {
    Or,
    And,
    Not,
    Comparison,
    Atom,
}

struct Writer<'a> {
    at: &'a Viewpoint<'a>,
    columns: &'a [Column],
    /// Whether to leave out the parentheses that plainly are not needed.
    pretty: bool,
}

/// A column as SQL. That of a domain has no name.
fn name_of(column: &Column) -> String {
    if column.name.is_empty() { "VALUE".to_owned() } else { quote_ident(&column.name) }
}

impl Writer<'_> {
    fn whole(&self, expr: &Expr) -> String {
        self.within(Binding::Or, expr, None)
    }

    fn operand(&self, expr: &Expr, ty: Option<&Type>) -> String {
        self.within(Binding::Atom, expr, ty)
    }

    /// `expr`, for a place that needs it to bind as tightly as `least`. A constant is of type `ty`.
    fn within(&self, least: Binding, expr: &Expr, ty: Option<&Type>) -> String {
        let (binding, text) = self.bare(expr, ty);
        let enough = if self.pretty { least } else { Binding::Atom };
        if binding >= enough { text } else { format!("({text})") }
    }

    fn list(&self, exprs: &[Expr], least: Binding, ty: Option<&Type>, between: &str) -> String {
        exprs.iter().map(|expr| self.within(least, expr, ty)).collect::<Vec<_>>().join(between)
    }

    /// The name of a function or an operator, with the schema of its extension if that is needed.
    fn qualified<'e>(&self, name: &str, args: impl IntoIterator<Item = &'e Expr>) -> String {
        let types = args.into_iter().map(|arg| self.type_of(arg).unwrap_or(&Type::Unknown));
        self.at.overload_name(name, extension::of_overload(name, types))
    }

    fn infix(&self, a: &Expr, symbol: &str, b: &Expr) -> String {
        format!(
            "{} {symbol} {}",
            self.operand(a, self.type_of(b)),
            self.operand(b, self.type_of(a))
        )
    }

    /// The type of `expr`, if that is plain to see.
    fn type_of<'e>(&'e self, expr: &'e Expr) -> Option<&'e Type> {
        match expr {
            Expr::Column(column) => match &self.columns[*column].ty {
                Type::Varchar(_) => Some(&Type::Text),
                ty => Some(ty),
            },
            Expr::Cast(cast, _) => Some(&cast.to),
            Expr::Now => Some(&Type::TimestampTz),
            _ => None,
        }
    }

    fn bare(&self, expr: &Expr, ty: Option<&Type>) -> (Binding, String) {
        use Binding::{And, Atom, Not, Or};
        let test = |text| (Binding::Comparison, text);
        match expr {
            Expr::Column(column) => (Atom, self.column(&self.columns[*column])),
            Expr::Literal(Value::Array(all)) if !self.columns.is_empty() && !all.is_empty() => {
                let all: Vec<_> = all.iter().cloned().map(Expr::Literal).collect();
                self.bare(&Expr::Array(all), ty)
            }
            Expr::Literal(value) => (Atom, literal(value, ty, self.at)),
            Expr::NextValue(id) => {
                let name = self
                    .at
                    .catalog
                    .sequence(*id)
                    .map(|it| self.at.short_name(it.belongs.schema, &it.name));
                let name = literal(&name.into(), Some(&Type::RegClass), self.at);
                (Atom, format!("nextval({name})"))
            }
            Expr::Now | Expr::Param(_) | Expr::Fail(_) => (Atom, expr.to_string()),
            Expr::Compare(comparison, a, b) => {
                test(self.infix(a, &self.qualified(comparison.symbol(), [&**a, &**b]), b))
            }
            Expr::NotDistinct(a, b) => test(self.infix(a, "IS NOT DISTINCT FROM", b)),
            Expr::Any(comparison, value, array) => test(self.any(value, *comparison, "ANY", array)),
            Expr::IsNull(operand) => test(format!("{} IS NULL", self.tested(operand))),
            Expr::Not(operand) => match &**operand {
                Expr::IsNull(inner) => test(format!("{} IS NOT NULL", self.tested(inner))),
                Expr::Any(comparison, value, array) => {
                    test(self.any(value, comparison.negated(), "ALL", array))
                }
                _ => (Not, format!("NOT {}", self.within(Not, operand, None))),
            },
            Expr::And(all) => (And, self.list(all, And, None, " AND ")),
            Expr::Or(all) => (Or, self.list(all, Or, None, " OR ")),
            Expr::Case { branches, otherwise } => {
                let mut text = "CASE".to_owned();
                for (when, then) in branches {
                    let (when, then) = (self.within(Or, when, None), self.within(Or, then, ty));
                    text += &format!(" WHEN {when} THEN {then}");
                }
                (Atom, format!("{text} ELSE {} END", self.within(Or, otherwise, ty)))
            }
            Expr::Coalesce(all) => (Atom, format!("COALESCE({})", self.list(all, Or, ty, ", "))),
            Expr::Array(all) => {
                (Atom, format!("ARRAY[{}]", self.list(all, Or, ty.and_then(Type::element), ", ")))
            }
            Expr::Cast(cast, operand) => (
                Atom,
                format!(
                    "{}::{}",
                    self.operand(operand, Some(&cast.from)),
                    self.at.type_in_cast(&cast.to)
                ),
            ),
            Expr::Call(function, args) => match as_written(function.name(), args) {
                ("time rounded", [Expr::Now, digits]) => {
                    (Atom, format!("CURRENT_TIMESTAMP({digits})"))
                }
                ("array element", [array, index]) => (
                    Atom,
                    format!("{}[{}]", self.operand(array, None), self.within(Or, index, None)),
                ),
                (name, args) if name.starts_with(char::is_alphabetic) => (
                    Atom,
                    format!("{}({})", self.qualified(name, args), self.list(args, Or, None, ", ")),
                ),
                (symbol, [a, b]) => {
                    let symbol = self.qualified(symbol, [a, b]);
                    test(format!("{} {symbol} {}", self.operand(a, None), self.operand(b, None)))
                }
                (symbol, args) => test(format!("{symbol} {}", self.list(args, Atom, None, ""))),
            },
        }
    }

    /// PostgreSQL's operators take `text`, and it shows the cast from `varchar`.
    fn column(&self, column: &Column) -> String {
        match (name_of(column), &column.ty) {
            (name, Type::Varchar(_)) if self.pretty => format!("{name}::text"),
            (name, Type::Varchar(_)) => format!("({name})::text"),
            (name, _) => name,
        }
    }

    /// The operand of `IS NULL`, which needs no cast.
    fn tested(&self, expr: &Expr) -> String {
        let name = expr.as_column().map(|column| name_of(&self.columns[column]));
        name.unwrap_or_else(|| self.operand(expr, None))
    }

    fn any(&self, value: &Expr, comparison: Comparison, word: &str, array: &Expr) -> String {
        let array = self.operand(array, self.type_of(value).cloned().map(Type::array).as_ref());
        format!(
            "{} {} {word} ({array})",
            self.operand(value, None),
            self.qualified(comparison.symbol(), [value])
        )
    }
}

/// A call's name and arguments, without the time zone or the letters that the resolver may have added.
fn as_written<'a>(name: &'a str, args: &'a [Expr]) -> (&'a str, &'a [Expr]) {
    let own = name.strip_prefix("zoned ").or(name.strip_prefix("older "));
    own.map_or((name, args), |name| (name, &args[..args.len() - 1]))
}

fn literal(value: &Value, ty: Option<&Type>, at: &Viewpoint) -> String {
    let own = match value {
        Value::Text(_) => Some(&Type::Text),
        Value::Interval(_) => Some(&Type::Interval),
        Value::Int(_) => Some(&Type::Int4),
        _ => None,
    };
    let ty = ty.or(own).map_or(Type::Unknown, Type::base);
    let text = value.to_text(&ty);
    let is_number = matches!(value, Value::Int(_) | Value::Float(_) | Value::Numeric(_));
    match value {
        Value::Null | Value::Bool(_) => value.to_string(),
        _ if is_number && text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.') => text,
        _ => {
            let quoted = format!("'{}'", text.replace('\'', "''"));
            match ty {
                Type::Unknown => quoted,
                ty => format!("{quoted}::{}", at.type_in_cast(&ty)),
            }
        }
    }
}
