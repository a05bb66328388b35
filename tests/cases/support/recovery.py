"""What the cases on backups, restores and salvages of `coref serve` share."""

import contextlib
import json
import re
import shutil
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

from command_line import at, within
from harness import PORT, birth_date, coref, ndjson, person, person_name, require, street_address, wait_for, word
from upkeep import Restartable, call, catch_up, decide

OPTIONS = ["--threads", 2]


def moment():
    """The time now, as `--time` takes it, with a pause on each side."""
    time.sleep(1)
    now = datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    time.sleep(1)
    return now


def said(done):
    return " ".join((done.stdout + done.stderr).split())


def flip_a_byte(file):
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 0x55
    file.write_bytes(content)


@contextlib.contextmanager
def restored(home, *arguments, options=OPTIONS):
    """A new service after `coref restore`, and what that command gave."""
    with Restartable(home, options, port=PORT + 1) as new:
        done = command(new, "restore", *arguments, check=False)
        settle(new)
        yield new, done


def quarantine_in(saved: Path, ids: list[str]) -> None:
    """Puts these mentions of an export into quarantine. No input is known that a service would put there."""
    (saved / "quarantine-00000.ndjson").write_bytes(ndjson({"id": it, "error": "a bug"} for it in ids))
    subprocess.run(["java", "-cp", "apps/cli/target/jars/*", "tests/cases/support/SealExport.java", saved], check=True)


class Disk:
    """A folder that can be mounted at `at`, and unmounted. The case has to call `own_mounts` first."""

    def __init__(self, folder, at):
        self.folder, self.at = folder, at
        folder.mkdir()
        at.mkdir(exist_ok=True)

    def __enter__(self):
        self.mount()
        return self

    def __exit__(self, *_):
        self.unmount()

    def mount(self):
        subprocess.run(["mount", "--bind", self.folder, self.at], check=True)

    def unmount(self):
        subprocess.run(["umount", "-l", self.at], capture_output=True)


def lengthen_the_trail(service, target):
    """Repeats a decision until the audit trail takes two files of the target, which is just over 1 MiB."""
    ids = ["L" * 240 + str(n) for n in range(2)]
    service.ingest([person(it, person_name()) for it in ids])

    def is_long():
        for _ in range(200):
            decide(service, "different", *ids)
        return len({it.name[:12] for it in (target / "access").glob("0*[0-9]")}) > 1

    require(wait_for(is_long, 120), "the trail did not grow")


def filings(prefix, count):
    """Mentions of one person, which nothing ties to anybody else."""
    name, attrs = (
        person_name(),
        {"birth_date": birth_date(), "address": street_address(), "email": f"{word(5)}@example.org"},
    )
    return [person(f"{prefix}-{i}", name, **attrs) for i in range(count)]


def settle(service, seconds=300):
    return require(catch_up(service, seconds), "the service did not settle")


def ask(service, method, path, body=None):
    """The JSON of a request that has to succeed."""
    answer = call(service, method, path, json.dumps(body) if body else None)
    require(answer.status == 200, f"{method} {path} got {answer.status}: {answer.body[:300]}")
    return json.loads(answer.body)


def command(service, *arguments, check=True):
    return coref(*arguments, "--url", service.urls[0], token=service.token, check=check)


def salvage_a_link(service, really=True):
    """Ties the stranger `stray-0` to the mentions `host-*` by a decision on `host-lost`, and then loses that mention.

    Unless `really`, nothing is lost and an analyst revokes the decision. Returns the decision's path.
    """
    host = filings("host", 6)
    service.ingest(host + filings("stray", 1) + [m for n in range(600) for m in filings(f"other{n}", 3)])
    before = set(service.segments_with("mentions"))
    service.ingest([host[0] | {"id": "host-lost"}])
    epoch = settle(service)["epoch"]
    victims = [it for it in service.segments_with("mentions") if it not in before]
    decision = (
        "/v1/decisions/"
        + ask(service, "POST", "/v1/decisions", {"kind": "same", "mentions": ["stray-0", "host-lost"]})["id"]
    )
    settle(service)
    entities = service.assignment()
    require(entities["stray-0"] == entities["host-0"], f"the decision after epoch {epoch} did not join the stranger")
    if really:
        service.lose(victims)
        _, lines = require(service.salvage(), "no salvage was published")
        service.acknowledged.discard("host-lost")
        require(any(line[0] == "decision" for line in lines), f"the salvage revoked no decision: {lines}")
    else:
        ask(service, "DELETE", decision)
    settle(service)
    require(service.get(decision)["status"] == "revoked", "the decision is not revoked")
    return decision


def lost(service):
    return (service.get("/v1/salvage", timeout=10) or {}).get("lost", {})


def salvage_if_asked(service, patience=10):
    """What an operator does after a loss. Returns the command's exit code and output, or (0, "") if none was needed."""
    if not wait_for(lambda: lost(service).get("needs_salvage"), 3 * patience):
        return 0, ""
    time.sleep(patience)  # Time to fetch the file from a backup.
    if not lost(service).get("needs_salvage"):
        return 0, ""
    code, output = within(150, "salvage", "--url", service.urls[0], token=service.token)
    require(code is not None, "the salvage did not end")
    for saved in re.findall(r"That list is saved as (\S+\.tsv\.gz)", output):
        Path(saved).unlink()
    return code, output


def restored_ids(folder, target):
    """The ids of the mentions that a restore of the target gives."""
    with Restartable(folder / f"restored-{target.name}", port=PORT) as service:
        at(service, "restore", target, check=True)
        settle(service, 120)
        return set(service.assignment())


def put_files(image: Path, data: Path) -> None:
    """Keeps the folders, and so their inodes, as a clone of the whole disk would."""
    for file in [it for it in data.rglob("*") if it.is_file()]:
        file.unlink()
    shutil.copytree(image, data, dirs_exist_ok=True)
