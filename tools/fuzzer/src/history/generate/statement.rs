//! What the generators of statements share: the choice among them, and of tables, columns and values.

use std::cell::RefCell;
use std::collections::BTreeMap;

use itertools::Itertools;

use crate::dice::Dice;
use crate::history::catalog::{Catalog, Column, Relation, is_of};
use crate::history::reply::Reply;
use crate::history::script::BATCH;

/// How many relations and columns stay in focus.
const FOCUS: usize = 2;
/// The ids that small tables use.
pub const IDS: usize = 10;

/// A kind of statement: its name, its usual weight, and how to draw one, if the schema allows any.
pub type Choice<'a> = (&'static str, usize, fn(&Statements<'a>) -> Option<String>);

/// What a history chooses once, when it is first needed, and then keeps to.
pub struct Habits {
    /// What the usual weight of each kind of statement is multiplied by, or whether a feature is used.
    factors: RefCell<BTreeMap<&'static str, usize>>,
    /// The kinds and features that it never uses. They take no throw of the dice.
    left_out: Vec<String>,
}

impl Habits {
    pub fn without(names: &[String]) -> Habits {
        Habits { factors: RefCell::default(), left_out: names.to_vec() }
    }

    fn allows(&self, name: &str) -> bool {
        self.left_out.iter().all(|it| it != name)
    }
}

/// What was used or seen last, the latest first.
#[derive(Default)]
pub struct Focus {
    relations: Vec<String>,
    columns: Vec<String>,
    /// The integers of one row of a reply.
    pub values: Vec<i32>,
}

impl Focus {
    /// Brings a relation or a column into focus.
    pub fn look_at(&mut self, name: &str) {
        let names = if is_of(name, "tvm") { &mut self.relations } else { &mut self.columns };
        names.retain(|other| other != name);
        names.insert(0, name.to_owned());
        names.truncate(FOCUS);
    }

    /// Brings the relations and columns that `sql` names into focus.
    pub fn look_into(&mut self, dice: &Dice, sql: &str) {
        let names = sql.split(|c: char| !c.is_alphanumeric());
        let names = names.filter(|name| name.len() == 2 && is_of(name, "tvmins") && *name != "id");
        dice.shuffled(names).into_iter().for_each(|name| self.look_at(name));
    }

    pub fn notice(&mut self, dice: &Dice, reply: &Reply) {
        // The rows come in any order, and the seed must choose the same one.
        if let (Reply::Done { columns, .. }, Some(row)) =
            (reply, dice.any(reply.rows().iter().sorted()))
        {
            let integers = row.iter().zip(columns).filter(|(_, name)| is_of(name, "i"));
            self.values = integers.filter_map(|(value, _)| value.as_ref()?.parse().ok()).collect();
        }
    }
}

/// Draws statements that mostly make sense in `catalog`.
pub struct Statements<'a> {
    pub dice: &'a Dice,
    pub catalog: &'a Catalog,
    pub habits: &'a Habits,
    pub focus: &'a RefCell<Focus>,
    pub is_large: bool,
    /// Whether a migration is being held pending.
    pub is_pending: bool,
}

impl<'a> Statements<'a> {
    /// A read, a write or a change of the schema, by the odds in `mix`.
    pub fn any(&self, mix: [usize; 3], is_guest: bool) -> String {
        let sql = match self.weighted(&mix) {
            Some(0) => self.read(),
            Some(1) => self.write(),
            _ if is_guest => Some("ALTER ROLE guest PASSWORD NULL".into()),
            _ => self.ddl(),
        };
        sql.or_else(|| self.create_table().filter(|_| !is_guest))
            .unwrap_or_else(|| "SELECT 1".into())
    }

    /// A few statements as one implicit transaction. Each has one right reply.
    pub fn batch(&self, mix: [usize; 3], is_guest: bool) -> Option<String> {
        let draws = (0..self.dice.within(2..=4)).map(|_| self.any(mix, is_guest));
        let fits = |sql: &String| {
            !["COPY", "CREATE INDEX IF"].iter().any(|start| sql.starts_with(start))
                && (!sql.contains(" LIMIT ") || sql.contains("ORDER BY"))
        };
        Some(draws.filter(fits).join(BATCH)).filter(|batch| !batch.is_empty())
    }

    /// Whether this history uses a feature, as one in `odds` does.
    pub fn habit(&self, name: &'static str, odds: usize) -> bool {
        let mut factors = self.habits.factors.borrow_mut();
        self.habits.allows(name)
            && *factors.entry(name).or_insert_with(|| self.dice.one_in(odds).into()) > 0
    }

    fn weighted(&self, weights: &[usize]) -> Option<usize> {
        let throw = self.dice.below(weights.iter().sum::<usize>().max(1));
        let mut sum = 0;
        weights.iter().position(|weight| {
            sum += weight;
            sum > throw
        })
    }

    pub fn choose(&self, choices: &[Choice<'a>]) -> Option<String> {
        let choices = choices.iter().copied().filter(|it| self.habits.allows(it.0)).collect_vec();
        let weight = |&(name, usual, _): &Choice| {
            let mut factors = self.habits.factors.borrow_mut();
            usual * *factors.entry(name).or_insert_with(|| self.dice.pick(&[0, 0, 1, 1, 1, 5]))
        };
        // Few statements meet a pending migration, so then the rare kinds get the same chance as the rest.
        let is_even = self.is_pending && self.dice.one_in(2);
        let weights = choices.iter().map(|it| if is_even { 1 } else { weight(it) }).collect_vec();
        let draw = |_| {
            let chosen = self.weighted(&weights).unwrap_or_else(|| self.dice.below(choices.len()));
            choices[chosen].2(self)
        };
        (0..8).find_map(draw)
    }

    /// One of `options`. The one that was used last is the likeliest, and then the one before it.
    fn prefer<T: Copy>(&self, options: Vec<T>, name: fn(&T) -> &String) -> Option<T> {
        let mut focus = self.focus.borrow_mut();
        let recent = focus.relations.iter().chain(&focus.columns);
        let mut recent =
            recent.filter_map(|used| options.iter().find(|option| name(option) == used));
        let chosen = *recent.find(|_| self.dice.one_in(2)).or_else(|| self.dice.any(&options))?;
        focus.look_at(name(&chosen));
        Some(chosen)
    }

    /// A relation whose name starts with one of `letters`.
    pub fn relation(&self, letters: &str) -> Option<&'a Relation> {
        self.prefer(self.catalog.relations(letters), |relation| &relation.name)
    }

    /// The relation that was used last.
    pub fn last_relation(&self) -> Option<&'a Relation> {
        let focus = self.focus.borrow();
        self.catalog.relations.iter().find(|it| focus.relations.first() == Some(&it.name))
    }

    pub fn table(&self) -> Option<&'a Relation> {
        self.relation("t")
    }

    /// A column whose name starts with one of `letters`. It is seldom `id`, unless that is all there is.
    pub fn column(&self, of: &'a Relation, letters: &str) -> Option<&'a Column> {
        let mut options = of.columns(letters);
        if options.len() > 1 && of.name.starts_with('t') && !self.dice.one_in(8) {
            options.retain(|column| column.name != "id");
        }
        // A column that an index or a constraint is about has more to go wrong.
        let parts = self.catalog.parts.iter().filter(|part| part.relation == of.name);
        let part = self.dice.any(parts).filter(|_| self.dice.one_in(3));
        let is_used =
            |column: &&Column| part.is_some_and(|it| it.definition.contains(&column.name));
        if options.iter().any(is_used) {
            options.retain(is_used);
        }
        self.prefer(options, |column| &column.name)
    }

    pub fn integer(&self, of: &'a Relation) -> Option<&'a str> {
        Some(&self.column(of, "i")?.name)
    }

    /// A name that starts with `letter`. It is nearly always free, and has often been used before.
    pub fn new_name(&self, letter: char, count: usize) -> Option<String> {
        let names = (0..count).map(|digit| format!("{letter}{digit}"));
        let may_be_taken = self.dice.one_in(20);
        self.dice.any(names.filter(|name| may_be_taken || !self.catalog.has(name)))
    }

    pub fn maybe(&self, odds: usize, text: &'a str) -> &'a str {
        if self.dice.one_in(odds) { text } else { "" }
    }

    /// An id, of a row that may exist or not.
    pub fn id(&self) -> String {
        let recent =
            self.dice.any(self.focus.borrow().values.clone()).filter(|_| self.dice.one_in(3));
        recent.map_or_else(|| self.dice.below(IDS).to_string(), |value| value.to_string())
    }

    /// A value to compare `column` with.
    pub fn constant(&self, column: &str) -> String {
        match column.as_bytes()[0] {
            b's' => format!("'{}'", self.dice.pick(&["0", "1", "2", "3", "-1", "x", "abcd"])),
            b'n' => self.dice.pick(&["0", "1", "2", "1.5", "1.04", "-1"]).into(),
            _ if column == "id" || self.dice.one_in(4) => self.id(),
            _ => self.dice.pick(&["0", "1", "1", "2", "2", "3", "4", "-1"]).into(),
        }
    }

    /// A value to store in `column`, which its type or a constraint sometimes rules out.
    pub fn value(&self, column: &Column) -> String {
        let dice = self.dice;
        if column.name == "id" {
            self.id()
        } else if self.focus.borrow().columns.first() == Some(&column.name) && dice.one_in(3) {
            // The column in focus gets more of the values that constraints rule out.
            let large = if column.ty == "bigint" { "5000000000" } else { "999" };
            let is_text = column.name.starts_with('s');
            let numbers = ["NULL", "0", "-1", "4", large, large];
            dice.pick(if is_text { &["NULL", "'x'", "'-1'"][..] } else { &numbers }).into()
        } else if if column.not_null { dice.one_in(30) } else { dice.gives_null(6) } {
            "NULL".into()
        } else if column.ty == "bigint" && dice.one_in(4) {
            "5000000000".into()
        } else if is_of(&column.name, "in") && dice.one_in(40) {
            dice.pick(&["32767", "100000", "2147483647"]).into()
        } else {
            self.constant(&column.name)
        }
    }

    /// A condition on the rows of a relation, which cannot fail. `prefix` qualifies its columns.
    pub fn condition(&self, of: &'a Relation, prefix: &str) -> Option<String> {
        let name = &self.column(of, "ins")?.name;
        let test = match self.dice.below(8) {
            0 => "IS NULL".into(),
            1 => "IS NOT NULL".into(),
            2 => format!("IN ({}, {})", self.constant(name), self.constant(name)),
            _ => {
                format!("{} {}", self.dice.pick(&["=", "=", ">", "<=", "<>"]), self.constant(name))
            }
        };
        Some(format!("{prefix}{name} {test}"))
    }

    /// A `WHERE` clause, or nothing.
    pub fn filter(&self, of: &'a Relation, prefix: &str) -> String {
        let condition = self.condition(of, prefix).filter(|_| self.dice.one_in(2));
        condition.map(|condition| format!(" WHERE {condition}")).unwrap_or_default()
    }
}
