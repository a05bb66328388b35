"""The Python client's waits end. The clock is simulated."""

import time

import pytest
from coref.waiting import Deadline

STALLED = {"next": 7, "failing": False, "stalled": True}


@pytest.fixture
def watch(monkeypatch):
    now = [0]
    monkeypatch.setattr(time, "monotonic", lambda: now[0])

    def for_minutes(deadline, epochs, minutes):
        for _ in range(minutes):
            now[0] += 60
            deadline.watch_epochs(epochs)

    return for_minutes


def test_a_wait_without_a_timeout_ends_after_an_hour_of_one_stall(watch):
    deadline = Deadline(None)
    watch(deadline, STALLED | {"stalled": False}, 200)
    watch(deadline, STALLED, 55)
    watch(deadline, STALLED | {"next": 8}, 55)
    with pytest.raises(TimeoutError, match="Epoch 8"):
        watch(deadline, STALLED | {"next": 8}, 10)


def test_a_timeout_takes_the_place_of_that_hour(watch):
    deadline = Deadline(7200)
    watch(deadline, STALLED, 119)
    assert not deadline.has_passed()
    watch(deadline, STALLED, 2)
    assert deadline.has_passed()


def test_an_attempt_that_runs_is_waited_for_unless_failures_keep_coming(watch):
    deadline = Deadline(None)
    retried = {"next": 7, "failing": True, "running": True, "stalled": False}
    watch(deadline, retried | {"failures": 1}, 200)
    for failures in range(2, 8):
        watch(deadline, retried | {"failures": failures}, 11)
    with pytest.raises(TimeoutError, match="Epoch 7"):
        watch(deadline, retried | {"failures": 8}, 1)
