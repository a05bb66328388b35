"""Runs jobs side by side, as many as the cores allow."""

import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from .jobs import Job

TIMEOUT_SECONDS = 2700

# With a network of its own, no job can take the port of a server that another has just killed.
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


@dataclass(frozen=True)
class Outcome:
    job: Job
    passed: bool
    seconds: float
    log: Path


def can_isolate_networks() -> bool:
    try:
        return subprocess.run([*OWN_NETWORK, "true"], capture_output=True).returncode == 0
    except FileNotFoundError:
        return False


def run_all(jobs: list[Job], cores: int, isolated: bool, logs: Path) -> Iterator[Outcome]:
    """Starts the jobs in their order, each as soon as its cores are free, and yields each as it ends."""
    waiting = list(jobs)
    running: dict[Future[Outcome], Job] = {}
    with ThreadPoolExecutor(len(jobs)) as pool:
        while waiting or running:
            while waiting and _fits(waiting[0], list(running.values()), cores, isolated):
                job = waiting.pop(0)
                running[pool.submit(_run, job, isolated, logs)] = job
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                del running[future]
                yield future.result()


def _fits(job: Job, running: list[Job], cores: int, isolated: bool) -> bool:
    return not running or (isolated and job.cores + sum(other.cores for other in running) <= cores)


def _run(job: Job, isolated: bool, logs: Path) -> Outcome:
    log = logs / f"{job.name.replace('/', '-').replace(' ', '-')}.log"
    command = [*OWN_NETWORK, *job.command] if isolated and not job.online else job.command
    began = time.monotonic()
    with log.open("wb") as output:
        process = subprocess.Popen(command, cwd=job.folder, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
    try:
        passed = process.wait(TIMEOUT_SECONDS) == 0
    except subprocess.TimeoutExpired:
        process.terminate()  # The job then stops its own servers.
        process.wait()
        passed = False
    return Outcome(job, passed, time.monotonic() - began, log)
