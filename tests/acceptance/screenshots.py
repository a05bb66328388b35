"""Takes the pictures in docs/pictures, on five nodes that hold docs/officers.csv. Needs pngquant.

.venv/bin/python tests/acceptance/screenshots.py
"""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path
from tempfile import TemporaryDirectory

from playwright.sync_api import Page, sync_playwright
from running import ROOT, started

MAPPING = "--type person --map id=ref --map name=first_name+surname --map doc=filing --map context=notice"


def take(page: Page, name: str, showing: str, height: int) -> None:
    page.set_viewport_size({"width": 1180, "height": height})
    page.get_by_text(showing).first.wait_for()
    page.get_by_text("published").wait_for()
    page.mouse.move(0, 0)
    file = ROOT / "docs" / "pictures" / f"{name}.png"
    page.screenshot(path=file)
    subprocess.run(["pngquant", "--force", "--nofs", "--strip", "--output", file, "48", file], check=True)


with TemporaryDirectory() as folder, started(Path(folder), nodes=5) as service, sync_playwright() as playwright:
    service.run("ingest", ROOT / "docs" / "officers.csv", *MAPPING.split(), "--wait")
    page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
    page.goto(f"{service.url}/#/search?name=Maria+Okafor")
    page.get_by_label("Your name").fill("Ana Silva")
    page.get_by_label("Token").fill(service.token)
    page.keyboard.press("Enter")
    take(page, "search", "distinct people", 500)
    page.keyboard.type("j\n")
    take(page, "entity", "At a glance", 560)
    page.goto(f"{service.url}/#/mention?id=5")
    take(page, "why", "Why it is here", 660)
    page.goto(f"{service.url}/#/compare?a=30&b=7")
    page.get_by_label("Note").fill("The surgery is Brightside Dental")
    take(page, "compare", "Are these the same?", 590)

    os.killpg(json.loads(Path(folder, "cluster.json").read_text())["nodes"][2]["pid"], signal.SIGKILL)
    page.goto(f"{service.url}/#/operations")
    take(page, "operations", "Down: node2", 980)
