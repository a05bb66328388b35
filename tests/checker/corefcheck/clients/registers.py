"""A client that replaces and drops a source with `coref`'s commands. Two of its rows are ruled to be the same."""

import json
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlencode

from .correctors import GIVEN_NAMES, SURNAMES, Caller, Subject

ROWS = 30
RULED = (0, 1)


class Register(Subject):
    """`run` repeats a command until it has one of the exit codes."""

    def __init__(self, caller: Caller, name: str, run: Callable[..., None], folder: Path):
        super().__init__(caller, name)
        self._run, self._file = run, folder / f"{name}.csv"
        self._names = self._rng.sample([f"{given} {surname}" for given in GIVEN_NAMES for surname in SURNAMES], ROWS)
        self._rows: set[int] = set()
        self._replace(set(range(ROWS)))
        ruling = {"kind": "same", "mentions": [f"{name}:{row}" for row in RULED]}
        self._run("ingest", self._file, "--type", "person", "--source", name, "--wait", codes=(0,))
        self._decision = json.loads(caller.call("/v1/decisions", ruling, "POST").text)["id"]

    def step(self) -> None:
        if self._rows and self._rng.random() < 0.25:
            # A run that was cut off may have left nothing for the next to drop.
            self._run("source", "drop", self._name, "--yes", codes=(0, 2))
            self._rows = set()
        else:
            self._replace({row for row in range(ROWS) if self._rng.random() < 0.7} | {ROWS - 1})

    def check(self, copy: dict[str, int]) -> None:
        due = sorted(f"{self._name}:{row}" for row in self._rows)
        answer = self._caller.call(f"/v1/snapshots/latest/ids?source={self._name}")
        self._expect("the ids", sorted(json.loads(line)["id"] for line in answer.text.splitlines()), due, answer.epoch)
        self._expect("the feed's ids", sorted(key for key in copy if key.startswith(self._name + ":")), due, None)
        answer = self._caller.call("/v1/sources")
        counts = {source["name"]: source["mentions"] for source in json.loads(answer.text)["sources"]}
        self._expect("the count", counts.get(self._name, 0), len(due), answer.epoch)
        for row in self._rng.sample(sorted(self._rows), min(3, len(self._rows))):
            answer = self._caller.call("/v1/search?" + urlencode({"name": self._names[row], "source": self._name}))
            found = [self._name in entity["sources"] for entity in json.loads(answer.text)["entities"]]
            self._expect(f"the hits for row {row}", set(found), {True}, answer.epoch)
        is_whole = self._rows >= set(RULED)
        answer = self._caller.call("/v1/decisions/" + self._decision)
        self._expect("the ruling", json.loads(answer.text)["status"], "held" if is_whole else "waiting", answer.epoch)

    def _replace(self, rows: set[int]) -> None:
        # What a delayed request of this load would be.
        late = f"/v1/mentions?source={self._name}&load={self._caller.ticket()}"
        self._file.write_text("id,name\n" + "".join(f"{row},{self._names[row]}\n" for row in sorted(rows)))
        self._run("ingest", self._file, "--type", "person", "--source", self._name, "--replace", "--yes", codes=(0,))
        row = self._rng.choice(sorted(rows))
        self._sent.append((late, {"id": str(row), "type": "person", "name": self._names[row]}))
        self._rows = rows


class OvertakenRegister(Register):
    """Each replacement overtakes one that was killed, and whose request then has to be refused."""

    def _replace(self, rows: set[int]) -> None:
        killed = f"/v1/mentions?source={self._name}&load={self._caller.ticket()}"
        killed += f"&replaces={self._name}&replacement={self._rng.getrandbits(48)}"
        self._caller.call(killed, method="POST")
        super()._replace(rows)
        self._caller.call(killed, {"id": "late", "type": "person", "name": "Ann Late"}, "POST", statuses=(409,))
