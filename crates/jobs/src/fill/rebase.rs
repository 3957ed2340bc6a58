//! What a rewrite makes of the changes to the schema that were committed while it copied its table.
//!
//! A new view, grant or foreign key may name the old table, and a load gives a table that it refers to new indexes. None
//! of that alters the copy. So the statement is applied again to the catalog as it now is, with the ids that the copy
//! has. The copy is given up only if the statement would now fill another table.

use std::sync::Arc;

use weir_log::Step;
use weir_plan::{Edit, FillSource, Object};
use weir_sql::ddl::EarlierCopy;
use weir_txn::follow::concurrent_change;
use weir_txn::schema::draft::Draft;
use weir_types::Result;

use super::Filling;
use super::shadow::{Shadow, disguised};
use crate::Migrations;

impl Migrations {
    /// A draft without the statement of `filling` and one with it, such that the statement does the same at `step`.
    /// There are none if `shadow` is not what it needs there.
    pub(super) async fn rebase(
        &self,
        Filling { before, after, context, guard, .. }: &Filling<'_>,
        shadow: &Shadow,
        step: &Arc<Step>,
    ) -> Result<Option<(Draft, Draft)>> {
        let old = after.fill().expect("the statement fills a table");
        let mut later = before.moved_to(step).ok_or_else(concurrent_change)?;
        // A query is bound to one catalog.
        if matches!(old.source, FillSource::Query(_))
            || later.takes_filled((before, after), shadow.declared())
        {
            return Ok(Some(((*before).clone(), (*after).clone())));
        }
        later.edit(&Vec::from_iter(shadow.declared().iter().copied().map(Edit::Remove)));
        let without_shadow = later.clone();
        // What Weir has learned meanwhile might need indexes that the copy lacks.
        later.unlearn((before, after));
        let copied = disguised(old, after.catalog());
        let primary = after.catalog().table(old.table).expect("the statement made it").primary;
        let is_auxiliary = |object: &&Object| match object {
            Object::Index(it) => it.table != old.table || it.implicit && it.id != primary,
            Object::Table(it) => it.id != old.table,
            _ => false,
        };
        let named = copied.iter().filter_map(|it| after.catalog().object(it.id()));
        let auxiliary = named.filter(is_auxiliary).cloned().collect();
        let mut request = after.requests().last().expect("it has the statement").clone();
        let ids = before.catalog().ids();
        request.ddl.reuse.copy = Some(Arc::new(EarlierCopy { ids, auxiliary }));
        let (again, _) = self.extend(&mut later, &request, context.now, guard).await?;
        let is_same = again.fill().is_some_and(|new| {
            (new.table, &new.row) == (old.table, &old.row)
                && disguised(new, again.catalog()).iter().all(|it| copied.contains(it))
        });
        Ok(is_same.then_some((without_shadow, again)))
    }
}
