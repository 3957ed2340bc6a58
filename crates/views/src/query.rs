//! A query, as this crate needs it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use weir_exec::{Program, RowStream, pattern_of};
use weir_expr::{Context, Expr};
use weir_log::Step;
use weir_plan::{Catalog, Plan, Query, Reader};
use weir_types::{Key, ReaderId, Value};

use crate::admission::Admission;
use crate::advice::MissHistory;
use crate::home::Homing;
use crate::limits::{FILL_FUEL, UNSERVED_READERS};
use crate::outcome::ReadError;

/// A query that fills compute. Its answers are cached, unless it [calls `now()`](Program::calls_now). Each read
/// of such a one gives its time as a last parameter.
pub struct ViewQuery {
    /// How they are computed.
    pub program: Program,
    /// The way of reading its first view that fits it best. Its turns and its figures are that reader's.
    pub reader: ReaderId,
    /// What it gives for each column of the first reader's key, if it gives one value for each.
    key: Vec<Expr>,
    /// What that reader could learn from it, should it prove wasteful.
    pub(crate) history: Option<Arc<MissHistory>>,
    /// About what its fills have spent in their first turns.
    pub(crate) usual_fuel: AtomicU64,
    /// What its fills have done since anybody last [asked](Self::take_fills).
    pub(crate) fills: Fills,
    /// Which of its runs go through the caches, if it names no view.
    pub(crate) admission: Option<Admission>,
    /// Present if its misses may be forwarded.
    pub(crate) homing: Option<Arc<Homing>>,
}

#[derive(Default)]
pub(crate) struct Fills {
    count: AtomicU64,
    rows: AtomicU64,
}

impl Fills {
    /// Counts one that has read so many `rows`.
    pub fn add(&self, rows: usize) {
        self.add_all((1, rows as u64));
    }

    /// Counts so many, which have read so many rows in all.
    pub fn add_all(&self, (count, rows): (u64, u64)) {
        self.count.fetch_add(count, Relaxed);
        self.rows.fetch_add(rows, Relaxed);
    }
}

impl ViewQuery {
    /// How many answers have been computed for it since this was last called, and how many rows those have read.
    pub fn take_fills(&self) -> (u64, u64) {
        (self.fills.count.swap(0, Relaxed), self.fills.rows.swap(0, Relaxed))
    }

    /// That of `query`, if it reads a relation and its rows depend only on its parameters, the data and the time.
    pub fn of(query: &Query, catalog: &Arc<Catalog>) -> Option<ViewQuery> {
        let program = Program::of(query, catalog)?;
        let homing = Homing::of(query, &program);
        if program.is_of_tables() {
            return Some(ViewQuery { homing, ..ViewQuery::of_tables(program) });
        }
        let scan = query.plan.operators().find(|plan| view_under_filters(plan).is_some())?;
        let (view, tests) = view_under_filters(scan)?;
        let value_of = |column: usize| {
            let sides = tests
                .iter()
                .filter_map(|test| test.as_equality())
                .flat_map(|(a, b)| [(a, b), (b, a)]);
            { sides }
                .find(|(a, b)| a.as_column() == Some(column) && b.is_constant())
                .map(|(_, b)| b.clone())
        };
        let fit = |reader: &Reader| {
            let is_tested =
                |column: &usize| tests.iter().any(|test| test.columns().contains(column));
            reader.key.iter().all(is_tested).then_some(reader.key.len())
        };
        let reader = catalog.view(view)?.readers.iter().rev().max_by_key(|reader| fit(reader))?;
        let key = reader
            .key
            .iter()
            .map(|&column| value_of(column))
            .collect::<Option<_>>()
            .unwrap_or_default();
        let is_of_view = |plan: &Plan| matches!(plan, Plan::View { id, .. } if *id == view);
        let history = pattern_of(&query.plan)
            .filter(|pattern| fit(reader).is_some() && pattern.operators().any(is_of_view))
            .map(|pattern| Arc::new(MissHistory::new(reader, &pattern)));
        Some(ViewQuery {
            program,
            reader: reader.id,
            key,
            history,
            usual_fuel: AtomicU64::new(FILL_FUEL),
            fills: Fills::default(),
            admission: None,
            homing,
        })
    }

    fn of_tables(program: Program) -> ViewQuery {
        // Queries that no view serves share a few readers that no catalog has, by their first table.
        let first = program.tables().first().map_or(0, |table| table.0);
        let unserved = ReaderId(u32::MAX - first % UNSERVED_READERS);
        ViewQuery {
            reader: program.serving_reader().map_or(unserved, |(_, reader)| reader.id),
            key: Vec::new(),
            history: None,
            usual_fuel: AtomicU64::new(FILL_FUEL),
            fills: Fills::default(),
            admission: Some(Admission::of(&program)),
            homing: None,
            program,
        }
    }

    /// The same for another `catalog`, unless its query might be planned differently there.
    pub fn carried_to(&self, catalog: &Arc<Catalog>) -> Option<ViewQuery> {
        let program = self.program.carried_to(catalog)?;
        // The view that served it may have left its indexes to another.
        if program.is_of_tables() {
            return Some(ViewQuery {
                admission: self.admission.clone(),
                homing: self.homing.clone(),
                ..ViewQuery::of_tables(program)
            });
        }
        Some(ViewQuery {
            program,
            reader: self.reader,
            key: self.key.clone(),
            history: self.history.clone(),
            usual_fuel: self.usual_fuel.load(Relaxed).into(),
            fills: Fills::default(),
            admission: None,
            homing: self.homing.clone(),
        })
    }

    /// Whether its answers depend on the time of their position.
    pub fn goes_by_log(&self) -> bool {
        !self.program.calls_now() && (self.program.reads_windows() || self.program.reads_clock())
    }

    /// The `now()` of an answer that is true at `step`, unless the read gives its own.
    pub fn time_at(&self, step: &Step) -> i64 {
        if self.program.reads_windows() { step.window_time() } else { step.entry.time }
    }

    /// The time that a read has given among its `params`, if it must.
    pub(crate) fn own_time(&self, params: &[Value]) -> Option<i64> {
        self.program.calls_now().then(|| match params.last() {
            Some(&Value::Timestamp(now)) => now,
            other => panic!("{other:?} is not the time of a read"),
        })
    }

    /// Appends what tells the answer for these `params` from all others.
    pub(crate) fn name(&self, params: &[Value], out: &mut Vec<u8>) {
        self.program.name(params, out);
        out.extend(self.own_time(params).into_iter().flat_map(i64::to_le_bytes));
    }

    /// Whether a run with these parameters may be cached.
    pub(crate) fn is_admitted(&self, params: &[Value]) -> bool {
        self.admission.as_ref().is_none_or(Admission::is_small) || !self.program.scans(params)
    }

    /// What a read is told whose fill has failed with `error`.
    pub(crate) fn after_failure(&self, error: ReadError, params: &[Value]) -> ReadError {
        let Some(admission) = &self.admission else { return error };
        if error == ReadError::TooLarge && self.program.scans(params) {
            admission.note_too_large();
        }
        if error == ReadError::Outdated { error } else { ReadError::TooLarge }
    }

    /// Whether it costs a transaction about as little to compute it as to take its answer. One that takes an answer
    /// must compute it as well before it writes, to find out what that rests on.
    pub fn is_cheap(&self) -> bool {
        self.admission.as_ref().is_some_and(|admission| admission.only_looks_up)
    }

    /// Passes on the `rows` of a run on a snapshot, and takes note of how large they were.
    pub fn observe(&self, params: &[Value], rows: RowStream) -> RowStream {
        match self.admission.as_ref().filter(|it| it.is_untried() && self.program.scans(params)) {
            Some(admission) => admission.observe(rows),
            None => rows,
        }
    }

    /// The key that it reads with these parameters, if it reads one.
    pub fn key(&self, params: &[Value]) -> Option<Key> {
        let values = self.key.iter().map(|value| value.eval(&[], &Context::new(params, 0)).ok());
        values.collect::<Option<Vec<_>>>().filter(|values| !values.is_empty()).map(Key::of)
    }
}

/// The view, if `plan` is only filters of one, and their tests.
fn view_under_filters(mut plan: &Plan) -> Option<(weir_types::ViewId, Vec<&Expr>)> {
    let mut tests = Vec::new();
    while let Plan::Filter { input, predicate } = plan {
        tests.extend(predicate.conjuncts());
        plan = input;
    }
    if let Plan::View { id, .. } = plan { Some((*id, tests)) } else { None }
}
