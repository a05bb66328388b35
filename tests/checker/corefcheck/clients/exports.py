"""`coref export` and `coref verify`, as a user runs them."""

import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path


def export_and_verify(api, coref, urls, epoch, watched):
    """Whether an export was made. One that `verify` rejects is kept in the run's folder.

    It records which of the `watched` mention ids the export holds.
    """
    record = api.record
    folder = Path(tempfile.mkdtemp(prefix=f"export-{epoch}-", dir=record.folder))
    environment = {**os.environ, "COREF_TOKEN": api.token, "COREF_JAVA_OPTS": "-XX:TieredStopAtLevel=1"}

    def run(*arguments):
        return subprocess.run([*coref, *map(str, arguments)], env=environment, capture_output=True, text=True)

    start = record.now()
    exported = run("export", "--url", ",".join(urls), "--out", folder, "--epoch", epoch, "--retry-for", 20)
    if exported.returncode != 0:
        record.add("export-failed", epoch=epoch, start=start, end=record.now(), output=exported.stderr[-500:])
        shutil.rmtree(folder)
        return False
    verified = run("verify", "--threads", 2, folder)
    snapshot = json.loads((folder / "snapshot.json").read_text())
    snapshot.pop("report", None)
    output = (verified.stdout + verified.stderr)[-1000:]
    found = {"snapshot": snapshot, "holds": sorted(watched & set(_mention_ids(folder))) if watched else []}
    record.add("verify", epoch=epoch, end=record.now(), exit=verified.returncode, output=output, **found)
    if verified.returncode == 0:
        if snapshot.get("decisions"):
            for decisions in folder.glob("decisions*.ndjson"):
                decisions.write_text("")
            rejected = run("verify", "--threads", 2, folder).returncode == 1
            record.probe("decisions", rejected, "coref verify rejects an export whose decisions were taken away")
        shutil.rmtree(folder)
    return True


def _mention_ids(folder):
    for kind in ("mentions", "conflicts", "superseded", "quarantine", "decisions"):
        for file in folder.glob(f"{kind}*.ndjson"):
            for line in map(json.loads, file.read_bytes().splitlines()):
                yield from line["mentions"] if kind == "decisions" else [line["id"]]
