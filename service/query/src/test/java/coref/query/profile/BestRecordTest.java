package coref.query.profile;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.schema.EntityIds;
import coref.model.dates.FilingDate;
import coref.model.mentions.Mention;
import coref.query.ScriptedCorpus;
import coref.query.SnapshotReader.EntitySample;
import coref.query.profile.FoldedValues.FoldedValue;
import coref.query.results.ResultPage;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BestRecordTest {
  private final ScriptedCorpus corpus = new ScriptedCorpus(4);

  @AfterEach
  void close() {
    corpus.close();
  }

  @ParameterizedTest
  @CsvSource({
    "2019-05-01, 2019-05-01",
    "2019-05-01T23:10:00+02:00, 2019-05-01",
    "20190501, 2019-05-01",
    "1 May 2019, 2019-05-01",
    "01.05.2019, 2019-05-01",
    "19/05/2019, 2019-05-19",
    "5/19/2019, 2019-05-19",
    "05/05/2019, 2019-05-05",
    "01/05/2019, 2019",
    "2019-05, 2019-05",
    "2026, 2026",
    "Q2 2019, 2019",
    "2019-Q3, 2019",
    "2nd quarter 2019, 2019",
    "H1 2019, 2019",
    "2019-W05, 2019",
    "2019-02-31, 2019-02",
    "1/5/19,",
    "soon,",
    "'',"
  })
  void aDateIsReadAsFarAsItIsCertain(String written, String read) {
    assertThat(FilingDate.of(add("Ann Lee", written, Map.of()))).isEqualTo(read);
  }

  @Test
  void spellingsOfOneValueAreCountedTogetherWithTheirFirstAndLastDates() {
    add("LEE, ANN", "2019-05-01", Map.of("City", "LEEDS", "street", "12 Mill St; 12 mill st."));
    add("Ann Lee", "7 March 2012", Map.of("city", "Leeds", "address", "12 Mill Street"));
    add("A. Lee", "", Map.of("city", "York"));
    BestRecord best = BestRecord.of(sample());
    assertThat(best.sampled()).isFalse();
    assertThat(best.names())
        .containsExactly(twice("Ann Lee"), new FoldedValue("A. Lee", 1, null, null));
    assertThat(best.attrs())
        .isEqualTo(
            Map.of(
                "city",
                List.of(twice("Leeds"), new FoldedValue("York", 1, null, null)),
                "address",
                List.of(twice("12 Mill Street"))));
    ResultPage<Mention> first = Timeline.of(sample(), 1, 2, null).listing().mentions();
    assertThat(first.items()).map(Mention::id).containsExactly("m1", "m0");
    assertThat(Timeline.of(sample(), 1, 2, first.next()).listing().mentions().items())
        .map(Mention::id)
        .containsExactly("m2");
  }

  @Test
  void aLargeEntityIsSampledFromAllOver() {
    IntStream.range(0, 5000).forEach(i -> add("Ann Lee", "", Map.of("city", "c" + i / 1000)));
    assertThat(sample().mentions()).hasSize(BestRecord.MAX_MENTIONS).doesNotHaveDuplicates();
    BestRecord best = BestRecord.of(sample());
    assertThat(best.sampled()).isTrue();
    assertThat(best.attrs().get("city")).hasSize(5);
  }

  private static FoldedValue twice(String value) {
    return new FoldedValue(value, 2, "2012-03-07", "2019-05-01");
  }

  private EntitySample sample() {
    return corpus
        .publish()
        .sample(EntityIds.format(ScriptedCorpus.entity(1)), BestRecord.MAX_MENTIONS)
        .join()
        .orElseThrow();
  }

  private Mention add(String name, String date, Map<String, String> attrs) {
    Mention mention =
        new Mention(
            "m" + corpus.mentions.size(),
            null,
            Mention.Type.PERSON,
            name,
            attrs,
            null,
            0,
            Map.of(Mention.DATE, '"' + date + '"'));
    corpus.put(mention, ScriptedCorpus.entity(1));
    return mention;
  }
}
