//! Every kind of window frame, beside PostgreSQL.

use crate::oracle::Pair;

const EDGES: [&str; 7] = [
    "UNBOUNDED PRECEDING",
    "3 PRECEDING",
    "1 PRECEDING",
    "CURRENT ROW",
    "0 FOLLOWING",
    "2 FOLLOWING",
    "UNBOUNDED FOLLOWING",
];
const CALLS: &str = "sum(v) OVER w, min(v) OVER w, count(*) FILTER (WHERE v > 3) OVER w, \
    array_agg(id) OVER w, first_value(id) OVER w, last_value(id) OVER w, nth_value(id, 2) OVER w";

#[test]
fn every_frame_has_the_rows_that_it_has_in_postgresql() {
    let mut pair = Pair::start();
    pair.compare("CREATE TABLE t (id int PRIMARY KEY, g int, k int, v int)");
    // The rows are stored in order, so that PostgreSQL's sort leaves their ties as they are.
    pair.compare(
        "INSERT INTO t SELECT i, i / 12, CASE WHEN i % 12 < 10 THEN i % 12 / 2 * (1 + i / 12) END, \
         nullif(i * 7 % 11, 4) FROM generate_series(0, 24) i",
    );
    for mode in ["ROWS", "RANGE", "GROUPS"] {
        // The parser refuses a frame that ends on an earlier side of the current row than it starts.
        let side = |edge: usize| edge.cmp(&3);
        let edges = (0..6).flat_map(|start| (1..7).map(move |end| (start, end)));
        for (start, end) in edges.filter(|&(start, end)| side(start) <= side(end)) {
            let (start, end) = (EDGES[start], EDGES[end]);
            for excluded in ["NO OTHERS", "CURRENT ROW", "GROUP", "TIES"] {
                let frame = format!("{mode} BETWEEN {start} AND {end} EXCLUDE {excluded}");
                // There PostgreSQL's `last_value` is NULL, even where its `array_agg` shows rows.
                let calls = match mode == "ROWS" && frame.ends_with("PRECEDING EXCLUDE TIES") {
                    true => CALLS.replace("last_value", "max"),
                    false => CALLS.to_owned(),
                };
                pair.compare(&format!(
                    "SELECT id, {calls} FROM t WINDOW w AS (PARTITION BY g ORDER BY k {frame})"
                ));
                let order = if mode == "ROWS" { "id DESC" } else { "k DESC" };
                pair.compare(&format!("SELECT id, sum(v) OVER (ORDER BY {order} {frame}) FROM t"));
            }
        }
    }
    pair.assert_agreement();
}
