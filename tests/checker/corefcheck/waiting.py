"""Waiting on conditions, and threads whose failure is not lost."""

import threading
import time
import traceback


def wait_for(condition, seconds, every=0.5):
    """The condition's first true value, or None if there is none in time."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(every)
    return value


def spawn(record, action, *arguments):
    """Runs the action in a thread. If it raises, the run fails: a dead client would see nothing."""

    def guarded():
        try:
            action(*arguments)
        except Exception:
            record.probe("checker", False, traceback.format_exc())

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread
