//! Random tables, and random writes to them.
//!
//! Only a statement that writes one row can break a constraint in more than one way, so the error
//! never depends on the order in which rows are visited.

use itertools::Itertools;

use crate::dice::Dice;
use crate::expression::Scope;
use crate::query::{Generator, Relation};
use crate::types::{self, Column, INT, Type};

pub const TABLES: [&str; 3] = ["t0", "t1", "t2"];

/// The functions that expressions call.
const FUNCTIONS: [&str; 6] = [
    "twice(n int) RETURNS int IMMUTABLE RETURN n + n",
    "or_else(own int, other int DEFAULT 2) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT coalesce($1, twice(other))'",
    "or_zero(int) RETURNS int STRICT IMMUTABLE LANGUAGE sql AS 'SELECT coalesce($1, 0)'",
    "children(of int) RETURNS int STRICT STABLE LANGUAGE sql AS 'SELECT count(*) FROM t1 WHERE a = of'",
    "first_child(a int) RETURNS int STABLE LANGUAGE sql AS 'SELECT id FROM t2 WHERE a = first_child.a ORDER BY id'",
    "family(int) RETURNS TABLE (child int) STABLE LANGUAGE sql AS 'SELECT id FROM t0 WHERE a = $1 ORDER BY id LIMIT 2'",
];

pub struct Schema {
    /// The types that its columns have.
    pub palette: Vec<Type>,
    pub tables: Vec<Relation>,
    /// The most tables that one view may read. The larger they are, the fewer.
    pub fuel: usize,
    primary_keys: Vec<&'static str>,
    ids: usize,
}

impl Schema {
    pub fn new(dice: &Dice) -> Schema {
        let mut others = dice.shuffled(types::usual().filter(|ty| *ty != INT));
        if dice.is_extended {
            let rarer = dice.shuffled(types::further().skip(1))[0];
            others = dice.shuffled(["citext", rarer, others[0]]);
        }
        let palette = [&[INT, INT], &others[..3]].concat();
        let columns = ["id", "a", "x", "y", "z"].iter().zip(&palette);
        let columns = columns.map(|(name, ty)| Column { name: name.to_string(), ty }).collect_vec();
        let table = |name: &str| Relation { name: name.into(), columns: columns.clone(), cost: 1 };
        let (ids, fuel) = dice.pick(&[(4, 6), (7, 5), (7, 5), (12, 4), (40, 2)]);
        let primary_keys = TABLES.map(|_| dice.pick(&["id", "id", "id", "a, id", "id, x"])).into();
        Schema { palette, tables: TABLES.map(table).into(), fuel, primary_keys, ids }
    }

    /// The statements that create the tables.
    pub fn create(&self, dice: &Dice) -> Vec<String> {
        let mut statements = Vec::from(types::CREATE_ENUM.map(String::from));
        if dice.is_extended {
            statements.extend(
                ["citext", "hstore"].map(|it| format!("CREATE EXTENSION IF NOT EXISTS {it}")),
            );
        }
        for (table, key) in self.tables.iter().zip(&self.primary_keys) {
            let column = |Column { name, ty }: &Column| match dice.one_in(4) {
                true => format!("{name} {ty} DEFAULT {}", types::literal(dice, ty)),
                false => format!("{name} {ty}"),
            };
            let may_refer = table.name != "t0" && self.primary_keys[0] == "id";
            let constraint = match dice.below(12) {
                0 => ", CHECK (a <> id)",
                1 => ", UNIQUE (a, x, y)",
                2 if may_refer => ", FOREIGN KEY (a) REFERENCES t0",
                3 if may_refer => {
                    ", FOREIGN KEY (a) REFERENCES t0 ON DELETE CASCADE ON UPDATE CASCADE"
                }
                4 if dice.is_extended => ", UNIQUE NULLS NOT DISTINCT (a, x, y)",
                _ => "",
            };
            let (name, columns) = (&table.name, table.columns.iter().map(column).join(", "));
            statements
                .push(format!("CREATE TABLE {name} ({columns}, PRIMARY KEY ({key}){constraint})"));
            if dice.one_in(3) {
                let columns = dice.pick(&["a", "x, a", "a, y", "z"]);
                statements.push(format!("CREATE INDEX ON {name} ({columns})"));
            }
        }
        if dice.calls_functions {
            statements.extend(FUNCTIONS.map(|it| format!("CREATE OR REPLACE FUNCTION {it}")));
        }
        statements
    }

    /// The statements that give the tables their first rows.
    pub fn fill(&self, dice: &Dice) -> Vec<String> {
        let rows = self.tables.iter().cartesian_product(0..self.ids).filter(|_| !dice.one_in(5));
        rows.map(|(table, id)| self.insert(dice, table, id)).collect()
    }

    /// One write, or a transaction of several.
    pub fn writes(&self, dice: &Dice) -> Vec<String> {
        if !dice.one_in(4) {
            return vec![self.write(dice)];
        }
        let mut statements = vec!["BEGIN".to_owned(), self.write(dice), "SAVEPOINT s".to_owned()];
        statements.extend((0..dice.within(1..=3)).map(|_| self.write(dice)));
        if dice.one_in(3) {
            statements.extend(["ROLLBACK TO s".to_owned(), self.write(dice)]);
        }
        statements.push(dice.pick(&["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"]).to_owned());
        statements
    }

    fn insert(&self, dice: &Dice, table: &Relation, id: usize) -> String {
        let value = |column: &Column| match dice.one_in(12) {
            true => "DEFAULT".to_owned(),
            false => types::literal(dice, column.ty),
        };
        let values = table.columns[1..].iter().map(value).join(", ");
        format!("INSERT INTO {} VALUES ({id}, {values})", table.name)
    }

    fn write(&self, dice: &Dice) -> String {
        let index = dice.below(TABLES.len());
        let (table, key) = (&self.tables[index], self.primary_keys[index]);
        let (name, id) = (&table.name, dice.below(self.ids));
        let qualified = |c: &Column| Column { name: format!("{name}.{}", c.name), ty: c.ty };
        let columns = table.columns.iter().map(qualified).collect_vec();
        let generator = Generator::new(dice, &self.palette, &self.tables, 1);
        let condition = || generator.condition(Scope::with_subqueries(&columns));
        let set =
            |column: &Column| format!("{} = {}", column.name, types::literal(dice, column.ty));
        let one_row = format!(
            "({key}) IN (SELECT {key} FROM {name} WHERE id >= {id} ORDER BY id, {key} LIMIT 1)"
        );
        let any = dice.pick(&table.columns[1..]);
        let write = match dice.below(16) {
            0..=2 => self.insert(dice, table, id),
            3..=6 => {
                let (insert, column) = (self.insert(dice, table, id), any.name);
                format!("{insert} ON CONFLICT ({key}) DO UPDATE SET {column} = excluded.{column}")
            }
            7 => format!("{} ON CONFLICT DO NOTHING", self.insert(dice, table, id)),
            8 | 9 => format!("UPDATE {name} SET {} WHERE {one_row}", set(&any)),
            10 => format!("UPDATE {name} SET id = {} WHERE {one_row}", dice.below(self.ids)),
            11 | 12 => {
                format!("UPDATE {name} SET {} WHERE {}", set(&table.columns[4]), condition())
            }
            13 => format!("DELETE FROM {name} WHERE id = {id}"),
            14 => format!("DELETE FROM {name} WHERE id % 3 = {} AND {}", id % 3, condition()),
            _ => format!("DELETE FROM {name} WHERE a = {}", types::literal(dice, INT)),
        };
        write + dice.pick(&["", " RETURNING *"])
    }
}
