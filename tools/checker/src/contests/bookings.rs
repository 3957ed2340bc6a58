//! A serializable read of a range admits no phantom.
//!
//! Each client books a slot if it finds no booking near it, so no two bookings may be near each other.

use futures::future::join_all;
use itertools::Itertools;
use rand::seq::index::sample;
use tokio::time::Instant;

use super::player::{Arena, Ending, Player, SERIALIZABLE, Stop, explains, may_have_committed};
use crate::connection::Connect;
use crate::report::Kind;

pub const SCHEMA: &[&str] = &[
    "CREATE TABLE IF NOT EXISTS bookings (day bigint, slot bigint, PRIMARY KEY (day, slot))",
    "CREATE INDEX IF NOT EXISTS bookings_by_slot ON bookings (slot)",
];

const PLAYERS: usize = 3;
const SLOTS: usize = 7;
/// Slots that are at most this far apart are near each other.
const NEAR: i64 = 2;

pub async fn hold<C: Connect>(arena: Arena<'_, C>, day: i64) -> Ending {
    let began = Instant::now();
    let book = async |player: Player<'_, C>, slot: i64| {
        // The range is within one key of an index, or across all its shards.
        let of_day = if arena.choose(&[true, false]) { &format!("day = {day}") } else { "true" };
        let near = format!("slot BETWEEN {} AND {}", slot - NEAR, slot + NEAR);
        player.send(SERIALIZABLE).await?;
        if !player
            .send(&format!("SELECT slot FROM bookings WHERE {of_day} AND {near}"))
            .await?
            .is_empty()
        {
            return Err(Stop::Barred);
        }
        for text in [&format!("INSERT INTO bookings VALUES ({day}, {slot})"), "COMMIT"] {
            player.dawdle().await;
            player.attempt(text, Some(Stop::Conflict)).await?;
        }
        Ok(())
    };
    let slots = sample(&mut arena.run.fork_rng(), SLOTS, PLAYERS).into_iter();
    let entrants =
        arena.players(PLAYERS).await.into_iter().zip(slots.map(|it| 100 * day + it as i64));
    let endings =
        join_all(entrants.map(async |(player, slot)| (slot, book(player, slot).await))).await;
    if endings.iter().any(|(_, it)| *it == Err(Stop::Conflict))
        && !endings.iter().any(|(_, it)| may_have_committed(it))
    {
        let detail = format!("40001 and no winner among the bookings {endings:?}");
        arena.run.mishaps.note(began, Kind::NoCause, detail);
    }
    let booked =
        arena.send(&format!("SELECT slot FROM bookings WHERE day = {day}")).await?.concat();
    if !allows(&booked, &endings) {
        let detail = format!("the bookings are {booked:?} after {endings:?}");
        arena.run.violated(Kind::Unserializable, detail);
    }
    Ok(())
}

/// The `booked` slots are in order.
fn allows(booked: &[i64], endings: &[(i64, Ending)]) -> bool {
    booked.iter().tuple_windows().all(|(first, second)| second - first > NEAR)
        && endings.iter().all(|(slot, ending)| explains(ending, booked.contains(slot)))
}

#[test]
fn bookings_keep_their_distance_and_are_as_their_clients_were_told() {
    assert!(allows(&[1, 4], &[(1, Ok(())), (3, Err(Stop::Conflict)), (4, Err(Stop::Unknown))]));
    assert!(!allows(&[1, 3], &[(1, Ok(())), (3, Ok(()))]), "a phantom");
    assert!(!allows(&[], &[(1, Ok(()))]) && !allows(&[1], &[(1, Err(Stop::Conflict))]));
}
