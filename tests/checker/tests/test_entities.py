"""The checks of entity ids, and of what entities show, can fail."""

import json

from corefcheck.analysis import answers, inheritance, shown, successors
from corefcheck.record import Version

from .test_analysis import AnalysisTest
from .valid_record import A_REVISED

SIDES = "a\te1@joined\nb\te1@1\nc\te1@1\n"
SIDES_WITHOUT_B = "a\te1@joined\nc\te1@1\n"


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


class Ids(AnalysisTest):
    def splits(self, assignments):
        self.record.stream("assignments 5", "assignments", 5, "a\te1\nb\te1\nc\te1\n")
        self.record.stream("assignments 6", "assignments", 6, assignments)
        return list(inheritance.the_largest_part_inherits_the_id(self.record.history()))

    def test_the_larger_part_keeps_the_id(self):
        self.assertFalse(self.splits("a\te1\nb\te1\nc\te7\n"))

    def test_the_smaller_part_keeps_the_id(self):
        self.splits("a\te7\nb\te7\nc\te1\n")
        self.noticed_by(inheritance.the_largest_part_inherits_the_id)

    def test_its_own_side_of_a_merge_keeps_the_id_however_small(self):
        self.record.stream("former ids 5", "former_ids", 5, "c\te1@1\na\te1@joined\n")
        self.assertFalse(self.splits("a\te7\nb\te7\nc\te1\n"))
        self.assertTrue(self.splits("a\te1\nb\te1\nc\te7\n"))

    def test_a_side_that_is_forgotten(self):
        self.splits("a\te1\nb\te1\nc\te1\n")
        for epoch in (5, 6):
            self.record.stream(f"former ids {epoch}", "former_ids", epoch, "c\te1@1\na\te1@joined\n")
        self.assertFalse(list(inheritance.ids_note_whom_they_named(self.record.history())))
        self.record.stream("former ids 6", "former_ids", 6, "a\te1@joined\n")
        self.noticed_by(inheritance.ids_note_whom_they_named)

    def misnotes(self, before, after, notes):
        """Entity e1 had b and c before a merge brought a. Without a third entity, c is erased."""
        for epoch, entities, lines in [(5, before, SIDES), (6, after, notes)]:
            assignments = "".join(f"{mention}\t{entity}\n" for mention, entity in zip("abc", entities.split()))
            self.record.stream(f"assignments {epoch}", "assignments", epoch, assignments)
            self.record.stream(f"former ids {epoch}", "former_ids", epoch, lines)
        return list(inheritance.ids_note_whom_they_named(self.record.history()))

    def test_a_mention_that_a_decision_removes_keeps_its_side(self):
        apart = {"id": "d1", "kind": "different", "status": "held", "in_force": True, "mentions": ["b", "c"]}
        self.record.stream("decisions 6", "decisions", 6, json.dumps(apart) + "\n")
        for before in ("e1 e1 e1", "e1 e7 e1"):
            self.assertFalse(self.misnotes(before, "e1 e7 e1", SIDES))
            self.assertTrue(self.misnotes(before, "e1 e7 e1", SIDES_WITHOUT_B))

    def test_a_mention_that_strays_loses_its_side(self):
        self.record.stream("decisions 6", "decisions", 6, "")
        self.assertFalse(self.misnotes("e1 e1 e1", "e1 e7 e1", SIDES_WITHOUT_B))
        self.assertTrue(self.misnotes("e1 e1 e1", "e1 e7 e1", SIDES))

    def test_a_mention_returns_to_its_side(self):
        self.assertFalse(self.misnotes("e1 e7 e1", "e1 e1 e1", "a\te1@joined\nb\te7,e1@1\nc\te1@1\n"))
        self.assertTrue(self.misnotes("e1 e7 e1", "e1 e1 e1", "a\te1@joined\nb\te7,e1@joined\nc\te1@1\n"))

    def test_absent_mentions_that_outweigh_the_rest_lose_their_side(self):
        self.assertFalse(self.misnotes("e1 e7 e1", "e1 e7", "a\te1@joined\n"))
        self.assertTrue(self.misnotes("e1 e7 e1", "e1 e7", "a\te1@joined\nb\te1@1\n"))

    def test_the_side_of_an_absent_mention_ends_with_the_merge(self):
        self.assertFalse(self.misnotes("e1 e7 e1", "e8 e7 e1", ""))
        self.assertTrue(self.misnotes("e1 e7 e1", "e8 e7 e1", "b\te1@1\n"))

    def test_an_absent_mention_does_not_draw_the_id(self):
        self.record.stream("former ids 5", "former_ids", 5, SIDES)
        self.record.stream("assignments 5", "assignments", 5, "a\te1\nb\te7\nc\te1\n")
        self.record.stream("assignments 6", "assignments", 6, "a\te1\nb\te1\nc\te8\n")
        self.noticed_by(inheritance.the_largest_part_inherits_the_id)

    def test_a_retired_id_that_is_used_again(self):
        change = {"epoch": 2, "kind": "merged", "entity": "e2", "into": [{"entity": "e1", "mentions": 1}]}
        body = {"from": 0, "to": 3, "changes": [change], "next": None}
        self.record.read("merges", "merges", 3, listing="merges", body=body)
        self.noticed_by(successors.retired_ids_are_never_used_again)

    def test_an_id_that_was_never_sent_is_not_erased(self):
        self.record.exchange("mistyped", "erase-unknown", 404)
        self.is_allowed()
        self.record.exchange("mistyped", "erase-unknown", 200, body={})
        self.noticed_by(answers.statuses_are_documented)
