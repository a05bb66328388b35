"""Builds, then runs the jobs, the longest first, and reports on them."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from . import jobs
from .jobs import ROOT, Job
from .scheduler import Outcome, can_isolate_networks, run_all

DURATIONS = Path(__file__).with_name("seconds.tsv")
USUAL_SECONDS = 30
SLOWEST_SHOWN = 20
LOG_TAIL_CHARS = 12_000


def build() -> None:
    """`./coref` builds the jars. The second build only adds the tests' classes, and leaves those alone."""
    with subprocess.Popen(["tests/runner/install"], cwd=ROOT) as install:
        subprocess.run(["./coref", "--version"], cwd=ROOT, check=True)
        class_path = ["dependency:build-classpath", "-Dmdep.outputFile=target/test-classpath"]
        # The first `coref node` makes the class-data archive, which no test should have to wait for.
        with subprocess.Popen(["./coref", "node", "--help"], cwd=ROOT, stdout=subprocess.DEVNULL):
            subprocess.run(["mvn", "-B", "-q", "-T", "4", "-Dquick", "test-compile", *class_path], cwd=ROOT, check=True)
    if install.returncode != 0:
        sys.exit("What the tests need could not be installed.")


def longest_first(found: list[Job]) -> list[Job]:
    rows = (line.split("\t") for line in DURATIONS.read_text(encoding="utf-8").splitlines())
    seconds = {name: int(took) for took, name in rows}
    return sorted(found, key=lambda job: -seconds.get(job.name, USUAL_SECONDS))


def report(outcomes: list[Outcome], began: float) -> None:
    """The outcomes are sorted by their time, the longest first."""
    failed = [outcome for outcome in outcomes if not outcome.passed]
    for outcome in failed:
        tail = outcome.log.read_text(encoding="utf-8", errors="replace")[-LOG_TAIL_CHARS:]
        print(f"\n===== {outcome.job.name} failed. The end of {outcome.log}:\n{tail}")
    print(f"\nThe slowest jobs, of {time.monotonic() - began:.0f} s in all:")
    for outcome in outcomes[:SLOWEST_SHOWN]:
        print(f"{outcome.seconds:5.0f} s  {outcome.job.name}")
    for outcome in failed:
        print(f"FAILED: {outcome.job.name}")
    print(f"jobs: {len(outcomes) - len(failed)} passed, {len(failed)} failed")


def main() -> None:
    parser = argparse.ArgumentParser(prog="./test", description="Runs every test. `./test quick` runs the fast ones.")
    parser.add_argument("tier", nargs="?", choices=["epochs"], help="run only the jobs that judge what epochs compute")
    parser.add_argument("--only", metavar="REGEX", default="", help="run only the jobs whose names match")
    parser.add_argument("--cores", type=int, required=True, help="how many to keep busy; all of them by default")
    parser.add_argument("--without-cases", action="store_true", help="as on a small machine")
    parser.add_argument("--record", action="store_true", help=f"write the long jobs' times to {DURATIONS.name}")
    options = parser.parse_args()

    began = time.monotonic()
    build()
    found = [*jobs.other_jobs(), *jobs.java_jobs(), *jobs.acceptance_jobs()]
    found += [] if options.without_cases else jobs.case_jobs()
    found = [job for job in longest_first(found) if re.search(options.only, job.name)]
    found = [job for job in found if job.of_epochs or not options.tier]
    if not found:
        parser.error(f"no job's name matches {options.only}")
    isolated = can_isolate_networks()
    if not isolated:
        print("Jobs run one at a time, since only root can give each a network of its own.", file=sys.stderr)

    logs, outcomes = Path(tempfile.mkdtemp(prefix="coref-test-")), []
    print(f"Built in {time.monotonic() - began:.0f} s. {len(found)} jobs log to {logs}", flush=True)
    for outcome in run_all(found, options.cores, isolated, logs):
        print(f"{outcome.seconds:5.0f} s  {'ok    ' if outcome.passed else 'FAILED'}  {outcome.job.name}", flush=True)
        outcomes.append(outcome)
    outcomes.sort(key=lambda outcome: -outcome.seconds)
    report(outcomes, began)
    if options.record:
        long = [outcome for outcome in outcomes if outcome.seconds > 2 * USUAL_SECONDS]
        DURATIONS.write_text("".join(f"{one.seconds:.0f}\t{one.job.name}\n" for one in long), encoding="utf-8")
    if not all(outcome.passed for outcome in outcomes):
        sys.exit(1)
    shutil.rmtree(logs)


main()
