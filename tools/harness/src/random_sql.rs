//! Random queries over small tables full of NULLs and duplicates.
//!
//! Every column is an integer, so any expression fits anywhere and nothing can fail, and every
//! `LIMIT` has a total order. So each query has exactly one right answer, as a bag of rows.

use rand::prelude::*;

const TABLES: [&str; 3] = ["t", "u", "v"];
const ROWS: usize = 5;

/// A seeded source of statements.
pub struct RandomSql {
    rng: StdRng,
    aliases: usize,
}

impl RandomSql {
    /// The same seed gives the same statements.
    pub fn new(seed: u64) -> RandomSql {
        RandomSql { rng: StdRng::seed_from_u64(seed), aliases: 0 }
    }

    /// Statements that create the tables and fill them.
    pub fn schema(&mut self) -> Vec<String> {
        let mut statements = Vec::new();
        for table in TABLES {
            statements.push(format!("CREATE TABLE {table} (a int PRIMARY KEY, b int, c int)"));
            for id in 0..ROWS {
                let (b, c) = (self.constant(), self.constant());
                statements.push(format!("INSERT INTO {table} VALUES ({id}, {b}, {c})"));
            }
        }
        statements
    }

    /// A query of the columns `a`, `b` and `c`, with subqueries nested up to `depth` deep.
    pub fn top_query(&mut self, depth: usize) -> String {
        self.query(3, &[], depth)
    }

    fn below(&mut self, bound: usize) -> usize {
        self.rng.random_range(0..bound)
    }

    fn pick<'a>(&mut self, options: &[&'a str]) -> &'a str {
        options[self.below(options.len())]
    }

    fn constant(&mut self) -> String {
        self.pick(&["0", "1", "1", "2", "2", "3", "NULL::int"]).to_owned()
    }

    /// A query with the first `width` of the columns `a`, `b` and `c`, which may refer to `outer`.
    fn query(&mut self, width: usize, outer: &[String], depth: usize) -> String {
        let body = if depth > 0 && self.below(7) == 0 {
            let operation = self.pick(&["UNION", "INTERSECT", "EXCEPT"]);
            let all = self.pick(&["", "ALL"]);
            let [left, right] = [(); 2].map(|()| self.query(width, outer, depth - 1));
            format!("({left}) {operation} {all} ({right})")
        } else {
            self.select(width, outer, depth)
        };
        if self.below(5) > 0 {
            return body;
        }
        let (order, limit, offset) =
            (self.total_order(width), 1 + self.below(3), self.below(3) / 2);
        format!("{body} ORDER BY {order} LIMIT {limit} OFFSET {offset}")
    }

    fn total_order(&mut self, width: usize) -> String {
        let key = |column| format!("{column} {}", self.pick(&["", "DESC", "NULLS FIRST"]));
        (1..=width).map(key).collect::<Vec<_>>().join(", ")
    }

    fn select(&mut self, width: usize, outer: &[String], depth: usize) -> String {
        let (from, own) = self.from(outer, depth);
        let all = [outer, &own].concat();
        let mut conditions = vec!["true".to_owned()];
        if !outer.is_empty() && self.below(3) > 0 {
            conditions.push(format!("{} = {}", self.column(&own), self.column(outer)));
        }
        if self.below(2) == 0 {
            conditions.push(self.condition(&all, depth));
        }
        let (mut head, mut tail) = ("", String::new());
        let mut values: Vec<String> = (0..width).map(|_| self.value(&all, depth)).collect();
        match self.below(9) {
            0 => head = "DISTINCT",
            1 => values.fill_with(|| self.aggregate(&own, &all)),
            2 => {
                let key = self.column(&own);
                values.fill_with(|| self.aggregate(&own, &all));
                let having =
                    format!("{} {}", self.aggregate(&own, &all), self.pick(&["> 0", "< 3"]));
                tail = format!("GROUP BY {key} HAVING {having} OR {key} = {}", self.constant());
                values[width - 1] = key;
            }
            3 => {
                let function = self.pick(&["rank()", "dense_rank()"]);
                let (partition, order) = (self.column(&all), self.column(&own));
                values[0] = format!("{function} OVER (PARTITION BY {partition} ORDER BY {order})");
            }
            _ => {}
        }
        let targets = values.iter().zip(["a", "b", "c"]).map(|(v, name)| format!("{v} AS {name}"));
        let (targets, conditions) = (targets.collect::<Vec<_>>(), conditions.join(" AND "));
        format!("SELECT {head} {} FROM {from} WHERE {conditions} {tail}", targets.join(", "))
    }

    /// A `FROM` clause and its aliases.
    fn from(&mut self, outer: &[String], depth: usize) -> (String, Vec<String>) {
        let (mut from, first) = self.item("", outer, depth);
        let mut own = vec![first];
        while own.len() < 3 && self.below(3) == 0 {
            let kind = self.pick(&["INNER", "CROSS", "LEFT", "LEFT", "RIGHT", "FULL"]);
            let preserves_right = matches!(kind, "RIGHT" | "FULL");
            let (item, alias) = match !preserves_right && self.below(2) == 0 {
                true => self.item("LATERAL", &[outer, &own].concat(), depth),
                false => self.item("", outer, depth),
            };
            from += &format!(" {kind} JOIN {item}");
            if kind != "CROSS" {
                from += &format!(" ON {} = {alias}.{}", self.column(&own), self.pick(&["a", "b"]));
            }
            own.push(alias);
            if !matches!(kind, "CROSS" | "FULL") && self.below(3) == 0 {
                let depth = if preserves_right { 0 } else { depth };
                from += &format!(" AND {}", self.condition(&[outer, &own].concat(), depth));
            }
        }
        (from, own)
    }

    fn item(&mut self, prefix: &str, outer: &[String], depth: usize) -> (String, String) {
        self.aliases += 1;
        let alias = format!("r{}", self.aliases);
        let item = match depth > 0 && self.below(3) == 0 {
            true => format!("{prefix} ({})", self.query(3, outer, depth - 1)),
            false => self.pick(&TABLES).to_owned(),
        };
        (format!("{item} {alias}"), alias)
    }

    fn column(&mut self, aliases: &[String]) -> String {
        format!("{}.{}", aliases[self.below(aliases.len())], self.pick(&["a", "b", "c"]))
    }

    fn aggregate(&mut self, own: &[String], all: &[String]) -> String {
        let column = self.column(own);
        match self.below(6) {
            0 | 1 => "count(*)".to_owned(),
            2 => format!("count(DISTINCT {column})"),
            3 => format!("sum({column} + {})::int", self.column(all)),
            4 => format!("count({column}) FILTER (WHERE {})", self.condition(all, 0)),
            _ => format!("max({column})"),
        }
    }

    fn value(&mut self, all: &[String], depth: usize) -> String {
        match self.below(if depth == 0 { 12 } else { 15 }) {
            0 => self.constant(),
            1 => format!("({} + 1)", self.column(all)),
            2 => format!("coalesce({}, {})", self.column(all), self.constant()),
            12 => format!("({})::int", self.condition(all, depth)),
            13 => {
                format!("(SELECT a FROM ({}) s ORDER BY a LIMIT 1)", self.query(1, all, depth - 1))
            }
            14 => {
                let function = self.pick(&["count", "min"]);
                format!("(SELECT {function}(a) FROM ({}) s)", self.query(1, all, depth - 1))
            }
            _ => self.column(all),
        }
    }

    fn condition(&mut self, all: &[String], depth: usize) -> String {
        let below = depth.saturating_sub(1);
        let (value, not) = (self.value(all, below), self.pick(&["", "NOT"]));
        let comparison = self.pick(&["=", "=", "<>", "<", "<=", ">="]);
        match self.below(if depth == 0 { 6 } else { 12 }) {
            0 => format!("{value} IS {not} NULL"),
            1 => format!("{value} IS {not} DISTINCT FROM {}", self.column(all)),
            2 => format!("{value} {comparison} {}", self.constant()),
            3 => format!("{value} {not} IN ({}, {})", self.constant(), self.constant()),
            4 | 5 => format!("{value} {comparison} {}", self.value(all, depth)),
            6 => {
                let connective = self.pick(&["AND", "OR"]);
                let [a, b] = [(); 2].map(|()| self.condition(all, depth - 1));
                format!("{not} ({a} {connective} {b})")
            }
            7 | 8 => format!("{not} EXISTS ({})", self.query(1, all, below)),
            9 => format!("{value} {not} IN ({})", self.query(1, all, below)),
            10 => {
                format!("({value}, {}) {not} IN ({})", self.column(all), self.query(2, all, below))
            }
            _ => {
                let quantifier = self.pick(&["ANY", "ALL"]);
                format!("{value} {comparison} {quantifier} ({})", self.query(1, all, below))
            }
        }
    }
}
