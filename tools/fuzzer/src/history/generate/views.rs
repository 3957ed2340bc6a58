//! Views over tables and over each other. Their queries are simple, and cannot fail: the fuzzer of
//! views tries the rest of the language.

use itertools::Itertools;

use super::statement::Statements;
use crate::history::catalog::{Relation, kind_of};

/// Views name their columns as tables do, so that a name can come to mean something else.
const COLUMNS: [&str; 5] = ["id", "i1", "i2", "i3", "i4"];

impl<'a> Statements<'a> {
    pub fn create_view(&self) -> Option<String> {
        let name = self.new_name(self.dice.pick(&['m', 'm', 'm', 'v']), 5)?;
        let columns = self.dice.shuffled(COLUMNS.map(String::from));
        if self.dice.one_in(4) {
            let from = self.source(&name)?;
            let columns = from.columns("i").iter().map(|column| column.name.clone()).collect_vec();
            let query = format!("SELECT * FROM {}{}", from.name, self.filter(from, ""));
            return Some(self.define("CREATE", &name, &columns, &query));
        }
        let columns = &columns[..self.dice.within(2..=4)];
        Some(self.define("CREATE", &name, columns, &self.query(columns, &name)?))
    }

    /// A new query with the same columns, or one more. Those of a materialized view may also move or go.
    pub fn replace_view(&self) -> Option<String> {
        // In PostgreSQL a plain view's column keeps its domain, and so cannot be replaced by one without.
        let view = self.relation(if self.create_domain().is_some() { "m" } else { "vm" })?;
        let mut columns = view.columns("i").iter().map(|column| column.name.clone()).collect_vec();
        let unused = COLUMNS.into_iter().filter(|name| !columns.iter().any(|used| used == name));
        columns.extend(self.dice.any(unused).filter(|_| self.dice.one_in(3)).map(String::from));
        if view.name.starts_with('m') && !self.dice.one_in(3) {
            columns = self.dice.shuffled(columns);
            columns.truncate(columns.len().saturating_sub(self.dice.pick(&[0, 0, 0, 1])));
        }
        let query = self.query(&columns, &view.name).filter(|_| !columns.is_empty())?;
        Some(self.define("CREATE OR REPLACE", &view.name, &columns, &query))
    }

    fn define(&self, verb: &str, name: &str, columns: &[String], query: &str) -> String {
        let key = self
            .dice
            .shuffled(columns)
            .into_iter()
            .take(self.dice.pick(&[0, 1, 1, 1, 1, 2]))
            .join(", ");
        let is_keyed = name.starts_with('m') && !key.is_empty();
        let options = if is_keyed { format!(" WITH (key = '{key}')") } else { String::new() };
        format!("{verb} {} {name}{options} AS {query}", kind_of(name))
    }

    fn source(&self, view: &str) -> Option<&'a Relation> {
        let views = self.catalog.relations("vm").into_iter().filter(|other| other.name != view);
        let source =
            self.dice.any(views).filter(|_| self.dice.one_in(2)).or_else(|| self.table())?;
        // What a view reads is worth changing next.
        self.focus.borrow_mut().look_at(&source.name);
        Some(source)
    }

    /// A query that gives `columns`, and does not name `view`.
    pub fn query(&self, columns: &[String], view: &str) -> Option<String> {
        let (dice, x) = (self.dice, self.source(view)?);
        // Large tables are joined only by a primary key.
        let y =
            if self.is_large { dice.any(self.catalog.relations("t"))? } else { self.source(view)? };
        let of = |relation: &Relation, alias: &str| {
            Some(format!("{alias}{}", dice.any(relation.columns("i"))?.name))
        };
        let (a, b, c) = (of(x, "x.")?, of(x, "x.")?, of(x, "x.")?);
        let by_id = y.name.starts_with('t') && (self.is_large || dice.one_in(2));
        let (d, partner) = (of(y, "y.")?, if by_id { "y.id".into() } else { of(y, "y.")? });
        let select = |values: &[&str]| {
            let values = dice.shuffled(values).into_iter().cycle();
            values.zip(columns).map(|(value, name)| format!("{value} AS {name}")).join(", ")
        };
        let (from, other, filter) = (&x.name, &y.name, self.filter(x, "x."));
        Some(match dice.below(10) {
            0 | 1 => format!("SELECT {} FROM {from} x{filter}", select(&[&a, &b, &c])),
            2 => {
                let total = format!("{}({b})", dice.pick(&["count", "min", "max"]));
                let list = select(&[&a, &a, "count(*)", &total]);
                format!("SELECT {list} FROM {from} x{filter} GROUP BY {a}")
            }
            3..6 => {
                let (list, join) =
                    (select(&[&a, &b, &c, &d]), dice.pick(&["JOIN", "JOIN", "LEFT JOIN"]));
                let filter = dice.pick(&[filter, self.filter(y, "y.")]);
                format!("SELECT {list} FROM {from} x {join} {other} y ON {partner} = {a}{filter}")
            }
            6 => {
                // Whose column an unqualified name is depends on which columns there are.
                let outer = if self.is_large { a.clone() } else { of(x, "")? };
                let exists = format!(
                    "{}EXISTS (SELECT FROM {other} y WHERE {partner} = {outer})",
                    self.maybe(3, "NOT ")
                );
                format!("SELECT {} FROM {from} x WHERE {exists}", select(&[&a, &b, &c]))
            }
            7 => {
                let window = format!("PARTITION BY {a} ORDER BY {}", dice.order([b.clone()]));
                let ranked = format!(
                    "SELECT {a} AS a, {b} AS b, row_number() OVER ({window}) AS n FROM {from} x"
                );
                format!(
                    "SELECT {} FROM ({ranked}) r WHERE n <= {}",
                    select(&["a", "b"]),
                    dice.within(1..=2)
                )
            }
            8 => {
                let (left, right) = (select(&[&a, &b]), select(&[&d, &partner]));
                format!(
                    "SELECT {left} FROM {from} x UNION {}SELECT {right} FROM {other} y",
                    self.maybe(2, "ALL ")
                )
            }
            _ => {
                let order = dice.order((1..=columns.len()).map(|at| at.to_string()));
                format!(
                    "SELECT {} FROM {from} x{filter} ORDER BY {order} LIMIT 3",
                    select(&[&a, &b, &c])
                )
            }
        })
    }
}
