//! `COMMENT ON`. A comment lives in what it describes, and so is renamed and dropped with it.

use std::sync::Arc;

use pg_query::protobuf::CommentStmt;
use weir_plan::{Edit, Namespace, Object, Table};
use weir_types::{Error, Result};

use super::drop::kind_named;
use super::editor::{Editor, column_of, kind_of, wrong_kind};
use crate::ast::{self, bail, cast};
use crate::viewpoint::{Named, qualified_name};

impl Editor {
    pub(super) fn comment(&mut self, statement: &CommentStmt) -> Result<()> {
        use pg_query::protobuf::ObjectType::*;
        let comment = Some(statement.comment.clone()).filter(|text| !text.is_empty());
        let (kind, object) = (statement.objtype(), ast::required(&statement.object)?);
        match kind {
            ObjectSchema | ObjectDatabase => {
                let namespace = self.own_namespace(kind, &cast!(object, String).sval)?;
                self.put_namespace(Namespace { comment, ..namespace });
                Ok(())
            }
            ObjectExtension => {
                self.comment_on_extension(&cast!(object, String).sval, &statement.comment)
            }
            ObjectColumn | ObjectTabconstraint => {
                let names = ast::names(&cast!(object, List).items)?;
                let Some((part, relation @ [_, ..])) = names.split_last() else {
                    bail!(SYNTAX_ERROR, "column name must be qualified")
                };
                match self.subject(Some(&qualified_name(relation)?))? {
                    relation if kind == ObjectColumn => {
                        self.comment_on_column(relation, part, comment)
                    }
                    Object::Table(table) => self.comment_on_constraint(&table, part, comment),
                    other => Err(wrong_kind(other.name(), "table")),
                }
            }
            ObjectTable | ObjectView | ObjectMatview | ObjectIndex | ObjectSequence => self
                .comment_on_relation(
                    kind_named(kind)?,
                    &ast::names(&cast!(object, List).items)?,
                    comment,
                ),
            _ => Err(Error::unsupported("COMMENT on this kind of object")),
        }
    }

    fn comment_on_relation(
        &mut self,
        kind: &str,
        name: &[&str],
        comment: Option<String>,
    ) -> Result<()> {
        let name = qualified_name(name)?;
        let (mut object, reader) = match self.viewpoint().find(&name)? {
            Some(Named::Reader(view, reader)) if kind == "index" => {
                (Object::View(Arc::new(view.clone())), Some(reader.id))
            }
            _ => (self.relation(Some(&name))?, None),
        };
        if reader.is_none() && kind_of(&object) != kind {
            return Err(wrong_kind(object.name(), kind));
        }
        self.check_owner(&object)?;
        *match &mut object {
            Object::Table(table) => &mut Arc::make_mut(table).comment,
            Object::Index(index) => &mut Arc::make_mut(index).clauses.comment,
            Object::Sequence(sequence) => &mut Arc::make_mut(sequence).comment,
            Object::View(view) => {
                let view = Arc::make_mut(view);
                let reader = view.readers.iter_mut().find(|it| Some(it.id) == reader);
                reader.map_or(&mut view.comment, |reader| &mut reader.clauses.comment)
            }
            _ => unreachable!("it is a relation"),
        } = comment;
        self.put(Edit::Put(object));
        Ok(())
    }

    fn comment_on_column(
        &mut self,
        relation: Object,
        name: &str,
        comment: Option<String>,
    ) -> Result<()> {
        match relation {
            Object::Table(table) => {
                let column = column_of(&table, name)?;
                self.edit_table(table.id, |table| table.columns[column].comment = comment);
            }
            Object::View(view) if view.query.columns.iter().any(|column| column.name == name) => {
                let mut view = Arc::unwrap_or_clone(view);
                view.column_comments.remove(name);
                view.column_comments.extend(comment.map(|text| (name.to_owned(), text)));
                self.put(view);
            }
            Object::View(view) => bail!(
                UNDEFINED_COLUMN,
                "column \"{name}\" of relation \"{}\" does not exist",
                view.name
            ),
            other => return Err(wrong_kind(other.name(), "table")),
        }
        Ok(())
    }

    fn comment_on_constraint(
        &mut self,
        table: &Table,
        name: &str,
        comment: Option<String>,
    ) -> Result<()> {
        if let Some(index) = self.key_constraint(table, name) {
            let mut index = Arc::unwrap_or_clone(index);
            index.clauses.constraint_comment = comment;
            self.put(index);
        } else if self.has_constraint(table, name) {
            self.edit_table(table.id, |table| {
                let checks = table.checks.iter_mut().map(|it| (&it.name, &mut it.comment));
                let all = checks
                    .chain(table.foreign_keys.iter_mut().map(|it| (&it.name, &mut it.comment)));
                all.filter(|(own, _)| *own == name).for_each(|(_, own)| own.clone_from(&comment));
            });
        } else {
            bail!(
                UNDEFINED_OBJECT,
                "constraint \"{name}\" for table \"{}\" does not exist",
                table.name
            );
        }
        Ok(())
    }
}
