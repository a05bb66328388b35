package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.context.InferenceSettings;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.model.mentions.Mention;
import coref.store.log.LogEntry;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Crosses each reason for which a pass puts work off with each thing that a later pass can do to
 * the mentions concerned. The oracle is the record: every derived table must agree with it.
 */
@Tag("slow")
final class PostponedWorkTest {
  private static final int FIRMS = 300;
  private static final int FILINGS = 4;

  /** What the mentions share, so that it exceeds a pass's limit. */
  enum Crowd {
    NAME,
    VALUE,
    /** Too many values for the entity to be moved in one pass. */
    ENTITY
  }

  enum Event {
    JOIN,
    REVISE,
    REPLACE,
    ERASE,
    DECIDE
  }

  @TempDir Path folder;

  private final Map<String, Mention> served = new HashMap<>();
  private LocalTestEnvironment local;
  private long tickets;

  static Stream<Arguments> everyPair() {
    return Stream.of(Crowd.values())
        .flatMap(crowd -> Stream.of(Event.values()).map(event -> Arguments.of(crowd, event)));
  }

  @ParameterizedTest
  @MethodSource("everyPair")
  void theDerivedTablesAgreeWithTheRecord(Crowd crowd, Event event) throws IOException {
    try (LocalTestEnvironment opened = new LocalTestEnvironment(folder, 4)) {
      local = opened;
      Manifest snapshot = local.storage.pointer().latest();
      // The first epoch meets the event on new mentions, and the second on published ones too.
      for (int day = 0; day < 2; day++) {
        List<Mention> filings = filings(crowd, day);
        send(filings);
        List<Mention> known =
            served.values().stream().sorted(Comparator.comparing(Mention::id)).toList();
        strike(
            event, IntStream.range(0, known.size() / 7).mapToObj(i -> known.get(7 * i)).toList());
        snapshot = builder().build(snapshot, local.storage.log().cut(snapshot.cut()), 0);

        assertThat(snapshot.report().totals().get("passes")).isGreaterThan(2);
        try (StoredSnapshot stored = new StoredSnapshot(local, snapshot)) {
          assertThat(stored.check().values().stream().flatMap(List::stream))
              .hasSameSizeAs(served.keySet())
              .allMatch(mention -> mention.equals(served.get(mention.id())));
        }
      }
    }
  }

  /** Only the limits on what is put off are small, so that no pass is divided for its memory. */
  private EpochBuilder builder() {
    InferenceSettings small = InferenceSettings.STANDARD.withTaskBytes(200_000);
    return new EpochBuilder(
        local.environment,
        local.workers,
        InferenceSettings.STANDARD.withFullMentions(100),
        models -> EpochBuilder.inference(models, small));
  }

  /** A firm's filings give one of its two numbers or both, so later ones join earlier entities. */
  private static List<Mention> filings(Crowd crowd, int day) {
    List<Mention> filings = new ArrayList<>();
    for (int i = 0; i < FIRMS * FILINGS; i++) {
      int firm = crowd == Crowd.ENTITY ? i % 3 : i % FIRMS;
      int kind = i / FIRMS;
      Map<String, String> attrs = new HashMap<>();
      if (kind != 0) {
        attrs.put("identifier", code(firm));
      }
      if (kind != 1) {
        attrs.put("phone", "+44 20 7" + (1_000_000 + 7919 * firm));
      }
      if (crowd == Crowd.VALUE) {
        attrs.put("email", "office@example.com");
      }
      if (crowd == Crowd.ENTITY) {
        attrs.put("note", code(-i - 1 - day * FIRMS * FILINGS));
      }
      String name = crowd == Crowd.NAME ? "Northgate Ltd" : code(firm + FIRMS) + " Ltd";
      filings.add(company("d" + day + "m" + i, name, attrs, 0));
    }
    Collections.shuffle(filings, new Random(day));
    return filings;
  }

  private void strike(Event event, List<Mention> targets) {
    for (int i = 0; i < targets.size(); i++) {
      Mention it = targets.get(i);
      Mention other = targets.get((i + 1) % targets.size());
      switch (event) {
        case JOIN -> {}
        case REVISE -> send(List.of(company(it.id(), it.name(), other.attrs(), it.revision() + 1)));
        case REPLACE ->
            send(List.of(company(it.id(), code(-i) + " plc", Map.of(), it.revision() + 1)));
        case ERASE -> {
          served.remove(it.id());
          LogEntry.of(List.of(Mention.tombstone(it.id()))).forEach(this::append);
        }
        case DECIDE -> {
          Decision.Kind kind = i % 4 == 0 ? Decision.Kind.SAME : Decision.Kind.DIFFERENT;
          var signed = new DecisionEvent.Attribution(++tickets, 0, "", "");
          if (i % 2 == 0) {
            Decision decision = new Decision(kind, it.id(), other.id());
            append(LogEntry.of(new DecisionEvent(decision, false, signed)));
          }
        }
      }
    }
  }

  private static String code(long number) {
    return Long.toString(new SplittableRandom(number).nextLong(1L << 40, 1L << 41), 36);
  }

  private static Mention company(String id, String name, Map<String, String> attrs, long revision) {
    return new Mention(id, null, Mention.Type.COMPANY, name, attrs, null, revision, Map.of());
  }

  private void send(List<Mention> mentions) {
    mentions.forEach(mention -> served.put(mention.id(), mention));
    LogEntry.of(mentions).forEach(this::append);
  }

  private void append(LogEntry entry) {
    try {
      local.storage.log().appender().append(entry).join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
