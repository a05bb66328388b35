"""The checks of entity ids can fail. `test_id_oracle.py` has the oracle's own tests."""

from corefcheck.analysis import answers, entity_ids, successors

from .test_analysis import AnalysisTest
from .valid_record import A, B, C, ndjson


def change(epoch, kind, entity, *into):
    return {"epoch": epoch, "kind": kind, "entity": entity, "into": [{"entity": it, "mentions": 1} for it in into]}


class EntityIds(AnalysisTest):
    """Epoch 4 merges e1 (a, b) and e2 (c) into e1. Epoch 5 parts all three, so e1 is in doubt and e2 returns."""

    def setUp(self):
        super().setUp()
        self.assign(2, "e1 e1 e2")
        self.assign(4, "e1 e1 e1")
        self.assign(5, "e3 e4 e2")
        self.merges = [change(4, "merged", "e2", "e1"), change(5, "merged", "e1", "e2", "e3", "e4")]
        self.splits = [change(5, "ambiguous", "e1", "e2", "e3", "e4"), change(5, "restored", "e2", "e2")]
        self.record.feed(6, self.merges, self.splits)

    def assign(self, epoch, entities):
        lines = "".join(f"{mention}\t{entity}\n" for mention, entity in zip("abc", entities.split()))
        self.record.stream(f"assignments {epoch}", "assignments", epoch, lines)

    def ask(self, epoch, wanted, status, *entities):
        body = {"id": entities[0]} if status == 200 else {"candidates": [{"id": entity} for entity in entities]}
        self.record.read("asked", "entity", epoch, status, id=wanted, body=body | {"mentions": []})

    def found(self):
        checks = [*entity_ids.CHECKS, *successors.CHECKS, answers.statuses_are_documented]
        return [str(violation) for check in checks for violation in check(self.record.history())]

    def test_what_is_allowed(self):
        for question in [(4, "e2", 200, "e1"), (5, "e2", 200, "e2"), (6, "e1", 300, "e4", "e3", "e2")]:
            self.ask(*question)
            self.assertEqual([], self.found())

    def test_an_id_that_stays_with_somebody_else(self):
        self.assign(5, "e3 e3 e1")
        self.noticed_by(entity_ids.no_id_opens_somebody_else)

    def test_an_answer_that_opens_somebody_else(self):
        self.ask(5, "e1", 200, "e2")
        self.noticed_by(entity_ids.no_id_opens_somebody_else)

    def test_a_feed_that_leads_to_somebody_else(self):
        del self.splits[0]
        self.noticed_by(entity_ids.no_id_opens_somebody_else)

    def test_a_needless_300(self):
        self.splits.append(change(4, "ambiguous", "e2", "e1"))
        self.noticed_by(entity_ids.no_id_opens_somebody_else)

    def test_the_ids_of_an_earlier_version_are_not_judged(self):
        self.assign(5, "e3 e3 e1")
        self.record.events["upgrade"] = {"event": "upgrade", "end": 99, "epoch": 5}
        self.assertFalse(list(entity_ids.no_id_opens_somebody_else(self.record.history())))

    def test_an_answer_that_differs_from_the_feed(self):
        for question in [(4, "e2", 200, "e2"), (4, "e2", 404), (6, "e1", 200, "e2"), (6, "e1", 300, "e3", "e4")]:
            self.ask(*question)
            self.noticed_by(successors.ids_answer_as_the_feed_says)

    def test_a_successor_that_is_retired_in_its_turn(self):
        self.merges.append(change(3, "merged", "e9", "e2"))
        self.ask(4, "e9", 200, "e1")
        self.assertEqual([], self.found())
        self.ask(4, "e9", 200, "e2")
        self.noticed_by(successors.ids_answer_as_the_feed_says)

    def test_an_entry_that_changes_nothing_or_does_not_follow(self):
        for entry in [change(6, "ambiguous", "e1", "e4", "e3", "e2"), change(6, "restored", "e3", "e3")]:
            self.splits[2:] = [entry]
            self.noticed_by(successors.no_entry_of_the_feed_is_needless)

    def test_an_id_that_returns_unannounced(self):
        del self.splits[1]
        self.noticed_by(successors.no_retired_id_is_in_use)

    def test_a_redirect_to_where_no_mention_can_be(self):
        self.splits.append(change(6, "redirected", "e1", "e7"))
        self.noticed_by(successors.redirects_lead_where_mentions_went)

    def test_an_entity_that_changes_its_id_for_nothing_but_a_revision(self):
        self.assign(6, "e3 e7 e2")
        self.noticed_by(entity_ids.unchanged_entities_keep_their_ids)
        self.record.write("correct b", B | {"revision": 1, "name": "Rui"})
        self.assign(6, "e3 e4 e2")
        self.assign(7, "e3 e7 e2")
        self.assertFalse(list(entity_ids.unchanged_entities_keep_their_ids(self.record.history())))


class IdsThatAnEarlierVersionRetired(AnalysisTest):
    """It showed e2 for c in epoch 2, and merged it into e1 in epoch 3. After the upgrade e2 answers 404."""

    def setUp(self):
        super().setUp()
        self.record.stream("mentions 1", "mentions", 1, ndjson(A, B))
        self.record.stream("assignments 2", "assignments", 2, "a\te1\nb\te1\nc\te2\n")
        self.record.stream("mentions 2", "mentions", 2, ndjson(A, B, C))
        self.revise_c(name="Ana", revision=1)
        self.record["batch of write c"]["texts"] = [[C["name"], None]]
        self.record.events["upgrade"] = {"event": "upgrade", "end": self.record.now + 9, "epoch": 4}
        self.record.feed(5, [change(3, "merged", "e2", "e1")])
        self.record.read("asked", "entity", 5, 404, id="e2")

    def revise_c(self, **fields):
        self.record.write("revise c", C | fields)
        self.record["batch of revise c"]["texts"] = [[(C | fields)["name"], None]]

    def test_a_404_is_right_if_its_mentions_were_revised_to_strangers(self):
        self.assertFalse(list(successors.ids_answer_as_the_feed_says(self.record.history())))

    def test_a_revision_that_keeps_the_name_or_does_not_win(self):
        for fields in [{"revision": 1}, {"name": "Ana"}]:
            self.revise_c(**fields)
            self.noticed_by(successors.ids_answer_as_the_feed_says)

    def test_a_revision_after_the_upgrade(self):
        self.record["upgrade"]["end"] = self.record["revise c"]["start"]
        self.noticed_by(successors.ids_answer_as_the_feed_says)

    def test_another_mention_that_it_once_named(self):
        self.record.stream("assignments 1", "assignments", 1, "a\te1\nb\te2\n")
        self.noticed_by(successors.ids_answer_as_the_feed_says)

    def test_an_epoch_that_was_not_read(self):
        del self.record.events["assignments 1"]
        self.noticed_by(successors.ids_answer_as_the_feed_says)

    def test_an_entry_since_the_upgrade_that_was_listed_first(self):
        self.record.feed(5, [change(3, "merged", "e2", "e1")], [change(5, "redirected", "e2", "e3")])
        self.noticed_by(successors.ids_answer_as_the_feed_says)
