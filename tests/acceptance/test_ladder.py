"""The check of bench/ladder goes on when machines are lost, fail or lag."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench/ladder"))

from check_exchange import Exchange, Server  # noqa: E402
from check_plan import Machine, PartReport, Planner  # noqa: E402
from outputs import phases  # noqa: E402

SCORED = PartReport({"export": 1, "split": 1, "score": 1}, {"members": "sums"})


def hear(planner, now, numbers, reports=None, probes=None):
    """Machine 0 has four cores. Each reports on the part of its own number."""
    for number in numbers:
        parts = {number: reports[number]} if reports and number in reports else {}
        planner.hear(number, Machine(4 if number == 0 else 1, (probes or {}).get(number, 1.0), now, parts))
    planner.revise(now)


def begun(machines):
    planner = Planner(machines, ["members"])
    hear(planner, 0, range(machines))
    return planner


def test_the_check_begins_without_the_missing_and_the_slowest():
    planner = Planner(16, ["members"])
    probes = {3: 2.0, 4: 3.0, 5: 1.5}
    hear(planner, 0, range(15), probes=probes)
    assert planner.holders == []

    hear(planner, 20, range(15), probes=probes)
    assert planner.holders == [[number] for number in range(15) if number not in (3, 4)]


def test_the_part_of_a_silent_machine_goes_to_the_one_with_most_cores():
    planner = begun(5)
    hear(planner, 10, [0, 1, 2, 4])
    assert planner.redone == []

    hear(planner, 30, [0, 1, 2, 4])
    assert planner.working(30) == [[0], [1], [2], [0], [4]]
    assert planner.redone == [(3, "lost")]


def test_a_scored_part_is_done_again_only_if_its_files_are_needed():
    planner = begun(3)
    hear(planner, 1, range(3), {2: SCORED})
    hear(planner, 30, [0, 1])
    assert planner.redone == []

    hear(planner, 31, [0, 1], {1: PartReport(awaited=[2])})
    assert planner.redone == [(2, "lost")]


def test_a_part_that_fails_on_two_machines_fails_the_check():
    planner = begun(3)
    hear(planner, 1, range(3), {2: PartReport(failure="no room")})
    assert planner.working(1)[2] == [0]

    planner.hear(0, Machine(4, 1.0, 2, {2: PartReport(failure="a mention is assigned twice")}))
    with pytest.raises(OSError, match="no room; a mention is assigned twice"):
        planner.revise(5)


def test_parts_that_lag_get_only_spare_cores():
    planner = begun(11)
    exported = dict.fromkeys(range(6), PartReport({"export": 100}))
    for now in range(100, 200, 10):
        hear(planner, now, range(11), exported)
        assert (now < 160) == (planner.redone == [])

    assert planner.holders[6:] == [[6, 0], [7, 0], [8, 0], [9], [10]]

    hear(planner, 330, range(11), exported)
    assert planner.redone[3:] == [(9, "stuck"), (10, "stuck")]


def test_a_first_machine_that_was_cut_off_does_not_take_the_others_for_lost():
    planner = begun(20)
    hear(planner, 60, [0])
    assert planner.redone == []

    hear(planner, 61, range(12))
    hear(planner, 62, range(16))
    hear(planner, 64, range(20))
    assert len(planner.redone) == 1


@pytest.mark.parametrize("parts", [1, 7, 10])
def test_every_share_arrives_whole_although_a_part_is_done_again_at_the_end(tmp_path, parts):
    servers = []
    urls = [[] for _ in range(parts)]

    def run(part, name):
        (offered := tmp_path / name / "secret").mkdir(parents=True)
        servers.append(server := Server("127.0.0.1", 0, offered, lambda request: b""))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        urls[part] = [f"http://127.0.0.1:{server.server_port}/secret"]
        for share in range(parts):
            (folder := tmp_path / name / f"members/share-{share}").mkdir(parents=True)
            (folder / f"from-{part}").write_text(f"{part} to {share}")
        Exchange(server, tmp_path / name, part, parts, urls.__getitem__).run("members")
        return {file.read_text() for file in (tmp_path / name / f"share-{part}").iterdir()}

    def whole(share):
        return {f"{part} to {share}" for part in range(parts)}

    try:
        with ThreadPoolExecutor(parts) as pool:
            assert list(pool.map(run, range(parts), map(str, range(parts)))) == list(map(whole, range(parts)))
        assert run(parts // 2, "again") == whole(parts // 2)
    finally:
        for server in servers:
            server.shutdown()


def test_the_days_of_several_runs_are_joined_although_a_client_was_lost():
    def timed(name, began_at):
        return {"name": name, "began_at": began_at, "seconds": 10}

    base, days = phases(
        [
            {"base": timed("base", 0), "days": [timed("day 9", 20_000)]},
            {"base": timed("base", 5), "days": []},
            {"base": timed("base", 40_000), "days": [timed("day 10", 60_000)]},
        ]
    )

    assert [load["began_at"] for load in base] == [0, 5]
    assert [[client["name"] for client in day] for day in days] == [["day 9"], ["day 10"]]
