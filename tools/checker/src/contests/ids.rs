//! A sequence gives no value twice, and each is above all those that were given before it was asked for.

use std::cell::Cell;
use std::cell::RefCell;
use std::collections::BTreeSet;

use futures::future::join_all;

use super::player::{Arena, Ending, Player};
use crate::connection::Connect;
use crate::report::Kind;

pub const SCHEMA: &[&str] = &["CREATE SEQUENCE IF NOT EXISTS ids"];

const PLAYERS: usize = 3;
const TURNS: usize = 4;

/// The highest value so far.
#[derive(Default)]
pub struct Ids(Cell<i64>);

impl Ids {
    /// Has a few clients draw at once. One call at a time.
    pub async fn draw<C: Connect>(&self, arena: Arena<'_, C>) {
        let given = RefCell::new(BTreeSet::new());
        let draw = async |player: Player<'_, C>| -> Ending {
            for _ in 0..TURNS {
                let (floor, count) = (self.0.get(), arena.choose(&[1, 1, 3, 50]));
                let select = format!("SELECT nextval('ids') FROM generate_series(1, {count})");
                for id in player.send(&select).await?.concat() {
                    if id <= floor || !given.borrow_mut().insert(id) {
                        let detail = format!("the id {id} was given twice, or after {floor}");
                        arena.run.violated(Kind::WrongAnswer, detail);
                    }
                    self.0.update(|highest| highest.max(id));
                }
                player.dawdle().await;
            }
            Ok(())
        };
        join_all(arena.players(PLAYERS).await.into_iter().map(draw)).await;
    }
}
