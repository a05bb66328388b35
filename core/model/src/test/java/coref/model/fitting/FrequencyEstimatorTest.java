package coref.model.fitting;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.comparison.IdfKeys;
import coref.model.features.Features;
import coref.model.features.TokenizedField;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class FrequencyEstimatorTest {
  private static final String NUMBER = "51732861";
  private static final String[] PIECES = {
    "Dyna Vista Ltd", "Dyna Vista Bank Ldt", "Dnya Vista Bank"
  };

  @Test
  void strayPiecesOfALargeEntityDoNotMakeItsIdentifierCommon() {
    assertThat(isCommon(100, PIECES)).isFalse();
  }

  @Test
  void strangersMakeItCommonHoweverLargeOneHolderIs() {
    assertThat(isCommon(100, "Polwick Mills Ltd", "Dyna Solar Power Ltd")).isTrue();
  }

  @Test
  void similarNamesMakeItCommonIfNoHolderHasNearlyAllItsMentions() {
    assertThat(isCommon(5, PIECES)).isTrue();
  }

  /** Whether the number is listed, if a bank has it in so many mentions, and others in one each. */
  private static boolean isCommon(int mentionsOfBank, String... others) {
    List<List<SampledMention>> entities = new ArrayList<>();
    for (String name : others) {
      entities.add(List.of(mention(name)));
    }
    entities.add(Collections.nCopies(mentionsOfBank, mention("Dyna Vista Bank Ltd")));
    return new FrequencyEstimator(entities, /* person= */ false)
        .idfTable()
        .has(TokenizedField.token(IdfKeys.IDENTIFIER, NUMBER));
  }

  private static SampledMention mention(String name) {
    Map<String, String> attrs = Map.of("identifier", NUMBER);
    return new SampledMention(
        Features.of(new Mention(name, null, Mention.Type.COMPANY, name, attrs, null)), true, false);
  }
}
