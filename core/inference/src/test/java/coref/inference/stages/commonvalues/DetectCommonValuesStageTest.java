package coref.inference.stages.commonvalues;

import static coref.inference.TestPopulation.source;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Stage;
import coref.inference.TestPopulation;
import coref.inference.context.InMemoryModelStore;
import coref.inference.stages.admission.ReadMentionsStage;
import coref.inference.stages.admission.SentBody;
import coref.model.mentions.Mention;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One shared identifier, in a corpus whose other mentions are only counted. */
final class DetectCommonValuesStageTest {
  private static final Stage IGNORE_BODIES =
      Stage.of(new Channels().discards(SentBody.CHANNEL), (shard, exchange, counters) -> {});

  private static final long DAY = 100_000_000;

  private final InMemoryWorkers workers = new InMemoryWorkers(2, 1);
  private final SplittableRandom random = new SplittableRandom(1);

  /** Null unless a test is about batches. */
  private DetectCommonValuesStage.ModelToCheck model;

  private long corpus;
  private int sent;

  @AfterEach
  void close() {
    workers.close();
  }

  @Test
  void anIdentifierThatGrowsWithTheCorpusWaitsForTheNextBatch() {
    InMemoryModelStore models = new InMemoryModelStore();
    model = new DetectCommonValuesStage.ModelToCheck(models, models.save(TestPopulation.MODEL));
    assertThat(isReported(20, 30 * DAY)).isFalse();
    int reports = 0;
    for (int epoch = 0; epoch < 40; epoch++) {
      reports += isReported(30, DAY / 10) ? 1 : 0;
    }
    assertThat(reports).as("in 13% of growth, while the model lacks it").isBetween(4, 6);
    assertThat(DetectCommonValuesStage.underrated(workers).size()).isOne();
  }

  @Test
  void aFloodIsReportedAtOnceInACorpusOfAnySize() {
    assertThat(isReported(20, 30 * DAY)).isFalse();
    assertThat(isReported(5000, DAY)).isTrue();
  }

  @Test
  void noneOfTwoHundredIdentifiersWithNinetySixHoldersIsMissed() {
    List<Mention> strangers = new ArrayList<>();
    for (int i = 0; i < 200 * 96; i++) {
      strangers.add(stranger("Maria " + word(), Map.of("identifier", "QX7741" + (100 + i % 200))));
    }
    assertThat(reported(strangers, strangers.size())).hasSize(200);
  }

  @Test
  void anIdentifierOfNamesakesIsReportedByTheirBirthDates() {
    List<Mention> namesakes = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      String born = i % 4 == 0 ? LocalDate.of(1950, 2, 2).plusDays(13L * i).toString() : "unknown";
      namesakes.add(stranger("Wei Wang", Map.of("identifier", "QX7741203", "birth_date", born)));
    }
    assertThat(reported(namesakes, 10_000)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "address,20 Wenlock Road",
    "phone,020 7946 0001",
    "email,desk@agent.example",
    "org,Depot0 Freight Ltd"
  })
  void aContactOfManyPartiesIsReportedAndThatOfOneIsNot(String key, String value) {
    List<Mention> own = new ArrayList<>();
    List<Mention> clients = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      own.add(stranger("Maria " + (i % 10 == 0 ? word() : "Okafor"), Map.of(key, value)));
      clients.add(stranger("Maria " + word(), Map.of(key, value.replace('0', '3') + "1")));
    }
    assertThat(reported(own, 10_000)).isEmpty();
    assertThat(reported(clients, 10_000)).hasSize(1);
  }

  @Test
  void anEmployerIsReportedThoughAQuarterOfItsStaffAreNamesakes() {
    List<Mention> staff = new ArrayList<>();
    for (int firm = 0; firm < 100; firm++) {
      Map<String, String> employer = Map.of("org", word() + " Freight Ltd");
      for (int i = 0; i < 400; i++) {
        staff.add(stranger(i % 4 == 0 ? "Wei Wang" : "Maria " + word(), employer));
      }
    }
    assertThat(reported(staff, staff.size())).hasSize(100);
  }

  @Test
  void aContactThatGrowsInStepWaitsForARefitUntilItHasDoubled() {
    int days = 0;
    assertThat(reported(clients(40), 100_000)).isEmpty();
    while (DetectCommonValuesStage.underrated(workers).size() == 0) {
      assertThat(reported(clients(2), 5000)).isEmpty();
    }
    while (reported(clients(2), corpus / 30).isEmpty() && days < 20) {
      days++;
    }
    assertThat(days).isEqualTo(20);

    int more = 0;
    while (reported(clients(8), corpus / 30).isEmpty() && more < 200) {
      more += 8;
    }
    assertThat(more).isLessThan(200);
  }

  @Test
  void aContactThatWaitsIsReportedAsSoonAsItGrowsFaster() {
    assertThat(reported(clients(40), 100_000)).isEmpty();
    while (DetectCommonValuesStage.underrated(workers).size() == 0) {
      assertThat(reported(clients(2), 5000)).isEmpty();
    }
    assertThat(reported(clients(45), 5000)).hasSize(1);
  }

  private List<Mention> clients(int count) {
    List<Mention> clients = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      clients.add(stranger("Maria " + word(), Map.of("phone", "020 7946 0001")));
    }
    return clients;
  }

  @Test
  void aTrickleIsReportedAcrossSmallEpochs() {
    assertThat(isReported(200, 30 * DAY)).isFalse();
    assertThat(isReported(20, 1000)).isFalse();
    boolean reported = false;
    for (int epoch = 0; epoch < 30; epoch++) {
      reported |= isReported(20, 1000);
    }
    assertThat(reported).isTrue();
  }

  /** Runs an epoch of so many mentions, some of which are strangers with the identifier. */
  private boolean isReported(int holders, long mentions) {
    List<Mention> strangers = new ArrayList<>();
    for (int i = 0; i < holders; i++) {
      strangers.add(stranger("Maria " + word(), Map.of("identifier", "QX7741203")));
    }
    return !reported(strangers, mentions).isEmpty();
  }

  private String word() {
    return new String(random.ints(9, 'a', 'z' + 1).toArray(), 0, 9);
  }

  private Mention stranger(String name, Map<String, String> attrs) {
    return new Mention("m" + sent++, null, Mention.Type.PERSON, name, attrs, null);
  }

  private Map<Long, Long> reported(List<Mention> strangers, long mentions) {
    workers.run(
        new ReadMentionsStage(
            source(strangers),
            Long.MAX_VALUE,
            new DetectCommonValuesStage.ModelToCheck(null, null)));
    Counters counters =
        workers.run(
            IGNORE_BODIES.then(new DetectCommonValuesStage(model, corpus, corpus + mentions, 1)));
    corpus += mentions;
    return DetectCommonValuesStage.reported(counters);
  }
}
