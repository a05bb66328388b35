"""Reads what the clients of a rung have saved."""

import json
import os
from collections import defaultdict
from pathlib import Path
from typing import Any

Output = dict[str, Any]


def read_outputs(folders: list[Path]) -> list[Output]:
    """Of every run of every client: the files bench*.json, or those that the pattern BENCH matches."""
    files = [file for folder in folders for file in sorted(folder.glob(os.environ.get("BENCH", "bench*.json")))]
    return [json.loads(file.read_text()) for file in files if file.stat().st_size]


def phases(outputs: list[Output]) -> tuple[list[Output], list[list[Output]]]:
    """The clients' timings of the first load, and of each day in order. A lost client has only the earlier ones."""
    loads = [output["base"] for output in outputs if output["base"]]
    first_end = min((load["began_at"] + 1000 * load["seconds"] for load in loads), default=0)
    days = defaultdict(list)
    for output in outputs:
        for day in output["days"]:
            days[int(day["name"].split()[-1])].append(day)
    return [load for load in loads if load["began_at"] < first_end], [days[number] for number in sorted(days)]
