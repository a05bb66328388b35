"""The oracle for entity ids allows each answer that misleads nobody, unless it is a needless 300, and no other."""

import unittest

from corefcheck.id_oracle import Answer, IdOracle

SOMEBODY_ELSE = ["an id opens somebody else"]


class IdOracleTest(unittest.TestCase):
    def setUp(self):
        self.oracle = IdOracle()

    def show(self, skip=0, revised="", replaced="", **entities):
        """Each entity is a string of mentions, a letter for each. Returns the kinds of finding."""
        entity_of = {mention: entity for entity, mentions in entities.items() for mention in mentions}
        epoch = self.oracle.epoch + 1 + skip
        return [finding.kind for finding in self.oracle.observe(epoch, entity_of, set(revised), set(replaced))]

    def ask(self, entity_id, status, *entities):
        return [finding.kind for finding in self.oracle.judge(entity_id, Answer(status, entities))]

    def test_an_id_stays_with_over_half(self):
        self.show(x="abcde")
        self.assertEqual([], self.show(x="abc", y="de"))

    def test_an_id_that_stays_with_under_half(self):
        self.show(x="abcde")
        self.assertEqual(SOMEBODY_ELSE, self.show(x="ab", y="cde"))

    def test_an_id_that_drifts_in_small_steps(self):
        self.show(x="abc")
        self.assertEqual([], self.show(x="abd", y="c"))
        self.assertEqual(SOMEBODY_ELSE, self.show(x="ade", y="bc"))

    def test_every_snapshot_counts_however_like_its_neighbours(self):
        for mentions in ("abAB", "abABC", "abcdABC"):
            self.show(x=mentions)
        self.assertEqual(SOMEBODY_ELSE, self.show(x="abcd", y="ABC"))

    def test_two_savers_who_meant_different_parties_need_a_choice(self):
        self.show(x="a")
        self.show(x="aBCD")
        self.assertEqual([], self.show(y="a", z="BCD"))
        self.assertEqual([], self.ask("x", 300, "z", "y"))
        self.assertEqual(SOMEBODY_ELSE, self.ask("x", 200, "y"))
        self.assertEqual(SOMEBODY_ELSE, self.ask("x", 200, "z"))
        self.assertEqual(["a candidate is missing"], self.ask("x", 300, "z"))
        self.assertEqual(["an id is lost"], self.ask("x", 404))

    def test_candidates_that_are_strangers_or_no_entities(self):
        self.show(x="ab", s="c")
        self.show(y="a", z="b", s="c")
        self.assertEqual(["a candidate is a stranger"], self.ask("x", 300, "y", "z", "s"))
        self.assertEqual(["an id leads to no entity"], self.ask("x", 300, "y", "x"))
        self.assertEqual(["an id leads to no entity"], self.ask("x", 300, "y", "y"))
        self.assertIn("a 300 without candidates", self.ask("x", 300))

    def test_a_tie_may_go_either_way(self):
        self.show(x="ab")
        self.show(y="a", z="b")
        self.assertEqual([], self.ask("x", 200, "y") + self.ask("x", 200, "z") + self.ask("x", 300, "y", "z"))

    def test_a_service_that_always_answers_300(self):
        self.show(x="abc", y="ABCD")
        self.assertEqual(["an id in use does not open its entity"], self.ask("x", 300, "x"))
        self.show(y="abABCD", z="c")
        self.assertEqual([], self.ask("x", 200, "y"))
        self.assertEqual(["a needless 300"], self.ask("x", 300, "y", "z"))

    def test_a_service_that_renames_whatever_changes(self):
        self.show(x="abc")
        self.assertEqual(["a needless new id"], self.show(y="abcd"))

    def test_a_merge_of_equals_gets_a_new_id_and_gives_both_back(self):
        self.show(x="a", y="B")
        self.assertEqual([], self.show(z="aB"))
        self.assertEqual([], self.ask("x", 200, "z"))
        self.assertEqual([], self.show(x="a", y="B"))

    def test_ids_that_return_to_the_wrong_sides(self):
        self.show(x="a", y="B")
        self.show(z="aB")
        self.assertEqual(2 * SOMEBODY_ELSE, self.show(x="B", y="a"))

    def test_erased_mentions_count_for_those_that_stayed_beside_them(self):
        self.show(x="abc")
        self.show(x="abcd")
        self.assertEqual([], self.show(x="d"))

    def test_an_erased_party_leaves_its_id_to_no_stray(self):
        self.show(x="abS")
        self.show(x="ab", y="S")
        self.show(y="S")
        self.assertEqual([], self.ask("x", 404))
        self.assertEqual(SOMEBODY_ELSE, self.ask("x", 200, "y"))

    def test_an_erased_party_leaves_its_id_to_nobody_whom_it_was_merged_into(self):
        self.show(x="a", y="BC")
        self.show(y="aBC")
        self.show(y="BC")
        self.assertEqual(SOMEBODY_ELSE, self.ask("x", 200, "y"))

    def test_erased_mentions_follow_their_own_side_of_a_merge(self):
        self.show(x="abcde", y="JK")
        self.show(x="abcdeJK")
        self.show(x="aJK")
        self.assertEqual(SOMEBODY_ELSE, self.show(x="JK", z="a"))

    def test_a_300_is_allowed_once_the_neighbours_of_erased_mentions_have_merged_and_parted(self):
        self.show(x="abcJK")
        self.show(x="abc", y="JK")
        self.show(x="a", y="JK")
        self.assertEqual(["a needless new id"], self.show(z="aJK"))
        self.assertEqual(["a needless 300"], self.ask("x", 300, "z"))
        self.show(v="a", y="JK")
        self.assertEqual([], self.ask("x", 300, "v", "y") + self.ask("x", 200, "v"))
        self.assertEqual(SOMEBODY_ELSE, self.ask("x", 200, "y"))

    def test_a_merge_without_the_neighbours_of_erased_mentions_allows_no_300(self):
        self.show(x="abcJK")
        self.show(x="abc", y="J", z="K")
        self.show(x="a", y="J", z="K")
        self.show(x="a", w="JK")
        self.assertEqual(["a needless new id"], self.show(v="a", w="JK"))
        self.assertEqual(["a needless 300"], self.ask("x", 300, "v", "w"))

    def test_corrected_mentions_take_no_id_along(self):
        self.show(x="abcde")
        self.assertEqual(SOMEBODY_ELSE, self.show(x="abc", y="de", replaced="abc")[:1])

    def test_revised_mentions_may_count_for_either_side(self):
        for kept, left in (("abc", "de"), ("de", "abc")):
            self.setUp()
            self.show(x="abcde")
            self.assertEqual([], self.show(x=kept, y=left, revised="abc"))

    def test_a_correction_that_is_undone(self):
        self.show(x="a")
        self.show(y="a", replaced="a")
        self.assertEqual(SOMEBODY_ELSE, self.ask("x", 200, "y"))
        self.assertEqual([], self.show(x="a", replaced="a"))

    def test_an_unseen_epoch_excuses_a_300_and_no_wrong_200(self):
        self.show(x="abc", s="S")
        self.show(y="ab", z="c", s="S", skip=1)
        self.assertEqual([], self.ask("x", 300, "y", "z"))
        self.assertEqual(SOMEBODY_ELSE, self.ask("x", 200, "z"))
