# One history of an upstream

A follower took whichever primary answered, and copied again from any history that was not its own. So a cutover could [read another server](bugs/22.1-cutover-read-another-server.md), and a restart could [go back to the old primary](bugs/22.2-follower-returned-to-the-old-primary.md).

## Which server a connection has reached

| Option | Verdict |
|---|---|
| Keep to one host's name | That was the bug: a name moves |
| Compare the identifier and the timeline | A copy of a disk has both, and a plain connection may lack the right to ask |
| **Choose by those once, and then compare the time at which the server started** | Chosen. A primary keeps its timeline while it runs, and any role may ask |

The cutover runs on another worker than the applier, so it also checks that the slot is active where it has connected.

## When to copy again

| Option | Verdict |
|---|---|
| Always | It destroys what may be the only copy of some writes |
| Only if the new history has Weir's position | The position passes checkpoints and Weir's own messages, which no synchronous standby waits for. A failover that lost nothing would often stop the follower |
| **Only if it has the last commit that Weir has rows from** | Chosen. Format 5 records that. A copy counts as a write at the end of its snapshot |
| Take a new connection string for the operator's consent | A new password would then give up rows |

A new timeline's history file says where it began. On the same timeline, the slot is read again to find that very commit. A lost migration that wrote no rows is still undone by a copy, without a question.

## What the upstream must have

A role that may not emit logical messages was followed with a weaker proof, which missed DDL that was lost without a restart. The right is now demanded, and that second mechanism is gone.

`max_slot_wal_keep_size` is demanded of a new subscription. Setting `wal_level` takes a superuser and a restart anyway. A subscription that exists goes on without it, since a stopped applier would only keep more of the log. It keeps the watchdog, and is not healthy.
