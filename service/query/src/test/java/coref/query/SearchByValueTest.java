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
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Values are drawn from few parts, so that each has near neighbours. All holders have one name, and
 * are enough for that name to get a term index. Repeat a run with {@code -Dseed=N}.
 */
final class SearchByValueTest {
  private static final int HOLDERS = 200;

  /** As a model has it whose one feed, of ids without a prefix, writes the day first. */
  private static final Set<String> DAY_FIRST =
      Set.of("DAY", FeedDateOrders.ruledOut("MONTH", Hashes.of("")));

  private final long seed = Long.getLong("seed", System.nanoTime());
  private final Random random = new Random(seed);

  @ParameterizedTest
  @ValueSource(
      strings = {"phone", "email", "address", "identifier", "org", "birth_date", "appointed_on"})
  void eachSpellingOfAValueFindsItsHolderAndNobodyElse(String key) {
    List<List<String>> values =
        Stream.generate(() -> spellings(key)).distinct().limit(HOLDERS).toList();
    try (ScriptedCorpus corpus = new ScriptedCorpus(4)) {
      for (int i = 0; i < HOLDERS; i++) {
        Map<String, String> attrs = Map.of(key, oneOf(values.get(i).toArray(String[]::new)));
        corpus.put(new Mention("m" + i, null, PERSON, "Ann Lee", attrs, null), entity(i));
      }
      SnapshotReader reader = corpus.publish();
      for (int i = 0; i < HOLDERS; i++) {
        for (String spelling : values.get(i)) {
          Map<String, String> attrs =
              Map.of(oneOf(key, key.toUpperCase(Locale.ROOT), key.replace("_", "")), spelling);
          String name =
              SearchRequest.canFindAlone(attrs) && random.nextBoolean() ? null : "Ann Lee";
          SearchRequest search =
              new SearchRequest(name, null, attrs, 10).withDateLayouts(DAY_FIRST);
          assertThat(reader.search(search, null).join().results())
              .as("seed %d: %s for %s", seed, attrs, corpus.mentions.get("m" + i).attrs())
              .extracting(result -> result.hit().entity().id())
              .containsExactly(EntityIds.format(entity(i)));
        }
      }
    }
  }

  @Test
  void aNumberWithItsIssuerFindsNoHolderOfAnotherIssuer() {
    try (ScriptedCorpus corpus = new ScriptedCorpus(4)) {
      for (int i = 0; i < HOLDERS; i++) {
        String number = (48151623 + i / 3) + List.of(" [DK]", " [CZ]", "").get(i % 3);
        corpus.put(
            new Mention("m" + i, null, PERSON, "Ann Lee", Map.of("identifier", number), null),
            entity(i));
      }
      SnapshotReader reader = corpus.publish();
      for (String name : new String[] {null, "Ann Lee"}) {
        SearchRequest search =
            new SearchRequest(name, null, Map.of("identifier", "48151623 [CZ]"), 10);
        assertThat(reader.search(search, null).join().results())
            .extracting(result -> result.hit().entity().id())
            .containsExactlyInAnyOrder(EntityIds.format(entity(1)), EntityIds.format(entity(2)));
      }
    }
  }

  @Test
  void aDateOfAFeedWhoseOrderIsNotKnownIsFoundByBothReadings() {
    try (ScriptedCorpus corpus = new ScriptedCorpus(4)) {
      Map<String, String> attrs = Map.of("birth_date", "04/09/1971");
      corpus.put(new Mention("known", null, PERSON, "Ann Lee", attrs, null), entity(0));
      corpus.put(new Mention("us:1", null, PERSON, "Ann Lee", attrs, null), entity(1));
      SnapshotReader reader = corpus.publish();
      Function<String, List<String>> holders =
          date ->
              reader
                  .search(
                      new SearchRequest("Ann Lee", null, Map.of("birth_date", date), 10)
                          .withDateLayouts(DAY_FIRST))
                  .join()
                  .stream()
                  .map(hit -> hit.entity().id())
                  .toList();
      assertThat(holders.apply("1971-09-04")).hasSize(2);
      assertThat(holders.apply("1971-04-09")).containsExactly(EntityIds.format(entity(1)));
      assertThat(holders.apply("1971-04")).containsExactly(EntityIds.format(entity(1)));
    }
  }

  /** The spellings of one random value. */
  private List<String> spellings(String key) {
    return switch (key) {
      case "phone" ->
          written(
              "0%1$s %2$s %3$s|+44%1$s%2$s%3$s|0044 (0)%1$s-%2$s-%3$s|(0%1$s) %2$s%3$s (daytime)|Tel. 0%1$s/%2$s.%3$s ext. 101|%1$s%2$s%3$s.0",
              random.nextInt(113, 119), random.nextInt(495, 499), random.nextInt(1000, 1020));
      case "email" ->
          written(
              "%s.lee%s@example.org|%S.LEE%s@EXAMPLE.ORG|Lee <%s.lee%s@example.org>|%s.lee%s@example.org (work)",
              oneOf("a", "ann", "anna", "jo"), random.nextInt(100));
      case "address" ->
          written(
              "Apartment %s, %s %s Street North West|APT %s %s %S ST NW|Apt. %s/%s %s St., N.W.|Apt%s - %s %sstreet Northwest",
              random.nextInt(1, 14), random.nextInt(1, 25), oneOf("Mill", "Weston", "Lea"));
      case "identifier" ->
          written(
              "%s%s|00%s%s|%s-%s|%s %s|%s%s.0", random.nextInt(410, 430), random.nextInt(100, 130));
      case "org" ->
          written(
              "%s Co-op %s %s Ltd|%S COOP %S %s LIMITED|%s Coop %s %s|%s Co-op, %s %s Ltd.",
              oneOf("Leeds", "York", "Hull"),
              oneOf("Bank", "Dairy", "Stores"),
              random.nextInt(1, 50));
      default -> {
        LocalDate day = LocalDate.of(1971, 1, 1).plusDays(random.nextInt(500));
        yield Stream.of(
                "yyyy-MM-dd",
                "dd/MM/yyyy",
                "d.M.yyyy",
                "d MMMM yyyy",
                "EEE, MMM d, yyyy",
                "dd-MMM-yy",
                "yyyy/M/d '10:30'")
            .map(layout -> day.format(DateTimeFormatter.ofPattern(layout, Locale.US)))
            .toList();
      }
    };
  }

  private static List<String> written(String formats, Object... parts) {
    return Stream.of(formats.split("\\|", -1)).map(format -> format.formatted(parts)).toList();
  }

  private String oneOf(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
