//! Random queries, each with exactly one right answer as a bag of rows.
//!
//! A query's columns are `c0`, `c1` and so on. Every table that it reads burns *fuel*, which bounds
//! both its text and the number of rows that it can make.

use std::cell::{Cell, RefCell};

use itertools::Itertools;

use crate::dice::Dice;
use crate::expression::Scope;
use crate::types::{self, Column, INT, Type};

/// A table, a view or a CTE.
#[derive(Clone)]
pub struct Relation {
    pub name: String,
    pub columns: Vec<Column>,
    /// The fuel that reading it burns.
    pub cost: usize,
}

/// Makes one query.
pub struct Generator<'a> {
    pub dice: &'a Dice,
    palette: &'a [Type],
    relations: RefCell<Vec<Relation>>,
    fuel: usize,
    burnt: Cell<usize>,
    aliases: Cell<usize>,
    used: RefCell<Vec<String>>,
    /// Whether to avoid the commonest ways of keeping `c0` from being traced to an index.
    is_keyed: Cell<bool>,
}

/// A `FROM` clause, and the columns of each of its items.
struct From {
    sql: String,
    items: Vec<Vec<Column>>,
}

/// The columns of a query that has these types.
pub fn numbered(shape: &[Type]) -> Vec<Column> {
    shape.iter().enumerate().map(|(i, ty)| Column { name: format!("c{i}"), ty }).collect()
}

fn names(columns: &[Column]) -> Vec<String> {
    columns.iter().map(|column| column.name.clone()).collect()
}

fn targets(values: impl IntoIterator<Item = String>) -> String {
    values.into_iter().enumerate().map(|(i, value)| format!("{value} AS c{i}")).join(", ")
}

impl<'a> Generator<'a> {
    pub fn new(dice: &'a Dice, palette: &'a [Type], relations: &[Relation], fuel: usize) -> Self {
        let relations = RefCell::new(relations.to_vec());
        let (burnt, aliases, used, is_keyed) = Default::default();
        Generator { dice, palette, relations, fuel, burnt, aliases, used, is_keyed }
    }

    /// The fuel that was burnt, and the names of the relations that were read.
    pub fn finish(self) -> (usize, Vec<String>) {
        (self.burnt.get(), self.used.into_inner())
    }

    pub fn has_fuel(&self) -> bool {
        self.burnt.get() < self.fuel
    }

    fn burn(&self, fuel: usize) {
        self.burnt.update(|burnt| burnt + fuel);
    }

    fn alias(&self) -> String {
        self.aliases.update(|count| count + 1);
        format!("r{}", self.aliases.get())
    }

    /// The types of some query's columns.
    pub fn shape(&self) -> Vec<Type> {
        let others = (0..self.dice.within(1..=3)).map(|_| self.dice.pick(self.palette));
        [INT].into_iter().chain(others).collect()
    }

    /// A query that is likelier than most to be partial, if it is keyed by `c0`.
    pub fn keyed_query(&self, shape: &[Type]) -> String {
        self.is_keyed.set(true);
        if self.dice.one_in(6) { self.of_two_tables(shape) } else { self.query(shape, &[]) }
    }

    /// A plain query of two tables, in one of the forms that the planner has a rule for and that chance seldom makes.
    fn of_two_tables(&self, shape: &[Type]) -> String {
        let (dice, tables) =
            (self.dice, &self.relations.borrow()[..crate::schema::TABLES.len()].to_vec());
        let [left, right] = [(); 2].map(|()| dice.pick(tables));
        let (l, r) = (&left.name, &right.name);
        self.burn(2);
        self.used.borrow_mut().extend([l.clone(), r.clone()]);
        let named = |alias: &str| {
            let column = |it: &Column| Column { name: format!("{alias}.{}", it.name), ty: it.ty };
            left.columns.iter().map(column).collect_vec()
        };
        let [a, b] = [(); 2].map(|()| dice.pick(&["id", "a", "a"]));
        let (mut own, on) = ([named("p"), named("q")].concat(), format!("ON p.{a} = q.{b}"));
        let from = match dice.below(6) {
            0 => format!(
                "{l} p LEFT JOIN {r} q {on} WHERE q.{} IS NULL",
                dice.pick(&["id", "a", "x"])
            ),
            1 => {
                own.retain(|column| column.ty != INT);
                own.push(Column { name: format!("coalesce(p.{a}, q.{b})"), ty: INT });
                format!("{l} p FULL JOIN {r} q {on}")
            }
            2 => {
                own = named("p");
                let operation = dice.pick(&["UNION", "UNION", "EXCEPT", "INTERSECT"]);
                let rest = format!("a, x, NULL::{} AS y, NULL::{} AS z", own[3].ty, own[4].ty);
                format!(
                    "(SELECT {a} AS id, {rest} FROM {l} {operation} SELECT {b}, {rest} FROM {r}) p"
                )
            }
            3 => format!("{l} p JOIN {r} q {on}"),
            _ => format!("{l} p JOIN {r} q {on} AND p.id {} q.id", dice.pick(&["<>", "<"])),
        };
        if !dice.one_in(4) {
            return self.grouped(shape, &from, &own);
        }
        let value = |&ty| self.plain_column(ty, &own).unwrap_or_else(|| types::literal(dice, ty));
        format!("SELECT {} FROM {from}", targets(shape.iter().map(value)))
    }

    /// One of `own` to stand first in a select list, if the query is to be keyed.
    fn plain_column(&self, ty: Type, own: &[Column]) -> Option<String> {
        let column = self.dice.any(own.iter().filter(|column| column.ty == ty));
        column.filter(|_| self.is_keyed.get()).map(|column| column.name.clone())
    }

    /// A query whose columns have the types `shape`, and which may mention `outer`.
    pub fn query(&self, shape: &[Type], outer: &[Column]) -> String {
        let dice = self.dice;
        let all = names(&numbered(shape));
        let inner = || self.query(shape, outer);
        match if self.has_fuel() { dice.below(28) } else { dice.within(4..=27) } {
            0..=2 => {
                let operation = dice.pick(&["UNION", "UNION", "INTERSECT", "EXCEPT"]);
                format!("({}) {operation}{} ({})", inner(), dice.pick(&["", " ALL"]), inner())
            }
            3 if dice.one_in(3) => self.recursion(shape, outer),
            3 if dice.one_in(3) => {
                let (all, sets) = (all.join(", "), dice.pick(&["ROLLUP", "CUBE", "GROUPING SETS"]));
                format!("SELECT {all} FROM ({}) s GROUP BY {sets} ({all})", inner())
            }
            3 => self.with(shape, outer),
            4 | 5 | 7 | 8 if self.is_keyed.get() && outer.is_empty() => self.select(shape, outer),
            4 => {
                let (limit, offset) = (dice.below(4), dice.below(4) / 2);
                let select = self.select(shape, outer);
                format!("{select} ORDER BY {} LIMIT {limit} OFFSET {offset}", dice.order(all))
            }
            5 if dice.one_in(2) => {
                let (select, order) = (self.select(shape, outer), dice.pick(&all));
                // PostgreSQL 15 wrongly applies the ties to a lone `min` or `max` in the same query.
                format!("SELECT * FROM ({select}) s ORDER BY {order} FETCH FIRST 2 ROWS WITH TIES")
            }
            6 => {
                let order = dice.order(all);
                format!("SELECT DISTINCT ON (c0) * FROM ({}) s ORDER BY c0, {order}", inner())
            }
            7 | 8 if !outer.is_empty() || dice.one_in(3) => self.listing(shape, outer),
            _ => self.select(shape, outer),
        }
    }

    /// A query of at most one value.
    pub fn scalar_query(&self, ty: Type, outer: &[Column]) -> String {
        if self.dice.one_in(3) {
            let order = self.dice.order(["c0".to_owned()]);
            return format!("{} ORDER BY {order} LIMIT 1", self.select(&[ty], outer));
        }
        let (from, own) = self.filtered(outer);
        format!("SELECT {} AS c0 FROM {from}", self.aggregate(ty, &own.concat()))
    }

    fn with(&self, shape: &[Type], outer: &[Column]) -> String {
        let (name, own_shape, before) = (self.alias(), self.shape(), self.burnt.get());
        let definition = self.query(&own_shape, outer);
        let cost = self.burnt.replace(before) - before;
        let relation = Relation { name: name.clone(), columns: numbered(&own_shape), cost };
        let known = self.relations.borrow().len();
        self.relations.borrow_mut().extend(std::iter::repeat_n(relation, known));
        let body = self.select(shape, outer);
        self.relations.borrow_mut().truncate(known);
        format!("WITH {name} AS ({definition}) {body}")
    }

    /// The first rows of a join by the columns of one side, as a feed or a front page has them.
    fn listing(&self, shape: &[Type], outer: &[Column]) -> String {
        let (from, items) = self.filtered(outer);
        let shown = self.dice.pick(&items);
        let values = targets(shape.iter().map(|ty| self.value(ty, Scope::plain(&shown))));
        let order = self.dice.order(names(&shown));
        format!("SELECT {values} FROM {from} ORDER BY {order} LIMIT {}", self.dice.within(1..=3))
    }

    fn select(&self, shape: &[Type], outer: &[Column]) -> String {
        let (from, own) = self.filtered(outer);
        let own = own.concat();
        if self.dice.one_in(3) {
            return self.grouped(shape, &from, &own);
        }
        let visible = [&own, &own, outer].concat();
        let value = |ty| self.value(ty, Scope::with_subqueries(&visible));
        let first = self.plain_column(shape[0], &own).unwrap_or_else(|| value(shape[0]));
        let values = [first].into_iter().chain(shape[1..].iter().copied().map(value));
        let distinct = if self.dice.one_in(8) { "DISTINCT " } else { "" };
        format!("SELECT {distinct}{} FROM {from}", targets(values))
    }

    fn grouped(&self, shape: &[Type], from: &str, own: &[Column]) -> String {
        let (mut keys, mut results) = (Vec::new(), Vec::new());
        let first = self.plain_column(shape[0], own);
        let is_global = first.is_none() && self.dice.one_in(5);
        let hidden = self.dice.pick(self.palette);
        for (index, ty) in shape.iter().chain([&hidden]).enumerate() {
            let is_key = !is_global && self.dice.one_in(4) != (index == 0);
            let name = match &first {
                Some(first) if index == 0 => keys.push_mut(first.clone()).clone(),
                _ if is_key => keys.push_mut(self.value(ty, Scope::plain(own))).clone(),
                _ => self.aggregate(ty, own),
            };
            results.push(Column { name, ty });
        }
        let mut sql = format!("SELECT {} FROM {from}", targets(names(&results[..shape.len()])));
        if !keys.is_empty() {
            sql += &format!(" GROUP BY {}", keys.join(", "));
        }
        if self.dice.one_in(4) {
            sql += &format!(" HAVING {}", self.condition(Scope::plain(&results)));
        }
        sql
    }

    /// A `FROM` clause with its `WHERE`, and the columns of each of its items.
    fn filtered(&self, outer: &[Column]) -> (String, Vec<Vec<Column>>) {
        let From { mut sql, items } = self.from(outer);
        let own = items.concat();
        let mut conditions = Vec::new();
        if !outer.is_empty() && !self.dice.one_in(4) {
            conditions.push(self.equality(&own, outer));
        }
        if self.dice.one_in(2) {
            let visible = [&own, &own, outer].concat();
            conditions.push(self.condition(Scope::with_subqueries(&visible)));
        }
        if let Some(time) = self.dice.any(own.iter().filter(|column| column.ty == "timestamptz"))
            && self.dice.one_in(8)
        {
            let comparison = self.dice.pick(&[">", "<="]);
            let time = &time.name;
            conditions.push(match self.dice.below(4) {
                3 => format!(
                    "({time} {comparison} now()) IS NOT {}",
                    self.dice.pick(&["TRUE", "FALSE"])
                ),
                0 => format!("now() - {time} {comparison} interval '1 month'"),
                1 => format!("({time} IS NULL OR {time} {comparison} now())"),
                _ => format!("{time} {comparison} now() - interval '2 days'"),
            });
        }
        if !conditions.is_empty() {
            sql += &format!(" WHERE {}", conditions.join(" AND "));
        }
        (sql, items)
    }

    fn equality(&self, these: &[Column], those: &[Column]) -> String {
        let pairs = these.iter().cartesian_product(those).filter(|(a, b)| a.ty == b.ty);
        let pair = self.dice.any(pairs);
        pair.map_or("true".to_owned(), |(a, b)| format!("{} = {}", a.name, b.name))
    }

    fn from(&self, outer: &[Column]) -> From {
        let dice = self.dice;
        let (sql, first) = self.item(outer, &[]);
        let mut from = From { sql, items: vec![first] };
        while self.has_fuel() && dice.below(5) < 2 {
            let kinds =
                ["INNER", "INNER", "INNER", "LEFT", "LEFT", "LEFT", "RIGHT", "FULL", "CROSS"];
            let (kind, left) = (dice.pick(&kinds), from.items.concat());
            let keeps_right = matches!(kind, "RIGHT" | "FULL");
            let is_lateral = !keeps_right && dice.one_in(4);
            let (item, right) = self.item(outer, if is_lateral { &left } else { &[] });
            let mut conditions = Vec::new();
            // PostgreSQL has no full join without an equality.
            if kind == "FULL" || kind != "CROSS" && !is_lateral && !dice.one_in(10) {
                conditions.extend((0..=dice.below(5) / 4).map(|_| self.equality(&left, &right)));
            } else {
                self.burn(1);
            }
            if dice.one_in(4) {
                let visible = [&left, &right, outer].concat();
                conditions.push(self.condition(Scope::with_subqueries(&visible)));
            }
            from.sql += &match (kind, conditions.is_empty()) {
                ("CROSS", _) => format!(" CROSS JOIN {item}"),
                (_, true) => format!(" {kind} JOIN {item} ON true"),
                (_, false) => format!(" {kind} JOIN {item} ON {}", conditions.join(" AND ")),
            };
            from.items.push(right);
        }
        from
    }

    /// An item of `FROM`, which is lateral if there are columns `beside` it.
    fn item(&self, outer: &[Column], beside: &[Column]) -> (String, Vec<Column>) {
        let (dice, alias, shape) = (self.dice, self.alias(), self.shape());
        let (visible, mut columns) = ([outer, beside].concat(), numbered(&shape));
        let lateral = if beside.is_empty() { "" } else { "LATERAL " };
        let item = match dice.below(if beside.is_empty() { 30 } else { 9 }) {
            0 if !beside.is_empty() => {
                let (array, int) = ("int[]", Scope::plain(beside));
                columns.truncate(1);
                match dice.one_in(2) {
                    true => format!("unnest({}) {alias} (c0)", self.value(array, int)),
                    false => {
                        format!("generate_series(0, {} % 3) {alias} (c0)", self.value(INT, int))
                    }
                }
            }
            0 => {
                let row = |_| shape.iter().map(|ty| types::literal(dice, ty)).join(", ");
                let rows = (0..dice.within(1..=3)).map(row).join("), (");
                self.burn(1);
                format!("(VALUES ({rows})) {alias} ({})", names(&columns).join(", "))
            }
            1 | 2 if self.has_fuel() => {
                let ranked = self.ranked(&shape, &visible);
                columns.push(Column { name: "n".to_owned(), ty: "int8" });
                format!("{lateral}({ranked}) {alias}")
            }
            3..=8 if self.has_fuel() => {
                format!("{lateral}({}) {alias}", self.query(&shape, &visible))
            }
            _ => {
                let relation = self.relation();
                columns = relation.columns;
                format!("{} {alias}", relation.name)
            }
        };
        columns.iter_mut().for_each(|column| column.name = format!("{alias}.{}", column.name));
        (item, columns)
    }

    /// A query with one more column, `n`, from a window function over each partition.
    fn ranked(&self, shape: &[Type], outer: &[Column]) -> String {
        let (dice, all) = (self.dice, names(&numbered(shape)));
        let partition = dice.pick(&["PARTITION BY c0", "PARTITION BY c0", "PARTITION BY c1", ""]);
        let placed =
            ["row_number()", "lag(c0::int8)", "lead(c0::int8, 2, 1)", "first_value(c0::int8)"];
        let framed = ["sum(c0::int4)", "min(c0::int8)", "count(c1)", "nth_value(c0::int8, 2)"];
        let (function, order) = match dice.below(7) {
            5 | 6 => (dice.pick(&framed), format!("{} {}", dice.order(all), self.frame())),
            0 | 1 => ("row_number()", dice.order(all)),
            2 => (dice.pick(&placed), dice.order(all)),
            _ => (dice.pick(&["rank()", "dense_rank()"]), dice.order([dice.pick(&all)])),
        };
        let number = format!("{function} OVER ({partition} ORDER BY {order})");
        let cut = dice.pick(&["n <= 2", "n = 1", "n < 4", "n BETWEEN 2 AND 3", "n > 1"]);
        let rows = self.query(shape, outer);
        format!("SELECT * FROM (SELECT *, {number} AS n FROM ({rows}) s) s WHERE {cut}")
    }

    fn frame(&self) -> String {
        let start = self.dice.pick(&["UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW"]);
        let end = self.dice.pick(&["CURRENT ROW", "1 FOLLOWING", "UNBOUNDED FOLLOWING"]);
        let excluded = self.dice.pick(&["NO OTHERS", "NO OTHERS", "CURRENT ROW", "GROUP", "TIES"]);
        format!(
            "{} BETWEEN {start} AND {end} EXCLUDE {excluded}",
            self.dice.pick(&["ROWS", "GROUPS"])
        )
    }

    /// A recursion of up to two steps, each of which takes some columns from a partner.
    fn recursion(&self, shape: &[Type], outer: &[Column]) -> String {
        let (dice, all, name) = (self.dice, names(&numbered(shape)), self.alias());
        let (seed, partners) = (self.query(shape, outer), self.query(shape, outer));
        let next =
            all.iter().map(|column| format!("{}.{column}", dice.pick(&["w", "p"]))).join(", ");
        let (on, all, union) =
            (dice.pick(&all), all.join(", "), dice.pick(&["UNION", "UNION ALL"]));
        // PostgreSQL finds a recursion's duplicates by hashing, which it cannot do to bits.
        let union = if shape.contains(&"varbit") { "UNION ALL" } else { union };
        self.burn(2);
        format!(
            "SELECT * FROM (WITH RECURSIVE {name} AS (SELECT *, 0 AS d FROM ({seed}) s {union} SELECT {next}, d + 1 \
             FROM {name} w JOIN ({partners}) p ON p.{on} = w.{on} WHERE d < 2) SELECT {all} FROM {name}) s"
        )
    }

    fn relation(&self) -> Relation {
        let (relations, left) =
            (self.relations.borrow(), self.fuel.saturating_sub(self.burnt.get()));
        let wants_table = !self.dice.one_in(3);
        let suits = |relation: &&Relation| match relation.name.starts_with('t') {
            true => true,
            false => relation.cost <= left && (!wants_table || relation.name.starts_with('r')),
        };
        let relation = self.dice.any(relations.iter().filter(suits)).expect("there is a table");
        self.burn(relation.cost);
        self.used.borrow_mut().push(relation.name.clone());
        relation.clone()
    }
}
