//! The statements about subscriptions, and what other statements may not do to the tables that one writes.

use std::fmt;

use pg_query::NodeEnum;
use pg_query::protobuf::{
    AlterSubscriptionStmt, AlterSubscriptionType, CreateSubscriptionStmt, DropBehavior,
};
use weir_expr::Expr;
use weir_plan::{
    Catalog, Column, Fill, Generated, LockMode, NamespaceId, Object, Relations, Table,
};
use weir_types::{Error, HashMap, Result, SqlState, Value};

use crate::ast::{self, bail, cast, refuse};
use crate::ddl::foreign;

/// A statement about a subscription. It prints as its tag, since it may hold a password.
#[derive(Clone)]
pub enum SubscriptionStatement {
    /// `CREATE SUBSCRIPTION`.
    Create {
        /// The subscription's name.
        name: String,
        /// How to reach the upstream.
        connection: String,
        /// The upstream's publications.
        publications: Vec<String>,
        /// `WITH (manage_publication)`.
        manages_publication: bool,
        /// `WITH (collation = 'C')`.
        asks_for_c: bool,
    },
    /// `ALTER SUBSCRIPTION ... SET (collation = ...)`.
    SetCollation {
        /// The subscription's name.
        name: String,
        /// Whether that is `C`, and not `upstream`.
        asks_for_c: bool,
    },
    /// `ALTER SUBSCRIPTION ... SET (copy_again)`.
    CopyAgain {
        /// The subscription's name.
        name: String,
    },
    /// `ALTER SUBSCRIPTION`, with `CONNECTION` or else with `REFRESH PUBLICATION`.
    Alter {
        /// The subscription's name.
        name: String,
        /// How to reach the upstream from now on.
        connection: Option<String>,
    },
    /// `DROP SUBSCRIPTION`.
    Drop {
        /// The subscription's name.
        name: String,
        /// Whether there need be none.
        if_exists: bool,
        /// Whether tables that lack rows are dropped with it.
        cascade: bool,
    },
}

impl SubscriptionStatement {
    /// The statement, if `node` is one of these.
    pub(crate) fn of(node: &NodeEnum) -> Option<Result<SubscriptionStatement>> {
        match node {
            NodeEnum::CreateSubscriptionStmt(create) => Some(Self::create(create)),
            NodeEnum::AlterSubscriptionStmt(alter) => Some(Self::alter(alter)),
            NodeEnum::DropSubscriptionStmt(drop) => Some(Ok(Self::Drop {
                name: drop.subname.clone(),
                if_exists: drop.missing_ok,
                cascade: drop.behavior() == DropBehavior::DropCascade,
            })),
            _ => None,
        }
    }

    fn create(create: &CreateSubscriptionStmt) -> Result<SubscriptionStatement> {
        let publications =
            Vec::from_iter(ast::names(&create.publication)?.into_iter().map(String::from));
        let (mut manages_publication, mut asks_for_c) = (false, false);
        for option in &create.options {
            let option = cast!(option, DefElem);
            match option.defname.as_str() {
                "manage_publication" => manages_publication = ast::option_flag(option)?,
                foreign::COLLATION => asks_for_c = foreign::asks_for_c(option)?,
                name @ ("connect" | "copy_data" | "create_slot" | "enabled") => {
                    refuse(
                        !ast::option_flag(option)?,
                        &format!("a subscription with {name} = false"),
                    )?;
                }
                name => {
                    return Err(Error::unsupported(format!(
                        "the subscription parameter \"{name}\""
                    )));
                }
            }
        }
        if manages_publication && publications.len() > 1 {
            bail!(INVALID_PARAMETER_VALUE, "manage_publication takes only one publication");
        }
        let (name, connection) = (create.subname.clone(), create.conninfo.clone());
        Ok(Self::Create { name, connection, publications, manages_publication, asks_for_c })
    }

    fn alter(alter: &AlterSubscriptionStmt) -> Result<SubscriptionStatement> {
        let connection = match alter.kind() {
            AlterSubscriptionType::AlterSubscriptionConnection => Some(alter.conninfo.clone()),
            AlterSubscriptionType::AlterSubscriptionRefresh if alter.options.is_empty() => None,
            AlterSubscriptionType::AlterSubscriptionOptions
                if let [option] = &alter.options[..]
                    && let option = cast!(option, DefElem)
                    && option.defname == foreign::COLLATION =>
            {
                let asks_for_c = foreign::asks_for_c(option)?;
                return Ok(Self::SetCollation { name: alter.subname.clone(), asks_for_c });
            }
            AlterSubscriptionType::AlterSubscriptionOptions
                if let [option] = &alter.options[..]
                    && let option = cast!(option, DefElem)
                    && option.defname == "copy_again"
                    && ast::option_flag(option)? =>
            {
                return Ok(Self::CopyAgain { name: alter.subname.clone() });
            }
            _ => return Err(Error::unsupported("this form of ALTER SUBSCRIPTION")),
        };
        Ok(Self::Alter { name: alter.subname.clone(), connection })
    }

    /// The command tag that reports its success.
    pub fn tag(&self) -> &'static str {
        match self {
            Self::Create { .. } => "CREATE SUBSCRIPTION",
            Self::Alter { .. } | Self::SetCollation { .. } | Self::CopyAgain { .. } => {
                "ALTER SUBSCRIPTION"
            }
            Self::Drop { .. } => "DROP SUBSCRIPTION",
        }
    }
}

impl fmt::Debug for SubscriptionStatement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.tag())
    }
}

/// As much of `text` as is sure to hold no connection string. It may be misspelt or cut short, so it is not parsed.
pub fn before_connection_string(text: &str) -> &str {
    let lower = text.to_ascii_lowercase();
    let mut words = lower.split(|it: char| !it.is_alphanumeric() && it != '_');
    let is_ddl = words.any(|word| word == "create" || word == "alter");
    let Some(word) = words.find(|word| is_ddl && *word == "subscription") else { return text };
    let start = word.as_ptr().addr() - lower.as_ptr().addr();
    let may_begin_one = |it: char| matches!(it, '\'' | '"' | '$' | ':' | '=');
    &text[..text[start..].find(may_begin_one).map_or(text.len(), |at| start + at)]
}

fn refusal(what: &str, table: &Table) -> Error {
    let message = format!("cannot {what} table \"{}\", because it follows an upstream", table.name);
    Error::new(SqlState::READ_ONLY_SQL_TRANSACTION, message)
        .with_table(&table.name)
        .with_hint("Do that at the upstream, or end the subscription with DROP SUBSCRIPTION.")
}

/// Fails if a statement that uses `relations` would write a followed table, or take a lock that stops its applier.
pub(crate) fn check_use(relations: &Relations, catalog: &Catalog) -> Result<()> {
    for (id, mode) in relations.iter().filter(|(_, mode)| *mode != LockMode::AccessShare) {
        if let Some(Object::Table(table)) = catalog.object(id)
            && table.followed.is_some()
        {
            return Err(refusal(
                if mode == LockMode::RowExclusive { "write to" } else { "lock or empty" },
                table,
            ));
        }
    }
    Ok(())
}

/// Fails unless a user's statement leaves every followed table as its upstream has it. Plain indexes, comments, owners
/// and grants are Weir's own. `fill` is that of a table which the statement rewrites.
pub(crate) fn check_change(before: &Catalog, after: &Catalog, fill: Option<&Fill>) -> Result<()> {
    if before.tables().all(|table| table.followed.is_none()) {
        return Ok(());
    }
    let name_of =
        |table: &Table| table.followed.as_ref().map(|mark| (mark.subscription, mark.name.clone()));
    let successors =
        HashMap::from_iter(after.tables().filter_map(|table| Some((name_of(table)?, table))));
    for (old, name) in before.tables().filter_map(|table| Some((table, name_of(table)?))) {
        let new = successors.get(&name).ok_or_else(|| refusal("drop", old))?;
        let is_copy = |fill: &Fill| {
            fill.table == new.id
                && old.visible_columns().all(|(nth, it)| {
                    it.generated.is_some() || fill.row.get(nth) == Some(&Expr::Column(nth))
                })
        };
        let keeps_rows = new.id == old.id || fill.is_some_and(is_copy);
        if !keeps_rows || essence(old, before) != essence(new, after) {
            return Err(refusal("alter", old));
        }
    }
    let mut referents =
        after.foreign_keys().filter_map(|(_, key)| after.table(after.index(key.references)?.table));
    referents
        .find(|table| table.followed.is_some())
        .map_or(Ok(()), |it| Err(refusal("make a foreign key to", it)))
}

/// All of a followed table's definition that its applier relies on.
fn essence<'a>(table: &'a Table, catalog: &'a Catalog) -> impl PartialEq + 'a {
    let plain = |(_, column): (usize, &Column)| Column {
        comment: None,
        missing: Value::Null,
        // Its definition names the table by an id, which a new index on an expression changes.
        generated: column
            .generated
            .clone()
            .map(|it| Generated { definition: Default::default(), ..it }),
        ..column.clone()
    };
    let name_of = |schema| catalog.namespaces().get(schema).map(|it| &it.name);
    let enums = table
        .visible_columns()
        .flat_map(|(_, column)| column.ty.enums())
        .filter_map(|id| catalog.enum_type(id));
    let keys = catalog.indexes_of(table.id).iter().filter(|index| index.is_exclusive());
    (
        (name_of(table.belongs.schema), &table.name, table.checks.len(), table.foreign_keys.len()),
        Vec::from_iter(table.visible_columns().map(plain)),
        (table.default_collation.is_ascii, &table.default_collation.foreign),
        Vec::from_iter(enums.map(|it| (name_of(NamespaceId(it.schema)), &it.name, &it.labels))),
        Vec::from_iter(keys.map(|index| &index.name)),
    )
}

#[test]
fn no_spelling_of_a_connection_string_is_shown() {
    for secret in [
        "'password=x'",
        "$$postgres://me:x@db$$",
        "postgres://me:x@db",
        "\"password=x\"",
        "E'password=x",
    ] {
        let text =
            format!("select 1; Create /* it */ SUBSCRIPTION s CONNECTION {secret} PUBLICATION p");
        assert!(!before_connection_string(&text).contains('x'), "{text}");
    }
    for other in [
        "SELECT * FROM subscription WHERE plan = 'pro'",
        "CREATE TABLE subscriptions (a text DEFAULT '')",
    ] {
        assert_eq!(before_connection_string(other), other);
    }
}
