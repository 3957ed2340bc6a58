//! A queue, whose clients take jobs by `SKIP LOCKED` until they find none. Each job is committed once.

use std::cell::RefCell;

use futures::future::join_all;
use itertools::Itertools;

use super::player::{Arena, Ending, LEVELS, Player};
use crate::connection::Connect;
use crate::model::Rows;
use crate::report::Kind;

pub const SCHEMA: &[&str] = &[
    "CREATE TABLE IF NOT EXISTS jobs (queue bigint, id bigint, runs bigint, PRIMARY KEY (queue, id))",
];

const JOBS: usize = 5;
const PLAYERS: usize = 3;

pub async fn hold<C: Connect>(arena: Arena<'_, C>, queue: i64) -> Ending {
    arena
        .send(&format!("INSERT INTO jobs SELECT {queue}, g, 0 FROM generate_series(1, {JOBS}) g"))
        .await?;
    let (begin, committed) = (arena.choose(&LEVELS), RefCell::new(Vec::new()));
    let take = format!(
        "SELECT id FROM jobs WHERE queue = {queue} AND runs = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
    );
    let work = async |player: Player<'_, C>| -> Ending {
        loop {
            player.send(begin).await?;
            let Some(&job) = player.send(&take).await?.concat().first() else { return Ok(()) };
            player.dawdle().await;
            player
                .send(&format!(
                    "UPDATE jobs SET runs = runs + 1 WHERE queue = {queue} AND id = {job}"
                ))
                .await?;
            player.commit().await?;
            committed.borrow_mut().push(job);
        }
    };
    let endings = join_all(arena.players(PLAYERS).await.into_iter().map(work)).await;
    let is_finished = !endings.is_empty() && endings.iter().all(Result::is_ok);
    let rows = arena.send(&format!("SELECT id, runs FROM jobs WHERE queue = {queue}")).await?;
    let committed = committed.into_inner();
    if !allows(&rows, &committed, is_finished) {
        let detail =
            format!("queue {queue} is {rows:?} after commits of {committed:?} and {endings:?}");
        arena.run.violated(Kind::Exclusion, detail);
    }
    Ok(())
}

fn allows(rows: &Rows, committed: &[i64], is_finished: bool) -> bool {
    let least = |job| i64::from(is_finished || committed.contains(job));
    rows.len() == JOBS
        && committed.iter().all_unique()
        && rows.iter().all(|row| (least(&row[0])..=1).contains(&row[1]))
}

#[test]
fn no_job_is_run_twice_or_lost_or_passed_over() {
    let rows = |runs: [i64; JOBS]| (1..).zip(runs).map(|(id, runs)| vec![id, runs]).collect();
    assert!(allows(&rows([1, 1, 0, 0, 0]), &[1], false));
    assert!(!allows(&rows([2, 1, 0, 0, 0]), &[1], false));
    assert!(!allows(&rows([1, 1, 0, 0, 0]), &[1, 1], false));
    assert!(!allows(&rows([1, 1, 0, 0, 0]), &[3], false));
    assert!(!allows(&rows([1, 1, 0, 0, 0]), &[1, 2], true));
}
