//! Random views of the kinds that the planner has rules for. The fuzzer's span the language, and so seldom are.
//!
//! Every table and every query has the same columns, so any can stand in for another. `a` and `b` refer to the
//! `id` of any table. `x` has many values, so that a hidden row mostly has one which no other has.

use itertools::Itertools;
use weir_fuzzer::Dice;

const TABLES: usize = 4;
const COLUMNS: [&str; 4] = ["id", "a", "b", "x"];

/// Statements that make and fill some tables, and then `count` views.
pub fn script(dice: &Dice, count: usize) -> Vec<String> {
    let mut script = Vec::new();
    for table in 0..TABLES {
        let [a, x] = [(); 2].map(|()| dice.pick(&["", "NOT NULL"]));
        let (key, ty) = (
            dice.pick(&["id", "id", "id", "a, id"]),
            dice.pick(&["int8", "int8", "float8", "numeric"]),
        );
        script.push(format!(
            "CREATE TABLE t{table} (id int8, a int8 {a}, b int8, x {ty} {x}, at timestamptz, PRIMARY KEY ({key}))"
        ));
        let indexed =
            ["a", "b", "x", "a, x DESC", "b, x, a"].into_iter().filter(|_| dice.one_in(3));
        script.extend(indexed.map(|columns| format!("CREATE INDEX ON t{table} ({columns})")));
        for id in (0..8).filter(|_| !dice.one_in(5)) {
            let value = |bound| {
                if dice.one_in(8) { "NULL".to_owned() } else { dice.below(bound).to_string() }
            };
            let (a, b, x, hours) = (value(3), value(6), value(200), value(60));
            let x = if dice.one_in(4) { odd_number(dice, ty) } else { x };
            let at = format!("now() + (6 - {hours}) * interval '1 hour'");
            script.push(format!("INSERT INTO t{table} VALUES ({id}, {a}, {b}, {x}, {at})"));
        }
    }
    for views in 0..count {
        let query = Generator { dice, views, rarity: dice.pick(&[1, 3, 3, 6]) }.query(1);
        script.push(match dice.pick(&["", "id", "id", "a", "a", "a", "b", "a, b"]) {
            "" => format!("CREATE MATERIALIZED VIEW v{views} AS {query}"),
            key => format!("CREATE MATERIALIZED VIEW v{views} WITH (key = '{key}') AS {query}"),
        });
    }
    script
}

/// A number of type `ty` that is at the edge of a bucket, or is not finite, or can be written in several ways.
fn odd_number(dice: &Dice, ty: &str) -> String {
    let whole = ["-1", "-64", "-65", "63", "64", "4095", "4096", "-262144", "262144", "1", "0"];
    let others = ["NaN", "Infinity", "-Infinity", "-0", "1.0", "1.00", "-0.5", "63.5"];
    format!("'{}'", dice.pick(if ty == "int8" || dice.one_in(2) { &whole[..] } else { &others }))
}

struct Generator<'a> {
    dice: &'a Dice,
    /// How many views there are already.
    views: usize,
    /// How seldom a part is more than a table or a column. Most rules apply only if all else is plain.
    rarity: usize,
}

impl Generator<'_> {
    fn table(&self) -> String {
        format!("t{}", self.dice.below(TABLES))
    }

    /// What may stand in `FROM`, with subqueries at most so deep.
    fn source(&self, depth: usize) -> String {
        let (dice, table) = (self.dice, self.table());
        let by = dice.pick(&["a", "b"]);
        match dice.below(16 + 4 * self.rarity) {
            0 | 1 if depth > 0 => format!("({})", self.query(depth - 1)),
            2 if self.views > 0 => format!("v{}", dice.below(self.views)),
            3 => format!("(SELECT * FROM {table} s0 WHERE {})", self.test(1)),
            8 => {
                let values = |by| {
                    format!("SELECT {by} AS id, a, a AS b, 0::int8 AS x, NULL::timestamptz AS at")
                };
                let operation = dice.pick(&["UNION", "UNION", "EXCEPT", "INTERSECT"]);
                format!(
                    "({} FROM {table} {operation} {} FROM {})",
                    values("id"),
                    values(by),
                    self.table()
                )
            }
            9 => format!(
                "(SELECT coalesce(l.id, r.{by}) AS id, coalesce(l.a, r.a) AS a, r.b, l.x, r.at FROM {table} l FULL JOIN {} r ON r.{by} = l.id)",
                self.table()
            ),
            4 | 7 => format!("(SELECT * FROM {table} UNION ALL SELECT * FROM {})", self.table()),
            5 => format!(
                "(SELECT DISTINCT ON ({by}) {by} AS id, a, b, x, at FROM {table} s ORDER BY {by}, {}, s.id, a)",
                dice.order(["x".to_owned()])
            ),
            6 => {
                let [b, x] = self.aggregates(1);
                let values = format!(
                    "{by} AS id, count(*) AS a, {b} AS b, {x} AS x, NULL::timestamptz AS at"
                );
                format!("(SELECT {values} FROM {table} s0 GROUP BY s0.{by})")
            }
            _ => table,
        }
    }

    /// A column of one of the first `sources`, which are `s0`, `s1` and so on.
    fn column(&self, sources: usize) -> String {
        format!("s{}.{}", self.dice.below(sources), self.dice.pick(&COLUMNS))
    }

    fn value(&self, sources: usize) -> String {
        let column = self.column(sources);
        match self.dice.below(12 * self.rarity) {
            0 => format!("coalesce({column}, 0)"),
            1 => format!("({column} + {})", self.column(sources)),
            2 => format!("CASE WHEN {} THEN {column} ELSE 0 END", self.test(sources)),
            _ => column,
        }
    }

    fn test(&self, sources: usize) -> String {
        let (dice, column) = (self.dice, self.column(sources));
        let at = format!("s{}.at", dice.below(sources));
        match dice.below(13) {
            12 => {
                let branch =
                    |key| format!("s0.{key} = {} AND {}", dice.below(3), self.test(sources));
                format!("({} OR {})", branch("a"), branch(dice.pick(&["b", "id"])))
            }
            0 => format!("{column} IS {}", dice.pick(&["NULL", "NOT NULL", "DISTINCT FROM 1"])),
            1 => format!("({} OR {})", self.test(sources), self.test(sources)),
            2 => format!("{column} {} {}", dice.pick(&["<", "<>"]), self.column(sources)),
            3 => format!("abs({column} - 2) > 0"),
            4 | 5 => format!("{at} > now() - interval '1 day'"),
            6 => format!("{at} BETWEEN now() - interval '1 day' AND now()"),
            _ => format!("{column} {} {}", dice.pick(&["<>", "<>", ">", "="]), dice.below(3)),
        }
    }

    /// How the rows of `name` are matched with those of the `sources` before it.
    fn link(&self, name: &str, sources: usize) -> String {
        let links = [
            "N.id = S.a",
            "N.id = S.b",
            "N.id = S.b",
            "N.id = S.id",
            "N.a = S.id",
            "N.b = S.id",
            "N.b = S.id",
            "N.a = S.a",
            "N.b = S.b AND N.a <> S.a",
            "N.a = S.a AND N.id = S.b",
            "N.a = S.a AND N.id > S.b",
            "N.x > S.x",
            "N.a = S.a AND N.x >= S.x AND N.b <> S.id",
            "N.b = S.id AND N.a = 1",
            "N.id = S.b AND N.a <> 1",
        ];
        let earlier = format!("s{}.", self.dice.below(sources));
        self.dice.pick(&links).replace("N.", &format!("{name}.")).replace("S.", &earlier)
    }

    /// Two aggregates. They are often alike, and of one source, since many rules ask that of all.
    fn aggregates(&self, sources: usize) -> [String; 2] {
        let (dice, calls) =
            (self.dice, ["count(", "count(", "count(DISTINCT ", "sum(", "sum(", "min(", "max("]);
        let (usual, last) = (dice.pick(&calls), sources - 1);
        [(); 2].map(|()| {
            let call = match dice.below(6) {
                0 => "count(*)".to_owned(),
                1 | 2 => format!("{}{})", dice.pick(&calls), self.value(sources)),
                _ => format!("{usual}s{last}.{})", dice.pick(&COLUMNS)),
            };
            if dice.one_in(4 * self.rarity) {
                format!("{call} FILTER (WHERE {})", self.test(sources))
            } else {
                call
            }
        })
    }

    /// What is shown of one joined row.
    fn output(&self, sources: usize) -> String {
        let (dice, link) = (self.dice, self.link("n", sources));
        let (order, partition) =
            (dice.order([self.column(sources)]), dice.pick(&["", "PARTITION BY s0.a"]));
        match dice.below(10 * self.rarity) {
            0 | 1 => {
                let value = dice.pick(&["count(*)", "count(*)", "sum(n.x)", "max(n.x)"]);
                format!("(SELECT {value} FROM {} n WHERE {link})", self.table())
            }
            2 => format!(
                "(SELECT n.x FROM {} n WHERE {link} ORDER BY n.x DESC LIMIT 1)",
                self.table()
            ),
            3 => format!("rank() OVER ({partition} ORDER BY {order})"),
            // Without a join, and with ties broken by a primary key, it has one right answer.
            4 if sources == 1 => format!(
                "lag(s0.x) OVER ({partition} ORDER BY {order}, s0.id, s0.a, s0.x, s0.b, s0.at)"
            ),
            _ => self.value(sources),
        }
    }

    fn query(&self, depth: usize) -> String {
        let (dice, sources) = (self.dice, self.dice.pick(&[1, 2, 2, 2, 3, 3]));
        let mut from = format!("{} s0", self.source(depth));
        for nth in 1..sources {
            let (kind, name) = (dice.pick(&["INNER", "INNER", "LEFT"]), format!("s{nth}"));
            from +=
                &format!(" {kind} JOIN {} {name} ON {}", self.source(depth), self.link(&name, nth));
        }
        let test = |_| match dice.pick(&["", "", "", "EXISTS", "NOT EXISTS"]) {
            "" => self.test(sources),
            exists => format!(
                "{exists} (SELECT FROM {} n WHERE {})",
                self.table(),
                self.link("n", sources)
            ),
        };
        let tests =
            (0..dice.pick(&[0, 0, 0, 1, 1, 2])).map(test).chain(["true".to_owned()]).join(" AND ");
        let a = if dice.one_in(2) { "s0.a".to_owned() } else { self.column(sources) };
        let (id, [b, x], at, group) = match dice.below(5) {
            0 | 1 => {
                let id = if dice.one_in(3) { self.value(sources) } else { "s0.id".to_owned() };
                (id, self.aggregates(sources), "NULL::timestamptz", " GROUP BY 1, 2")
            }
            _ => ("s0.id".to_owned(), [(); 2].map(|()| self.output(sources)), "s0.at", ""),
        };
        format!(
            "SELECT {id} AS id, {a} AS a, {b} AS b, {x} AS x, {at} AS at FROM {from} WHERE {tests}{group}"
        )
    }
}
