//! Joins, by each [`Method`].

use std::collections::VecDeque;

use weir_expr::Expr;
use weir_plan::JoinKind;
use weir_types::{HashMap, Key, Lease, Result, Row, Value, fuel};

use super::merge::Merge;
use super::{BoxCursor, Cursor, Next, Run, concat, pull};
use crate::limits::{BATCH_ROWS, CURSOR_BYTES, FIRST_LOOKAHEAD, LOOKAHEAD_BYTES, ROW_FUEL};
use crate::step::{HashKey, Join, Method, Step};

pub(super) fn open<'a>(join: &'a Join, params: &Row) -> BoxCursor<'a> {
    let (left, params) = (Some(super::open(&join.left, params)), params.clone());
    match &join.method {
        Method::Probe(arguments) => Box::new(Probe {
            join,
            arguments,
            left,
            params,
            probes: VecDeque::new(),
            lookahead: FIRST_LOOKAHEAD,
            scratch: Vec::new(),
            lease: None,
        }),
        Method::Merge(arguments, order) => {
            let (merge, rows) = (Merge::new(order), Vec::new());
            Box::new(MergeJoin { join, arguments, left, params, merge, rows, lease: None })
        }
        Method::Hash(keys) => Box::new(Hash {
            join,
            keys,
            left: left.expect("it was opened"),
            right: Some(super::open(&join.right, &params)),
            params,
            partners: HashMap::default(),
            current: None,
            lease: None,
        }),
    }
}

/// A cursor over the right side of `join` for one `left` row.
fn open_right<'a>(
    join: &'a Join,
    arguments: &[Expr],
    (left, params): (&Row, &Row),
    run: &Run,
) -> Result<BoxCursor<'a>> {
    let (context, mut failure) = (run.context(params), None);
    let value = |argument: &Expr| {
        argument.eval(left, &context).unwrap_or_else(|error| {
            failure = Some(error);
            Value::Null
        })
    };
    let params = params.iter().cloned().chain(arguments.iter().map(value)).collect();
    failure.map_or_else(|| Ok(super::open(&join.right, &params)), Err)
}

/// A left row, part of the way through its partners.
struct Seeker {
    row: Row,
    is_matched: bool,
}

/// What becomes of a left row when it has met a candidate.
enum Meeting {
    /// This comes out, if anything, and more candidates are wanted.
    GoesOn(Option<Row>),
    /// Likewise, but the left row is done with.
    Ends(Option<Row>),
}

impl Seeker {
    /// Meets the next candidate, or `None` if there are no more.
    fn meet(
        &mut self,
        join: &Join,
        right: Option<&Row>,
        params: &Row,
        run: &Run,
    ) -> Result<Meeting> {
        let Some(right) = right else {
            let padding = std::iter::repeat_n(Value::Null, join.right_width);
            return Ok(Meeting::Ends(match join.kind {
                JoinKind::Left if !self.is_matched => {
                    Some(self.row.iter().cloned().chain(padding).collect())
                }
                JoinKind::Anti => Some(self.row.clone()),
                _ => None,
            }));
        };
        let needs_pair = join.kind.keeps_right() || !join.residual.is_empty();
        let pair = needs_pair.then(|| concat(&self.row, right));
        if !join.residual.is_empty()
            && !run.passes(&join.residual, pair.as_ref().expect("made"), params)?
        {
            return Ok(Meeting::GoesOn(None));
        }
        self.is_matched = true;
        Ok(match join.kind {
            JoinKind::Inner | JoinKind::Left => Meeting::GoesOn(pair),
            JoinKind::Semi => Meeting::Ends(Some(self.row.clone())),
            JoinKind::Anti => Meeting::Ends(None),
        })
    }
}

/// A nested-loop join. While its rows are at hand it reads no further than it must. When a probe has to
/// wait, it starts those of the next left rows too, so that their requests share the round trip.
struct Probe<'a> {
    join: &'a Join,
    arguments: &'a [Expr],
    /// Absent once it has ended or failed.
    left: Option<BoxCursor<'a>>,
    params: Row,
    /// An error that was met ahead of its turn stands in the queue, since its turn may never come.
    probes: VecDeque<Result<Started<'a>>>,
    lookahead: usize,
    /// Room for the parameters of a lookup.
    scratch: Vec<Value>,
    lease: Option<Lease>,
}

struct Started<'a> {
    seeker: Seeker,
    right: BoxCursor<'a>,
    /// What `right` said when it was asked ahead of its turn.
    said: Option<Result<Next>>,
}

impl<'a> Probe<'a> {
    /// Adds what the left side has said to the queue, and says whether that was a row or an error.
    fn start(&mut self, said: Result<Next>, run: &Run) -> bool {
        let started = match said {
            Ok(Next::Pending) => return false,
            Ok(Next::End) => {
                self.left = None;
                return false;
            }
            Ok(Next::Row(row)) => {
                open_right(self.join, self.arguments, (&row, &self.params), run).map(|right| {
                    Started { seeker: Seeker { row, is_matched: false }, right, said: None }
                })
            }
            Err(error) => Err(error),
        };
        self.left.take_if(|_| started.is_err());
        self.probes.push_back(started);
        true
    }

    fn next_left(&mut self, run: &mut Run) -> Result<Next> {
        self.left.as_mut().map_or(Ok(Next::End), |left| left.next(run))
    }

    /// What the join makes of a `left` row, if it only looks up one row by its key, and that is at hand.
    fn look_up(&mut self, left: &Row, run: &Run) -> Option<Option<Row>> {
        let Step::Scan(scan) = &self.join.right else { return None };
        (scan.is_single && self.join.residual.is_empty()).then_some(())?;
        self.scratch.clear();
        self.scratch.extend_from_slice(&self.params);
        for argument in self.arguments {
            self.scratch.push(left[argument.as_column()?].clone());
        }
        let prefix = scan.only_row(&self.scratch, run)?;
        fuel::count(ROW_FUEL);
        let own = left.iter().cloned();
        Some(match (self.join.kind, prefix.rows.next_at(&mut 0)) {
            (JoinKind::Inner | JoinKind::Left, Some(right)) => {
                Some(own.chain(scan.pick(right)).collect())
            }
            (JoinKind::Left, None) => {
                Some(own.chain(std::iter::repeat_n(Value::Null, self.join.right_width)).collect())
            }
            (JoinKind::Semi, Some(_)) | (JoinKind::Anti, None) => Some(left.clone()),
            (JoinKind::Inner | JoinKind::Semi, None) | (JoinKind::Anti, Some(_)) => None,
        })
    }

    fn look_ahead(&mut self, run: &mut Run) -> Result<()> {
        let mut bytes = 0;
        for at in 1..self.lookahead {
            let (may_start, is_spent, is_past_end) =
                (bytes < LOOKAHEAD_BYTES, run.is_spent(), at == self.probes.len());
            let mut start_next = || {
                let said = self.next_left(run);
                self.start(said, run)
            };
            if is_spent || is_past_end && !(may_start && start_next()) {
                break;
            }
            let Ok(probe) = &mut self.probes[at] else { break };
            bytes += CURSOR_BYTES + probe.seeker.row.heap_size();
            if probe.said.is_none() {
                probe.said =
                    Some(probe.right.next(run)).filter(|said| !matches!(said, Ok(Next::Pending)));
            }
        }
        self.lease = None;
        self.lease = run.charge(bytes)?;
        Ok(())
    }
}

impl Cursor for Probe<'_> {
    fn next(&mut self, run: &mut Run) -> Result<Next> {
        loop {
            if self.probes.is_empty() {
                let Some(input) = &mut self.left else { return Ok(Next::End) };
                let left = pull!(input, run);
                match self.look_up(&left, run) {
                    Some(Some(row)) => return Ok(Next::Row(row)),
                    Some(None) => continue,
                    None => _ = self.start(Ok(Next::Row(left)), run),
                }
            }
            let probe = self.probes[0].as_mut().map_err(|error| error.clone())?;
            let right = match probe.said.take().unwrap_or_else(|| probe.right.next(run))? {
                Next::Row(row) => Some(row),
                Next::End => None,
                Next::Pending => {
                    self.look_ahead(run)?;
                    return Ok(Next::Pending);
                }
            };
            let row = match probe.seeker.meet(self.join, right.as_ref(), &self.params, run)? {
                Meeting::GoesOn(row) => row,
                Meeting::Ends(row) => {
                    // Whoever has used up all that was started ahead will probably want much more.
                    if self.probes.len() == 2 {
                        self.lookahead = BATCH_ROWS.min(2 * self.lookahead);
                    }
                    self.probes.pop_front();
                    row
                }
            };
            if let Some(row) = row {
                return Ok(Next::Row(row));
            }
        }
    }
}

/// An inner join of some rows to a list each, in the order of the lists' rows.
struct MergeJoin<'a> {
    join: &'a Join,
    arguments: &'a [Expr],
    /// Absent once all its rows have been read.
    left: Option<BoxCursor<'a>>,
    params: Row,
    merge: Merge<'a>,
    /// The left row of each list.
    rows: Vec<Row>,
    lease: Option<Lease>,
}

impl Cursor for MergeJoin<'_> {
    fn next(&mut self, run: &mut Run) -> Result<Next> {
        while let Some(left) = &mut self.left {
            match left.next(run)? {
                Next::Row(row) => {
                    let lease = self.lease.get_or_insert_with(|| run.lease());
                    lease.grow(CURSOR_BYTES + row.heap_size())?;
                    self.merge.add(open_right(
                        self.join,
                        self.arguments,
                        (&row, &self.params),
                        run,
                    )?);
                    self.rows.push(row);
                }
                Next::End => self.left = None,
                Next::Pending => return Ok(Next::Pending),
            }
        }
        loop {
            let pair = match self.merge.next_with_list(run)? {
                (Next::Row(right), list) => concat(&self.rows[list], &right),
                (other, _) => return Ok(other),
            };
            if run.passes(&self.join.residual, &pair, &self.params)? {
                return Ok(Next::Row(pair));
            }
        }
    }
}

struct Hash<'a> {
    join: &'a Join,
    keys: &'a [HashKey],
    left: BoxCursor<'a>,
    /// Absent once its rows are held. It is read only when there is a left row.
    right: Option<BoxCursor<'a>>,
    params: Row,
    partners: HashMap<Key, Vec<Row>>,
    /// A left row, its key unless that matches nothing, and how many candidates it has met.
    current: Option<(Seeker, Option<Key>, usize)>,
    lease: Option<Lease>,
}

impl Hash<'_> {
    fn key(&self, side: fn(&HashKey) -> &Expr, row: &Row, run: &Run) -> Result<Option<Key>> {
        let mut key = Key::EMPTY;
        for part in self.keys {
            let value = side(part).eval(row, &run.context(&self.params))?;
            if value.is_null() && !part.null_safe {
                return Ok(None);
            }
            key.push(&value);
        }
        Ok(Some(key))
    }

    /// Reads the right side, and says whether it has come to the end.
    fn gather(&mut self, run: &mut Run) -> Result<bool> {
        let one_is_enough = !self.join.kind.keeps_right() && self.join.residual.is_empty();
        while let Some(right) = &mut self.right {
            let row = match right.next(run)? {
                Next::Row(row) => row,
                Next::End => break,
                Next::Pending => return Ok(false),
            };
            let Some(key) = self.key(|key| &key.right, &row, run)? else { continue };
            let (lease, key_bytes) =
                (self.lease.get_or_insert_with(|| run.lease()), key.heap_size());
            let same_key = self.partners.entry(key).or_default();
            if same_key.is_empty() {
                lease.grow(size_of::<(Key, Vec<Row>, [Row; 4])>() + key_bytes)?;
            } else if one_is_enough {
                continue;
            }
            lease.hold(std::slice::from_ref(&row))?;
            same_key.push(row);
            if one_is_enough && self.keys.is_empty() {
                break;
            }
        }
        self.right = None;
        Ok(true)
    }
}

impl Cursor for Hash<'_> {
    fn next(&mut self, run: &mut Run) -> Result<Next> {
        loop {
            if self.current.is_none() {
                let row = pull!(self.left, run);
                let key = self.key(|key| &key.left, &row, run)?;
                self.current = Some((Seeker { row, is_matched: false }, key, 0));
            }
            if !self.gather(run)? || run.must_yield() {
                return Ok(Next::Pending);
            }
            let (seeker, key, met) = self.current.as_mut().expect("it was set above");
            let right = key.as_ref().and_then(|key| self.partners.get(key)?.get(*met));
            *met += 1;
            let row = match seeker.meet(self.join, right, &self.params, run)? {
                Meeting::GoesOn(row) => row,
                Meeting::Ends(row) => {
                    self.current = None;
                    row
                }
            };
            if let Some(row) = row {
                return Ok(Next::Row(row));
            }
        }
    }
}
