"""The verdict of the cases that kill the service while a placeholder arrives."""

import collections
from pathlib import Path

from answers import served


def judge_strangers(
    folder: Path, base: list[dict], arrivals: dict[str, list[dict]], assignment: dict[str, str]
) -> tuple[bool, str]:
    """Some namesakes share a month of birth or a home by chance. A run without kills tells how many are so joined."""
    (folder / "undisturbed").mkdir()
    with served(folder / "undisturbed", "--idle-search", "off") as server:
        server.ingest(base)
        server.send([mention for mentions in arrivals.values() for mention in mentions])
        server.settle()
        undisturbed = server.assignment()
    holds, figures = True, []
    for kind, mentions in arrivals.items():
        sizes = collections.Counter(assignment[mention["id"]] for mention in mentions)
        count, largest = len(mentions), max(sizes.values())
        usual = len({undisturbed[mention["id"]] for mention in mentions})
        holds &= largest <= 10 and len(sizes) >= max(0.96 * count, min(0.98 * count, usual))
        figures.append(f"{count} {kind} are {len(sizes)} entities ({usual} without a kill), the largest has {largest}")
    return holds, "; ".join(figures)
