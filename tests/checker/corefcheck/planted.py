"""Shows that the checker can fail: each patch in ../planted breaks one promise in a copy of the tree."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

CHECKER = Path(__file__).resolve().parents[1]

FAULTS_THAT_SHOW_IT = {
    "durable": "kill-node,kill-all",
    "whole": "kill-node,kill-executor",
    "forward": "cut-node,cut-node,cut-node,pause-node",
    "exact": "kill-executor",
    "fresh": "kill-node,kill-executor",
    "decisions": "kill-node,kill-server",
    "erasure": "purge",
}


def is_caught(promise, folder):
    """Whether a run on the patched tree reports this very promise as broken."""
    tree, run = folder / f"{promise}-tree", folder / promise
    shutil.copytree(CHECKER.parents[1], tree, ignore=shutil.ignore_patterns(".git", "target", ".venv"))
    try:
        subprocess.run(
            ["patch", "-p1", "--quiet", "--input", CHECKER / "planted" / f"{promise}.patch"], cwd=tree, check=True
        )
        options = ["--coref", tree / "coref", "--out", run, "--nodes", "5", "--kinds", FAULTS_THAT_SHOW_IT[promise]]
        subprocess.run([sys.executable, CHECKER / "check", "local", *options])
    finally:
        shutil.rmtree(tree)
    return json.loads((run / "result.json").read_text())["violations"][promise]["count"] > 0
