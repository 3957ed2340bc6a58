//! `CREATE`, `ALTER`, `DROP` and `COMMENT ON TYPE`, for enums.
//!
//! No row holds a label, so none changes. What does hold labels is bound again: the views, defaults and
//! checks that cast an enum to or from text.

use std::collections::BTreeSet;
use std::sync::Arc;

use pg_query::protobuf::{AlterEnumStmt, CreateEnumStmt, DropBehavior, DropStmt, ObjectType};
use pg_query::{Node, NodeEnum};
use weir_plan::{Definition, Index, NamespaceId, Object, ObjectId, Table, View};
use weir_types::{Enum, EnumId, Error, Notice, Result, SqlState, fuel};

use super::editor::{Editor, describe};
use crate::ast::{self, bail, cast};
use crate::bind::{self, Text};
use crate::viewpoint::qualified_name;

/// The command tag of `node`, if it is about a type.
pub(super) fn tag(node: &NodeEnum) -> Option<&'static str> {
    let (kind, tag) = match node {
        NodeEnum::CreateEnumStmt(_) => return Some("CREATE TYPE"),
        NodeEnum::AlterEnumStmt(_) => return Some("ALTER TYPE"),
        NodeEnum::RenameStmt(rename) => (rename.rename_type(), "ALTER TYPE"),
        NodeEnum::AlterOwnerStmt(alter) => (alter.object_type(), "ALTER TYPE"),
        NodeEnum::AlterObjectSchemaStmt(alter) => (alter.object_type(), "ALTER TYPE"),
        NodeEnum::DropStmt(drop) => (drop.remove_type(), "DROP TYPE"),
        NodeEnum::CommentStmt(comment) => (comment.objtype(), "COMMENT"),
        _ => return None,
    };
    (kind == ObjectType::ObjectType).then_some(tag)
}

fn mentions(definition: &Definition, id: EnumId) -> bool {
    definition.enums().any(|used| used == id)
}

impl Editor {
    /// Runs a statement that has a [`tag`].
    pub(super) fn change_type(&mut self, node: &NodeEnum) -> Result<()> {
        let subject = |object: &Option<Box<Node>>| {
            self.enum_named(&cast!(ast::required(object)?, List).items)
        };
        match node {
            NodeEnum::CreateEnumStmt(create) => self.create_enum(create),
            NodeEnum::AlterEnumStmt(alter) => self.alter_labels(alter),
            NodeEnum::AlterOwnerStmt(alter) => {
                self.give(Object::Enum(subject(&alter.object)?.into()), alter.newowner.as_ref())
            }
            NodeEnum::AlterObjectSchemaStmt(alter) => {
                self.move_to(Object::Enum(subject(&alter.object)?.into()), &alter.newschema)
            }
            NodeEnum::DropStmt(drop) => self.drop_enums(drop),
            NodeEnum::RenameStmt(rename) => {
                let old = subject(&rename.object)?;
                self.check_type_name(NamespaceId(old.schema), &rename.newname)?;
                self.replace_enum(Enum { name: rename.newname.clone(), ..old })
            }
            NodeEnum::CommentStmt(statement) => {
                let comment = Some(statement.comment.clone()).filter(|text| !text.is_empty());
                let name = cast!(ast::required(&statement.object)?, TypeName);
                self.enum_named(&name.names).map(|old| self.put(Enum { comment, ..old }))
            }
            _ => Err(ast::malformed()),
        }
    }

    fn enum_named(&self, name: &[Node]) -> Result<Enum> {
        let name = ast::names(name)?;
        match self.viewpoint().enum_named(&name) {
            Some(found) => {
                self.check_owner(&Object::Enum(found.clone())).map(|()| Enum::clone(found))
            }
            None => bail!(UNDEFINED_OBJECT, "type \"{}\" does not exist", name.join(".")),
        }
    }

    fn check_type_name(&self, schema: NamespaceId, name: &str) -> Result<()> {
        if self.is_taken(schema, name) {
            bail!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
        }
        Ok(())
    }

    fn create_enum(&mut self, create: &CreateEnumStmt) -> Result<()> {
        let name = qualified_name(&ast::names(&create.type_name)?)?;
        let (belongs, name) = self.new_name(Some(&name))?;
        self.check_type_name(belongs.schema, name)?;
        let (id, schema, owner) = (EnumId(self.fresh_id()), belongs.schema.0, belongs.owner.0);
        let mut new =
            Enum { id, name: name.to_owned(), schema, owner, labels: Vec::new(), comment: None };
        for label in ast::names(&create.vals)? {
            fuel::check_stop()?;
            new.add(label, None, true)?;
        }
        self.put(new);
        Ok(())
    }

    fn alter_labels(&mut self, alter: &AlterEnumStmt) -> Result<()> {
        let mut new = self.enum_named(&alter.type_name)?;
        // The tree has an empty string for a clause that is absent. Only a plain `ADD VALUE` or an `AFTER` sets the flag.
        let is_unplaced = alter.new_val_neighbor.is_empty() && alter.new_val_is_after;
        if !alter.old_val.is_empty() {
            new.rename(&alter.old_val, &alter.new_val)?;
            return self.replace_enum(new);
        }
        let has_empty =
            new.in_order().iter().rev().skip(is_unplaced.into()).any(|it| it.text.is_empty());
        ast::refuse(
            has_empty && alter.new_val_neighbor.is_empty(),
            "this change of an enum with an empty label",
        )?;
        let neighbour = (!is_unplaced).then_some(&*alter.new_val_neighbor);
        match new.add(&alter.new_val, neighbour, alter.new_val_is_after) {
            Err(error) if error.code == SqlState::DUPLICATE_OBJECT => {
                self.skip(alter.skip_if_new_val_exists, error)
            }
            added => added.and_then(|()| self.replace_enum(new)),
        }
    }

    /// The tables, indexes and views that use an enum themselves.
    fn users_of(&self, id: EnumId) -> Vec<Object> {
        let is_stored =
            |object: &Object| matches!(object, Object::Table(it) if it.derivation.is_some());
        self.catalog
            .objects()
            .filter(|it| !is_stored(it) && it.enums().contains(&id))
            .cloned()
            .collect()
    }

    /// Those of `users` that are views, and the views above those. Each comes after all that it uses.
    fn views_among(&self, users: &[Object]) -> Result<Vec<Arc<View>>> {
        let mut views = Vec::new();
        for user in users {
            let Object::View(view) = user else { continue };
            views.push(view.clone());
            views.extend(super::dependents::views_above(&self.catalog, user.id())?);
        }
        // Wherever a view is listed, all above it follow. So its last place is a right one.
        let mut seen = BTreeSet::new();
        views.reverse();
        views.retain(|view| seen.insert(view.id));
        views.reverse();
        Ok(views)
    }

    fn replace_enum(&mut self, new: Enum) -> Result<()> {
        let (id, users) = (new.id, self.users_of(new.id));
        self.change_beneath(&self.views_among(&users)?, true, |editor| {
            editor.put(new);
            users.iter().try_for_each(|user| match user {
                Object::Table(table) => editor.relabel_table(table, id),
                Object::Index(index) => editor.check_relabelled(index),
                _ => Ok(()),
            })
        })
    }

    fn relabel_table(&mut self, old: &Table, id: EnumId) -> Result<()> {
        let (mut table, enums) = (old.clone(), Vec::from_iter(self.catalog.enum_type(id).cloned()));
        for column in &mut table.columns {
            column.ty = column.ty.refreshed(&enums);
            if let Some(kept) = column.default_definition.as_ref().filter(|it| mentions(it, id)) {
                column.set_default(Some(bind::default(Text::Kept(kept), column, &self.catalog)?));
            }
            if let Some(kept) = column.generated.as_ref().filter(|it| mentions(&it.definition, id))
                && let text = Text::Kept(&kept.definition)
                && bind::computed::generated(text, (old, column), &self.catalog)?.expr != kept.expr
            {
                let what = format!("a generated column or an index of table {}", old.name);
                bail!(DEPENDENT_OBJECTS_STILL_EXIST, "{what} depends on the labels of the enum");
            }
        }
        for check in table.checks.iter_mut().filter(|check| mentions(&check.definition, id)) {
            (check.expr, check.definition) =
                bind::check(Text::Kept(&check.definition), old, &self.catalog)?;
        }
        self.put(table);
        fuel::check_stop()
    }

    /// PostgreSQL allows no index to depend on the text of a label.
    fn check_relabelled(&self, index: &Index) -> Result<()> {
        let Some(old) = &index.partial else { return Ok(()) };
        let (new, _) =
            bind::predicate(Text::Kept(&old.definition), &self.table(index.table), &self.catalog)?;
        if new != old.predicate {
            bail!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "index {} depends on the labels of the enum",
                index.name
            );
        }
        Ok(())
    }

    fn drop_enums(&mut self, drop: &DropStmt) -> Result<()> {
        let mut doomed = Vec::new();
        for name in &drop.objects {
            match self.enum_named(&cast!(name, TypeName).names) {
                Ok(found) => doomed.push(found),
                Err(missing) => self.skip(drop.missing_ok, missing)?,
            }
        }
        doomed.iter().try_for_each(|doomed| self.drop_enum(doomed, drop.behavior()))
    }

    /// Drops an enum and, under `CASCADE`, the columns, constraints, indexes and views that use it.
    pub(super) fn drop_enum(&mut self, doomed: &Enum, behavior: DropBehavior) -> Result<()> {
        let (id, name, users) = (doomed.id, &doomed.name, self.users_of(doomed.id));
        if behavior != DropBehavior::DropCascade && !users.is_empty() {
            let lines =
                users.iter().map(|user| format!("{} depends on type {name}", describe(user)));
            let message = format!("cannot drop type {name} because other objects depend on it");
            return Err(Error::new(SqlState::DEPENDENT_OBJECTS_STILL_EXIST, message)
                .with_detail(Vec::from_iter(lines).join("\n"))
                .with_hint("Use DROP ... CASCADE to drop the dependent objects too."));
        }
        let views =
            self.views_among(&users)?.into_iter().map(|view| super::drop::Dependent::View(view.id));
        self.cascade(&format!("type {name}"), views.collect(), behavior)?;
        // Indexes come first, since a column takes its own along.
        for user in users.iter().rev() {
            fuel::check_stop()?;
            match user {
                Object::Index(index) => self.disown(index),
                Object::Table(table) => self.drop_uses(table, id)?,
                _ => {}
            }
        }
        self.remove(ObjectId::Enum(id));
        Ok(())
    }

    fn drop_uses(&mut self, table: &Table, id: EnumId) -> Result<()> {
        self.edit_table(table.id, |table| {
            table.checks.retain(|check| !mentions(&check.definition, id));
            for column in &mut table.columns {
                if column.default_definition.as_ref().is_some_and(|it| mentions(it, id)) {
                    column.set_default(None);
                }
            }
        });
        for (number, column) in table.columns.iter().enumerate() {
            let is_user = column.ty.enums().contains(&id)
                || column.generated.as_ref().is_some_and(|it| mentions(&it.definition, id));
            // A generated column may have gone with an earlier one.
            if !is_user || self.table(table.id).columns[number].is_vacant() {
                continue;
            }
            let notice = format!("drop cascades to column {} of table {}", column.name, table.name);
            self.notices.extend((!column.hidden).then(|| Notice::new(notice)));
            self.drop_column(table.id, number, DropBehavior::DropCascade)?;
        }
        Ok(())
    }
}
