//! The executor's part in a [`Fill`]: making the rows of a new table, and storing them.

use std::collections::BTreeMap;

use weir_expr::Context;
use weir_plan::{Fill, Index};
use weir_types::{Key, Result, Row, TableId};

use super::writer::{Edit, Need, Writer};
use crate::{Transaction, Written};

impl Transaction {
    /// What it has made of each row that it has written, by the row's key in the `primary` index. The table may
    /// have been dropped since.
    pub fn written_rows(&self, primary: &Index) -> BTreeMap<Key, Option<Row>> {
        let versions = self.scope.overlay.versions(primary.table);
        let keyed = versions.filter_map(|version| {
            let row = version.after.as_ref().or(version.before.as_ref())?;
            Some((row.key(&primary.columns), version.after.clone()))
        });
        keyed.collect()
    }

    /// The rows that `fill` makes of these rows of its source. Nothing is written.
    pub async fn rows_of_fill(
        &mut self,
        fill: &Fill,
        source: &[Row],
        context: &Context<'_>,
    ) -> Result<Vec<Row>> {
        let mut writer = Writer::new(self, context);
        let table = writer.table(fill.table)?;
        let mut rows = writer.compute(&fill.row, source).await?;
        writer.generate(&table, &mut rows, 0).await?;
        writer.keep(Written::default());
        Ok(rows)
    }

    /// Deletes the rows of a table that have these `keys` in its primary index, and gives them. No foreign key acts.
    pub async fn take_rows(&mut self, id: TableId, keys: &[Key]) -> Result<Vec<Row>> {
        let context = Context::default();
        let mut writer = Writer::new(self, &context);
        let table = writer.table(id)?;
        let primary = writer.primary(&table);
        writer
            .fetch_all(keys.iter().map(|key| (&*primary, key.clone(), Need::Row)).collect())
            .await?;
        let rows = Vec::from_iter(keys.iter().filter_map(|key| writer.holder(&primary, key)));
        writer.store(&table, rows.iter().cloned().map(Edit::delete).collect()).await?;
        writer.keep(Written::default());
        Ok(rows)
    }

    /// Adds whole rows to a table. No foreign key is checked, and every unique key is, at once.
    pub async fn add_rows(
        &mut self,
        id: TableId,
        rows: &[Row],
        context: &Context<'_>,
    ) -> Result<()> {
        let mut writer = Writer::new(self, context);
        let table = writer.table(id)?;
        writer.defers_nothing = true;
        writer
            .add(&table, rows.iter().map(|row| Edit::new(&table, None, row.clone())).collect())
            .await?;
        writer.keep(Written::default());
        Ok(())
    }
}
