//! Plays steps on a cluster, and records every reply. It judges nothing.
//!
//! Whether a statement is held up is told by `pg_stat_activity`, or guessed by the time that it takes. A wrong
//! guess makes another history, with more statements running at once, and never a wrong verdict.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use itertools::Itertools;
use weir_harness::{Cluster, PATIENCE};

use super::audit::Auditor;
use super::catalog::Catalog;
use super::record::Record;
use super::script::{GUEST, Manner, SESSIONS, Script, Step};
use super::session::{Exchange, Session, Status};
use super::tally::Tally;

/// How long a statement may take before the next step is taken, while migrations are held.
const WAIT_WHILE_HELD: Duration = Duration::from_millis(60);
/// The same at other times, unless it is seen to wait for a lock.
const WAIT: Duration = Duration::from_secs(3);

pub struct Player {
    pub sessions: Vec<Session>,
    /// One for each worker, for audits and for all else that is not a statement of the script.
    admins: Vec<Session>,
    auditor: Auditor,
    pub is_held: bool,
    script: Script,
    record: Record,
    tally: Tally,
}

impl Player {
    /// The cluster must have no tables or views, as [`Player::finish`] leaves it.
    pub fn connect(cluster: &Cluster) -> Result<Player> {
        let workers = cluster.workers.iter().map(|node| node.sql()).collect_vec();
        let mut admins: Vec<_> =
            workers.iter().map(|&at| Session::connect(at, "weir")).try_collect()?;
        admins[0].must("DROP ROLE IF EXISTS guest, other")?;
        admins[0].must("CREATE ROLE guest LOGIN")?;
        let session = |index: usize| {
            let role = if index == GUEST { "guest" } else { "weir" };
            Session::connect(workers[index % workers.len()], role)
        };
        Ok(Player {
            sessions: (0..SESSIONS.len()).map(session).try_collect()?,
            admins,
            auditor: Auditor::default(),
            is_held: false,
            script: Script::default(),
            record: Record { sessions: vec![Vec::new(); SESSIONS.len()], ..Record::default() },
            tally: Tally { histories: 1, ..Tally::default() },
        })
    }

    /// An error means that a connection was lost, or that a statement never ended.
    pub fn play(&mut self, step: Step) -> Result<()> {
        self.script.steps.push(step.clone());
        match step {
            Step::Send { session, sql, manner, races } => {
                self.send(session, &sql, manner, races)?
            }
            Step::Hold => self.hold(true)?,
            Step::Release => self.release()?,
            Step::Cancel => {
                let pending = self.admins[0].must("SELECT min(id) FROM weir_migrations")?;
                if let Some(id) = &pending[0][0] {
                    // It may have ended since, and then this fails.
                    let call = self.admins[0].ask(&format!("CALL weir_cancel_migration({id})"))?;
                    self.record.cancels.push(call.sent..call.answered);
                    self.receive_all(WAIT_WHILE_HELD / 4)?;
                }
            }
            Step::Interrupt { session } => {
                let sent = Instant::now();
                self.sessions[session].interrupt()?;
                // Nothing says when a cancel request has arrived.
                self.record.cancels.push(sent..sent + WAIT);
                self.receive(session, WAIT_WHILE_HELD)?;
            }
            Step::Audit { worker } => {
                self.tally.audits += 1;
                self.auditor.audit(&mut self.admins[worker])?;
            }
        }
        self.receive_all(Duration::ZERO)
    }

    fn send(&mut self, session: usize, sql: &str, manner: Manner, races: bool) -> Result<()> {
        // A script that is played again may find a session busy which was free the first time.
        self.receive(session, WAIT_WHILE_HELD)?;
        if self.sessions[session].running.is_some() {
            self.hold(false)?;
            self.receive(session, WAIT)?;
            if !self.settle(session, PATIENCE / 2)? {
                // The holder of its lock goes on only at a later step, so this one is left out.
                return Ok(());
            }
        }
        self.tally.statements += 1;
        self.tally.extended += usize::from(manner != Manner::Simple);
        self.tally.while_pending += usize::from(self.is_held && self.is_anything_running());
        self.sessions[session].send(sql, manner)?;
        if !races {
            let has_ended =
                self.settle(session, if self.is_held { WAIT_WHILE_HELD } else { WAIT })?;
            self.tally.waits += usize::from(!has_ended && !self.is_held);
        }
        Ok(())
    }

    fn hold(&mut self, is_held: bool) -> Result<()> {
        if self.is_held != is_held {
            let rate = u8::from(is_held);
            self.admins[0].must(&format!("ALTER SYSTEM SET weir.max_backfill_rate = {rate}"))?;
            self.is_held = is_held;
        }
        Ok(())
    }

    fn release(&mut self) -> Result<()> {
        self.hold(false)?;
        (0..SESSIONS.len()).try_for_each(|session| self.settle(session, WAIT).map(drop))
    }

    fn receive(&mut self, session: usize, wait: Duration) -> Result<()> {
        self.record.sessions[session].extend(self.sessions[session].receive(wait)?);
        Ok(())
    }

    fn receive_all(&mut self, wait: Duration) -> Result<()> {
        (0..SESSIONS.len()).try_for_each(|session| self.receive(session, wait))
    }

    /// Waits until the statement of `session` has ended, waits for a lock, or has had its `time`. Says whether it has ended.
    fn settle(&mut self, session: usize, time: Duration) -> Result<bool> {
        let (began, pid) = (Instant::now(), &self.sessions[session].pid);
        let waits = format!(
            "SELECT 1 FROM pg_stat_activity WHERE pid = {pid} AND wait_event_type = 'Lock'"
        );
        loop {
            self.receive(session, WAIT_WHILE_HELD)?;
            if self.sessions[session].running.is_none() {
                return Ok(true);
            } else if began.elapsed() >= time
                || (self.has_rival(session) && !self.admins[0].must(&waits)?.is_empty())
            {
                return Ok(false);
            }
        }
    }

    /// Whether any session but this one has a transaction open.
    pub fn has_rival(&self, session: usize) -> bool {
        let mut open =
            self.sessions.iter().positions(|it| it.running.is_some() || it.status != Status::Idle);
        open.any(|other| other != session)
    }

    /// Waits until one of `sessions` is free, and gives its index there. If they have deadlocked, Weir must notice.
    pub fn wait_for_any(&mut self, sessions: &[usize]) -> Result<usize> {
        let began = Instant::now();
        loop {
            if let Some(at) = sessions.iter().position(|&at| self.sessions[at].running.is_none()) {
                return Ok(at);
            }
            let running = |&at: &usize| {
                format!("{}: {}", SESSIONS[at], self.sessions[at].running.iter().format(""))
            };
            ensure!(
                began.elapsed() < PATIENCE / 2,
                "stuck in\n{}",
                sessions.iter().map(running).join("\n")
            );
            self.receive_all(WAIT_WHILE_HELD)?;
        }
    }

    pub fn is_anything_running(&self) -> bool {
        self.sessions.iter().any(|session| session.running.is_some())
    }

    /// Every statement of `session` that has been answered.
    pub fn exchanges(&self, session: usize) -> &[Exchange] {
        &self.record.sessions[session]
    }

    /// The schema as the open block of `session` has changed it, or else as it is published.
    pub fn catalog(&mut self, session: Option<usize>) -> Result<Catalog> {
        let session = session.map_or(&mut self.admins[0], |index| &mut self.sessions[index]);
        Catalog::read(|sql| session.must(sql))
    }

    /// Lets every statement end, rolls back what is open, audits once more, and empties the database.
    pub fn finish(&mut self) -> Result<()> {
        self.hold(false)?;
        // A block is rolled back as soon as its statement has ended, since the others may be waiting for it.
        let mut left = Vec::from_iter(0..SESSIONS.len());
        while !left.is_empty() {
            let session = left.remove(self.wait_for_any(&left)?);
            if self.sessions[session].status != Status::Idle {
                self.record.sessions[session].push(self.sessions[session].ask("ROLLBACK")?);
            }
        }
        self.admins.iter_mut().try_for_each(|admin| self.auditor.audit(admin))?;
        let catalog = self.catalog(None)?;
        let relations = catalog.relations.iter().map(|relation| &relation.name);
        for name in relations.chain(catalog.parts("z").iter().map(|part| &part.name)) {
            let kind = super::catalog::kind_of(name);
            self.admins[0].must(&format!("DROP {kind} IF EXISTS {name} CASCADE"))?;
        }
        self.admins[0].must("DROP DOMAIN IF EXISTS d0")?;
        self.admins[0].must("DROP EXTENSION IF EXISTS btree_gin").map(drop)
    }

    pub fn into_results(mut self) -> (Script, Record, Tally) {
        self.tally.audit_reads = self.auditor.exchanges.len();
        self.record.sessions.push(self.auditor.exchanges);
        (self.script, self.record, self.tally)
    }
}
