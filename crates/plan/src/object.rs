//! The things that a catalog holds. Each is plain data, and replaced whole when it changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::{Context, Expr, SortKey};
use weir_types::datetime::Zone;
use weir_types::{IndexId, PackedRow, ReaderId, Result, Row, TableId, Value, ViewId};

use crate::{Belonging, Column, Derivation, Followed, Inlined, LearnedRead, ObjectId, Query};

/// A table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// Its identity, which outlives a renaming.
    pub id: TableId,
    /// Its name.
    pub name: String,
    /// Its schema and its owner.
    #[serde(default)]
    pub belongs: Belonging,
    /// Its columns. Published ones only ever append, so a column's number is its identity.
    pub columns: Vec<Column>,
    /// The index that identifies its rows: its primary key, or else one on its [row id](Column::row_id).
    pub primary: IndexId,
    /// What must not be false of any row.
    pub checks: Vec<Check>,
    /// Its references to other tables.
    pub foreign_keys: Vec<ForeignKey>,
    /// What `COMMENT ON` said of it.
    pub comment: Option<String>,
    /// How its rows follow from other tables', if it is a materialization. SQL cannot see such a table.
    pub derivation: Option<Arc<Derivation>>,
    /// Its storage parameters, as `name=value`. They tune PostgreSQL's heap, and are kept only for the system catalogs.
    #[serde(default)]
    pub options: Vec<String>,
    /// Whether it is still being [filled](crate::Fill). SQL cannot see such a table either.
    #[serde(default)]
    pub is_shadow: bool,
    /// The subscription that writes it, if one does. No statement then may.
    #[serde(default)]
    pub followed: Option<Arc<Followed>>,
    /// What each commit does to it, if it is temporary.
    #[serde(default)]
    pub on_commit: OnCommit,
    /// The id that it had before a rewrite first gave it another.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub first_id: Option<TableId>,
}

/// The `ON COMMIT` of a table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnCommit {
    /// Nothing happens.
    #[default]
    PreserveRows,
    /// It is emptied.
    DeleteRows,
    /// It is dropped.
    Drop,
}

impl Table {
    /// A table with no constraints.
    pub fn new(
        id: TableId,
        name: impl Into<String>,
        columns: Vec<Column>,
        primary: IndexId,
    ) -> Table {
        let (checks, foreign_keys, comment, derivation, options, is_shadow) = Default::default();
        let name = name.into();
        Table {
            id,
            name,
            belongs: Belonging::default(),
            columns,
            primary,
            checks,
            foreign_keys,
            comment,
            derivation,
            options,
            is_shadow,
            followed: None,
            on_commit: Default::default(),
            first_id: None,
        }
    }

    /// Its checks, without those of its columns' domains.
    pub fn own_checks(&self) -> impl Iterator<Item = &Check> {
        self.checks.iter().filter(|check| check.domain.is_none())
    }

    /// What SQL knows it by, before and after a rewrite.
    pub fn oid(&self) -> u32 {
        self.first_id.unwrap_or(self.id).0
    }

    /// Whether SQL knows of it.
    pub fn is_visible(&self) -> bool {
        self.derivation.is_none() && !self.is_shadow
    }

    /// The number of its [row id](Column::row_id), which it has if it has no primary key.
    pub fn row_id(&self) -> Option<usize> {
        self.columns.iter().position(Column::is_row_id)
    }

    /// The first of some consecutive row ids: 52 bits of the `time` in microseconds, 64 `random` bits, and 12 to count with.
    pub fn first_row_id(time: i64, random: u64) -> u128 {
        const COUNT_BITS: u32 = 12;
        ((time as u128) << u64::BITS | u128::from(random)) << COUNT_BITS
    }

    /// Its generated columns, hidden or not, each with its expression.
    pub fn generated_columns(&self) -> impl Iterator<Item = (usize, &Expr)> {
        let columns = self.columns.iter().enumerate();
        columns.filter_map(|(number, column)| Some((number, &column.generated.as_ref()?.expr)))
    }

    /// The hidden columns that hold `expr` for indexes.
    pub fn columns_holding(&self, expr: &Expr) -> impl Iterator<Item = usize> {
        let holds =
            move |&(number, held): &(usize, &Expr)| self.columns[number].hidden && held == expr;
        self.generated_columns().filter(holds).map(|(number, _)| number)
    }

    /// PostgreSQL's number for a column. Hidden columns are not counted, and have zero.
    pub fn attnum(&self, column: usize) -> i64 {
        let shown = self.columns[..=column].iter().filter(|column| !column.hidden);
        if self.columns[column].hidden { 0 } else { shown.count() as i64 }
    }

    /// A packed row of the table, with a value for every column that it now has.
    pub fn unpack(&self, row: &[u8]) -> Row {
        let mut values = PackedRow::values_of(row);
        let value = |column: &Column| values.next().unwrap_or_else(|| column.missing.clone());
        self.columns.iter().map(value).collect()
    }

    /// How many of its places have been published. It never gets less. No packed row has a value beyond them,
    /// so each of the others reads as its `missing` everywhere, and any new column can take it.
    pub fn published_width(&self) -> usize {
        self.columns.iter().rposition(|column| !column.is_unpublished()).map_or(0, |last| last + 1)
    }

    /// A row with a value for every column, as it is to be stored.
    pub fn pack(&self, row: &[Value]) -> PackedRow {
        PackedRow::pack(&row[..self.published_width()])
    }

    /// The columns that have not been dropped, each with its number.
    pub fn visible_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.dropped)
    }

    /// The number of the visible column called `name`.
    pub fn column_named(&self, name: &str) -> Option<usize> {
        self.visible_columns().find(|(_, column)| column.name == name).map(|(number, _)| number)
    }
}

/// A `CHECK` constraint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// The constraint's name.
    pub name: String,
    /// A condition on the table's row.
    pub expr: Expr,
    /// How that was written.
    pub definition: Definition,
    /// Whether rows that are older than it may break it.
    #[serde(default)]
    pub not_valid: bool,
    /// Whether it is `not_valid` because such rows have been [found](crate::Catalog::warnings).
    #[serde(default, with = "weir_format::Since::<3>")]
    pub is_broken: bool,
    /// What `COMMENT ON` said of it.
    #[serde(default)]
    pub comment: Option<String>,
    /// The name of the [domain](crate::Domain) that it is copied from, if it is not the table's own.
    #[serde(default)]
    pub domain: Option<String>,
}

impl Check {
    /// A check of `expr`, with no name and no text.
    pub fn of(expr: Expr) -> Check {
        let (name, definition, not_valid, is_broken, comment, domain) = Default::default();
        Check { name, expr, definition, not_valid, is_broken, comment, domain }
    }
}

/// A `FOREIGN KEY` constraint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignKey {
    /// The constraint's name.
    pub name: String,
    /// The referring columns, in the order of the columns of `references`.
    pub columns: Vec<usize>,
    /// The places of those columns, in the order in which they were written.
    pub written_order: Vec<usize>,
    /// The unique index of the table referred to.
    pub references: IndexId,
    /// What deleting a row does to those that refer to it.
    pub on_delete: ReferentialAction,
    /// What changing a row's key does to those that refer to it.
    pub on_update: ReferentialAction,
    /// When it is checked.
    pub timing: Timing,
    /// Whether `DISABLE TRIGGER ALL` on its table has stopped its checks of new rows.
    #[serde(default)]
    pub skips_checks: bool,
    /// Whether the same on the table referred to has stopped its actions.
    #[serde(default)]
    pub skips_actions: bool,
    /// Whether either has been so since it was last validated, so that rows may break it.
    #[serde(default)]
    pub has_skipped: bool,
    /// Greater than that of every foreign key that was made before it. Keys act in this order.
    pub ordinal: u64,
    /// Whether rows that are older than it may break it.
    #[serde(default)]
    pub not_valid: bool,
    /// Whether it is `not_valid` because such rows have been [found](crate::Catalog::warnings).
    #[serde(default, with = "weir_format::Since::<3>")]
    pub is_broken: bool,
    /// What `COMMENT ON` said of it.
    #[serde(default)]
    pub comment: Option<String>,
}

impl ForeignKey {
    /// Its `columns`, or those of the index that it refers to, in the order in which they were written.
    pub fn as_written(&self, columns: &[usize]) -> Vec<usize> {
        self.written_order.iter().map(|&place| columns[place]).collect()
    }
}

/// When a foreign key or a unique constraint is checked. A foreign key's actions are always taken at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Timing {
    /// After each statement.
    #[default]
    NotDeferrable,
    /// The same, unless `SET CONSTRAINTS` defers it.
    InitiallyImmediate,
    /// At the commit, unless `SET CONSTRAINTS` says otherwise.
    InitiallyDeferred,
}

/// What happens to a row whose referent goes away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReferentialAction {
    /// An error, unless the statement puts things right.
    NoAction,
    /// An error.
    Restrict,
    /// The row is deleted or updated along with it.
    Cascade,
    /// The referring columns become NULL.
    SetNull,
    /// The referring columns take their defaults.
    SetDefault,
}

/// A copy of a table's rows, ordered by some columns and sharded by the first of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    /// Its identity.
    pub id: IndexId,
    /// Its name, which is also the name of the constraint that it enforces, if any.
    pub name: String,
    /// The table whose rows it holds.
    pub table: TableId,
    /// The columns that it is ordered by.
    pub columns: Vec<usize>,
    /// Those of them that it does not hold in ascending order with NULL last. The first never is one.
    pub reordered: Vec<SortKey>,
    /// Whether two rows may not share a key without NULLs.
    pub unique: bool,
    /// Whether it was declared as a constraint rather than as an index.
    pub constraint: bool,
    /// Whether it has been published. Until then it is maintained, but no statement knows of it.
    pub ready: bool,
    /// Whether Weir made it, for a view, rather than a user.
    pub implicit: bool,
    /// Its `WHERE`, if it has one. It holds every row all the same, and is not `unique`.
    pub partial: Option<Partial>,
    /// The columns that it holds besides those of its sort key, in order, unless it holds all. A read of it gives
    /// nothing of meaning for the others. Only an index that Weir made can be *narrow* in this way.
    #[serde(default)]
    pub held: Option<Vec<usize>>,
    /// The narrower indexes of the same order whose place it takes. A reader that names one of those is served by it.
    #[serde(default)]
    pub replaces: Vec<IndexId>,
    /// The first of the indexes whose rows it has taken over, if it did not start empty.
    pub heir_of: Option<IndexId>,
    /// What else its maker asked for.
    #[serde(default)]
    pub clauses: IndexClauses,
}

/// The clauses of an index that any index meets, being ordered, readable both ways, and made of whole
/// rows. They are kept for the system catalogs, where tools compare a schema with what they asked for.
/// Only the two that qualify uniqueness change what a write does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexClauses {
    /// `USING hash`.
    pub is_hash: bool,
    /// What `COMMENT ON` said of it.
    #[serde(default)]
    pub comment: Option<String>,
    /// What it said of the constraint that the index enforces.
    #[serde(default)]
    pub constraint_comment: Option<String>,
    /// `USING` a method other than that and `btree`.
    #[serde(default)]
    pub other_method: Option<Box<str>>,
    /// `UNIQUE`, on a view, whose query must see to it.
    #[serde(default)]
    pub is_unique: bool,
    /// `NULLS NOT DISTINCT`.
    #[serde(default)]
    pub equates_nulls: bool,
    /// When it is checked. If it is deferrable then it is exclusive but not `unique`, since a transaction may see duplicates.
    #[serde(default)]
    pub timing: Timing,
    /// The columns that have `DESC` or `NULLS FIRST`.
    pub orders: Vec<SortKey>,
    /// The columns that have an operator class, each with its name.
    pub classes: Vec<(usize, String)>,
    /// The columns of `INCLUDE`.
    pub included: Vec<usize>,
    /// Its storage parameters, as `name=value`.
    #[serde(default)]
    pub options: Vec<String>,
    /// Whether rows have been [found](crate::Catalog::warnings) that share a unique key, or for which an expression fails.
    /// It still binds new rows, but no plan may rely on it.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub is_broken: bool,
}

impl IndexClauses {
    /// The name of the access method.
    pub fn method(&self) -> &str {
        self.other_method.as_deref().unwrap_or(if self.is_hash { "hash" } else { "btree" })
    }

    /// Every mention of a column.
    pub fn columns_mut(&mut self) -> impl Iterator<Item = &mut usize> {
        let ordered = self.orders.iter_mut().map(|order| &mut order.column);
        ordered.chain(self.classes.iter_mut().map(|(column, _)| column)).chain(&mut self.included)
    }
}

/// The rows that a partial index is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partial {
    /// A condition on the table's row, which reads nothing else.
    pub predicate: Expr,
    /// How that was written.
    pub definition: Definition,
    /// Whether two rows that meet it may not share a key without NULLs.
    pub unique: bool,
}

impl Index {
    /// A nameless index with storage of its own, under an id that no index has had. To change an
    /// index that exists, start from a copy of it: the copy knows where its rows are.
    pub fn new(id: IndexId, table: TableId, columns: Vec<usize>) -> Index {
        Index {
            id,
            name: String::new(),
            table,
            columns,
            unique: false,
            constraint: false,
            ready: true,
            implicit: false,
            partial: None,
            held: None,
            replaces: Vec::new(),
            heir_of: None,
            clauses: IndexClauses::default(),
            reordered: Vec::new(),
        }
    }

    /// What its rows are stored under. A bulk load changes an index's id, so that nothing derived
    /// from the old rows is used again, but moves none of them.
    pub fn storage(&self) -> IndexId {
        self.heir_of.unwrap_or(self.id)
    }

    /// Whether two rows that it [covers](Index::covers) may not share a key that it [constrains](Index::constrains).
    pub fn is_exclusive(&self) -> bool {
        self.unique
            || self.is_deferrable()
            || self.partial.as_ref().is_some_and(|partial| partial.unique)
    }

    /// Whether it enforces a `DEFERRABLE` constraint.
    pub fn is_deferrable(&self) -> bool {
        self.clauses.timing != Timing::NotDeferrable
    }

    /// Whether two rows with this `key` are duplicates.
    pub fn constrains(&self, key: &weir_types::Key) -> bool {
        self.clauses.equates_nulls || !key.has_null()
    }

    /// The condition for a row to be covered, if not all are.
    pub fn predicate(&self) -> Option<&Expr> {
        self.partial.as_ref().map(|partial| &partial.predicate)
    }

    /// Whether `row` meets its predicate.
    pub fn covers(&self, row: &[Value]) -> Result<bool> {
        self.predicate().map_or(Ok(true), |predicate| predicate.holds(row, &Context::default()))
    }

    /// Whether its key or its predicate has `column`.
    pub fn reads(&self, column: usize) -> bool {
        self.columns.contains(&column)
            || self.predicate().is_some_and(|predicate| predicate.columns().contains(&column))
    }

    /// Whether its definition names `column`, so that it goes when that is dropped.
    pub fn names(&self, column: usize) -> bool {
        self.reads(column) || self.clauses.included.contains(&column)
    }

    /// How it orders one of its columns.
    pub fn sort_key(&self, column: usize) -> SortKey {
        let reordered = self.reordered.iter().find(|key| key.column == column);
        reordered.copied().unwrap_or(SortKey::ascending(column))
    }

    /// The columns that rows can be looked up by: those before the first that is reordered.
    pub fn key_columns(&self) -> &[usize] {
        let is_usual = |column: &&usize| self.reordered.iter().all(|key| key.column != **column);
        &self.columns[..self.columns.iter().take_while(is_usual).count()]
    }

    /// Whether rows can be looked up by `columns`, in some order.
    pub fn leads_with(&self, columns: &[usize]) -> bool {
        let leading = self.key_columns().get(..columns.len());
        leading.is_some_and(|leading| leading.iter().all(|column| columns.contains(column)))
    }
}

/// A named query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// Its identity.
    pub id: ViewId,
    /// Its name.
    pub name: String,
    /// Its schema and its owner.
    #[serde(default)]
    pub belongs: Belonging,
    /// The query, as it was written.
    pub definition: Definition,
    /// The query, bound in the zone of its definition.
    pub query: Query,
    /// A plain view hands on the whole order of its rows, asked for or not. This explains each key.
    pub key_origins: Vec<crate::KeyOrigin>,
    /// The tables and views that its text names, which the optimized query may no longer show.
    pub uses: Vec<ObjectId>,
    /// Whether its rows are maintained. A plain view is only shorthand, and has no readers.
    pub materialized: bool,
    /// Whether it may not be read until it is refreshed, as `WITH NO DATA` asks.
    #[serde(default)]
    pub is_unpopulated: bool,
    /// What `COMMENT ON` said of its columns, by their names.
    #[serde(default)]
    pub column_comments: BTreeMap<String, String>,
    /// The ways to read it.
    pub readers: Vec<Reader>,
    /// What `COMMENT ON` said of it.
    pub comment: Option<String>,
}

impl View {
    /// The zone that a materialized view computes in, unless it is UTC and makes no difference.
    pub fn fixed_zone(&self) -> Option<&Zone> {
        let Definition { zone, uses_zone, .. } = &self.definition;
        (self.materialized && (*uses_zone || !zone.is_utc())).then_some(zone)
    }
}

/// The SQL of a view, a default, a check or an index's predicate, and what it meant when it was
/// written. It can be typed again, and no name in it will have another meaning.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    /// The query, or for an expression the query that selects it.
    pub sql: String,
    /// Every relation that it names, under the names of that day.
    pub vocabulary: Vec<Names>,
    /// The time zone of the session that wrote it, which its literals are in.
    pub zone: Zone,
    /// Whether it computes anything that depends on the zone, such as the date of a `timestamptz`.
    pub uses_zone: bool,
    /// Whether it takes the row of a relation as one value. Release 0.1 did not record this.
    #[serde(default)]
    pub takes_whole_rows: bool,
    /// Whether it asks about the session, and so must be bound for each statement that uses it.
    #[serde(default)]
    pub uses_session: bool,
    /// The routines that it calls, itself or through others.
    #[serde(default)]
    pub inlined: Vec<Inlined>,
}

impl Definition {
    /// The text of an expression, without the query around it.
    pub fn expression(&self) -> &str {
        self.sql.strip_prefix("SELECT ").unwrap_or(&self.sql)
    }

    /// Whether its bound form no longer shows some functions that it calls.
    pub fn hides_calls(&self) -> bool {
        self.uses_session || !self.inlined.is_empty()
    }

    /// Whether it may take a row whole, as `to_jsonb(t)` does. In 0.1, only functions with this word in their names could.
    pub fn may_take_whole_rows(&self) -> bool {
        self.takes_whole_rows || self.sql.contains("json")
    }
}

/// What a relation and its columns were called when a [`Definition`] was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Names {
    /// The relation.
    pub of: ObjectId,
    /// Its name.
    pub relation: String,
    /// That of its schema.
    #[serde(default = "public")]
    pub schema: String,
    /// Whether its name alone meant something else, or nothing.
    #[serde(default)]
    pub is_off_path: bool,
    /// The columns that it had, and `None` for a dropped one. A table's are identified by their
    /// place here. A view's are identified by name, since replacing it can move them.
    pub columns: Vec<Option<String>>,
}

impl Names {
    /// Whether it is what the definition means by a name with these `parts`.
    pub fn is_written(&self, parts: &[&str]) -> bool {
        match *parts {
            [.., schema, name] => self.schema == schema && self.relation == name,
            [name] => !self.is_off_path && self.relation == name,
            [] => false,
        }
    }
}

fn public() -> String {
    "public".to_owned()
}

/// One way to read a materialized view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reader {
    /// Its identity. A view that is replaced gets new readers.
    pub id: ReaderId,
    /// The name of the index that asked for it, if one did.
    pub name: Option<String>,
    /// The columns whose values a read must give.
    pub key: Vec<usize>,
    /// The reads that have been seen to take far more rows than they give, and are now provided for.
    pub learned: Vec<LearnedRead>,
    /// The indexes that its reads use, and those of the materializations that they use.
    pub indexes: Vec<IndexId>,
    /// The other clauses of the index that asked for it.
    pub clauses: IndexClauses,
}

impl Reader {
    /// The most reads that one reader learns. Each may cost every write an index.
    pub const MAX_LEARNED: usize = 64;

    /// What there is yet to learn from a wasteful read with this `pattern`, if anything.
    pub fn to_learn(&self, pattern: crate::Plan, may_fan_out: bool) -> Option<LearnedRead> {
        let known = || self.learned.iter().filter(|known| known.pattern == pattern);
        let is_thorough = known().next().is_some();
        let is_done = known().any(|known| known.is_thorough && known.may_fan_out >= may_fan_out);
        (!is_done && self.learned.len() < Self::MAX_LEARNED).then_some(LearnedRead {
            pattern,
            is_thorough,
            may_fan_out,
        })
    }
}
