# What the fixes since 0.2 cost

The site's benchmark ran twice in turn with `7dcebcae`, three times each, on a quiet machine of 32 cores: `SYSTEMS=weir scripts/reach site --trials 4`. Nothing was tuned, and the build's profile is still that of 0.2.
[The figures of that time](figures-before-0.4.md#the-whole-site) have the second comparison, at `5430f5d0`. This is the first.

| | `4e9e30e1` | Release 0.2 |
|---|--:|--:|
| The held rate, reads/s | 100,893; 134,173; 100,123 | 98,442; 101,291; 180,848 |
| The peak, reads/s | 212,100; 199,446; 148,832 | 206,947; 212,937; 226,060 |
| Processor time for a read at the peak, µs | 43; 43; 62 | 40; 39; 38 |
| Loading the site, s | 18; 16; 20 | 14; 14; 14 |

The medians of the held rate were within 3% of each other both times, and 0.2's own runs differ by up to 1.8 times. Four trials find that rate only to within a fifth or more.
Processor time is steadier. Its median rose from 39 to 43 µs, and then from 38 to 45, and it was higher in all six pairs. Which fixes that is due to was not measured.
Each bug's file has what its fix costs in waits, refusals and formats.
