"""A service that only refuses, or publishes too seldom, does not pass."""

from corefcheck.analysis import availability

from .test_analysis import AnalysisTest
from .valid_record import C


class Availability(AnalysisTest):
    def setUp(self):
        super().setUp()
        self.record["run"]["stall"] = 120

    def event(self, event, **fields):
        self.record.events[event] = {"event": event, **fields}

    def waits(self, seconds):
        self.record.write("waits", C)
        self.record.now += seconds
        self.record.snapshot("latest 4", 4, mentions=3, entities=2, conflicts=1)

    def refuses(self, count):
        for number in range(count):
            self.record.exchange(f"refused {number}", "mention", 503, id="a")

    def test_an_epoch_that_is_late(self):
        self.waits(130)
        self.noticed_by(availability.epochs_keep_coming)

    def test_no_epoch_is_needed_while_nothing_waits(self):
        self.record.now += 1000
        self.waits(100)
        self.is_allowed()

    def test_only_a_fault_beyond_the_bounds_excuses_a_late_epoch(self):
        self.event("fault", start=self.record.now, end=self.record.now + 100)
        self.waits(130)
        self.is_allowed()
        self.record["fault"]["tolerated"] = True
        self.noticed_by(availability.epochs_keep_coming)

    def test_refusals_count_only_in_calm(self):
        self.refuses(5)
        self.is_allowed()
        self.event("calm", nodes=["n1"], start=0, end=self.record.now + 1)
        self.noticed_by(availability.requests_are_answered_in_calm)

    def test_an_export_that_fails_with_no_fault(self):
        self.event("export-failed", start=5, end=6, output="")
        self.noticed_by(availability.exports_fail_only_by_a_fault)
        self.event("fault", start=4, end=5.5)
        self.is_allowed()
