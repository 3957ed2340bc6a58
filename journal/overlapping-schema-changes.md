# Schema changes that overlap

**The problem.** A migration can run for an hour, and ends by editing the catalog. Meanwhile other DDL must go on,
and the late edit must not bring back a dropped table or undo an added column. Drivers also wrap DDL in
transactions, together with writes. All of this was argued, not measured.

**DDL is a function from catalog to catalog,** with names resolved only when it is applied, and with no idea that
anything takes time. The migration is *derived* from the difference between the two catalogs: new indexes on old
tables are backfilled, new constraints checked, new whole readers built. So no statement has migration code of its
own, any number of them appear at one position, and one that loses a race is just applied again.

**Three ways to publish safely:**

- *One migration at a time.* Simple, but a new table would wait an hour for an index.
- *Run the statement again at the end,* on the catalog as it is then. Nobody waits, but an hour's work can be lost to
  a change that came later, and the second run has to recognise what the first one built.
- *Footprints,* chosen. The final edits are fixed at the start, and from them follow what the migration claims, breaks
  and needs. A change that meets those waits; others do not. Adding a column breaks nothing, so it passes a view
  being built on the same table. A test runs pairs of changes side by side and compares the outcome with running them
  in turn. A `DROP` of what is being built does not wait: it cancels.

**With writes in the transaction,** a new constraint must see them (`UPDATE`, then `SET NOT NULL`), so it is checked inside
the transaction, which then conflicts with any write to that table. If an index must be backfilled first, the
gateway holds the migration and publishes it together with the rows. Committing the rows at the declaration was
rejected: a tool's "version 7 applied" would then survive a version 7 that failed.

**A constraint binds new writes from its declaration,** or its check would prove nothing. At first it refused them, as
PostgreSQL's concurrent builds do. The drills showed that this lets a migration that is then aborted fail a write, so such a write
now waits for the outcome. Aborting the migration instead would never delay a writer, but one that then rolled back would have cost
an hour's work. A foreign key that is being checked also waits where it will later cascade, because a cascade could not be undone.

The last two paragraphs describe the first design. [Migrations meet transactions](migrations-meet-transactions.md) says what replaced it, and why.
