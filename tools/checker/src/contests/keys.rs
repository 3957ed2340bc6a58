//! A unique key and a foreign key hold at both levels, and between them.
//!
//! A seat can have one sitter. Each client tries to sit there, or to remove the seat, so exactly one of them can
//! succeed. The others wait for it, and are then barred by the constraint: none gets `40001`.

use futures::future::join_all;

use super::player::{Arena, Ending, Player, READ_COMMITTED, SERIALIZABLE, Stop, explains};
use crate::connection::Connect;
use crate::report::Kind;

pub const SCHEMA: &[&str] = &[
    "CREATE TABLE IF NOT EXISTS seats (id bigint PRIMARY KEY)",
    "CREATE TABLE IF NOT EXISTS sitters \
     (contest bigint, player bigint, seat bigint UNIQUE REFERENCES seats, PRIMARY KEY (contest, player))",
];

const PLAYERS: usize = 3;
/// Stands for the seat among the numbers of its sitters.
const SEAT: i64 = -1;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Sit,
    SitIfFree,
    Remove,
}

pub async fn hold<C: Connect>(arena: Arena<'_, C>, seat: i64) -> Ending {
    arena.send(&format!("INSERT INTO seats VALUES ({seat})")).await?;
    let play = async |(number, player)| {
        let step = arena.choose(&[Move::Sit, Move::SitIfFree, Move::Remove]);
        let sit = format!("INSERT INTO sitters VALUES ({seat}, {number}, {seat})");
        let text = match step {
            Move::Sit => sit,
            Move::SitIfFree => format!("{sit} ON CONFLICT DO NOTHING"),
            Move::Remove => format!("DELETE FROM seats WHERE id = {seat}"),
        };
        let begin = arena.choose(&[Some(READ_COMMITTED), Some(SERIALIZABLE), None]);
        (step, write(player, begin, &text).await)
    };
    let endings = join_all(arena.players(PLAYERS).await.into_iter().enumerate().map(play)).await;
    let select = format!(
        "SELECT {SEAT}::bigint FROM seats WHERE id = {seat} UNION ALL SELECT player FROM sitters WHERE contest = {seat}"
    );
    let found = arena.send(&select).await?.concat();
    if !allows(&found, &endings) {
        arena.run.violated(Kind::Exclusion, format!("seat {seat} has {found:?} after {endings:?}"));
    }
    Ok(())
}

/// A write of no row counts as barred.
async fn write<C: Connect>(player: Player<'_, C>, begin: Option<&str>, text: &str) -> Ending {
    player.send(begin.unwrap_or("")).await?;
    let count = player.attempt(text, Some(Stop::Barred)).await?;
    if begin.is_some() {
        player.commit().await?;
    }
    if count == [[1]] { Ok(()) } else { Err(Stop::Barred) }
}

fn allows(found: &[i64], endings: &[(Move, Ending)]) -> bool {
    let may_have_won = |winner: usize, has_removed: bool| {
        endings.get(winner).is_some_and(|(step, _)| (*step == Move::Remove) == has_removed)
            && endings.iter().enumerate().all(|(number, (_, it))| explains(it, number == winner))
    };
    match *found {
        [] => (0..endings.len()).any(|winner| may_have_won(winner, true)),
        [SEAT] => endings.iter().all(|(_, it)| it.is_err_and(|stop| stop != Stop::Barred)),
        [SEAT, sitter] => may_have_won(sitter as usize, false),
        _ => false,
    }
}

#[test]
fn there_is_one_winner_if_anyone_was_barred() {
    use Move::*;
    let (done, barred, unknown) = (Ok(()), Err(Stop::Barred), Err(Stop::Unknown));
    assert!(allows(&[SEAT, 0], &[(Sit, done), (Remove, barred)]));
    assert!(allows(&[], &[(Sit, barred), (Remove, unknown)]));
    assert!(!allows(&[0], &[(Sit, done), (Remove, done)]), "an orphan");
    assert!(!allows(&[SEAT, 0, 1], &[(Sit, done), (Sit, unknown)]), "a duplicate");
    assert!(!allows(&[SEAT, 0], &[(Sit, done), (Sit, done)]), "a lost row");
    assert!(!allows(&[SEAT], &[(Sit, barred), (Sit, unknown)]), "an error without a cause");
}
