# The hard site on separate machines

Partial state had run only on one machine, with at most 16 workers and 50,000 accounts. The goal is 40M accounts and 500M votes on 200 cores of workers.
This file has every run on separate machines, each with the question that it was for.

## Run 1: six workers, with the full size's data for each

**The questions,** which one machine cannot answer, since it has neither the disk nor a network:

1. Do 800,000 accounts fit on a worker of 4 cores, 16 GiB and a disk of 32 GiB? Do they load and get their views in 30 minutes?
2. Does the rate for each core hold over a real network, and with more data than memory?
3. Which views have misses that grow with the site?
