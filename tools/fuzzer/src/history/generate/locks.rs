//! Statements that ask for locks, and those that may run beside transactions at `READ COMMITTED`.
//!
//! PostgreSQL judges such a history with its transactions open side by side, so each statement must have one right reply there.

use super::Generator;
use super::statement::Statements;
use crate::history::Level;
use crate::history::script::{SET_READ_COMMITTED, STRENGTHS};

/// All but `ACCESS EXCLUSIVE`, which in PostgreSQL keeps autocommit reads waiting too.
const MODES: [&str; 7] = [
    "ACCESS SHARE",
    "ROW SHARE",
    "ROW EXCLUSIVE",
    "SHARE UPDATE EXCLUSIVE",
    "SHARE",
    "SHARE ROW EXCLUSIVE",
    "EXCLUSIVE",
];

impl Generator<'_> {
    /// Now and then, a locking query or a `LOCK` for the open transaction of `session`.
    pub(super) fn lock(&self, session: usize, statements: &Statements) -> Option<String> {
        let dice = self.dice;
        if !dice.one_in(if self.profile.level == Level::ReadCommitted { 3 } else { 12 }) {
            return None;
        }
        let (table, may_probe) = (statements.table()?, self.are_locks_known(session));
        let name = &table.name;
        if dice.one_in(6) {
            // Weir locks all that a foreign key could reach, and PostgreSQL only what it does reach.
            let is_linked =
                self.catalog.parts.iter().any(|it| it.definition.contains("REFERENCES"));
            let nowait = statements.maybe(2, if may_probe && !is_linked { " NOWAIT" } else { "" });
            return Some(format!("LOCK {name} IN {} MODE{nowait}", dice.pick(&MODES)));
        }
        let rows = match dice.below(3) {
            0 => format!(" WHERE id = {}", statements.id()),
            1 => statements.filter(table, ""),
            _ => {
                let order = dice.order(self.catalog.primary_key(table));
                format!(
                    "{} ORDER BY {order} LIMIT {}",
                    statements.filter(table, ""),
                    dice.within(1..=3)
                )
            }
        };
        let policy = if may_probe { dice.pick(&["", " NOWAIT", " SKIP LOCKED"]) } else { "" };
        Some(format!("SELECT * FROM {name}{rows} {}{policy}", dice.pick(&STRENGTHS)))
    }

    /// Whether the replies so far determine the locks of all but `session`. A statement that waits holds some of
    /// its rows, and one that has waited may hold rows that no longer match, in either database.
    fn are_locks_known(&self, session: usize) -> bool {
        let has_waited = |&other: &usize| {
            other != session && self.is_in_block(other) && self.blocks[other].has_waited
        };
        self.profile.level == Level::ReadCommitted
            && !self.player.is_anything_running()
            && !self.profile.sessions.iter().any(has_waited)
    }

    /// Whether `session` has made `READ COMMITTED` its default.
    pub(super) fn has_set_level(&self, session: usize) -> bool {
        let mut exchanges = self.player.exchanges(session).iter();
        exchanges.any(|it| it.sql == SET_READ_COMMITTED && it.reply.code().is_none())
    }

    /// An autocommit statement. A batch has one reply, so it is sent only if it is serializable.
    pub(super) fn beside_read_committed(&self, session: usize) -> String {
        let (statements, mix) = (self.statements(&self.catalog), [1, 4, 0]);
        let sql = match self.dice.below(6) {
            0 => statements.reshape(),
            1 | 2 if !self.has_set_level(session) => statements.batch(mix, false),
            _ => None,
        };
        sql.unwrap_or_else(|| statements.any(mix, false))
    }
}
