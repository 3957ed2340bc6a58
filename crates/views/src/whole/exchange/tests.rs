//! The exchange's law, under feeds that skip positions, lag, differ, lose notes, and are copied a page
//! at a time while they move.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_dataflow::Delta;
use weir_store::MemoryEngine;
use weir_types::{Row, Value};

use super::*;
use crate::whole::inlets::{Inlets, Question};
use crate::whole::intake::Mail;
use crate::whole::report::{Recital, encode, lines};

const SHARDS: u16 = 3;
const ROWS: u64 = 4;

type Lines = BTreeMap<Box<[u8]>, i64>;

/// A shard's rows at a position. `spelling` is what SQL leaves open, and differs between feeds.
fn contents(shard: ShardId, position: Position, spelling: u64) -> Lines {
    let row = |n: u64| {
        let values = [n, position.0 / (u64::from(shard.0) + n + 1), spelling];
        (values.into_iter().map(|n| Value::Int(n as i64)).collect::<Row>(), 1)
    };
    lines(shard, 0, Delta { rows: (0..ROWS).map(row).collect(), errors: Vec::new() }).collect()
}

fn add(sum: &mut Lines, lines: impl IntoIterator<Item = Counted>) {
    lines.into_iter().for_each(|(line, diff)| *sum.entry(line).or_default() += diff);
    sum.retain(|_, count| *count != 0);
}

fn exchange(shards: u16, allowance: usize) -> Exchange {
    Exchange::new(
        Position(0),
        shards,
        Scratch::new(Arc::new(MemoryEngine::default()), allowance, <_>::default()),
    )
}

struct Source {
    id: FeedId,
    shard: ShardId,
    position: Position,
    events: u64,
}

impl Source {
    fn new(n: u64) -> Source {
        let (id, shard) = (FeedId(Reporter(n), 0), ShardId(n as u16 / 2));
        Source { id, shard, position: Position(1), events: 0 }
    }

    fn contents(&self) -> Lines {
        contents(self.shard, self.position, self.id.0.0 % 2)
    }

    fn span(&self) -> Span {
        Span { since: self.position, upto: None }
    }

    fn recite(&self, from: &[u8], length: usize) -> Recital {
        let mut rest = self.contents().into_iter().filter(|(line, _)| **line >= *from);
        let (lines, shards) = (rest.by_ref().take(length).collect(), vec![self.shard]);
        let (events, span) = (self.events, self.span());
        Recital { events, span, shards, lines, is_last: rest.next().is_none() }
    }

    fn move_to(&mut self, position: Position) -> Mail {
        let (close, after) = (Event::Close(self.position), self.events);
        let mut changes = self.contents().into_iter().map(|(line, count)| (line, -count)).collect();
        (self.position, self.events) = (position, after + 2);
        add(&mut changes, self.contents());
        let events = encode(&vec![close, Event::Open(position, changes.into_iter().collect())]);
        Mail::Events { feed: self.id, from: "a:1".into(), after, events: events.into() }
    }

    fn join(&self, exchange: &mut Exchange) {
        exchange.admit(self.id, vec![self.shard]).unwrap();
        exchange.learn(self.id, self.contents());
        exchange.start(self.id, self.span());
    }
}

#[test]
fn merged_lines_add_up_to_every_shard_at_one_position() {
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let exchange = exchange(SHARDS, if seed % 2 == 0 { usize::MAX } else { 600 });
        let (mut inlets, mut merged, mut advances) = (Inlets::new(exchange, 5000), Lines::new(), 0);
        let mut sources = Vec::from_iter((0..u64::from(SHARDS) * 2).map(Source::new));
        let (mut in_flight, marks) = (VecDeque::new(), Marks::default());
        for _ in 0..1000 {
            let source = &mut sources[random.random_range(0..usize::from(SHARDS) * 2)];
            let stride = 1 << random.random_range(0..3);
            let mail = source.move_to(Position((source.position.0 / stride + 1) * stride));
            match random.random_range(0..40) {
                0 => in_flight.push_back(Mail::Lost(source.id.0)),
                1 => {}
                _ => in_flight.push_back(mail),
            }
            let arrived = in_flight.drain(..random.random_range(0..=in_flight.len()));
            arrived.for_each(|mail| inlets.read(mail).unwrap());
            if let Some(Question { recite, attempt, .. }) = inlets.next_question() {
                let recital =
                    sources[recite.0.0.0 as usize].recite(&recite.1, random.random_range(1..4));
                inlets.recited(recite.0, attempt, Some(recital)).unwrap();
            }
            let Some(position) = inlets.exchange.advance(&marks) else { continue };
            inlets
                .exchange
                .pay(&marks, |lines| {
                    add(&mut merged, lines.to_vec());
                    Ok(())
                })
                .unwrap();
            for shard in (0..SHARDS).map(ShardId) {
                let own = merged.clone().into_iter().filter(|(line, _)| shard_of(line) == shard);
                let copies = [0, 1].map(|spelling| contents(shard, position, spelling));
                assert!(copies.contains(&own.collect()), "seed {seed}, at {position}");
            }
            advances += 1;
        }
        assert!(advances > 10, "seed {seed} advanced {advances} times");
    }
}

#[test]
fn a_feed_that_says_nothing_moves_with_its_mark_and_a_stalled_copy_holds_nothing_back() {
    let (mut exchange, [stalled, live]) = (exchange(1, usize::MAX), [0, 1].map(Source::new));
    [&stalled, &live].into_iter().for_each(|source| source.join(&mut exchange));
    let marks = |at| Marks::from_iter([(stalled.id.0, Position(1)), (live.id.0, Position(at))]);
    assert_eq!(exchange.advance(&marks(5)), Some(Position(5)));
    assert_eq!(exchange.advance(&marks(5)), None);
    exchange.receive(live.id, Event::Close(Position(6))).unwrap();
    assert_eq!(exchange.advance(&marks(9)), Some(Position(6)));
}

#[test]
fn a_row_that_changed_and_changed_back_was_not_steady() {
    let (mut exchange, source) = (exchange(1, usize::MAX), Source::new(0));
    source.join(&mut exchange);
    let mut advance = |mark, touches: &[(u64, u64, i64)]| {
        for &(closed, opened, diff) in touches {
            let changes = source.contents().into_keys().take(diff.unsigned_abs() as usize);
            let open = Event::Open(Position(opened), changes.map(|line| (line, diff)).collect());
            exchange.receive(source.id, Event::Close(Position(closed))).unwrap();
            exchange.receive(source.id, open).unwrap();
        }
        let (marks, mut paid) = (Marks::from_iter([(source.id.0, Position(mark))]), 0);
        let position = exchange.advance(&marks).unwrap();
        exchange
            .pay(&marks, |lines| {
                paid += lines.len() as u64;
                Ok(())
            })
            .unwrap();
        (exchange.steady_since().0, position.0, paid)
    };
    assert_eq!(advance(3, &[(1, 2, 0)]), (1, 3, ROWS));
    assert_eq!(advance(6, &[(3, 4, -1), (4, 5, 1)]), (5, 6, 0));
    // Nothing is known of a position at which the feed was not exact.
    assert_eq!(advance(8, &[(6, 8, 0)]), (8, 8, 0));
}
