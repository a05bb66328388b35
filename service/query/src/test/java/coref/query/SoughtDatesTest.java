package coref.query;

import static coref.model.mentions.Mention.Type.PERSON;
import static coref.query.ScriptedCorpus.entity;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.codec.Hashes;
import coref.inference.schema.EntityIds;
import coref.model.dates.FeedDateOrders;
import coref.model.mentions.Mention;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The holders share one name, and are enough for it to get a term index. */
final class SoughtDatesTest {
  private static final int HOLDERS = 200;
  private static final Set<String> DAY_FIRST =
      Set.of("DAY", FeedDateOrders.ruledOut("MONTH", Hashes.of("")));
  private static final List<String> LAYOUTS = List.of("yyyy-MM-dd", "dd/MM/yyyy", "d MMMM yyyy");

  private final long seed = Long.getLong("seed", System.nanoTime());
  private final Random random = new Random(seed);

  @Test
  void aRangeIsTheFewestPeriods() {
    assertThat(SoughtDates.of("DOB", "1970-11-30 .. 1973-02-01").orElseThrow().periods())
        .containsExactly("1970-11-30", "1970-12", "1971", "1972", "1973-01", "1973-02-01");
  }

  @Test
  void numbersAndReferencesAreNoDates() {
    assertThat(SoughtDates.of("shares", "1970..1980")).isEmpty();
    assertThat(SoughtDates.of("identifier", "1970-01..1980-01")).isEmpty();
    assertThat(SoughtDates.of("birth_date", "1970-02-30..1980")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"birth_date", "appointed_on", "filed"})
  void aRangeFindsAllThoseWithinItAndNobodyElse(String key) {
    List<LocalDate> days = Stream.generate(this::day).limit(HOLDERS).toList();
    try (ScriptedCorpus corpus = new ScriptedCorpus(4)) {
      for (int i = 0; i < HOLDERS; i++) {
        String layout = LAYOUTS.get(random.nextInt(LAYOUTS.size()));
        String written = DateTimeFormatter.ofPattern(layout, Locale.ENGLISH).format(days.get(i));
        corpus.put(
            new Mention("m" + i, null, PERSON, "Ann Lee", Map.of(key, written), null), entity(i));
      }
      SnapshotReader reader = corpus.publish();
      for (int round = 0; round < 50; round++) {
        LocalDate first = day();
        LocalDate last = first.plusDays(random.nextInt(500));
        Map<String, String> attrs = Map.of(key, first + ".." + last);
        SearchRequest search =
            new SearchRequest("Ann Lee", null, attrs, 100).withDateLayouts(DAY_FIRST);

        assertThat(reader.search(search, null).join().results())
            .as("seed %d: %s", seed, attrs)
            .allMatch(result -> result.matched().get(1).value() != null)
            .extracting(result -> result.hit().entity().id())
            .containsExactlyInAnyOrderElementsOf(
                IntStream.range(0, HOLDERS)
                    .filter(i -> !days.get(i).isBefore(first) && !days.get(i).isAfter(last))
                    .mapToObj(i -> EntityIds.format(entity(i)))
                    .toList());
      }
    }
  }

  private LocalDate day() {
    return LocalDate.of(1995, 1, 1).plusDays(random.nextInt(3000));
  }
}
