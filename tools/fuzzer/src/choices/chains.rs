//! Chains of writes in `WITH` that meet on the same rows. What they leave depends on the order in which they run.
//!
//! PostgreSQL's order depends on its plans only if a write reads another's rows little by little. So here
//! one that names another first counts all its rows.

use anyhow::Result;
use itertools::Itertools;
use weir_harness::text_rows;

use super::code_of;
use crate::{Dice, Pair};

/// Tries one chain, and gives a script if the two databases differ.
pub fn play(pair: &mut Pair, dice: &Dice) -> Result<Option<String>> {
    let length = dice.within(1..=3);
    let steps = (0..length).map(|at| format!("w{at} AS ({} RETURNING id, day)", write(dice, at)));
    let steps = { steps }.join(", ");
    let last = match dice.below(3) {
        0 => format!("SELECT * FROM w{}", dice.below(length)),
        _ => write(dice, length) + " RETURNING id, day",
    };
    let chain = format!("WITH {steps} {last}");
    let mut statements =
        vec!["INSERT INTO archive (id, day) VALUES (1, 0), (2, 1), (3, 0), (4, 1)"];
    // The second time, many of its writes leave a row as it is.
    statements.extend([&*chain].repeat(dice.within(1..=2)));
    statements.push("SELECT id, day FROM archive");
    let mut answers = Vec::new();
    for (_, client) in pair.both() {
        client.batch_execute("BEGIN")?;
        let run =
            |sql: &&str| text_rows(client, sql).map(|rows| rows.into_iter().sorted().collect_vec());
        // A statement may meet a taken key and a row that it has written in either order.
        let class = |error| code_of(&error).replace("21000", "23505");
        answers.push(statements.iter().map(run).collect::<Result<Vec<_>>>().map_err(class));
        client.batch_execute("ROLLBACK")?;
    }
    let [ours, theirs] = &answers[..] else { unreachable!("there are two") };
    let script = statements.join(";\n");
    Ok((ours != theirs).then(|| format!("{script};\n-- Weir: {ours:?}\n-- PostgreSQL: {theirs:?}")))
}

/// A write to `archive`, which may name one of the `earlier` ones.
fn write(dice: &Dice, earlier: usize) -> String {
    let source = dice.any(0..earlier).filter(|_| dice.one_in(2)).map(|at| format!("w{at}"));
    let wait =
        source.as_ref().map_or("true".into(), |it| format!("(SELECT count(*) FROM {it}) >= 0"));
    let source = source.filter(|_| dice.one_in(2));
    let (id, day) = (dice.within(1..=5), dice.below(2));
    let test = match (&source, dice.below(3)) {
        (Some(source), _) => format!("id {}IN (SELECT id FROM {source})", dice.pick(&["", "NOT "])),
        (None, 0) => format!("id <> {id}"),
        (None, 1) => format!("day = {day}"),
        (None, _) => format!("id IN ({id}, {})", dice.within(1..=5)),
    };
    let rows = match &source {
        Some(source) => format!("id + {}, day FROM {source}", dice.pick(&[0, 0, 10])),
        None => format!("g, {day} FROM generate_series({id}, {}) g", id + dice.below(3)),
    };
    let insert = format!("INSERT INTO archive (id, day) SELECT {rows} WHERE {wait}");
    match dice.below(8) {
        0..3 => format!("DELETE FROM archive WHERE {wait} AND {test}"),
        3 | 4 => {
            let change = dice.pick(&["day = day + 1", "day = day", "day = 1", "id = id + 100"]);
            format!("UPDATE archive SET {change} WHERE {wait} AND {test}")
        }
        5 => insert + dice.pick(&["", " ON CONFLICT DO NOTHING", " ON CONFLICT DO NOTHING"]),
        _ => insert + " ON CONFLICT (id) DO UPDATE SET day = excluded.day",
    }
}
