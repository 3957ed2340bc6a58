//! The upquery of a many-to-many join: a batch of one side's rows, and then the list of each in the other.

use std::sync::Arc;

use async_trait::async_trait;
use weir_plan::{Derivation, Pairing, Pairs, Route, Way};
use weir_types::{Result, Row, Value};

use super::limits::BATCH_ROWS;
use super::replay::{Pieces, Probe, Replay, Rows};

pub(super) fn open(route: Arc<Route>, probes: Arc<[Probe]>, replay: &Replay) -> Box<dyn Rows> {
    let first = &parts_of(&route).1.first;
    let firsts = replay.open(&first.route, probes.iter().map(|it| it.carried(first)).collect());
    Box::new(Paired {
        route,
        probes,
        firsts,
        waiting: Vec::new(),
        batch: Vec::new(),
        seconds: None,
    })
}

fn parts_of(route: &Route) -> (&Pairs, &Pairing) {
    match (route.table.derivation.as_deref(), &route.way) {
        (Some(Derivation::Pairs(pairs)), Way::Pairs(pairing)) => (pairs, pairing),
        _ => unreachable!("it makes pairs"),
    }
}

struct Paired {
    route: Arc<Route>,
    probes: Arc<[Probe]>,
    firsts: Box<dyn Pieces>,
    /// The first side's rows that have come, each with its probe, and those whose lists are being read.
    waiting: Vec<(usize, Row)>,
    batch: Vec<(usize, Row)>,
    /// Has a probe for each row of the batch.
    seconds: Option<Box<dyn Pieces>>,
}

impl Paired {
    fn open_batch(&mut self, replay: &Replay) {
        let (pairs, Pairing { nth, second, .. }) = parts_of(&self.route);
        let on = &pairs.sides[*nth].on;
        self.batch = self.waiting.split_off(self.waiting.len().saturating_sub(BATCH_ROWS));
        self.batch.retain(|(probe, row)| {
            replay.is_live(self.probes[*probe].owner)
                && !on.iter().map(|&at| &row[at]).any(Value::is_null)
        });
        let probe = |(probe, row): &(usize, Row)| {
            let Probe { owner, mut values, .. } = self.probes[*probe].carried(second);
            values.extend(on.iter().map(|&at| row[at].clone()));
            Probe::new(owner, values)
        };
        self.seconds = Some(replay.open(&second.route, self.batch.iter().map(probe).collect()));
    }
}

#[async_trait]
impl Rows for Paired {
    async fn next(&mut self, replay: &Replay) -> Result<Option<Vec<(usize, Row)>>> {
        loop {
            if let Some(seconds) = &mut self.seconds
                && let Some(pieces) = seconds.next(replay).await?
            {
                let ((pairs, pairing), mut rows) = (parts_of(&self.route), Vec::new());
                for piece in pieces {
                    let (probe, first) = &self.batch[piece.probe];
                    rows.extend(piece.found.rows.iter().map(|second| {
                        let mut kept = [&first[..], &second[..]];
                        kept.rotate_left(pairing.nth);
                        (*probe, pairs.row(kept))
                    }));
                }
                return replay.pace(rows.len()).await.map(|()| Some(rows));
            }
            self.seconds = None;
            while self.waiting.is_empty() {
                let Some(pieces) = self.firsts.next(replay).await? else { return Ok(None) };
                for piece in pieces {
                    self.waiting.extend(piece.found.rows.into_iter().map(|row| (piece.probe, row)));
                }
            }
            self.open_batch(replay);
        }
    }
}
