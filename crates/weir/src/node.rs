//! `weir node`: one voter or worker, from its flags to its exit.
//!
//! A node exits only when it is told to, when it cannot start, or when an invariant breaks: a panic on
//! any thread ends the whole process, so that no half of a node goes on answering.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join;
use rustix::fs::Mode;
use rustix::process::{Resource, getrlimit, setrlimit, umask};
use tokio::net::TcpListener;
use weir_log::{FileDisk, FolderMark, LogCopy, ReceiptFile, Voter};
use weir_net::{Address, Endpoint, Host};
use weir_store::EngineError;
use weir_store_rocks::RocksEngine;
use weir_worker::{Config, Worker};

use crate::admin::Voters;
use crate::folder::Folder;
use crate::hangup::Hangups;
use crate::http::Pages;
use crate::resources::{Connections, Limits, Memory, watch_resident_size};
use crate::salvage::LastStop;
use crate::security::resolve;
use crate::set_aside;

/// If this is set, the node exits when its standard input closes, as it does when its parent dies.
pub const EXIT_WITH_STDIN: &str = "WEIR_EXIT_WITH_STDIN";
/// A node that finds no successor in this time stops all the same.
const HAND_OVER_WAIT: Duration = Duration::from_secs(2);
/// A disk that is full or stalled may never end a flush.
const SAVE_WAIT: Duration = Duration::from_millis(2500);
pub const DEFAULT_ZONE: &str = "default";
pub const LOG_FOLDER: &str = "log";
pub const STORE_FOLDER: &str = "store";
pub const LOG_COPY_FOLDER: &str = "log-copy";
/// A worker's checkpoint of heavy keys, which can always be deleted.
const CHECKPOINT_FOLDER: &str = "heavy-keys";
/// A file that has the next start set the store aside, under the name that it holds.
pub const SET_ASIDE: &str = "set-aside";
/// Set in the environment of a worker that has run itself again.
const RUN_AGAIN: &str = "WEIR_RUN_AGAIN";
/// On Linux, the program that this process runs, even if it has been deleted.
const OWN_PROGRAM: &str = "/proc/self/exe";
/// Clients wait this long for a worker that has yet to learn its id, and are then told so.
const START_WAIT: Duration = Duration::from_secs(1);
const REOPEN_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Node {
    /// The node's folder. It may be intact, empty or an old copy. A worker's may come from another address.
    #[arg(long)]
    pub dir: PathBuf,
    /// Where to listen for other nodes.
    #[arg(long, value_name = "HOST:PORT", value_parser = Address::from_str)]
    pub listen: Address,
    /// Where a worker listens for SQL clients.
    #[arg(long, value_name = "HOST:PORT", value_parser = Address::from_str)]
    pub sql: Address,
    /// Where to serve the dashboard, /metrics and /ready.
    #[arg(long, value_name = "HOST:PORT", value_parser = Address::from_str)]
    pub http: Address,
    #[command(flatten)]
    pub voters: Voters,
    /// The address by which other nodes know this one [default: --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = Address::from_str)]
    pub advertise: Option<Address>,
    /// What this node may fail together with. A shard's replicas go to different zones.
    #[arg(long, value_name = "NAME", default_value = DEFAULT_ZONE)]
    pub zone: String,
    /// How many SQL clients a worker serves at once.
    #[arg(long, value_name = "N", default_value_t = weir_postgres::MAX_CONNECTIONS)]
    pub max_connections: usize,
    #[command(flatten)]
    pub limits: Limits,
}

/// What a node runs, once it has started.
pub enum Role {
    Voter(Voter),
    Worker(Worker),
}

impl Role {
    pub fn is_ready(&self) -> bool {
        match self {
            Role::Voter(voter) => voter.is_ready(),
            Role::Worker(worker) => worker.is_ready(),
        }
    }

    async fn hand_over(&self) {
        match self {
            Role::Voter(voter) => voter.hand_over().await,
            Role::Worker(worker) => worker.hand_over().await,
        }
    }
}

impl Node {
    pub fn run(self) -> Result<()> {
        let hangups = Hangups::catch()?;
        for (flag, at) in [("--listen", &self.listen), ("--sql", &self.sql), ("--http", &self.http)]
        {
            self.voters.security.check(flag, std::slice::from_ref(at))?;
        }
        let (address, memory) = (self.address()?, self.limits.memory()?);
        crate::logging::start()?;
        prepare_process();
        #[cfg(target_os = "linux")]
        if self.voters.all()?.contains(&address) {
            crate::cores::shorten_slices();
        }
        let folder = lock_folder(&self.dir)?;
        // Its files hold the rows and the passwords' verifiers.
        umask(Mode::RWXG | Mode::RWXO);
        crate::upgrade::adopt(&folder)?;
        folder.keep_private(&[LOG_FOLDER, STORE_FOLDER, LOG_COPY_FOLDER, CHECKPOINT_FOLDER]);
        crate::block_on(self.threads(&address)?, self.serve(address, &folder, memory, hangups))?;
        // Without unlocking the folder or running C++ destructors under threads that still write.
        signal_hook::low_level::exit(0)
    }

    /// A voter's work is one chain of small steps, and waking another thread for each costs more than the step.
    /// Its disk and its large entries have threads of their own.
    fn threads(&self, address: &Address) -> Result<usize> {
        Ok(if self.voters.all()?.contains(address) { 1 } else { self.limits.threads(1) })
    }

    /// Where other nodes reach it. A voter's address is spelled as in `--log`, since that is how all others know it.
    pub fn address(&self) -> Result<Address> {
        let (own, voters) = (self.advertise.as_ref().unwrap_or(&self.listen), self.voters.all()?);
        if voters.contains(own) {
            return Ok(own.clone());
        }
        let resolved = resolve(own);
        ensure!(
            !resolved.iter().any(|at| at.ip().is_unspecified()),
            "other nodes cannot reach this one at {own}: pass --advertise HOST:PORT"
        );
        let is_own = |voter: &&Address| resolve(voter).iter().any(|at| resolved.contains(at));
        Ok(voters.iter().find(is_own).unwrap_or(own).clone())
    }

    async fn serve(
        &self,
        address: Address,
        folder: &Folder,
        memory: Memory,
        hangups: Hangups,
    ) -> Result<()> {
        let stop = crate::stop_requested()?;
        let (host, role) = (self.voters.security.host()?, Arc::new(OnceLock::new()));
        hangups.on_each(self.voters.security.reloader(&host, &address))?;
        tokio::spawn(crate::security::watch_expiry(host.clone()));
        host.limit_pending(connections(&memory).pending);
        let endpoint = Endpoint::bind(host.clone(), &self.listen, address)
            .await
            .with_context(|| format!("cannot bind --listen {}", self.listen))?;
        // Workers may move once the format is raised, so a worker's store must have saved its id first.
        endpoint.withhold_format(!self.voters.all()?.contains(endpoint.address()));
        let http = TcpListener::bind(self.http.as_str())
            .await
            .with_context(|| format!("cannot bind --http {}", self.http))?;
        let voters = self.voters.all()?.to_vec();
        let pages =
            Pages { host: host.clone(), endpoint: endpoint.clone(), voters, role: role.clone() };
        let loopback = self.voters.security.relies_on_loopback().then(|| self.http.clone());
        tokio::spawn(pages.serve(http, loopback));
        tokio::spawn(crate::resources::export(host.clone(), folder.join(""), memory.total));

        let mut mark = None;
        let run = async {
            let started;
            (started, mark) = self.start(host.clone(), endpoint, folder, memory).await?;
            match role.get_or_init(|| started) {
                Role::Worker(worker) => tokio::select! {
                    head = worker.stream().until_superseded() => {
                        // Nothing in its memory can be trusted: the log gives the same positions to other entries.
                        set_aside::prepare(folder, worker, head).await.and_then(|()| run_again())
                    }
                    () = worker.until_stranded() => {
                        tracing::warn!("no peer has a shard of the stale store; starting again");
                        run_again()
                    }
                },
                Role::Voter(_) => std::future::pending().await,
            }
        };
        tokio::select! {
            failure = run => return failure,
            () = stop => tracing::info!("stopping"),
        }
        if let Some(Role::Worker(worker)) = role.get() {
            worker.sessions().drain().await;
        }
        let hand_over = async {
            if let Some(role) = role.get()
                && tokio::time::timeout(HAND_OVER_WAIT, role.hand_over()).await.is_err()
            {
                tracing::warn!("no other node took over");
            }
        };
        let catch_up = async {
            let Some(Role::Worker(worker)) = role.get() else { return None };
            tokio::time::timeout(HAND_OVER_WAIT, LastStop::ask(worker.stream())).await.ok()?
        };
        let (last_stop, ()) = join(catch_up, hand_over).await;
        if let (Some(Role::Worker(worker)), Some(mark)) = (role.get(), mark)
            && let saving = mark.stop(&host, worker.stream(), worker.shards().save())
            && let saving = join(saving, LastStop::write(last_stop, &host, folder))
            && tokio::time::timeout(SAVE_WAIT, saving).await.is_err()
        {
            tracing::warn!("the store was not flushed in time; the next start will replay the log");
        }
        Ok(())
    }

    /// Gives a worker with the mark of its folder.
    async fn start(
        &self,
        host: Host,
        endpoint: Endpoint,
        folder: &Folder,
        memory: Memory,
    ) -> Result<(Role, Option<FolderMark>)> {
        let (address, voters) = (endpoint.address().clone(), self.voters.all()?.to_vec());
        let (log, store) = (folder.join(LOG_FOLDER), folder.join(STORE_FOLDER));
        let (dir, threads) = (self.dir.display(), self.threads(&address)?);
        if voters.contains(&address) {
            ensure!(!store.exists(), "{dir} is a worker's folder, but {address} is in --log");
            tracing::info!(%address, %dir, threads, "starting a voter");
            let disk = FileDisk::open(host.clone(), log).context("cannot open the log")?;
            let receipt = ReceiptFile::open(&folder.join("")).unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot keep a receipt, so a crash will count as a reboot");
                ReceiptFile::default()
            });
            let voter =
                Voter::start(host, endpoint, Box::new(disk), receipt, voters, memory.usable).await;
            // A voter leases nothing, but its threads too must return freed pages when it is large.
            if let Err(error) = watch_resident_size(memory.total, weir_types::Memory::new(0)) {
                tracing::warn!(%error, "cannot watch the resident size");
            }
            return Ok((Role::Voter(voter.context("cannot start the voter")?), None));
        }
        ensure!(!log.exists(), "{dir} is a voter's folder, but {address} is not in --log");
        tracing::info!(%address, sql = %self.sql, %dir, threads, ?memory, "starting a worker");
        let sql = host.listen(&self.sql).await;
        let sql = sql.with_context(|| format!("cannot bind --sql {}", self.sql))?;
        set_aside::carry_out(folder).context("cannot set the store aside")?;
        LastStop::forget(folder).context("cannot remove the record of the last stop")?;
        let mark = weir_store_rocks::has_store(&store)
            .and_then(|has_store| FolderMark::open(&folder.join(""), has_store))
            .context("cannot read the folder's mark")?;
        mark.serve(&endpoint);
        crate::idle_time::start(&host);
        let copy_disk = FileDisk::for_copy(host.clone(), &folder.join(LOG_COPY_FOLDER));
        let config = Config {
            voters,
            zone: self.zone.clone(),
            memory_bytes: memory.work,
            view_memory_bytes: memory.views,
            row_cache_bytes: memory.rows,
            threads,
            keeping: forced_keeping()?,
            log_copy: LogCopy::new(host.clone(), Box::new(copy_disk)),
            checkpoints: Arc::new(FileDisk::for_copy(
                host.clone(),
                &folder.join(CHECKPOINT_FOLDER),
            )),
        };
        let turn_away = async {
            tokio::time::sleep(START_WAIT).await;
            weir_postgres::turn_away(&*sql, &host).await
        };
        let start = async {
            match open_store(&host, &store, memory.engine).await? {
                Some(engine) => {
                    Ok(weir_worker::start(host.clone(), endpoint, Arc::new(engine), config).await?)
                }
                None => Err(wait_for_room(&host, endpoint, (&store, memory.engine), config).await),
            }
        };
        let worker = tokio::select! {
            worker = start => worker,
            never = turn_away => never,
        };
        let worker = worker.context("cannot start the worker")?;
        set_aside::report(host.clone(), worker.stream().clone(), folder.join(""))
            .context("cannot list the folder")?;
        tokio::spawn(crate::old_tail::remove(worker.stream().clone(), folder.join("")));
        tokio::spawn(mark.clone().follow(host, worker.stream().clone()));
        if let Err(error) = watch_resident_size(memory.total, worker.memory().clone()) {
            tracing::warn!(%error, "cannot watch the resident size; going by estimates alone");
        }
        #[cfg(target_os = "linux")]
        if let Err(error) = crate::cores::start() {
            tracing::warn!(%error, "cannot give threads cores of their own");
        }
        let sessions = self.max_connections.min(connections(&memory).sessions);
        if sessions < self.max_connections {
            tracing::info!(sessions, "the limit on open files allows fewer than --max-connections");
        }
        tokio::spawn(weir_postgres::serve(sql, worker.clone(), sessions));
        Ok((Role::Worker(worker), Some(mark)))
    }
}

/// Runs this program again in the same process. It returns only if that fails.
fn run_again() -> Result<()> {
    #[cfg(target_os = "linux")]
    crate::cores::unpin();
    // Its file has no name any more if it has been replaced, as by an upgrade.
    let program = std::env::current_exe().ok().filter(|path| path.exists());
    let mut again = std::process::Command::new(program.unwrap_or(OWN_PROGRAM.into()));
    let mut args = std::env::args_os();
    again.arg0(args.next().unwrap_or_default()).args(args).env(RUN_AGAIN, "");
    Err(again.exec()).context("cannot start over")
}

/// A worker that has run itself again may still have the fault that made it, such as a disk that has turned
/// read-only. Nobody is there to be told, and perhaps nobody to start it once more, so it waits.
fn lock_folder(path: &Path) -> Result<Folder> {
    loop {
        match Folder::lock(path) {
            Err(error) if std::env::var_os(RUN_AGAIN).is_some() => {
                tracing::error!(
                    error = format!("{error:#}"),
                    "cannot lock the folder; trying again"
                );
                std::thread::sleep(REOPEN_PAUSE);
            }
            locked => return locked,
        }
    }
}

/// It waits as [`lock_folder`] does. It gives no store if the disk is full.
async fn open_store(host: &Host, path: &Path, memory_bytes: u64) -> Result<Option<RocksEngine>> {
    loop {
        let path = path.to_owned();
        match host.blocking(move || RocksEngine::open_if_room(path, memory_bytes)).await {
            Err(error @ EngineError::Full(_)) => {
                tracing::error!(%error, "the disk is full; waiting for space");
                return Ok(None);
            }
            Err(error) if std::env::var_os(RUN_AGAIN).is_some() => {
                tracing::error!(%error, "cannot open the store; trying again");
                tokio::time::sleep(REOPEN_PAUSE).await;
            }
            opened => {
                let engine = opened.context("cannot open the store")?;
                engine.draw_on(host.bulk().clone());
                return Ok(Some(engine));
            }
        }
    }
}

/// Speaks to the voters for the store at `path` until that can be opened, and then starts over. It returns only if that fails.
async fn wait_for_room(
    host: &Host,
    endpoint: Endpoint,
    (path, memory_bytes): (&Path, u64),
    config: Config,
) -> anyhow::Error {
    let stand_by = |records| weir_store::stand_by(host.clone(), endpoint, records, config.stream());
    if let Err(error) = weir_store_rocks::read_records(path).and_then(stand_by) {
        tracing::error!(%error, "cannot tell the voters what the store has");
    }
    loop {
        tokio::time::sleep(REOPEN_PAUSE).await;
        match open_store(host, path, memory_bytes).await.map(|engine| engine.is_some()) {
            Ok(false) => {}
            Ok(true) => return run_again().expect_err("it does not return otherwise"),
            Err(error) => return error,
        }
    }
}

fn connections(memory: &Memory) -> Connections {
    Connections::within(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX), memory)
}

/// The way of keeping keys that a test has forced on every node that it starts, if it has.
fn forced_keeping() -> Result<weir_worker::Keeping> {
    let name = std::env::var("WEIR_TEST_KEEPING").ok();
    name.map_or(Ok(Default::default()), |name| name.parse().map_err(anyhow::Error::msg))
}

/// Sets up what belongs to the whole process: its ways to end and open files.
fn prepare_process() {
    #[cfg(training)]
    crate::training::start();

    if std::env::var_os(EXIT_WITH_STDIN).is_some() {
        std::thread::spawn(|| {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            signal_hook::low_level::exit(1);
        });
    }

    let mut files = getrlimit(Resource::Nofile);
    files.current = files.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, files) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
