"""Only mentions that make a stage fail end in quarantine. No fault of a machine may put one there."""

from .history import Violation


def faults_quarantine_nothing(history):
    first_sent = min((event["end"] for event in history.of("failing")), default=float("inf"))
    for epoch, snapshot in history.snapshots.items():
        if history.run["empty"] and snapshot.get("quarantined") and history.first_seen[epoch] < first_sent:
            detail = f"epoch {epoch} has {snapshot['quarantined']} in quarantine, and no mention makes a stage fail"
            yield Violation("quarantine", detail, {"end": history.first_seen[epoch]})


CHECKS = [faults_quarantine_nothing]
