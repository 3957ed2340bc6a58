//! Chooses the cursor for a join, and has what those which run the right side for each left row share.

use smallvec::SmallVec;
use weir_expr::Expr;
use weir_plan::{Heads, JoinKind};
use weir_types::{Key, Result, Row};

use super::batch::{Datum, Tuple};
use super::hash_join::HashJoin;
use super::merge_join::MergeJoin;
use super::probe::Probe;
use super::{Batch, BoxCursor, Input, Operands, Run, lookup};
use crate::limits::PULLED_ROWS;
use crate::step::{Join, Limit, Method, Scan, Step};

/// The keys of one batch. Most pages need no allocation for them.
pub(super) type Keys = SmallVec<[Key; 32]>;

pub(super) fn open<'a>(join: &'a Join, params: &Row, run: &mut Run) -> BoxCursor<'a> {
    if let Some(lookup) = lookup::open(join, params, run) {
        return lookup;
    }
    let left = super::open(&join.left, params, run);
    match &join.method {
        Method::Probe(arguments) => {
            Box::new(Probe::new(join, left, Right::new(join, arguments, params), run))
        }
        Method::Merge(arguments, lists) => {
            Box::new(MergeJoin::new(join, left, Right::new(join, arguments, params), lists, run))
        }
        Method::Hash(keys, seek) => {
            Box::new(HashJoin::new(join, (keys, seek.as_deref()), left, params.clone(), run))
        }
    }
}

/// How many left rows to read when `most` rows are wanted, and each may give any number. A reader that asks for
/// many probably wants all.
pub(super) fn left_rows_for(most: usize) -> usize {
    if most >= PULLED_ROWS / 4 { PULLED_ROWS / 4 } else { 1 }
}

/// Gives what `join` makes of a `left` row whose partners have all been tried, if anything.
pub(super) fn give_alone(join: &Join, left: Tuple, is_matched: bool, out: &mut Batch) -> bool {
    let gives = match join.kind {
        JoinKind::Inner => false,
        JoinKind::Semi => is_matched,
        JoinKind::Left | JoinKind::Anti => !is_matched,
    };
    if gives {
        out.push_tuple(left);
        out.push_nulls(if join.kind.keeps_right() { join.right_width } else { 0 });
    }
    gives
}

/// The right side of a join, which sees some values of each left row as more parameters.
#[derive(Clone)]
pub(super) struct Right<'a> {
    step: &'a Step,
    arguments: &'a [Expr],
    /// The join's own parameters.
    pub params: Row,
}

/// A right side that only takes the first rows of one key which pass some tests. It needs no cursor of its own.
#[derive(Clone, Copy)]
pub(super) struct Listing<'a> {
    pub scan: &'a Scan,
    pub tests: &'a [Expr],
    pub limit: Option<usize>,
}

impl<'a> Right<'a> {
    pub fn new(join: &'a Join, arguments: &'a [Expr], params: &Row) -> Self {
        Right { step: &join.right, arguments, params: params.clone() }
    }

    /// How many of a left row's first columns hold all its arguments, if those are plain.
    pub fn columns_needed(&self) -> usize {
        self.arguments.iter().filter_map(Expr::as_column).max().map_or(0, |last| last + 1)
    }

    /// The same, if it is a listing of a table that the transaction has not written to.
    pub fn listing(&self, run: &Run) -> Option<Listing<'a>> {
        let (scan, tests, limit) = self.step.as_list()?;
        let limit = match limit {
            Some(limit) => Some(self.count_of(limit)?),
            None => None,
        };
        let is_stored = run.is_untouched(scan.access.table);
        (is_stored && self.has_plain_key(scan)).then_some(Listing { scan, tests, limit })
    }

    /// How many rows `limit` takes, if that is all that it does, and is the same for every left row.
    fn count_of(&self, limit: &Limit) -> Option<usize> {
        let Limit { partition, offset: None, with_ties: false, numbering: None, .. } = limit else {
            return None;
        };
        let count = match limit.count.as_ref()? {
            Expr::Param(number) => self.params.get(*number)?,
            count => count.as_literal()?,
        };
        usize::try_from(count.as_int()?).ok().filter(|&count| count > 0 && partition.is_empty())
    }

    /// Whether the key of `scan` can be made with no expression computed.
    fn has_plain_key(&self, scan: &Scan) -> bool {
        let known = self.params.len() + self.arguments.len();
        let is_plain = |(expr, _): &(Expr, bool)| match expr {
            Expr::Param(number) => *number < known,
            _ => matches!(expr, Expr::Literal(_)),
        };
        self.has_plain_arguments() && scan.access.key.iter().all(is_plain)
    }

    fn has_plain_arguments(&self) -> bool {
        self.arguments.iter().all(|argument| matches!(argument, Expr::Column(_)))
    }

    /// Makes `key`, which is empty, the [plain](Self::has_plain_key) key of `scan` for a `left` row. Says whether
    /// any row can have it.
    #[inline]
    pub fn key(&self, scan: &Scan, left: Tuple, key: &mut Key) -> bool {
        scan.access.key.iter().all(|(expr, null_safe)| {
            let value = match expr {
                Expr::Param(number) => match self.params.get(*number) {
                    Some(value) => Datum::Unpacked(value),
                    None => self.argument(number - self.params.len(), left),
                },
                _ => Datum::Unpacked(expr.as_literal().expect("it is plain")),
            };
            value.push_to(key);
            *null_safe || !value.is_null()
        })
    }

    #[inline]
    fn argument<'b>(&self, nth: usize, left: Tuple<'b>) -> Datum<'b> {
        left.get(self.arguments[nth].as_column().expect("it is plain"))
    }

    /// Whether it starts from a key that no left row has a part in, and may ask for that while the first is awaited. A
    /// transaction would have to record the read.
    pub fn may_start_early(&self, run: &Run) -> bool {
        self.arguments.is_empty()
            && run.scope.is_none()
            && run.has_requests()
            && first_scan(self.step).is_some_and(|scan| !scan.access.key.is_empty())
    }

    /// Whether any of `exprs` depends on the left row.
    pub fn is_read_by<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> bool {
        let is_argument = |expr: &Expr| matches!(expr, Expr::Param(n) if *n >= self.params.len());
        exprs.into_iter().any(|expr| expr.contains(&is_argument))
    }

    /// Its parameters for a `left` row, if its arguments are all columns.
    pub fn plain_params(&self, left: Tuple) -> Row {
        let arguments = (0..self.arguments.len()).map(|nth| self.argument(nth, left).to_value());
        self.params.iter().cloned().chain(arguments).collect()
    }

    /// Its rows for a `left` row, if its arguments can be [computed](Run::compute).
    pub fn open(&self, left: Tuple, run: &mut Run) -> Option<Input<'a>> {
        let params = match self.arguments {
            [] => Ok(self.params.clone()),
            _ if self.has_plain_arguments() => Ok(self.plain_params(left)),
            arguments => {
                let operands = Operands::of(arguments, run);
                let params = run.compute_on(&operands, left, |run, left| {
                    let context = run.context(&self.params);
                    let values = arguments.iter().map(|argument| argument.eval(left, &context));
                    self.params.iter().cloned().map(Ok).chain(values).collect::<Result<Row>>()
                });
                params.transpose()?
            }
        };
        Some(params.map_or_else(Input::failing, |params| super::open(self.step, &params, run)))
    }

    /// Has the processor load the head that it will read first for each of the `lefts`.
    pub fn prefetch<'b>(&self, lefts: impl Iterator<Item = Tuple<'b>>, run: &Run) {
        let Some(scan) = first_scan(self.step).filter(|scan| self.has_plain_key(scan)) else {
            return;
        };
        let mut keys = Keys::new();
        for left in lefts {
            let mut key = Key::EMPTY;
            keys.extend(self.key(scan, left, &mut key).then_some(key));
        }
        run.snapshot.prefetch(scan.heads(&keys));
    }
}

impl Scan {
    /// What it first asks for, at each of `keys`.
    #[inline]
    pub(super) fn heads<'k>(&self, keys: &'k [Key]) -> Heads<'k> {
        Heads { reverse: self.reverse, ..Heads::new(self.access.index, keys, self.first_rows) }
    }
}

/// The scan that `step` reads before any other.
fn first_scan(step: &Step) -> Option<&Scan> {
    match step {
        Step::Scan(scan) => Some(scan),
        Step::Filter { input, .. } | Step::Project { input, .. } | Step::Limit { input, .. } => {
            first_scan(input)
        }
        Step::Join(join) => first_scan(&join.left),
        Step::Sort(sort) => first_scan(&sort.input),
        Step::Aggregate(grouping) => first_scan(&grouping.input),
        _ => None,
    }
}
