//! Indexes, and the unique constraints that they enforce.

use serde::{Deserialize, Serialize};
use weir_expr::{Context, Expr, SortKey};
use weir_types::{IndexId, Result, TableId, Value};

use crate::{Definition, Sieve, Timing};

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
    /// Its `WHERE`, if it has one. It is then not `unique`, and may be [sparse](Index::sieve).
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
    /// The id that the index had before a rewrite, a `TRUNCATE` or a load first gave it another.
    #[serde(default, with = "weir_format::Since::<3>")]
    pub first_oid: Option<u32>,
}

impl IndexClauses {
    /// The same for the successor of an index that has the id `old`, which takes over its oid.
    pub fn succeeding(&self, old: u32) -> IndexClauses {
        IndexClauses { first_oid: self.first_oid.or(Some(old)), ..self.clone() }
    }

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
    /// The rows that are stored, which include those.
    #[serde(default, with = "weir_format::Since::<4>")]
    pub sieve: Sieve,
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

    /// What SQL knows it by, whichever id it has now.
    pub fn oid(&self) -> u32 {
        self.clauses.first_oid.unwrap_or(self.id.0)
    }

    /// The same index, as far as SQL can tell, under this `id`.
    pub fn with_id(&self, id: IndexId) -> Index {
        let mut new = Index { id, ..self.clone() };
        if id != self.id && !self.implicit {
            new.clauses = self.clauses.succeeding(self.id.0);
        }
        new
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

    /// Its `WHERE` as a user wrote it. What is left of that in an index that has been dropped, or left to a view, only
    /// says how the rows are stored: it depends on no name, and is never bound again.
    pub fn written_condition(&self) -> Option<&Partial> {
        self.partial.as_ref().filter(|_| !self.implicit)
    }

    /// What a row must pass to be in it, unless it has all.
    pub fn sieve(&self) -> Option<&Sieve> {
        self.partial.as_ref().map(|partial| &partial.sieve).filter(|sieve| !sieve.is_open())
    }

    /// Whether it lacks some rows.
    pub fn is_sparse(&self) -> bool {
        self.sieve().is_some()
    }

    /// Its `WHERE` for when it enforces nothing, if that still says how it is stored.
    pub fn partial_as_stored(&self) -> Option<Partial> {
        self.partial.clone().filter(|_| self.is_sparse()).map(|it| Partial { unique: false, ..it })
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

    /// The columns that any row of its table can be looked up by. A sparse one has none.
    pub fn key_columns(&self) -> &[usize] {
        if self.is_sparse() { &[] } else { self.own_key_columns() }
    }

    /// Those that the rows which it has can be: the columns before the first that is reordered.
    pub fn own_key_columns(&self) -> &[usize] {
        let is_usual = |column: &&usize| self.reordered.iter().all(|key| key.column != **column);
        &self.columns[..self.columns.iter().take_while(is_usual).count()]
    }

    /// Whether rows can be looked up by `columns`, in some order.
    pub fn leads_with(&self, columns: &[usize]) -> bool {
        let leading = self.key_columns().get(..columns.len());
        leading.is_some_and(|leading| leading.iter().all(|column| columns.contains(column)))
    }
}
