//! Says which keys of materializations a view's reads will ask for.

use weir_plan::{Catalog, Plan, Reader, View};
use weir_types::{IndexId, Result, Value, panics};

use super::Planner;
use super::advice::declared_reads;
use crate::step::Step;

/// The heads of one index of a materialization.
#[derive(Clone, Debug, PartialEq)]
pub struct KeysRead {
    /// That index.
    pub index: IndexId,
    /// For each column of their keys, its value if that is the same for all.
    pub key: Vec<Option<Value>>,
    /// Whether they are read from the end.
    pub reverse: bool,
    /// How many rows are asked for at first, unless all are.
    pub rows: Option<usize>,
}

/// Those that the reads of one `reader` of a `view` ask for.
pub fn keys_read(view: &View, reader: &Reader, catalog: &Catalog) -> Result<Vec<KeysRead>> {
    let learned = reader.learned.iter().map(|read| read.pattern.clone());
    let of_scan = |step: &Step| {
        let access = step.access().filter(|access| access.is_virtual)?;
        let Step::Scan(scan) = step else {
            let index = catalog.table(access.table)?.primary;
            return Some(KeysRead { index, key: Vec::new(), reverse: false, rows: None });
        };
        let key = access.key.iter().map(|(value, _)| value.as_literal().cloned()).collect();
        let (index, reverse, rows) = (access.index, scan.reverse, Some(scan.first_rows));
        (!scan.has_start()).then_some(KeysRead { index, key, reverse, rows })
    };
    let of_read = |read: Plan| {
        let compiled = panics::contain(|| Planner::new(catalog, None).compile(read, &[]))?;
        Ok(Vec::from_iter(compiled.step.all().filter_map(of_scan)))
    };
    Ok(declared_reads(view, reader)
        .into_iter()
        .chain(learned)
        .map(of_read)
        .collect::<Result<Vec<_>>>()?
        .concat())
}
