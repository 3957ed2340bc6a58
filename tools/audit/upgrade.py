"""A rolling upgrade, among the episodes of faults.

One node keeps the old binary for the first two thirds of a run. Until then the others may go back and forth, and the
cluster must stay in its format. Once all have the new binary, it must raise that.
"""

import signal
from collections.abc import Iterator
from typing import TYPE_CHECKING

from cluster import Node
from record import now

if TYPE_CHECKING:
    from faults import Faults


class Upgrade:
    def __init__(self, faults: "Faults", newer: str, until: float) -> None:
        self.faults, self.cluster, self.newer = faults, faults.cluster, newer
        self.holdout = faults.rng.choice(self.cluster.nodes)
        self.held_until = until - (until - now()) / 3
        self.first_format = self.format()

    def format(self) -> int | None:
        return (self.cluster.status().get("cluster") or {}).get("format")

    def steps(self) -> Iterator[None]:
        """Replaces the binaries of some nodes. The cluster must be healthy before each step."""
        old = [node for node in self.cluster.nodes if node.command[0] != self.newer]
        if not old:
            return
        self.faults.record.add(
            "observation",
            form="upgrade",
            promise=90,
            what=f"the format, while {old[0].name} has the old binary",
            seen=self.format(),
            allowed=[self.first_format, None],
        )
        if now() < self.held_until:
            others = [node for node in self.cluster.nodes if node is not self.holdout]
            for node in self.faults.rng.sample(others, 3):
                yield self.replace(node, self.newer if node in old else self.cluster.binary)
            return
        self.cluster.binary = self.newer  # The old commands cannot read the status of a raised cluster.
        self.faults.audit.upgraded.set()
        for node in self.faults.rng.sample(old, len(old)):
            yield self.replace(node, self.newer)
        self.faults.wait("a raised format", lambda: self.format() not in (self.first_format, None), seconds=30)

    def replace(self, node: Node, binary: str) -> None:
        self.faults.record.add("fault", fault="upgrade" if binary == self.newer else "downgrade", node=node.name)
        self.faults.stop(node, signal.SIGTERM)
        node.command[0] = binary
        self.faults.start(node)
