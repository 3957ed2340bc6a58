//! Reads a table as a copy would, only to tell whether Weir has those very rows.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use futures::TryStreamExt;
use itertools::Itertools;
use tokio::sync::mpsc;
use weir_txn::pace;
use weir_types::{Result, Value};

use super::Copier;
use crate::catalog::{LEAVE_OUT, Shape, quoted};
use crate::limits::BYTE_FUEL;
use crate::query::LocalSnapshot;
use crate::rows::RowMaker;

impl Copier {
    /// Whether the table of `shape` has the same rows at the upstream's snapshot as at the `local` one.
    pub async fn finds_equal(&self, shape: &Shape, local: &LocalSnapshot) -> Result<bool> {
        let mut reader = self.snapshot.reader().await?;
        let source = self.divide(shape, &mut reader.connection).await;
        let source = source.map_err(|error| reader.explain(error))?;
        self.snapshot.put_back(reader).await;
        let job = &Arc::new(self.job(shape, local.workspace.step().outline(), source)?);

        // The rows come in any order, so their hashes are added up.
        let (batches, mut arriving) = mpsc::channel(2);
        let maker = RowMaker::new(&job.table, &job.step.state.catalog, &self.term.gateway);
        let hash = |row: &[Value]| {
            let texts = job.columns.iter().zip(row).map(|(&column, it)| maker.print(column, it));
            let texts = texts.collect_vec();
            async move {
                pace(BYTE_FUEL * texts.iter().flatten().map(|it| it.len() as u64).sum::<u64>())
                    .await;
                u128::from(BuildHasherDefault::<DefaultHasher>::new().hash_one(texts))
            }
        };
        let read = self.read_all(job, batches);
        let theirs = async {
            let mut sum = 0;
            while let Some(changes) = arriving.recv().await {
                for packed in changes.iter().flat_map(|it| &it.after) {
                    let row = job.table.unpack(packed.as_bytes());
                    let published = job.columns.iter().map(|&it| row[it].clone()).collect_vec();
                    sum += hash(&published).await;
                }
            }
            Ok(sum)
        };
        let ours = async {
            let columns = shape.columns.iter().map(|it| quoted(&it.name)).join(", ");
            let rows = local.query(&format!("SELECT {columns} FROM {}", shape.name())).await?;
            let (mut rows, mut sum) = (std::pin::pin!(rows), 0);
            while let Some(batch) = rows.try_next().await? {
                for row in &batch {
                    sum += hash(row).await;
                }
            }
            Ok(sum)
        };
        match tokio::try_join!(biased; read, theirs, ours) {
            Ok(((), theirs, ours)) => Ok(theirs == ours),
            // The upstream has a row that Weir cannot hold or compute, and so lacks.
            Err(error) if error.hint.as_deref() == Some(LEAVE_OUT) => Ok(false),
            Err(error) if matches!(&error.code.to_string()[..2], "22" | "23") => Ok(false),
            Err(error) => Err(error),
        }
    }
}
