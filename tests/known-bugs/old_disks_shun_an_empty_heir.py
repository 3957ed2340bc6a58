"""The cluster never recovers if its voters return on disks from before a `weir replace-voter`.

One voter of three is replaced at another address. All voters are then put back as they were before that: two have their old
folders, and the new one, which had none then, is empty. Each has the new list, and every worker is running with every row and
the new roster. All three voters stay `recovering` for good, since each "lists other voters". `weir status` says "this mends itself".

What is right: the log goes on from the workers, as it does when no voter was replaced.

`is_kin` (crates/log/src/voter/recovery.rs) takes an empty voter's answer only if its list equals the roster in the
asker's old log, and not if it equals the asker's own `--log`. The empty voter takes only answers whose roster mentions it. So no
survey is ever enough, and no voter gets as far as asking the workers.

With CONTROL=1 the copies are made after the replacement.
"""
import os

from lab import main, run


def attack(cluster):
    first, second, replaced = cluster.voters
    with cluster.connect() as connection:
        run(connection, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    copies = [voter.copy_disk() for voter in (first, second)]

    heir = cluster.add("voter")
    replaced.kill()
    replacement = cluster.command("replace-voter", replaced.listen, heir.listen)
    assert replacement.returncode == 0, replacement.stdout
    cluster.log = cluster.log.replace(replaced.listen, heir.listen)
    for node in cluster.nodes:
        node.command[node.command.index("--log") + 1] = cluster.log
    heir.start()
    assert cluster.becomes_healthy(), "the replacement did not end"
    if os.environ.get("CONTROL"):
        copies = [voter.copy_disk() for voter in (first, second)]
    with cluster.connect() as connection:
        run(connection, "INSERT INTO t VALUES (2)", "SELECT * FROM t")

    heir.wipe()
    for voter, copy in zip((first, second), copies):
        voter.restore_disk(copy)
    for voter in first, second, heir:
        voter.start()
    if not cluster.becomes_healthy(60):
        yield f"every node runs, and after a minute:\n{cluster.command('status').stdout}"
    elif (rows := run(cluster.connect(), "SELECT id FROM t ORDER BY id")) != [(1,), (2,)]:
        yield f"rows 1 and 2 were acknowledged, and the table has {rows}"


main(attack, voters=3)
