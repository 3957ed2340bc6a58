# Running a file once

`weir migrate` promised to run no change twice, and [did](bugs/15.3-migrate-runs-a-change-twice.md) in three ways. All three were guesses: when it could not tell what had happened, it ran the file.

## Which file is this?

| Option | Outcome |
|---|---|
| Its path | Differs between hosts and between releases of an application, so the same file would run again |
| Its name alone | Refuses `001/up.sql` beside `002/up.sql`, and a reused `change.sql`, which 0.2's manual allowed |
| Its name and its first change | Right until the first change is edited, when all of it runs again |
| **That, and a refusal of files that resemble another of their name** | Chosen |

Each row keeps fingerprints of its changes. A file that matches no history but shares a fingerprint is refused, and `--new` overrides that.
No rule can be exact: a file whose every change has been rewritten, and moved to another folder, is another file. Rows of 0.2 have no fingerprints, so they resemble everything until their own file is seen again.

The checksum leaves out reads and timeouts, but not other settings. We first meant to leave out every `SET`. Then a file run again with another `search_path` would have been skipped in silence.

## A change that cannot share a transaction

A staged load must be the last thing in its transaction. A lock alone keeps two runs apart, but not a kill between the change and its row.
Letting a load carry other writes would be exact, and needs a new kind of entry in the log. Instead the row is written first, as not done. A run that finds such a row asks its user, who can look at the table.
