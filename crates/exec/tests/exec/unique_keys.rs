//! An `UPDATE` succeeds exactly if the rows that it would leave have unique keys, and then leaves just those.
//!
//! PostgreSQL is no judge of that, since it checks after each row. So the rows are drawn from very few values,
//! and the rule is applied to them here.

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::database::Database;

/// The values of `id`, `u`, `w` and `n`.
type Values = [Option<u8>; 4];

const ROWS: usize = 3;

fn is_unique(rows: &[Values]) -> bool {
    let covered = rows.iter().filter(|row| row[3] > Some(0));
    (0..2).all(|column| rows.iter().filter_map(|row| row[column]).all_unique())
        && covered.filter_map(|row| row[2]).all_unique()
}

/// Draws each value again with a chance of `thirds` in three. Only `id` is never NULL.
fn vary(rows: &mut [Values], thirds: u32, random: &mut StdRng) {
    for (column, value) in rows.iter_mut().flat_map(|row| row.iter_mut().enumerate()) {
        if random.random_ratio(thirds, 3) {
            *value = Some(random.random_range(0..4)).filter(|&it| column == 0 || it < 3);
        }
    }
}

/// Each row after its number.
fn lines(rows: &[Values], separator: &str, null: &str) -> Vec<String> {
    let text = |value: Option<u8>| value.map_or(null.to_owned(), |it| it.to_string());
    let line =
        |(nth, row): (usize, &Values)| format!("{nth}{separator}{}", row.map(text).join(separator));
    rows.iter().enumerate().map(line).collect()
}

fn values(rows: &[Values]) -> String {
    format!("VALUES ({})", lines(rows, ", ", "NULL::int").join("), ("))
}

#[test]
fn keys_are_unique_once_all_rows_have_changed() {
    let empty = Database::after(
        "CREATE TABLE t (nth int, id int PRIMARY KEY, u int UNIQUE, w int, n int);
         CREATE UNIQUE INDEX ON t (w) WHERE n > 0",
    );
    let random = &mut StdRng::seed_from_u64(0);
    for case in 0..200 {
        let (mut database, mut rows) = (empty.copy(), [[Some(0); 4]; ROWS]);
        while !is_unique(&rows) {
            vary(&mut rows, 3, random);
        }
        database.run(&format!("INSERT INTO t {}", values(&rows))).unwrap();
        // In a block, the later statements meet rows that the transaction has written.
        let is_block = case % 2 == 0;
        if is_block {
            database.run("BEGIN").unwrap();
        }
        for _ in 0..10 {
            let mut new = rows;
            vary(&mut new, 1, random);
            let update = format!(
                "UPDATE t SET id = v.id, u = v.u, w = v.w, n = v.n
                 FROM ({}) v (nth, id, u, w, n) WHERE t.nth = v.nth",
                values(&new)
            );
            let code = database.run(&update).err().map(|error| error.code.as_str().to_owned());
            let expected = (!is_unique(&new)).then_some("23505");
            assert_eq!(code.as_deref(), expected, "from {rows:?} to {new:?}");
            rows = if code.is_none() { new } else { rows };
        }
        if is_block {
            database.run("COMMIT").unwrap();
        }
        assert_eq!(database.run("SELECT * FROM t ORDER BY nth").unwrap(), lines(&rows, "|", ""));
    }
}
