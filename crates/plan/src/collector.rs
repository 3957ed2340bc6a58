//! Applies a [`Selection`] to packed rows, one at a time, holding little more than its answer.
//!
//! Only the columns that the selection reads are decoded, into buffers that serve every row. An aggregate evaluates
//! a run of rows that agree in those columns twice, however long the run is. So a count costs a comparison for each row.

use smallvec::SmallVec;
use weir_expr::{Context, Expr, evaluate_into};
use weir_types::{Error, HashMap, Key, PackedRow, PackedValue, Packer, Result, SqlState, Value};

use crate::{Found, Group, Reduce, Selection, total_order};

/// The answer of a [`Selection`], for the rows that it has been given so far.
pub struct Collector<'a> {
    answer: Answer<'a>,
    /// The columns that it reads, in order, unless it keeps rows whole.
    wanted: Option<SmallVec<[usize; 8]>>,
    /// The latest row, with NULL in the other columns, and how many more like it have yet to be counted.
    row: Vec<Value>,
    repeats: Option<i64>,
    picked: Vec<Value>,
    projected: Vec<Value>,
    /// Whether the projection copies each of some columns once, and so cannot fail or make a row larger.
    only_copies: bool,
    /// Those columns, if they are to stay packed. They are then not among the `wanted`, unless they are tested.
    copied: Option<Vec<usize>>,
}

struct Answer<'a> {
    selection: &'a Selection,
    found: Found,
    packer: Packer,
    /// Where each group is in `found`. It is filled only once there is a second.
    groups: HashMap<Key, usize>,
    /// The group of the latest row, which is usually that of the next.
    latest: usize,
    /// Whether the first rows have been cut to their limit. From then on, so many are in order.
    is_cut: bool,
}

impl Selection {
    /// Starts on some rows.
    pub fn collector(&self) -> Collector<'_> {
        let (row, repeats, picked, projected) = Default::default();
        let answer = Answer::new(self, Found::default());
        let copied = self.project.iter().flatten().map(Expr::as_column);
        let only_copies =
            copied.clone().all(|it| it.is_some()) && copied.clone().is_sorted_by(|a, b| a < b);
        let stay_packed = only_copies && self.project.is_some() && self.reduce == Reduce::Packed;
        let (copied, wanted) =
            (stay_packed.then(|| copied.flatten().collect()), self.columns(stay_packed));
        Collector { answer, wanted, row, repeats, picked, projected, only_copies, copied }
    }

    /// The columns of the table that it unpacks, in order, unless it keeps rows whole.
    fn columns(&self, stay_packed: bool) -> Option<SmallVec<[usize; 8]>> {
        let mut columns = SmallVec::new();
        let mut read = |expr: &Expr| expr.visit(&mut |node| columns.extend(node.as_column()));
        self.filter.iter().for_each(&mut read);
        let mut reduced = SmallVec::<[usize; 8]>::new();
        match (&self.project, &self.reduce) {
            (project, Reduce::Aggregate { group, aggregates }) => {
                reduced.extend_from_slice(group);
                for aggregate in aggregates {
                    reduced.extend(aggregate.order.iter().map(|by| by.column));
                    aggregate
                        .exprs()
                        .for_each(|it| it.visit(&mut |it| reduced.extend(it.as_column())));
                }
                // What is computed may fail, even if nothing reads it.
                let matters = |(at, expr): &(usize, &Expr)| {
                    reduced.contains(at) || expr.as_column().is_none()
                };
                project
                    .iter()
                    .flatten()
                    .enumerate()
                    .filter(matters)
                    .for_each(|(_, expr)| read(expr));
                columns.extend(reduced.into_iter().filter(|_| project.is_none()));
            }
            _ if stay_packed => {}
            (Some(project), _) => project.iter().for_each(read),
            (None, _) => return None,
        }
        columns.sort_unstable();
        columns.dedup();
        Some(columns)
    }

    /// Makes `found` the answer for the rows of `more` as well.
    pub fn merge(&self, found: &mut Found, more: Found) {
        let mut answer = Answer::new(self, std::mem::take(found));
        answer.found.rows.extend(more.rows);
        answer.found.packed.extend(more.packed);
        for group in more.groups {
            match answer.find_group(group.key()) {
                Some(known) => answer.found.groups[known].merge(group),
                None => answer.found.groups.push(group),
            }
        }
        more.errors.into_iter().for_each(|(error, count)| answer.fail(error, count));
        *found = answer.finish();
    }
}

impl Collector<'_> {
    /// Whether it reads any column. If not, any packed row can stand for any other.
    #[inline]
    pub fn needs_columns(&self) -> bool {
        self.copied.is_some() || self.wanted.as_ref().is_none_or(|wanted| !wanted.is_empty())
    }

    /// Takes in a packed row of the table. `missing` has what each column is in a row that is older than it.
    /// Says how many bytes it computed from the row, which can be far more than it was given.
    #[inline]
    pub fn push_packed(&mut self, row: &[u8], missing: &[Value]) -> usize {
        let Some(wanted) = &self.wanted else {
            PackedRow::unpack_into(row, &mut self.row);
            self.row.extend(missing.iter().skip(self.row.len()).cloned());
            return self.take_in(1);
        };
        if let (Some(repeats), true) = (&mut self.repeats, wanted.is_empty()) {
            *repeats += 1;
            return 0;
        }
        self.picked.clear();
        PackedRow::pick(row, wanted, missing, &mut self.picked);
        if self.copied.is_some() {
            return self.copy_packed(row, missing);
        }
        if let Some(repeats) = &mut self.repeats
            && wanted.iter().zip(&self.picked).all(|(&column, value)| self.row[column] == *value)
        {
            *repeats += 1;
            return 0;
        }
        self.begin_run(missing.len())
    }

    /// Whether any row that equals the latest in these `columns`, as SQL has it, can be taken in by [`repeat`](Self::repeat).
    pub fn is_decided_by(&self, columns: &[usize]) -> bool {
        use Value::{Bool, Date, Int, Null, Text, Timestamp, Uuid};
        // Other types have several spellings of one value.
        let is_known = |column: &usize| {
            columns.contains(column)
                && matches!(
                    self.row[*column],
                    Null | Bool(_) | Int(_) | Text(_) | Uuid(_) | Date(_) | Timestamp(_)
                )
        };
        self.repeats.is_some() && self.wanted.as_ref().is_some_and(|it| it.iter().all(is_known))
    }

    /// Takes in so many more `rows` like the latest.
    #[inline]
    pub fn repeat(&mut self, rows: usize) {
        *self.repeats.as_mut().expect("it is within a run") += rows as i64;
    }

    /// Takes in a row that has a value for every column.
    pub fn push(&mut self, row: &[Value]) {
        self.end_run();
        row.clone_into(&mut self.row);
        self.take_in(1);
    }

    /// Copies the bytes of some columns of `row`, if those that have been picked pass the filter.
    fn copy_packed(&mut self, row: &[u8], missing: &[Value]) -> usize {
        if let Some(filter) = &self.answer.selection.filter {
            self.place_picked(missing.len());
            match filter.holds(&self.row, &Context::default()) {
                Ok(true) => {}
                Ok(false) => return 0,
                Err(error) => return self.fail(error, 1),
            }
        }
        let copied = self.copied.as_deref().unwrap_or_default();
        self.answer.packer.pack_with(copied.len(), |out| {
            PackedRow::locate(row, copied, |column, value| match value {
                Some((value, size)) => value.copy_to(size, out),
                None => PackedValue::append(&missing[column], out),
            });
        });
        0
    }

    /// Puts the columns that have been picked in their places, in a row of a table that has `width`.
    fn place_picked(&mut self, width: usize) {
        self.row.resize(width, Value::Null);
        for (&column, value) in self.wanted.iter().flatten().zip(&mut self.picked) {
            std::mem::swap(&mut self.row[column], value);
        }
    }

    /// Takes in the columns that have been picked.
    fn begin_run(&mut self, width: usize) -> usize {
        self.end_run();
        self.place_picked(width);
        self.repeats =
            matches!(self.answer.selection.reduce, Reduce::Aggregate { .. }).then_some(0);
        self.take_in(1)
    }

    fn end_run(&mut self) {
        if let Some(repeats @ 1..) = self.repeats.take() {
            self.take_in(repeats);
        }
    }

    /// Adds `copies` of the latest row. Only an aggregate is given more than one.
    fn take_in(&mut self, copies: i64) -> usize {
        let (Selection { filter, project, .. }, context) =
            (self.answer.selection, Context::default());
        let mut select = || -> Result<bool> {
            if !filter.as_ref().map_or(Ok(true), |filter| filter.holds(&self.row, &context))? {
                return Ok(false);
            }
            self.projected.clear();
            let Some(exprs) = project else { return Ok(true) };
            if self.only_copies {
                let columns = exprs.iter().filter_map(Expr::as_column);
                self.projected.extend(columns.map(|column| self.row[column].clone()));
                return Ok(true);
            }
            evaluate_into(exprs, &self.row, &context, &mut self.projected).map(|()| true)
        };
        match select() {
            Ok(true) => {
                let row = if project.is_some() { &self.projected } else { &self.row };
                self.answer.add(row, copies);
                let sizes = row.iter().map(|value| size_of::<Value>() + value.heap_size());
                if self.only_copies { 0 } else { sizes.sum() }
            }
            Ok(false) => 0,
            Err(error) => self.fail(error, copies),
        }
    }

    /// Counts some `copies` of a row that has failed. One that was too large counts as very many bytes.
    fn fail(&mut self, error: Error, copies: i64) -> usize {
        let was_too_large =
            matches!(error.code, SqlState::PROGRAM_LIMIT_EXCEEDED | SqlState::OUT_OF_MEMORY);
        self.answer.fail(error, copies);
        if was_too_large { u32::MAX as usize } else { 0 }
    }

    /// How many rows and groups are held, for deciding when a page is full.
    #[inline]
    pub fn held(&self) -> usize {
        self.answer.found.rows.len() + self.answer.found.groups.len() + self.answer.packer.size().0
    }

    /// The answer for the rows pushed.
    pub fn finish(mut self) -> Found {
        self.take()
    }

    /// Likewise, after which it starts afresh.
    pub fn take(&mut self) -> Found {
        self.end_run();
        let fresh = Answer::new(self.answer.selection, Found::default());
        std::mem::replace(&mut self.answer, fresh).finish()
    }
}

impl<'a> Answer<'a> {
    fn new(selection: &'a Selection, found: Found) -> Self {
        Answer {
            selection,
            found,
            packer: Packer::default(),
            groups: HashMap::default(),
            latest: 0,
            is_cut: false,
        }
    }

    /// Adds a row that has been selected.
    fn add(&mut self, row: &[Value], copies: i64) {
        match &self.selection.reduce {
            Reduce::Rows => self.found.rows.push(row.into()),
            Reduce::Packed => self.packer.pack(row),
            Reduce::First { order, limit } => {
                let last = limit.checked_sub(1).filter(|_| self.is_cut);
                let last = last.and_then(|last| self.found.rows.get(last));
                if last.is_none_or(|last| total_order(order, row, last).is_lt()) {
                    self.found.rows.push(row.into());
                }
                if self.found.rows.len() / 2 > *limit {
                    self.keep_first();
                    self.is_cut = true;
                }
            }
            Reduce::Aggregate { group: by, aggregates } => {
                let columns = by.iter().map(|&column| &row[column]);
                let is_latest = |group: &Group| columns.clone().eq(group.columns.iter());
                if !self.found.groups.get(self.latest).is_some_and(is_latest) {
                    self.latest = self.find_group(Key::of(columns.clone())).unwrap_or_else(|| {
                        self.found
                            .groups
                            .push(Group::insert_only(columns.cloned().collect(), aggregates));
                        self.found.groups.len() - 1
                    });
                }
                if let Err(error) =
                    self.found.groups[self.latest].update(by, aggregates, row, copies)
                {
                    self.fail(error, copies);
                }
            }
        }
    }

    /// Where the group with `key` is. If there is none, the caller must add it next.
    fn find_group(&mut self, key: Key) -> Option<usize> {
        let count = self.found.groups.len();
        if count == 0 {
            return None;
        }
        if self.groups.is_empty() {
            self.groups.extend(self.found.groups.iter().map(Group::key).zip(0..));
        }
        Some(*self.groups.entry(key).or_insert(count)).filter(|&at| at < count)
    }

    fn keep_first(&mut self) {
        if let Reduce::First { order, limit } = &self.selection.reduce {
            self.found.rows.sort_by(|a, b| total_order(order, a, b));
            self.found.rows.truncate(*limit);
        }
    }

    fn fail(&mut self, error: Error, count: i64) {
        let errors = &mut self.found.errors;
        match errors.binary_search_by(|(known, _)| known.cmp(&error)) {
            Ok(at) => errors[at].1 += count,
            Err(at) => errors.insert(at, (error, count)),
        }
    }

    fn finish(mut self) -> Found {
        self.keep_first();
        self.found.packed.extend(Some(self.packer.finish()).filter(|rows| !rows.is_empty()));
        self.found
    }
}
