"""Connections prepare statements of one size and leave, while one that stays prepares a few among them. Each of those keeps
a page of the allocator, which blocks of the next size cannot use. Soon a worker of 128 MiB has no room for a small query."""
import time

from lab import Wire, attempt, main, run

QUERY = "SELECT count(*) FROM (SELECT DISTINCT s FROM t) d"
PAGE_BYTES = 64 << 10


def scatter(cluster, keeper, size):
    """Fills the room for prepared statements with texts of `size`, and frees all but one in each page. Gives the bytes kept."""
    leaver, kept, number = Wire(cluster.address()), 0, 0

    def prepares(client, count):
        nonlocal number
        numbers = range(number, number := number + count)
        replies = client.ask(*(client.parse(f"SELECT '{n:0{size}}'", f"s{size}_{n}") for n in numbers), client.SYNC)
        return all(tag != b"E" for tag, _ in replies)

    while prepares(leaver, PAGE_BYTES // size) and prepares(keeper, 1):
        kept += size
    leaver.ask(leaver.message(b"X", b""))
    return kept


def attack(cluster):
    reader, keeper, kept, size = cluster.connect(), Wire(cluster.address()), 0, 1000
    run(reader, "CREATE TABLE t (id int PRIMARY KEY, s text)",
        "INSERT INTO t SELECT n, repeat('x', 100) || n FROM generate_series(1, 20000) n", QUERY)
    while size < PAGE_BYTES // 4:
        kept += scatter(cluster, keeper, size)
        size += size // 8
        time.sleep(0.5)
        if error := attempt(reader, QUERY):
            assert error.sqlstate == "53200", error
            yield f"with {kept >> 10} KiB of prepared text, a worker was at {cluster.resident_mib()} MiB and refused a query that it had run"
            return


main(attack, "128MiB", workers=1)
