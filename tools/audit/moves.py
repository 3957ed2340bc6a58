"""Workers that start on their folders at other addresses.

Only the address that nodes call changes. Clients find a worker where they did before, as they would behind a load balancer.
"""

import signal
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING

from cluster import Node

if TYPE_CHECKING:
    from faults import Faults

FIRST_FORMAT = 4  # In earlier ones a worker must keep its address.
FIRST_PORT = 300  # Counted from the cluster's.


class Moves:
    def __init__(self, faults: "Faults") -> None:
        self.faults, self.cluster, self.rng = faults, faults.cluster, faults.rng
        self.moved: set[Node] = set()
        self.addresses_used = 0
        self.format = 0

    def move(self) -> Iterator[None]:
        """One worker, some or all go to new addresses. They may crash there before they flush, and may then go on or back."""
        if nodes := self.choose("move-workers", fewest=1):
            yield from self.travel(nodes, [self.new_address() for _ in nodes])

    def swap(self) -> Iterator[None]:
        """Each of some workers starts where the next one was, so every address gets another member's folder."""
        if nodes := self.choose("swap-folders", fewest=2):
            yield from self.travel(nodes, [node.listen for node in nodes[1:] + nodes[:1]])

    def choose(self, fault: str, fewest: int) -> list[Node]:
        """A folder that has just been emptied stays, since elsewhere it would be a new worker."""
        self.format = (self.cluster.status().get("cluster") or {}).get("format", self.format)
        free = [node for node in self.cluster.workers if node not in self.faults.busy | self.faults.robbed]
        if self.format < FIRST_FORMAT or len(free) < fewest:
            return []
        nodes = self.rng.sample(free, self.rng.choice([fewest, self.rng.randint(fewest, len(free)), len(free)]))
        self.faults.busy.update(nodes)
        self.moved.update(nodes)
        self.faults.record.add("fault", fault=fault, node=" ".join(node.name for node in nodes))
        return nodes

    def travel(self, nodes: list[Node], addresses: list[str]) -> Iterator[None]:
        former = [node.listen for node in nodes]
        self.restart(nodes, addresses, self.rng.choice([signal.SIGKILL, signal.SIGTERM]))
        for _ in range(self.rng.randrange(3)):
            time.sleep(self.rng.random() * 6)  # A move takes about 3 s, so this crash comes before it or after.
            self.restart(nodes, self.rng.choice([addresses, former, [self.new_address() for _ in nodes]]))
        yield
        if self.rng.random() < 0.3:
            self.restart(nodes, former)

    def restart(self, nodes: list[Node], addresses: list[str], how: signal.Signals = signal.SIGKILL) -> None:
        for node in nodes:
            self.faults.stop(node, how)
        for node, address in zip(nodes, addresses, strict=True):
            node.command[node.command.index("--listen") + 1] = node.listen = address
            self.faults.record.add("move", node=node.name, address=address)
            self.faults.start(node)

    def new_address(self) -> str:
        self.addresses_used += 1
        return f"127.0.0.1:{self.cluster.port + FIRST_PORT + self.addresses_used}"
