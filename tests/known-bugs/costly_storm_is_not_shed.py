"""At ten times what a cold view with costly keys can serve, it serves next to nothing, and refuses nothing.

Reads of new keys arrive at a steady rate, and each gives up after 10 s. All their fills share the processor, so none ends in time.
"""
import itertools
import time

from lab import attempt, main, meanwhile, run

RACE = "The rate comes from a short trial, and is too low if the machine is busier then."
SECONDS, TIMEOUT_SECONDS = 30, 10


def attack(cluster):
    run(cluster.connect(),
        "CREATE TABLE accounts (id int PRIMARY KEY, topic int)",
        "CREATE TABLE stories (id int PRIMARY KEY, topic int)",
        "CREATE TABLE votes (id int PRIMARY KEY, story int, voter int)",
        "INSERT INTO accounts SELECT n, n % 4 FROM generate_series(1, 50000) n",
        *(f"INSERT INTO stories SELECT n, n % 4 FROM generate_series({first}, {first} + 49999) n" for first in range(0, 400000, 50000)),
        *(f"INSERT INTO votes SELECT n, n, n % 50000 FROM generate_series({first}, {first} + 49999) n" for first in range(0, 400000, 50000)),
        """CREATE MATERIALIZED VIEW others_votes WITH (key = 'account') AS SELECT a.id AS account, count(*)
           FROM accounts a JOIN stories s USING (topic) JOIN votes v ON v.story = s.id WHERE v.voter <> a.id GROUP BY a.id""")
    keys, answered = itertools.count(1), []

    def read():
        with cluster.connect(options=f"-c statement_timeout={TIMEOUT_SECONDS}s") as reader:
            if not attempt(reader, f"SELECT * FROM others_votes WHERE account = {next(keys)}"):
                answered.append(time.time())

    began = time.time()
    while time.time() < began + 5:
        read()
    capacity, began, reads = len(answered) / (time.time() - began), time.time(), []
    for number in range(int(SECONDS * 10 * capacity)):
        time.sleep(max(0, began + number / 10 / capacity - time.time()))
        reads.append(meanwhile(read))
    for wait in reads:
        wait()
    possible = capacity * (SECONDS - TIMEOUT_SECONDS)
    if (served := sum(began + TIMEOUT_SECONDS < at < began + SECONDS for at in answered)) < possible / 3:
        yield f"it answered {served} reads in a time in which it can answer {possible:.0f}"


main(attack, workers=1)
