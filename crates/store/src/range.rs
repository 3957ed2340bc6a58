//! The part of a lookup's rows that its selection can have any use for.
//!
//! Rows that share a key are stored in the order of the index's next column. So a filter that
//! bounds that column says where to start and stop, and so does taking the first few by it. The
//! selection still sees every row in the range: leaving out the others changes no answer.

use weir_expr::{Comparison, Expr};
use weir_plan::{Lookup, Reduce};
use weir_planted::Bug;
use weir_types::{Key, Value};

use crate::Bucket;
use crate::keys;
use crate::layout::Layout;

pub struct Range<'a> {
    layout: &'a Layout,
    bucket: Bucket,
    key: Key,
    /// The engine's key to start at, if not the first.
    pub start: Option<Vec<u8>>,
    end: Option<Vec<u8>>,
    /// The next column, and how many rows are wanted, if they are the first by it.
    first: Option<(usize, usize)>,
    /// How many rows are wanted, if any will do.
    enough: Option<usize>,
    /// The bounds of an index's first column, if they are to be applied to each of its lengths in turn.
    each_length: Option<EachLength>,
}

struct EachLength {
    /// The stored columns to start at, and to end before.
    start: Option<Vec<u8>>,
    end: Option<Vec<u8>>,
    /// Whether rows with a NULL there must be seen.
    keeps_nulls: bool,
}

impl<'a> Range<'a> {
    /// For a lookup that does not give all of the index's columns.
    pub fn of(lookup: &Lookup, layout: &'a Layout, bucket: Bucket) -> Range<'a> {
        let key = lookup.target.key().cloned().unwrap_or(Key::EMPTY);
        let (selection, column) = (&*lookup.selection, layout.columns[key.columns().count()]);
        let enough = match &selection.reduce {
            Reduce::First { order, limit } if order.is_empty() => Some(*limit),
            _ => None,
        };
        let (start, end, first, each_length) = Default::default();
        let mut range = Range { layout, bucket, key, start, end, first, enough, each_length };
        if layout.order.columns[range.key.columns().count()]
            != weir_expr::SortKey::ascending(column)
        {
            return range;
        }
        // A false test outweighs a failure, but a NULL one does not, and failures must be counted.
        let filter_can_fail = selection.filter.iter().any(Expr::can_fail);
        let keeps_nulls = filter_can_fail && !layout.table.columns[column].not_null;
        if keeps_nulls && !range.key.is_empty() {
            return range;
        }
        let tests = selection.filter.iter().flat_map(Expr::conjuncts);
        let bounds: Vec<_> = tests.filter_map(|test| bound(test, column)).collect();
        let bound = |comparisons: [Comparison; 3]| {
            bounds.iter().find(|(known, _)| comparisons.contains(known)).map(|(_, value)| *value)
        };
        let least = bound([Comparison::Gt, Comparison::Ge, Comparison::Eq]);
        let most = bound([Comparison::Lt, Comparison::Le, Comparison::Eq]);
        // A first column is stored by its length before its value. From these on, the two agree.
        let is_in_order = matches!(
            least,
            Some(Value::Int(0..) | Value::Date(_) | Value::Timestamp(_) | Value::Uuid(_))
        );
        if range.key.is_empty() && (keeps_nulls || !is_in_order) {
            let start = least.map(|value| range.prefix_with(value).split_off(keys::COLUMNS_AT));
            let end = most.map(|value| range.past(value).split_off(keys::COLUMNS_AT));
            range.each_length = least.or(most).map(|_| EachLength { start, end, keeps_nulls });
            return range;
        }
        range.start = least.map(|value| range.prefix_with(value));
        range.end = most.map(|value| range.past(value));
        if let Reduce::First { order, limit } = &selection.reduce
            && let Some(by) = order.first().filter(|by| !by.descending)
            && (!by.nulls_first || layout.table.columns[column].not_null)
            && selection.project.as_ref().map_or(Some(by.column), |all| all[by.column].as_column())
                == Some(column)
            && !(filter_can_fail || selection.project.iter().flatten().any(Expr::can_fail))
        {
            range.first = Some((column, *limit));
        }
        range
    }

    /// Whether it leaves out no row.
    pub fn is_whole(&self) -> bool {
        self.start.is_none()
            && self.end.is_none()
            && self.first.is_none()
            && self.enough.is_none()
            && self.each_length.is_none()
    }

    fn prefix_with(&self, value: &Value) -> Vec<u8> {
        let mut key = self.key.clone();
        key.push(value);
        keys::cluster_prefix(self.layout.index, self.bucket, &key)
    }

    fn past(&self, value: &Value) -> Vec<u8> {
        keys::past(&self.prefix_with(value))
    }

    /// Whether the row with this key of the engine's, and all later ones, are of no use.
    pub fn ends_before(&self, key: &[u8]) -> bool {
        self.end.as_ref().is_some_and(|end| key >= &end[..])
    }

    /// A later key of the engine's to go on from, if the row with this one and all up to there are of no use.
    #[inline]
    pub fn skip_from(&self, key: &[u8]) -> Option<Vec<u8>> {
        // Those are not this shard's rows, and are asked for by their key.
        if self.key.is_empty()
            && !Bug::ScanSpreadNullsTwice.is_planted()
            && let Some(later) = self.layout.past_spread_nulls(key)
        {
            return Some(later);
        }
        let EachLength { start, end, keeps_nulls } = self.each_length.as_ref()?;
        let (length, columns) = key.split_at(keys::COLUMNS_AT);
        match (start, end) {
            // A NULL takes one byte.
            _ if *keeps_nulls && length[keys::HEADER] == 1 => None,
            (Some(start), _) if columns < &start[..] => Some([length, start].concat()),
            (_, Some(end)) if columns >= &end[..] => Some(keys::past(length)),
            _ => None,
        }
    }

    /// Takes note that `held` rows have been selected, up to the packed `row`. Only its ties may yet be wanted.
    pub fn reach(&mut self, row: &[u8], held: usize) {
        if self.enough.is_some_and(|enough| held >= enough) {
            self.end = Some(Vec::new());
        }
        if let Some((column, _)) = self.first.take_if(|(_, limit)| held >= (*limit).max(1)) {
            self.end = Some(self.past(&self.layout.order.value(row, column)));
        }
    }
}

/// How `test` compares `column` with a constant, if it does.
fn bound(test: &Expr, column: usize) -> Option<(Comparison, &Value)> {
    let Expr::Compare(comparison, a, b) = test else { return None };
    let (comparison, value) = match (&**a, &**b) {
        (&Expr::Column(c), Expr::Literal(value)) if c == column => (*comparison, value),
        (Expr::Literal(value), &Expr::Column(c)) if c == column => (comparison.flipped(), value),
        _ => return None,
    };
    (!value.is_null()).then_some((comparison, value))
}
