//! Joins, by each [`Method`].

use std::collections::VecDeque;

use weir_expr::Expr;
use weir_plan::JoinKind;
use weir_types::{Key, Lease, Result, Row, Value, fuel};

use super::hash_join::HashJoin;
use super::merge::Merge;
use super::{BoxCursor, Cursor, Next, Run, give, pull, put_back};
use crate::limits::{BATCH_ROWS, CURSOR_BYTES, FIRST_LOOKAHEAD, LOOKAHEAD_BYTES, ROW_FUEL};
use crate::step::{Join, Method, Step};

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
            lease: None,
        }),
        Method::Merge(arguments, order) => {
            let (merge, (rows, width, held, lease)) = (Merge::new(order), Default::default());
            Box::new(MergeJoin { join, arguments, left, params, merge, rows, width, held, lease })
        }
        Method::Hash(keys, seek) => Box::new(HashJoin::new(
            join,
            (keys, seek.as_deref()),
            left.expect("it was opened"),
            params,
        )),
    }
}

/// A cursor over the right side of `join` for one `left` row, if its arguments can be [computed](Run::compute).
fn open_right<'a>(
    join: &'a Join,
    arguments: &[Expr],
    (left, params): (&[Value], &Row),
    run: &Run,
) -> Result<Option<BoxCursor<'a>>> {
    let params = run.compute(|| {
        let (context, mut failure) = (run.context(params), None);
        let value = |argument: &Expr| {
            argument.eval(left, &context).unwrap_or_else(|error| {
                failure = Some(error);
                Value::Null
            })
        };
        let params = params.iter().cloned().chain(arguments.iter().map(value)).collect();
        failure.map_or(Ok(params), Err)
    })?;
    Ok(params.map(|params| super::open(&join.right, &params)))
}

/// A left row, part of the way through its partners.
pub(super) struct Seeker {
    pub row: Row,
    pub is_matched: bool,
}

/// What becomes of a left row when it has met a candidate.
pub(super) struct Meeting {
    /// Whether a row has come out.
    pub gives: bool,
    /// Whether the left row is done with.
    pub ends: bool,
}

impl Seeker {
    /// Meets the candidate that is on `out` from `start`, or `None` if there are no more. Leaves in its
    /// place whatever row comes out. If that cannot be [computed](Run::compute), hands the candidate back.
    pub fn meet(
        &mut self,
        (join, params): (&Join, &Row),
        start: Option<usize>,
        run: &Run,
        out: &mut Vec<Value>,
    ) -> Result<Result<Meeting, Row>> {
        let Some(start) = start else {
            let gives = matches!(join.kind, JoinKind::Left | JoinKind::Anti) && !self.is_matched;
            if gives {
                out.extend_from_slice(&self.row);
                pad(join, out);
            }
            return Ok(Ok(Meeting { gives, ends: true }));
        };
        out.extend_from_slice(&self.row);
        out[start..].rotate_right(self.row.len());
        let Some(is_match) = run.passes(&join.residual, &out[start..], params)? else {
            return Ok(Err(out.drain(start..).skip(self.row.len()).collect()));
        };
        self.is_matched |= is_match;
        let gives = is_match && join.kind != JoinKind::Anti;
        match gives {
            true if join.kind.keeps_right() => {}
            true => out.truncate(start + self.row.len()),
            false => out.truncate(start),
        }
        Ok(Ok(Meeting { gives, ends: is_match && !join.kind.keeps_right() }))
    }
}

/// Adds what `join` gives after a left row that has no partner.
fn pad(join: &Join, out: &mut Vec<Value>) {
    if join.kind.keeps_right() {
        out.resize(out.len() + join.right_width, Value::Null);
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
    lease: Option<Lease>,
}

struct Started<'a> {
    seeker: Seeker,
    right: BoxCursor<'a>,
    /// What `right` said when it was asked ahead of its turn.
    said: Option<Result<Next<Row>>>,
}

impl<'a> Probe<'a> {
    /// Adds what the left side has said to the queue, and says whether that was a row or an error.
    fn start(&mut self, said: Result<Next<Row>>, run: &Run) -> bool {
        let started = match said {
            Ok(Next::Pending) => return false,
            Ok(Next::End) => {
                self.left = None;
                return false;
            }
            Ok(Next::Row(row)) => {
                let right = open_right(self.join, self.arguments, (&row, &self.params), run);
                let Some(right) = right.transpose() else {
                    put_back(self.left.as_mut().expect("it has given a row"), row);
                    return false;
                };
                right.map(|right| Started {
                    seeker: Seeker { row, is_matched: false },
                    right,
                    said: None,
                })
            }
            Err(error) => Err(error),
        };
        self.left.take_if(|_| started.is_err());
        self.probes.push_back(started);
        true
    }

    /// Joins the left row that is on `out` from `start`, if that only looks up one row by its key, and the
    /// row is at hand. Says whether a row comes out.
    fn look_up(&mut self, (out, start): (&mut Vec<Value>, usize), run: &mut Run) -> Option<bool> {
        let Step::Scan(scan) = &self.join.right else { return None };
        (scan.is_single && self.join.residual.is_empty()).then_some(())?;
        let (params, left) = (&self.params, &out[start..]);
        let value = |expr: &Expr| match *expr {
            Expr::Param(number) if number < params.len() => Some(&params[number]),
            Expr::Param(number) => Some(&left[self.arguments[number - params.len()].as_column()?]),
            _ => None,
        };
        let mut key = Key::EMPTY;
        for (expr, _) in &scan.access.key {
            key.push(expr.as_literal().or_else(|| value(expr)).filter(|value| !value.is_null())?);
        }
        let prefix = scan.only_row(key, run)?;
        fuel::count(ROW_FUEL);
        match (self.join.kind, prefix.rows.next_at(&mut 0)) {
            (JoinKind::Inner | JoinKind::Left, Some(right)) => scan.pick(right, out),
            (JoinKind::Left | JoinKind::Anti, None) => pad(self.join, out),
            (JoinKind::Semi, Some(_)) => {}
            (JoinKind::Inner | JoinKind::Semi, None) | (JoinKind::Anti, Some(_)) => {
                out.truncate(start);
                return Some(false);
            }
        }
        Some(true)
    }

    fn look_ahead(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<()> {
        let mut bytes = 0;
        for at in 1..self.lookahead {
            let (may_start, is_spent, is_past_end) =
                (bytes < LOOKAHEAD_BYTES, run.is_spent(), at == self.probes.len());
            let mut start_next = || {
                let said = self.left.as_mut().map_or(Ok(Next::End), |left| left.next_row(run, out));
                self.start(said, run)
            };
            if is_spent || is_past_end && !(may_start && start_next()) {
                break;
            }
            let Ok(probe) = &mut self.probes[at] else { break };
            bytes += CURSOR_BYTES + probe.seeker.row.heap_size();
            if probe.said.is_none() {
                probe.said = Some(probe.right.next_row(run, out))
                    .filter(|said| !matches!(said, Ok(Next::Pending)));
            }
        }
        self.lease = None;
        self.lease = run.charge(bytes)?;
        Ok(())
    }
}

impl Cursor for Probe<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        loop {
            if self.probes.is_empty() {
                let Some(input) = &mut self.left else { return Ok(Next::End) };
                let start = pull!(input, run, out);
                match self.look_up((out, start), run) {
                    Some(true) => return Ok(Next::Row(())),
                    Some(false) => continue,
                    None => {}
                }
                if !self.start(Ok(Next::Row(out.drain(start..).collect())), run) {
                    return Ok(Next::Pending);
                }
            }
            let (probe, start) = (self.probes[0].as_mut().map_err(|e| e.clone())?, out.len());
            let said = match probe.said.take().transpose()? {
                Some(Next::Row(row)) => give(&row, out),
                Some(_) => Next::End,
                None => probe.right.next(run, out)?,
            };
            let right = match said {
                Next::Row(()) => Some(start),
                Next::End => None,
                Next::Pending => return self.look_ahead(run, out).map(|()| Next::Pending),
            };
            let meeting = match probe.seeker.meet((self.join, &self.params), right, run, out)? {
                Ok(meeting) => meeting,
                Err(candidate) => return Ok(put_back(&mut probe.right, candidate)),
            };
            if meeting.ends {
                // Whoever has used up all that was started ahead will probably want much more.
                if self.probes.len() == 2 {
                    self.lookahead = BATCH_ROWS.min(2 * self.lookahead);
                }
                self.probes.pop_front();
            }
            if meeting.gives {
                return Ok(Next::Row(()));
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
    /// The left row of each list, side by side, and the columns in one.
    rows: Vec<Value>,
    width: usize,
    /// A joined row that has yet to be tested.
    held: Option<Row>,
    lease: Option<Lease>,
}

impl Cursor for MergeJoin<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        while let Some(left) = &mut self.left {
            let start = self.rows.len();
            match left.next(run, &mut self.rows)? {
                Next::Row(()) => {
                    let row = &self.rows[start..];
                    let Some(list) =
                        open_right(self.join, self.arguments, (row, &self.params), run)?
                    else {
                        return Ok(put_back(left, self.rows.drain(start..).collect()));
                    };
                    let bytes = size_of_val(row) + row.iter().map(Value::heap_size).sum::<usize>();
                    self.lease.get_or_insert_with(|| run.lease()).grow(CURSOR_BYTES + bytes)?;
                    self.merge.add(list);
                    self.width = row.len();
                }
                Next::End => self.left = None,
                Next::Pending => return Ok(Next::Pending),
            }
        }
        loop {
            let (start, residual) = (out.len(), &self.join.residual);
            if let Some(row) = self.held.take() {
                give(&row, out);
            } else {
                let list = match self.merge.next_list(run, out)? {
                    Next::Row(list) => list,
                    Next::End => return Ok(Next::End),
                    Next::Pending => return Ok(Next::Pending),
                };
                out.extend_from_slice(&self.rows[list * self.width..][..self.width]);
                self.merge.take(out);
            }
            match run.passes(residual, &out[start..], &self.params)? {
                Some(true) => return Ok(Next::Row(())),
                Some(false) => out.truncate(start),
                None => {
                    self.held = Some(out.drain(start..).collect());
                    return Ok(Next::Pending);
                }
            }
        }
    }
}
