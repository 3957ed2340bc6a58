//! From a view's plan to its flow.
//!
//! The plan is checked (`clock`, `admit`) and reshaped so that the store can do the heavy reductions
//! (`not_null`, `rewrite`). Then the view's key is traced down to indexes (`trace`, `chain`), if need
//! be with some parts kept whole. If
//! the key cannot be traced, the plan is cut into partitions and a merge (`whole`), which never fails,
//! and another view's partitions are used if they serve (`borrow`).

mod admit;
mod borrow;
pub(crate) mod build;
mod chain;
mod clock;
mod not_null;
mod rewrite;
mod trace;
mod unique;
mod whole;

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_plan::{Catalog, Flow, Leaf, LeafKey, Operator, Plan};
use weir_types::{IndexId, Notice, Result, TableId};

use self::trace::{By, Tracer};

/// Stands for an index that does not exist yet. Many flows are tried and dropped, and only the one
/// that is chosen may have indexes made for it.
const WANTED_INDEX: IndexId = IndexId(0);

/// A flow, and what its author should be told about it.
#[derive(Clone, Debug)]
pub struct Compiled {
    /// The flow.
    pub flow: Flow,
    /// Says so if the view has a key and must be kept whole even so, or in part.
    pub notices: Vec<Notice>,
}

/// Plans how to keep `plan`, in which views are inlined, up to date for reads by the columns `key`.
/// No key that is read may have a NULL in it.
///
/// Ready indexes are used where they serve. For any other, `index_for` is given a table and columns,
/// perhaps more than once, and must name an index that leads with those columns in that order.
pub fn compile(
    plan: &Plan,
    key: &[usize],
    catalog: &Catalog,
    index_for: &mut dyn FnMut(TableId, &[usize]) -> IndexId,
) -> Result<Compiled> {
    let mut plan = plan.clone();
    admit::admit(&mut plan)?;
    not_null::require(&mut plan, key);
    rewrite::rewrite(&mut plan, catalog);

    let mut tracer = Tracer::new(catalog);
    let mut notices = Vec::new();
    if !key.is_empty() {
        let by = By::Key(key.to_vec());
        if let Some(mut root) =
            tracer.trace(&plan, &by).or_else(|| tracer.trace_gathering(&plan, &by))
        {
            name_indexes(&mut root, index_for);
            notices.extend(gathered_tables(&root, catalog).map(|tables| {
                Notice::new(format!("the view's key does not narrow down what it reads of {tables}, so that part is kept whole"))
            }));
            return Ok(Compiled { flow: Flow::Keyed(root), notices });
        }
        notices.push(Notice::new(
            "the view's key does not narrow down every table that it reads, so all of it is kept",
        ));
    }
    let (mut partitions, mut all) = whole::cut(&plan, &mut tracer);
    partitions.iter_mut().chain([&mut all]).for_each(|part| name_indexes(part, index_for));
    let merge =
        build::narrow(all, key.len(), Vec::new(), key.iter().copied().enumerate().collect());
    Ok(Compiled { flow: borrow::flow(partitions, merge, catalog), notices })
}

/// The names of the tables that a keyed flow reads all of, if there are any.
pub(crate) fn gathered_tables(root: &Operator, catalog: &Catalog) -> Option<String> {
    let names = root.operators().filter_map(|operator| match operator {
        Operator::Leaf(Leaf { table, by: LeafKey::Shard(_), .. }) => {
            Some(&*catalog.table(*table)?.name)
        }
        _ => None,
    });
    let names = Vec::from_iter(names.collect::<BTreeSet<_>>());
    (!names.is_empty()).then(|| names.join(", "))
}

fn name_indexes(
    operator: &mut Arc<Operator>,
    index_for: &mut dyn FnMut(TableId, &[usize]) -> IndexId,
) {
    match Arc::make_mut(operator) {
        Operator::Leaf(leaf) if leaf.index == WANTED_INDEX => {
            leaf.index = match &leaf.by {
                LeafKey::Columns(columns) => index_for(leaf.table, columns),
                LeafKey::Shard(column) => index_for(leaf.table, &[*column]),
            };
        }
        other => other.inputs_mut().into_iter().for_each(|input| name_indexes(input, index_for)),
    }
}
