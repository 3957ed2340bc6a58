//! Defaults, constraints and indexes as SQL, spelled as PostgreSQL's `pg_get_*` functions spell them,
//! because ORMs take these strings apart with regular expressions.
//!
//! They are written from the bound form, so they follow every renaming. Constants have been folded.
//! Where that spelling would not bind to the same expression, the definition's own words are
//! [restated](crate::bind::restate_expression) instead. What has no exact text is shown as NULL.

use weir_expr::{Comparison, Expr, quote_ident};
use weir_plan::{Catalog, Column, Definition, ObjectId, ReferentialAction, Table, View};
use weir_types::{Type, Value};

use super::objects::{Constraint, Key, Rule};
use crate::bind::{self, Text, restate_expression, restate_view};

/// The default that a user gave to a column. An identity column is not said to have one.
pub(crate) fn default(column: &Column, catalog: &Catalog) -> Option<String> {
    let expr = column.default.as_ref().filter(|_| column.identity.is_none())?;
    // The conversions on the way into the column were not written.
    let (expr, ty) = match column.unrounded(expr) {
        Expr::Cast(cast, operand) => (&**operand, &cast.from),
        expr => (expr, &column.ty),
    };
    let text = Writer { catalog, columns: &[], pretty: false }.operand(expr, Some(ty));
    let is_plain = matches!(expr, Expr::Literal(_) | Expr::NextValue(_) | Expr::Now);
    let Some(definition) = column.default_definition.as_ref().filter(|_| !is_plain) else {
        return Some(text);
    };
    let meaning = |text: Text| Ok(bind::default(text, column, catalog)?.0);
    restate_expression(definition, text, catalog, (None, &meaning))
}

/// A check, or the predicate of an index.
pub(crate) fn condition(
    (expr, definition): (&Expr, &Definition),
    table: &Table,
    catalog: &Catalog,
    pretty: bool,
) -> Option<String> {
    let writer = Writer { catalog, columns: &table.columns, pretty };
    let text = writer.within(if pretty { Binding::Or } else { Binding::Atom }, expr, None);
    let meaning = |text: Text| Ok(bind::check(text, table, catalog)?.0);
    restate_expression(definition, text, catalog, (Some(ObjectId::Table(table.id)), &meaning))
}

pub(crate) fn constraint(
    constraint: &Constraint,
    catalog: &Catalog,
    pretty: bool,
) -> Option<String> {
    let list = |table: &Table, columns: &[usize]| {
        let names: Vec<_> = columns.iter().map(|&c| quote_ident(&table.columns[c].name)).collect();
        names.join(", ")
    };
    let (table, (_, kind)) = (constraint.table, constraint.kind());
    if let Rule::Check(rule) = constraint.rule {
        let text = condition((&rule.expr, &rule.definition), table, catalog, pretty)?;
        return Some(format!("{kind} ({text})"));
    }
    let mut text = format!("{kind} ({})", list(table, &constraint.columns()));
    if let Rule::Primary(index) | Rule::Unique(index) = constraint.rule {
        text += &include_clause(&list(table, &index.clauses.included));
    }
    if let Rule::Foreign { key, parent, index } = constraint.rule {
        text += &format!(
            " REFERENCES {}({})",
            quote_ident(&parent.name),
            list(parent, &key.as_written(&index.columns))
        );
        for (event, what) in [("UPDATE", key.on_update), ("DELETE", key.on_delete)] {
            if what != ReferentialAction::NoAction {
                text += &format!(" ON {event} {}", action(what).1);
            }
        }
        let clauses = [" DEFERRABLE", " INITIALLY DEFERRED"].into_iter().zip(constraint.deferral());
        text.extend(clauses.filter_map(|(clause, applies)| applies.then_some(clause)));
    }
    Some(text)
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

pub(crate) fn predicate(key: &Key, catalog: &Catalog, pretty: bool) -> Option<String> {
    let (partial, table) = key.partial?;
    condition((&partial.predicate, &partial.definition), table, catalog, pretty)
}

pub(crate) fn index(name: &str, key: &Key, catalog: &Catalog, pretty: bool) -> Option<String> {
    let mut columns: Vec<_> = key.described().iter().map(|c| quote_ident(&c.name)).collect();
    let included = columns.split_off(key.columns.len());
    for (text, &column) in columns.iter_mut().zip(key.columns) {
        let class = key.clauses.classes.iter().find(|(of, _)| *of == column);
        text.extend(class.map(|(_, class)| format!(" {class}")));
        let order = key.order(column);
        *text += match (order.descending, order.nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, false) => " DESC NULLS LAST",
            (true, true) => " DESC",
        };
    }
    let predicate = match key.partial {
        Some(_) => format!(" WHERE {}", predicate(key, catalog, pretty)?),
        None => String::new(),
    };
    Some(format!(
        "CREATE {}INDEX {} ON {}{} USING {} ({}){}{}",
        if key.unique { "UNIQUE " } else { "" },
        quote_ident(name),
        if pretty { "" } else { "public." },
        quote_ident(key.on.name()),
        if key.clauses.is_hash { "hash" } else { "btree" },
        columns.join(", "),
        include_clause(&included.join(", ")),
        predicate
    ))
}

fn include_clause(columns: &str) -> String {
    if columns.is_empty() { String::new() } else { format!(" INCLUDE ({columns})") }
}

pub(crate) fn view(view: &View, catalog: &Catalog) -> Option<String> {
    Some(format!(" {};", restate_view(view, catalog)?))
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
    catalog: &'a Catalog,
    columns: &'a [Column],
    /// Whether to leave out the parentheses that plainly are not needed.
    pretty: bool,
}

impl Writer<'_> {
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
            Expr::Literal(value) => (Atom, literal(value, ty)),
            Expr::NextValue(id) => {
                let name = self.catalog.sequence(*id).map(|sequence| quote_ident(&sequence.name));
                let name = literal(&name.into(), Some(&Type::RegClass));
                (Atom, format!("nextval({name})"))
            }
            Expr::Now | Expr::Param(_) | Expr::Fail(_) => (Atom, expr.to_string()),
            Expr::Compare(comparison, a, b) => test(self.infix(a, comparison.symbol(), b)),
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
            Expr::Cast(cast, operand) => {
                (Atom, format!("{}::{}", self.operand(operand, Some(&cast.from)), cast.to))
            }
            Expr::Call(function, args) => match as_written(function.name(), args) {
                ("time rounded", [Expr::Now, digits]) => {
                    (Atom, format!("CURRENT_TIMESTAMP({digits})"))
                }
                ("array element", [array, index]) => (
                    Atom,
                    format!("{}[{}]", self.operand(array, None), self.within(Or, index, None)),
                ),
                (name, args) if name.starts_with(char::is_alphabetic) => {
                    (Atom, format!("{name}({})", self.list(args, Or, None, ", ")))
                }
                (symbol, [a, b]) => {
                    test(format!("{} {symbol} {}", self.operand(a, None), self.operand(b, None)))
                }
                (symbol, args) => test(format!("{symbol} {}", self.list(args, Atom, None, ""))),
            },
        }
    }

    /// PostgreSQL's operators take `text`, and it shows the cast from `varchar`.
    fn column(&self, column: &Column) -> String {
        match (quote_ident(&column.name), &column.ty) {
            (name, Type::Varchar(_)) if self.pretty => format!("{name}::text"),
            (name, Type::Varchar(_)) => format!("({name})::text"),
            (name, _) => name,
        }
    }

    /// The operand of `IS NULL`, which needs no cast.
    fn tested(&self, expr: &Expr) -> String {
        let name = expr.as_column().map(|column| quote_ident(&self.columns[column].name));
        name.unwrap_or_else(|| self.operand(expr, None))
    }

    fn any(&self, value: &Expr, comparison: Comparison, word: &str, array: &Expr) -> String {
        let array = self.operand(array, self.type_of(value).cloned().map(Type::array).as_ref());
        format!("{} {} {word} ({array})", self.operand(value, None), comparison.symbol())
    }
}

/// A call's name and arguments, without the time zone that the resolver may have added.
fn as_written<'a>(name: &'a str, args: &'a [Expr]) -> (&'a str, &'a [Expr]) {
    name.strip_prefix("zoned ").map_or((name, args), |name| (name, &args[..args.len() - 1]))
}

fn literal(value: &Value, ty: Option<&Type>) -> String {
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
                // A bare `character` would mean `character(1)`.
                Type::Bpchar(_) => format!("{quoted}::bpchar"),
                ty => format!("{quoted}::{ty}"),
            }
        }
    }
}
