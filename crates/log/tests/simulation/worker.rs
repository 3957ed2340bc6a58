//! A stand-in for a worker: it follows the stream, increments counters, and checks its proofs.

use std::{cell::RefCell, rc::Rc, time::Duration};

use tokio::time::sleep;
use weir_cluster::{Command, CommitRequest, Progress, Setting};
use weir_log::{FolderMark, MarkFiles, Refusal, Step, Stream, StreamConfig};
use weir_net::{Address, Endpoint, Host};
use weir_plan::{Column, Edit, Index, Read, Table};
use weir_types::{Change, IndexId, Key, PackedRow, TableId, Type, Value};

use crate::cluster::name;
use crate::record::{Record, now};

const TABLE: TableId = TableId(20_000);
const PRIMARY: IndexId = IndexId(20_001);
const COUNTERS: u64 = 8;
pub const BULK_COUNTER: i64 = COUNTERS as i64;

struct Worker {
    name: String,
    host: Host,
    address: Address,
    stream: Stream,
    record: Rc<RefCell<Record>>,
}

pub fn column(row: &PackedRow, column: usize) -> i64 {
    match row.get(column) {
        Some(Value::Int(number)) => number,
        other => panic!("{other:?} is not a number"),
    }
}

pub async fn run(
    host: Host,
    endpoint: Endpoint,
    voters: Vec<Address>,
    record: Rc<RefCell<Record>>,
) {
    let address = endpoint.address().clone();
    let from = record.borrow().saved.get(&name(&address)).cloned();
    let config = StreamConfig {
        voters,
        zone: String::new(),
        window_bytes: 64 << 10,
        memory_bytes: 64 << 20,
        log_copy: None,
    };
    let files = record.borrow().marks.get(&name(&address)).cloned();
    let files = files.unwrap_or_else(MarkFiles::simulated);
    let mark = FolderMark::open_in(files.clone(), from.is_some()).unwrap();
    mark.serve(&endpoint);
    let stream = Stream::start(host.clone(), endpoint, config, from);
    tokio::spawn(mark.clone().follow(host.clone(), stream.clone()));
    let worker = Worker { name: name(&address), host, address, stream, record };
    tokio::join!(biased; worker.follow(), worker.stop_when_told(mark, files), worker.write(), worker.write(), worker.read(), worker.read_strictly(), worker.write_in_bulk());
}

impl Worker {
    async fn follow(&self) {
        let mut follower = self.stream.follower();
        self.save(&self.stream.head());
        loop {
            let last = match follower.next().await {
                Ok(mut steps) => {
                    steps.iter().for_each(|step| self.record.borrow_mut().receive(step));
                    steps.pop().unwrap()
                }
                Err(gap) => {
                    self.record.borrow_mut().restart_at(&gap.restart);
                    gap.restart
                }
            };
            self.save(&last);
        }
    }

    async fn stop_when_told(&self, mark: FolderMark, files: MarkFiles) {
        while self.record.borrow().stopping.as_ref() != Some(&self.name) {
            if self.record.borrow().are_halted {
                self.stream.halt();
            }
            sleep(Duration::from_millis(20)).await;
        }
        mark.stop(&self.host, &self.stream, async { self.save(&self.stream.head()) }).await;
        let record = &mut *self.record.borrow_mut();
        record.marks.insert(self.name.clone(), files);
        record.stopping = None;
    }

    fn save(&self, Step { position, entry, state }: &Step) {
        self.record
            .borrow_mut()
            .saved
            .insert(self.name.clone(), (*position, entry.time, (**state).clone()));
        let placement = &state.placement;
        let me = placement.worker_at(&self.address);
        let serving: Vec<_> = me.into_iter().flat_map(|me| placement.shards_of(me)).collect();
        let (applied, durable, saved) = (*position, *position, serving.clone());
        let record = self.record.borrow();
        let is_stuck = record.only_stuck.as_ref().is_none_or(|it| *it == self.name);
        self.stream.report_views(record.views_stuck_at.filter(|_| is_stuck).unwrap_or(applied));
        self.stream.report(Progress {
            applied,
            durable,
            placement: placement.version,
            serving,
            saved,
            ..Progress::default()
        });
    }

    async fn write(&self) {
        loop {
            sleep(Duration::from_millis(1 + self.host.random() % 100)).await;
            let head = self.stream.head();
            let mut commit_request = CommitRequest::new(self.stream.next_id(), head.position);
            if head.state.catalog.table(TABLE).is_none() {
                let patience = Command::Set(Setting::GiveUpAfter(Duration::from_secs(10)));
                commit_request.commands =
                    vec![Command::Declare { base: 0, edits: schema(), migration: None }, patience];
                if let Ok(position) = self.stream.submit(commit_request).await {
                    self.check_spread(position).await;
                }
            } else if head.state.has_outdated_plans {
                // Its table was made before the format was raised, and a real worker's job would end so.
                commit_request.commands = vec![Command::Rebound, Command::Verified(TABLE)];
                let _ = self.stream.submit(commit_request).await;
            } else if head.position <= self.record.borrow().received() {
                let counter = (self.host.random() % COUNTERS) as i64;
                let padding = self.record.borrow().padding.clone();
                self.increment(commit_request, counter, padding).await;
            }
        }
    }

    async fn write_in_bulk(&self) {
        loop {
            sleep(Duration::from_millis(100)).await;
            let head = self.stream.head().position;
            let is_chosen = self.record.borrow().bulk_writer.as_ref() == Some(&self.name);
            if is_chosen && head <= self.record.borrow().received() {
                let commit_request = CommitRequest::new(self.stream.next_id(), head);
                let padding = Value::text("x".repeat(100_000));
                self.increment(commit_request, BULK_COUNTER, Some(padding)).await;
            }
        }
    }

    async fn check_spread(&self, position: weir_types::Position) {
        let began = now();
        self.stream.everywhere(position).await.expect("it is introduced");
        assert!(now() - began < Duration::from_millis(500), "it waited out the staleness bound");
        assert!(self.record.borrow().saved.values().all(|(saved, ..)| *saved >= position));
    }

    async fn increment(
        &self,
        mut commit_request: CommitRequest,
        counter: i64,
        padding: Option<Value>,
    ) {
        let before = self.record.borrow().row(counter, commit_request.snapshot);
        let count = before.as_ref().map_or(0, |row| column(row, 1));
        let mut row = vec![Value::Int(counter), Value::Int(count + 1)];
        row.extend(padding);
        let after = Some(PackedRow::pack(&row));
        commit_request.reads.push(Read::Key(PRIMARY, Key::of([Value::Int(counter)])));
        commit_request.changes.push(Change { table: TABLE, before, after });
        let (id, snapshot, sent) = (commit_request.id, commit_request.snapshot, now());
        let earlier = self.record.borrow().highest_seen();

        let verdict = self.stream.submit(commit_request).await;
        let mut record = self.record.borrow_mut();
        match verdict {
            Ok(position) => {
                assert!(position > earlier, "the log's order is not that of real time");
                record.writers.insert(self.name.clone());
            }
            Err(Refusal::Conflict { at }) => assert!(at > snapshot),
            Err(_) => {}
        }
        if record.counts(&self.name) {
            record.longest_write = record.longest_write.max(now() - sent);
        }
        record.verdict(id, verdict);
    }

    async fn read(&self) {
        loop {
            sleep(Duration::from_millis(10)).await;
            let mut record = self.record.borrow_mut();
            if record.are_homes {
                self.stream.note_asked_about(record.received());
            }
            let mut tightest = None;
            // Tight bounds leave a wrong proof no room to hide in.
            for bound in (1..=40).rev().map(|steps| Duration::from_millis(25 * steps)) {
                let Some(required) = self.stream.proved(bound) else { break };
                assert!(
                    required >= record.seen_before(now().saturating_sub(bound)),
                    "a proof is wrong"
                );
                tightest = Some(bound);
            }
            if record.counts(&self.name) {
                let required = self.stream.required(Duration::from_secs(1));
                let is_fresh =
                    required.is_some_and(|required| self.stream.head().position >= required);
                let time = self.stream.required_time(Duration::from_secs(1));
                let lead = time.map(|time| time - self.stream.head().entry.time);
                record.least_lead_micros = record.least_lead_micros.into_iter().chain(lead).min();
                record.unproved += usize::from(!is_fresh);
                record.oldest_proof = record.oldest_proof.max(tightest.unwrap_or_default());
            }
        }
    }

    async fn read_strictly(&self) {
        loop {
            let most_ms = if self.record.borrow().reads_strictly_often { 10 } else { 5000 };
            sleep(Duration::from_millis(self.host.random() % most_ms)).await;
            let earlier = self.record.borrow().highest_seen();
            let verdicts = self.record.borrow().verdict_count();
            if let Ok(latest) = self.stream.latest().await {
                assert!(latest >= earlier, "a strict read would go back in time");
                self.record.borrow_mut().strict_reads += 1;
                self.record.borrow_mut().checks.push((verdicts, latest));
            }
        }
    }
}

fn schema() -> Vec<Edit> {
    let columns = ["id", "count"].map(|name| Column::new(name, Type::Int8)).into();
    let (checks, foreign_keys) = Default::default();
    let table = Table {
        comment: None,
        derivation: None,
        options: vec![],
        is_shadow: false,
        followed: None,
        on_commit: Default::default(),
        first_id: None,
        default_collation: Default::default(),
        row_security: Default::default(),
        id: TABLE,
        name: "counters".into(),
        belongs: Default::default(),
        columns,
        primary: PRIMARY,
        checks,
        foreign_keys,
    };
    let primary = Index {
        id: PRIMARY,
        name: "counters_pkey".into(),
        table: TABLE,
        columns: vec![0],
        unique: true,
        ready: true,
        implicit: false,
        partial: None,
        held: None,
        replaces: Vec::new(),
        heir_of: None,
        clauses: Default::default(),
        reordered: vec![],
        constraint: false,
    };
    vec![table.into(), primary.into()]
}
