//! Finds the feeds that a change may touch.
//!
//! A change costs one probe for each way in which feeds divide its table, however many
//! feeds there are, and is not unpacked.

use std::collections::BTreeMap;

use weir_log::Step;
use weir_types::{Change, HashMap, ShardId, TableId};

use super::seat::Tray;

#[derive(Default)]
pub struct Routes {
    tables: HashMap<TableId, Readers>,
    /// The feeds that every step touches.
    clocked: Vec<u32>,
}

#[derive(Default)]
struct Readers {
    of_all_rows: Vec<u32>,
    by_column: BTreeMap<usize, HashMap<ShardId, Vec<u32>>>,
}

impl Routes {
    pub fn to(trays: &BTreeMap<u32, Tray>) -> Routes {
        let mut routes = Routes::default();
        for (&feed, tray) in trays {
            routes.clocked.extend(tray.interest.clock.then_some(feed));
            for &(table, column) in &tray.interest.tables {
                let readers = routes.tables.entry(table).or_default();
                let Some(column) = column else {
                    readers.of_all_rows.push(feed);
                    continue;
                };
                let by_shard = readers.by_column.entry(column).or_default();
                tray.shards.iter().for_each(|&shard| by_shard.entry(shard).or_default().push(feed));
            }
        }
        routes
    }

    /// Names each feed that `step` touches, with the changes that do. It may name one several times.
    pub fn each_touch(&self, step: &Step, mut touch: impl FnMut(u32, Vec<Change>)) {
        self.clocked.iter().for_each(|&feed| touch(feed, Vec::new()));
        let (state, mut hits) = (&step.state, Vec::new());
        let (is_read, shards) =
            (|table| self.tables.contains_key(&table), state.placement.shard_count());
        for rows in step.entry.changes.by_table(&state.catalog, is_read) {
            let readers = &self.tables[&rows.table.id];
            hits.clear();
            for &feed in &readers.of_all_rows {
                hits.extend(rows.numbers().map(|number| (feed, number)));
            }
            for (&column, by_shard) in &readers.by_column {
                for (number, digest) in rows.digests(column).iter().enumerate() {
                    let feeds = by_shard.get(&digest.shard(shards)).into_iter().flatten();
                    hits.extend(feeds.map(|&feed| (feed, number)));
                }
            }
            hits.sort_unstable();
            for own in hits.chunk_by(|a, b| a.0 == b.0) {
                touch(own[0].0, rows.changes(own.iter().map(|&(_, number)| number)).collect());
            }
        }
    }
}
