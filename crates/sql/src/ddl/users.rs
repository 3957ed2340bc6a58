//! Replacing or dropping an enum, a domain or a routine, whose labels, checks or body its *users* have had written into them.

use std::collections::BTreeSet;
use std::sync::Arc;

use pg_query::protobuf::DropBehavior;
use weir_plan::{Edit, Index, Object, ObjectId, Table, View};
use weir_types::{Notice, Result, fuel};

use super::constraint::check_draws_nothing;
use super::editor::{Editor, describe};
use super::temporary::invalid;
use crate::ast::bail;
use crate::bind::{self, Text};

impl Editor {
    /// The tables, indexes and views that use `id` themselves.
    fn users_of(&self, id: ObjectId) -> Vec<Object> {
        let holds_a_copy = |object: &Object| match object {
            Object::Table(table) => table.derivation.is_none(),
            _ => object.id().is_relation(),
        };
        self.catalog
            .objects()
            .filter(|it| holds_a_copy(it) && it.mentions().contains(&id))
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

    pub(super) fn replace_used(&mut self, new: Object) -> Result<()> {
        let (id, what) = (new.id(), describe(&new));
        // A view reads by its owner's rights, which a new body must not borrow.
        if let Object::Routine(_) = new {
            for user in self.users_of(id) {
                match (self.check_owner(&user), &user) {
                    (Err(error), Object::View(view)) => self.fail_or_invalidate(view, error)?,
                    (Err(error), _) if !self.is_others_temporary(user.id()) => return Err(error),
                    _ => {}
                }
            }
        }
        let users = self.users_of(id);
        self.change_beneath(&self.views_among(&users)?, true, |editor| {
            editor.put(Edit::Put(new));
            users.iter().try_for_each(|user| match user {
                Object::Table(table) if editor.is_others_temporary(user.id()) => {
                    editor.rebind_others_table(table, id, &what)
                }
                Object::Table(table) => editor.rebind_table(table, id, &what),
                Object::Index(index) if editor.is_others_temporary(user.id()) => {
                    editor.rebind_others_index(index, &what)
                }
                Object::Index(index) => editor.check_predicate(index, &what),
                _ => Ok(()),
            })
        })
    }

    fn rebind_table(&mut self, old: &Table, id: ObjectId, what: &str) -> Result<()> {
        let (mut table, enums) = (old.clone(), Vec::from_iter(self.catalog.enums().cloned()));
        for column in &mut table.columns {
            column.ty = column.ty.refreshed(&enums);
            if let Some(kept) = column.default_definition.as_ref().filter(|it| it.mentions(id)) {
                column.set_default(Some(bind::default(Text::Kept(kept), column, &self.catalog)?));
            }
            if let Some(kept) = column.generated.as_ref().filter(|it| it.definition.mentions(id))
                && let text = Text::Kept(&kept.definition)
                && let new = bind::computed::generated(text, (old, column), &self.catalog)?
                && new.expr.with_math_of(&kept.expr) != kept.expr
            {
                let user = format!("a generated column or an index of table {}", old.name);
                bail!(DEPENDENT_OBJECTS_STILL_EXIST, "{user} depends on {what} as it is");
            }
        }
        for check in table.checks.iter_mut().filter(|check| check.definition.mentions(id)) {
            let (new, definition) = bind::check(Text::Kept(&check.definition), old, &self.catalog)?;
            (check.expr, check.definition) = (new.with_math_of(&check.expr), definition);
            check_draws_nothing(&check.expr)?;
        }
        self.put(table);
        fuel::check_stop()
    }

    /// The same for a temporary table of another session. Its old rows are not checked, and if it cannot follow it takes no more.
    fn rebind_others_table(&mut self, old: &Table, id: ObjectId, what: &str) -> Result<()> {
        let has_followed = self.rebind_table(old, id, what).is_ok();
        let enums = Vec::from_iter(self.catalog.enums().cloned());
        self.edit_table(old.id, |table| {
            for column in table.columns.iter_mut().filter(|_| !has_followed) {
                column.ty = column.ty.refreshed(&enums);
                if column.default_definition.as_ref().is_some_and(|it| it.mentions(id)) {
                    column.default = Some(invalid(&old.name));
                }
                for generated in column.generated.iter_mut().filter(|it| it.definition.mentions(id))
                {
                    generated.expr = invalid(&old.name);
                }
            }
            for (check, before) in table.checks.iter_mut().zip(&old.checks) {
                if !has_followed && check.definition.mentions(id) {
                    check.expr = invalid(&old.name);
                }
                check.not_valid |= check.expr != before.expr;
            }
        });
        fuel::check_stop()
    }

    /// Likewise for an index of such a table.
    fn rebind_others_index(&mut self, old: &Index, what: &str) -> Result<()> {
        if self.check_predicate(old, what).is_err() {
            let mut index = old.clone();
            index.partial.iter_mut().for_each(|it| it.predicate = invalid(&old.name));
            self.put(index);
        }
        fuel::check_stop()
    }

    /// The rows that an index is about must stay the same.
    fn check_predicate(&self, index: &Index, what: &str) -> Result<()> {
        let Some(old) = &index.partial else { return Ok(()) };
        let (new, _) =
            bind::predicate(Text::Kept(&old.definition), &self.table(index.table), &self.catalog)?;
        if new.with_math_of(&old.predicate) != old.predicate {
            bail!(DEPENDENT_OBJECTS_STILL_EXIST, "index {} depends on {what} as it is", index.name);
        }
        Ok(())
    }

    /// Drops `doomed` and, under `CASCADE`, the columns, constraints, indexes and views that use it.
    pub(super) fn drop_used(&mut self, doomed: &Object, behavior: DropBehavior) -> Result<()> {
        let (id, what, users) = (doomed.id(), describe(doomed), self.users_of(doomed.id()));
        if behavior != DropBehavior::DropCascade {
            self.announce_cascade(&what, &Vec::from_iter(users.iter().map(describe)), behavior)?;
        }
        let views =
            self.views_among(&users)?.into_iter().map(|view| super::drop::Dependent::View(view.id));
        self.cascade(&what, views.collect(), behavior)?;
        // Indexes come first, since a column takes its own along.
        for user in users.iter().rev() {
            fuel::check_stop()?;
            match user {
                Object::Index(index) => self.disown(index),
                Object::Table(table) => self.drop_uses(table, id)?,
                _ => {}
            }
        }
        self.remove(id);
        Ok(())
    }

    fn drop_uses(&mut self, table: &Table, id: ObjectId) -> Result<()> {
        self.edit_table(table.id, |table| {
            table.checks.retain(|check| !check.definition.mentions(id));
            for column in &mut table.columns {
                if column.default_definition.as_ref().is_some_and(|it| it.mentions(id)) {
                    column.set_default(None);
                }
            }
        });
        for (number, column) in table.columns.iter().enumerate() {
            let is_user = column.ty.enums().into_iter().any(|it| ObjectId::Enum(it) == id)
                || column.domain.map(ObjectId::Domain) == Some(id)
                || column.generated.as_ref().is_some_and(|it| it.definition.mentions(id));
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
