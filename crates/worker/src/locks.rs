//! The rows of `pg_locks`.

use weir_log::locks::{AdvisoryKey, Lock, LockStatus, Purpose, Resource};
use weir_plan::{Catalog, LockStrength, NamespaceId, ObjectId};
use weir_txn::Gateway;
use weir_txn::relation_locks::{self, RelationLock};
use weir_types::{Result, Row, Value};

/// What a lock is on, as `pg_locks` tells it.
enum Target {
    /// Some rows of the table with this oid.
    Tuple(u32),
    /// All of them, or the relation itself.
    Relation(u32),
    Advisory(AdvisoryKey),
    Catalog,
}

pub(crate) async fn rows(worker: &Gateway) -> Result<Vec<Row>> {
    let locks = weir_txn::locks::list(worker).await?;
    let catalog = &worker.stream().head().state.catalog;
    let mut rows = Vec::from_iter(locks.into_iter().map(|it| row_of_lock(it, catalog)));
    // An advisory lock may be held both for the session and for its transaction.
    rows.dedup();
    for RelationLock { pid, relation, mode, is_granted } in relation_locks::list(worker).await {
        let target = (Target::Relation(catalog.oid_of(relation)), database_of(relation, catalog));
        rows.push(row(target, pid, &format!("{mode:?}Lock"), is_granted));
    }
    Ok(rows)
}

fn database_of(relation: ObjectId, catalog: &Catalog) -> Option<NamespaceId> {
    catalog.namespaces().get(catalog.belonging(catalog.object(relation)?).schema)?.database
}

fn row_of_lock(
    LockStatus { owner, lock, is_on_keys, is_granted }: LockStatus,
    catalog: &Catalog,
) -> Row {
    let Lock { resource, strength, purpose } = lock;
    let oid = |table| catalog.oid_of(ObjectId::Table(table));
    let target = match resource {
        Resource::Rows(table, _) if is_on_keys => Target::Tuple(oid(table)),
        Resource::Rows(table, _) => Target::Relation(oid(table)),
        Resource::Advisory(_, key) => Target::Advisory(key),
        Resource::Catalog => Target::Catalog,
    };
    let database = match resource {
        Resource::Rows(table, _) => database_of(ObjectId::Table(table), catalog),
        Resource::Advisory(database, _) => Some(database),
        Resource::Catalog => None,
    };
    // These are the modes in which PostgreSQL locks a tuple for each strength.
    let mode = match (strength, &target) {
        _ if purpose == Purpose::Read => "SIReadLock",
        (LockStrength::Share, Target::Advisory(..)) => "ShareLock",
        (_, Target::Advisory(..)) | (LockStrength::NoKeyUpdate, _) => "ExclusiveLock",
        (LockStrength::KeyShare, _) => "AccessShareLock",
        (LockStrength::Share, _) => "RowShareLock",
        (LockStrength::Update, _) => "AccessExclusiveLock",
    };
    row((target, database), owner.pid, mode, is_granted)
}

fn row(
    (target, database): (Target, Option<NamespaceId>),
    pid: i32,
    mode: &str,
    is_granted: bool,
) -> Row {
    let (kind, relation, key) = match target {
        Target::Tuple(oid) => ("tuple", Some(oid), None),
        Target::Relation(oid) => ("relation", Some(oid), None),
        Target::Catalog => ("object", None, None),
        Target::Advisory(AdvisoryKey::Single(key)) => {
            ("advisory", None, Some([(key >> 32) as u32, key as u32, 1]))
        }
        Target::Advisory(AdvisoryKey::Pair(a, b)) => {
            ("advisory", None, Some([a as u32, b as u32, 2]))
        }
    };
    let number = |number: Option<u32>| number.map_or(Value::Null, |it| Value::Int(it.into()));
    let [class, object, part] = [0, 1, 2].map(|at| number(key.map(|key| key[at])));
    let (database, pid) = (number(database.map(|it| it.0)), Value::Int(pid.into()));
    let (kind, mode) = (Value::text(kind), Value::text(mode));
    let null = || Value::Null;
    #[rustfmt::skip]
    let values = [
        kind, database, number(relation), null(), null(), null(), null(), class, object, part,
        null(), pid, mode, is_granted.into(), false.into(), null(),
    ];
    values.into()
}
