//! Makes a table of Weir's match the [`Shape`] of the upstream's.
//!
//! A table that exists is altered and never replaced, so it keeps its views, its grants and the indexes that were made here.

use itertools::Itertools;
use weir_expr::quote_ident;
use weir_plan::{Followed, NamespaceId, Object, SubscriptionId, Table};
use weir_types::{Error, Result, SqlState};

use crate::catalog::{ColumnShape, Dependents, EnumShape, Identity, Shape, literal, qualified};
use crate::editor::Editor;
use crate::unfit;

/// So many columns are nearly always enough to find a row that has no key.
const MAX_IDENTITY_COLUMNS: usize = 16;
/// Begins the name of an enum that has [stepped aside](ensure_enum).
const REPLACED_ENUM: &str = "weir_replaced_";

/// The name of the index by which a table's changed rows are found, if that is not its primary key.
pub fn identity_index(shape: &Shape) -> String {
    format!("weir_identity_{}", shape.oid)
}

/// Fails if the name of `shape` is taken by anything but a table of the subscription `id`.
pub fn check_name(editor: &Editor, shape: &Shape, id: SubscriptionId) -> Result<()> {
    match editor.named(&shape.schema, &shape.table) {
        None => Ok(()),
        Some(Object::Table(table))
            if table.followed.as_ref().is_some_and(|it| it.subscription == id) =>
        {
            Ok(())
        }
        Some(_) => Err(Error::new(
            SqlState::DUPLICATE_TABLE,
            format!("relation {} already exists", shape.name()),
        )
        .with_hint("A subscription makes its own tables. Drop or rename this one.")),
    }
}

/// Makes the table, or alters the one that is there, which must be empty.
pub fn rebuild(
    editor: &mut Editor,
    shape: &Shape,
    dependents: &Dependents,
    id: SubscriptionId,
) -> Result<()> {
    check_name(editor, shape, id)?;
    editor.empty_table = editor.table(shape).ok().map(|table| table.id);
    editor.ensure_schema(&shape.schema)?;
    ensure_enums(editor, shape, true)?;
    let name = shape.name();
    match editor.table(shape).ok().and_then(|table| table.followed.clone()) {
        Some(mark) => {
            reshape(editor, (&Shape::of(&mark)?, &Dependents::of(&mark)), (shape, dependents))?
        }
        None => {
            let columns = shape.columns.iter().map(|column| definition(column, dependents));
            let elements = columns.chain(primary_key(shape)).join(", ");
            editor.run(&format!("CREATE TABLE {name} ({elements})")).map_err(|error| {
                error.with_hint(
                    "A publication's list of columns can leave out one that Weir cannot have.",
                )
            })?;
        }
    }
    for index in &dependents.indexes {
        // One that Weir cannot have changes no answer. Users are warned of it, with all else that is left behind.
        let _ = editor.run(&index.plain_definition());
    }
    let table = editor.table(shape)?;
    if let Some(columns) = identity_columns(shape, &table) {
        if columns.is_empty() {
            return Err(unfit("it has neither a key nor a column that can be indexed"));
        }
        editor.run(&format!("CREATE INDEX {} ON {name} ({columns})", identity_index(shape)))?;
    }
    let mark =
        Followed { subscription: id, name, shape: shape.encode(), dependents: dependents.encode() };
    editor.mark(&*editor.table(shape)?, Some(mark));
    let catalog = editor.catalog().clone();
    for old in catalog.enums().filter(|it| it.name.starts_with(REPLACED_ENUM)) {
        let schema = catalog.namespaces().get(NamespaceId(old.schema)).map_or("", |it| &it.name);
        // It stays for as long as anything uses it.
        let _ = editor.run(&format!("DROP TYPE {}", qualified(schema, &old.name)));
    }
    Ok(())
}

/// Alters a table that [keeps its rows](Shape::keeps_rows_of).
pub fn evolve(editor: &mut Editor, old: &Shape, new: &Shape) -> Result<()> {
    if old.table != new.table {
        editor.run(&format!("ALTER TABLE {} RENAME TO {}", old.name(), quote_ident(&new.table)))?;
    }
    if old.schema != new.schema {
        editor.ensure_schema(&new.schema)?;
        let renamed = qualified(&old.schema, &new.table);
        editor.run(&format!("ALTER TABLE {renamed} SET SCHEMA {}", quote_ident(&new.schema)))?;
    }
    ensure_enums(editor, new, false)?;
    let name = new.name();
    let mut alter = |action: String| editor.run(&format!("ALTER TABLE {name} {action}"));
    for was in old.columns.iter().filter(|it| new.column(it.number).is_none()).rev() {
        alter(format!("DROP COLUMN {}", quote_ident(&was.name)))?;
    }
    for column in &new.columns {
        let (name, ty) = (quote_ident(&column.name), column.local_type());
        let Some(was) = old.column(column.number) else {
            // It takes NULL until the cutover, as it may have done in the changes that are yet to be applied.
            let missing = column.missing.first().map_or("NULL".to_owned(), |it| literal(it));
            alter(format!("ADD COLUMN {name} {ty} DEFAULT {missing}"))?;
            alter(format!("ALTER COLUMN {name} DROP DEFAULT"))?;
            continue;
        };
        if was.name != column.name {
            alter(format!("RENAME COLUMN {} TO {name}", quote_ident(&was.name)))?;
        }
        if was.local_type() != ty {
            alter(format!("ALTER COLUMN {name} TYPE {ty}"))?;
        }
        if was.not_null && !column.not_null {
            alter(format!("ALTER COLUMN {name} DROP NOT NULL"))?;
        }
    }
    if let (Some(was), Some(key)) = (&old.primary_key_name, &new.primary_key_name)
        && was != key
    {
        alter(format!("RENAME CONSTRAINT {} TO {}", quote_ident(was), quote_ident(key)))?;
    }
    let table = editor.table(new)?;
    if identity_columns(new, &table).is_some()
        && editor.named(&new.schema, &identity_index(new)).is_none()
    {
        return Err(unfit("the index that finds its rows has gone with a column"));
    }
    let mark = table.followed.as_deref().map(|mark| Followed {
        name,
        shape: new.encode(),
        ..mark.clone()
    });
    editor.mark(&table, mark);
    Ok(())
}

/// Alters an empty table in any way at all. Columns that are still in their order stay, so views of them do too.
fn reshape(
    editor: &mut Editor,
    (old, had): (&Shape, &Dependents),
    (new, dependents): (&Shape, &Dependents),
) -> Result<()> {
    for index in had.indexes.iter().map(|it| &it.name).chain([&identity_index(old)]) {
        editor.run(&format!("DROP INDEX IF EXISTS {}", qualified(&old.schema, index)))?;
    }
    let kept = kept_columns((old, had), (new, dependents));
    let successor =
        |number: &i16| kept.iter().find(|(was, _)| was.number == *number).map(|(_, it)| it.number);
    let keeps_key =
        old.primary_key.iter().map(successor).eq(new.primary_key.iter().copied().map(Some))
            && old.primary_key_name == new.primary_key_name;

    let name = new.name();
    let mut alter = |action: String| editor.run(&format!("ALTER TABLE {name} {action}"));
    if let Some(key) = old.primary_key_name.as_ref().filter(|_| !keeps_key) {
        alter(format!("DROP CONSTRAINT {}", quote_ident(key)))?;
    }
    let gone = old.columns.iter().filter(|it| successor(&it.number).is_none());
    for was in gone.sorted_by_key(|it| !it.is_generated) {
        alter(format!("DROP COLUMN {}", quote_ident(&was.name)))?;
    }
    // Two columns may have swapped their names.
    let renamed = || kept.iter().filter(|(was, column)| was.name != column.name);
    for (was, _) in renamed() {
        alter(format!("RENAME COLUMN {} TO weir_renamed_{}", quote_ident(&was.name), was.number))?;
    }
    for (was, column) in renamed() {
        alter(format!(
            "RENAME COLUMN weir_renamed_{} TO {}",
            was.number,
            quote_ident(&column.name)
        ))?;
    }
    for (was, column) in &kept {
        let (name, ty) = (quote_ident(&column.name), column.local_type());
        // An enum may have been replaced by another of the same name.
        if was.local_type() != ty || column.enumeration.is_some() && !column.is_generated {
            alter(format!("ALTER COLUMN {name} TYPE {ty} USING NULL"))?;
        }
        if was.not_null != column.not_null {
            alter(format!(
                "ALTER COLUMN {name} {} NOT NULL",
                if column.not_null { "SET" } else { "DROP" }
            ))?;
        }
    }
    let added =
        new.columns[kept.len()..].iter().map(|it| format!("COLUMN {}", definition(it, dependents)));
    let added = added
        .chain(primary_key(new).filter(|_| !keeps_key))
        .map(|it| format!("ADD {it}"))
        .join(", ");
    if added.is_empty() { Ok(()) } else { alter(added) }
}

/// The first columns of `new`, each with the one of `old` that it can be made from.
fn kept_columns<'a>(
    (old, had): (&'a Shape, &Dependents),
    (new, dependents): (&'a Shape, &Dependents),
) -> Vec<(&'a ColumnShape, &'a ColumnShape)> {
    let is_same =
        |was: &ColumnShape, column: &ColumnShape| old.oid == new.oid && was.number == column.number;
    let is_heir = |was: &ColumnShape, column: &ColumnShape| {
        let is_namesake = was.name == column.name && !new.columns.iter().any(|it| is_same(was, it));
        let is_plain = !was.is_generated && !column.is_generated;
        (is_same(was, column) || is_namesake)
            && (is_plain || definition(was, had) == definition(column, dependents))
    };
    let mut rest = old.columns.iter();
    new.columns
        .iter()
        .map_while(|column| Some((rest.find(|was| is_heir(was, column))?, column)))
        .collect()
}

fn definition(column: &ColumnShape, dependents: &Dependents) -> String {
    let mut sql = format!("{} {}", quote_ident(&column.name), column.local_type());
    if column.is_generated {
        let expression = dependents.expressions.get(&column.name).map_or("", String::as_str);
        sql += &format!(" GENERATED ALWAYS AS ({expression}) STORED");
    }
    sql + if column.not_null { " NOT NULL" } else { "" }
}

fn column_list(shape: &Shape, numbers: &[i16]) -> String {
    numbers
        .iter()
        .filter_map(|&number| shape.column(number))
        .map(|it| quote_ident(&it.name))
        .join(", ")
}

fn primary_key(shape: &Shape) -> Option<String> {
    let name = quote_ident(shape.primary_key_name.as_ref()?);
    Some(format!("CONSTRAINT {name} PRIMARY KEY ({})", column_list(shape, &shape.primary_key)))
}

/// The columns of its [`identity_index`] as SQL, if it needs one.
fn identity_columns(shape: &Shape, table: &Table) -> Option<String> {
    match shape.identity() {
        Identity::None | Identity::PrimaryKey => None,
        Identity::Key(numbers) => Some(column_list(shape, numbers)),
        Identity::WholeRow => {
            let columns = table.visible_columns().map(|(_, column)| column);
            let usable = columns.filter(|it| it.generated.is_none() && it.ty.has_equality());
            Some(usable.take(MAX_IDENTITY_COLUMNS).map(|it| quote_ident(&it.name)).join(", "))
        }
    }
}

fn ensure_enums(editor: &mut Editor, shape: &Shape, may_replace: bool) -> Result<()> {
    shape
        .columns
        .iter()
        .flat_map(|it| &it.enumeration)
        .try_for_each(|it| ensure_enum(editor, it, may_replace))
}

/// Makes the enum, or adds the labels that it lacks. One that has other labels steps aside under another name, since
/// tables that are yet to be copied again still hold its values.
fn ensure_enum(editor: &mut Editor, wanted: &EnumShape, may_replace: bool) -> Result<()> {
    let name = qualified(&wanted.schema, &wanted.name);
    let labels = Vec::from_iter(wanted.labels.iter().map(|(_, label)| label.as_str()));
    if let Some(Object::Enum(found)) = editor.named(&wanted.schema, &wanted.name) {
        let has = Vec::from_iter(found.in_order().into_iter().map(|it| it.text.as_str()));
        if labels.iter().filter(|label| has.contains(label)).eq(&has) {
            for (place, label) in
                labels.iter().enumerate().filter(|(_, label)| !has.contains(label))
            {
                let next = labels[place..].iter().find(|next| has.contains(next));
                let before =
                    next.map(|next| format!("BEFORE {}", literal(next))).unwrap_or_default();
                editor.run(&format!("ALTER TYPE {name} ADD VALUE {} {before}", literal(label)))?;
            }
            return Ok(());
        }
        let own_tables = editor.catalog().tables().filter(|table| table.followed.is_none());
        let is_weirs = own_tables
            .flat_map(|it| it.visible_columns())
            .any(|(_, it)| it.ty.enums().contains(&found.id));
        if is_weirs || !may_replace {
            return Err(unfit(format!("type {name} exists already, with other labels")));
        }
        editor.run(&format!("ALTER TYPE {name} RENAME TO {REPLACED_ENUM}{}", found.id.0))?;
    }
    editor.ensure_schema(&wanted.schema)?;
    editor.run(&format!(
        "CREATE TYPE {name} AS ENUM ({})",
        labels.into_iter().map(literal).join(", ")
    ))
}
