# Rankings of the groups of a join

Figures are single runs on a busy machine.

## The problem

At full size, reads of `tag_related` stalled connections long after all keys had been computed. It ranks the tags that share stories with one tag.
A head has only the top of that ranking, so a change to a pair below it had the pair counted afresh, from the shorter of the two tags' lists. Both are long where tags follow Zipf's law.
The hottest key is read so often that [the rule of upkeep](the-rule-of-upkeep.md) never drops it, and its operator never caught up.

It did not show on one machine, since up to about 1,000 groups fit in a head, and then nothing is looked up. With 3M taggings of 20,000 tags and 240 writes a second it does.

## Options

| | |
|---|---|
| Keep all groups of such a key | At full size that is 400,000 rows in one cell, which is copied whole to other workers and to checkpoints. Argued |
| Look a group up only if that is cheap | A vain try still costs hundreds of rows, for each of 100,000 changed pairs a second. Argued |
| Raise the head's floor by each gain beneath it | It needs no lookup and no state. But the reserve of the hottest key would last 20 s at full size, and computing it takes 100M rows. Argued |
| **An upper bound for each bucket of unlisted groups** | Built (`cells/head/unlisted.rs`). The floor rises by the greatest bucket's gains, so with 1,024 buckets the reserve lasts several hundred times as long. It is then computed again in the background, as any short reserve is |

Where counts lie close together, as for the voters of one author, bounds would use a reserve up at once. There a lookup is cheap too. So a cell takes differences only while the counts in its reserve span at least 4, and the lookups that it can save outweigh its cost.
A key with no cell yet is taken to be like the last of its index. A copy has no reserve, and is dropped at the first gain beneath it, where it used to make two such lookups first.

## Figures

Four workers of two threads, with the hottest key read 40 times a second. The later build also replays no changes for readers, which removed the private flows' cost but not the operators'.

| For 5 s | Lookups | Differences |
|---|--:|--:|
| Operators' cost, in rows | 8.1M to 10.5M | 0.13M |
| Operators' lookups | 118,000 to 282,000 | 0 to 29 |
| Heavy keys computed | 256 to 383 | 0 |
| Reads answered; the slowest | 0 to 3; 11.8 s | about 200; 8 ms |

The roofline is a patch for each changed pair of a held key, and that is about what is left.

## What stands in the way

- Only a count, from the greatest down, has bounds. A sum can be NULL or fall, and would need more care.
- A ranking of a table's own groups still looks each up. That is one lookup, and a group that rises fast would use up the reserve of a key that takes a scan to compute.
- A bound never falls, so in a window of time the reserve drains although the counts stay level. The cell then goes back to lookups.
- No bug is planted for a bound that is too low. The head's model test failed for each of three such mistakes that we made by hand.
