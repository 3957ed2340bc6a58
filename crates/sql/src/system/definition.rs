//! The catalog's objects as SQL text, for people and for the tools that parse it.

use weir_expr::Expr;
use weir_plan::{Catalog, Check, Column, ForeignKey, Index, Object, ReferentialAction, Table};
use weir_types::Value;

/// Constraints have no ids of their own, so they are numbered from here, far from those that do.
const FIRST_CONSTRAINT: u32 = 1 << 30;

#[derive(Clone, Copy)]
pub(crate) enum Constraint<'a> {
    Key(&'a Index),
    Check(&'a Check),
    Reference(&'a ForeignKey, &'a Index),
}

/// The objects that SQL can name.
pub(crate) fn relations(catalog: &Catalog) -> impl Iterator<Item = &Object> {
    catalog.objects().filter(|object| !matches!(object, Object::View(view) if !view.ready))
}

pub(crate) fn table_of<'a>(catalog: &'a Catalog, index: &Index) -> &'a Table {
    catalog.table(index.table).expect("an index has a table")
}

/// Every constraint, with an oid that holds for this version of the catalog.
pub(crate) fn constraints(
    catalog: &Catalog,
) -> impl Iterator<Item = (u32, &Table, Constraint<'_>)> {
    let all = catalog.tables().flat_map(|table| {
        let unique = catalog.indexes_of(table.id).iter().filter(|index| index.unique);
        let references = table
            .foreign_keys
            .iter()
            .filter_map(|key| Some(Constraint::Reference(key, catalog.index(key.references)?)));
        let own = unique.map(|index| Constraint::Key(index));
        own.chain(table.checks.iter().map(Constraint::Check))
            .chain(references)
            .map(|c| (&**table, c))
    });
    all.zip(FIRST_CONSTRAINT..).map(|((table, constraint), oid)| (oid, table, constraint))
}

pub(crate) fn constraint(catalog: &Catalog, table: &Table, constraint: Constraint) -> String {
    match constraint {
        Constraint::Key(index) => {
            let kind = if index.id == table.primary { "PRIMARY KEY" } else { "UNIQUE" };
            format!("{kind} ({})", column_list(table, &index.columns))
        }
        Constraint::Check(check) => {
            let text = expression(table, &check.expr);
            if text.starts_with('(') && !matches!(check.expr, Expr::Cast(..)) {
                format!("CHECK {text}")
            } else {
                format!("CHECK ({text})")
            }
        }
        Constraint::Reference(key, index) => {
            let target = table_of(catalog, index);
            format!(
                "FOREIGN KEY ({}) REFERENCES {}({}){}{}",
                column_list(table, &key.columns),
                quoted(&target.name),
                column_list(target, &index.columns),
                action("UPDATE", key.on_update),
                action("DELETE", key.on_delete),
            )
        }
    }
}

fn action(event: &str, action: ReferentialAction) -> String {
    let action = match action {
        ReferentialAction::NoAction => return String::new(),
        ReferentialAction::Restrict => "RESTRICT",
        ReferentialAction::Cascade => "CASCADE",
        ReferentialAction::SetNull => "SET NULL",
        ReferentialAction::SetDefault => "SET DEFAULT",
    };
    format!(" ON {event} {action}")
}

pub(crate) fn index(catalog: &Catalog, index: &Index) -> String {
    let table = table_of(catalog, index);
    format!(
        "CREATE {}INDEX {} ON public.{} USING btree ({})",
        if index.unique { "UNIQUE " } else { "" },
        quoted(&index.name),
        quoted(&table.name),
        column_list(table, &index.columns),
    )
}

pub(crate) fn default(catalog: &Catalog, table: &Table, column: &Column) -> Option<String> {
    let mut default = column.default.as_ref()?;
    if let Expr::Cast(_, operand) = default {
        default = operand;
    }
    Some(match default {
        Expr::NextValue(id) => {
            format!("nextval('{}'::regclass)", quoted(&catalog.sequence(*id)?.name))
        }
        Expr::Literal(text @ Value::Text(_)) => format!("{text}::{}", column.ty.base()),
        other => expression(table, other),
    })
}

/// An expression shows its columns by number. No string can hold a NUL, so that marks where their
/// names go.
fn expression(table: &Table, expr: &Expr) -> String {
    let marked = |column: usize| Expr::literal(format!("\0{column}"));
    let named = |text: String, column: usize| {
        text.replace(&marked(column).to_string(), &quoted(&table.columns[column].name))
    };
    expr.columns().into_iter().fold(expr.replace_columns(marked).to_string(), named)
}

fn column_list(table: &Table, columns: &[usize]) -> String {
    columns.iter().map(|&column| quoted(&table.columns[column].name)).collect::<Vec<_>>().join(", ")
}

/// A name, in quotes if it would otherwise be read as another.
pub(crate) fn quoted(name: &str) -> String {
    let plain = name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !name.starts_with(|first: char| first.is_ascii_digit());
    if plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}
