//! The exchange's law, under feeds that skip positions, lag, differ, die and come back.

use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_types::{ReaderId, Row, Value};

use super::*;

const SHARDS: u16 = 3;

/// A shard's one row at a position. `spelling` is what SQL leaves open, and differs between feeds.
fn line(shard: ShardId, position: Position, spelling: u64) -> Line {
    let values = [shard.0.into(), position.0 / (u64::from(shard.0) + 1), spelling];
    (0, Ok(values.into_iter().map(|n| Value::Int(n as i64)).collect::<Row>()))
}

struct Source {
    id: FeedId,
    shard: ShardId,
    position: Position,
    number: u64,
}

impl Source {
    fn line(&self) -> Line {
        line(self.shard, self.position, self.id.0 % 2)
    }

    fn exact(&self, changes: Vec<(ShardId, Line, i64)>) -> Exact {
        Exact { since: self.position, upto: self.position, changes }
    }

    fn snapshot(&self) -> Snapshot {
        let exact = self.exact(vec![(self.shard, self.line(), 1)]);
        Snapshot { number: self.number, shards: vec![self.shard], exact }
    }

    fn move_to(&mut self, position: Position) -> Bulletin {
        let before = self.line();
        (self.position, self.number) = (position, self.number + 1);
        let exacts = vec![self.exact(vec![(self.shard, before, -1), (self.shard, self.line(), 1)])];
        Bulletin {
            reader: ReaderId(1),
            feed: self.id,
            from: "a:1".into(),
            number: self.number,
            retired: vec![],
            exacts,
        }
    }
}

fn assert_exact(merged: &Bag, position: Position) {
    let lines: Vec<_> = merged.iter().collect();
    assert_eq!(lines.len(), usize::from(SHARDS), "{lines:?} at {position}");
    for shard in (0..SHARDS).map(ShardId) {
        let found =
            [0, 1].iter().any(|&spelling| lines.contains(&(line(shard, position, spelling), 1)));
        assert!(found, "{lines:?} at {position}");
    }
}

#[test]
fn merged_lines_add_up_to_every_shard_at_one_position() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut exchange, mut merged, mut advances) = (Exchange::new(SHARDS), Bag::default(), 0);
        let source = |n| Source {
            id: FeedId(n),
            shard: ShardId(n as u16 / 2),
            position: Position(0),
            number: 0,
        };
        let mut sources: Vec<Source> = (0..u64::from(SHARDS) * 2).map(source).collect();
        for _ in 0..1000 {
            let source = &mut sources[random.random_range(0..usize::from(SHARDS) * 2)];
            let stride = 1 << random.random_range(0..3);
            let bulletin = source.move_to(Position((source.position.0 / stride + 1) * stride));
            match random.random_range(0..20) {
                0 => exchange.forget(source.id),
                1 => continue,
                _ if exchange.expects(source.id) == Some(bulletin.number) => {
                    exchange.receive(bulletin)
                }
                _ => exchange.adopt(source.id, source.snapshot()),
            }
            if let Some((position, lines)) = exchange.advance() {
                lines.into_iter().for_each(|(line, diff)| merged.add(line, diff));
                assert_exact(&merged, position);
                advances += 1;
            }
        }
        assert!(advances > 0, "seed {seed} never advanced");
    }
}

#[test]
fn a_stalled_copy_holds_nothing_back() {
    let mut exchange = Exchange::new(1);
    let [stalled, mut live] = [0, 1].map(|n| Source {
        id: FeedId(n),
        shard: ShardId(0),
        position: Position(1),
        number: 0,
    });
    exchange.adopt(stalled.id, stalled.snapshot());
    exchange.adopt(live.id, live.snapshot());
    assert_eq!(exchange.advance().unwrap().0, Position(1));
    exchange.receive(live.move_to(Position(2)));
    assert_eq!(exchange.advance().unwrap().0, Position(2));
    assert!(exchange.advance().is_none());
}

#[test]
fn a_row_that_changed_and_changed_back_was_not_steady() {
    let source = Source { id: FeedId(0), shard: ShardId(0), position: Position(1), number: 0 };
    let mut exchange = Exchange::new(1);
    exchange.adopt(source.id, source.snapshot());
    let mut advance = |number, diffs: &[(u64, i64)]| {
        let exact = |&(at, diff)| Exact {
            since: Position(at),
            upto: Position(at),
            changes: Vec::from_iter((diff != 0).then(|| (source.shard, source.line(), diff))),
        };
        let (reader, feed, from) = (ReaderId(1), source.id, "a:1".into());
        let exacts = diffs.iter().map(exact).collect();
        exchange.receive(Bulletin { reader, feed, from, number, retired: vec![], exacts });
        let (position, lines) = exchange.advance().unwrap();
        (exchange.steady_since().0, position.0, lines.len())
    };
    assert_eq!(advance(1, &[(2, 0), (3, 0)]), (1, 3, 1));
    assert_eq!(advance(2, &[(4, -1), (5, 1), (6, 0)]), (5, 6, 0));
    // Nothing is known of a position at which the feed was not exact.
    assert_eq!(advance(3, &[(8, 0)]), (8, 8, 0));
}
