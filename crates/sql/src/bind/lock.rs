//! `LOCK`.

use pg_query::protobuf::LockStmt;
use weir_plan::{LockMode, Object};
use weir_types::Result;

use super::Binder;
use crate::Statement;
use crate::ast::{self, bail, cast};

impl Binder<'_> {
    pub(super) fn lock_relations(&self, lock: &LockStmt) -> Result<Statement> {
        // PostgreSQL numbers the modes from one, in the same order.
        let mode = usize::try_from(lock.mode - 1).ok().and_then(|nth| LockMode::ALL.get(nth));
        let mut relations = Vec::new();
        for relation in &lock.relations {
            match self.object(cast!(relation, RangeVar))? {
                object @ (Object::Table(_) | Object::View(_)) => relations.push(object.id()),
                other => bail!(WRONG_OBJECT_TYPE, "cannot lock relation \"{}\"", other.name()),
            }
        }
        Ok(Statement::Lock {
            relations,
            mode: *mode.ok_or_else(ast::malformed)?,
            nowait: lock.nowait,
        })
    }
}
