"""The steps of one part of a `check`: it exports a slice, splits that into shares, and scores one share."""

import functools
import json
import os
import shutil
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any

from check_exchange import NETWORK_ERRORS, Exchange
from check_plan import PartReport

COREF = Path(__file__).resolve().parents[2] / "coref"
STREAMS = 16  # Of a slice's assignments. One that breaks is fetched again.
STREAM_TRIES = 30
STAGGER_SECONDS = 0.004  # Each export reads the model from the same three disks, at one of a few points.


@dataclass
class Commands:
    """Runs `coref`, once for each core at a time. The node goes first, since others export its shards."""

    cores: threading.Semaphore = field(default_factory=lambda: threading.Semaphore(len(os.sched_getaffinity(0))))
    started: list[subprocess.Popen[str]] = field(default_factory=list)

    def run(self, folder: Path, *arguments: object) -> str:
        with self.cores:
            command = ["nice", str(COREF), *map(str, arguments)]
            process = subprocess.Popen(command, cwd=folder, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            self.started.append(process)
            out, errors = process.communicate()
        if process.returncode:
            raise OSError(f"coref {arguments[0]} exited with {process.returncode}: {(errors or out).strip()[-500:]}")
        return out.strip()

    def stop(self) -> None:
        for process in self.started:
            process.kill()
            process.wait()


def ask(url: str) -> bytes:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {os.environ['COREF_TOKEN']}"})
    with urllib.request.urlopen(request, timeout=60) as answer:
        return bytes(answer.read())


def hold(gateway: str, epoch: int | str) -> int:
    """Keeps a snapshot from expiring for a while, and returns its epoch."""
    return int(json.loads(ask(f"{gateway}/v1/snapshots/{epoch}?hold=true"))["epoch"])


class Part:
    def __init__(self, exchange: Exchange, commands: Commands, corpus: list[str], verifies: bool) -> None:
        self.exchange, self.corpus, self.verifies = exchange, corpus, verifies
        self.work, self.number, self.parts = exchange.work, exchange.part, exchange.parts
        self.which = ["--part", self.number, "--parts", self.parts]
        self.coref = functools.partial(commands.run, self.work)
        self.progress = PartReport()

    def report(self) -> PartReport:
        done = self.progress
        return replace(done, seconds=dict(done.seconds), sums=dict(done.sums), awaited=sorted({*self.exchange.awaited}))

    def run(self, gateway: str, epoch: int) -> None:
        try:
            self.work.mkdir()
            self.run_steps(gateway, epoch)
        except Exception as error:  # Whatever it was, another machine has to do the part.
            self.progress.failure = f"{type(error).__name__}: {error}"
            print(f"part {self.number} failed:", self.progress.failure, flush=True)

    def run_steps(self, gateway: str, epoch: int) -> None:
        """Each exchange goes on while the next step computes."""
        background, sums = ThreadPool(2), self.progress.sums
        self.step("export", self.export if self.verifies else self.fetch_assignments, gateway, epoch)
        if self.corpus:
            files = self.work.glob("slice/assignments*.tsv")
            self.step(
                "split_truth",
                self.coref,
                "evaluate-shares",
                "split",
                *self.corpus,
                *self.which,
                "--out",
                "truth",
                *files,
            )
            truth = background.apply_async(self.exchange.run, ["truth"])
        if self.verifies:
            self.step("split", self.coref, "verify", "slice", "--split", "members", "--tmp", ".")
            members = background.apply_async(self.exchange.run, ["members"])
        shutil.rmtree(self.work / "slice")
        share = f"share-{self.number}"
        if self.corpus:
            self.step("exchange_truth", truth.get)
            sums["truth"] = self.step("score_truth", self.coref, "evaluate-shares", "score", *self.which, share)
        if self.verifies:
            self.step("exchange", members.get)
            sums["members"] = self.step("score", self.coref, "verify", share, "--score", "--tmp", ".")

    def step(self, name: str, action: Callable[..., Any], *arguments: object) -> str:
        start = time.monotonic()
        result = action(*arguments)
        self.progress.seconds[name] = round(time.monotonic() - start, 1)
        print(f"part {self.number}:", name, self.progress.seconds[name], "s", flush=True)
        return str(result)

    def export(self, gateway: str, epoch: int) -> None:
        time.sleep(self.number * STAGGER_SECONDS)
        self.coref("export", "--url", gateway, "--epoch", epoch, *self.which, "--out", "slice")

    def fetch_assignments(self, gateway: str, epoch: int) -> None:
        (self.work / "slice").mkdir()
        fetch = functools.partial(self.fetch_stream, f"{gateway}/v1/snapshots/{epoch}/assignments")
        with ThreadPool(4) as pool:
            pool.map(fetch, range(self.number * STREAMS, (self.number + 1) * STREAMS), 1)

    def fetch_stream(self, url: str, piece: int) -> None:
        for tries_left in reversed(range(STREAM_TRIES)):
            try:
                lines = ask(f"{url}?part={piece}&parts={self.parts * STREAMS}")
                (self.work / "slice" / f"assignments-{piece}.tsv").write_bytes(lines)
                return
            except NETWORK_ERRORS as error:
                if not tries_left or getattr(error, "code", 429) not in (429, 503):
                    raise
                time.sleep(2)
