//! Makes Weir's enums match the upstream's.
//!
//! An enum is known by its oid, and so is each label. When it or a label is renamed, Weir's is too, so views keep their meaning.

use itertools::Itertools;
use weir_plan::{NamespaceId, Object};
use weir_types::{Enum, Result};

use crate::catalog::{EnumShape, Shape, literal, qualified};
use crate::editor::Editor;
use crate::{altered, unfit};

/// Begins the name of an enum that has [stepped aside](step_aside).
const REPLACED: &str = "weir_replaced_";

/// Begins the name of one that is between two names.
const RENAMED: &str = "weir_renamed_";

/// An enum of Weir's, and the upstream's as some table has recorded it.
struct Counterpart {
    local: Enum,
    server: String,
    known: EnumShape,
}

impl Counterpart {
    fn stands_for(&self, server: &str, wanted: &EnumShape) -> bool {
        self.server == server && self.known.oid == wanted.oid
    }
}

fn counterparts(editor: &Editor) -> Vec<Counterpart> {
    let (catalog, mut found) = (editor.catalog(), Vec::new());
    for table in catalog.tables().filter(|it| it.columns.iter().any(|it| !it.ty.enums().is_empty()))
    {
        let Some(Ok(shape)) = table.followed.as_deref().map(Shape::of) else { continue };
        found.extend(shape.columns.into_iter().filter_map(|column| {
            let id = *table.columns[table.column_named(&column.name)?].ty.enums().first()?;
            let local =
                Enum::clone(catalog.enum_type(id).filter(|it| !it.name.starts_with(REPLACED))?);
            Some(Counterpart { local, server: shape.server.clone(), known: column.enumeration? })
        }));
    }
    found
}

/// The latest of `all` that stands for `wanted` of `server`, if it is called otherwise or has other labels.
fn outdated<'a>(
    editor: &Editor,
    all: &'a [Counterpart],
    server: &str,
    wanted: &EnumShape,
) -> Option<&'a Counterpart> {
    let own = all.iter().filter(|it| it.stands_for(server, wanted));
    own.max_by_key(|it| (it.known.labels.len(), it.local.id))
        .filter(|it| !has_names_of(editor, &it.local, wanted))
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

/// Renames the enums and the labels that `shapes` call otherwise. Every table that has such a label must be unreadable.
pub fn rename(editor: &mut Editor, shapes: &[Shape]) -> Result<()> {
    let all = shapes.iter().flat_map(|shape| shape.enums().map(|wanted| (&shape.server, wanted)));
    let recorded = counterparts(editor);
    let stale = all.unique_by(|(_, it)| (&it.schema, &it.name)).filter_map(|(server, wanted)| {
        Some((outdated(editor, &recorded, server, wanted)?, wanted))
    });
    // Any two may have swapped their names, so each first takes one that is free.
    let mut moving = Vec::new();
    for (Counterpart { local, known, .. }, wanted) in
        stale.unique_by(|(it, _)| it.local.id).collect_vec()
    {
        let kept =
            wanted.labels.iter().filter(|(oid, _)| known.labels.iter().any(|it| it.0 == *oid));
        if kept.clone().count() != local.labels.len() {
            step_aside(editor, local)?;
            continue;
        }
        let (schema, passing) = (schema_of(editor, local), format!("{RENAMED}{}", local.id.0));
        editor.rename("TYPE", (&schema, &local.name), (&schema, &passing))?;
        let renamed = labels_of(local).into_iter().zip(kept).filter(|(old, (_, new))| old != new);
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
        let recorded = counterparts(editor);
        if outdated(editor, &recorded, &shape.server, wanted).is_some() {
            return Err(altered());
        }
        let name = qualified(&wanted.schema, &wanted.name);
        let labels = Vec::from_iter(wanted.labels.iter().map(|(_, label)| label.as_str()));
        let is_anothers = |found: &Enum| {
            let mut records = recorded
                .iter()
                .filter(|it| it.local.id == found.id && it.server == shape.server)
                .peekable();
            records.peek().is_some() && !records.any(|it| it.stands_for(&shape.server, wanted))
        };
        match editor.named(&wanted.schema, &wanted.name) {
            // It stands for another of the upstream's, which may only have been renamed.
            Some(Object::Enum(found)) if is_anothers(&found) && !is_weirs(editor, &found) => {
                editor.run(&format!("ALTER TYPE {name} RENAME TO {RENAMED}{}", found.id.0))?
            }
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

/// Whether any table that is not followed has it.
fn is_weirs(editor: &Editor, local: &Enum) -> bool {
    let own_tables = editor.catalog().tables().filter(|table| table.followed.is_none());
    own_tables.flat_map(|it| it.visible_columns()).any(|(_, it)| it.ty.enums().contains(&local.id))
}

/// Frees the name of an enum, whose values are still in tables that are yet to be copied again.
fn step_aside(editor: &mut Editor, local: &Enum) -> Result<()> {
    let name = qualified(&schema_of(editor, local), &local.name);
    if is_weirs(editor, local) {
        return Err(unfit(format!("type {name} exists already, with other labels")));
    }
    editor.run(&format!("ALTER TYPE {name} RENAME TO {REPLACED}{}", local.id.0))
}

/// Drops the enums that have stepped aside. Each stays for as long as anything uses it.
pub fn drop_replaced(editor: &mut Editor) {
    for old in editor
        .catalog()
        .clone()
        .enums()
        .filter(|it| it.name.starts_with(REPLACED) || it.name.starts_with(RENAMED))
    {
        let _ = editor.run(&format!("DROP TYPE {}", qualified(&schema_of(editor, old), &old.name)));
    }
}
