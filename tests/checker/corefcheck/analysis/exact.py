"""Promise 4: the reported score is the one that `coref verify` computes from the export."""

from .history import Violation


def exports_verify(history):
    if not history.of("verify"):
        yield Violation("exact", "no export was made, so no score is known to be right", {})
    for verify in history.of("verify"):
        epoch = verify["epoch"]
        if verify["exit"] != 0:
            yield Violation("exact", f"coref verify rejects epoch {epoch}: {verify['output'].strip()}", verify)
        served = history.snapshots.get(epoch, {})
        if any(verify["snapshot"].get(field) != value for field, value in served.items()):
            yield Violation("exact", f"the export says {verify['snapshot']}, and the service {served}", verify)


CHECKS = [exports_verify]
