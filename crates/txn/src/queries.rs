//! What each shape of statement has cost this worker, for `weir_queries` and `pg_stat_statements`.
//!
//! Statements are sampled, so all that most pay is a count in their session. A worker that runs fewer than a thousand
//! a second samples every one, and a slow statement is always noted. The shapes that have cost least give way to new ones.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use weir_plan::{NamespaceId, RoleId, SearchPath};
use weir_sql::Statement;
use weir_types::{HashMap, ReaderId, Type};
use weir_views::Pace;

use crate::latency::{Histogram, Latencies};
use crate::statement::{Binding, Source};

/// A statement that takes this long is noted whether or not it is a sample.
pub const SLOW_STATEMENT: Duration = Duration::from_millis(50);
/// The most that a worker keeps, and what a shape takes of that apart from its texts.
const MAX_BYTES: usize = 2 << 20;
const SHAPE_BYTES: usize = 640;
/// A longer statement is not kept as an example.
const MAX_EXAMPLE_BYTES: usize = 8 << 10;

/// The costs of one shape, at one worker or added up over several.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Costs {
    /// Those of its runs.
    pub times: Latencies,
    /// How many runs had no cached answer.
    pub misses: u64,
    /// The way of reading a view that served the last, if one did.
    pub reader: Option<ReaderId>,
}

impl Costs {
    /// Adds the costs of the same shape elsewhere.
    pub fn add(&mut self, other: &Costs) {
        self.times.add(&other.times);
        (self.misses, self.reader) = (self.misses + other.misses, self.reader.or(other.reader));
    }
}

/// One statement of a shape, from which it can be bound again.
pub struct Example {
    /// Its text.
    pub text: String,
    /// The types of its parameters.
    pub params: Vec<Type>,
    /// What its names mean.
    pub path: SearchPath,
}

/// A shape of statement in one database.
pub type Shape = (NamespaceId, Arc<str>);
/// A shape as one role runs it.
pub type RoleShape = (RoleId, Shape);

/// Which shapes are to be forgotten. Zero stands for any.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reset {
    /// The oid of a role.
    pub role: i64,
    /// That of a database.
    pub database: i64,
    /// The [id](id_of) of a shape.
    pub id: i64,
}

/// The `queryid` of a shape.
pub fn id_of(shape: &str) -> i64 {
    xxhash_rust::xxh3::xxh3_64(shape.as_bytes()) as i64
}

/// The shapes that a worker has run.
pub struct Queries {
    /// The times of all reads, and of all writes.
    pub histograms: [Histogram; 2],
    /// By which sessions choose their samples.
    pub pace: Pace,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    shapes: HashMap<RoleShape, (Costs, Option<Arc<Example>>)>,
    bytes: usize,
}

fn bytes_of((_, (_, shape)): &RoleShape, example: Option<&Example>) -> usize {
    let example = example.map_or(0, |it| it.text.len() + size_of_val(&it.params[..]));
    SHAPE_BYTES + shape.len() + example
}

impl Queries {
    pub(crate) fn new(host: &weir_net::Host) -> Queries {
        let histograms = [
            host.metric("read_seconds", "How long queries took at this worker, by samples"),
            host.metric(
                "write_seconds",
                "How long write statements took at this worker, by samples",
            ),
        ];
        Queries { histograms, pace: Pace::default(), known: Mutex::default() }
    }

    /// Notes a run of `source` that stands for so many `calls`. Unless it `is_cached`, it came from a snapshot.
    pub fn note(
        &self,
        (source, binding): (&Source, &Binding),
        calls: u32,
        time: Duration,
        is_cached: bool,
    ) {
        let SearchPath { database, role, .. } = *binding.path();
        let (shape, calls) = ((role, (database, source.shape())), u64::from(calls));
        let read = binding.view_read.as_ref().or(binding.timed_read.as_ref());
        let forms = [binding].into_iter().chain(binding.without_ties.as_deref());
        let reads = forms.filter_map(|form| form.view_read.as_ref().or(form.timed_read.as_ref()));
        let fills: u64 = reads.map(|read| read.take_fills().0).sum();

        // Only these can be helped by a view or an index. The text of another may hold a password.
        let is_of_rows = match binding.statement {
            Statement::Query { .. } => binding.reads_data,
            Statement::Insert(_) | Statement::Update(_) | Statement::Delete(_) => true,
            Statement::Chain { .. } | Statement::LockRows(_) => true,
            _ => false,
        };

        let known = &mut *self.known.lock();
        if known.bytes > MAX_BYTES {
            known.forget_cheaper_half();
        }
        let (costs, _) = known.shapes.entry(shape).or_insert_with_key(|shape| {
            let text = source.parsed.text();
            let example = (is_of_rows && text.len() <= MAX_EXAMPLE_BYTES).then(|| Example {
                text: text.to_owned(),
                params: binding.params.clone(),
                path: binding.path().clone(),
            });
            known.bytes += bytes_of(shape, example.as_ref());
            (Costs::default(), example.map(Arc::new))
        });
        costs.times.note(time, calls);
        costs.misses += fills + if is_cached { 0 } else { calls };
        costs.reader = read.map(|read| read.reader);
        if is_of_rows {
            self.histograms[usize::from(binding.statement.writes())].note(time, calls);
        }
    }

    /// Forgets some shapes.
    pub fn reset(&self, Reset { role, database, id }: Reset) {
        let known = &mut *self.known.lock();
        known.shapes.retain(|(own_role, shape), _| {
            let all =
                [(database, shape.0.0.into()), (role, own_role.0.into()), (id, id_of(&shape.1))];
            all.into_iter().any(|(wanted, own)| wanted != 0 && wanted != own)
        });
        known.count_bytes();
    }

    /// Every shape, the costliest first.
    pub fn all(&self) -> Vec<(RoleShape, Costs, Option<Arc<Example>>)> {
        let known = self.known.lock();
        let copy = |(shape, (costs, example)): (&RoleShape, &(Costs, Option<_>))| {
            (shape.clone(), costs.clone(), example.clone())
        };
        let mut all = Vec::from_iter(known.shapes.iter().map(copy));
        drop(known);
        all.sort_by_key(|(_, costs, _)| std::cmp::Reverse(costs.times.time));
        all
    }
}

impl Known {
    fn forget_cheaper_half(&mut self) {
        let mut all = Vec::from_iter(self.shapes.drain());
        // Even a hit takes about a microsecond.
        all.sort_by_key(|(_, (costs, _))| {
            costs.times.time + Duration::from_micros(costs.times.calls)
        });
        self.shapes.extend(all.drain(all.len() / 2..));
        self.count_bytes();
    }

    fn count_bytes(&mut self) {
        let bytes =
            self.shapes.iter().map(|(shape, (_, example))| bytes_of(shape, example.as_deref()));
        self.bytes = bytes.sum();
    }
}
