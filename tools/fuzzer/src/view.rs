//! Random views, and random reads of them.

use itertools::Itertools;

use crate::dice::Dice;
use crate::expression::Scope;
use crate::pair::{Row, Step};
use crate::query::{Generator, Relation, numbered};
use crate::schema::Schema;
use crate::types::{self, Column};

/// Each fails for some values of `c0`, and always in the same way.
const FAILURES: [&str; 3] =
    ["6 / (c0 - 2)", "(c0 % 9 * 11000)::int2::int", "(SELECT 1 FROM t0 WHERE t0.a = s.c0)"];

pub struct View {
    pub relation: Relation,
    /// Each list of columns that it can be read by. A whole or a plain view has none.
    pub keys: Vec<Vec<usize>>,
    pub is_materialized: bool,
    pub can_fail: bool,
    /// The relations that its query names.
    pub uses: Vec<String>,
    query: String,
    /// The query that it and its siblings differ from, and the relations that this names.
    base: (String, Vec<String>),
}

impl View {
    pub fn new(dice: &Dice, name: String, schema: &Schema, relations: &[Relation]) -> View {
        let generator =
            Generator::new(dice, &schema.palette, relations, dice.within(1..=schema.fuel));
        let mut shape = generator.shape();
        let count = dice.pick(&[0, 1, 1, 1, 1, 1, 1, 2]);
        let mut query = match count > 0 && !dice.one_in(5) {
            true => generator.keyed_query(&shape),
            false => generator.query(&shape, &[]),
        };
        let key = |_| match dice.below(5) {
            0 => dice.shuffled(0..shape.len())[..dice.within(1..=2)].to_vec(),
            1 => vec![dice.within(1..=shape.len() - 1), 0],
            _ => vec![0],
        };
        let is_materialized = !dice.one_in(12);
        let keys = (0..count).filter(|_| is_materialized).map(key).collect();
        let can_fail = dice.one_in(15);
        if can_fail {
            // The offset keeps PostgreSQL from folding a constant into the failure while it plans.
            let (failure, width) = (dice.pick(&FAILURES), shape.len());
            query = format!(
                "SELECT *, {failure} AS c{width} FROM (SELECT * FROM ({query}) s OFFSET 0) s"
            );
            shape.push(types::INT);
        }
        let (cost, uses) = generator.finish();
        let relation = Relation { name, columns: numbered(&shape), cost };
        let base = (query.clone(), uses.clone());
        View { relation, keys, is_materialized, can_fail, uses, query, base }
    }

    /// A view that differs from this one only in a filter, an order or a projection, and may share
    /// its state. It may be narrower than this one, or wider, or neither.
    pub fn sibling(&self, dice: &Dice, name: String) -> View {
        let (columns, generator) = (&self.relation.columns, Generator::new(dice, &[], &[], 0));
        let value = |(index, Column { name, ty }): (usize, &Column)| match self
            .keys
            .concat()
            .contains(&index)
            || dice.one_in(2)
        {
            true => name.clone(),
            false => format!("{} AS {name}", generator.value(ty, Scope::plain(columns))),
        };
        let values = columns.iter().enumerate().map(value).join(", ");
        let (source, uses) = match dice.one_in(3) {
            true => (self.relation.name.clone(), vec![self.relation.name.clone()]),
            false => (format!("({}) s", self.base.0), self.base.1.clone()),
        };
        let mut query = format!("SELECT {values} FROM {source}");
        if !dice.one_in(4) {
            query += &format!(" WHERE {}", generator.condition(Scope::plain(columns)));
        }
        if dice.one_in(5) {
            let order = dice.order(columns.iter().map(|column| column.name.clone()));
            query = match self.keys.first().map(|key| self.key_columns(key)) {
                Some(key) => {
                    format!("SELECT DISTINCT ON ({key}) * FROM ({query}) s ORDER BY {key}, {order}")
                }
                None => format!(
                    "SELECT * FROM ({query}) s ORDER BY {order} LIMIT {}",
                    dice.within(1..=4)
                ),
            };
        }
        View {
            query,
            uses,
            base: self.base.clone(),
            relation: Relation { name, ..self.relation.clone() },
            keys: self.keys.clone(),
            ..*self
        }
    }

    pub fn drop(&self) -> Step {
        let name = &self.relation.name;
        let kind = if self.is_materialized { "MATERIALIZED VIEW" } else { "VIEW" };
        let (for_postgres, view) = (Some(format!("DROP VIEW {name}")), Some(name.clone()));
        Step { for_postgres, view, ..Step::new(format!("DROP {kind} {name}")) }
    }

    fn key_columns(&self, key: &[usize]) -> String {
        key.iter().map(|&column| &self.relation.columns[column].name).join(", ")
    }

    /// What creates it, and then gives it each further key.
    pub fn create(&self) -> Step {
        let (name, query) = (&self.relation.name, &self.query);
        let plain = format!("CREATE VIEW {name} AS {query}");
        let mut sql = match self.keys.first().map(|key| self.key_columns(key)) {
            Some(key) => format!("CREATE MATERIALIZED VIEW {name} WITH (key = '{key}') AS {query}"),
            None if self.is_materialized => format!("CREATE MATERIALIZED VIEW {name} AS {query}"),
            None => plain.clone(),
        };
        for key in self.keys.iter().skip(1) {
            sql += &format!("; CREATE INDEX ON {name} ({})", self.key_columns(key));
        }
        let may_fail_as = self.can_fail.then(|| query.clone());
        Step { for_postgres: Some(plain), may_fail_as, view: Some(name.clone()), ..Step::new(sql) }
    }

    /// A read of all of it: once from a snapshot, unless it is whole.
    pub fn read_all(&self) -> Step {
        let name = &self.relation.name;
        Step { view: Some(name.clone()), ..Step::new(format!("SELECT * FROM {name}")) }
    }

    /// The same as one of its `reads`, with its query written out. What was made for the view should serve that.
    pub fn as_query(&self, read: &Step) -> Option<Step> {
        let rest = read.sql.strip_prefix(&self.read_all().sql).filter(|_| !self.can_fail)?;
        let sql = format!("SELECT * FROM ({}) {}{rest}", self.query, self.relation.name);
        Some(Step { sql, ..read.clone() })
    }

    /// A read by `key`, mostly for values that one of `rows` has, and perhaps of only a page.
    pub fn read(&self, dice: &Dice, key: &[usize], rows: &[Row]) -> Step {
        let columns = &self.relation.columns;
        let mut conditions = Vec::new();
        let row = dice.any(rows).filter(|_| !dice.one_in(5));
        for &index in key {
            let Column { name, ty } = &columns[index];
            let other = types::literal(dice, ty);
            let value =
                row.map_or(types::literal(dice, ty), |row| types::quote(row[index].as_deref(), ty));
            conditions.push(match dice.below(8) {
                0 => format!("{name} IN ({value}, {other})"),
                1 if !ty.ends_with("[]") => {
                    format!("{name} = ANY (ARRAY[{other}, {value}, {value}])")
                }
                _ if *ty == "numeric" => format!("{name} = trim_scale({value})"),
                _ => format!("{name} = {value}"),
            });
        }
        if !self.can_fail && dice.one_in(5) {
            conditions.push(Generator::new(dice, &[], &[], 0).condition(Scope::plain(columns)));
        }
        let mut step = Step { worker: dice.below(3), ..self.read_all() };
        if !conditions.is_empty() {
            step.sql += &format!(" WHERE {}", conditions.join(" AND "));
        }
        if self.can_fail {
            step.may_fail_as = Some(self.read_all().sql);
        } else if dice.one_in(3) {
            let order = dice.order(columns.iter().map(|column| column.name.clone()));
            let page = dice.pick(&["", " LIMIT 1", " LIMIT 3", " LIMIT 2 OFFSET 1"]);
            step.sql += &format!(" ORDER BY {order}{page}");
            step.is_ordered = true;
        }
        step
    }
}
