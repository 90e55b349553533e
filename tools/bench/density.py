"""How many facts a node has for its core and its memory, and how many such nodes fit here."""

import shutil
from dataclasses import dataclass
from pathlib import Path

from bench import machine
from bench.dataset import NIGHTS_IN_HISTORY

NODE_BYTES = 4 << 30  # Of a machine with one core. Its node is given half, as in every release.
GATEWAY_BYTES = 8 << 30  # With 250 sessions, their clients and the catalog.
REPLICAS = 3
PARQUET_BYTES_A_FACT = 200
ENGINE_BYTES_A_FACT = 600  # The most that any engine has on disk at one time.


@dataclass(frozen=True)
class Density:
    node_facts: int  # Each node also holds two copies of as many others.
    nights: int

    def history_rows(self, facts: int) -> int:
        """The size of the first batch, in a table that ends with about so many facts."""
        return facts * NIGHTS_IN_HISTORY // (NIGHTS_IN_HISTORY + self.nights)

    def fitting_nodes(self, work: Path, seed: int) -> int:
        """The most that the cores, the memory and the disk of `work` allow. It may be 0."""

        def fits_disk(nodes: int) -> bool:
            facts = nodes * self.node_facts
            is_generated = any(work.glob(f"{self.history_rows(facts)}-{seed}-*"))
            each = ENGINE_BYTES_A_FACT + (0 if is_generated else PARQUET_BYTES_A_FACT)
            return facts * each <= shutil.disk_usage(work).free

        most = min(machine.CORES, (machine.available_bytes() - GATEWAY_BYTES) // NODE_BYTES)
        return next(filter(fits_disk, range(most, 0, -1)), 0)


DENSITIES = {"day-one": Density(3_750_000, 0), "year-end": Density(8_750_000, 365)}
