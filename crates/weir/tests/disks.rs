//! Real processes on disks that fill up, rot, or belong to somebody else.

#[path = "disks/forgotten.rs"]
mod forgotten;
#[path = "disks/last_writes.rs"]
mod last_writes;
#[path = "disks/log_copies.rs"]
mod log_copies;
#[path = "disks/lost_chunks.rs"]
mod lost_chunks;
#[path = "disks/set_aside.rs"]
mod set_aside;

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::ensure;
use weir_harness::{Cluster, Node, Options, text_rows, wait_for};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY, body text);
    CREATE MATERIALIZED VIEW tally AS SELECT count(*), sum(id) FROM notes";

fn insert(from: u32, to: u32) -> String {
    format!("INSERT INTO notes SELECT n, md5(n::text) FROM generate_series({from}, {to}) n")
}

/// Checks that `worker` finds the notes from 1 to `count`, in the table and in the view.
fn assert_notes(worker: &Node, count: u64) {
    let expected = [[count, count * (count + 1) / 2].map(|n| Some(n.to_string()))];
    for query in ["SELECT count(*), sum(id) FROM notes WHERE body = md5(id::text)", "TABLE tally"] {
        let rows = wait_for("an answer", || {
            let mut client = worker.connect()?;
            client.batch_execute("SET weir.consistency = 'strict'")?;
            text_rows(&mut client, query)
        });
        assert_eq!(rows.unwrap(), expected, "{query}");
    }
}

fn wait_for_log(node: &Node, words: &str) {
    wait_for(words, || {
        ensure!(node.log().contains(words));
        Ok(())
    })
    .unwrap();
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// A small file system over a node's folder.
struct SmallDisk(PathBuf);

impl SmallDisk {
    fn mount(node: &mut Node) -> SmallDisk {
        node.kill().unwrap();
        fs::create_dir_all(node.dir()).unwrap();
        let mut mount = Command::new("mount");
        assert!(
            mount
                .args(["-t", "tmpfs", "-o", "size=128m", "tmpfs"])
                .arg(node.dir())
                .status()
                .unwrap()
                .success()
        );
        node.start().unwrap();
        SmallDisk(node.dir().into())
    }

    fn fill(&self) {
        let ballast = fs::File::options().create(true).append(true).open(self.0.join("ballast"));
        let mut ballast = ballast.unwrap();
        let error = std::io::copy(&mut std::io::repeat(1), &mut ballast).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    }

    fn free(&self) {
        fs::remove_file(self.0.join("ballast")).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[test]
fn full_disks_lose_nothing_and_heal_when_space_returns() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("not run: only root can mount a small disk");
    }
    let mut cluster = Cluster::launch(Options::new(WEIR)).unwrap();
    let nodes = cluster.voters[..2].iter_mut().chain(&mut cluster.workers[1..]);
    let disks: Vec<_> = nodes.map(SmallDisk::mount).collect();
    cluster.init().unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(NOTES).unwrap();
    client.batch_execute(&insert(1, 2000)).unwrap();

    // Writes go on while one replica is full. Then most are, with that write still in memory, and one of
    // them starts that way.
    disks[3].fill();
    client.batch_execute(&insert(2001, 4000)).unwrap();
    disks[2].fill();
    cluster.workers[2].kill().unwrap();
    disks[3].fill();
    cluster.workers[2].start().unwrap();
    cluster.workers[1..].iter().for_each(|worker| wait_for_log(worker, "No space"));

    // Most replicas have room again, but most voters are full. A write now waits, or its outcome is unknown.
    disks[2].free();
    let no_change = "UPDATE notes SET body = body WHERE id = 1";
    wait_for("room on most replicas", || Ok(client.batch_execute(no_change)?)).unwrap();
    disks[..2].iter().for_each(SmallDisk::fill);
    let writer = std::thread::spawn(move || {
        let again = format!("{} ON CONFLICT DO NOTHING", insert(4001, 6000));
        wait_for("the write", || Ok(client.batch_execute(&again)?)).unwrap();
    });
    cluster.voters[..2].iter().for_each(|voter| wait_for_log(voter, "disk is full"));
    assert!(!writer.is_finished(), "a write was acknowledged that no majority could hold");

    [0, 1, 3].iter().for_each(|&disk| disks[disk].free());
    writer.join().unwrap();
    cluster.wait_healthy().unwrap();
    cluster.check_alive().unwrap();
    cluster.workers[0].kill().unwrap();
    cluster.workers[1..].iter().for_each(|worker| assert_notes(worker, 6000));
}

#[test]
fn a_worker_that_is_too_full_to_open_its_store_does_not_keep_the_log_down() {
    let Some((mut cluster, disks)) = cramped(3, 1) else { return };
    cluster.workers[0].connect().unwrap().batch_execute(&insert(1, 5)).unwrap();
    cluster.wait_healthy().unwrap();
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|it| it.power_off().unwrap());
    fs::remove_file(disks[0].0.join("store/1/room-to-open")).unwrap();
    disks[0].fill();
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|it| it.start().unwrap());
    let again = insert(6, 10) + " ON CONFLICT DO NOTHING";
    wait_for("a write", || Ok(cluster.workers[0].connect()?.batch_execute(&again)?)).unwrap();
    wait_for("the status to name the disk", || {
        let (status, full) = (cluster.status()?, cluster.workers[2].listen());
        ensure!(status["problems"].to_string().contains(&format!("{full} has a full disk")));
        Ok(())
    })
    .unwrap();
    disks[0].free();
    cluster.wait_healthy().unwrap();
    assert_notes(&cluster.workers[2], 10);
}

#[test]
fn status_names_a_full_disk() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("not run: only root can mount a small disk");
    }
    let mut cluster = Cluster::launch(Options::new(WEIR)).unwrap();
    let nodes = cluster.voters.iter_mut().chain(&mut cluster.workers[..1]);
    let disks: Vec<_> = nodes.map(SmallDisk::mount).collect();
    cluster.init().unwrap();
    let mut client = cluster.workers[1].connect().unwrap();
    client.batch_execute(NOTES).unwrap();

    // The leader commits with the disks of its followers, so nothing else shows that its own is full.
    let leader = cluster.leader().unwrap();
    let full = [
        (&disks[leader], "voter", &cluster.voters[leader]),
        (&disks[3], "worker", &cluster.workers[0]),
    ];
    full.iter().for_each(|(disk, ..)| disk.fill());
    client.batch_execute(&insert(1, 2000)).unwrap();
    for (_, role, node) in full {
        let problem = format!("{role} {} has a full disk", node.listen());
        wait_for(&problem, || {
            let status = cluster.status()?;
            ensure!(status["problems"].to_string().contains(&problem), "{status}");
            assert!(
                status["healthy"] == false && status["advice"].to_string().contains("Make room")
            );
            let text = cluster.command("status").output()?;
            ensure!(!text.status.success() && String::from_utf8(text.stdout)?.contains(&problem));
            Ok(())
        })
        .unwrap();
    }
    full.iter().for_each(|(disk, ..)| disk.free());
    cluster.wait_healthy().unwrap();
}

/// Loads the notes from 1 to `count` by a staged `COPY`, each with `body`.
fn load(worker: &Node, count: u64, body: impl Fn() -> String) -> Result<u64, postgres::Error> {
    let mut client = worker.connect().unwrap();
    client.batch_execute("SET weir.copy = 'staged'; SET statement_timeout = '90s'")?;
    let mut copy = client.copy_in("COPY notes FROM STDIN")?;
    // If the load has failed, its end says why.
    let _ = (1..=count).try_for_each(|id| writeln!(copy, "{id}\t{}", body()));
    copy.finish()
}

fn count_notes(worker: &Node) -> String {
    let count = "SELECT count(*) FROM notes";
    let rows = wait_for("a count", || text_rows(&mut worker.connect()?, count)).unwrap();
    rows[0][0].clone().unwrap()
}

#[test]
fn a_worker_with_no_room_for_a_load_waits_and_goes_on() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("not run: only root can mount a small disk");
    }
    let mut cluster = Cluster::launch(Options::new(WEIR)).unwrap();
    let disk = SmallDisk::mount(&mut cluster.workers[2]);
    cluster.init().unwrap();
    cluster.workers[0].connect().unwrap().batch_execute(NOTES).unwrap();
    cluster.wait_healthy().unwrap();

    disk.fill();
    assert_eq!(load(&cluster.workers[0], 1000, String::new).unwrap(), 1000);
    wait_for_log(&cluster.workers[2], "No space");
    disk.free();
    cluster.check_alive().unwrap();
    cluster.wait_healthy().unwrap();
    cluster.workers[..2].iter_mut().for_each(|worker| worker.kill().unwrap());
    assert_eq!(count_notes(&cluster.workers[2]), "1000");
}

#[test]
fn a_load_that_is_too_large_for_the_disks_fails_and_harms_nothing() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("not run: only root can mount a small disk");
    }
    let mut cluster = Cluster::launch(Options { workers: 1, ..Options::new(WEIR) }).unwrap();
    let _disk = SmallDisk::mount(&mut cluster.workers[0]);
    cluster.init().unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(NOTES).unwrap();

    let noise = || (0..64).map(|_| format!("{:032x}", rand::random::<u128>())).collect();
    let error = load(&cluster.workers[0], 100_000, noise).unwrap_err();
    assert_eq!(error.code().map(|code| code.code()), Some("53100"), "{error:?}");
    client.batch_execute(&insert(1, 10)).unwrap();
    assert_notes(&cluster.workers[0], 10);
}

#[test]
fn a_disk_that_inserts_have_filled_is_freed_by_dropping_the_table() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("not run: only root can mount a small disk");
    }
    let mut cluster = Cluster::launch(Options { workers: 1, ..Options::new(WEIR) }).unwrap();
    let disk = SmallDisk::mount(&mut cluster.workers[0]);
    fs::write(disk.0.join("ballast"), vec![1; 64 << 20]).unwrap();
    cluster.init().unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(NOTES).unwrap();
    client.batch_execute("CREATE TABLE noise (id serial PRIMARY KEY, body bytea)").unwrap();

    let error = loop {
        let mut noise = vec![0u8; 100_000];
        rand::fill(&mut noise[..]);
        if let Err(error) = client.execute("INSERT INTO noise (body) VALUES ($1)", &[&noise]) {
            break error;
        }
        // The reserve is for what is written while word of a full disk spreads.
        std::thread::sleep(std::time::Duration::from_millis(30));
    };
    assert_eq!(error.code().map(|code| code.code()), Some("53100"), "{error:?}");
    wait_for("the drop", || Ok(client.batch_execute("DROP TABLE IF EXISTS noise")?)).unwrap();
    wait_for("room", || {
        let files = files(&disk.0.join("store")).into_iter().flat_map(fs::metadata);
        ensure!(files.map(|file| file.len()).sum::<u64>() < 16 << 20);
        Ok(client.batch_execute(&format!("{} ON CONFLICT DO NOTHING", insert(1, 10)))?)
    })
    .unwrap();
    assert_notes(&cluster.workers[0], 10);
}

/// A cluster whose last `small` workers have 64 MiB free, with the notes and an empty table `noise`.
fn cramped(workers: usize, small: usize) -> Option<(Cluster, Vec<SmallDisk>)> {
    cramped_with(Options { workers, ..Options::new(WEIR) }, small)
}

fn cramped_with(options: Options, small: usize) -> Option<(Cluster, Vec<SmallDisk>)> {
    if !rustix::process::geteuid().is_root() {
        eprintln!("not run: only root can mount a small disk");
        return None;
    }
    let (ample, mut cluster) = (options.workers - small, Cluster::launch(options).unwrap());
    let disks = Vec::from_iter(cluster.workers[ample..].iter_mut().map(SmallDisk::mount));
    disks.iter().for_each(|disk| fs::write(disk.0.join("ballast"), vec![1; 64 << 20]).unwrap());
    cluster.init().unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(NOTES).unwrap();
    client.batch_execute("CREATE TABLE noise (id serial PRIMARY KEY, n int, body bytea)").unwrap();
    Some((cluster, disks))
}

/// Adds about so many MB that cannot be compressed, by one statement.
fn add_noise(client: &mut postgres::Client, mb: usize) -> Result<u64, postgres::Error> {
    let mut rows = vec![vec![0u8; 100_000]; mb * 10];
    rows.iter_mut().for_each(|row| rand::fill(&mut row[..]));
    client.execute("INSERT INTO noise (body) SELECT unnest($1::bytea[])", &[&rows])
}

fn assert_disk_full<T: std::fmt::Debug>(outcome: Result<T, postgres::Error>) {
    let error = outcome.unwrap_err();
    assert_eq!(error.code().map(|code| code.code()), Some("53100"), "{error:?}");
}

/// Waits until the cluster is healthy, and the last worker has a new write.
fn assert_freed(cluster: &mut Cluster) {
    let (worker, again) = (&cluster.workers[0], insert(1, 10) + " ON CONFLICT DO NOTHING");
    wait_for("room", || Ok(worker.connect()?.batch_execute(&again)?)).unwrap();
    cluster.wait_healthy().unwrap();
    assert_notes(cluster.workers.last().unwrap(), 10);
}

#[test]
fn no_write_and_no_burst_takes_more_room_than_most_replicas_have() {
    let Some((mut cluster, _disks)) = cramped(3, 2) else { return };
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(&"CREATE INDEX ON noise (n);".repeat(7)).unwrap();
    assert_disk_full(add_noise(&mut client, 10));
    std::thread::scope(|scope| {
        for mut client in (0..8).map(|_| cluster.workers[0].connect().unwrap()) {
            scope.spawn(move || {
                assert_disk_full((0..10).try_for_each(|_| add_noise(&mut client, 1).map(drop)));
            });
        }
    });
    client.batch_execute("TRUNCATE noise").unwrap();
    wait_for("room for more", || Ok(add_noise(&mut client, 2)?)).unwrap();
    assert_freed(&mut cluster);
}

#[test]
fn workers_on_one_disk_do_not_each_count_all_its_room() {
    let Some((mut cluster, disks)) = cramped(3, 1) else { return };
    for (number, worker) in cluster.workers[..2].iter_mut().enumerate() {
        worker.kill().unwrap();
        let target = disks[0].0.join(format!("guest-{number}"));
        assert!(Command::new("mv").args([worker.dir(), &target]).status().unwrap().success());
        std::os::unix::fs::symlink(target, worker.dir()).unwrap();
        worker.start().unwrap();
        worker.wait_ready().unwrap();
    }
    cluster.wait_healthy().unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    // It would fit once, but not three times.
    assert_disk_full(add_noise(&mut client, 14));
    assert_freed(&mut cluster);
}

/// The size of the nameless file by which a worker's store holds room.
fn held_bytes(worker: &Node) -> anyhow::Result<u64> {
    let open = fs::read_dir(format!("/proc/{}/fd", worker.pid().unwrap()))?.flatten();
    let is_held =
        |it: &PathBuf| fs::read_link(it).is_ok_and(|to| to.ends_with("ballast (deleted)"));
    open.map(|it| it.path()).filter(is_held).map(|it| Ok(fs::metadata(it)?.len())).sum()
}

#[test]
fn a_disk_that_another_program_fills_after_a_write_is_freed_by_deleting_rows() {
    let Some((mut cluster, disks)) = cramped(1, 1) else { return };
    let mut client = cluster.workers[0].connect().unwrap();
    (0..8).for_each(|_| assert_eq!(add_noise(&mut client, 4).unwrap(), 40));
    assert_eq!(client.execute("SELECT FROM noise", &[]).unwrap(), 320);
    // The rows take 30.5 MiB, and the reserve is 16 MiB. A compaction, or the copy of the log, may take as much for a moment.
    wait_for("the room to be claimed", || {
        let disk = rustix::fs::statvfs(&disks[0].0)?;
        ensure!(disk.f_bavail * disk.f_frsize < 19 << 20);
        ensure!(held_bytes(&cluster.workers[0])? >= 16 << 20);
        Ok(())
    })
    .unwrap();
    // The worker makes room by removing its copy of the log, and the other program takes that too.
    wait_for("a full disk", || {
        disks[0].fill();
        ensure!(cluster.workers[0].log().contains("disk is full"));
        Ok(())
    })
    .unwrap();
    for n in 0..4 {
        let delete = format!("DELETE FROM noise WHERE id <= {}", 80 * (n + 1));
        wait_for("a deletion", || Ok(client.batch_execute(&delete)?)).unwrap();
    }
    wait_for("room for more", || Ok(add_noise(&mut client, 4)?)).unwrap();
    assert_freed(&mut cluster);
}

#[test]
fn one_small_disk_stops_no_write_and_is_freed_by_a_drop_that_it_could_not_reach() {
    let Some((mut cluster, _disks)) = cramped(3, 1) else { return };
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute("ALTER SYSTEM SET weir.give_up_after = '5s'").unwrap();
    (0..30).for_each(|_| assert_eq!(add_noise(&mut client, 4).unwrap(), 40));
    wait_for_log(&cluster.workers[2], "No space");
    client.batch_execute("DROP TABLE noise").unwrap();
    assert_freed(&mut cluster);
}

#[test]
fn the_shards_of_a_dead_worker_wait_for_a_disk_that_has_room_only_for_writes() {
    let Some((mut cluster, disks)) = cramped(4, 1) else { return };
    cluster.await_newest_format().unwrap();
    // A store keeps no more room for writes than it has stored.
    let mut client = cluster.workers[0].connect().unwrap();
    for _ in 0..6 {
        wait_for("room", || Ok(add_noise(&mut client, 4)?)).unwrap();
    }
    let room = wait_for("a measure with the rows and the ballast", || {
        let metrics = cluster.workers[3].metrics()?;
        ensure!(metrics.get("weir_store_disk_bytes")? as usize >= 14 << 20);
        let room = metrics.get("weir_store_room_bytes")? as usize;
        ensure!((16 << 20..64 << 20).contains(&room));
        Ok(room)
    });
    // That leaves half as much as the reserve.
    fs::write(disks[0].0.join("more"), vec![1; room.unwrap() - (8 << 20)]).unwrap();
    client.batch_execute("ALTER SYSTEM SET weir.give_up_after = '5s'").unwrap();
    let problem = format!("worker {} has too little room", cluster.workers[3].listen());
    cluster.workers.remove(1).kill().unwrap();
    wait_for(&problem, || {
        ensure!(cluster.status()?.to_string().contains(&problem));
        Ok(client.batch_execute(&format!("{} ON CONFLICT DO NOTHING", insert(1, 10)))?)
    })
    .unwrap();
    disks[0].free();
    assert_freed(&mut cluster);
}

fn damage_large_files(disk: &SmallDisk) {
    for file in files(&disk.0.join("store")) {
        let mut bytes = fs::read(&file).unwrap();
        if bytes.len() > 500_000 {
            bytes[200_000..200_064].iter_mut().for_each(|byte| *byte ^= 0x55);
            fs::write(file, bytes).unwrap();
        }
    }
}

#[test]
fn a_damaged_store_that_has_missed_a_load_keeps_the_last_copy_of_its_other_tables() {
    let Some((mut cluster, disks)) = cramped(3, 1) else { return };
    cluster.await_newest_format().unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    for _ in 0..9 {
        wait_for("room", || Ok(add_noise(&mut client, 4)?)).unwrap();
    }
    cluster.workers[2].stop().unwrap();
    assert_eq!(load(&cluster.workers[0], 1000, String::new).unwrap(), 1000);
    for worker in &mut cluster.workers[..2] {
        worker.kill().unwrap();
    }
    damage_large_files(&disks[0]);
    let last = &mut cluster.workers[2];
    last.start().unwrap();
    wait_for_log(last, "missed some of a load");
    wait_for_log(last, "this store is to be replaced");
    // It looks five times a second whether it may go.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(!last.log().contains("emptying the store"));
}

#[test]
fn a_full_store_and_a_damaged_one_do_not_wait_for_each_other() {
    let Some((mut cluster, disks)) = cramped(3, 2) else { return };
    fs::write(disks[1].0.join("more"), vec![1; 40 << 20]).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    for _ in 0..9 {
        wait_for("room", || Ok(add_noise(&mut client, 4)?)).unwrap();
    }
    wait_for_log(&cluster.workers[2], "No space");

    // The other small disk has no room for a second store.
    cluster.workers[1].kill().unwrap();
    damage_large_files(&disks[0]);
    cluster.workers[1].start().unwrap();
    wait_for_log(&cluster.workers[1], "this store is to be replaced");
    client.batch_execute("ALTER SYSTEM SET weir.give_up_after = '5s'").unwrap();
    wait_for_log(&cluster.workers[2], "emptying the store");
    client.batch_execute("DROP TABLE noise").unwrap();
    assert_freed(&mut cluster);
}

#[test]
fn an_index_that_is_too_large_for_the_disks_fails() {
    let Some((mut cluster, _disks)) = cramped(1, 1) else { return };
    let mut client = cluster.workers[0].connect().unwrap();
    (0..8).for_each(|_| assert_eq!(add_noise(&mut client, 4).unwrap(), 40));
    client.batch_execute("SET statement_timeout = '100s'").unwrap();
    assert_disk_full(client.batch_execute("CREATE INDEX ON noise (n)"));
    client.batch_execute("DROP TABLE noise").unwrap();
    assert_freed(&mut cluster);
}

/// To open a named pipe for writing waits for a reader, as a disk that has hung would.
#[test]
fn a_stalled_disk_is_named_and_holds_up_no_load() {
    let cluster = Cluster::start(Options::new(WEIR)).unwrap();
    cluster.workers[0].connect().unwrap().batch_execute(NOTES).unwrap();
    let stalled = &cluster.workers[2];
    let store = stalled.dir().join("store/1");
    let tables = (0..200).map(|n| store.join(format!("{n:06}.sst")));
    let mut pipes = Command::new("mkfifo");
    pipes.args(tables.filter(|table| !table.exists())).status().unwrap();

    assert_eq!(load(&cluster.workers[0], 1000, String::new).unwrap(), 1000);
    let problem = format!("worker {} has a stalled disk", stalled.listen());
    wait_for(&problem, || {
        let status = cluster.status()?;
        ensure!(status["problems"].to_string().contains(&problem), "{status}");
        Ok(())
    })
    .unwrap();
}

/// Writes to `/dev/null` succeed, and its fsync fails.
#[test]
fn a_failed_fsync_stops_the_voter_and_acknowledges_nothing() {
    let mut cluster = Cluster::start(Options { voters: 1, ..Options::new(WEIR) }).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(NOTES).unwrap();
    client.batch_execute(&insert(1, 10)).unwrap();

    let voter = &mut cluster.voters[0];
    let is_segment = |file: &PathBuf| file.extension() == Some("log".as_ref());
    let segment = files(voter.dir()).into_iter().filter(is_segment).max().unwrap();
    let (sound, failing) = (segment.with_extension("sound"), segment.with_extension("failing"));
    fs::hard_link(&segment, &sound).unwrap();
    std::os::unix::fs::symlink("/dev/null", &failing).unwrap();
    fs::rename(failing, &segment).unwrap();
    wait_for("the voter to stop", || {
        ensure!(cluster.check_alive().is_err());
        Ok(())
    })
    .unwrap();
    assert!(cluster.voters[0].log().contains("fsync failed"));
    assert!(client.batch_execute(&insert(11, 11)).is_err());

    cluster.workers.iter_mut().chain(&mut cluster.voters).for_each(|node| drop(node.kill()));
    fs::rename(sound, segment).unwrap();
    cluster.workers.iter_mut().chain(&mut cluster.voters).for_each(|node| node.start().unwrap());
    assert_notes(&cluster.workers[0], 10);
}

#[test]
fn a_rotten_store_is_dropped_and_rebuilt() {
    let mut cluster = Cluster::start(Options::new(WEIR)).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(NOTES).unwrap();
    client.batch_execute(&insert(1, 20_000)).unwrap();
    let dir = cluster.workers[2].dir().to_owned();
    let is_large_table = |file: &PathBuf| {
        file.extension() == Some("sst".as_ref())
            && fs::metadata(file).is_ok_and(|file| file.len() > 100_000)
    };
    // A table file is there before its flush has ended, and a restart would only discard it.
    let written = cluster.status().unwrap()["cluster"]["position"].as_f64().unwrap();
    wait_for("a flush", || {
        ensure!(cluster.workers[2].metrics()?.get("weir_store_durable_position")? > written);
        ensure!(files(&dir).iter().any(is_large_table));
        Ok(())
    })
    .unwrap();

    cluster.workers[2].kill().unwrap();
    for file in files(&dir).into_iter().filter(is_large_table) {
        let mut bytes = fs::read(&file).unwrap();
        let middle = bytes.len() / 3;
        bytes[middle..middle + 64].iter_mut().for_each(|byte| *byte ^= 0x55);
        fs::write(file, bytes).unwrap();
    }
    cluster.workers[2].start().unwrap();
    assert_notes(&cluster.workers[2], 20_000);
    wait_for_log(&cluster.workers[2], "orrupt");

    // Once it has been rebuilt, it can answer alone.
    cluster.wait_healthy().unwrap();
    cluster.workers[..2].iter_mut().for_each(|worker| worker.kill().unwrap());
    assert_notes(&cluster.workers[2], 20_000);
}

#[test]
fn a_disk_of_another_cluster_is_refused_and_left_alone() {
    let [mut ours, mut theirs] = [1, 2].map(|count| {
        let cluster = Cluster::start(Options::new(WEIR)).unwrap();
        let mut client = cluster.workers[0].connect().unwrap();
        client.batch_execute(NOTES).unwrap();
        client.batch_execute(&insert(1, count)).unwrap();
        cluster
    });
    let has_table = |file: &PathBuf| file.extension() == Some("sst".as_ref());
    wait_for("a flush", || {
        ensure!(files(theirs.workers[2].dir()).iter().any(has_table));
        Ok(())
    })
    .unwrap();
    let (stranger, host) = (&mut theirs.workers[2], &mut ours.workers[2]);
    stranger.kill().unwrap();
    host.kill().unwrap();
    fs::remove_dir_all(host.dir()).unwrap();
    fs::rename(stranger.dir(), host.dir()).unwrap();

    host.start().unwrap();
    wait_for_log(host, "belongs to cluster");
    assert!(host.connect().and_then(|mut client| text_rows(&mut client, "TABLE notes")).is_err());
    assert_notes(&ours.workers[0], 1);

    ours.workers[2].kill().unwrap();
    fs::rename(ours.workers[2].dir(), theirs.workers[2].dir()).unwrap();
    theirs.workers[2].start().unwrap();
    assert_notes(&theirs.workers[2], 2);
}

/// Gives a lone, cramped worker 2000 notes and has its next flush fail. The file at `block`, given the
/// folder of its database, cannot be opened until the folder that this returns is removed.
fn strand(worker: &Node, block: impl Fn(&Path) -> PathBuf) -> PathBuf {
    let mut client = worker.connect().unwrap();
    client.batch_execute(&insert(1, 2000)).unwrap();
    // This leaves no room for a second store.
    for _ in 0..64 {
        let mut noise = vec![0u8; 500_000];
        rand::fill(&mut noise[..]);
        wait_for("room", || Ok(client.execute("INSERT INTO noise (body) VALUES ($1)", &[&noise])?))
            .unwrap();
    }

    // Folders take the names of its next files.
    let database =
        fs::read_dir(worker.dir().join("store")).unwrap().next().unwrap().unwrap().path();
    (0..5_000).for_each(|n| drop(fs::create_dir(database.join(format!("{n:06}.sst")))));
    let blocked = block(&database);
    fs::remove_file(&blocked).and_then(|()| fs::create_dir(&blocked)).unwrap();
    // Something to flush. It does not matter if an earlier flush has failed already.
    let _ = client
        .batch_execute("SET statement_timeout = '10s'; CREATE TABLE spare (id int PRIMARY KEY)");
    blocked
}

#[test]
fn a_lone_worker_whose_flush_has_failed_starts_again_by_itself() {
    let Some((mut cluster, _disks)) = cramped(1, 1) else { return };
    let lock = strand(&cluster.workers[0], |database| database.join("LOCK"));
    wait_for_log(&cluster.workers[0], "cannot open the store; trying again");

    fs::remove_dir(&lock).unwrap();
    cluster.wait_healthy().unwrap();
    cluster.check_alive().unwrap();
    assert_notes(&cluster.workers[0], 2000);
}

#[test]
fn a_worker_starts_again_though_its_binary_is_replaced_and_its_folder_cannot_be_written() {
    let folder = tempfile::tempdir_in(Path::new(WEIR).parent().unwrap()).unwrap();
    let binary = folder.path().join("weir");
    fs::hard_link(WEIR, &binary).unwrap();
    let options = Options { workers: 1, ..Options::new(&binary) };
    let Some((mut cluster, _disks)) = cramped_with(options, 1) else { return };
    fs::remove_file(&binary).and_then(|()| fs::hard_link(WEIR, &binary)).unwrap();
    let worker = &cluster.workers[0];
    let lock = strand(worker, |_| worker.dir().join("lock"));
    wait_for_log(worker, "cannot lock the folder; trying again");

    fs::remove_dir(&lock).unwrap();
    cluster.wait_healthy().unwrap();
    cluster.check_alive().unwrap();
    assert_notes(&cluster.workers[0], 2000);
}

/// Copies the folder of a running node, as a crash would leave it.
fn copy_folder(node: &Node) -> PathBuf {
    let copy = node.dir().with_extension("old");
    node.pause().unwrap();
    assert!(Command::new("cp").arg("-a").args([node.dir(), &copy]).status().unwrap().success());
    node.resume().unwrap();
    copy
}

fn restore_folder(node: &Node, copy: &Path) {
    fs::remove_dir_all(node.dir()).and_then(|()| fs::rename(copy, node.dir())).unwrap();
}

fn with_lone_voter() -> Cluster {
    let cluster = Cluster::start(Options { voters: 1, workers: 1, ..Options::new(WEIR) }).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(NOTES).unwrap();
    client.batch_execute(&insert(1, 10)).unwrap();
    cluster
}

#[test]
fn a_lone_voter_whose_log_is_cut_short_gives_up_writes_only_when_forced() {
    let mut cluster = with_lone_voter();
    let store = copy_folder(&cluster.workers[0]);
    let segment = cluster.voters[0].dir().join("log/000000000000.log");
    let length = fs::read(&segment).unwrap().iter().rposition(|&byte| byte != 0).unwrap();
    cluster.workers[0].connect().unwrap().batch_execute(&insert(11, 20)).unwrap();
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.kill().unwrap());
    restore_folder(&cluster.workers[0], &store);
    fs::File::options().write(true).open(segment).unwrap().set_len(length as u64).unwrap();
    cluster.workers[0].start().unwrap();
    for is_running in [false, true] {
        if is_running {
            cluster.voters[0].kill().unwrap();
        }
        cluster.voters[0].start().unwrap();
        wait_for("word of the loss", || {
            let status = cluster.status()?;
            assert!(status["healthy"] == false, "acknowledged writes were dropped in silence");
            ensure!(status["problems"].to_string().contains("lost acknowledged"), "{status}");
            Ok(())
        })
        .unwrap();
    }
    let voter = cluster.voters[0].listen().to_string();
    let forced = cluster.command("force-recovery").arg(voter).output().unwrap();
    let said = String::from_utf8_lossy(&forced.stdout);
    assert!(forced.status.success() && said.contains("Those after that, up to position"), "{said}");
    assert_notes(&cluster.workers[0], 10);
    cluster.voters[0].kill().unwrap();
    cluster.voters[0].start().unwrap();
    cluster.wait_healthy().unwrap();
}

#[test]
fn a_worker_that_was_stopped_gives_an_old_log_all_its_writes() {
    let mut cluster = with_lone_voter();
    let log = copy_folder(&cluster.voters[0]);
    let again = insert(11, 20) + " ON CONFLICT DO NOTHING";
    wait_for("the write", || Ok(cluster.workers[0].connect()?.batch_execute(&again)?)).unwrap();
    assert!(cluster.workers[0].stop().unwrap().success());
    cluster.voters[0].kill().unwrap();
    restore_folder(&cluster.voters[0], &log);
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.start().unwrap());
    assert_notes(&cluster.workers[0], 20);
}

/// The only voter and its first worker go back to copies from before two more workers joined, which are paused.
fn restored_to_before_two_joined() -> Cluster {
    let mut cluster = with_lone_voter();
    let copies = [&cluster.voters[0], &cluster.workers[0]].map(copy_folder);
    (0..2).for_each(|_| _ = cluster.add_worker().unwrap());
    cluster.wait_healthy().unwrap();
    cluster.workers[0].connect().unwrap().batch_execute(&insert(11, 20)).unwrap();
    cluster.workers.iter().for_each(|worker| assert_notes(worker, 20));
    cluster.workers[1..].iter().for_each(|worker| worker.pause().unwrap());
    let mut old = [&mut cluster.voters[0], &mut cluster.workers[0]];
    old.iter_mut().for_each(|node| node.kill().unwrap());
    for (node, copy) in old.into_iter().zip(copies) {
        restore_folder(node, &copy);
        node.start().unwrap();
    }
    wait_for("the voter to ask for later workers", || {
        let status = cluster.status()?;
        assert!(status["leader"].is_null(), "the log went on without acknowledged writes");
        ensure!(status["problems"].to_string().contains("joined later"), "{status}");
        Ok(())
    })
    .unwrap();
    cluster
}

#[test]
fn copies_from_before_workers_joined_wait_for_those() {
    let cluster = restored_to_before_two_joined();
    cluster.workers[1..].iter().for_each(|worker| worker.resume().unwrap());
    cluster.workers.iter().for_each(|worker| assert_notes(worker, 20));
}

/// Copies a node's folder as a snapshot of its volume would: its `mark` keeps its time of creation.
fn snapshot_folder(node: &Node, mark: &str) -> PathBuf {
    let (is_written, original) = (|file: fs::Metadata| file.len() > 0, node.dir().join(mark));
    let marked = || fs::metadata(&original).is_ok_and(is_written).then_some(());
    wait_for("the mark", || marked().ok_or(anyhow::anyhow!("it is empty"))).unwrap();
    let copy = copy_folder(node);
    fs::remove_file(copy.join(mark)).unwrap();
    fs::hard_link(original, copy.join(mark)).unwrap();
    copy
}

fn wait_for_warnings_of_loss(cluster: &Cluster, count: usize) {
    wait_for("the warnings", || {
        let in_sql = text_rows(&mut cluster.workers[0].connect()?, "TABLE weir_health")?;
        for text in [cluster.status()?["cluster"]["warnings"].to_string(), format!("{in_sql:?}")] {
            ensure!(text.matches("acknowledged writes may be lost").count() == count, "{text}");
        }
        Ok(())
    })
    .unwrap();
}

/// The loss is a limit: see `journal/what-no-node-can-tell.md`.
#[test]
fn writes_that_snapshots_have_lost_are_warned_of_and_can_be_recovered() {
    let mut cluster = with_lone_voter();
    let snapshots = [(&cluster.voters[0], "log/original"), (&cluster.workers[0], "original")]
        .map(|(node, mark)| snapshot_folder(node, mark));
    (0..2).for_each(|_| _ = cluster.add_worker().unwrap());
    cluster.wait_healthy().unwrap();
    cluster.workers[0].connect().unwrap().batch_execute(&insert(11, 20)).unwrap();
    cluster.workers.iter().for_each(|worker| assert_notes(worker, 20));
    cluster.workers[1..].iter().for_each(|worker| worker.pause().unwrap());
    let mut old = [&mut cluster.voters[0], &mut cluster.workers[0]];
    old.iter_mut().for_each(|node| node.power_off().unwrap());
    for (node, snapshot) in old.into_iter().zip(snapshots) {
        restore_folder(node, &snapshot);
        node.start().unwrap();
    }
    assert_notes(&cluster.workers[0], 10);
    cluster.workers[1..].iter().for_each(|worker| worker.resume().unwrap());
    wait_for_warnings_of_loss(&cluster, 2);
    cluster.workers.iter().for_each(|worker| assert_notes(worker, 10));

    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.kill().unwrap());
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.start().unwrap());
    wait_for_warnings_of_loss(&cluster, 2);
    let kept = |worker: &Node| worker.dir().with_extension("kept");
    for (worker, left) in cluster.workers[1..].iter().zip([1, 0]) {
        let mut files = fs::read_dir(worker.dir()).unwrap().flatten();
        let store = files.find(|it| it.file_name().to_string_lossy().starts_with("parted-at-"));
        fs::rename(store.unwrap().path(), kept(worker)).unwrap();
        wait_for_warnings_of_loss(&cluster, left);
    }

    for node in cluster.voters.iter_mut().chain(&mut cluster.workers) {
        node.kill().unwrap();
    }
    for node in [&cluster.voters[0], &cluster.workers[0]] {
        fs::remove_dir_all(node.dir()).unwrap();
    }
    for worker in &cluster.workers[1..] {
        let store = worker.dir().join("store");
        fs::remove_dir_all(&store).and_then(|()| fs::rename(kept(worker), store)).unwrap();
    }
    cluster.voters.iter_mut().chain(&mut cluster.workers).for_each(|node| node.start().unwrap());
    cluster.await_doubt_of_last_writes().and_then(|()| cluster.force_most_voters()).unwrap();
    cluster.workers.iter().for_each(|worker| assert_notes(worker, 20));
}

#[test]
fn the_log_does_not_go_on_to_where_an_old_workers_shards_have_moved_to_lost_disks() {
    let mut cluster = with_lone_voter();
    assert!(cluster.workers[0].stop().unwrap().success());
    let old = cluster.workers[0].dir().with_extension("old");
    let copy = Command::new("cp").arg("-a").args([cluster.workers[0].dir(), &old]).status();
    assert!(copy.unwrap().success());
    cluster.workers[0].start().unwrap();
    (0..6).for_each(|_| _ = cluster.add_worker().unwrap());
    wait_for("the shards to move", || {
        let status = cluster.status()?;
        let workers = &status["cluster"]["workers"];
        ensure!((0..7).all(|n| matches!(workers[n]["serving"].as_u64(), Some(1..16))), "{status}");
        Ok(())
    })
    .unwrap();
    cluster.voters.iter_mut().chain(&mut cluster.workers[..6]).for_each(|it| it.kill().unwrap());
    let lost = cluster.voters.iter().chain(&cluster.workers[1..6]);
    lost.for_each(|node| fs::remove_dir_all(node.dir()).unwrap());
    restore_folder(&cluster.workers[0], &old);
    cluster.workers[..6].iter_mut().chain(&mut cluster.voters).for_each(|it| it.start().unwrap());
    let voter = cluster.voters[0].listen().to_string();
    wait_for("a forced recovery", || {
        cluster.command("force-recovery").arg(&voter).output()?;
        let status = cluster.status()?;
        ensure!(!status["leader"].is_null(), "{status}");
        Ok(())
    })
    .unwrap();
    assert_notes(&cluster.workers[0], 10);
}

/// The workers crash before they have applied a load, and some have lost the rows at so many fifths of it.
fn crash_with_damaged_load(fifths: &[Option<usize>]) -> Cluster {
    let mut cluster =
        Cluster::start(Options { workers: fifths.len(), ..Options::new(WEIR) }).unwrap();
    let mut client = cluster.workers[0].connect().unwrap();
    client.batch_execute(NOTES).unwrap();
    client.batch_execute("CREATE TABLE kept AS SELECT generate_series(1, 1000) AS id").unwrap();
    client.batch_execute("SET weir.copy = 'staged'").unwrap();
    client.batch_execute("BEGIN").unwrap();
    let mut copy = client.copy_in("COPY notes FROM STDIN").unwrap();
    let noise = || String::from_iter((0..25).map(|_| format!("{:032x}", rand::random::<u128>())));
    (1..=5000).for_each(|id| writeln!(copy, "{id}\t{}", noise()).unwrap());
    copy.finish().unwrap();
    let staged = |node: &Node| {
        let store = node.dir().join("store/1");
        let paths = fs::read_dir(store).unwrap().map(|entry| entry.unwrap().path());
        let mut tables = paths.filter(|path| path.extension().is_some_and(|it| it == "sst"));
        tables.find(|path| fs::metadata(path).is_ok_and(|file| file.len() > 1 << 20))
    };
    let flushed = |node| wait_for("a flush", || staged(node).ok_or(anyhow::anyhow!("no file")));
    cluster.workers.iter().for_each(|node| drop(flushed(node).unwrap()));
    let stores = Vec::from_iter(cluster.workers.iter().map(copy_folder));
    client.batch_execute("COMMIT").unwrap();
    cluster.workers.iter_mut().for_each(|worker| worker.kill().unwrap());
    for (nth, (worker, store)) in cluster.workers.iter_mut().zip(stores).enumerate() {
        restore_folder(worker, &store);
        if let Some(fifths) = fifths[nth] {
            let path = staged(worker).unwrap();
            let mut bytes = fs::read(&path).unwrap();
            let at = bytes.len() * fifths / 5;
            bytes[at] ^= 4;
            fs::write(path, bytes).unwrap();
        }
        worker.start().unwrap();
    }
    cluster
}

fn assert_load_is_whole(cluster: &Cluster) {
    cluster.wait_healthy().unwrap();
    cluster.workers.iter().for_each(|worker| assert_eq!(count_notes(worker), "5000"));
}

/// Other tables are served, and so is each row of the load that is on some disk. No read passes over one that is not.
fn assert_only_the_damaged_rows_are_lost(cluster: &Cluster) {
    let mut client = wait_for("the other table", || {
        let mut client = cluster.workers[0].connect()?;
        ensure!(client.execute("UPDATE kept SET id = id + 1", &[])? == 1000);
        Ok(client)
    })
    .unwrap();
    let error = client.query("SELECT count(*) FROM notes", &[]).unwrap_err();
    assert_eq!(error.code().map(|it| it.code()), Some("57P03"));
    client.batch_execute("SET statement_timeout = 500").unwrap();
    let read = |id| client.query(&format!("SELECT id FROM notes WHERE id = {id}"), &[]).ok();
    let found = Vec::from_iter((1..=5000).step_by(7).map(read));
    assert!(found.iter().flatten().all(|rows| rows.len() == 1));
    let lost = found.iter().filter(|rows| rows.is_none()).count();
    assert!(lost < found.len() / 10, "{lost} are lost");
    assert_eq!(cluster.status().unwrap()["healthy"], false);
    client.batch_execute("RESET statement_timeout").unwrap();
    client.batch_execute("TRUNCATE notes").unwrap();
    cluster.wait_healthy().unwrap();
    assert_eq!(client.execute("TABLE kept", &[]).unwrap(), 1000);
}

#[test]
fn a_staged_row_that_no_replica_can_read_takes_no_other_rows_with_it() {
    assert_only_the_damaged_rows_are_lost(&crash_with_damaged_load(&[Some(2); 3]));
}

#[test]
fn nor_does_one_that_the_only_worker_cannot_read() {
    assert_only_the_damaged_rows_are_lost(&crash_with_damaged_load(&[Some(2)]));
}

#[test]
fn a_load_that_is_damaged_on_every_replica_is_pieced_together() {
    assert_load_is_whole(&crash_with_damaged_load(&[Some(1), Some(2), Some(3)]));
}

#[test]
fn a_load_that_is_damaged_on_two_replicas_comes_from_the_third() {
    assert_load_is_whole(&crash_with_damaged_load(&[Some(1), Some(2), None]));
}
