//! Makes a table of Weir's match the [`Shape`] of the upstream's.
//!
//! A table that exists is altered and never replaced, so it keeps its views, its grants and the indexes that were made here.

use itertools::Itertools;
use weir_expr::quote_ident;
use weir_plan::{Column, Followed, Object, SubscriptionId, Table};
use weir_types::{Error, Result, SqlState};

use crate::catalog::{ColumnShape, Dependents, Identity, LEAVE_OUT, Shape, literal, qualified};
use crate::editor::Editor;
use crate::{enums, marks, unfit};

/// A column of an old shape, and the one that it becomes.
type Kept<'a> = (&'a ColumnShape, &'a ColumnShape);

/// Whether a table's new columns are made after its old ones have gone, or beside them.
enum Way {
    InPlace,
    Beside,
}

/// The most that an index can have. They are nearly always enough to find a row that has no key.
const MAX_IDENTITY_COLUMNS: usize = 32;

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

/// Frees the `name` of an index of the upstream, if an index of a followed table has it here. That one was made here, or
/// else the upstream has renamed or dropped it.
pub fn free_index_name(editor: &mut Editor, schema: &str, name: &str) -> Result<()> {
    let Some(Object::Index(index)) = editor.named(schema, name) else { return Ok(()) };
    let Some(mark) = editor.catalog().table(index.table).and_then(|it| it.followed.clone()) else {
        return Ok(());
    };
    let is_upstreams =
        !index.constraint && Dependents::of(&mark).indexes.iter().any(|it| it.name == name);
    let name = qualified(schema, name);
    editor.run(&match is_upstreams {
        true => format!("DROP INDEX {name}"),
        false => format!("ALTER INDEX {name} RENAME TO weir_displaced_{}", index.id.0),
    })
}

/// Gives the table of each old shape the name of the new one.
pub fn rename(editor: &mut Editor, moves: &[(Shape, Shape)]) -> Result<()> {
    // Any two may have swapped their names.
    let passing = |nth| format!("weir_renamed_table_{nth}");
    for (nth, (old, _)) in moves.iter().enumerate() {
        editor.rename("TABLE", (&old.schema, &old.table), (&old.schema, &passing(nth)))?;
    }
    for (nth, (old, new)) in moves.iter().enumerate() {
        if let Some(Object::Table(table)) = editor.named(&old.schema, &passing(nth))
            && old.schema != new.schema
        {
            for index in editor.catalog().clone().indexes_of(table.id) {
                free_index_name(editor, &new.schema, &index.name)?;
            }
        }
        editor.rename("TABLE", (&old.schema, &passing(nth)), (&new.schema, &new.table))?;
        mark_as(editor, &old.named(&new.schema, &new.table))?;
    }
    Ok(())
}

/// Records that the table with the name of `shape` matches that.
pub fn mark_as(editor: &mut Editor, shape: &Shape) -> Result<()> {
    let (table, name, shape) = (editor.table(shape)?, shape.name(), shape.encode());
    editor.mark(&table, table.followed.as_deref().map(|it| Followed { name, shape, ..it.clone() }));
    Ok(())
}

/// Makes a table that is yet to be copied, so that its readers wait for it. Its generated columns are plain until then.
pub fn announce(editor: &mut Editor, shape: &Shape, id: SubscriptionId) -> Result<()> {
    let mut shape = shape.clone();
    shape.columns.iter_mut().for_each(|it| (it.is_generated, it.generation) = (false, None));
    editor.attempt(|editor| rebuild(editor, &shape, &Dependents::default(), id))
}

/// Makes the table, or alters the one that is there, which must be empty.
pub fn rebuild(
    editor: &mut Editor,
    shape: &Shape,
    dependents: &Dependents,
    id: SubscriptionId,
) -> Result<()> {
    check_name(editor, shape, id)?;
    editor.empty_tables.extend(editor.table(shape).map(|table| table.id));
    ensure_types(editor, shape)?;
    let name = shape.name();
    match editor.table(shape).ok().and_then(|table| table.followed.clone()) {
        Some(mark) => {
            let (old, had) = (Shape::of(&mark)?, Dependents::of(&mark));
            for index in had.indexes.iter().map(|it| &it.name).chain([&identity_index(&old)]) {
                // A deferrable key may have been recorded while the key that it replaces was still here.
                if editor.index(shape, index).is_some_and(|it| !it.constraint) {
                    editor.run(&format!("DROP INDEX {}", qualified(&old.schema, index)))?;
                }
            }
            // A column that a generated one reads can be given its own type only if that is made again.
            let table = editor.table(shape)?;
            let is_mistyped = |&input: &i16| {
                shape.column(input).is_some_and(|it| it.has_type_of_release_0_2(&table))
            };
            let in_the_way =
                shape.columns.iter().position(|it| it.inputs().iter().any(is_mistyped));
            let mut attempt = |by_name_first, most, way| {
                let mut kept = kept_columns((&old, &had), (shape, dependents), by_name_first);
                kept.truncate(most);
                editor.attempt(|editor| match way {
                    Way::InPlace => reshape(editor, (&old, shape), &kept, dependents),
                    Way::Beside => reshape_beside(editor, (&old, shape), &kept, dependents),
                })
            };
            if in_the_way.is_none_or(|first| attempt(false, first, Way::InPlace).is_err()) {
                // If a view needs a column that is gone, one that has taken its name may serve.
                let all = shape.columns.len();
                attempt(false, all, Way::InPlace).or_else(|error| {
                    let by_name = attempt(true, all, Way::InPlace);
                    by_name.or_else(|_| attempt(false, all, Way::Beside)).map_err(|_| error)
                })?
            }
        }
        None => {
            shape
                .primary_key_name
                .iter()
                .try_for_each(|it| free_index_name(editor, &shape.schema, it))?;
            let columns = shape.columns.iter().map(|column| definition(column, dependents));
            let elements = columns.chain(primary_key(shape)).join(", ");
            editor
                .run(&format!("CREATE TABLE {name} ({elements})"))
                .map_err(|error| error.with_hint(LEAVE_OUT))?;
            editor.empty_tables.push(editor.table(shape)?.id);
            // The indexes of a followed table may go by anything that it is marked with.
            let (name, dependents) = (name.clone(), Dependents::default().encode());
            let mark = Followed { subscription: id, name, shape: shape.encode(), dependents };
            editor.mark(&*editor.table(shape)?, Some(mark));
        }
    }
    marks::stage(editor, shape, id)?;
    for index in &dependents.indexes {
        free_index_name(editor, &shape.schema, &index.name)?;
        // One that Weir cannot have changes no answer until the cutover, which names it.
        let _ = editor.run(&index.plain_definition(&index.name, shape));
    }
    let table = editor.table(shape)?;
    if let Some(columns) = identity_columns(shape, &table) {
        if columns.is_empty() {
            return Err(unfit("it has no columns"));
        }
        free_index_name(editor, &shape.schema, &identity_index(shape))?;
        editor.run(&format!("CREATE INDEX {} ON {name} ({columns})", identity_index(shape)))?;
    }
    let mark = Followed {
        subscription: id,
        name,
        shape: shape.proved().encode(),
        dependents: dependents.encode(),
    };
    editor.mark(&*editor.table(shape)?, Some(mark));
    enums::drop_replaced(editor);
    Ok(())
}

/// Rebuilds empty tables that cannot be rebuilt one by one, since a view joins columns whose types have changed together.
/// Fails with the place of one that is in the way.
pub fn rebuild_together(
    editor: &mut Editor,
    tables: &[(&Shape, &Dependents)],
    id: SubscriptionId,
) -> Result<(), usize> {
    let failed = tables.iter().position(|(shape, it)| retype(editor, shape, it).is_err());
    failed
        .or_else(|| tables.iter().position(|(shape, it)| rebuild(editor, shape, it, id).is_err()))
        .map_or(Ok(()), Err)
}

/// Gives the columns of an empty table their new types. Its views are bound again only when it is rebuilt.
fn retype(editor: &mut Editor, shape: &Shape, dependents: &Dependents) -> Result<()> {
    ensure_types(editor, shape)?;
    let mut table = Table::clone(&*editor.table(shape)?);
    let mark = table.followed.clone().ok_or_else(|| unfit("it is not followed"))?;
    let (old, mut recorded) = (Shape::of(&mark)?, Shape::of(&mark)?);
    for (was, column) in kept_columns((&old, &Dependents::of(&mark)), (shape, dependents), false) {
        if let Some(number) = table.column_named(&was.name).filter(|_| !column.has_type_of(was)) {
            table.columns[number].ty = typed(editor, shape, column)?.ty;
            let record = recorded.columns.iter_mut().find(|it| it.number == was.number);
            if let (Some(known), Some(wanted)) =
                (record.and_then(|it| it.enumeration.as_mut()), &column.enumeration)
            {
                known.oid = wanted.oid;
            }
        }
    }
    editor.empty_tables.push(table.id);
    editor.put(table);
    mark_as(editor, &recorded)
}

/// A column of Weir's with the type that `column` of `shape` is to have.
fn typed(editor: &Editor, shape: &Shape, column: &ColumnShape) -> Result<Column> {
    let (mut trial, shape) = (editor.clone(), shape.named(&shape.schema, "weir_trial"));
    trial.run(&format!("CREATE TABLE {} (value {})", shape.name(), column.local_type()))?;
    let table = trial.table(&shape)?;
    Ok(table.columns[table.column_named("value").expect("it was made so")].clone())
}

/// Whether the enum that Weir has in `column`, if any, is still the one that goes by its name.
fn has_current_enum(editor: &Editor, shape: &Shape, column: &ColumnShape) -> Result<bool> {
    let named = column.enumeration.as_ref().and_then(|it| editor.named(&it.schema, &it.name));
    let (Some(Object::Enum(current)), table) = (named, editor.table(shape)?) else {
        return Ok(true);
    };
    Ok(table
        .column_named(&column.name)
        .is_some_and(|it| table.columns[it].ty.enums().contains(&current.id)))
}

/// Makes the schema, the extensions and the enums that the table of `shape` needs.
pub fn ensure_types(editor: &mut Editor, shape: &Shape) -> Result<()> {
    editor.ensure_schema(&shape.schema)?;
    for (name, schema) in shape.columns.iter().flat_map(|it| &it.extension).unique() {
        editor.ensure_schema(schema)?;
        editor.run(&format!(
            "CREATE EXTENSION IF NOT EXISTS {} SCHEMA {}",
            quote_ident(name),
            quote_ident(schema)
        ))?;
    }
    enums::ensure(editor, shape)
}

/// Alters a table that [keeps its rows](Shape::keeps_rows_of).
pub fn evolve(editor: &mut Editor, old: &Shape, new: &Shape) -> Result<()> {
    ensure_types(editor, new)?;
    let kept =
        Vec::from_iter(old.columns.iter().filter_map(|it| Some((it, new.column(it.number)?))));
    keep_only(editor, (old, new), &kept)?;
    let name = new.name();
    let mut alter = |action: String| editor.run(&format!("ALTER TABLE {name} {action}"));
    for column in &new.columns {
        let (name, ty) = (quote_ident(&column.name), column.local_type());
        let Some(was) = old.column(column.number) else {
            // It takes NULL until the cutover, as it may have done in the changes that are yet to be applied.
            let missing = column.missing.first().map_or("NULL".to_owned(), |it| literal(it));
            alter(format!("ADD COLUMN {name} {ty} DEFAULT {missing}"))?;
            alter(format!("ALTER COLUMN {name} DROP DEFAULT"))?;
            continue;
        };
        if was.local_type() != ty {
            alter(format!("ALTER COLUMN {name} TYPE {ty}"))?;
        }
        if was.not_null && !column.not_null {
            alter(format!("ALTER COLUMN {name} DROP NOT NULL"))?;
        }
    }
    name_primary_key(editor, new)?;
    let table = editor.table(new)?;
    if identity_columns(new, &table).is_some() && editor.index(new, &identity_index(new)).is_none()
    {
        return Err(unfit("the index that finds its rows has gone with a column"));
    }
    table.followed.iter().try_for_each(|it| marks::stage(editor, new, it.subscription))?;
    mark_as(editor, new)
}

/// Drops the columns of `old` that are not `kept`, and gives the others their new names.
fn keep_only(editor: &mut Editor, (old, new): (&Shape, &Shape), kept: &[Kept]) -> Result<()> {
    let name = old.name();
    let mut alter = |action: String| editor.run(&format!("ALTER TABLE {name} {action}"));
    let gone = old.columns.iter().filter(|it| kept.iter().all(|(was, _)| was.number != it.number));
    for was in gone.sorted_by_key(|it| !it.is_generated) {
        // A view is disabled only if nothing could take the place of its column.
        let has_heir = |it: &ColumnShape| {
            it.name == was.name || new.is_same_table(old) && it.number == was.number
        };
        let behavior = if new.columns.iter().any(has_heir) { "RESTRICT" } else { "CASCADE" };
        alter(format!("DROP COLUMN {} {behavior}", quote_ident(&was.name)))?;
    }
    // Two columns may have swapped their names.
    let renamed = || kept.iter().filter(|(was, column)| was.name != column.name);
    for (was, _) in renamed() {
        alter(format!("RENAME COLUMN {} TO weir_renamed_{}", quote_ident(&was.name), was.number))?;
    }
    renamed().try_for_each(|(was, column)| {
        alter(format!("RENAME COLUMN weir_renamed_{} TO {}", was.number, quote_ident(&column.name)))
    })
}

fn name_primary_key(editor: &mut Editor, shape: &Shape) -> Result<()> {
    let present = editor.catalog().primary_key(&*editor.table(shape)?).name.clone();
    let Some(wanted) = shape.primary_key_name.as_ref().filter(|it| **it != present) else {
        return Ok(());
    };
    free_index_name(editor, &shape.schema, wanted)?;
    let (present, wanted) = (quote_ident(&present), quote_ident(wanted));
    editor.run(&format!("ALTER TABLE {} RENAME CONSTRAINT {present} TO {wanted}", shape.name()))
}

/// Alters an empty table in any way at all. The `kept` columns stay, so views of them do too.
fn reshape(
    editor: &mut Editor,
    (old, new): (&Shape, &Shape),
    kept: &[Kept],
    dependents: &Dependents,
) -> Result<()> {
    let successor =
        |number: &i16| kept.iter().find(|(was, _)| was.number == *number).map(|(_, it)| it.number);
    let keeps_key =
        old.primary_key.iter().map(successor).eq(new.primary_key.iter().copied().map(Some));
    let alter = format!("ALTER TABLE {}", new.name());
    if !keeps_key {
        if old.primary_key_name.is_some() {
            let key = quote_ident(&editor.catalog().primary_key(&*editor.table(old)?).name);
            editor.run(&format!("{alter} DROP CONSTRAINT {key}"))?;
        }
        new.primary_key_name.iter().try_for_each(|it| free_index_name(editor, &new.schema, it))?;
    }
    for (was, _) in kept.iter().filter(|(was, column)| was.is_generated && !column.is_generated) {
        editor.run(&format!("{alter} ALTER {} DROP EXPRESSION", quote_ident(&was.name)))?;
    }
    keep_only(editor, (old, new), kept)?;
    // They share a statement, since a view may compare two of the columns.
    let mut actions = Vec::new();
    for (was, column) in kept {
        let name = quote_ident(&column.name);
        if !column.has_type_of(was)
            || !has_current_enum(editor, new, column)?
            || column.has_type_of_release_0_2(&*editor.table(new)?)
                && kept.iter().all(|(_, it)| !it.inputs().contains(&column.number))
        {
            actions.push(format!("ALTER {name} TYPE {} USING NULL", column.local_type()));
        }
        if was.not_null != column.not_null {
            actions.push(format!(
                "ALTER {name} {} NOT NULL",
                if column.not_null { "SET" } else { "DROP" }
            ));
        }
    }
    let added =
        new.columns[kept.len()..].iter().map(|it| format!("COLUMN {}", definition(it, dependents)));
    let added = added.chain(primary_key(new).filter(|_| !keeps_key)).map(|it| format!("ADD {it}"));
    for actions in [actions, added.collect()].iter().filter(|it| !it.is_empty()) {
        editor.run(&format!("{alter} {}", actions.join(", "))).map_err(|error| {
            match error.hint {
                None => error.with_hint(LEAVE_OUT),
                Some(_) => error,
            }
        })?;
    }
    name_primary_key(editor, new)
}

/// The same, for a table with a column that views need, and whose heir is in another place. Both exist for a moment.
fn reshape_beside(
    editor: &mut Editor,
    (old, new): (&Shape, &Shape),
    kept: &[Kept],
    dependents: &Dependents,
) -> Result<()> {
    let (alter, mut rest) = (format!("ALTER TABLE {}", new.name()), old.clone());
    let is_kept = |it: &ColumnShape| kept.iter().any(|(was, _)| was.number == it.number);
    let gone = Vec::from_iter(rest.columns.extract_if(.., |it| !is_kept(it)));
    let passing = |was: &ColumnShape| format!("weir_replaced_{}", was.number);
    for was in &gone {
        editor.run(&format!(
            "{alter} RENAME COLUMN {} TO {}",
            quote_ident(&was.name),
            passing(was)
        ))?;
    }
    reshape(editor, (&rest, new), kept, dependents)?;
    let table = editor.table(new)?;
    let heirs = gone.iter().filter_map(|was| {
        let itself = new.column(was.number).filter(|_| new.is_same_table(old));
        let heir = table.column_named(&itself.unwrap_or(was).name)?;
        Some((table.column_named(&passing(was))?, heir))
    });
    editor.pass_columns(table.id, &Vec::from_iter(heirs))?;
    let mut generated_first = gone.iter().sorted_by_key(|it| !it.is_generated);
    generated_first
        .try_for_each(|was| editor.run(&format!("{alter} DROP COLUMN {} CASCADE", passing(was))))
}

/// The first columns of `new`, each with the one of `old` that it can be made from: itself, or else one that had its name.
fn kept_columns<'a>(
    (old, had): (&'a Shape, &Dependents),
    (new, dependents): (&'a Shape, &Dependents),
    by_name_first: bool,
) -> Vec<Kept<'a>> {
    let is_same_table = new.is_same_table(old) || old.is_of_release_0_2() && old.oid == new.oid;
    let (mut kept, mut rest) = (Vec::<Kept>::new(), &old.columns[..]);
    for column in &new.columns {
        let itself = rest.iter().position(|was| is_same_table && was.number == column.number);
        let is_gone = |was: &ColumnShape| !is_same_table || new.column(was.number).is_none();
        let namesake = rest.iter().position(|was| was.name == column.name && is_gone(was));
        let place = if by_name_first { namesake.or(itself) } else { itself.or(namesake) };
        let Some([was, after @ ..]) = place.map(|place| &rest[place..]) else { break };
        kept.push((was, column));
        rest = after;
    }
    // A generated column stays only with its expression, and with the columns that it reads.
    while let Some(first) = kept.iter().position(|(was, column)| {
        let is_same =
            is_same_table && was.generation.is_some() && was.generation == column.generation;
        let is_kept =
            |input: &i16| kept.iter().any(|(was, it)| it.number == *input && it.has_type_of(was));
        column.is_generated
            && !((is_same || definition(was, had) == definition(column, dependents))
                && column.inputs().iter().all(is_kept))
    }) {
        kept.truncate(first);
    }
    kept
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
            let key = |it: &Column| match it.ty.has_equality() {
                true => quote_ident(&it.name).to_string(),
                false => format!("md5({}::text)", quote_ident(&it.name)),
            };
            let usable = columns.filter(|it| it.generated.is_none());
            Some(usable.take(MAX_IDENTITY_COLUMNS).map(key).join(", "))
        }
    }
}
