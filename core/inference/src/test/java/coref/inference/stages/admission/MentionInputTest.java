package coref.inference.stages.admission;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.KeyRange;
import coref.inference.TestPopulation;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MentionInputTest {
  private static final int PARTS = 8;
  private static final int IN_EACH = 20;
  private static final int PARTIES = 5;

  private static final MentionInput.WithDecisions RULINGS =
      (part, parts, mentions, rulings) -> {
        for (int i = 0; i < IN_EACH; i++) {
          Decision decision = new Decision(Decision.Kind.SAME, "a", "b");
          var attribution = new DecisionEvent.Attribution(part * IN_EACH + i, 0, "", "");
          rulings.accept(new DecisionEvent(decision, false, attribution));
        }
      };

  /** A share that overflows is halved until it does not, so no two items may stay together. */
  @Test
  void halvingLeavesEveryItemAloneInOneShare() {
    assertThat(singledOut(0, 1)).hasSize(PARTS * IN_EACH).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7})
  void theHalvesOfAShareHoldJustItsMentionsAtAnyDepth(int passes) {
    List<Mention> all = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      all.addAll(line("f" + i, 1));
      all.addAll(line("f" + i, 2));
      for (int revision = 0; revision < 3; revision++) {
        all.add(mention("m" + i, revision, Map.of()));
        all.add(mention("f" + i + "#7", revision, Map.of()));
      }
    }
    MentionInput input = TestPopulation.source(all);
    List<Mention> taken = new ArrayList<>();
    for (int pass = 0; pass < passes; pass++) {
      taken.addAll(checkHalves(input, pass, passes));
    }
    assertThat(taken).containsExactlyInAnyOrderElementsOf(all);
  }

  /** Returns the share. */
  private static List<Mention> checkHalves(MentionInput input, long index, long of) {
    List<Mention> share = mentionsOf(input.split(index, of));
    Map<String, List<Mention>> lines =
        share.stream()
            .filter(it -> PartyId.ofUnnumbered(it).isPresent())
            .collect(groupingBy(it -> it.doc() + " " + it.revision()));
    assertThat(lines.values()).allMatch(line -> line.size() == PARTIES, "whole lines");
    if (of <= 1 << 16) {
      assertThat(share.stream().collect(groupingBy(it -> it.id().split("#", -1)[0])))
          .as("all of an id or a filing")
          .allSatisfy(
              (id, all) -> assertThat(all).hasSize(id.startsWith("m") ? 3 : 3 + 2 * PARTIES));
    }
    if (!share.isEmpty() && of < 1L << 52) {
      List<Mention> halves = new ArrayList<>(checkHalves(input, index, 2 * of));
      halves.addAll(checkHalves(input, index + of, 2 * of));
      assertThat(halves).containsExactlyInAnyOrderElementsOf(share);
    } else {
      assertThat(share.size()).as("one item").isIn(0, 1, PARTIES);
    }
    return share;
  }

  @Test
  void aRangeOfKeysHasAllOfALineOrNone() {
    MentionInput input = TestPopulation.source(line("f", 1));
    long key = MentionInput.keyOf(line("f", 1).get(0));

    assertThat(mentionsOf(input.within(new KeyRange(key, key)))).hasSize(PARTIES);
  }

  private static List<Mention> line(String filing, long revision) {
    return IntStream.rangeClosed(1, PARTIES)
        .mapToObj(n -> mention(filing + "#" + n, revision, Map.of(PartyId.MARK, "" + PARTIES)))
        .map(party -> party.withIds(party.id(), filing))
        .toList();
  }

  private static Mention mention(String id, long revision, Map<String, String> extra) {
    return new Mention(id, null, Mention.Type.PERSON, "Ann", Map.of(), null, revision, extra);
  }

  private static List<Mention> mentionsOf(MentionInput input) {
    List<Mention> found = new ArrayList<>();
    for (int part = 0; part < PARTS; part++) {
      input.read(part, PARTS, found::add);
    }
    return found;
  }

  private static List<DecisionEvent> singledOut(long index, long of) {
    List<DecisionEvent> found = new ArrayList<>();
    for (int part = 0; part < PARTS; part++) {
      RULINGS.split(index, of).read(part, PARTS, mention -> {}, found::add);
    }
    if (found.size() > 1) {
      assertThat(of).as("shares that do not part %s", found).isLessThan(1L << 40);
      found = new ArrayList<>(singledOut(index, 2 * of));
      found.addAll(singledOut(index + of, 2 * of));
    }
    return found;
  }
}
