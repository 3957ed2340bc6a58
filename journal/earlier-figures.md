# Figures on the way to release 0.2

Runs that [the manual](../docs/performance.md) has since replaced with later ones.

## The shapes

These are [the seven shapes](../docs/benchmark.md#seven-shapes), in three runs of `scripts/reach shapes --write-seconds 0` at `b9178191` on a quiet machine, in turn with release 0.1. No answer was wrong or stale.

| Shape | Peak, thousands of reads/s | Release 0.1 | Times PostgreSQL's | Goal | Slowest cold read, ms | Creating its views, s |
|---|--:|--:|--:|--:|--:|--:|
| `count` | 228; 177; 165 | 131; 126; 112 | 2.2; 2.1; 1.9 | 3: **missed** | 243 | 1.9 |
| `hot-partner` | 248; 219; 227 | 118; 113; 97 | 2.6; 2.3; 2.8 | 3: **missed** | 168 | 1.8 |
| `first-page` | 213; 202; 156 | 103; 94; 82 | 3.6; 3.8; 3.9 | 3 | 64 | 0.7 |
| `ranked` | 260; 272; 245 | 160; 161; 148 | 3.5; 3.8; 4.0 | 3 | 1,281 | 3.0 |
| `charts` | 335; 290; 244 | 186; 154; 158 | 4.4; 3.5; 3.4 | 3 | 1,376 | 2.3 |
| `merge` | 124; 114; 104 | 39; 33; 36 | 17; 17; 18 | 10 | 171 | 0.4 |
| `ranked-merge` | 123; 111; 113 | 50; 46; 45 | 3.4; 3.3; 4.4 | 10: **missed** | 1,203 | 1.7 |

The last two columns are the worst of the three. A cold read of over 250 ms is a heavy key's first, which 0.1 computed in up to 16 s as it created the view. Write p99 at the peak was 21 to 45 ms, where 0.1 had 14 to 36.
