//! Every kind of change to the schema. Many fail, on the rows or on what depends on their object.

use itertools::Itertools;

use super::statement::Statements;
use crate::history::catalog::{Column, Relation, kind_of};

const COLUMNS: [&str; 11] = ["i1", "i2", "i3", "i4", "i5", "s1", "s2", "n1", "w1", "w2", "q1"];
const ACTIONS: [&str; 7] =
    ["NO ACTION", "NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT"];

impl<'a> Statements<'a> {
    pub fn ddl(&self) -> Option<String> {
        self.choose(&[
            ("create table", 1, Self::create_table),
            ("add column", 4, |s| s.alter(Self::add_column)),
            ("drop column", 2, |s| {
                s.alter(|s, t| {
                    // Every table keeps its primary key.
                    let (column, key) = (&s.other_column(t)?.name, s.catalog.primary_key(t));
                    (!key.contains(column))
                        .then(|| format!("DROP {column}{}", s.maybe(2, " CASCADE")))
                })
            }),
            ("rename column", 2, |s| s.alter(Self::rename_column)),
            ("default", 2, |s| s.alter(Self::change_default)),
            ("not null", 4, |s| s.alter(Self::change_not_null)),
            ("widen", 3, |s| s.alter(Self::widen)),
            ("check", 4, |s| s.alter(Self::add_check)),
            ("unique", 3, |s| s.alter(Self::add_unique)),
            ("foreign key", 4, |s| s.alter(Self::add_foreign_key)),
            ("two actions", 1, Self::two_actions),
            ("drop constraint", 4, |s| {
                let part = s.dice.any(s.catalog.parts("c"))?;
                s.focus.borrow_mut().look_into(s.dice, &part.definition);
                s.focus.borrow_mut().look_at(&part.relation);
                Some(format!(
                    "ALTER TABLE {} DROP CONSTRAINT {}{}",
                    part.relation,
                    part.name,
                    s.maybe(3, " CASCADE")
                ))
            }),
            ("rename constraint", 1, |s| {
                let (part, name) = (s.dice.any(s.catalog.parts("c"))?, s.new_name('c', 10)?);
                Some(format!(
                    "ALTER TABLE {} RENAME CONSTRAINT {} TO {name}",
                    part.relation, part.name
                ))
            }),
            ("create index", 6, Self::create_index),
            ("drop index", 3, |s| {
                let index = &s.dice.any(s.catalog.parts("xk"))?.name;
                Some(format!("DROP INDEX IF EXISTS {index}{}", s.maybe(3, " CASCADE")))
            }),
            ("create view", 4, Self::create_view),
            ("replace view", 4, Self::replace_view),
            ("index view", 1, |s| {
                let (view, name) = (s.relation("m")?, s.new_name('k', 4)?);
                Some(format!(
                    "CREATE INDEX IF NOT EXISTS {name} ON {} ({})",
                    view.name,
                    s.integer(view)?
                ))
            }),
            ("drop relation", 2, |s| {
                let name = s.droppable()?;
                Some(format!(
                    "DROP {} {}{name}{}",
                    kind_of(name),
                    s.maybe(4, "IF EXISTS "),
                    s.maybe(2, " CASCADE")
                ))
            }),
            ("rename relation", 1, Self::rename_relation),
            ("sequence", 1, |s| Some(format!("CREATE SEQUENCE {}", s.new_name('z', 2)?))),
            ("comment", 1, |s| {
                Some(format!("COMMENT ON TABLE {} IS '{}'", s.table()?.name, s.id()))
            }),
            ("alter domain", 4, Self::alter_domain),
            ("role", 2, Self::change_roles),
        ])
    }

    /// The one domain, if this history has it.
    pub fn create_domain(&self) -> Option<String> {
        self.habit("domains", 3).then(|| "CREATE DOMAIN d0 AS int".into())
    }

    /// What gives `gin` the operator classes of plain types, if this history has such indexes.
    pub fn create_extension(&self) -> Option<String> {
        self.habit("gin", 4).then(|| "CREATE EXTENSION btree_gin".into())
    }

    /// It is never `NOT NULL`, which PostgreSQL's `COPY` overlooks in a column that it leaves out.
    fn alter_domain(&self) -> Option<String> {
        self.create_domain()?;
        let (dice, name) = (self.dice, self.new_name('e', 3)?);
        let action = match dice.below(6) {
            0..3 => format!(
                "ADD CONSTRAINT {name} CHECK (VALUE {})",
                dice.pick(&[">= 0", "<> 4", "< 900"])
            ),
            3 => format!("DROP CONSTRAINT {name}"),
            _ => dice.pick(&["SET DEFAULT 1", "SET DEFAULT 2", "DROP DEFAULT"]).into(),
        };
        Some(format!("ALTER DOMAIN d0 {action}"))
    }

    /// A change that waits for every transaction which has used its table, in both databases.
    pub fn reshape(&self) -> Option<String> {
        let sql = self.alter(self.dice.pick(&[Self::add_column, Self::rename_column]))?;
        (!sql.contains("CONSTRAINT") && !sql.contains("NOT NULL")).then_some(sql)
    }

    /// The statement that puts back what `sql` takes away.
    pub fn undo(&self, sql: &str) -> Option<String> {
        let part = |name: &str| self.catalog.parts.iter().find(|part| part.name == name);
        match sql.split(' ').collect_vec()[..] {
            ["ALTER", "TABLE", table, "DROP", "CONSTRAINT", name, ..] => Some(format!(
                "ALTER TABLE {table} ADD CONSTRAINT {name} {}",
                part(name)?.definition
            )),
            ["ALTER", "TABLE", table, "ALTER", column, "DROP", "NOT", "NULL"] => {
                Some(format!("ALTER TABLE {table} ALTER {column} SET NOT NULL"))
            }
            ["ALTER", "TABLE", table, "DROP", column, ..] => {
                Some(format!("ALTER TABLE {table} ADD {}", self.definition(column)))
            }
            ["DROP", "INDEX", "IF", "EXISTS", name, ..] if name.starts_with('x') => {
                Some(part(name)?.definition.clone())
            }
            ["DROP", "TABLE", name, ..] if name != "IF" => Some(self.table_named(name)),
            _ => None,
        }
    }

    fn two_actions(&self) -> Option<String> {
        let actions =
            [Self::add_column, Self::change_default, Self::change_not_null, Self::add_check];
        let (table, actions) = (self.table()?, self.dice.shuffled(actions));
        Some(format!(
            "ALTER TABLE {} {}, {}",
            table.name,
            actions[0](self, table)?,
            actions[1](self, table)?
        ))
    }

    fn rename_relation(&self) -> Option<String> {
        let index = self.dice.any(self.catalog.parts("x")).filter(|_| self.dice.one_in(4));
        let name = index.map(|index| index.name.as_str()).or_else(|| self.droppable())?;
        let new = self.new_name(name.chars().next()?, 5)?;
        Some(format!("ALTER {} {name} RENAME TO {new}", kind_of(name)))
    }

    fn droppable(&self) -> Option<&'a str> {
        let sequence = self.dice.any(self.catalog.parts("z")).filter(|_| self.dice.one_in(4));
        sequence
            .map(|part| &part.name)
            .or_else(|| Some(&self.relation("tvm")?.name))
            .map(String::as_str)
    }

    pub fn create_table(&self) -> Option<String> {
        let name = self.new_name('t', 4)?;
        self.focus.borrow_mut().look_at(&name);
        Some(self.table_named(&name))
    }

    fn table_named(&self, name: &str) -> String {
        let more =
            ["i3", "i3", "s1", "s1", "n1", "w1", "q1"].into_iter().filter(|_| self.dice.one_in(5));
        let names = ["i1", "i2"].into_iter().chain(more).unique().collect_vec();
        let columns = names.iter().map(|&column| match column {
            "q1" => format!(
                "q1 {}",
                self.dice.pick(&["serial", "int GENERATED BY DEFAULT AS IDENTITY"])
            ),
            _ => self.definition(column),
        });
        let columns = { columns }.join(", ");
        if !self.habit("keys of several columns", 3) || self.dice.one_in(4) {
            return format!("CREATE TABLE {name} (id int PRIMARY KEY, {columns})");
        }
        let others = self.dice.shuffled(names.into_iter().filter(|it| it.starts_with(['i', 's'])));
        let key = others.into_iter().take(self.dice.pick(&[1, 1, 2])).chain(["id"]);
        let key = self.dice.shuffled(key).join(", ");
        format!("CREATE TABLE {name} (id int, {columns}, PRIMARY KEY ({key}))")
    }

    fn definition(&self, column: &str) -> String {
        let types: &[&str] = match column.as_bytes()[0] {
            b's' => &["text", "text", "varchar(3)"],
            b'n' => &["numeric(5, 1)"],
            b'w' => &["timestamptz"],
            b'q' => &["bigint"],
            _ if self.create_domain().is_some() => &["int", "d0", "d0", "smallint"],
            _ => &["int", "int", "int", "smallint"],
        };
        let default =
            self.default(column).filter(|_| column.starts_with('w') || self.dice.one_in(3));
        let default = default.map(|value| format!(" DEFAULT {value}"));
        let not_null = self.maybe(if default.is_some() { 3 } else { 12 }, " NOT NULL");
        format!("{column} {}{}{not_null}", self.dice.pick(types), default.unwrap_or_default())
    }

    fn default(&self, column: &str) -> Option<String> {
        Some(match column.as_bytes()[0] {
            b'w' => "now()".into(),
            b'q' => format!("nextval('{}')", self.dice.any(self.catalog.parts("z"))?.name),
            b's' => format!("'{}'", self.dice.below(3)),
            _ => self.dice.below(3).to_string(),
        })
    }

    fn alter(&self, action: fn(&Self, &'a Relation) -> Option<String>) -> Option<String> {
        let table = self.table()?;
        Some(format!("ALTER TABLE {} {}", table.name, action(self, table)?))
    }

    /// Any column but `id`, which every table keeps.
    fn other_column(&self, table: &'a Relation) -> Option<&'a Column> {
        self.column(table, "inswq").filter(|column| column.name != "id")
    }

    fn unused_columns(table: &Relation) -> impl Iterator<Item = &'static str> {
        COLUMNS.into_iter().filter(|name| table.columns.iter().all(|column| column.name != *name))
    }

    fn add_column(&self, table: &'a Relation) -> Option<String> {
        let column = self.dice.any(Self::unused_columns(table))?;
        self.focus.borrow_mut().look_at(column);
        let constraint = match self.dice.below(8) {
            0 if column.starts_with('i') => "UNIQUE".into(),
            1 if column.starts_with('i') => format!("CHECK ({column} > 0)"),
            2 if column.starts_with('i') => format!("REFERENCES {}", self.referenced(1)?.1),
            _ => return Some(format!("ADD {}", self.definition(column))),
        };
        Some(format!(
            "ADD {} CONSTRAINT {} {constraint}",
            self.definition(column),
            self.new_name('c', 10)?
        ))
    }

    fn rename_column(&self, table: &'a Relation) -> Option<String> {
        let old = &self.other_column(table)?.name;
        let new = self.dice.any(Self::unused_columns(table).filter(|new| new[..1] == old[..1]))?;
        Some(format!("RENAME {old} TO {new}"))
    }

    fn change_default(&self, table: &'a Relation) -> Option<String> {
        let column = &self.other_column(table)?.name;
        Some(match self.default(column).filter(|_| !self.dice.one_in(4)) {
            Some(value) => format!("ALTER {column} SET DEFAULT {value}"),
            None => format!("ALTER {column} DROP DEFAULT"),
        })
    }

    fn change_not_null(&self, table: &'a Relation) -> Option<String> {
        let column = self.other_column(table)?;
        Some(format!(
            "ALTER {} {} NOT NULL",
            column.name,
            if column.not_null { "DROP" } else { "SET" }
        ))
    }

    fn widen(&self, table: &'a Relation) -> Option<String> {
        let column = self.column(table, "ins")?;
        let wider = match column.ty.as_str() {
            "smallint" => self.dice.pick(&["int", "bigint"]),
            "integer" => "bigint",
            "character varying(3)" => self.dice.pick(&["varchar(8)", "text"]),
            "numeric(5,1)" => self.dice.pick(&["numeric(12, 1)", "numeric"]),
            _ => return None,
        };
        Some(format!("ALTER {} TYPE {wider}", column.name))
    }

    pub fn add_constraint(&self) -> Option<String> {
        let kinds = [
            Self::add_check,
            Self::add_check,
            Self::add_unique,
            Self::add_foreign_key,
            Self::add_foreign_key,
            Self::change_not_null,
            Self::change_not_null,
        ];
        self.alter(self.dice.pick(&kinds))
    }

    /// Some of these raise an error for some values, and some depend on the width of the column's type.
    fn test_of_rows(&self, table: &'a Relation) -> Option<String> {
        let column = &self.column(table, "ins")?.name;
        let tests: &[&str] = match column.as_bytes()[0] {
            b's' => &["@::int >= 0", "@::int > 1", "@ <> 'x'", "length(@) < 2"],
            _ => &[
                "@ >= 0",
                "@ <> 4",
                "@ < 3",
                "@ + 1 > 0",
                "@ + @ <> 8",
                "12 / @ <> 3",
                "12 / (@ + 1) >= 0",
                "@ <= #",
            ],
        };
        Some(
            self.dice
                .pick(tests)
                .replace('@', column)
                .replace('#', &self.dice.any(table.columns("i"))?.name),
        )
    }

    fn add_check(&self, table: &'a Relation) -> Option<String> {
        Some(format!(
            "ADD CONSTRAINT {} CHECK ({})",
            self.new_name('c', 10)?,
            self.test_of_rows(table)?
        ))
    }

    /// One column or two, with these first `letters`.
    fn key(&self, table: &'a Relation, letters: &str) -> Option<String> {
        let first = self.column(table, letters)?;
        let other = self.dice.any(table.columns(letters)).filter(|_| self.dice.one_in(2));
        Some(
            self.dice
                .shuffled([first].into_iter().chain(other))
                .iter()
                .map(|column| &column.name)
                .unique()
                .join(", "),
        )
    }

    fn add_unique(&self, table: &'a Relation) -> Option<String> {
        let (nulls, timing) = match self.habit("rarer unique keys", 2) {
            true => (
                self.maybe(2, " NULLS NOT DISTINCT"),
                self.dice.pick(&["", " DEFERRABLE", " DEFERRABLE INITIALLY DEFERRED"]),
            ),
            false => ("", ""),
        };
        Some(format!(
            "ADD CONSTRAINT {} UNIQUE{nulls} ({}){timing}",
            self.new_name('c', 10)?,
            self.key(table, "ins")?
        ))
    }

    fn add_foreign_key(&self, table: &'a Relation) -> Option<String> {
        let (name, first) =
            (self.new_name('c', 10)?, self.integer(table).filter(|name| *name != "id")?);
        let second =
            self.dice.any(table.columns("i")).filter(|it| it.name != first && it.name != "id");
        let columns = [first].into_iter().chain(second.map(|it| it.name.as_str())).collect_vec();
        let (width, referenced) = self.referenced(columns.len())?;
        Some(format!(
            "ADD CONSTRAINT {name} FOREIGN KEY ({}) REFERENCES {referenced}",
            columns[..width].join(", ")
        ))
    }

    /// The number of columns of some key, up to `max_width`, and what follows `REFERENCES` for it.
    fn referenced(&self, max_width: usize) -> Option<(usize, String)> {
        let (dice, parent) = (self.dice, self.dice.any(self.catalog.relations("t"))?);
        let unique = self
            .catalog
            .parts
            .iter()
            .filter(|part| part.relation == parent.name && part.definition.contains("UNIQUE"));
        let keys = unique
            .map(|part| part.columns())
            .filter(|key| key.len() <= max_width && key.iter().all(|it| it.starts_with('i')));
        let key = dice
            .any(keys)
            .filter(|_| dice.one_in(2))
            .unwrap_or_else(|| self.catalog.primary_key(parent));
        if key.len() > max_width || !key.iter().all(|it| it.starts_with('i')) {
            return None;
        }
        let actions =
            format!("ON DELETE {} ON UPDATE {}", dice.pick(&ACTIONS), dice.pick(&ACTIONS));
        let timing = self.maybe(6, " DEFERRABLE INITIALLY DEFERRED");
        Some((key.len(), format!("{} ({}) {actions}{timing}", parent.name, key.join(", "))))
    }

    pub fn create_index(&self) -> Option<String> {
        let (table, name) = (self.table()?, self.new_name('x', 10)?);
        let (unique, letters) =
            if self.dice.one_in(4) { ("UNIQUE ", "ins") } else { ("", "inswq") };
        let partial = self.condition(table, "").filter(|_| self.dice.one_in(6));
        let partial = partial.map(|condition| format!(" WHERE {condition}")).unwrap_or_default();
        let may_be_gin = unique.is_empty() && self.create_extension().is_some();
        let method = if may_be_gin { self.maybe(2, " USING gin") } else { "" };
        Some(format!(
            "CREATE {unique}INDEX {name} ON {}{method} ({}){partial}",
            table.name,
            self.key(table, letters)?
        ))
    }

    /// In Weir `UPDATE` and `DELETE` always take `SELECT` too, so it comes with them and goes only with them.
    fn change_roles(&self) -> Option<String> {
        let (dice, on) = (self.dice, &self.relation("tvm")?.name);
        let role = dice.pick(&["guest", "guest", "guest", "PUBLIC", "other"]);
        Some(match dice.below(8) {
            0 => "CREATE ROLE other".into(),
            1 => dice.pick(&["DROP ROLE other", "ALTER ROLE other LOGIN"]).into(),
            2..5 => format!(
                "GRANT {} ON {on} TO {role}",
                dice.pick(&["ALL", "ALL", "SELECT", "SELECT, INSERT"])
            ),
            _ => format!(
                "REVOKE {} ON {on} FROM {role}",
                dice.pick(&["ALL", "INSERT", "UPDATE, DELETE"])
            ),
        })
    }
}
