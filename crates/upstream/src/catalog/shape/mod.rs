//! All of an upstream table's definition that bears on its rows.
//!
//! Logical replication carries no DDL, and some DDL changes rows without a word: a rewrite, or a partition that is
//! detached. So two shapes are compared, and the table is copied again unless its rows are sure to be the same.
//! Names prove nothing: a table is known by its oid, a column by its number, and a label by its oid.

mod release_0_2;

use std::sync::{Arc, LazyLock};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use weir_cluster::SubscriptionDefinition;
use weir_plan::{Followed, RowSecurity};
use weir_types::{Error, Result, Type};

use super::{
    UNCONVERTIBLE, about_locales, about_publications, check_publications, documents_of_all_tables,
    fill, is_default, literal, qualified,
};
use crate::unfit;
use crate::wire::Connection;

/// The hint for a column that Weir cannot have.
pub const LEAVE_OUT: &str =
    "A publication's list of columns can leave out one that Weir cannot have.";

const ASCII: &str = "COLLATE \"C\"";

/// A published table. A partitioned one is a single table here, however it is published.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub schema: String,
    pub table: String,
    pub oid: u32,
    /// The server and the database that its oids belong to. Release 0.2 did not record this.
    #[serde(default)]
    pub server: String,
    /// The transaction that made it. A server that is put back gives the same oids again.
    #[serde(default)]
    made_by: u32,
    /// Whether a managed publication has yet to be given it, or one of its partitions.
    #[serde(default)]
    pub is_unpublished: bool,
    /// Whether its changes would be sent as another table's, if it were that one's partition for a moment.
    #[serde(default)]
    may_hide_in_root: bool,
    /// Changes if it leaves a publication or loses its primary key, even for a moment. Under a managed publication,
    /// the [listings](PartShape::listings) of its parts tell the former.
    #[serde(default)]
    membership: String,
    /// What release 0.2 has in place of that.
    lineage: String,
    /// The cluster's format when its rows were last copied, or found equal to the upstream's. Release 0.2 erases this.
    #[serde(default)]
    proved_in: u32,
    /// Whether only some of its rows are published.
    pub is_filtered: bool,
    pub is_partitioned: bool,
    /// How many columns it has ever had.
    pub width: i16,
    /// Its published columns.
    pub columns: Vec<ColumnShape>,
    /// The sum of the versions of all its columns, published or not.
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
    /// The default collation of its database. Release 0.3 did not record this.
    #[serde(default)]
    pub locale: Option<Locale>,
    /// The encoding of its database, and whether it has policies. Release 0.4 recorded neither.
    #[serde(default)]
    pub encoding: Option<String>,
    #[serde(default)]
    pub row_security: Option<RowSecurity>,
}

/// What a collation does, as far as Weir is concerned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Locale {
    /// In quotes.
    pub name: String,
    pub is_by_code_point: bool,
    /// Whether its cases and classes of characters are those of `C` or of `C.UTF-8`, and whether they are the former.
    pub has_known_cases: bool,
    pub has_ascii_cases: bool,
    /// For a database's default, the letters that it knows and that have a capital only in Weir's later Unicode.
    #[serde(default, skip_serializing_if = "is_default")]
    pub uncapitalized: Option<Arc<str>>,
}

/// A published column. One of a domain has the type beneath that. Every node keeps these, so what is usual is left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ColumnShape {
    pub number: i16,
    pub name: String,
    /// The transaction that last altered it.
    #[serde(default, skip_serializing_if = "is_default")]
    version: u32,
    type_oid: u32,
    pub type_name: String,
    /// The type that the stream names, which may be a domain.
    #[serde(default, skip_serializing_if = "is_default")]
    declared_oid: Option<u32>,
    /// As SQL for the upstream.
    #[serde(default, skip_serializing_if = "is_default")]
    pub collation: Option<String>,
    /// What that does. Release 0.3 did not record this.
    #[serde(default, skip_serializing_if = "is_default")]
    pub locale: Option<Locale>,
    /// If it is an array of a domain, the oid and the name of the array of the type beneath that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub base_array: Option<(u32, String)>,
    /// Changes with any label or attribute within its type.
    #[serde(default, skip_serializing_if = "is_default")]
    type_digest: String,
    /// What release 0.2 has in place of that: a sum, which two changes can leave alone. It is zero if there are none.
    #[serde(default, skip_serializing_if = "is_default")]
    type_versions: u64,
    /// Changes with the name of any relation, type or other object, if its values are printed as those.
    #[serde(default, skip_serializing_if = "is_default")]
    relation_names: u64,
    /// The name and the schema of the extension that has its type, if Weir has that too.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub extension: Option<(String, String)>,
    /// Whether its collation is called `C` or `POSIX`, and whether it has the cases of those under any name.
    is_ascii: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_ascii_cases: bool,
    /// Whether its collation takes some different strings for equal.
    #[serde(default, skip_serializing_if = "is_default")]
    is_nondeterministic: bool,
    pub not_null: bool,
    /// The values of a generated column are not published, so Weir computes them.
    pub is_generated: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub generation: Option<Generation>,
    /// Its value in the rows that are older than it, unless that is NULL. Partitions may differ in this.
    #[serde(default, skip_serializing_if = "is_default")]
    pub missing: Vec<String>,
    /// Its type, or that of its elements, if that is an enum.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub enumeration: Option<EnumShape>,
    /// What Weir could not prove when the column or its type last changed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub doubt: Option<Doubt>,
}

/// The expression of a generated column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Generation {
    version: String,
    /// Whether the stream has its values after all.
    is_sent: bool,
    pub inputs: Vec<i16>,
    needs_locale: bool,
    /// Whether its stored value depends on the settings of the session that wrote the row.
    #[serde(default)]
    depends_on_writer: bool,
}

/// The stream spells a label as it was when the row was written. Labels that Weir saw for the first time together may
/// have swapped their names before that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Doubt {
    /// The transactions from this one on began too late for that.
    next_xid: u32,
    /// If there are none, every value is in doubt.
    labels: Vec<String>,
}

impl Doubt {
    /// Whether the transaction `xid` may have meant another value by `text`.
    pub fn covers(&self, xid: u32, text: &[u8]) -> bool {
        (xid.wrapping_sub(self.next_xid) as i32) < 0
            && (self.labels.is_empty() || self.labels.iter().any(|it| it.as_bytes() == text))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EnumShape {
    #[serde(default)]
    pub oid: u32,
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
    /// Changes if it is detached, even for a moment.
    attached_by: String,
    /// The rows of `pg_publication_rel` that publish it. Its stream has no gap for as long as one of them lasts.
    #[serde(default)]
    listings: Vec<u32>,
    /// Whether a managed publication has yet to be given it.
    #[serde(default)]
    pub is_unpublished: bool,
    /// Its `relfilenode`. That is its oid at first, and zero if it is partitioned.
    file: u32,
    /// The transaction that last changed its row in `pg_class`.
    #[serde(default, skip_serializing)]
    written_by: u32,
    /// The numbers of its root's columns, if it has them in another order.
    pub order: Option<Vec<i16>>,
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
    /// These partitions were empty when they were published.
    pub new_partitions: Vec<u32>,
}

/// See [`Locale::uncapitalized`].
async fn uncapitalized(connection: &mut Connection) -> Result<Option<Arc<str>>> {
    static SQL: LazyLock<String> = LazyLock::new(|| {
        format!(
            "SELECT string_agg(it, '' ORDER BY it COLLATE \"C\") FROM unnest(string_to_array({}, NULL)) it
             WHERE CASE WHEN upper(it) = it THEN it ~ '[[:alpha:]]' END",
            literal(&weir_expr::small_letters())
        )
    });
    let [letters] = connection.values(&SQL).await?;
    Ok((!letters.is_empty()).then(|| letters.into()))
}

impl Shape {
    /// Those of all the tables of a subscription.
    pub async fn fetch_all(
        connection: &mut Connection,
        definition: &SubscriptionDefinition,
    ) -> Result<Vec<Shape>> {
        check_publications(connection, &definition.publications).await?;
        let may_ask = "SELECT has_function_privilege('pg_control_system()', 'EXECUTE')";
        let system = match connection.values(may_ask).await? == ["t"] {
            true => "(SELECT system_identifier FROM pg_control_system())",
            false => "0",
        };
        let is_managed = definition.manages_publication.to_string();
        let sql = fill(
            &about_locales(include_str!("../shapes.sql")),
            &[
                (":system", system),
                (":is_managed", &is_managed),
                (":depends_on_writer", include_str!("../depends_on_writer.sql")),
                (":object_names", include_str!("../object_names.sql")),
            ],
        );
        let sql = about_publications(&sql, &definition.publications);
        let mut shapes: Vec<Shape> = documents_of_all_tables(connection, &sql).await?;
        let default = shapes.first().and_then(|it| it.locale.as_ref());
        if default.is_some_and(|it| it.has_known_cases && !it.has_ascii_cases) {
            let letters = uncapitalized(connection).await?;
            let locales = shapes.iter_mut().filter_map(|it| it.locale.as_mut());
            locales.for_each(|it| it.uncapitalized.clone_from(&letters));
        }
        Ok(shapes)
    }

    /// Whether both are of one table of the upstream, whatever its names.
    pub fn is_same_table(&self, other: &Shape) -> bool {
        (self.oid, self.made_by, &self.server) == (other.oid, other.made_by, &other.server)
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

    /// The same under another name.
    pub fn named(&self, schema: &str, table: &str) -> Shape {
        Shape { schema: schema.to_owned(), table: table.to_owned(), ..self.clone() }
    }

    pub fn column(&self, number: i16) -> Option<&ColumnShape> {
        self.columns.iter().find(|column| column.number == number)
    }

    /// Whether it has the part `oid`, and the stream has that one's changes.
    pub fn publishes(&self, oid: u32) -> bool {
        self.parts.iter().any(|it| it.oid == oid && !it.is_unpublished)
    }

    /// Those of its columns.
    pub fn enums(&self) -> impl Iterator<Item = &EnumShape> {
        self.columns.iter().flat_map(|it| &it.enumeration)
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

    /// Whether Weir may find two primary keys equal that the upstream tells apart, as it may those of `citext`.
    pub fn may_confuse_keys(&self) -> bool {
        let mut key = self.primary_key.iter().filter_map(|&number| self.column(number));
        key.any(ColumnShape::is_citext)
            && self.locale.as_ref().is_none_or(|it| it.has_ascii_cases || !it.has_known_cases)
    }

    /// Why it cannot be followed, as far as its definition tells.
    pub fn obstacle(&self) -> Option<Error> {
        let mut keys = self.logged_keys.iter().flatten().chain(&self.primary_key);
        if let Some(obstacle) = &self.obstacle {
            Some(unfit(obstacle))
        } else if self.name().contains(UNCONVERTIBLE) {
            Some(unfit("its name cannot be converted to UTF-8"))
        } else if self.logged_keys.len() > 1 && self.identity() != Identity::PrimaryKey {
            Some(unfit("its partitions have different replica identities"))
        } else if keys.any(|&number| self.column(number).is_none_or(|it| it.is_generated)) {
            Some(unfit("a column of its key is not published"))
        } else {
            self.columns.iter().find_map(|column| {
                let message = format!("column \"{}\" {}", column.name, self.fault_of(column)?);
                Some(unfit(message).with_hint(LEAVE_OUT))
            })
        }
    }

    fn fault_of(&self, column: &ColumnShape) -> Option<String> {
        if column.is_nondeterministic {
            return Some("has a nondeterministic collation, which Weir lacks".to_owned());
        }
        let labels = column.enumeration.iter().flat_map(|it| &it.labels).map(|it| &it.1);
        if labels.chain([&column.name, &column.type_name]).any(|it| it.contains(UNCONVERTIBLE)) {
            return Some("has a name or a label that cannot be converted to UTF-8".to_owned());
        }
        let generation = column.generation.as_ref()?;
        let inputs = generation.inputs.iter().filter_map(|&number| self.column(number));
        match inputs.chain([column]).find(|it| it.becomes_text()) {
            Some(it) => Some(format!("is generated with type {}, which Weir lacks", it.type_name)),
            None if generation.depends_on_writer && !generation.is_sent => Some(
                "is generated from the text of a float or a bytea, which depends on its writer's settings, and is not published"
                    .to_owned(),
            ),
            None => generation
                .needs_locale
                .then(|| "is generated under a collation that Weir lacks".to_owned()),
        }
    }

    /// Takes over the proof and the doubts of `old`, and adds doubts about the labels that it lacked. The transactions from `next_xid`
    /// on began after this shape came about. Unless `is_caught_up`, changes from before `old` are yet to come too.
    pub fn inherit(&mut self, old: &Shape, next_xid: u32, is_caught_up: bool) {
        self.proved_in = old.proved_in;
        for column in &mut self.columns {
            let was = old.column(column.number);
            let known = was.iter().flat_map(|it| &it.enumeration).flat_map(|it| &it.labels);
            let all = column.enumeration.iter().flat_map(|it| &it.labels);
            let new = all.filter(|label| !known.clone().contains(label));
            let mut labels = Vec::from_iter(new.map(|(_, label)| label.clone()));
            column.doubt = was.and_then(|it| it.doubt.clone());
            // A lone new label has had no other to swap with. Its former names are no labels now, and so fail to be read.
            let is_proved = match column.enumeration {
                Some(_) => labels.len() <= usize::from(is_caught_up),
                None => was.is_some() || column.type_versions == 0,
            };
            if !is_proved {
                labels.extend(column.doubt.take().into_iter().flat_map(|it| it.labels));
                labels.retain(|_| !column.type_name.ends_with("[]"));
                column.doubt = Some(Doubt { next_xid, labels });
            }
        }
    }

    /// `None` unless the rows of `old`, and the changes that have been published since, make the rows of this.
    pub fn keeps_rows_of(&self, old: &Shape) -> Option<Provisos> {
        let is_same_stream = self.is_same_table(old)
            && (&self.membership, &self.primary_key, self.identity())
                == (&old.membership, &old.primary_key, old.identity());
        // Attaching a table alters all of its columns.
        let is_untouched =
            |it: &ColumnShape| old.column(it.number).is_some_and(|was| was.version == it.version);
        let may_have_hidden = self.may_hide_in_root && !self.columns.iter().any(is_untouched);
        let has_new_part =
            self.parts.iter().any(|it| old.parts.iter().all(|was| was.oid != it.oid));
        let keeps_column = |new: &ColumnShape| match old.column(new.number) {
            Some(old) => new.keeps_values_of(old),
            // That value may be the new part's alone.
            None if has_new_part && !new.missing.is_empty() => false,
            None => new.number > old.width && !new.is_generated && new.has_known_missing_value(),
        };
        (is_same_stream && !may_have_hidden && self.columns.iter().all(keeps_column))
            .then_some(())?;

        let mut provisos = Provisos::default();
        for was in &old.parts {
            let part = self.parts.iter().find(|it| it.continues(was))?;
            if part.file != was.file {
                let may_be_truncation = (self.column_versions, self.logged_since)
                    == (old.column_versions, old.logged_since)
                    && self.columns.iter().all(is_untouched);
                (may_be_truncation && !self.is_partitioned).then_some(())?;
                provisos.rewritten_by = Some(part.written_by);
            }
        }
        let is_new = |part: &&PartShape| {
            part.file != 0 && old.parts.iter().all(|it| it.oid != part.oid || it.is_unpublished)
        };
        for part in self.parts.iter().filter(is_new) {
            (part.file == part.oid).then_some(())?;
            provisos.new_partitions.extend((!part.is_unpublished).then_some(part.oid));
        }
        Some(provisos)
    }

    /// Whether its table is to have the same [marks](crate::marks) as by `old`.
    pub fn has_marks_of(&self, old: &Shape) -> bool {
        let mut pairs = self.columns.iter().zip(&old.columns);
        (&self.locale, &self.encoding, self.row_security)
            == (&old.locale, &old.encoding, old.row_security)
            && pairs.all(|(new, old)| new.locale == old.locale)
    }

    /// Whether it differs from `old` only in how it is published, guarded or ordered, so that a change means the same under both.
    pub fn has_stream_of(&self, old: &Shape) -> bool {
        let definition = |shape: &Shape| {
            let (lineage, logs_whole_rows, logged_keys, locale) = Default::default();
            let (encoding, row_security) = Default::default();
            let mut shape = Shape {
                lineage,
                logs_whole_rows,
                logged_keys,
                locale,
                encoding,
                row_security,
                ..shape.clone()
            };
            shape.columns.iter_mut().for_each(|it| it.locale = None);
            shape.parts.iter_mut().for_each(|it| it.listings.clear());
            shape.encode()
        };
        definition(self) == definition(old) && self.keeps_rows_of(old).is_some()
    }

    /// Whether a managed publication names it although it names each of its partitions.
    pub fn is_listed_needlessly(&self) -> bool {
        let mut partitions = self.parts.iter().filter(|it| it.file != 0);
        self.is_partitioned && partitions.all(|it| it.listings.len() > 1)
    }
}

impl PartShape {
    /// Whether it is the part that `was`, and has been published ever since if that was.
    fn continues(&self, was: &PartShape) -> bool {
        (self.oid, &self.attached_by) == (was.oid, &was.attached_by)
            && (was.is_unpublished
                || self.file == 0
                || self.listings == was.listings
                || self.listings.iter().any(|it| was.listings.contains(it)))
    }
}

impl ColumnShape {
    /// Whether all older rows have one value, which Weir has read exactly.
    fn has_known_missing_value(&self) -> bool {
        let is_exact = |it: &String| !it.contains([UNCONVERTIBLE, char::REPLACEMENT_CHARACTER]);
        self.missing.len() <= 1 && self.missing.iter().all(is_exact)
    }

    /// Its type without any modifier, if that is built into Weir.
    fn builtin_type(&self) -> Option<Type> {
        let is_storable = |ty: &Type| {
            let scalar = ty.element().unwrap_or(ty);
            !scalar.names_object()
                && *ty != Type::Int2Vector
                && !matches!(scalar, Type::RegType | Type::Char)
        };
        let oid = self.base_array.as_ref().map_or(self.type_oid, |it| it.0);
        Type::from_oid(oid).filter(|ty| oid < 16384 && is_storable(ty))
    }

    /// The columns that it is generated from.
    pub fn inputs(&self) -> &[i16] {
        self.generation.as_ref().map_or(&[], |it| &it.inputs)
    }

    /// Whether the stream's rows have it.
    pub fn is_sent(&self) -> bool {
        self.generation.as_ref().is_none_or(|it| it.is_sent)
    }

    /// Whether Weir lacks its type, and keeps its values as text.
    pub fn becomes_text(&self) -> bool {
        self.enumeration.is_none() && self.extension.is_none() && self.builtin_type().is_none()
    }

    /// Whether it, or each of its elements, is a `citext`.
    pub fn is_citext(&self) -> bool {
        self.extension.as_ref().is_some_and(|(name, _)| name == "citext")
    }

    /// Whether its values may be rows.
    pub fn may_be_composite(&self) -> bool {
        self.type_versions != 0 && !self.type_name.ends_with("[]")
    }

    /// The type that Weir gives it, as SQL.
    pub fn local_type(&self) -> String {
        // The upstream prints `type_name` as it is today, even in an older snapshot, where it may be another enum's.
        if let Some(EnumShape { schema, name, .. }) = &self.enumeration {
            return qualified(schema, name)
                + if self.type_name.ends_with("[]") { "[]" } else { "" };
        }
        let is_string = |ty: Type| {
            matches!(ty.element().unwrap_or(&ty), Type::Text | Type::Varchar(_) | Type::Bpchar(_))
        };
        let name = self.base_array.as_ref().map_or(&self.type_name, |it| &it.1);
        match (self.is_ascii || self.has_ascii_cases) && self.builtin_type().is_some_and(is_string)
        {
            _ if self.becomes_text() => "text".to_owned(),
            true => format!("{name} {ASCII}"),
            false => name.clone(),
        }
    }

    /// Whether Weir gives both the same type. An enum may have been renamed, or replaced by another of its name.
    pub fn has_type_of(&self, old: &ColumnShape) -> bool {
        match (&old.enumeration, &self.enumeration) {
            (Some(was), Some(now)) => {
                let is_kept = |(oid, _): &(u32, _)| now.labels.iter().any(|it| it.0 == *oid);
                self.type_oid == old.type_oid && was.labels.iter().all(is_kept)
            }
            _ => self.local_type() == old.local_type(),
        }
    }

    /// Whether a value that was sent as of the type `oid` has the text that it would have now.
    pub fn prints_like(&self, oid: u32) -> bool {
        self.declared_oid.is_none_or(|it| it == oid) || self.has_base_like(oid)
    }

    fn has_base_like(&self, oid: u32) -> bool {
        let is_text = |oid| matches!(Type::from_oid(oid), Some(Type::Text | Type::Varchar(_)));
        self.type_oid == oid || is_text(self.type_oid) && is_text(oid)
    }

    /// Whether values that have not been rewritten since it was `old` are printed as they were.
    fn keeps_values_of(&self, old: &ColumnShape) -> bool {
        let keeps_labels = match (&old.enumeration, &self.enumeration) {
            (Some(old), Some(new)) => old.versions.iter().all(|it| new.versions.contains(it)),
            _ => (self.type_versions, &self.type_digest) == (old.type_versions, &old.type_digest),
        };
        self.has_base_like(old.type_oid)
            && (&self.generation, &self.missing) == (&old.generation, &old.missing)
            && (self.is_generated, self.relation_names) == (old.is_generated, old.relation_names)
            && keeps_labels
    }
}

#[test]
fn a_column_gets_its_own_enum_though_that_was_renamed_after_the_snapshot() {
    let read = r#"{"number": 1, "name": "m", "type_oid": 16400, "type_name": "public.f[]", "is_ascii": false, "not_null": false,
        "is_generated": false, "enumeration": {"schema": "public", "name": "e", "labels": []}}"#;
    assert_eq!(serde_json::from_str::<ColumnShape>(read).unwrap().local_type(), "public.e[]");
}
