# Bounding what one statement can cost

A stack overflow aborts the process, and a node's memory is bounded, so a hostile or merely generated
statement must be refused before it can exhaust either.

## Depth

The parser's output is decoded by a library that stops at 100 levels, which is only 46 terms of
`a + b + ...`.

| Option | Verdict |
|---|---|
| Lift the limit and parse on a thread with a large stack | Node code may not start threads, since the simulator runs it on one. The tree would still be dropped, and its expressions evaluated, on ordinary stacks. Argued. |
| Lift it and grow the stack on demand | The C parser sizes its own check from the thread's stack bounds, which a switched stack falsifies. Read in its source, not tried. |
| Keep it, and answer `54001` | Chosen at first. `AND`, `OR` and lists are flat, and they are what generated SQL makes long. But 46 terms or joins is too few, and one in 8,000 of the fuzzer's small views hit it. |
| Lift it, give every thread of a node 64 MiB of stack, and measure the tree | Chosen now. The parser's own cap of 10,000 levels bounds decoding, and a tree of more than 3,000 is refused before it is bound. Stack that is not touched costs nothing. |

A shallow tree can still make a deep or huge plan: a long `FROM` list, or CTEs that each name the last
twice. So the binder checks depth as it stacks operators and charges every copy to a budget, and the
optimizer never inlines into a large expression. A test grows eleven such shapes until each is refused,
and runs the accepted ones, on half that stack.

## Memory

The first guess was that 16 MiB of text was a safe bound. It is not: a syntax node is 608 bytes. Peak
resident memory for parsing one `INSERT` of 800,000 tokens, measured once each in the dev profile:

| Rows | Text | Peak |
|---|---|---|
| 100,000 of `(1,2,'abc')` | 1.2 MB | 313 MB |
| 200,000 of `(1)` | 0.8 MB | 606 MB |
| 200,000 of `(a)` | 0.8 MB | 1,091 MB |

Scanning the same texts peaked at about 35 MB. So a long text is scanned first and its tokens are
bounded. A bound low enough for a small node would refuse ordinary bulk inserts, so their rows are hidden
from the parser and parsed in batches. The bounds are constants and do not follow `--memory`: by these
figures the worst statement that is accepted still takes about 300 MB for a moment.
