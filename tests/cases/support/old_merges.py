"""A data folder and an export of version 0.2.0, in which decisions on two mentions have merged pairs of people.

After each merge, the absorbed person has got two more mentions. To make the archive again:

    PYTHONPATH=tests/cases/support python3 tests/cases/support/old_merges.py PATH/TO/0.2.0/coref
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from answers import Server
from harness import parse_assignment, require
from merges import crowd, decide, listed, look, somebody
from releases import run_old
from saved_ids import offers, opens

ARCHIVE = Path(__file__).with_name("old-merges-0.2.0.tar.xz")


def unpack(folder):
    """Returns the id that each person had before the merges."""
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(folder)
    return dict(line.split("\t") for line in (folder / "first-ids.tsv").read_text().splitlines())


def revoke_all(server):
    epoch, before = look(server)
    for decision in listed(server, epoch):
        require(server.call("DELETE", f"/v1/decisions/{decision}").status == 200, "a revocation was refused")
    require(len(set(look(server)[1].values())) > len(set(before.values())), "the people did not part")


def judge(server, first_ids, is_logged=True):
    """The id that survived a merge was shown for one mention of its person, and then with three of the other.

    So it has to offer both once they have parted. Any other id has to open its person, if the log says who that was.
    """
    _, at = look(server)
    with tarfile.open(ARCHIVE) as archive:
        files = (archive.extractfile(it) for it in archive if it.name.startswith("export/assignments"))
        survivors = {entity for file in files for entity in parse_assignment(file.read()).values()}
    wrong = 0
    for name, old in first_ids.items():
        both = {at[f"a{name[1:]}"], at[f"b{name[1:]}"]}
        in_doubt = (old in survivors or not is_logged) and len(both) == 2
        wrong += not offers(server, old, *both) if in_doubt else opens(server, old) != (200, (at[name],))
    return not wrong, f"{wrong} of {len(first_ids)} ids neither open nor offer the right people"


def make(coref, folder):
    people = {f"{x}{n}": somebody() for n in range(10) for x in "ab"}
    server = Server(folder, "--shards", 2, "--retention", 0)
    server.command[0] = coref
    try:
        server.start().ingest(crowd() + [make(name) for name, make in people.items()])
        _, old = look(server)
        for n in range(10):
            decide(server, kind="same", mentions=[f"a{n}", f"b{n}"])
        _, at = look(server)
        server.ingest([people[name](f"{name}-{k}") for name in people if at[name] != old[name] for k in range(2)])
        server.settle()
        run_old(coref, "export", "--out", server.home / "export", "--url", server.url, token=server.token)
    finally:
        server.kill()
    (server.home / "first-ids.tsv").write_text("".join(f"{name}\t{old[name]}\n" for name in people))
    with tarfile.open(ARCHIVE, "w:xz") as archive:
        for name in ("data", "export", "first-ids.tsv"):
            archive.add(server.home / name, name, filter=lambda it: None if it.name == "data/segments" else it)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(sys.argv[1], Path(scratch))
