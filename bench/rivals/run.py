"""Runs one rival in a process of its own: python -m rivals.run RIVAL THREADS CORPUS OUT.tsv

Writes the assignment to OUT.tsv, and what it cost, as JSON, to standard output.
"""

import gc
import json
import sys
from pathlib import Path

from . import by_name, rules
from .cost import Cost


def resolve(rival, corpus, threads):
    if rival.startswith("splink"):
        from . import splink_runs  # Loading it would add to the others' memory.

        run = splink_runs.add_day if rival == "splink-day" else splink_runs.from_scratch
        return run(corpus, threads)
    cost = Cost()
    assignment = list({"name": by_name, "rules": rules}[rival].resolve([corpus / "base.ndjson"]))
    return assignment, cost.report()


def main(rival, threads, corpus, out):
    gc.disable()  # Millions of live records and no cycles: collecting would only cost time.
    assignment, report = resolve(rival, Path(corpus), int(threads))
    with open(out, "w", encoding="utf-8") as tsv:
        tsv.writelines(f"{mention}\t{entity}\n" for mention, entity in assignment)
    print(json.dumps(report))


if __name__ == "__main__":
    main(*sys.argv[1:])
