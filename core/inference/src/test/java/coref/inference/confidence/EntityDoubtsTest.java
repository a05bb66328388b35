package coref.inference.confidence;

import static coref.inference.TestPopulation.MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.entities.StoredEntity;
import coref.inference.schema.EntityIds;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.SubEntityCollapser;
import coref.model.Decision;
import coref.model.Summary;
import coref.model.mentions.Mention;
import coref.model.tuning.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EntityDoubtsTest {
  private static final Map<String, String> MOTHER =
      Map.of("birth_date", "1951-03-14", "identifier", "40417735");
  private static final Map<String, String> DAUGHTER =
      Map.of("birth_date", "1983-11-27", "identifier", "71263980");

  private static Summary person(String name, Map<String, String> attrs) {
    return MODEL.summarize(new Mention("", null, Mention.Type.PERSON, name, attrs, null));
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 90})
  void theSmallerHalfOfAFalseMergeIsDoubtedWhetherOrNotTheEntityIsCollapsed(int size) {
    List<MoveUnit> mentions = new ArrayList<>();
    Summary sum = MODEL.empty();
    for (int handle = 0; handle < size; handle++) {
      Summary mention = person("Maria Kaforton", handle % 3 == 0 ? DAUGHTER : MOTHER);
      mentions.add(MoveUnit.newMention(handle, mention));
      sum.add(mention);
    }
    // A page's id says whose mentions it lists.
    List<MoveUnit> units =
        SubEntityCollapser.collapse(1, mentions, MODEL, page -> page[0] % 3 == 0 ? 0 : 1);
    boolean collapsed = units.size() < size;
    EntityCuts cuts =
        new EntityCuts(new StoredEntity(1, StoredEntity.row(units, sum, true, 0), MODEL, 0), MODEL);

    assertThat(
            cuts.probability(0, collapsed ? 0 : EntityIds.NONE, person("Maria Kaforton", DAUGHTER)))
        .isLessThanOrEqualTo(0.5);
    assertThat(
            cuts.probability(1, collapsed ? 1 : EntityIds.NONE, person("Maria Kaforton", MOTHER)))
        .isGreaterThan(0.99);
    assertThat(cuts.mostDoubtful().orElseThrow().apart().stream().mapToLong(MoveUnit::size).sum())
        .isEqualTo(size / 3);
  }

  @Test
  void aLargeGroupIsDoubtedThoughOneMentionThatIsHeldAsFirmlyIsNot() {
    Map<String, String> ofGroup = Map.of("city", "Leeds", "identifier", "40417735");
    Map<String, String> ofOthers = Map.of("city", "Leeds", "birth_date", "1951-03-14");
    List<MoveUnit> units = new ArrayList<>();
    Summary sum = MODEL.empty();
    Summary group = MODEL.empty();
    for (int handle = 0; handle < 19; handle++) {
      Summary mention = person("Quorra Zyxwell", handle < 9 ? ofGroup : ofOthers);
      units.add(MoveUnit.newMention(handle, mention));
      sum.add(mention);
      if (handle < 9) {
        group.add(mention);
      }
    }
    StoredEntity entity = new StoredEntity(1, StoredEntity.row(units, sum, true, 0), MODEL, 0);

    assertThat(Tuning.NONE.odds(Mention.Type.PERSON).probability(sum.gainOfSubset(group)))
        .isGreaterThan(0.95);
    assertThat(new EntityCuts(entity, MODEL).probability(0, EntityIds.NONE, units.get(0).summary()))
        .isLessThan(0.9);
  }

  @Test
  void strangersAreSuggestedOnlyIfTheyShareAnIdentifierAndNobodyHasDecidedOnThem() {
    Summary maria = person("Maria Kaforton", MOTHER);
    Summary wei =
        person("Wei Dorsen", Map.of("birth_date", "1990-01-22", "identifier", "40417735"));
    assertThat(reason(maria, person("Wei Dorsen", DAUGHTER))).isEmpty();
    assertThat(reason(maria, wei)).contains(Doubt.Reason.SAME_IDENTIFIER);
    Decision apart = new Decision(Decision.Kind.DIFFERENT, "a", "b");
    maria.withConstraints(new long[] {apart.constraintEnd("a")});
    wei.withConstraints(new long[] {apart.constraintEnd("b")});
    assertThat(reason(maria, wei)).isEmpty();
  }

  private static Optional<Doubt.Reason> reason(Summary one, Summary other) {
    return Doubt.ofMerge(one, other, Tuning.NONE).map(Doubt::reason);
  }
}
