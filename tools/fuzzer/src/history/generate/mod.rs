//! Draws a history step by step, from a seed and from the replies so far.
//!
//! Bugs of this kind need several features to meet on the same rows, so three things make them meet.
//! There are few tables and few values. Each statement prefers the table, the columns and the values
//! that were used last. And each seed leaves out some features and stresses others, as in Groce and
//! others' "Swarm Testing".

mod ddl;
mod locks;
mod rows;
mod statement;
mod views;

use std::cell::RefCell;

use anyhow::Result;
use itertools::Itertools;

use self::statement::{Focus, Habits, Statements};
use super::Level;
use super::catalog::Catalog;
use super::player::Player;
use super::script::{
    BATCH, BEGIN_READ_COMMITTED, GUEST, Kind, Manner, SESSIONS, SET_READ_COMMITTED, Step, is_load,
    locks_rows,
};
use super::session::Status;
use crate::dice::Dice;

/// How many times a session is given a turn.
const TURNS: usize = 70;
/// The rows of a table whose keys are too large for the cache of rows.
const LARGE_ROWS: usize = 200;
/// The rows of a table that the executor cannot take in one batch.
const HUGE_ROWS: usize = 2500;

/// The ways of several kinds of client.
const DRIVERS: [&[Manner]; 5] = {
    use Manner::*;
    [
        &[Simple],
        &[Simple],
        &[Prepared],
        &[Extended, Prepared],
        &[Simple, Extended, Prepared, Portal],
    ]
};

/// What a seed chooses for its whole history.
struct Profile {
    level: Level,
    /// The sessions that take part.
    sessions: Vec<usize>,
    /// The rows that each table starts with, unless they are small.
    large_rows: Option<usize>,
    holds: bool,
    races: bool,
    audit_odds: usize,
    /// After how many of four reads in a block another session changes what it saw.
    contention: usize,
    /// The odds of a read, a write and a change of the schema.
    mix: [usize; 3],
    /// How each session sends its statements, by turns.
    manners: Vec<&'static [Manner]>,
}

/// The plan for an open block.
#[derive(Clone, Default)]
struct Block {
    catalog: Catalog,
    /// The catalog at its savepoint.
    saved_catalog: Catalog,
    mix: [usize; 3],
    statements_left: usize,
    /// The statement that is to come next.
    next: Option<String>,
    /// Those that are to come before the end, the last one first.
    planned: Vec<String>,
    /// The fetches that are to come from its cursor, the last one first.
    fetches: Vec<String>,
    has_cursor: bool,
    has_savepoint: bool,
    has_ddl: bool,
    has_written: bool,
    has_unchecked_rows: bool,
    /// Whether one of its statements has run beside another.
    has_waited: bool,
}

struct Generator<'a> {
    player: &'a mut Player,
    dice: &'a Dice,
    profile: Profile,
    habits: Habits,
    focus: RefCell<Focus>,
    /// The published schema.
    catalog: Catalog,
    blocks: Vec<Block>,
    /// How many replies of each session have been looked at.
    seen: Vec<usize>,
    last: usize,
}

/// One in `audit_odds` of the steps that could change something is followed by an audit.
pub fn history(
    player: &mut Player,
    seed: u64,
    level: Level,
    audit_odds: usize,
    without: &[String],
) -> Result<()> {
    let dice = &Dice::new(seed);
    let mut sessions = (0..dice.within(2..=GUEST)).collect_vec();
    let is_serializable = level == Level::Serializable;
    sessions.extend((is_serializable && dice.one_in(4)).then_some(GUEST));
    let large_rows = dice.one_in(3).then(|| dice.pick(&[LARGE_ROWS, LARGE_ROWS, HUGE_ROWS]));
    let is_about_reads = dice.one_in(if large_rows.is_some() { 3 } else { 8 });
    let profile = Profile {
        level,
        sessions,
        large_rows,
        holds: is_serializable && !is_about_reads && !dice.one_in(6),
        races: dice.one_in(4),
        // Reading all of a huge table takes long.
        audit_odds: if large_rows == Some(HUGE_ROWS) { audit_odds.max(8) } else { audit_odds },
        contention: if is_about_reads { 3 } else { dice.below(2) },
        mix: if is_about_reads {
            [12, 2, 1]
        } else {
            dice.pick(&[[1, 3, 3], [1, 3, 3], [1, 2, 4], [2, 4, 1]])
        },
        manners: SESSIONS.iter().map(|_| dice.pick(&DRIVERS)).collect(),
    };
    let mut generator = Generator {
        player,
        dice,
        profile,
        habits: Habits::without(without),
        focus: RefCell::default(),
        catalog: Catalog::default(),
        blocks: vec![Block::default(); SESSIONS.len()],
        seen: vec![0; SESSIONS.len()],
        last: 0,
    };
    generator.set_up()?;
    (0..TURNS).try_for_each(|_| generator.turn())
}

impl Generator<'_> {
    fn statements<'a>(&'a self, catalog: &'a Catalog) -> Statements<'a> {
        let Generator { dice, habits, focus, .. } = self;
        Statements {
            dice,
            catalog,
            habits,
            focus,
            is_large: self.profile.large_rows.is_some(),
            is_pending: self.player.is_held && self.player.is_anything_running(),
        }
    }

    fn set_up(&mut self) -> Result<()> {
        let dice = self.dice;
        self.prepare(|statements| statements.create_domain())?;
        self.prepare(|statements| statements.create_extension())?;
        for _ in 0..dice.pick(&[1, 2, 2, 2, 3]) {
            self.prepare(|statements| statements.create_table())?;
            let rows = self.profile.large_rows.unwrap_or_else(|| dice.pick(&[0, 4, 6, 8, 8]));
            self.prepare(|statements| statements.fill(rows))?;
        }
        for _ in 0..dice.within(0..=4) {
            self.prepare(|statements| statements.add_constraint())?;
        }
        // Large tables are there for what only a large key of an index or a view can show.
        let extra = 2 * usize::from(self.profile.large_rows.is_some());
        for _ in 0..dice.within(0..=2) + extra {
            self.prepare(|statements| statements.create_index())?;
        }
        for _ in 0..dice.within(0..=4) + extra {
            self.prepare(|statements| statements.create_view())?;
        }
        if self.profile.sessions.contains(&GUEST) {
            self.prepare(|_| Some("GRANT ALL ON ALL TABLES IN SCHEMA public TO guest".into()))?;
        }
        for session in self.profile.sessions.clone().into_iter().filter(|_| !dice.one_in(3)) {
            match self.profile.level {
                Level::Serializable => self.send(session, "SET weir.copy = 'staged'".into())?,
                Level::ReadCommitted => self.send(session, SET_READ_COMMITTED.into())?,
            }
        }
        // An application prepares its statements when it starts, and migrations come later.
        for session in self.profile.sessions.clone() {
            let prepares = self.profile.manners[session].contains(&Manner::Prepared);
            for _ in (0..3).filter(|_| prepares) {
                if let Some(sql) = self.statements(&self.catalog).read_whole() {
                    self.player.play(Step::Send {
                        session,
                        sql,
                        manner: Manner::Prepared,
                        races: false,
                    })?;
                }
            }
        }
        self.player.play(Step::Audit { worker: 0 })
    }

    fn prepare(&mut self, draw: impl Fn(&Statements) -> Option<String>) -> Result<()> {
        if let Some(sql) = draw(&self.statements(&self.catalog)) {
            self.player.play(Step::Send {
                session: 0,
                sql,
                manner: Manner::Simple,
                races: false,
            })?;
            self.notice_replies()?;
        }
        Ok(())
    }

    fn turn(&mut self) -> Result<()> {
        let (dice, was_running) = (self.dice, self.player.is_anything_running());
        let (running, free): (Vec<usize>, Vec<usize>) = (self.profile.sessions.iter())
            .partition(|&&session| self.player.sessions[session].running.is_some());
        running.iter().for_each(|&session| self.blocks[session].has_waited = true);
        if free.is_empty() || (was_running && dice.one_in(16)) {
            self.player.play(Step::Release)?;
            self.player.wait_for_any(&self.profile.sessions)?;
        } else if was_running && dice.one_in(20) {
            let interrupt = Step::Interrupt { session: dice.pick(&running) };
            self.player.play(dice.pick(&[Step::Cancel, interrupt]))?;
        } else if self.profile.holds && !self.player.is_held && dice.one_in(4) {
            self.player.play(Step::Hold)?;
        } else {
            // A block mostly runs for a few statements before another session cuts in.
            let stays = free.contains(&self.last) && self.is_in_block(self.last) && !dice.one_in(3);
            self.last = if stays { self.last } else { dice.pick(&free) };
            self.act(self.last)?;
        }
        let is_running = self.player.is_anything_running();
        let has_changed = self.notice_replies()? || was_running != is_running;
        let has_begun_to_wait = self.player.is_held && is_running && !was_running;
        // The die is thrown whatever the odds, so that they change nothing else in a seed's history.
        let is_chosen = dice.below(1 << 16) % self.profile.audit_odds == 0;
        let worker = dice.below(3);
        if has_begun_to_wait || (has_changed && is_chosen) {
            self.player.play(Step::Audit { worker })?;
            self.notice_replies()?;
        }
        Ok(())
    }

    fn is_in_block(&self, session: usize) -> bool {
        self.player.sessions[session].status != Status::Idle
    }

    /// Learns from the new replies. Says whether a transaction that tried to change something has ended.
    fn notice_replies(&mut self) -> Result<bool> {
        let (mut has_ended, mut has_migrated) = (false, false);
        for session in 0..SESSIONS.len() {
            let Some(last) = self.player.exchanges(session)[self.seen[session]..].last() else {
                continue;
            };
            self.focus.borrow_mut().notice(self.dice, &last.reply);
            let (kind, succeeded) = (last.kind(), last.reply.code().is_none());
            self.seen[session] = self.player.exchanges(session).len();
            let (state, block) = (&self.player.sessions[session], &mut self.blocks[session]);
            if state.status == Status::Idle {
                has_ended |= !matches!(kind, Kind::Read | Kind::Other);
                has_migrated |=
                    succeeded && (kind == Kind::Ddl || (kind == Kind::Commit && block.has_ddl));
            } else if succeeded {
                match kind {
                    Kind::Ddl if state.running.is_none() => {
                        block.catalog = self.player.catalog(Some(session))?
                    }
                    Kind::Savepoint => block.saved_catalog = block.catalog.clone(),
                    Kind::RollbackTo => block.catalog = block.saved_catalog.clone(),
                    _ => {}
                }
            }
        }
        if has_migrated {
            self.catalog = self.player.catalog(None)?;
            // A block follows the schema, but its client may know the old one or the new.
            for block in self.blocks.iter_mut().filter(|it| !it.has_ddl && self.dice.one_in(2)) {
                block.catalog = self.catalog.clone();
            }
        }
        Ok(has_ended)
    }

    fn send(&mut self, session: usize, sql: String) -> Result<()> {
        let (kind, block) = (Kind::of(&sql), &mut self.blocks[session]);
        block.has_waited |= self.player.is_anything_running();
        block.has_ddl |= kind == Kind::Ddl;
        block.has_written |= kind == Kind::Write;
        block.has_unchecked_rows |= kind == Kind::Write;
        let commits = kind == Kind::Commit || (kind != Kind::Begin && !self.is_in_block(session));
        let races = self.profile.races && commits && self.dice.one_in(2);
        let manner = self.manner(session, &sql);
        self.player.play(Step::Send { session, sql, manner, races })
    }

    fn manner(&self, session: usize, sql: &str) -> Manner {
        if sql.starts_with("DECLARE") || sql.starts_with("FETCH") {
            // As in PostgreSQL, a prepared `FETCH` would not notice that its cursor is another.
            return self.dice.pick(&[
                Manner::Simple,
                Manner::Extended,
                Manner::Portal,
                Manner::Portal,
            ]);
        }
        // An implicit transaction that writes cannot be run again once its client has seen a reply.
        let may_be_paged = !sql.contains(BATCH)
            && !sql.starts_with("COPY")
            && (Kind::of(sql) == Kind::Read || self.is_in_block(session));
        match self.dice.pick(self.profile.manners[session]) {
            Manner::Portal if !may_be_paged => Manner::Extended,
            manner => manner,
        }
    }

    /// Now and then, a statement with rows that `session` has prepared. Its schema may have changed since.
    fn again(&self, session: usize) -> Option<String> {
        let has_rows = |sql: &str| match Kind::of(sql) {
            Kind::Read => !locks_rows(sql),
            Kind::Write => sql.starts_with("INSERT") && sql.ends_with(" RETURNING *"),
            _ => false,
        };
        let prepared = self.player.exchanges(session).iter().filter(|it| {
            it.manner == Manner::Prepared
                && it.reply.code().is_none()
                && has_rows(&it.sql)
                && !it.sql.contains(BATCH)
        });
        Some(self.dice.any(prepared).filter(|_| self.dice.one_in(4))?.sql.clone())
    }

    fn act(&mut self, session: usize) -> Result<()> {
        let dice = self.dice;
        if !self.is_in_block(session) && self.profile.level == Level::ReadCommitted {
            if dice.one_in(3) {
                return self.send(session, self.beside_read_committed(session));
            }
            self.begin(session, [1, 3, 0], dice.within(2..=6))?;
        } else if !self.is_in_block(session) {
            let mut mix = self.profile.mix;
            if self.look_at_pending() {
                mix = [2, 8, 1];
            } else if self.player.is_held && session != GUEST && dice.one_in(3) {
                return self.migrate(session);
            }
            if dice.one_in(2) {
                let statements = self.statements(&self.catalog);
                let batch = dice.one_in(4).then(|| statements.batch(mix, session == GUEST));
                let sql = batch.flatten().or_else(|| self.again(session));
                let sql = sql.unwrap_or_else(|| statements.any(mix, session == GUEST));
                return self.send(session, sql);
            }
            let without =
                [[mix[0], mix[1], 0], [mix[0], mix[1], 0], [1, 1, 1], [mix[0], 0, mix[2]]];
            let mix = if dice.one_in(3) { mix } else { dice.pick(&without) };
            self.begin(session, mix, dice.within(1..=5))?;
        }
        self.go_on(session)
    }

    /// Sends the next statement of a block.
    fn go_on(&mut self, session: usize) -> Result<()> {
        if self.player.sessions[session].running.is_some() {
            return Ok(());
        }
        self.look_at_pending();
        let mut block = std::mem::take(&mut self.blocks[session]);
        let mut sql = block.next.take().unwrap_or_else(|| self.next_in_block(session, &mut block));
        let defers = block.catalog.parts.iter().any(|part| part.definition.contains("DEFERRED"));
        let alters = Kind::of(&sql) == Kind::Ddl || sql.starts_with("TRUNCATE");
        if defers && alters && std::mem::take(&mut block.has_unchecked_rows) {
            // PostgreSQL alters no table whose rows await a deferred check.
            block.next = Some(std::mem::replace(&mut sql, "SET CONSTRAINTS ALL IMMEDIATE".into()));
        }
        self.blocks[session] = block;
        let is_read = Kind::of(&sql) == Kind::Read;
        self.send(session, sql)?;
        if is_read && self.dice.below(4) < self.profile.contention {
            self.contend_with(session)?;
        }
        Ok(())
    }

    /// Starts a change of the schema that is likely to stay pending.
    fn migrate(&mut self, session: usize) -> Result<()> {
        let (dice, statements) = (self.dice, self.statements(&self.catalog));
        let (constraint, key) = (statements.add_constraint(), statements.new_name('c', 10));
        match (constraint.zip(key).filter(|(sql, key)| !sql.contains(key)), dice.below(3)) {
            // Alone, a constraint is not checked against the old rows until its new index is filled.
            (Some((sql, key)), 0) => {
                self.send(session, format!("{sql}, ADD CONSTRAINT {key} UNIQUE (id)"))
            }
            (Some((sql, _)), 1) => {
                self.begin(session, [0, 0, 1], 0)?;
                self.blocks[session].next = Some(sql);
                self.go_on(session)
            }
            _ => {
                self.begin(session, dice.pick(&[[0, 0, 1], [1, 0, 2]]), dice.within(1..=3))?;
                self.go_on(session)
            }
        }
    }

    fn begin(&mut self, session: usize, mix: [usize; 3], statements_left: usize) -> Result<()> {
        let asks = self.profile.level == Level::ReadCommitted && !self.has_set_level(session);
        self.send(session, if asks { BEGIN_READ_COMMITTED } else { "BEGIN" }.into())?;
        let catalog = self.catalog.clone();
        self.blocks[session] = Block { catalog, mix, statements_left, ..Block::default() };
        Ok(())
    }

    /// If a migration is held pending, says so, and brings what one of its statements names into focus.
    fn look_at_pending(&self) -> bool {
        let statements = self.profile.sessions.iter().flat_map(|&session| {
            let running = self.player.sessions[session].running.as_deref();
            let block = self.player.exchanges(session).iter().rev().map(|it| it.sql.as_str());
            let block = block.take_while(move |&sql| running == Some("COMMIT") && sql != "BEGIN");
            running.into_iter().chain(block)
        });
        let changes = statements.filter(|sql| self.player.is_held && Kind::of(sql) == Kind::Ddl);
        let Some(sql) = self.dice.any(changes) else { return false };
        self.focus.borrow_mut().look_into(self.dice, sql);
        true
    }

    /// Has another session change a row that the block of `reader` may just have seen.
    fn contend_with(&mut self, reader: usize) -> Result<()> {
        self.notice_replies()?;
        let is_free = |&&other: &&usize| {
            other != reader
                && !self.is_in_block(other)
                && self.player.sessions[other].running.is_none()
        };
        let rival = self.dice.any(self.profile.sessions.iter().filter(is_free)).copied();
        match rival.zip(self.statements(&self.catalog).change_recent_row()) {
            Some((rival, sql)) => {
                // What the block has seen matters only if it goes on to write.
                let block = &self.blocks[reader];
                let write = self
                    .statements(&block.catalog)
                    .insert_anywhere()
                    .filter(|_| !block.has_written);
                self.blocks[reader].next = write.filter(|_| self.dice.one_in(2));
                self.send(rival, sql)
            }
            None => Ok(()),
        }
    }

    fn next_in_block(&self, session: usize, block: &mut Block) -> String {
        let dice = self.dice;
        let catalog = block.catalog.clone();
        let statements = self.statements(&catalog);
        if self.player.sessions[session].status == Status::Failed {
            let recovers = std::mem::take(&mut block.has_savepoint);
            return if recovers { "ROLLBACK TO s" } else { dice.pick(&["ROLLBACK", "COMMIT"]) }
                .into();
        }
        if block.statements_left == 0 {
            if let Some(sql) = block.planned.pop().or_else(|| block.fetches.pop()) {
                return sql;
            }
            // Any change can be kept pending, by a new index in the same transaction.
            if self.player.is_held && block.has_ddl && session != GUEST && !dice.one_in(3) {
                block.planned.push("COMMIT".into());
                return statements.create_index().unwrap_or_else(|| "SELECT 1".into());
            }
            return if dice.one_in(10) { "ROLLBACK" } else { "COMMIT" }.into();
        }
        match dice.below(16) {
            0 | 1 if !block.has_savepoint => {
                block.has_savepoint = true;
                return "SAVEPOINT s".into();
            }
            2 | 3 if std::mem::take(&mut block.has_savepoint) => {
                return dice.pick(&["ROLLBACK TO s", "ROLLBACK TO s", "RELEASE s"]).into();
            }
            4 | 5 if let Some(fetch) = block.fetches.pop() => return fetch,
            4..8 if !block.has_cursor
                && block.mix[2] == 0
                && statements.habit("cursors", 2)
                && let Some((declare, fetches)) = statements.cursor() =>
            {
                (block.has_cursor, block.fetches) = (true, fetches);
                return declare;
            }
            _ => block.statements_left -= 1,
        }
        let sql = self.lock(session, &statements).or_else(|| self.again(session));
        let sql = sql.unwrap_or_else(|| statements.any(block.mix, session == GUEST));
        if self.profile.level == Level::ReadCommitted && sql.starts_with("TRUNCATE") {
            // In PostgreSQL it would keep the audits waiting.
            return sql.replace("TRUNCATE", "DELETE FROM").replace(" CASCADE", "");
        }
        let is_barred = Kind::of(&sql) == Kind::Ddl || sql.starts_with("TRUNCATE") || is_load(&sql);
        if block.has_cursor && is_barred {
            // PostgreSQL alters no table that a cursor is reading, and a staged `COPY` ends its block.
            return "FETCH ALL FROM p".into();
        }
        if let Some(undo) = statements.undo(&sql).filter(|_| dice.one_in(2)) {
            // Taking something away and putting it back must not hide what was written in between.
            block.planned.push(undo);
            block.planned.extend(statements.write_one_row());
            block.statements_left = block.statements_left.min(1);
        }
        if is_load(&sql) && !block.has_written && !block.has_ddl {
            // It may be staged, and then the block can only end.
            block.statements_left = 0;
        }
        sql
    }
}
