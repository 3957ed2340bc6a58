//! The rows of [computed indexes](weir_plan::Catalog::projected), and the records of those that cannot be computed.
//!
//! A replica cannot refuse a write. So if an expression fails for a row, the index gets a *failure* in its place: an entry
//! whose key has the sort key's columns as far as they could be computed. A read that may have wanted the row is given an
//! error, and its statement then computes from the table. Reads of other keys go on.
//!
//! - An expression that *raises* an error about its values has none, so a read that gives a value for its column does not want the row.
//! - One that is *too costly* to hold up the stream for, or that Weir refuses, has an unknown value, so any such read may.
//!   If it is the index's first column, every shard records the failure. So it does for any that follows a [spread](crate::spread) NULL.
//!
//! All this depends on the row alone, so the entry that a change takes away is the one that an earlier change added. But
//! another release may count fuel otherwise. So of a row that is anywhere near the limit, either entry is taken away.

use std::ops::ControlFlow;

use weir_expr::{Context, Expr};
use weir_plan::{Index, RowOrder, StoredJoin, Table};
use weir_planted::Bug;
use weir_types::{Error, IndexId, Key, PackedRow, SqlState, Value, fuel};

use crate::Bucket;
use crate::engine::{EngineError, Snapshot};
use crate::keys;
use crate::layout::Layout;

/// What one expression may spend on a row, and more for each of its bytes. It also bounds the values that are built.
const FUEL: u64 = 2 * fuel::SLICE;
const FUEL_PER_BYTE: u64 = 8;

/// How much an expression may spend, beside that.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Limit {
    FarLess,
    #[default]
    Usual,
    FarMore,
}

/// How the rows of a projection follow from those of its source.
#[derive(Clone, PartialEq, Eq)]
pub struct Computation {
    /// The columns of the source that are read, in order. The next two are over just those.
    read: Vec<usize>,
    filter: Option<Expr>,
    kept: Vec<Expr>,
    /// Over those that are kept.
    computed: Vec<Expr>,
    missing: Vec<Value>,
    primary: Vec<usize>,
    pub can_fail: bool,
}

/// What a row of the source comes to.
pub enum Computed {
    /// It does not pass the filter.
    Nothing,
    Row,
    Failed(Failure),
}

/// Each is a byte that no column starts with.
#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
enum Cause {
    TooCostly = 0,
    Raised = u8::MAX,
}

pub struct Failure {
    /// The columns of the sort key before the first that failed.
    known: Key,
    cause: Cause,
    primary: Key,
}

impl Computation {
    pub fn new(join: &StoredJoin, source: &Table, primary: &Index) -> Computation {
        let root = &join.parts[0];
        let of_source = || root.filter.iter().chain(&root.columns);
        let mut read = Vec::from_iter(of_source().flat_map(Expr::columns));
        read.sort_unstable();
        read.dedup();
        let placed = |expr: &Expr| expr.map_columns(|c| read.partition_point(|&it| it < c));
        Computation {
            filter: root.filter.as_ref().map(placed),
            kept: root.columns.iter().map(placed).collect(),
            computed: join.computed.clone(),
            missing: source.columns.iter().map(|column| column.missing.clone()).collect(),
            primary: primary.columns.clone(),
            can_fail: join.can_be_too_costly(),
            read,
        }
    }

    /// Computes into `values` the row that an index with this `order` has for a packed `row` of the source.
    pub fn compute(
        &self,
        row: &[u8],
        (order, limit): (&RowOrder, Limit),
        values: &mut Vec<Value>,
    ) -> Computed {
        values.clear();
        PackedRow::pick(row, &self.read, &self.missing, values);
        // Only the columns that are read count, since a row may be packed again with more than it was stored with.
        let bytes: u64 = values.iter().map(Value::fuel).sum();
        let usual = fuel::PAGE.min(FUEL + FUEL_PER_BYTE * bytes);
        // That release recorded every error as raised, and such a record too must go with its row.
        let is_as_in_0_2 = limit == Limit::FarMore;
        let limit = match limit {
            Limit::FarLess => usual / 4,
            Limit::Usual => usual,
            Limit::FarMore => usual * 4,
        };
        let evaluate = |expr: &Expr, row: &[Value]| match expr {
            Expr::Column(column) => Ok(row[*column].clone()),
            _ => match fuel::within(limit, || expr.eval(row, &Context::default())) {
                Some(Ok(value)) => Ok(value),
                Some(Err(error)) if error.code.is_of_a_value() || is_as_in_0_2 => {
                    Err(Cause::Raised)
                }
                Some(Err(_)) | None => Err(Cause::TooCostly),
            },
        };
        let mut failed = Vec::new();
        match self.filter.as_ref().map(|filter| evaluate(filter, values)) {
            None | Some(Ok(Value::Bool(true))) => {}
            Some(Ok(_)) => return Computed::Nothing,
            Some(Err(cause)) => failed.push((usize::MAX, cause)),
        }
        let (read, kept) = (self.read.len(), self.kept.len());
        for (column, expr) in self.kept.iter().chain(&self.computed).enumerate() {
            let is_input_missing =
                |(input, _): &(usize, _)| column >= kept && expr.columns().contains(input);
            let value = match failed.iter().any(is_input_missing) {
                true => Err(Cause::TooCostly),
                false => evaluate(expr, &values[if column < kept { 0 } else { read }..]),
            };
            failed.extend(value.as_ref().err().map(|&cause| (column, cause)));
            values.push(value.unwrap_or(Value::Null));
        }
        values.drain(..read);
        if failed.is_empty() {
            return Computed::Row;
        }
        let primary = self.primary.iter().map(|&column| {
            PackedRow::value_of(row, column).unwrap_or_else(|| self.missing[column].clone())
        });
        let mut failure =
            Failure { known: Key::EMPTY, cause: Cause::Raised, primary: Key::of(primary) };
        for by in &order.columns {
            if let Some(&(_, cause)) = failed.iter().find(|(column, _)| *column == by.column) {
                failure.cause = cause;
                break;
            }
            failure.known.push_sorted(&values[by.column], by.descending, by.nulls_first);
        }
        Computed::Failed(failure)
    }
}

impl Failure {
    /// One that every read meets. No row has it, since no primary key is empty.
    pub fn of_any_row() -> Failure {
        Failure { known: Key::EMPTY, cause: Cause::TooCostly, primary: Key::EMPTY }
    }

    pub fn shards(&self, count: u16, spreads_nulls: bool) -> std::ops::Range<u16> {
        let spreads_nulls = spreads_nulls && !Bug::KeepFailuresWithNull.is_planted();
        let shard = match (Key::shard_digest(self.known.as_bytes(), spreads_nulls), self.cause) {
            (Some(digest), _) => digest.shard(count),
            (None, Cause::Raised) if self.known.is_empty() => self.primary.shard(count),
            (None, _) => return 0..count,
        };
        shard.0..shard.0 + 1
    }

    pub fn key(&self, index: IndexId, bucket: Bucket) -> Vec<u8> {
        let [known, primary] =
            [&self.known, &self.primary].map(|it| keys::abbreviated(it.as_bytes()));
        [&keys::failures(index, bucket)[..], &known, &[self.cause as u8], &primary].concat()
    }
}

impl Layout {
    /// Whether it may have failures, so that its reads look for those.
    pub fn can_fail(&self) -> bool {
        self.computation.as_ref().is_some_and(|it| it.can_fail)
    }

    /// The error for a read of the rows with `key` in `shard`, if one that it may want could not be computed.
    pub fn failure(
        &self,
        disk: &dyn Snapshot,
        bucket: Bucket,
        key: &Key,
    ) -> Result<Option<Error>, EngineError> {
        if !self.can_fail() {
            return Ok(None);
        }
        let any_under = |rest: &[&[u8]]| {
            let prefix = [&keys::failures(self.index, bucket), &rest.concat()[..]].concat();
            let mut is_found = false;
            disk.scan(&prefix, &prefix, &mut |_, _| {
                is_found = true;
                ControlFlow::Break(())
            })?;
            Ok::<_, EngineError>(is_found)
        };
        if !any_under(&[])? {
            return Ok(None);
        }
        let mut is_wanted = any_under(&[&keys::abbreviated(key.as_bytes())])?;
        for count in 0..key.columns().count() {
            let known = key.prefix(count);
            is_wanted |=
                any_under(&[&keys::abbreviated(known.as_bytes()), &[Cause::TooCostly as u8]])?;
        }
        let message = "an indexed expression could not be computed for some row";
        Ok(is_wanted.then(|| Error::new(SqlState::UNFIT, message)))
    }
}
