//! `CREATE`, `ALTER`, `DROP` and `COMMENT ON TYPE`, for enums.
//!
//! No row holds a label, so none changes. What does hold labels is bound again: the views, defaults and
//! checks that cast an enum to or from text.

use pg_query::protobuf::{AlterEnumStmt, CreateEnumStmt, DropStmt, ObjectType};
use pg_query::{Node, NodeEnum};
use weir_plan::{NamespaceId, Object};
use weir_types::{Enum, EnumId, Result, SqlState, fuel};

use super::editor::Editor;
use crate::ast::{self, bail, cast};

use crate::viewpoint::qualified_name;

/// The command tag of `node`, if it is about a type.
pub(super) fn tag(node: &NodeEnum) -> Option<&'static str> {
    let (kind, tag) = match node {
        NodeEnum::CreateEnumStmt(_) => return Some("CREATE TYPE"),
        NodeEnum::AlterEnumStmt(_) => return Some("ALTER TYPE"),
        _ => super::subject_and_tag(node, "ALTER TYPE", "DROP TYPE")?,
    };
    (kind == ObjectType::ObjectType).then_some(tag)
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
            NodeEnum::DropStmt(drop) => {
                self.drop_types(drop, |editor, name| match editor.domain_named(name) {
                    Ok(domain) => Ok(Object::Domain(domain.into())),
                    Err(_) => Ok(Object::Enum(editor.enum_named(name)?.into())),
                })
            }
            NodeEnum::RenameStmt(rename) => {
                let old = subject(&rename.object)?;
                self.check_type_name(NamespaceId(old.schema), &rename.newname)?;
                self.replace_used(Object::Enum(Enum { name: rename.newname.clone(), ..old }.into()))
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

    pub(super) fn check_type_name(&self, schema: NamespaceId, name: &str) -> Result<()> {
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
            return self.replace_used(Object::Enum(new.into()));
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
            added => added.and_then(|()| self.replace_used(Object::Enum(new.into()))),
        }
    }

    /// Drops the types that `find` gives for the names in `drop`.
    pub(super) fn drop_types(
        &mut self,
        drop: &DropStmt,
        find: fn(&Editor, &[Node]) -> Result<Object>,
    ) -> Result<()> {
        let mut doomed = Vec::new();
        for name in &drop.objects {
            match find(self, &cast!(name, TypeName).names) {
                Ok(found) => doomed.push(found),
                Err(missing) => self.skip(drop.missing_ok, missing)?,
            }
        }
        doomed.iter().try_for_each(|doomed| self.drop_used(doomed, drop.behavior()))
    }
}
