import unittest

from corefcheck.analysis import figures

from .valid_record import A, ValidRecord


class Figures(unittest.TestCase):
    def setUp(self):
        self.record = ValidRecord()
        self.fault = {
            "start": self.record.now + 0.9,
            "end": self.record.now + 40,
            "nodes": ["lost"],
            "minority": ["lost"],
        }

    def measured(self):
        return figures.measure(self.record.history(), self.fault)

    def test_failures_count_at_the_other_nodes_only(self):
        self.record.exchange("here", "search", 503)
        self.record.exchange("there", "search", 503, node="lost")
        self.assertEqual(1, self.measured()["failed_queries"])

    def test_a_pause_of_ingest_runs_from_the_last_acknowledgement_before_the_fault(self):
        self.record.now += 30
        self.record.write("again", A)
        pause = self.record["again"]["end"] - self.record["write changes"]["end"]
        self.assertEqual(pause, self.measured()["ingest_pause"])

    def test_an_epoch_that_never_comes_is_late_for_the_whole_fault(self):
        self.assertGreater(self.measured()["epoch_delay"], 40)

    def test_a_refusal_on_the_minority_side_is_timed(self):
        self.record.exchange("slow", "search", 503, node="lost")
        self.record["slow"]["end"] += 6
        self.assertEqual(6.5, self.measured()["minority_wait"])

    def test_in_planned_work_a_failure_counts_unless_its_node_was_being_restarted(self):
        self.record.exchange("restarted", "search", 503)
        self.record.events["restart"] = {"event": "restart", "nodes": ["n1"], "start": 0, "end": self.record.now}
        self.record.exchange("sound", "search", 503)
        cost = figures.measure_maintenance(self.record.history(), self.fault)
        self.assertEqual({"search 503": 1}, cost["failed"])

    def test_a_mention_waits_until_the_epoch_in_which_it_is_due(self):
        cost = figures.measure_maintenance(self.record.history(), {"start": 0, "end": 3})
        self.assertEqual(self.record["latest 2"]["end"] - self.record["write a b"]["end"], cost["longest_wait"])
