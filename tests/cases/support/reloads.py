"""Sends a table, and then the same table with some rows changed, as `coref ingest --wait` does."""

import csv

from command_line import at
from harness import require


def reload(service, path, kind, kept, changes):
    """`changes` are pairs of a row before and after. Gives how many were replaced, and the second exit code."""
    for side in (0, 1):
        rows = [pair[side] for pair in changes] + kept
        with path.open("w", newline="", encoding="utf-8") as file:
            table = csv.DictWriter(file, ["id", *rows[0]])
            table.writeheader()
            table.writerows(reversed([{"id": n, **row} for n, row in enumerate(rows)]))  # The changes come last.
        done = at(service, "ingest", path, "--type", kind, "--source", path.stem, "--wait")
        require(done.returncode <= side, f"a load failed: {done.stderr[-300:]}")
    served = (service.get(f"/v1/mentions/{path.stem}:{n}")["mention"] for n in range(len(changes)))
    now = [{"name": it["name"], **it.get("attrs", {})} for it in served]
    return sum(row == after for row, (_, after) in zip(now, changes, strict=True)), done.returncode
