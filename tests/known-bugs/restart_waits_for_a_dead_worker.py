"""The only voter restarts on its intact folder while one worker of three is down. Nothing is served until an operator acts."""
from lab import attempt, eventually, main, run


def attack(cluster):
    db = cluster.connect()
    run(db, "CREATE TABLE t (id serial PRIMARY KEY)")
    cluster.workers[2].kill()
    cluster.voters[0].kill()
    cluster.voters[0].start()
    if not eventually(lambda: not attempt(db, "INSERT INTO t DEFAULT VALUES"), 30):
        yield f"every shard has two live replicas, and nothing was written for 30 s: {cluster.status()['problems'][-1]}"


main(attack)
