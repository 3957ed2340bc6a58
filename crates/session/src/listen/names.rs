//! Lets a watch outlive the renaming of what its query names.

use std::sync::Arc;

use weir_plan::{Belonging, Catalog, Edit, Namespace, Object, Privilege, RoleId, Table};
use weir_types::{Result, TableId, fuel};

/// About what it costs to go through one object.
const OBJECT_FUEL: u64 = 1024;

/// `catalog`, in which whatever has been renamed has its former name again, if `text` may use that and it is free.
/// The text was last bound to the catalog `earlier`, by the names in `known`.
pub fn with_former_names(
    catalog: &Catalog,
    (known, earlier): (&Catalog, &Catalog),
    (text, role): (&str, RoleId),
) -> Result<Catalog> {
    fuel::foresee(known.object_count() as u64 * (OBJECT_FUEL + text.len() as u64))?;
    let text = text.to_ascii_lowercase();
    let is_used = |name: &str| text.contains(&name.to_ascii_lowercase().replace('"', "\"\""));
    let (mut edits, namespaces) = (Vec::new(), catalog.namespaces());
    for schema in namespaces.all().filter(|it| it.database.is_some()) {
        let former = known.namespaces().get(schema.id).map(|it| it.name.clone());
        if let Some(name) = former.filter(|name| namespaces.named(schema.database, name).is_none())
        {
            edits
                .push(Edit::PutNamespace(Arc::new(Namespace { name, ..Namespace::clone(schema) })));
        }
    }
    // Moving a relation to another schema can be a way to close it.
    let may_use = |Belonging { schema, .. }| {
        let both = catalog.roles().get(role).zip(namespaces.get(schema));
        both.is_some_and(|(role, schema)| catalog.allows_in(role, schema, Privilege::Usage))
    };
    for old in known.objects().filter(|old| is_used(old.name())) {
        let Some(mut new) = successor(old, earlier, catalog).cloned() else { continue };
        let Some((Belonging { schema, .. }, belongs)) = old.belongs().zip(new.belongs()) else {
            continue;
        };
        if catalog.named(schema, old.name()).is_none() && may_use(belongs) {
            new = new.renamed(old.name().to_owned()).reassigned(Belonging { schema, ..belongs });
        }
        if let (Object::Table(old), Object::Table(new)) = (old, &mut new) {
            let current = new.clone();
            for (number, column) in old.visible_columns().filter(|(_, it)| is_used(&it.name)) {
                if current.column_named(&column.name).is_none()
                    && let Some(number) = same_column((old.id, number), earlier, &current)
                {
                    Arc::make_mut(new).columns[number].name.clone_from(&column.name);
                }
            }
        }
        edits.push(Edit::Put(new));
    }
    let mut named = catalog.clone();
    named.apply(&edits);
    Ok(named)
}

/// The number that a column of `earlier` has in the successor of its table. If that has another id it may be another
/// table altogether, so only a name can tell.
fn same_column((table, number): (TableId, usize), earlier: &Catalog, new: &Table) -> Option<usize> {
    if table == new.id {
        return new.columns.get(number).filter(|it| !it.dropped).map(|_| number);
    }
    let column = earlier.table(table)?.columns.get(number).filter(|it| !it.dropped)?;
    new.column_named(&column.name)
}

/// What has become of an object of `earlier`. A table that is rewritten gets a new id, and is found by its name or its key's.
fn successor<'a>(old: &Object, earlier: &Catalog, catalog: &'a Catalog) -> Option<&'a Object> {
    catalog.object(old.id()).or_else(|| {
        let Object::Table(table) = earlier.object(old.id())? else { return None };
        catalog.named(table.belongs.schema, &table.name).or_else(|| {
            let key =
                catalog.index_named(table.belongs.schema, &earlier.index(table.primary)?.name)?;
            catalog.object(weir_plan::ObjectId::Table(key.table))
        })
    })
}
