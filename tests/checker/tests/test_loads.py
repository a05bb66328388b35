"""The checks of loads can fail."""

from corefcheck.analysis import loads
from corefcheck.record import Version

from .test_analysis import AnalysisTest
from .valid_record import A_REVISED, B, C, ndjson

OLD = {"id": "t:1", "type": "person", "name": "Rui"}
NEW = {**OLD, "name": "Rui Costa"}


class Loads(AnalysisTest):
    """The second load of a row arrives before the first. Epoch 5 has to hold both, and is the last."""

    def setUp(self):
        super().setUp()
        record = self.record
        for number in (1, 2):
            record.exchange(f"begin {number}", "load", 200, body={"load": number})
        for number, row in ((2, NEW), (1, OLD)):
            record.write(f"load {number}", row)
            record[f"load {number}"].update(load=number, gateway="other")
        record.snapshot("latest 3 again", 3, mentions=3, entities=2, conflicts=1)
        record.mention("row in 4", 4, NEW, "e3")
        record.stream("mentions 5", "mentions", 5, ndjson(A_REVISED, B, C, NEW))
        record.stream("superseded 5", "superseded", 5, ndjson({**A_REVISED, "revision": 0, "name": "Ana"}, OLD))
        record["last"]["epoch"] = 5

    def test_the_valid_record(self):
        self.is_allowed()

    def test_the_earlier_load_before_the_later_is_due(self):
        self.record["row in 4"]["body"]["mention"] = Version.of(OLD)
        self.is_allowed()

    def test_the_earlier_load_wins(self):
        del self.record.events["row in 4"]
        self.record.streams["mentions 5"] = ndjson(A_REVISED, B, C, OLD)
        self.noticed_by(loads.the_latest_load_wins)

    def test_the_earlier_load_returns_after_one_in_doubt_was_shown(self):
        self.record["load 2"]["status"] = None
        self.record.streams["mentions 5"] = ndjson(A_REVISED, B, C, OLD)
        self.noticed_by(loads.the_latest_load_wins)

    def test_a_number_is_given_again(self):
        self.record["begin 2"]["body"]["load"] = 1
        self.noticed_by(loads.a_later_load_has_a_higher_number)

    def test_the_replaced_row_is_dropped(self):
        self.record.streams["superseded 5"] = ""
        self.noticed_by(loads.a_replaced_row_is_kept)

    def test_the_replaced_row_is_a_conflict(self):
        self.record["conflicts"]["body"]["conflicts"][0]["id"] = OLD["id"]
        self.noticed_by(loads.a_replaced_row_is_no_conflict)
