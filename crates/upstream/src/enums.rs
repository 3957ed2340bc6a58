//! Makes Weir's enums match the upstream's.
//!
//! An enum is known by the oids of its labels. When it or a label is renamed, Weir's is too, so views keep their meaning.

use itertools::Itertools;
use weir_plan::{NamespaceId, Object};
use weir_types::{Enum, Result};

use crate::catalog::{EnumShape, Shape, literal, qualified};
use crate::editor::Editor;
use crate::{altered, unfit};

/// Begins the name of an enum that has [stepped aside](step_aside).
const REPLACED: &str = "weir_replaced_";

/// Weir's enum for `wanted` of `server`, with the latest shape that any table has recorded of it.
fn counterpart(editor: &Editor, server: &str, wanted: &EnumShape) -> Option<(Enum, EnumShape)> {
    let (catalog, mut found) = (editor.catalog(), Vec::new());
    for table in catalog.tables().filter(|it| it.columns.iter().any(|it| !it.ty.enums().is_empty()))
    {
        let shape = table.followed.as_deref().and_then(|mark| Shape::of(mark).ok());
        let columns = shape.filter(|it| it.server == server).into_iter().flat_map(|it| it.columns);
        found.extend(columns.filter_map(|column| {
            let known = column.enumeration?;
            wanted
                .labels
                .iter()
                .find(|(oid, _)| known.labels.first().is_some_and(|it| it.0 == *oid))?;
            let id = *table.columns[table.column_named(&column.name)?].ty.enums().first()?;
            let local = catalog.enum_type(id).filter(|it| !it.name.starts_with(REPLACED))?;
            Some((Enum::clone(local), known))
        }));
    }
    found.into_iter().max_by_key(|(_, known)| known.labels.len())
}

fn labels_of(local: &Enum) -> Vec<&str> {
    local.in_order().into_iter().map(|it| it.text.as_str()).collect()
}

/// Whether `local` lacks nothing but some labels.
fn can_grow_into(local: &Enum, wanted: &EnumShape) -> bool {
    let has = labels_of(local);
    wanted.labels.iter().map(|(_, it)| it.as_str()).filter(|it| has.contains(it)).eq(has.clone())
}

fn schema_of(editor: &Editor, local: &Enum) -> String {
    let schema = editor.catalog().namespaces().get(NamespaceId(local.schema));
    schema.map(|it| it.name.to_string()).unwrap_or_default()
}

fn has_names_of(editor: &Editor, local: &Enum, wanted: &EnumShape) -> bool {
    (&schema_of(editor, local), &local.name) == (&wanted.schema, &wanted.name)
        && can_grow_into(local, wanted)
}

/// Renames the enums and the labels that `shapes` call otherwise. Every table that uses one must be unreadable.
pub fn rename(editor: &mut Editor, shapes: &[&Shape]) -> Result<()> {
    let all = shapes.iter().flat_map(|shape| shape.enums().map(|wanted| (&shape.server, wanted)));
    let stale = all.unique_by(|(_, it)| (&it.schema, &it.name)).filter_map(|(server, wanted)| {
        let (local, known) = counterpart(editor, server, wanted)?;
        (!has_names_of(editor, &local, wanted)).then_some((local, known, wanted))
    });
    // Any two may have swapped their names, so each first takes one that is free.
    let mut moving = Vec::new();
    for (local, known, wanted) in stale.unique_by(|(local, ..)| local.id).collect_vec() {
        let kept =
            wanted.labels.iter().filter(|(oid, _)| known.labels.iter().any(|it| it.0 == *oid));
        if kept.clone().count() != local.labels.len() {
            step_aside(editor, &local)?;
            continue;
        }
        let (schema, passing) = (schema_of(editor, &local), format!("weir_renamed_{}", local.id.0));
        editor.rename("TYPE", (&schema, &local.name), (&schema, &passing))?;
        let renamed = labels_of(&local).into_iter().zip(kept).filter(|(old, (_, new))| old != new);
        let away =
            renamed.clone().map(|(old, (oid, _))| (old.to_owned(), format!("weir_renamed_{oid}")));
        let back = renamed.map(|(_, (oid, new))| (format!("weir_renamed_{oid}"), new.clone()));
        for (from, to) in away.chain(back) {
            let (name, from, to) = (qualified(&schema, &passing), literal(&from), literal(&to));
            editor.run(&format!("ALTER TYPE {name} RENAME VALUE {from} TO {to}"))?;
        }
        moving.push((schema, passing, wanted));
    }
    for (schema, passing, wanted) in moving {
        if let Some(Object::Enum(namesake)) = editor.named(&wanted.schema, &wanted.name) {
            step_aside(editor, &namesake)?;
        }
        editor.rename("TYPE", (&schema, &passing), (&wanted.schema, &wanted.name))?;
    }
    Ok(())
}

/// Makes the enums of `shape`, or adds the labels that they lack.
pub fn ensure(editor: &mut Editor, shape: &Shape) -> Result<()> {
    for wanted in shape.enums() {
        // Other tables may be readable, so only the applier may rename it.
        if counterpart(editor, &shape.server, wanted)
            .is_some_and(|(it, _)| !has_names_of(editor, &it, wanted))
        {
            return Err(altered());
        }
        let name = qualified(&wanted.schema, &wanted.name);
        let labels = Vec::from_iter(wanted.labels.iter().map(|(_, label)| label.as_str()));
        match editor.named(&wanted.schema, &wanted.name) {
            Some(Object::Enum(found)) if can_grow_into(&found, wanted) => {
                let has = labels_of(&found);
                for (place, label) in labels.iter().enumerate().filter(|(_, it)| !has.contains(it))
                {
                    let next = labels[place..].iter().find(|next| has.contains(next));
                    let before =
                        next.map(|next| format!("BEFORE {}", literal(next))).unwrap_or_default();
                    editor
                        .run(&format!("ALTER TYPE {name} ADD VALUE {} {before}", literal(label)))?;
                }
                continue;
            }
            Some(Object::Enum(found)) => step_aside(editor, &found)?,
            _ => editor.ensure_schema(&wanted.schema)?,
        }
        editor.run(&format!(
            "CREATE TYPE {name} AS ENUM ({})",
            labels.into_iter().map(literal).join(", ")
        ))?;
    }
    Ok(())
}

/// Frees the name of an enum, whose values are still in tables that are yet to be copied again.
fn step_aside(editor: &mut Editor, local: &Enum) -> Result<()> {
    let own_tables = editor.catalog().tables().filter(|table| table.followed.is_none());
    let is_weirs = own_tables
        .flat_map(|it| it.visible_columns())
        .any(|(_, it)| it.ty.enums().contains(&local.id));
    let name = qualified(&schema_of(editor, local), &local.name);
    if is_weirs {
        return Err(unfit(format!("type {name} exists already, with other labels")));
    }
    editor.run(&format!("ALTER TYPE {name} RENAME TO {REPLACED}{}", local.id.0))
}

/// Drops the enums that have stepped aside. Each stays for as long as anything uses it.
pub fn drop_replaced(editor: &mut Editor) {
    for old in editor.catalog().clone().enums().filter(|it| it.name.starts_with(REPLACED)) {
        let _ = editor.run(&format!("DROP TYPE {}", qualified(&schema_of(editor, old), &old.name)));
    }
}
