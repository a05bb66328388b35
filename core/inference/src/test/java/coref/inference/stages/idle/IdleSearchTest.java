package coref.inference.stages.idle;

import static coref.inference.TestPopulation.MODEL;
import static coref.inference.TestPopulation.source;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.InvariantChecker;
import coref.inference.TestPopulation;
import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.sampler.SamplerSettings;
import coref.model.Summary;
import coref.model.mentions.Mention;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
final class IdleSearchTest {
  private static final List<Mention> MENTIONS = new TestPopulation(5).mentions("m", 3000, 700);
  private static final Map<String, Mention> BY_ID =
      MENTIONS.stream().collect(toMap(Mention::id, mention -> mention));

  @Test
  void passesFindWhatRoundsWouldHaveAndKeepEveryTableExact() {
    long best;
    try (InMemoryResolver standard =
        new InMemoryResolver(3, 2, InferenceSettings.STANDARD, MODEL)) {
      best = standard.resolve(source(MENTIONS)).score();
    }
    InferenceSettings oneRound =
        new InferenceSettings(
            0,
            SamplerSettings.STANDARD,
            InferenceSettings.PlacementStrategy.EDGES,
            1,
            50_000,
            512 << 20);
    try (InMemoryResolver resolver = new InMemoryResolver(3, 2, oneRound, MODEL)) {
      long score = resolver.advance(source(MENTIONS), false).score();
      assertThat(score).isLessThan(best);
      long missed = best - score;
      Map<String, Long> before = InvariantChecker.of(resolver, BY_ID);
      for (int pass = 1; pass <= 3; pass++) {
        assertThat(resolver.runIdleSearchPass(pass, 3).score()).isGreaterThanOrEqualTo(score);
        score = resolver.resolution().score();
      }
      assertThat(best - score).isLessThan(missed / 4);
      InvariantChecker.of(resolver, BY_ID);
      before.values().forEach(id -> InvariantChecker.assertReserved(id, resolver));
    }
  }

  @Test
  void aPassThatGainsNothingChangesNoIdAndStaysSettled() {
    try (InMemoryResolver resolver =
        new InMemoryResolver(3, 2, InferenceSettings.STANDARD, MODEL)) {
      resolver.resolve(source(MENTIONS));
      Map<String, Long> before;
      long score;
      int pass = 0;
      do {
        before = InvariantChecker.of(resolver, BY_ID);
        score = resolver.resolution().score();
      } while (resolver.runIdleSearchPass(++pass, 1).score() > score);
      assertThat(InvariantChecker.of(resolver, BY_ID)).isEqualTo(before);
      assertThat(resolver.resolution().settled()).isTrue();
    }
  }

  @Test
  void theRightOneIsFoundAmongThousandsWhoHoldAKey() {
    // No one value tells them apart: each street and each city has forty of them.
    List<Summary> block =
        IntStream.range(0, 3200)
            .mapToObj(i -> Map.of("address", "street" + i % 40, "city", "city" + i % 1600 / 40))
            .map(attrs -> new Mention("m", null, Mention.Type.PERSON, "Wei Kafor", attrs, null))
            .map(MODEL::summarize)
            .toList();
    BlockValueIndex index = new BlockValueIndex(block, 0);
    for (int i = 1600; i < 3200; i++) {
      assertThat(index.mostSimilarBefore(i).getInt(0)).isEqualTo(i - 1600);
    }
  }
}
