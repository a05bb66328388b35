"""Resolves a corpus's base with coref and with its rivals, and prints what each got and cost."""

import argparse
import csv
import hashlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
COREF = HERE.parent.parent / "coref"
SYSTEMS = ["name", "rules", "splink", "coref"]
DAY_SYSTEM = "splink-day"
COLUMNS = ["b3_precision", "b3_recall", "b3_f1", "pairwise_f1", "cpu_s", "wall_s", "peak_mib"]
COLUMNS += ["worst_merge_misplaced"]


def arguments():
    parser = argparse.ArgumentParser(prog="bench/compare", description=__doc__)
    parser.add_argument("corpus", type=Path, help="a folder that coref generate wrote")
    parser.add_argument(
        "--only",
        nargs="+",
        choices=[*SYSTEMS, DAY_SYSTEM],
        default=SYSTEMS,
        help=f"{DAY_SYSTEM} times only the adding of day 1 to a base that Splink has resolved",
    )
    parser.add_argument("--threads", type=int, default=min(8, os.cpu_count()))
    parser.add_argument("--fresh", action="store_true", help="runs rivals whose results are kept")
    parser.add_argument("--csv", type=Path, help="appends the rows to this file too")
    options = parser.parse_args()
    needed = ["base.ndjson", "truth.tsv"] + ["day1.ndjson"] * (DAY_SYSTEM in options.only)
    for file in needed:
        if not (options.corpus / file).is_file():
            parser.error(f"{options.corpus} has no {file}; make a corpus with ./coref generate")
    return options


def run_coref(corpus, out, threads):
    subprocess.run([COREF, "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds, untimed.
    started = time.monotonic()
    command = [COREF, "resolve", corpus / "base.ndjson", "--out", out, "--threads", str(threads)]
    _, status, usage = os.wait4(subprocess.Popen(command, stdout=sys.stderr).pid, 0)
    if status:
        sys.exit("compare: coref resolve failed")
    return {
        "cpu_s": usage.ru_utime + usage.ru_stime,
        "wall_s": time.monotonic() - started,
        "peak_mib": usage.ru_maxrss / 1024,
    }


def run_rival(system, corpus, out, threads):
    command = [sys.executable, "-m", "rivals.run", system, str(threads), corpus, out]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def evaluate(corpus, assignment):
    command = [COREF, "evaluate", "--json", "--subset", corpus / "truth.tsv", assignment]
    scores = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    b_cubed = {f"b3_{measure}": value for measure, value in scores["b_cubed"].items()}
    return b_cubed | {
        "mentions": scores["mentions"],
        "pairwise_f1": scores["pairwise"]["f1"],
        "worst_merge_misplaced": scores["worst_false_merge"]["misplaced"],
    }


def fingerprint(corpus, threads):
    """Changes when the corpus or a rival does."""
    base = (corpus / "base.ndjson").stat()
    digest = hashlib.sha256(f"{base.st_size} {base.st_mtime_ns} {threads}".encode())
    for source in sorted([*HERE.glob("*.py"), HERE.parent / "requirements.txt"]):
        digest.update(source.read_bytes())
    return digest.hexdigest()


def result(system, options):
    """Rivals are slow and do not change, so their results are kept in the corpus's folder."""
    corpus, threads = options.corpus, options.threads
    (corpus / "compared").mkdir(exist_ok=True)
    out = corpus / "compared" / f"{system}.tsv"
    if system == "coref":
        return run_coref(corpus, out, threads) | evaluate(corpus, out)
    kept, current = out.with_suffix(".json"), fingerprint(corpus, threads)
    if options.fresh or not kept.exists() or json.loads(kept.read_text())["of"] != current:
        row = run_rival(system, corpus, out, threads) | evaluate(corpus, out)
        kept.write_text(json.dumps(row | {"of": current}))
    return json.loads(kept.read_text())


def cells(row):
    return [f"{row[c]:.4f}" if c.startswith(("b3", "pair")) else f"{row[c]:.0f}" for c in COLUMNS]


def append(file, options, system, row):
    describe = ["git", "-C", HERE, "describe", "--always", "--dirty", "--exclude=*"]
    commit = subprocess.run(describe, capture_output=True, text=True).stdout.strip()
    with open(file, "a", newline="") as out:
        rows = csv.writer(out, lineterminator="\n")
        if out.tell() == 0:
            rows.writerow(["commit", "corpus", "mentions", "system", "threads", *COLUMNS])
        name = options.corpus.resolve().name
        rows.writerow([commit, name, row["mentions"], system, options.threads, *cells(row)])


def main():
    options = arguments()
    table = [["system", *COLUMNS], ["---"] * (1 + len(COLUMNS))]
    for system in options.only:
        print(f"compare: {system}", file=sys.stderr)
        row = result(system, options)
        table.append([system, *cells(row)])
        if options.csv:
            append(options.csv, options, system, row)
    for line in table:
        print("| " + " | ".join(cell.rjust(12) for cell in line) + " |")


if __name__ == "__main__":
    main()
