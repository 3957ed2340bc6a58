//! `COMMENT ON`. A comment lives in what it describes, and so is renamed and dropped with it.

use pg_query::protobuf::{CommentStmt, ObjectType};
use weir_plan::{Namespace, Object, View};
use weir_types::{Error, Result};

use super::editor::{Editor, column_of, kind_of, wrong_kind};
use crate::ast::{self, bail, cast};
use crate::viewpoint::qualified_name;

impl Editor {
    pub(super) fn comment(&mut self, statement: &CommentStmt) -> Result<()> {
        let comment = Some(statement.comment.clone()).filter(|text| !text.is_empty());
        let name = || Ok(&cast!(ast::required(&statement.object)?, String).sval);
        let kind = match statement.objtype() {
            kind @ (ObjectType::ObjectSchema | ObjectType::ObjectDatabase) => {
                let namespace = self.own_namespace(kind, name()?)?;
                self.put_namespace(Namespace { comment, ..namespace });
                return Ok(());
            }
            ObjectType::ObjectExtension => {
                return self.comment_on_extension(name()?, &statement.comment);
            }
            ObjectType::ObjectTable | ObjectType::ObjectColumn => "table",
            ObjectType::ObjectView => "view",
            ObjectType::ObjectMatview => "materialized view",
            _ => return Err(Error::unsupported("COMMENT on other than a table, column or view")),
        };
        let mut names = ast::names(&cast!(ast::required(&statement.object)?, List).items)?;
        let column =
            if statement.objtype() == ObjectType::ObjectColumn { names.pop() } else { None };
        if names.is_empty() {
            bail!(SYNTAX_ERROR, "column name must be qualified");
        }
        let relation = qualified_name(&names)?;
        match (self.subject(Some(&relation))?, column) {
            (Object::View(_), Some(_)) => {
                return Err(Error::unsupported("COMMENT on a view's column"));
            }
            (Object::Table(table), Some(name)) => {
                let column = column_of(&table, name)?;
                self.edit_table(table.id, |table| table.columns[column].comment = comment);
            }
            (object, _) if kind_of(&object) != kind => return Err(wrong_kind(object.name(), kind)),
            (Object::Table(table), _) => self.edit_table(table.id, |table| table.comment = comment),
            (Object::View(view), _) => self.put(View { comment, ..View::clone(&view) }),
            (Object::Index(_) | Object::Sequence(_) | Object::Enum(_), _) => {
                unreachable!("it is of another kind")
            }
        }
        Ok(())
    }
}
