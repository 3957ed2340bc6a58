//! The paths that gateways follow. A worker whose gates have one asks for it through the log, and asks again while writes go on.
//!
//! Every worker hears every request, so one is enough however many want the path. A path that nobody asks for lapses, and so a
//! view that nobody reads costs a write nothing. Which are wanted affects only the cost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_types::{HashMap, TableId};

use super::notes::paths_in;
use super::path::{Hop, Path};
use crate::limits::{MAX_HOPS, MAX_WANTED_PATHS, WANT_LAPSE_MICROS, WANT_RENEWAL_MICROS};

#[derive(Default)]
pub struct Wanted {
    /// Each is with the log's time when it was last asked for.
    asked: BTreeMap<Path, i64>,
    by_table: HashMap<TableId, Arc<[Path]>>,
    /// The time at which lapsed ones were last looked for.
    swept: i64,
}

impl Wanted {
    /// Takes in a request for some encoded `paths`, at a `time`. Says whether any is new.
    pub fn renew(&mut self, paths: &[u8], time: i64) -> bool {
        let count = self.asked.len();
        for path in paths_in(paths).filter(|it| it.hops.len() <= MAX_HOPS) {
            if self.asked.len() < MAX_WANTED_PATHS || self.asked.contains_key(&path) {
                self.asked.insert(path, time);
            }
        }
        self.sort_unless(count)
    }

    /// Forgets those that have lapsed by a `time`. Says whether there were any.
    pub fn expire(&mut self, time: i64) -> bool {
        if time.abs_diff(self.swept) < WANT_RENEWAL_MICROS {
            return false;
        }
        let count = self.asked.len();
        self.asked.retain(|_, asked| time.abs_diff(*asked) < WANT_LAPSE_MICROS);
        self.swept = time;
        self.sort_unless(count)
    }

    /// Sorts them by table, unless they still have this `count`. Says whether it has.
    fn sort_unless(&mut self, count: usize) -> bool {
        let is_changed = self.asked.len() != count;
        if is_changed {
            let all = Vec::from_iter(self.asked.keys().cloned());
            let tables = all.chunk_by(|a, b| a.table == b.table);
            self.by_table = tables.map(|paths| (paths[0].table, paths.into())).collect();
        }
        is_changed
    }

    pub fn paths_from(&self, table: TableId) -> Option<&Arc<[Path]>> {
        self.by_table.get(&table)
    }

    pub fn hops(&self) -> BTreeSet<Hop> {
        self.asked.keys().flat_map(|path| &path.hops).copied().collect()
    }

    pub fn is_due(&self, path: &Path, time: i64) -> bool {
        match self.asked.get(path) {
            Some(asked) => time.abs_diff(*asked) >= WANT_RENEWAL_MICROS,
            None => self.asked.len() < MAX_WANTED_PATHS,
        }
    }
}

#[test]
fn a_path_is_due_before_it_lapses_and_lapses_unless_it_is_asked_for() {
    let path = |table| Path { table: TableId(table), column: 0, hops: Vec::new() };
    let encoded = |table| postcard::to_extend(&path(table), Vec::new()).unwrap();
    let (mut wanted, renewal) = (Wanted::default(), WANT_RENEWAL_MICROS as i64);
    assert!(wanted.is_due(&path(1), 0) && wanted.renew(&[encoded(1), encoded(2)].concat(), 0));
    assert!(!wanted.is_due(&path(1), renewal - 1));
    for time in (1..=4).map(|nth| nth * renewal) {
        wanted.expire(time);
        assert!(wanted.is_due(&path(1), time) && !wanted.renew(&encoded(1), time));
    }
    assert_eq!([1, 2].map(|it| wanted.paths_from(TableId(it)).is_some()), [true, false]);
}
