//! A column is replaced by adding another, copying it and dropping it, while transactions write to it.
//!
//! No value is lost, and unless there is a fault, every transaction and every step commits.

use futures::future::{join, join_all};

use super::player::{Arena, Ending, LEVELS, Player, explains};
use crate::connection::Connect;
use crate::migrations::drop_table;
use crate::model::Rows;
use crate::report::Kind;

const WRITERS: usize = 3;
/// Every row has this value once it is written.
const VALUE: i64 = 7;

/// If `has_batch`, one writer sends a slow batch. That locks no rows, so only its lock on the table protects it.
pub async fn hold<C: Connect>(
    arena: Arena<'_, C>,
    number: i64,
    has_batch: bool,
    stop: &impl Fn() -> bool,
) {
    let table = format!("replaced_{number}");
    let _ = replace(arena, &table, has_batch).await;
    drop_table(arena.run, &table, stop).await;
}

async fn replace<C: Connect>(arena: Arena<'_, C>, table: &str, has_batch: bool) -> Ending {
    let migrator = arena.player().await?;
    migrator.send(&format!("CREATE TABLE {table} (id bigint PRIMARY KEY, n bigint)")).await?;
    let mut steps = vec![
        format!("ALTER TABLE {table} ADD successor bigint"),
        format!("UPDATE {table} SET successor = n"),
        format!("ALTER TABLE {table} DROP n; ALTER TABLE {table} RENAME successor TO n"),
    ];
    let is_atomic = has_batch || arena.choose(&[true, false]);
    if is_atomic {
        steps.insert(0, arena.choose(&LEVELS).to_owned());
        steps.push("COMMIT".to_owned());
    }
    let insertion = |id: usize| format!("INSERT INTO {table} (id, n) VALUES ({id}, {VALUE})");
    let insert = async |player: &Player<'_, C>, id: usize| {
        player.send(arena.choose(&LEVELS)).await?;
        player.send(&insertion(id)).await.map(drop)
    };
    // If each step commits by itself, a row that is written between two of them would lose its value anywhere.
    let is_late = |id| is_atomic && id == 0;
    let writers = arena.players(WRITERS).await;
    for (id, writer) in writers.iter().enumerate().filter(|(id, _)| !is_late(*id)) {
        insert(writer, id).await?;
    }
    let write = async |(id, writer): (usize, Player<'_, C>)| {
        writer.dawdle().await;
        if is_late(id) && has_batch {
            let batch = format!("{}; SELECT pg_sleep(1)", insertion(id));
            return writer.send(&batch).await.map(drop);
        } else if is_late(id) {
            insert(&writer, id).await?;
        }
        writer.commit().await
    };
    let migrate = async move {
        for step in steps {
            migrator.send(&step).await?;
        }
        Ok(())
    };
    let (endings, migrated) =
        join(join_all(writers.into_iter().enumerate().map(write)), migrate).await;
    let rows = arena.send(&format!("SELECT id, n FROM {table}")).await?;
    if !allows(&rows, &endings) {
        let detail =
            format!("{table} is {rows:?} after {endings:?}, and {migrated:?} for its migration");
        arena.run.violated(Kind::FailedWrite, detail);
    }
    migrated
}

fn allows(rows: &Rows, endings: &[Ending]) -> bool {
    rows.iter().all(|row| row[1] == VALUE)
        && (0..).zip(endings).all(|(id, it)| explains(it, rows.iter().any(|row| row[0] == id)))
}

#[test]
fn every_committed_row_keeps_its_value() {
    let endings = [Ok(()), Err(super::player::Stop::Unknown)];
    assert!(allows(&vec![vec![0, VALUE]], &endings));
    assert!(!allows(&vec![vec![1, VALUE]], &endings), "a lost row");
    assert!(!allows(&vec![vec![0, VALUE], vec![1, i64::MIN]], &endings), "a lost value");
}
