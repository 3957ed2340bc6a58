//! The queries of a transaction that views have answered.
//!
//! Most transactions that read views never write, so these are only listed. The first write finds
//! out which rows of tables they rested on, by running each again. It reads the same rows, since it has the same plan.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::TryStreamExt;
use weir_expr::Context;
use weir_plan::Relations;
use weir_txn::statement::Binding;
use weir_txn::workspace::Workspace;
use weir_types::{Result, TableId, Value};

use super::transaction::depends_on_rows;

/// How many queries are listed, and how many bytes of parameters.
const MAX_READS: usize = 1024;
const MAX_BYTES: usize = 256 << 10;
/// How much their plans may take. Most are in the worker's cache as well, but need not stay there.
const MAX_PLAN_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct ViewReads {
    /// All threads share a binding's count of references, so a run of reads takes only one.
    bindings: Vec<Arc<Binding>>,
    /// For each read, the index of its binding, and where its parameters are.
    reads: Vec<(usize, Range<usize>)>,
    params: Vec<Value>,
    bytes: usize,
    plan_bytes: usize,
    /// The tables under the reads that there was no room to list. They count as read in full.
    tables: BTreeSet<TableId>,
    /// The relations that those reads used.
    relations: Relations,
}

impl ViewReads {
    /// Whether any further read would count as one of whole tables.
    pub fn is_full(&self) -> bool {
        self.reads.len() >= MAX_READS
            || self.bytes >= MAX_BYTES
            || self.plan_bytes >= MAX_PLAN_BYTES
    }

    /// Each read, with its parameters, unless some were not listed.
    pub fn all(&self) -> Option<impl ExactSizeIterator<Item = (&Binding, &[Value])>> {
        let reads = self
            .reads
            .iter()
            .map(|(index, params)| (&*self.bindings[*index], &self.params[params.clone()]));
        self.tables.is_empty().then_some(reads)
    }

    /// Whether any that is listed names no materialized view.
    pub fn any_is_of_tables(&self) -> bool {
        self.bindings.iter().any(|binding| !binding.reads_materialized_view)
    }

    /// The relations that they used.
    pub fn relations(&self) -> Relations {
        let listed = self.bindings.iter().flat_map(|binding| binding.relations.iter());
        listed.chain(self.relations.iter()).collect()
    }

    pub fn push(&mut self, binding: &Arc<Binding>, params: &[Value]) {
        let bytes: usize = params.iter().map(|value| size_of::<Value>() + value.heap_size()).sum();
        if self.is_full() || bytes > MAX_BYTES {
            self.relations.extend(binding.relations.iter());
            return self
                .tables
                .extend(binding.view_read.iter().flat_map(|read| read.program.tables()));
        }
        let mut recent = self.bindings.iter().enumerate().rev();
        let index = match recent.find(|(_, known)| Arc::ptr_eq(known, binding)) {
            Some((index, _)) => index,
            None => {
                self.plan_bytes += binding.bytes;
                self.bindings.push(binding.clone());
                self.bindings.len() - 1
            }
        };
        self.reads.push((index, self.params.len()..self.params.len() + params.len()));
        self.params.extend_from_slice(params);
        self.bytes += bytes;
    }

    /// Adds what they rested on to the reads of `workspace`, and forgets them. Safe to cancel.
    pub async fn account(&mut self, workspace: &Workspace, now: i64) -> Result<()> {
        while let Some((index, params)) = self.reads.last().cloned() {
            let binding = &self.bindings[index];
            let program = &binding.view_read.as_ref().expect("a view answered it").program;
            let compute = async {
                let batches =
                    workspace.query(binding, &Context::new(&self.params[params], now)).await?;
                batches.try_for_each(async |_| Ok(())).await
            };
            match compute.await {
                // A row that fails, or too many rows, must not fail a write that has no use for them.
                Err(error) if depends_on_rows(&error) => self.tables.extend(program.tables()),
                result => result?,
            }
            self.reads.pop();
        }
        let ViewReads { tables, relations, .. } = std::mem::take(self);
        workspace.uses(&relations);
        tables.into_iter().for_each(|table| workspace.transaction.assume_read(table));
        Ok(())
    }
}
