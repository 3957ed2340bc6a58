//! Expressions that fail for some rows. Which rows they are tried on depends on the plan.
//!
//! The law is that no answer rests on a value that failed. PostgreSQL is asked the query several times, with
//! some other value in that place each time. Weir must fail if those answers differ, and else give theirs.
//! It may fail all the same, unless a guard keeps the expression from those rows.

use anyhow::Result;
use itertools::Itertools;
use weir_harness::text_rows;

use super::code_of;
use crate::{Dice, Pair};

/// It fails for a job `j` of the day 0.
const RISK: &str = "12 / j.day";
const STAND_INS: [&str; 3] = ["NULL", "1000", "-1000"];

/// Each gives `id` and `x`. `@` is the expression, `#` the jobs, and `?` a condition on them.
const QUERIES: [&str; 12] = [
    "SELECT j.id, @ AS x FROM # j WHERE ?",
    "SELECT j.id, j.code AS x FROM # j WHERE @ > 5 AND ?",
    "SELECT j.id, j.code AS x FROM # j WHERE ? OR @ IS NULL",
    "SELECT j.owner AS id, sum(@) AS x FROM # j WHERE ? GROUP BY 1",
    "SELECT j.owner AS id, max(@) FILTER (WHERE ?) AS x FROM # j GROUP BY 1",
    "SELECT @ AS id, count(*) AS x FROM # j WHERE ? GROUP BY 1",
    "SELECT o.id, count(j.id) AS x FROM owners o LEFT JOIN # j ON j.owner = o.id AND @ > 5 AND ? GROUP BY 1",
    "SELECT o.id, o.rank AS x FROM owners o WHERE NOT EXISTS (SELECT FROM # j WHERE j.owner = o.id AND @ > 20 AND ?)",
    "SELECT o.id, o.rank AS x FROM owners o WHERE o.id NOT IN (SELECT @ FROM # j WHERE ?)",
    "SELECT o.id, (SELECT min(@) FROM # j WHERE j.owner = o.id AND ?) AS x FROM owners o",
    "SELECT j.id, j.code AS x FROM # j WHERE ? ORDER BY @ DESC, j.id LIMIT 3",
    "SELECT DISTINCT ON (j.owner) j.owner AS id, j.code AS x FROM # j WHERE ? ORDER BY j.owner, @, j.id",
];
/// Each keeps `@` from the day 0.
const GUARDS: [&str; 3] = [
    "CASE WHEN j.day <> 0 THEN @ END",
    "coalesce(CASE j.day WHEN 0 THEN 7 END, @)",
    "CASE WHEN j.day <> 0 THEN (SELECT @ + k.rank FROM owners k WHERE k.id = j.owner) END",
];

/// Tries one query, alone or as a view, before and after a write. Gives a script if the law is broken.
pub fn play(pair: &mut Pair, dice: &Dice) -> Result<Option<String>> {
    let guard = dice.one_in(3).then(|| dice.pick(&GUARDS));
    let query = (dice.pick(&QUERIES).replace('@', guard.unwrap_or("@")))
        .replace('#', dice.pick(&["jobs", "listed"]))
        .replace(
            '?',
            dice.pick(&["true", "j.day <> 0", "j.id % 4 = 1", "j.owner = 1", "j.code < 9"]),
        );
    let key = dice.pick(&["", "WHERE id = 1", "WHERE id IN (0, 4, 6)"]);
    let read_with = |value: &str| format!("SELECT * FROM ({}) q {key}", query.replace('@', value));
    let [(_, weir), (_, postgres)] = pair.both();
    let (mut script, mut read) = (Vec::new(), read_with(RISK));
    if let Some(options) = dice.pick(&[None, Some(""), Some("WITH (key = 'id')")]) {
        let query = query.replace('@', RISK);
        weir.batch_execute(
            script.push_mut(format!("CREATE MATERIALIZED VIEW risky {options} AS {query}")),
        )?;
        read = format!("SELECT * FROM risky {key}");
    }
    let day = dice.pick(&[0, 1, 1, 2]);
    let write = format!(
        "UPDATE jobs SET day = {day} WHERE {}",
        dice.pick(&["day = 0", "id = 1", "id < 9"])
    );
    let mut breach = None;
    for write in [None, Some(write)] {
        if let Some(write) = write {
            weir.batch_execute(&write)?;
            postgres.batch_execute(script.push_mut(write))?;
        }
        let mut answers = Vec::new();
        for value in STAND_INS {
            let total = format!("CASE WHEN j.day = 0 THEN {value} ELSE {RISK} END");
            answers
                .push(text_rows(postgres, &read_with(&total))?.into_iter().sorted().collect_vec());
        }
        let ours = text_rows(weir, script.push_mut(read.clone()));
        let ours =
            ours.map(|rows| rows.into_iter().sorted().collect_vec()).map_err(|it| code_of(&it));
        let has_risk = !text_rows(postgres, "SELECT FROM jobs WHERE day = 0")?.is_empty();
        let is_right = match &ours {
            Ok(rows) => answers.iter().all(|answer| answer == rows),
            Err(code) => code == "22012" && guard.is_none() && has_risk,
        };
        if !is_right {
            let (script, answers) = (script.join(";\n"), answers.iter().unique().collect_vec());
            breach = Some(format!("{script};\n-- Weir: {ours:?}\n-- With stand-ins: {answers:?}"));
            break;
        }
    }
    weir.batch_execute("DROP MATERIALIZED VIEW IF EXISTS risky")?;
    Ok(breach)
}
