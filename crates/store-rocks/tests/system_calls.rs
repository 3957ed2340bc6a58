//! What the store asks of the file system, as strace sees it and alters it.

use std::{env, fs, path::Path, process::Command};

use weir_store::engine::{Batch, Engine, Write};
use weir_store_rocks::{RocksEngine, checkpoint_in};

const MEMORY: u64 = 8 << 20;
/// Set in the process that is traced.
const FOLDER: &str = "WEIR_TRACED_FOLDER";

/// Runs the calling test again under strace, where it does `work` in `folder` and ends. Gives the trace.
fn trace(options: &[&str], folder: &Path, work: fn(&Path)) -> String {
    if let Some(traced) = env::var_os(FOLDER) {
        fs::remove_dir_all(folder).unwrap();
        work(traced.as_ref());
        std::process::exit(0);
    }
    let mut strace = Command::new("strace");
    strace.args(["-f", "-qq", "-y"]).args(options).arg(env::current_exe().unwrap());
    strace.args(["--exact", std::thread::current().name().unwrap()]).env(FOLDER, folder);
    let output = strace.output().expect("strace is installed");
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn the_path_to_a_store_is_synced_whoever_made_it() {
    let top = tempfile::tempdir().unwrap();
    fs::create_dir(top.path().join("node")).unwrap();
    let open = |top: &Path| drop(RocksEngine::open(top.join("node/store"), MEMORY).unwrap());
    let syncs = trace(&["-e", "trace=fsync"], top.path(), open);
    for folder in top.path().canonicalize().unwrap().join("node/store").ancestors().take(3) {
        assert!(syncs.contains(&format!("<{}>", folder.display())), "{folder:?} in {syncs}");
    }
}

#[test]
fn a_parcel_is_delivered_without_hard_links() {
    let deliver = |root: &Path| {
        let engine = RocksEngine::open(root, MEMORY).unwrap();
        engine.wait_for_space(false);
        engine.begin_successor().unwrap();
        let mut parcel = engine.parcel();
        parcel.put(&[1], b"row").unwrap();
        parcel.deliver(&Batch::from_iter([Write::Put(&[9], b"record")])).unwrap();
        assert_eq!(engine.snapshot().get(&[1]), Ok(Some(b"row".into())));
        engine.promote_successor().unwrap();
    };
    for error in ["EOPNOTSUPP", "EPERM", "ENOSYS"] {
        let (root, refuse) = (tempfile::tempdir().unwrap(), format!("inject=/^link:error={error}"));
        assert!(
            trace(&["-e", "trace=/^link", "-e", &refuse], root.path(), deliver).contains(error)
        );
        let stored = RocksEngine::open(root.path(), MEMORY).unwrap().snapshot();
        assert_eq!(stored.get(&[1]), Ok(Some(b"row".into())));
        assert_eq!(stored.get(&[9]), Ok(Some(b"record".into())));
    }
}

#[test]
fn a_checkpoint_outlasts_its_store_with_hard_links_or_without() {
    let keep = |root: &Path| {
        let engine = RocksEngine::open(root, MEMORY).unwrap();
        for row in [b"old", b"new"] {
            engine.write(&Batch::from_iter([Write::Put(&[1], row)])).unwrap();
            engine.checkpoint(7).unwrap();
        }
        engine.wipe().unwrap();
    };
    for error in [None, Some("EOPNOTSUPP"), Some("EPERM"), Some("ENOSYS")] {
        let root = tempfile::tempdir().unwrap();
        let refuse =
            error.map_or("trace=/^link".to_owned(), |it| format!("inject=/^link:error={it}"));
        let links = trace(&["-e", "trace=/^link", "-e", &refuse], root.path(), keep);
        assert!(links.contains(error.unwrap_or("= 0")), "{links}");
        let kept = RocksEngine::open(checkpoint_in(root.path(), 7), MEMORY).unwrap().snapshot();
        assert_eq!(kept.get(&[1]), Ok(Some(b"old".into())));
        assert_eq!(RocksEngine::open(root.path(), MEMORY).unwrap().checkpoints(), Ok(vec![7]));
    }
}
