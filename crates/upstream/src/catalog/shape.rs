//! All of an upstream table's definition that bears on its rows.
//!
//! Logical replication carries no DDL, and some DDL changes rows without a word: a rewrite, or a partition that is
//! detached. So two shapes are compared, and the table is copied again unless its rows are sure to be the same.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_plan::Followed;
use weir_types::{Error, Result, Type};

use super::{check_publications, documents, literals, qualified};
use crate::unfit;
use crate::wire::Connection;

/// A published table. A partitioned one is a single table here, however it is published.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub schema: String,
    pub table: String,
    pub oid: u32,
    /// Changes if it leaves a publication or loses its primary key, even for a moment.
    lineage: String,
    /// Whether only some of its rows are published.
    pub is_filtered: bool,
    pub is_partitioned: bool,
    /// How many columns it has ever had.
    width: i16,
    /// Its published columns.
    pub columns: Vec<ColumnShape>,
    /// Changes whenever any column is altered, even to the type that it had.
    column_versions: u64,
    /// Changes if it may have been unlogged for a moment, which one that is published by name cannot be. That gives it
    /// a new TOAST table, as `TRUNCATE` does not. If it has none, the two cannot be told apart.
    #[serde(default)]
    logged_since: u32,
    /// The numbers of some columns, or none.
    pub primary_key: Vec<i16>,
    pub primary_key_name: Option<String>,
    /// Itself, and its partitions at all levels.
    pub parts: Vec<PartShape>,
    /// Whether any part has `REPLICA IDENTITY FULL`, and the different keys that the others have.
    logs_whole_rows: bool,
    logged_keys: Vec<Vec<i16>>,
    /// Why its rows cannot all be had.
    obstacle: Option<String>,
}

/// A published column. One of a domain has the type beneath that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ColumnShape {
    pub number: i16,
    pub name: String,
    type_oid: u32,
    pub type_name: String,
    /// Changes with any label or attribute within its type.
    #[serde(default)]
    type_versions: u64,
    is_ascii: bool,
    pub not_null: bool,
    /// The values of a generated column are not published, so Weir computes them.
    pub is_generated: bool,
    /// Its value in the rows that are older than it, unless that is NULL. Partitions may differ in this.
    #[serde(default, skip_serializing)]
    pub missing: Vec<String>,
    /// Its type, or that of its elements, if that is an enum.
    pub enumeration: Option<EnumShape>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EnumShape {
    pub schema: String,
    pub name: String,
    /// In their order, each with its oid.
    pub labels: Vec<(u32, String)>,
    /// Each label's oid, with the transaction that last named it.
    #[serde(default)]
    versions: Vec<(u32, u32)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartShape {
    pub oid: u32,
    /// The transaction that made it a partition.
    attached_by: String,
    /// Its `relfilenode`. That is its oid at first, and zero if it is partitioned.
    file: u32,
    /// The transaction that last changed its row in `pg_class`.
    #[serde(default, skip_serializing)]
    written_by: u32,
}

/// What an update or a delete says of the row that it is about.
#[derive(Debug, PartialEq)]
pub enum Identity<'a> {
    /// Nothing, so the upstream allows only inserts.
    None,
    PrimaryKey,
    /// These other columns.
    Key(&'a [i16]),
    /// All of it, and the table has no primary key.
    WholeRow,
}

/// What must also be true for a table to have kept its rows.
#[derive(Default)]
pub struct Provisos {
    /// This transaction, which gave it a new file, was a `TRUNCATE`.
    pub rewritten_by: Option<u32>,
    /// These partitions were empty when they were attached.
    pub new_partitions: Vec<u32>,
}

impl Shape {
    /// Those of all the tables of some publications.
    pub async fn fetch_all(
        connection: &mut Connection,
        publications: &[String],
    ) -> Result<Vec<Shape>> {
        check_publications(connection, publications).await?;
        let sql = include_str!("shapes.sql").replace(":publications", &literals(publications));
        documents(connection, &sql).await
    }

    /// The one that a table was last made to match.
    pub fn of(mark: &Followed) -> Result<Shape> {
        serde_json::from_str(&mark.shape)
            .map_err(|_| unfit("its upstream definition is unreadable"))
    }

    /// As a [`Followed`] keeps it.
    pub fn encode(&self) -> Arc<str> {
        serde_json::to_string(self).expect("it has no maps").into()
    }

    /// The table's name with its schema, as SQL.
    pub fn name(&self) -> Arc<str> {
        qualified(&self.schema, &self.table).into()
    }

    pub fn column(&self, number: i16) -> Option<&ColumnShape> {
        self.columns.iter().find(|column| column.number == number)
    }

    pub fn identity(&self) -> Identity<'_> {
        let has_key = !self.primary_key.is_empty();
        let covers = |key: &Vec<i16>| self.primary_key.iter().all(|it| key.contains(it));
        match self.logged_keys.first() {
            _ if has_key && self.logged_keys.iter().all(covers) => Identity::PrimaryKey,
            Some(key) => Identity::Key(key),
            None if self.logs_whole_rows => Identity::WholeRow,
            None => Identity::None,
        }
    }

    /// Why it cannot be followed, as far as its definition tells.
    pub fn obstacle(&self) -> Option<Error> {
        let mut keys = self.logged_keys.iter().flatten().chain(&self.primary_key);
        if let Some(obstacle) = &self.obstacle {
            Some(unfit(obstacle))
        } else if self.logged_keys.len() > 1 && self.identity() != Identity::PrimaryKey {
            Some(unfit("its partitions have different replica identities"))
        } else if keys.any(|&number| self.column(number).is_none_or(|it| it.is_generated)) {
            Some(unfit("a column of its key is not published"))
        } else {
            None
        }
    }

    /// `None` unless the rows of `old`, and the changes that have been published since, make the rows of this.
    pub fn keeps_rows_of(&self, old: &Shape) -> Option<Provisos> {
        let is_same_table = (self.oid, &self.lineage, &self.primary_key, self.identity())
            == (old.oid, &old.lineage, &old.primary_key, old.identity());
        // A column that came and went may have left values in the stream, under a name that another has now.
        let added = self.columns.iter().filter(|column| column.number > old.width).count();
        let has_all_added = added == 0 || added as i16 == self.width - old.width;
        let keeps_column = |new: &ColumnShape| {
            let is_name_reused =
                old.columns.iter().any(|it| it.name == new.name && it.number != new.number);
            !is_name_reused
                && match old.column(new.number) {
                    Some(old) => new.keeps_values_of(old),
                    None => new.number > old.width && !new.is_generated && new.missing.len() <= 1,
                }
        };
        (is_same_table && has_all_added && self.columns.iter().all(keeps_column)).then_some(())?;

        let mut provisos = Provisos::default();
        for was in &old.parts {
            let part = self
                .parts
                .iter()
                .find(|it| (it.oid, &it.attached_by) == (was.oid, &was.attached_by))?;
            if part.file != was.file {
                let may_be_truncation = (self.column_versions, self.logged_since)
                    == (old.column_versions, old.logged_since);
                (may_be_truncation && !self.is_partitioned).then_some(())?;
                provisos.rewritten_by = Some(part.written_by);
            }
        }
        let is_new =
            |part: &&PartShape| part.file != 0 && old.parts.iter().all(|it| it.oid != part.oid);
        for part in self.parts.iter().filter(is_new) {
            provisos.new_partitions.push((part.file == part.oid).then_some(part.oid)?);
        }
        Some(provisos)
    }
}

impl ColumnShape {
    /// Its type without any modifier, if that is built into Weir.
    fn builtin_type(&self) -> Option<Type> {
        let is_storable = |ty: &Type| {
            let scalar = ty.element().unwrap_or(ty);
            !scalar.names_object()
                && *ty != Type::Int2Vector
                && !matches!(scalar, Type::RegType | Type::Char)
        };
        Type::from_oid(self.type_oid).filter(|ty| self.type_oid < 16384 && is_storable(ty))
    }

    /// Whether Weir lacks its type, and keeps its values as text.
    pub fn becomes_text(&self) -> bool {
        self.enumeration.is_none() && self.builtin_type().is_none()
    }

    /// The type that Weir gives it, as SQL.
    pub fn local_type(&self) -> String {
        let is_string = |ty: Type| matches!(ty, Type::Text | Type::Varchar(_) | Type::Bpchar(_));
        match self.is_ascii && self.builtin_type().is_some_and(is_string) {
            _ if self.becomes_text() => "text".to_owned(),
            true => format!("{} COLLATE \"C\"", self.type_name),
            false => self.type_name.clone(),
        }
    }

    /// Whether values that have not been rewritten since it was `old` are printed as they were.
    fn keeps_values_of(&self, old: &ColumnShape) -> bool {
        let is_text =
            |it: &ColumnShape| matches!(it.builtin_type(), Some(Type::Text | Type::Varchar(_)));
        let keeps_labels = match (&old.enumeration, &self.enumeration) {
            (Some(old), Some(new)) => old.versions.iter().all(|it| new.versions.contains(it)),
            _ => self.type_versions == old.type_versions,
        };
        (self.type_oid == old.type_oid || is_text(self) && is_text(old))
            && self.is_generated == old.is_generated
            && keeps_labels
    }
}
