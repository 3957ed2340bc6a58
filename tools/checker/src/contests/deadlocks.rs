//! A ring of transactions, each of which takes one lock and then asks for its neighbour's.
//!
//! They can never all commit. Unless there is a fault, exactly one gets `40P01`, and the others do commit.

use futures::future::join_all;
use tokio::time::Instant;

use super::player::{Arena, Ending, LEVELS, Player, Stop};
use crate::connection::Connect;
use crate::report::Kind;

pub const SCHEMA: &[&str] = &[
    "CREATE TABLE IF NOT EXISTS forks (ring bigint, place bigint, PRIMARY KEY (ring, place))",
    "CREATE TABLE IF NOT EXISTS gate (id bigint PRIMARY KEY)",
];

#[derive(Clone, Copy, Debug)]
enum Link {
    Row,
    Advisory,
    /// A ring has at most one.
    Table,
}

impl Link {
    /// The statement that takes the lock, and the one that waits for it.
    fn statements(self, ring: i64, place: usize) -> [String; 2] {
        let row = format!("FROM forks WHERE ring = {ring} AND place = {place}");
        match self {
            Link::Row => [format!("SELECT 1 {row} FOR SHARE"), format!("DELETE {row}")],
            Link::Advisory => ["_shared", ""]
                .map(|it| format!("SELECT pg_advisory_xact_lock{it}({ring}, {place})")),
            Link::Table => ["LOCK gate".to_owned(), "SELECT 1 FROM gate WHERE id = 0".to_owned()],
        }
    }
}

pub async fn hold<C: Connect>(arena: Arena<'_, C>, ring: i64) -> Ending {
    let began = Instant::now();
    arena.send(&format!("INSERT INTO forks SELECT {ring}, g FROM generate_series(0, 2) g")).await?;
    let (mut players, mut links, mut waits) = (Vec::new(), Vec::new(), Vec::new());
    for place in 0..arena.choose(&[2, 3]) {
        let kinds = [Link::Table, Link::Row, Link::Advisory, Link::Row, Link::Advisory];
        let link = arena.choose(&kinds[usize::from(place > 0)..]);
        let (player, [take, wait]) = (arena.player().await?, link.statements(ring, place));
        player.send(arena.choose(&LEVELS)).await?;
        player.send(&take).await?;
        players.push(player);
        links.push(link);
        waits.push(wait);
    }
    waits.rotate_left(1);
    let close = async |(place, (player, wait)): (usize, (Player<'_, C>, String))| {
        player.attempt(&wait, Some(Stop::Deadlock)).await?;
        // Only a commit that writes can be refused for the loss of its locks.
        player.send(&format!("INSERT INTO forks VALUES ({ring}, -1 - {place})")).await?;
        player.commit().await
    };
    let endings = join_all(players.into_iter().zip(waits).enumerate().map(close)).await;
    let detail = format!("the deadlock of {links:?} in ring {ring} ended in {endings:?}");
    match Vec::from_iter(endings.iter().filter_map(|ending| ending.err()))[..] {
        [Stop::Deadlock] => {}
        [] => arena.run.violated(Kind::Exclusion, detail),
        _ => arena.run.mishaps.note(began, Kind::NoCause, detail),
    }
    Ok(())
}
