"""The verdict of the cases that kill the service while a placeholder arrives."""

import collections
import json
from pathlib import Path
from urllib.parse import quote

from answers import Server, served
from harness import require, wait_for


def judge_strangers(
    folder: Path, base: list[dict], arrivals: dict[str, list[dict]], assignment: dict[str, str]
) -> tuple[bool, str]:
    """Some namesakes share a month of birth or a home by chance. A run without kills tells how many are so joined."""
    (folder / "undisturbed").mkdir()
    holds, figures = True, []
    with served(folder / "undisturbed", "--idle-search", "off") as server:
        server.ingest(base)
        server.send([mention for mentions in arrivals.values() for mention in mentions])
        server.settle()
        undisturbed = server.assignment()
        for kind, mentions in arrivals.items():
            groups = collections.defaultdict(list)
            for mention in mentions:
                groups[assignment[mention["id"]]].append(mention["id"])
            count, largest = len(mentions), max(map(len, groups.values()))
            usual = len({undisturbed[mention["id"]] for mention in mentions})
            further = [
                pair for pair in groups.values() if len(pair) == 2 and len({undisturbed[id] for id in pair}) == 2
            ]
            missed = len(further) == 1 and is_favoured(server, further[0])
            holds &= largest <= 10 and len(groups) >= max(0.96 * count, min(0.98 * count, usual - missed))
            figures.append(
                f"{count} {kind} are {len(groups)} entities ({usual} without a kill), the largest has {largest}"
            )
    return holds, "; ".join(figures)


def is_favoured(server: Server, pair: list[str]) -> bool:
    """Whether this service's model would join the two as well. Its search is random, and can miss such a pair."""
    require(
        server.call("POST", "/v1/decisions", json.dumps({"kind": "same", "mentions": pair})).status < 300, "no decision"
    )
    require(wait_for(lambda: server.entity_of(pair[0]) == server.entity_of(pair[1]), 120), "the pair was not joined")
    terms = server.get(f"/v1/mentions/{quote(pair[0])}/explanation")["terms"]
    return sum(term["score"] for term in terms if term["name"] != "decisions") > 0
