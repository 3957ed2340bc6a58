//! A staged `COPY` cannot run beside a migration of its table, and neither fails for that.

use std::io::Write;

use anyhow::Result;

use crate::locks::until_blocked;
use crate::transactions::{codes, rows};
use crate::{cluster, code, connect, load, stalled};

#[test]
fn a_load_queues_behind_a_running_migration_unless_that_must_wait_for_it() -> Result<()> {
    let cluster = cluster()?;
    let mut admin = connect(&cluster, 1)?;
    load(&mut admin, 20_000)?;
    let narrower = "ALTER TABLE u DROP n; ALTER TABLE u ADD n smallint; CREATE INDEX i ON t (a)";
    let added = "ALTER TABLE u ADD c int DEFAULT 7; CREATE INDEX i ON t (a)";
    let checked = "ALTER TABLE u ADD CHECK (n > 2); CREATE INDEX i ON t (a)";
    let rival = "SELECT count(*) FROM u; CREATE OR REPLACE VIEW v AS SELECT 2 AS n; DROP INDEX old;
        CREATE INDEX i ON t (a)";
    for (begin, change, outcome, expected) in [
        ("", narrower, "ok", "1,2"),
        ("", added, "ok", "1,2,7"),
        ("", checked, "23514", ""),
        ("BEGIN; TABLE v", checked, "23514", ""),
        // These have used what the migration changes, which therefore steps back and is run again.
        ("BEGIN; TABLE u", added, "ok", "1,2,7"),
        ("BEGIN; TABLE v", rival, "ok", "1,2"),
    ] {
        let case = format!("{begin}, behind {change}");
        admin.batch_execute(
            "DROP INDEX IF EXISTS i; DROP TABLE IF EXISTS u; CREATE TABLE u (id int PRIMARY KEY, n int);
             CREATE INDEX old ON u (n); CREATE OR REPLACE VIEW v AS SELECT 1 AS n",
        )?;
        let (_, _, migration) = stalled(&cluster, change)?;
        let mut loader = connect(&cluster, 2)?;
        loader.batch_execute(&format!("SET weir.copy = 'staged'; {begin}"))?;
        let loading = until_blocked(&cluster, move || {
            let loaded = loader.copy_in("COPY u (id, n) FROM STDIN").and_then(|mut copy| {
                writeln!(copy, "1\t2").unwrap();
                copy.finish()
            });
            format!("{} {}", code(loaded), codes(&mut loader, "COMMIT"))
        })?;
        admin.batch_execute("ALTER SYSTEM RESET weir.max_backfill_rate")?;
        let outcomes = [migration, loading].map(|it| it.join().unwrap());
        assert_eq!(outcomes, ["ok", &format!("{outcome} ok")], "{case}");
        assert_eq!(rows(&mut admin, "TABLE u")?, expected, "{case}");
    }
    Ok(())
}
