"""The checks of what entities show can fail."""

from corefcheck.analysis import answers, shown
from corefcheck.record import Version

from .test_analysis import AnalysisTest
from .valid_record import A_REVISED


class Shown(AnalysisTest):
    """Entity e1 has a, once Ana of Lyon and now Ana Ruiz of Leeds, and b, Anna of Leeds."""

    def setUp(self):
        super().setUp()
        self.record["batch of write a b"]["texts"] = [("Ana", "Lyon"), ("Anna", "Leeds")]
        self.record["batch of write changes"]["texts"] = [("Ana Ruiz", "Leeds"), ("Hanna", "Pune"), ("Ana", "Lyon")]
        self.record["page 1"]["body"]["name"] = "Ana"
        self.found = self.record["search"]["body"]["entities"][0]
        self.found.update(name="Anna", attrs={"city": "Leeds"})

    def test_what_its_mentions_have(self):
        self.record["search"]["query"]["attr.city"] = "Leeds"
        self.is_allowed()

    def test_the_name_of_a_replaced_body(self):
        self.found["name"] = "Ana"
        self.noticed_by(shown.entities_show_only_their_own_text)

    def test_the_city_of_a_replaced_body(self):
        self.found["attrs"]["city"] = "Lyon"
        self.noticed_by(shown.entities_show_only_their_own_text)

    def test_narrowing_by_a_value_that_it_lacks(self):
        self.record["search"]["query"]["attr.city"] = "Pune"
        self.noticed_by(shown.narrowing_keeps_only_entities_with_the_value)

    def test_a_revised_mention_that_its_name_does_not_find(self):
        self.record["search"].update(named=Version.of(A_REVISED), body={"entities": []})
        self.noticed_by(answers.searches_find_the_very_name)


class Mistyped(AnalysisTest):
    def test_an_id_that_was_never_sent_is_not_erased(self):
        self.record.exchange("mistyped", "erase-unknown", 404)
        self.is_allowed()
        self.record.exchange("mistyped", "erase-unknown", 200, body={})
        self.noticed_by(answers.statuses_are_documented)
