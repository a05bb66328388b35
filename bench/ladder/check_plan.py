"""Which machine does which part of a `check`. The first machine decides that, from what all of them report."""

from dataclasses import dataclass, field
from statistics import median

GATHER_SECONDS = 15  # Without a further machine, before the check begins with those that have reported.
SILENT_SECONDS = 25
SLOW = 1.3  # Times the median machine.
STUCK = 3
REPLACEMENT_SECONDS = 3
MACHINES_PER_LEFT_OUT = 7
MAX_FAILURES = 2  # Of one part. The export is then likely to be at fault, and not the machine.


@dataclass
class PartReport:
    """One machine's work on one part."""

    seconds: dict[str, float] = field(default_factory=dict)  # Of each step that has ended.
    sums: dict[str, str] = field(default_factory=dict)  # Of the part's share, by kind.
    awaited: list[int] = field(default_factory=list)  # The parts whose files it lacks.
    failure: str = ""


@dataclass
class Machine:
    cores: int
    probe_seconds: float  # That one core took for a fixed piece of work.
    heard_at: float
    parts: dict[int, PartReport]


class Planner:
    """A part is one slice to split, and one share to score. Any machine makes the same files of it."""

    def __init__(self, hosts: int, kinds: list[str]) -> None:
        self.hosts, self.kinds = hosts, kinds
        self.machines: dict[int, Machine] = {}
        self.holders: list[list[int]] = []  # For each part, the machines that it was given to.
        self.sums: dict[str, dict[int, str]] = {kind: {} for kind in kinds}
        self.failures: dict[tuple[int, int], str] = {}  # By part and machine.
        self.redone: list[tuple[int, str]] = []
        self.since = 0.0  # When the last machine appeared, and later when the check began.
        self.next_replacement = 0.0
        self.half_reached: dict[str, float] = {}

    def hear(self, number: int, machine: Machine) -> None:
        if not self.holders and number not in self.machines:
            self.since = machine.heard_at
        self.machines[number] = machine
        for part, report in machine.parts.items():
            for kind, sums in report.sums.items():
                self.sums[kind].setdefault(part, sums)
            if report.failure:
                self.failures[part, number] = report.failure

    def is_complete(self, kind: str) -> bool:
        return 0 < len(self.holders) == len(self.sums[kind])

    def working(self, now: float) -> list[list[int]]:
        """For each part, its holders that are neither silent nor have failed at it."""
        return [
            [it for it in holders if self._is_heard(it, now) and (part, it) not in self.failures]
            for part, holders in enumerate(self.holders)
        ]

    def revise(self, now: float) -> None:
        """Raises OSError if a part cannot be done."""
        if self.holders:
            self._replace_lost(now)
            self._back_up_slow(now)
        elif len(self.machines) == self.hosts or (
            2 * len(self.machines) > self.hosts and now - self.since > GATHER_SECONDS
        ):
            self._deal()
            self.since = now

    def _is_heard(self, number: int, now: float) -> bool:
        return now - self.machines[number].heard_at < SILENT_SECONDS

    def _deal(self) -> None:
        """All wait for the slowest, so it pays to divide the work among the others."""
        seconds = {number: it.probe_seconds / it.cores for number, it in self.machines.items()}
        slowest = sorted(seconds, key=seconds.__getitem__, reverse=True)[: len(seconds) // MACHINES_PER_LEFT_OUT]
        limit = SLOW * median(seconds.values())
        self.holders = [[it] for it in sorted(seconds) if it not in slowest or seconds[it] <= limit]

    def _replace_lost(self, now: float) -> None:
        """One at a time, since many that seem silent at once show that this machine was cut off or paused."""
        heard = [machine for number, machine in self.machines.items() if self._is_heard(number, now)]
        if 2 * len(heard) < len(self.machines) or now < self.next_replacement:
            return
        awaited = {part for machine in heard for it in machine.parts.values() if not it.failure for part in it.awaited}
        for part, working in enumerate(self.working(now)):
            if not working and (part in awaited or not self._is_scored(part)):
                failures = [text for (failed, _), text in self.failures.items() if failed == part]
                if len(failures) >= MAX_FAILURES or not self._give(part, "failed" if failures else "lost", now):
                    raise OSError(f"Part {part} cannot be done: {'; '.join(failures) or 'no machine is left'}")
                self.next_replacement = now + REPLACEMENT_SECONDS
                return

    def _back_up_slow(self, now: float) -> None:
        """The parts that are furthest behind go first."""
        reports = (self.machines[holders[0]].parts.get(part, PartReport()) for part, holders in enumerate(self.holders))
        steps = [report.seconds for report in reports]
        for step in "export", "split", "score":
            if 2 * sum(step in ended for ended in steps) > len(steps):
                lag = (now - self.since - SILENT_SECONDS) / max(1, self.half_reached.setdefault(step, now) - self.since)
                for part, ended in enumerate(steps):
                    if lag > SLOW and step not in ended and len(self.holders[part]) == 1:
                        self._give(part, "stuck" if lag > STUCK else "slow", now)

    def _is_scored(self, part: int) -> bool:
        return all(part in self.sums[kind] for kind in self.kinds)

    def _give(self, part: int, reason: str, now: float) -> bool:
        """To the machine that is likely to end it first. A part that is only slow needs a core to spare."""
        held = dict.fromkeys(self.machines, 0)
        for other, holders in enumerate(self.holders):
            for number in () if self._is_scored(other) else holders:
                held[number] += 1
        seconds = {
            number: machine.probe_seconds * (held[number] + 1) / machine.cores
            for number, machine in self.machines.items()
            if self._is_heard(number, now)
            and number not in self.holders[part]
            and (reason != "slow" or max(1, held[number]) < machine.cores)
        }
        if seconds:
            self.holders[part].append(min(seconds, key=seconds.__getitem__))
            self.redone.append((part, reason))
        return bool(seconds)
