"""Workers whose C libraries differ in a last digit give different answers to one query.

One worker's glibc is told that its processor has no fused multiply-add. That shows nothing on other machines.
"""
from lab import main, run

QUERY = "SELECT count(*), sum(hashtext(sin(n / 7.0)::text)) FROM generate_series(1, 20000) n"


def deny_one_fma(cluster):
    cluster.workers[1].environment = {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4"}


def attack(cluster):
    first, second = (run(cluster.connect(worker), QUERY) for worker in range(2))
    if first != second:
        yield f"one worker gives {first}, and the other {second}"


main(attack, workers=2, prepare=deny_one_fma)
