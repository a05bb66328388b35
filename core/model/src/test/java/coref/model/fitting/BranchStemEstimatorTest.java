package coref.model.fitting;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.features.Features;
import coref.model.mentions.Mention;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BranchStemEstimatorTest {
  private static final String NUMBER = "51732861";
  private static final double THIN = 0.01;

  @Test
  void aFewNamesAreBranchesInAThinSampleButSubsidiariesInAWholeCorpus() {
    String[] names = {"Dyna Vista Ltd", "Dyna Vista Ltd", "Dyna Vista Leeds", "Dyna Vista York"};
    assertThat(stems(THIN, names)).isEqualTo(Map.of(NUMBER, List.of("dyna", "vista")));
    assertThat(stems(1, names)).isEmpty();
  }

  @Test
  void aFewMisspellingsAreNoBranches() {
    assertThat(stems(THIN, "Dynavis Ltd", "Dynavis Insurance Ltd", "Dynavis Insurance Oooo"))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "Dyna Vista Ltd, Dyna Vista Leasing Ltd",
    "Dyna Vista Ltd, Dyna Vista 2",
    "Dyna Vista Ltd, Hull Dyna Vista",
    "Dyna Vista, Dyna Vista Hull",
    "Dyna Ltd, Dyna Vista Hull"
  })
  void namesThatMayBeOtherCompaniesAreNotCut(String own, String other) {
    assertThat(stems(THIN, own, own, own, "Dyna Vista Leeds", "Dyna Vista York", other)).isEmpty();
  }

  /** As if the search had left each mention alone. */
  private static Map<String, List<String>> stems(double samplingRate, String... names) {
    Map<String, String> attrs = Map.of("identifier", NUMBER, "address", "17 Polwick Road");
    return BranchStemEstimator.estimate(
        Stream.of(names)
            .map(name -> new Mention(name, null, Mention.Type.COMPANY, name, attrs, null))
            .map(mention -> List.of(new SampledMention(Features.of(mention), true, false)))
            .toList(),
        samplingRate);
  }
}
