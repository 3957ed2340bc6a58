//! Fixed orders of events that random faults seldom line up, or that take minutes of real time.

mod apart;
mod commits;
mod damage;
mod following;
mod holders;
pub mod log_copies;
mod moves;
mod nulls;
mod outages;
mod precedence;
mod receipts;
mod silent_holder;
mod slow_leaders;
mod slow_log;
mod table_locks;
mod time;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures::TryFutureExt;
use tokio::time::{Instant, sleep};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use weir_checker::{Config, Workload};
use weir_worker::Keeping;

use self::following::Spread;
use crate::convergence::await_health;
use crate::faults::LEASE;
use crate::network::{Millis, Name};
use crate::run::Gateways;
use crate::shape::Shape;
use crate::sql;
use crate::world::World;

const SCHEMA: [&str; 4] = [
    "CREATE TABLE busy (id int PRIMARY KEY, n int)",
    "CREATE TABLE quiet (id int PRIMARY KEY, n int)",
    "CREATE SEQUENCE numbers",
    "INSERT INTO busy SELECT g, 0 FROM generate_series(1, 2000) g",
];

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Scene {
    /// A transaction keeps its snapshot for minutes, while the stores move on.
    LongTransaction,
    /// A write that takes longer than any one term of precedence commits on a busy table.
    SlowScan,
    /// A worker that cannot have heard of a `setval` draws nothing from its old block.
    SetvalWhileCutOff,
    /// A `setval` through a worker that lags sees every row that was acknowledged before it.
    SetvalWhileBehind,
    /// Each kind of write commits, and its gateway is cut off before it hears so. None is said to have had no effect.
    CutOffAtCommit,
    /// Nor is a migration that timed out on a gateway which could not have it undone.
    TimeoutWhileCutOff,
    /// A migration is not taken for complete because many others have failed since it did.
    FailureAmongMany,
    /// The check of a new constraint misses no row, though an index is dropped meanwhile.
    CheckWhileAnIndexGoes,
    /// Neither a batch that sleeps nor a role that may only read a table holds its writers back for long.
    GreedyPrecedence,
    /// Nor can a role that may only read a table, by losing again and again.
    LosingOnPurpose,
    /// Nor by checking many of its keys for a foreign key.
    PrecedenceByAForeignKey,
    /// A slow write that checks them still has precedence in its own table.
    ImportBesideWrites,
    /// A write that is held back for another heeds its timeout, and then has no effect.
    TimeoutWhileHeldBack,
    /// So does one in the line for a row, if the line is held back or has a slow write in it.
    TimeoutInALine,
    /// A write that is too slow for the precedence that its role may have fails, and is not run again for ever.
    HopelessWrite,
    /// A write that takes seconds, and reads only a few keys, commits within a few runs.
    SlowWriteByKeys,
    /// Everyday migrations commit on a table that keeps being written.
    MigrationsBesideWrites,
    /// So do blocks that fill a column, at their first try, whenever the writes come.
    MigrationsAtTheFirstTry,
    /// A slow migration and a slow write commit, though the catalog keeps changing.
    BesideChangesOfTheCatalog,
    /// A slow write commits, though a row that its materializations go by keeps changing.
    WriteBesideBusyPartner,
    /// Migrations end, whichever link between two workers is broken.
    BrokenLink,
    /// A schema change does not wait for a worker that is down.
    ChangeWhileDown,
    /// Nor does that worker serve the old schema when it returns, before it knows that it was down.
    ChangeWhileReturning,
    /// Nor does a worker that is cut off serve it under a raised staleness bound.
    ChangeWhileCutOff,
    /// Nor do workers that are cut off from one that has just joined, and makes the change.
    ChangeThroughNewWorker,
    /// A change waits for a writer whose worker is marked down, and answers all the same.
    WriterOnDownWorker,
    /// So does the copy of a column, through another worker or through that one.
    CopyBesideDownWorker,
    /// `LOCK TABLE` keeps out the writers of a worker that was given up on, and has yet to rejoin.
    LockBesideRejoins,
    /// A new leader keeps a transaction's rows locked, and its commit still fails a constraint that it breaks.
    LocksAcrossLeaders,
    /// A worker whose clocks have stood still does not get back a lock that another has had since.
    ClaimAfterSuspension,
    /// Nor does its `TRUNCATE` or `ALTER SYSTEM` take effect under such a lock.
    ChangeUnderLostLock,
    /// A transaction's migration commits, though its worker was marked down for less than a lease.
    MigrationOutlivesAPause,
    /// A transaction with no rival commits, though all the replicas of some shards have lost its snapshot.
    SnapshotLost,
    /// A raised bound serves without the voters, though a worker has been down since before they were lost.
    OutageWithOneAway,
    /// Or has been lost together with them.
    OutageTakesAWorker,
    /// Half of the workers can change the schema, and the other half then serve nothing.
    ChangeThroughHalf,
    /// A change that is left in doubt for want of workers ends meanwhile, and does not undo a later one when they return.
    ChangeInDoubt,
    /// New workers cannot, however many, until half of the older ones have heard of them.
    ChangeThroughMostBeingNew,
    /// A worker that was away changes no schema on its return, while the others may be serving without it.
    ChangeThroughReturningWorker,
    /// Nor is a client told that a migration is complete, by a worker that has been done without since it began.
    CompletionAtReturningWorker,
    /// Nor is the schema changed through a worker that was done without, by a log that has forgotten so.
    ChangeAfterLostExcuse,
    /// Nor does a worker miss a change that is made through another, whose removal the log has forgotten.
    ChangeAfterLostRemoval,
    /// Every node goes back to before most workers joined. Those are cut off, and must not serve the old schema.
    ChangeAfterLostJoins,
    /// The schema is not changed through the last worker of all, or the first that starts again, until enough others are forgotten.
    ChangeThroughLastWorker,
    /// Whatever sides the nodes are diverged into, one after another, no worker serves a view that has been replaced.
    ChangesAcrossPartitions,
    /// A read that uses the time sees what has expired by its own writes, and never goes back in time.
    TimeFloor,
    /// A connection's staleness bound holds for windows while a worker is cut off from the others.
    WindowsBesideCutOffWorker,
    /// Rows go on expiring while the voters cannot write.
    LogStandsStill,
    /// The clock of the leader or a worker jumps ahead, and behind. With an even seed, the leader is the only voter.
    ClockJumps,
    /// A worker whose machine was suspended does not take its old proofs for new.
    SuspendedWorker,
    /// A ranking whose moves conflict with a busy row does not hold up the other windows.
    BusyRanking,
    /// A long write beneath a ranking commits, though every move of the windows conflicts with it.
    WriteBesideMoves,
    /// A staleness bound that is raised for the cluster keeps it serving for that long, and no longer.
    RaisedBound,
    /// The checker's views are read in every way in which an answer can be made.
    EveryWayToAnswer,
    /// Reads of a key that is in every shard are right through writes, a load, a split and the loss of a worker.
    MostlyNull,
    /// Operators of every kind stay exact beside racing writes, migrations and crashes. With an odd seed, their keys
    /// are also evicted at random.
    Following,
    /// The same, while each worker holds other keys, and so drops most changes by their far keys.
    FarKeys,
    /// Workers that are far apart replay no change for a read, and compute no heavy key again.
    WorkersApart,
    /// Every voter comes back on an old disk, and the log goes on from the workers.
    RolledBackLog,
    /// The workers stop one by one after the last write, and the voters come back on old or empty disks. Nothing is lost.
    UnevenWorkers,
    /// All nodes crash just after a write, and the voters start on empty disks or copies. They wait, and their own disks have it.
    VotersOnOtherFolders,
    /// All go back but one worker, which restarts. Its writes are given up only by force.
    LoneWorkerAhead,
    /// Likewise, but that worker keeps running, and has a staged write. The others stop before it, and force goes on from there.
    OldWorkersMeetALoad,
    /// The voters go back, and most workers crash with the rows of a staged write. They fetch its entry from the last worker.
    StagedRowsOutlastTheLog,
    /// Every worker runs for a minute on a disk that lacks a staged write, and then gets its own back.
    LastRowsReturn,
    /// A worker returns with rows that the log has lost, after the log has grown past it.
    DivergedWorker,
    /// A damaged store is rewritten, though staged writes keep coming that it cannot read.
    RewriteBesideLoads,
    /// The workers lose power one by one, with writes in between, and the voters come back on old disks. Nothing is lost.
    WorkersFarApart,
    /// Nor is anything if the workers that are to keep copies of the log cannot write those.
    FailedCopiers,
    /// Copies whose disks hang or are full do not keep the voters from cutting their log.
    StuckCopies,
    /// The log is not restored from the longest copy, which is of a history that was given up.
    GivenUpCopy,
    /// A worker returns with a write that the log has lost, and that only its copy of the log has.
    LastWriteInACopy,
    /// Nor from copies that have a gap.
    GapInCopies,
    /// While the voters run, such a gap is filled from their log.
    MendedGap,
    /// A leader that nobody can connect to gives way to another.
    DeafLeader,
    /// A leader that runs a tenth of the time, or loses packets, gives way within 5 s. None does if all are as slow.
    SlowLeaders,
    /// If the leader dies with a worker, only the tables in which that may have locks wait for its lease.
    LeaderDiesWithAWorker,
    /// With the leader dead, a follower's disk slow and a dozen clients sending DDL, a small migration ends soon.
    MigrationsOnASlowLog,
    /// Every worker moves, and crashes and moves again before its store is flushed. Each keeps its shards.
    WorkersMoveAndReturn,
    /// Workers swap addresses, and empty folders are started at addresses that members have taken or left.
    WorkersSwapAddresses,
    /// Every worker moves while the voters are down, which return on intact, old and empty disks.
    WorkersMoveWithoutTheLog,
    /// A copy of a folder is kept out while its original runs, and then takes its place but not its locks.
    CopyBesideOriginal,
    /// Nor does it change the schema while its original may be serving without the log.
    ChangeThroughCopy,
    /// Nor do copies of all the folders, until an operator says that the originals have stopped.
    ChangeThroughCopiesOfAll,
    /// A change waits for a writer whose worker has lost its place to a copy of its folder.
    WriterLosesItsPlace,
    /// With one voter of three away, the others' processes crash and restart in turn. Writes go on within 2 s.
    CrashWithOneAway,
    /// So they do if all voters' processes restart while a worker is away. After a reboot they wait until that is forgotten.
    RestartWithAWorkerAway,
    /// A voter that restarts on an old disk waits, though its machine has not rebooted, and though it restarts again.
    OldDiskWithAReceipt,
    /// So does one that comes back to its former machine and disk, after a life elsewhere.
    BackOnAFormerMachine,
    /// If all voters do that, the log goes on from the workers.
    AllBackOnFormerMachines,
    /// A voter that has rebooted is no witness that there was no such life.
    WitnessThatHasRebooted,
    /// Nor is any but the witness of a farewell.
    BackAfterAFarewell,
    /// A life that was forced takes part only once the receipt on the former machine has lapsed.
    BackAfterForce,
    /// All machines lose power just as a write is acknowledged, and the voters return on snapshots, or empty.
    LastWriteIsHeld,
    /// Empty voters wait if the only worker that held a write has lost its copy of the log.
    HolderLosesItsCopy,
    /// With no room for any copy, rows can be removed but not added, and voters on snapshots know what they lack.
    NoRoomForCopies,
    /// Holders that hang, or that the leader cannot reach, delay a write no longer than a dead worker does.
    FailingHolders,
    /// A log that is forced past copies which no store can reach keeps its workers.
    CopiesBeyondTheStores,
}

impl Scene {
    /// Plays it. Any way of `keeping` keys but the usual is forced on it.
    pub fn run(self, seed: u64, keeping: Keeping) -> Result<String> {
        let world = &mut World::new(seed, |shape| match self.adjust(shape, seed) {
            shape if keeping == Keeping::Usual => shape,
            shape => Shape { keeping, ..shape },
        });
        world.create_cluster()?;
        await_health(world)?;
        SCHEMA.iter().try_for_each(|text| execute(world, 0, text))?;
        self.play(world)
    }

    fn adjust(self, shape: Shape, seed: u64) -> Shape {
        let shape = Shape {
            voters: match self {
                Scene::ClockJumps if seed.is_multiple_of(2) => 1,
                Scene::MigrationsOnASlowLog
                | Scene::CrashWithOneAway
                | Scene::OldDiskWithAReceipt
                | Scene::BackOnAFormerMachine
                | Scene::BackAfterAFarewell
                | Scene::FailingHolders
                | Scene::BackAfterForce => 3,
                Scene::WitnessThatHasRebooted => 5,
                Scene::RestartWithAWorkerAway | Scene::AllBackOnFormerMachines
                    if seed.is_multiple_of(2) =>
                {
                    1
                }
                _ => shape.voters,
            },
            // One of three has every shard, so the log can go on with it alone.
            workers: match self {
                Scene::ChangeAfterLostExcuse => 3,
                Scene::ChangeAfterLostRemoval => 2,
                _ => 4,
            },
            // Their writes are slow by a round trip for each row, which a mirror would spare them.
            keeping: match self {
                Scene::TimeoutInALine | Scene::SlowWriteByKeys => Keeping::Filed,
                Scene::MostlyNull => [Keeping::Mirrored, Keeping::Filed][seed as usize % 2],
                _ => shape.keeping,
            },
            worker_memory_bytes: 64 << 20,
            rows_per_page: Some(1),
            max_latency: 2,
            max_blocking: 0,
            ..shape
        };
        if matches!(self, Scene::WorkersApart) {
            return Shape::plain(apart::WORKERS, 1);
        }
        let (Scene::Following | Scene::FarKeys) = self else { return shape };
        let keeping = if seed.is_multiple_of(2) { Keeping::Usual } else { Keeping::Churned };
        Shape { keeping, view_memory_bytes: 16 << 20, rows_per_page: None, ..shape }
    }

    #[expect(clippy::too_many_lines, reason = "it has a line for each scene")]
    fn play(self, world: &mut World) -> Result<String> {
        match self {
            Scene::LongTransaction => long_transaction(world),
            Scene::SlowScan => slow_scan(world),
            Scene::SetvalWhileCutOff => setval_while_cut_off(world),
            Scene::SetvalWhileBehind => commits::setval_while_behind(world),
            Scene::CutOffAtCommit => commits::cut_off_at_commit(world),
            Scene::TimeoutWhileCutOff => commits::timeout_while_cut_off(world),
            Scene::FailureAmongMany => commits::failure_among_many(world),
            Scene::CheckWhileAnIndexGoes => commits::check_while_an_index_goes(world),
            Scene::GreedyPrecedence => precedence::greedy(world),
            Scene::LosingOnPurpose => precedence::losing_on_purpose(world),
            Scene::PrecedenceByAForeignKey => precedence::by_a_foreign_key(world),
            Scene::ImportBesideWrites => precedence::import_beside_writes(world),
            Scene::TimeoutWhileHeldBack => precedence::timeout_while_held_back(world),
            Scene::TimeoutInALine => precedence::timeout_in_a_line(world),
            Scene::HopelessWrite => precedence::hopeless_write(world),
            Scene::SlowWriteByKeys => precedence::slow_write_by_keys(world),
            Scene::MigrationsBesideWrites => precedence::migrations_beside_writes(world),
            Scene::MigrationsAtTheFirstTry => precedence::migrations_at_the_first_try(world),
            Scene::BesideChangesOfTheCatalog => precedence::beside_changes_of_the_catalog(world),
            Scene::WriteBesideBusyPartner => precedence::write_beside_busy_partner(world),
            Scene::LockBesideRejoins => table_locks::beside_rejoins(world),
            Scene::BrokenLink => broken_link(world),
            Scene::ChangeWhileDown => change_while_down(world),
            Scene::ChangeWhileReturning => change_while_returning(world),
            Scene::ChangeWhileCutOff => change_while_cut_off(world),
            Scene::ChangeThroughNewWorker => change_through_new_worker(world),
            Scene::WriterOnDownWorker => writer_on_down_worker(world),
            Scene::CopyBesideDownWorker => copy_beside_down_worker(world),
            Scene::LocksAcrossLeaders => commits::locks_across_leaders(world),
            Scene::SnapshotLost => commits::snapshot_lost(world),
            Scene::OutageWithOneAway => outages::with_one_away(world),
            Scene::OutageTakesAWorker => outages::with_one_lost_in_it(world),
            Scene::ChangeInDoubt => outages::in_doubt_while_most_are_away(world),
            Scene::ChangeThroughHalf => outages::through_half(world),
            Scene::ChangeThroughMostBeingNew => outages::through_most_being_new(world),
            Scene::ChangeThroughReturningWorker => outages::through_returning_worker(world),
            Scene::CompletionAtReturningWorker => outages::completion_at_returning_worker(world),
            Scene::ChangeAfterLostExcuse => outages::after_lost_excuse(world),
            Scene::ChangeAfterLostJoins => outages::after_lost_joins(world),
            Scene::ChangeAfterLostRemoval => outages::after_lost_removal(world),
            Scene::ChangeThroughLastWorker => outages::through_last_worker(world),
            Scene::ChangesAcrossPartitions => outages::across_partitions(world),
            Scene::TimeFloor => time::time_floor(world),
            Scene::WindowsBesideCutOffWorker => time::windows_beside_cut_off_worker(world),
            Scene::LogStandsStill => time::log_stands_still(world),
            Scene::ClockJumps => time::clock_jumps(world),
            Scene::SuspendedWorker => time::suspended_worker(world),
            Scene::ClaimAfterSuspension => time::claim_after_suspension(world),
            Scene::ChangeUnderLostLock => silent_holder::change_under_a_lost_lock(world),
            Scene::MigrationOutlivesAPause => silent_holder::migration_outlives_a_pause(world),
            Scene::BusyRanking => time::busy_ranking(world),
            Scene::WriteBesideMoves => time::write_beside_moves(world),
            Scene::RaisedBound => raised_bound(world),
            Scene::EveryWayToAnswer => every_way_to_answer(world),
            Scene::MostlyNull => nulls::mostly_null(world),
            Scene::Following => following::following(world, Spread::Shared),
            Scene::FarKeys => following::following(world, Spread::Apart),
            Scene::WorkersApart => apart::workers_apart(world),
            Scene::RolledBackLog => crate::rollback::rolled_back_log(world),
            Scene::UnevenWorkers => crate::rollback::uneven_workers(world),
            Scene::VotersOnOtherFolders => crate::rollback::voters_on_other_folders(world),
            Scene::LoneWorkerAhead => crate::rollback::lone_worker_ahead(world),
            Scene::OldWorkersMeetALoad => crate::rollback::old_workers_meet_a_load(world),
            Scene::StagedRowsOutlastTheLog => crate::rollback::staged_rows_outlast_the_log(world),
            Scene::LastRowsReturn => crate::rollback::last_rows_return(world),
            Scene::DivergedWorker => crate::rollback::diverged_worker(world),
            Scene::RewriteBesideLoads => damage::rewrite_beside_loads(world),
            Scene::WorkersMoveAndReturn => moves::there_and_back(world),
            Scene::WorkersSwapAddresses => moves::swaps(world),
            Scene::WorkersMoveWithoutTheLog => moves::without_the_log(world),
            Scene::CopyBesideOriginal => moves::copy_beside_original(world),
            Scene::WriterLosesItsPlace => moves::writer_loses_its_place(world),
            Scene::ChangeThroughCopy => outages::through_copy(world),
            Scene::ChangeThroughCopiesOfAll => outages::through_copies_of_all(world),
            Scene::WorkersFarApart => log_copies::far_apart(world),
            Scene::FailedCopiers => log_copies::failed_copiers(world),
            Scene::StuckCopies => log_copies::stuck_copies_hold_no_log(world),
            Scene::LastWriteInACopy => log_copies::last_write_in_a_copy(world),
            Scene::LastWriteIsHeld => holders::last_write_is_held(world),
            Scene::HolderLosesItsCopy => holders::holder_loses_its_copy(world),
            Scene::NoRoomForCopies => holders::no_room_for_copies(world),
            Scene::CopiesBeyondTheStores => holders::copies_beyond_the_stores(world),
            Scene::FailingHolders => holders::failing_holders(world),
            Scene::GivenUpCopy => log_copies::given_up_copy(world),
            Scene::GapInCopies => log_copies::gap(world),
            Scene::MendedGap => log_copies::mended_gap(world),
            Scene::CrashWithOneAway => receipts::crash_with_one_away(world),
            Scene::RestartWithAWorkerAway => receipts::restart_with_a_worker_away(world),
            Scene::OldDiskWithAReceipt => receipts::old_disk_with_a_receipt(world),
            Scene::BackOnAFormerMachine => receipts::back_on_a_former_machine(world),
            Scene::AllBackOnFormerMachines => receipts::all_back_on_former_machines(world),
            Scene::WitnessThatHasRebooted => receipts::witness_that_has_rebooted(world),
            Scene::BackAfterAFarewell => receipts::back_after_a_farewell(world),
            Scene::BackAfterForce => receipts::back_after_force(world),
            Scene::DeafLeader => deaf_leader(world),
            Scene::SlowLeaders => slow_leaders::give_way(world),
            Scene::LeaderDiesWithAWorker => silent_holder::beside_a_dead_leader(world),
            Scene::MigrationsOnASlowLog => slow_log::migrations(world),
        }
    }
}

pub fn execute(world: &mut World, worker: usize, text: &str) -> Result<()> {
    let call = sql::execute(world.network.clone(), Name::Worker(worker), text.to_owned());
    world.perform(text, call)?.context(text.to_owned())
}

pub fn expect_refusal(world: &mut World, worker: usize, text: &str) -> Result<()> {
    let error = execute(world, worker, text).err().with_context(|| format!("{text} succeeded"))?;
    let code = error.downcast_ref().and_then(tokio_postgres::Error::code);
    ensure!(code == Some(&SqlState::CANNOT_CONNECT_NOW), "{error:?}");
    Ok(())
}

fn links_of(world: &World, node: Name) -> Vec<(Name, Name)> {
    let others = world.nodes.keys().filter(|&&name| name != node);
    others.flat_map(|&other| [(node, other), (other, node)]).collect()
}

/// Runs `work` on the first worker, while a rival keeps writing through the second.
fn beside_a_rival<T: 'static>(
    world: &mut World,
    work: impl AsyncFnOnce(Client) -> Result<T> + 'static,
) -> Result<T> {
    let (network, done) = (world.network.clone(), Rc::new(Cell::new(false)));
    let rival = world.outside.spawn({
        let (network, done) = (network.clone(), done.clone());
        async move {
            let client = sql::connect(&network, Name::Worker(1)).await?;
            while !done.get() {
                client.batch_execute("UPDATE busy SET n = n + 1 WHERE id IN (1, 2, 3, 4)").await?;
                sleep(Duration::from_millis(200)).await;
            }
            anyhow::Ok(())
        }
    });
    let work = async move { work(sql::connect(&network, Name::Worker(0)).await?).await };
    let work = world.outside.spawn(work);
    world.run_for(60_000);
    let outcome = world.join("the work is done", work)?;
    done.set(true);
    world.join("the rival stops", rival)?.context("the rival")?;
    outcome
}

fn long_transaction(world: &mut World) -> Result<String> {
    beside_a_rival(world, async |client| {
        client.batch_execute("BEGIN").await?;
        let read = async || {
            let row = client.query_one("SELECT n FROM busy WHERE id = 1", &[]).await?;
            anyhow::Ok(row.get::<_, i32>(0))
        };
        let first = read().await?;
        sleep(Duration::from_secs(100)).await;
        ensure!(read().await? == first, "the snapshot has moved");

        client.batch_execute("COMMIT; BEGIN; INSERT INTO quiet VALUES (1, 1)").await?;
        sleep(Duration::from_secs(40)).await;
        client.batch_execute("INSERT INTO quiet SELECT g, 2 FROM generate_series(2, 99) g").await?;
        client.batch_execute("COMMIT").await?;
        Ok("both transactions committed".to_owned())
    })
}

fn slow_scan(world: &mut World) -> Result<String> {
    world.network.congest(Name::Worker(0), 300);
    beside_a_rival(world, async |client| {
        let began = Instant::now();
        client.batch_execute("SELECT count(*) FROM busy WHERE n >= 0").await?;
        let scan = began.elapsed();
        ensure!(scan > Duration::from_secs(10), "a scan takes only {scan:?}");
        client.batch_execute("UPDATE busy SET n = n + 1 WHERE id % 1000 = 1").await?;
        Ok(format!("a scan takes {scan:?}, and the write {:?}", began.elapsed() - scan))
    })
}

fn setval_while_cut_off(world: &mut World) -> Result<String> {
    // Its blocks double, and five draws leave two of the third.
    (0..5).try_for_each(|_| execute(world, 1, "SELECT nextval('numbers')"))?;
    let links = links_of(world, Name::Worker(1));
    links.iter().for_each(|&link| world.network.cut(link));
    execute(world, 0, "SELECT setval('numbers', 1000)")?;

    let draw_anew = "SELECT 1 / (nextval('numbers') > 1000)::int";
    expect_refusal(world, 1, draw_anew)?;
    links.iter().for_each(|&link| world.network.mend(link));
    await_health(world)?;
    execute(world, 1, draw_anew).map(|()| "it refused, and then drew anew".to_owned())
}

fn deaf_leader(world: &mut World) -> Result<String> {
    let leader = world.voters().into_iter().find(|voter| world.nodes[voter].leads());
    let leader = leader.context("nobody leads")?;
    world.network.deafen(leader);
    world.run_for(10_000);
    let insert = |worker| format!("INSERT INTO quiet VALUES ({worker}, 0)");
    (0..4).try_for_each(|worker| execute(world, worker, &insert(worker)))?;
    Ok(format!("every worker writes without {leader}"))
}

fn broken_link(world: &mut World) -> Result<String> {
    execute(world, 0, "INSERT INTO quiet SELECT g, g FROM generate_series(1, 50) g")?;
    for (a, b) in (0..4).flat_map(|a| (0..a).map(move |b| (a, b))) {
        let links = [(a, b), (b, a)].map(|(from, to)| (Name::Worker(from), Name::Worker(to)));
        links.iter().for_each(|&link| world.network.cut(link));
        for text in [
            "CREATE MATERIALIZED VIEW sums AS SELECT n % 3 k, sum(id) FROM quiet GROUP BY 1",
            "ALTER TABLE quiet ADD CONSTRAINT once UNIQUE (n)",
            "DROP MATERIALIZED VIEW sums; ALTER TABLE quiet DROP CONSTRAINT once",
        ] {
            execute(world, a, text)?;
        }
        links.iter().for_each(|&link| world.network.mend(link));
    }
    Ok("no link was needed".to_owned())
}

fn change_while_down(world: &mut World) -> Result<String> {
    world.node(Name::Worker(3)).kill();
    world.run_for(5000);
    let began = world.now();
    execute(world, 0, "CREATE TABLE another (id int PRIMARY KEY)")?;
    let took = world.now() - began;
    ensure!(took < 900, "it waited out the staleness bound: {took} ms");

    world.start(Name::Worker(3));
    let began = world.now();
    await_health(world)?;
    ensure!(world.now() - began < 10_000, "the worker could not tell that it had caught up");
    execute(world, 3, "SELECT * FROM another")?;
    Ok(format!("it took {took} ms"))
}

fn writer_on_down_worker(world: &mut World) -> Result<String> {
    let network = world.network.clone();
    let writer = world.perform("a block is open", async move {
        let writer = sql::connect(&network, Name::Worker(3)).await?;
        writer.batch_execute("BEGIN; INSERT INTO quiet (id) VALUES (-1)").await?;
        anyhow::Ok(writer)
    })??;
    world.node(Name::Worker(3)).hand_over();
    world.run_for(1000);
    let change = "ALTER TABLE quiet ALTER n SET DEFAULT 1".to_owned();
    let change = world.outside.spawn(sql::execute(world.network.clone(), Name::Worker(0), change));
    world.run_for(2000);
    world.perform("the block ends", async move { writer.batch_execute("COMMIT").await })??;
    world.join("the change ends", change)??;
    Ok("the block committed first".to_owned())
}

fn copy_beside_down_worker(world: &mut World) -> Result<String> {
    world.node(Name::Worker(3)).hand_over();
    world.run_for(1000);
    for gateway in [0, 3] {
        let network = world.network.clone();
        let writer = world.perform("a block is open", async move {
            let writer = sql::connect(&network, Name::Worker(3)).await?;
            writer
                .batch_execute(&format!("BEGIN; INSERT INTO quiet VALUES ({gateway}, 7)"))
                .await?;
            anyhow::Ok(writer)
        })??;
        let send = |worker, text| sql::execute(world.network.clone(), Name::Worker(worker), text);
        let add = send(gateway, format!("ALTER TABLE quiet ADD n{gateway} int"));
        let copy = send(gateway, format!("UPDATE quiet SET n{gateway} = n"));
        let copy = world.outside.spawn(add.and_then(|()| copy));
        world.run_for(2000);
        world.perform("the block ends", async move { writer.batch_execute("COMMIT").await })??;
        world.join("the copy ends", copy)??;
        let is_copied = format!("SELECT 1 / count(n{gateway}) FROM quiet WHERE id = {gateway}");
        execute(world, gateway, &is_copied).context("the copy missed the block's row")?;
    }
    Ok("each block committed first".to_owned())
}

fn change_while_returning(world: &mut World) -> Result<String> {
    let define =
        |n| format!("CREATE OR REPLACE VIEW edition AS SELECT {n} + count(*) n FROM quiet");
    execute(world, 0, &define(0))?;
    let (straggler, edition) = (Name::Worker(3), Rc::new(Cell::new(0)));
    let (links, mut reads) = (links_of(world, straggler), Vec::new());
    for round in 0..12 {
        // From here on it is not merely down, but no member.
        if round == 6 {
            execute(world, 0, "ALTER SYSTEM SET weir.give_up_after = '1s'")?;
        }
        links.iter().for_each(|&link| world.network.cut(link));
        world.run_for(4000);
        // Its first proofs then come well before its entries.
        world.network.congest(straggler, 200);
        links.iter().for_each(|&link| world.network.mend(link));
        let until = world.now() + 2500;
        while world.now() < until {
            let (network, seen) = (world.network.clone(), edition.clone());
            reads.push(world.outside.spawn(async move {
                let Ok(client) = sql::connect(&network, straggler).await else { return Ok(()) };
                let due = seen.get();
                let Ok(rows) = client.query_typed("SELECT n FROM edition", &[]).await else {
                    return Ok(());
                };
                let read: i64 = rows[0].get(0);
                ensure!(read >= due, "it read edition {read} after {due} was acknowledged");
                Ok(())
            }));
            execute(world, 0, &define(edition.get() + 1))?;
            edition.update(|edition| edition + 1);
        }
        world.network.congest(straggler, 0);
        await_health(world)?;
    }
    reads.into_iter().try_for_each(|read| world.join("a read ends", read)?)?;
    Ok(format!("none of {} editions was read too late", edition.get()))
}

fn change_while_cut_off(world: &mut World) -> Result<String> {
    // A view of no table needs nothing from any other worker.
    let define = |n| format!("CREATE OR REPLACE VIEW edition AS SELECT {n} n");
    let read = |n| format!("SELECT 1 / (n = {n})::int FROM edition");
    execute(world, 0, "ALTER SYSTEM SET weir.max_staleness = '1h'")?;
    execute(world, 0, &define(1))?;
    execute(world, 3, &read(1))?;

    // With most of the workers cut off from the voters, it is the change that gives way.
    outages::keep_with_the_log(world, &[0]);
    let another = "CREATE VIEW another AS SELECT 1 n";
    let refusals = [SqlState::CANNOT_CONNECT_NOW, SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN];
    ensure!(!outages::succeeds(execute(world, 0, another), &refusals)?, "one worker was enough");
    expect_refusal(world, 0, &define(2))?;
    execute(world, 3, &read(1))?;
    world.network.mend_all();
    await_health(world)?;

    // With half, it is the reads.
    outages::keep_with_the_log(world, &[0, 1]);
    let began = world.now();
    execute(world, 0, "CREATE VIEW a_third AS SELECT 1 n")?;
    let took = world.now() - began;
    ensure!(took < 2000, "it waited for the raised bound: {took} ms");
    expect_refusal(world, 3, "SELECT * FROM a_third")?;
    // The silent workers may have transactions that use the view which is replaced.
    execute(world, 0, &define(2))?;
    let took = world.now() - began - took;
    // A last call to each of them takes 3 s to time out.
    ensure!(took < LEASE + 3000 + 2000, "it waited for more than their leases: {took} ms");
    expect_refusal(world, 3, &read(2))?;

    // Then the voters are lost, and the workers learn of the change from each other.
    world.voters().into_iter().for_each(|voter| world.node(voter).kill());
    world.network.mend_all();
    world.run_for(10_000);
    (0..4).try_for_each(|worker| execute(world, worker, &read(2)))?;

    // Workers that have restarted no longer know what they had received.
    for name in [0, 1].map(Name::Worker) {
        world.node(name).kill();
        world.start(name);
    }
    world.run_for(2000);
    expect_refusal(world, 3, &read(2))?;
    Ok(format!("it took {took} ms, and no worker served the old view"))
}

fn change_through_new_worker(world: &mut World) -> Result<String> {
    let define = |n| format!("CREATE OR REPLACE VIEW edition AS SELECT {n} n");
    let read = |n| format!("SELECT 1 / (n = {n})::int FROM edition");
    execute(world, 0, "ALTER SYSTEM SET weir.max_staleness = '1h'")?;
    execute(world, 0, &define(1))?;
    // There are two new workers, since one must not be able to vouch for the other.
    let log_side = Vec::from_iter(world.voters().into_iter().chain([4, 5].map(Name::Worker)));
    let across = |old| log_side.iter().flat_map(move |&other| [(old, other), (other, old)]);
    let links = Vec::from_iter(world.workers().into_iter().flat_map(across));
    links.iter().for_each(|&link| world.network.cut(link));
    for _ in 0..2 {
        world.add_worker();
        world.run_for(3000);
    }
    expect_refusal(world, 4, &define(2))?;
    expect_refusal(world, 5, &define(2))?;
    execute(world, 0, &read(1))?;

    links.iter().for_each(|&link| world.network.mend(link));
    world.run_for(1000);
    execute(world, 5, &define(2))?;
    execute(world, 0, &read(2))?;
    Ok("it was refused until the older workers could hear of it".to_owned())
}

fn raised_bound(world: &mut World) -> Result<String> {
    const BOUND: Millis = 20_000;
    let counts = "SELECT n, count(*) AS rows FROM quiet GROUP BY n";
    execute(world, 0, &format!("CREATE MATERIALIZED VIEW keyed WITH (key = 'n') AS {counts}"))?;
    execute(world, 0, &format!("CREATE MATERIALIZED VIEW whole AS {counts}"))?;
    execute(world, 0, "INSERT INTO quiet VALUES (1, 7), (2, 7)")?;
    execute(world, 0, &format!("ALTER SYSTEM SET weir.max_staleness = '{BOUND}ms'"))?;
    world.run_for(1000);
    world.voters().into_iter().for_each(|voter| world.node(voter).kill());
    let began = world.now();

    world.run_for(BOUND * 3 / 4);
    let sources = ["keyed".to_owned(), "whole".to_owned(), format!("({counts}) once")];
    let reads = sources.map(|from| format!("SELECT rows FROM {from} WHERE n = 7"));
    let workers = 0..world.shape.workers;
    for (worker, read) in workers.clone().flat_map(|w| reads.iter().map(move |read| (w, read))) {
        let (network, read) = (world.network.clone(), read.clone());
        let rows = world.perform("a stale read", async move {
            let client = sql::connect(&network, Name::Worker(worker)).await?;
            anyhow::Ok(client.query_one(&read, &[]).await?.get::<_, i64>(0))
        })??;
        ensure!(rows == 2, "worker {worker} counts {rows} rows");
    }
    world.run_for((began + BOUND).saturating_sub(world.now()));
    for (worker, read) in workers.zip(reads.iter().cycle()) {
        expect_refusal(world, worker, read)?;
    }
    Ok("every worker answered, and then refused".to_owned())
}

/// Keeps a change to the planner from leaving one of these ways untested under faults.
fn every_way_to_answer(world: &mut World) -> Result<String> {
    /// A read, and what its explanation must mention.
    const WAYS: [(&str, &[&str]); 7] = [
        ("keyed_posts WHERE id = 1", &["Scan posts (id)"]),
        ("keyed_totals WHERE round = 1", &["groups of accounts", "min(", "max("]),
        ("keyed_weighted WHERE round = 1", &["rows of posts joined to accounts", "groups of"]),
        ("keyed_most_voted WHERE round = 1", &["groups of votes", "rows of posts joined to"]),
        ("keyed_timeline WHERE round = 1", &["by merging lists"]),
        ("panel_totals WHERE panel = 1", &["groups of gauges", "min(", "max("]),
        ("ranked_gauges WHERE panel = 1 ORDER BY worth DESC LIMIT 3", &["rows of gauges"]),
    ];
    // There are fewer recipes than this, so it has them all.
    let workload = Workload::new(Gateways::of(world), Config { recipes: 100, ..Config::new(0) });
    world.perform("the schema is created", async move { workload.set_up().await })??;
    for (read, marks) in WAYS {
        let network = world.network.clone();
        let plan = world.perform("a read is explained", async move {
            let client = sql::connect(&network, Name::Worker(0)).await?;
            client.batch_execute("SET weir.consistency = 'strict'").await?;
            let lines = client.query(&format!("EXPLAIN SELECT * FROM {read}"), &[]).await?;
            anyhow::Ok(Vec::from_iter(lines.iter().map(|line| line.get::<_, &str>(0))).join("\n"))
        })??;
        ensure!(marks.iter().all(|mark| plan.contains(mark)), "{read} lacks {marks:?}:\n{plan}");
    }
    Ok(format!("{} reads are planned as intended", WAYS.len()))
}
