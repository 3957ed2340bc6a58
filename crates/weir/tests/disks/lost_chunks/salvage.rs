//! "Salvaging a table" of `docs/failures.md`, and what `weir salvage` refuses to call complete.

use super::*;

/// A damaged chunk may hide the later chunks of its shard. This is more than one shard of 32 has.
const MOST_LOST: usize = ROWS as usize / 24;

/// Stages an `UPDATE` of all the items, which gives one of them the mark.
fn stage_update(client: &mut postgres::Client, more: &str) {
    let tag = format!("CASE id WHEN {MARKED} THEN '{MARK}' ELSE 'new' END");
    client.batch_execute(&format!("BEGIN; UPDATE items SET tag = {tag}{more}")).unwrap();
}

#[test]
fn the_recipe_keeps_later_writes_and_gives_old_rows_the_present_columns() {
    let (mut cluster, mut client) = with_items();
    copy_items(&mut client, 0);
    stage_update(&mut client, "");
    commit_and_damage(&mut cluster, &mut client);
    wait_until_all_lack_rows(&cluster);
    let mut client = wait_for("a connection", || cluster.workers[0].connect()).unwrap();
    let delete =
        |id: &u32| client.batch_execute(&format!("DELETE FROM items WHERE id = {id}")).is_ok();
    let deleted = (1..ROWS).find(delete).unwrap();
    run_when_served(
        &cluster,
        "ALTER TABLE items DROP IF EXISTS n, ADD IF NOT EXISTS k int DEFAULT 7",
    );

    let rows = salvage(&copy_each_folder(&mut cluster), &[]).expect(3, "have lost part of a write");
    let rows = by_id(&rows);
    assert!(rows.keys().copied().eq((1..=ROWS).filter(|&id| id != deleted)));
    assert!(rows[&MARKED].starts_with(&format!("{MARKED}\t\\N\t")));
    assert!(rows.values().all(|line| line.ends_with("\t7")));
}

#[test]
fn the_recipe_brings_back_no_row_that_was_deleted_after_the_damaged_write() {
    let (mut cluster, mut client) = with_items();
    copy_items(&mut client, 0);
    stage_update(&mut client, "");
    let later = [
        "COMMIT",
        "DELETE FROM items WHERE id <= 400",
        "UPDATE items SET id = id + 1000000 WHERE id <= 800",
        "INSERT INTO items SELECT generate_series(1, 200)",
    ];
    run_and_damage(&mut cluster, &mut client, &later);
    wait_until_all_lack_rows(&cluster);

    let copies = copy_each_folder(&mut cluster);
    let rows = salvage(&copies, &[]).expect(3, "have lost part of a write");
    let left = (1..=200).chain(801..=ROWS).chain(1_000_401..=1_000_800);
    assert!(by_id(&rows).keys().copied().eq(left));

    copies.iter().for_each(|copy| _ = fs::remove_dir_all(copy.join("log-copy")));
    salvage(&copies, &[]).expect(1, "in no folder's log");
}

#[test]
fn the_recipe_stops_if_the_damaged_write_has_changed_keys() {
    let (mut cluster, mut client) = with_items();
    copy_items(&mut client, 0);
    let before = copy_out(&mut client);
    stage_update(&mut client, ", id = id + 1000000");
    commit_and_damage(&mut cluster, &mut client);
    wait_until_all_lack_rows(&cluster);

    let copies = copy_each_folder(&mut cluster);
    let position = &checkpoints(&cluster.workers[0])[0];
    let advice = format!("missing or there twice. --checkpoint {position}");
    salvage(&copies, &[]).expect(1, &advice);
    let old = salvage(&copies, &["--checkpoint", position]).expect(1, "old rows");
    assert!(by_id(&old) == by_id(&before));
}

#[test]
fn a_worker_that_missed_the_write_undoes_it_in_no_shard() {
    let (mut cluster, mut client) = with_items();
    copy_items(&mut client, 0);
    cluster.workers[2].stop().unwrap();
    stage_update(&mut client, "");
    commit_and_damage(&mut cluster, &mut client);
    wait_until_all_lack_rows(&cluster);

    let mut copies = copy_each_folder(&mut cluster);
    copies.reverse();
    salvage(&copies[..1], &[]).expect(1, "add its folder");
    let rows = salvage(&copies, &[]).expect(3, "have lost part of a write");
    let old_rows = by_id(&rows).values().filter(|line| !line.contains("\tnew\t")).count();
    assert!(
        by_id(&rows).len() == ROWS as usize && (1..MOST_LOST).contains(&old_rows),
        "{old_rows}"
    );
}

#[test]
fn the_recipe_keeps_the_rows_that_a_replaced_worker_was_never_given() {
    const EARLY: u32 = 1000;
    let (mut cluster, mut client) = with_items();
    let early = format!("INSERT INTO items SELECT {ROWS} + n FROM generate_series(1, {EARLY}) n");
    client.batch_execute(&early).unwrap();
    client.batch_execute("BEGIN").unwrap();
    copy_marked_items(&mut client, 0, MARK);
    commit_and_damage(&mut cluster, &mut client);
    wait_until_all_lack_rows(&cluster);
    let worker = &mut cluster.workers[2];
    worker.kill().unwrap();
    fs::remove_dir_all(worker.dir()).unwrap();
    worker.start().unwrap();
    wait_for_log(worker, "copied a shard");

    let copies = copy_each_folder(&mut cluster);
    salvage(&copies[2..], &[]).expect(1, "add its folder");
    let intact = salvage(&copies[..1], &[]).expect(1, "add its folder");
    let rows = salvage(&copies, &[]).expect(3, "others may be missing");
    let (intact, rows) = (by_id(&intact), by_id(&rows));
    assert!(intact.iter().all(|(id, line)| rows.get(id) == Some(line)));
    assert_eq!(rows.range(ROWS + 1..).count(), EARLY as usize);
    assert!(rows.len() > (ROWS + EARLY) as usize - MOST_LOST && !rows.contains_key(&MARKED));
}

/// The time of change and the bytes of everything in `dir`.
fn contents(dir: &Path) -> BTreeMap<PathBuf, (std::time::SystemTime, Vec<u8>)> {
    let mut found = BTreeMap::new();
    for path in fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()) {
        let changed = path.metadata().and_then(|it| it.modified()).unwrap();
        found.extend(path.is_dir().then(|| contents(&path)).into_iter().flatten());
        found.insert(path.clone(), (changed, fs::read(path).unwrap_or_default()));
    }
    found
}

fn with_one_item() -> Cluster {
    let cluster = Cluster::start(Options { voters: 1, workers: 1, ..Options::new(WEIR) }).unwrap();
    run_when_served(&cluster, &format!("{ITEMS}; INSERT INTO items VALUES (1)"));
    cluster
}

#[test]
fn a_folder_is_left_as_it_was_even_if_its_store_is_damaged() {
    let mut cluster = with_one_item();
    let copies = copy_each_folder(&mut cluster);
    let before = contents(&copies[0]);
    assert_eq!(by_id(&salvage(&copies, &[]).expect(0, "complete")).len(), 1);
    assert!(contents(&copies[0]) == before);

    for table in before.keys().filter(|it| it.extension().is_some_and(|it| it == "sst")) {
        fs::write(table, &before[table].1[1..]).unwrap();
    }
    let before = contents(&copies[0]);
    salvage(&copies, &[]).expect(1, ".sst");
    assert!(contents(&copies[0]) == before);
}

#[test]
fn a_store_is_refused_if_its_worker_was_out_of_touch_or_did_not_save_it() {
    let mut cluster = with_one_item();
    let older = copy_each_folder(&mut cluster).remove(0).join("store");
    let dir = cluster.workers[0].dir().to_owned();
    let kept = dir.with_file_name("older-store");
    fs::rename(older, &kept).unwrap();
    run_when_served(&cluster, "INSERT INTO items VALUES (2) ON CONFLICT DO NOTHING");
    // This is what a last flush leaves if it fails.
    let copies = copy_each_folder(&mut cluster);
    fs::remove_dir_all(copies[0].join("store")).unwrap();
    fs::rename(kept, copies[0].join("store")).unwrap();
    salvage(&copies, &[]).expect(1, "did not save all that it had");

    run_when_served(&cluster, "TABLE items");
    cluster.voters[0].kill().unwrap();
    cluster.workers[0].stop().unwrap();
    assert!(salvage(&[&dir], &[]).expect(1, "may lack its last writes").is_empty());
    assert_eq!(by_id(&salvage(&[&dir], &["--crashed"]).expect(1, "not the whole table")).len(), 2);
}
