# Turns of heavy keys

## The problem

An owner computes four keys of an index at once, so that of many cold keys the first are soon ready, and memory is bounded. Four costly keys then kept all others waiting ([25.5](bugs/25.5-costly-keys-block-the-other-keys.md)).
Nobody knows a key's cost before it has been computed, and a count of rows says nothing of its expressions.

One reader also made all work on its materialization urgent. So the hundreds of keys that were being prepared or restored left idle time, and competed with that reader's key and with other views.

## Options

All but the last were argued, and not built.

| | |
|---|---|
| Separate places for keys with readers and without | Four costly keys that do have readers still block the rest |
| Suspend a key after a slice | Nothing is lost, but each suspended key holds its groups and its position, and a thousand cold keys would all be begun. A key that only waits for its helpers has no point at which to stop |
| Cancel any key that outlasts a slice while others wait | Keys that take just over a slice would lose half of all work |
| **Leave the four places, and add one for trials of 1 s, one for 8 s, and so on** | Built (`owners/turns.rs`). Only a trial can lose work, so most of an owner's time never does |

In the test's model, a key of 1 s behind five of 9,000 s is ready after 4 s, and was after 18,001.

## Urgency

It is now of one key. A portion tells its key by its values, so no message has changed. The ping of a portion that has taken over half a second still hurries its whole materialization, at that helper.
The gain in time has not been measured.
