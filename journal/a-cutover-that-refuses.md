# A cutover that refuses

`DROP SUBSCRIPTION` first told the log to stop following, and then did what it could. Commits, constraints and sequences that it could not bring were warnings at best, and by then the slot was gone
([13.1](bugs/13.1-cutover-beside-a-failing-applier.md), [13.9](bugs/13.9-cutover-loses-constraints.md), [13.10](bugs/13.10-sequences-start-again.md)).

| Option | Why not |
|---|---|
| Add the constraints while still following, and end only if all hold | The applier does not keep them between the entries of one transaction, and a refusal would have to take them off again |
| Let a cutover that fails go back to following | A new command in the log, which a cluster in the middle of an upgrade could not use |
| **Rehearse on a draft of the catalog, before the log is told** | Chosen |

The rehearsal runs the same functions as the cutover. What depends on rows is asked by queries: checks and unique expressions, which Weir might compute otherwise.
Foreign keys are not, since that would double the longest step. One that old rows break, as a filter can make them, is added as `NOT VALID`, and so still binds new rows.
The sequences' positions go into the log first, so the upstream may die at any moment afterwards.

## Saying what may be lost

PostgreSQL's grammar has no options for `DROP SUBSCRIPTION`. `CASCADE` is typed by habit, and should not also mean "lose commits". PostgreSQL's own way, `SET (slot_name = NONE)`, needs state in the log and
says nothing of constraints. So it is a setting of the session, `weir.cutover_without`, which lists kinds of loss. The refusal's hint has the exact statement.

## Sequences that cannot be read

Refusing them all was the first plan. But a role with `SELECT` on the tables alone is the documented setup, and every `serial` would then refuse. A column shows a sequence's values if its default is
`nextval`, with at most a prefix that has no digits. Anything else, such as `to_hex` or `lpad`, could hide a greater value behind a smaller one, and is refused.
