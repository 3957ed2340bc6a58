"""Each running statement holds about 100 KiB on no lease, so a thousand at once take a worker of 128 MiB past that."""
import resource

from lab import Wire, eventually, main

CLIENTS = 1000


def attack(cluster):
    clients = [Wire(cluster.address()) for _ in range(CLIENTS)]
    for number, client in enumerate(clients):
        slow = f"SELECT count(*) FROM generate_series(1, 1000000000) n WHERE n NOT IN ({number}{', -1' * 300})"
        client.socket.sendall(client.query(slow))
    if eventually(lambda: cluster.resident_mib() > 128, 30):
        yield f"{CLIENTS} statements at once took a worker of 128 MiB to {cluster.resident_mib()} MiB"


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
main(attack, "128MiB", workers=1)
