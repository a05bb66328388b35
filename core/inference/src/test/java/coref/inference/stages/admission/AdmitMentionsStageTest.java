package coref.inference.stages.admission;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Counters;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteWriter;
import coref.inference.TestPopulation;
import coref.inference.context.CounterNames;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.model.mentions.Source;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class AdmitMentionsStageTest {
  private static final Report<byte[]> BODY = Report.ofBytes("stored_body");

  private static final int LONG = 100_000;

  @Test
  void aLongBodyIsNotReadAgainForEachOfItsRivals() {
    List<Mention> bodies = new ArrayList<>(List.of(body("A".repeat(LONG), 1000)));
    for (int i = 0; i < 1000; i++) {
      bodies.add(body("B" + i, 1000));
      bodies.add(body("C", i));
    }
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      workers.run(new ReadMentionsStage(TestPopulation.source(bodies), Integer.MAX_VALUE, null));
      Counters counters =
          workers.run(
              Stage.of(
                  new AdmitMentionsStage(0).channels(),
                  (shard, exchange, sums) ->
                      new AdmitMentionsStage(0).run(metered(shard, sums), exchange, sums)));
      // The last "C" is listed too, since another party has replaced it.
      assertThat(counters.get(CounterNames.CONFLICTS)).isEqualTo(1001);
      assertThat(counters.get("read")).isLessThan(5 * LONG);
    }
  }

  @Test
  void anIdWhoseHashCollidesWithAnErasedOnesKeepsItsHandleAndIsErasedByItself() {
    long key = ShardLookup.keyOf("x");
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      byte[] other = new ByteWriter().string("collides with x").toBytes();
      workers.run((shard, exchange, sums) -> shard.put(InferenceTables.ERASED, key, other));

      assertThat(admit(body("A", 0), workers).sums()).containsEntry(CounterNames.ADDED, 1L);
      assertThat(admit(body("A", 0), workers).get(CounterNames.ADDED)).isZero();
      assertThat(admit(Mention.tombstone("x"), workers).get(CounterNames.ERASED)).isOne();
      workers.run((shard, exchange, sums) -> shard.delete(InferenceTables.MENTIONS, key + 1));
      assertThat(admit(body("A", 1), workers).sums()).containsOnlyKeys(CounterNames.RESENT_ERASED);
    }
  }

  @Test
  void theSecondReadingInAnOldLogIsNoPartOfTheBody() {
    Map<String, String> reading = Map.of("coref:earlier", "{\"id\":\"x\",\"name\":\"a\"}");
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      admit(new Mention("x", null, Mention.Type.PERSON, "A", Map.of(), null, 0, reading), workers);

      assertThat(admit(body("A", 0), workers).sums()).isEmpty();
    }
  }

  @Test
  void theLatestLoadWinsInAnyOrderAndAnyGrouping() {
    List<Mention> loads =
        List.of(
            body("A", 0).inLoad(1),
            body("C", 0).inLoad(2),
            body("B", 0).inLoad(3),
            body("C", 0).inLoad(4));
    for (List<Mention> order : shuffles(loads)) {
      for (int atOnce = 1; atOnce <= order.size(); atOnce++) {
        try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
          for (int i = 0; i < order.size(); i += atOnce) {
            List<Mention> pass = order.subList(i, Math.min(order.size(), i + atOnce));
            assertThat(admit(pass, workers).get(CounterNames.CONFLICTS)).isZero();
          }
          assertThat(resolved(workers)).as("%s", order).isEqualTo("C");
        }
      }
    }
  }

  @Test
  void anUnchangedRowIsNotResolvedAgainAndAHigherRevisionBeatsAnyLoad() {
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      admit(body("A", 0), workers);
      assertThat(admit(body("B", 0).inLoad(1), workers).get(CounterNames.REVISED)).isOne();
      assertThat(admit(body("B", 0).inLoad(2), workers).get(CounterNames.REVISED)).isZero();
      assertThat(admit(body("A", 0), workers).sums()).as("a late retry").isEmpty();
      assertThat(admit(body("AA", 0), workers).get(CounterNames.CONFLICTS)).isOne();
      assertThat(resolved(workers)).isEqualTo("B");
      assertThat(admit(body("AA", 0).inLoad(3), workers).get(CounterNames.CONFLICTS)).isEqualTo(-1);

      admit(body("Y", 1).inLoad(3), workers);
      assertThat(admit(body("Z", 0).inLoad(4), workers).sums().values()).allMatch(sum -> sum == 0);
      assertThat(resolved(workers)).isEqualTo("Y");
    }
  }

  @Test
  void twoBodiesOfOneLoadAreAConflict() {
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      admit(body("B", 0).inLoad(1), workers);
      assertThat(admit(body("A", 0).inLoad(1), workers).get(CounterNames.CONFLICTS)).isOne();
      assertThat(resolved(workers)).isEqualTo("A");
    }
  }

  @Test
  void aStrangerIsListedWhetherItsLoadComesLaterEarlierOrInTheSamePass() {
    Mention ann = body("Ann Lee", 0).inLoad(1, true);
    Mention bob = body("Bob Day", 0).inLoad(2, true);
    for (List<Mention> first : List.of(List.of(ann), List.of(bob), List.<Mention>of())) {
      try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
        admit(first, workers);
        assertThat(admit(List.of(bob, ann), workers).get(CounterNames.CONFLICTS)).isOne();
        assertThat(admit(List.of(bob, ann), workers).sums()).as("a retry").isEmpty();
        assertThat(resolved(workers)).isEqualTo(first.contains(bob) ? "Bob Day" : "Ann Lee");
      }
    }
  }

  @Test
  void aCorrectionARevisionAndAnUnguardedLoadStillWin() {
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      admit(body("Ann Lee", 0), workers);
      assertThat(admit(body("Anne Lee", 0).inLoad(1, true), workers).get(CounterNames.REVISED))
          .isOne();
      admit(body("Bob Day", 0).inLoad(2, true), workers);
      assertThat(admit(body("Bob Day", 0).inLoad(3), workers).get(CounterNames.CONFLICTS))
          .isEqualTo(-1);
      assertThat(admit(body("Anne Lee", 0).inLoad(1, true), workers).sums())
          .as("a late retry")
          .isEmpty();

      admit(body("Cy Fox", 1).inLoad(4, true), workers);
      assertThat(admit(body("Bob Day", 0).inLoad(5, true), workers).sums().values())
          .as("the old table")
          .allMatch(sum -> sum == 0);
      assertThat(admit(body("Di Orr", 0).inLoad(6, true), workers).get(CounterNames.CONFLICTS))
          .isOne();
      assertThat(resolved(workers)).isEqualTo("Cy Fox");
    }
  }

  @Test
  void bodiesThatComeAgainWithTheSourceInTheirFilingMakeNoNewConflict() {
    List<Mention> file =
        List.of(body("A", 0), body("B", 0), body("A", 1), body("D", 1)).stream()
            .map(body -> body.withIds("x", "f:7"))
            .toList();
    List<Mention> shared = file.stream().map(new Source("crm:uk", true)::qualify).toList();
    List<Mention> own = file.stream().map(new Source("crm:uk", false)::qualify).toList();
    for (List<Mention> order : shuffles(own)) {
      try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
        assertThat(admit(shared, workers).get(CounterNames.CONFLICTS)).isEqualTo(2);
        long revised = 0;
        for (Mention again : order) {
          Counters counters = admit(again, workers);
          assertThat(counters.get(CounterNames.CONFLICTS)).isZero();
          revised += counters.get(CounterNames.REVISED);
        }
        assertThat(revised).isZero();
        assertThat(admit(own.get(2).inLoad(1), workers).get(CounterNames.REVISED)).isOne();
        assertThat(admit(shared, workers).sums()).as("a late retry").isEmpty();
      }
    }
  }

  @Test
  void aBodyThatReplacesAWithdrawnOneStaysInItsFiling() {
    Mention old = new Source("crm", true).qualify(body("A", 0).withIds("x", "f"));
    Mention later = new Source("crm", false).qualify(body("B", 0).withIds("x", "f"));
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      admit(List.of(old, Mention.withdrawal(old.id(), 0, 1)), workers);
      admit(later.withTicket(2), workers);

      assertThat(
              ShardLookup.mentionOf(
                  workers.rows(0).get(InferenceTables.MENTIONS, ShardLookup.keyOf(old.id()))))
          .extracting(Mention::name, Mention::doc)
          .containsExactly("B", "f");
    }
  }

  @Test
  void aRowWithARevisionReplacesAStrangerOnlyIfThatIsHigher() {
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      admit(revised("Zoe Orr", 2, 1), workers);
      assertThat(admit(revised("Ann Lee", 2, 2), workers).get(CounterNames.CONFLICTS)).isOne();
      assertThat(admit(revised("Zoe Or", 1, 3), workers).get(CounterNames.CONFLICTS)).isZero();
      Mention unrevised = body("Bob Day", 0).inLoad(3, true);
      assertThat(admit(unrevised, workers).get(CounterNames.CONFLICTS)).isOne();
      assertThat(admit(revised("Zoey Orr", 2, 4), workers).get(CounterNames.CONFLICTS)).isOne();
      assertThat(resolved(workers)).isEqualTo("Zoe Orr");

      Mention vouched = body("Bob Day", 0).inLoad(5, false);
      assertThat(admit(vouched, workers).get(CounterNames.CONFLICTS)).isEqualTo(-1);
      List<Mention> history = List.of(revised("Cy Fox", 3, 6), revised("Di Poe", 4, 6));
      assertThat(admit(history, workers).get(CounterNames.CONFLICTS)).isEqualTo(2);
      assertThat(resolved(workers)).isEqualTo("Di Poe");
      Mention meant = body("Di Poe", 4).inLoad(7, false, true);
      assertThat(admit(meant, workers).get(CounterNames.CONFLICTS)).isEqualTo(-2);
    }
  }

  @Test
  void theSameReplacedPartiesAreListedInAnyOrderAndAnyGrouping() {
    List<Mention> bodies =
        List.of(
            body("Ann Lee", 0),
            body("Anne Lee", 1),
            body("Bob Day", 2),
            body("Zed Day", 2),
            body("Bob Fox", 5),
            body("Rob Fox", 6),
            body("Bob Fox", 5),
            body("Ann Lee", 9));
    for (List<Mention> order : shuffles(bodies)) {
      for (int atOnce : new int[] {1, 2, 3, bodies.size()}) {
        try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
          long count = 0;
          for (int i = 0; i < order.size(); i += atOnce) {
            List<Mention> pass = order.subList(i, Math.min(order.size(), i + atOnce));
            count += admit(pass, workers).get(CounterNames.CONFLICTS);
          }
          assertThat(conflicts(workers))
              .as("%s", order)
              .containsExactlyInAnyOrder("Anne Lee", "Bob Day", "Zed Day", "Rob Fox")
              .hasSize((int) count);
        }
      }
    }
  }

  @Test
  void aBodyThatAnEarlierVersionHasJudgedReplacesAnybodyWithoutAConflict() {
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      admit(body("Ann Lee", 0), workers);
      SentBody judged = new SentBody(0, RankedBody.rowOf(body("Bob Day", 1)), Verdict.CORRECTION);
      workers.run(
          (shard, exchange, sums) ->
              AdmitMentionsStage.admitSent(
                  ShardLookup.keyOf("x"),
                  List.of(judged),
                  shard,
                  new ShardLookup(shard, InferenceTables.of(0)),
                  sums));
      admit(List.of(body("Ann Lee", 0), body("Bob Day", 1)), workers);

      assertThat(resolved(workers)).isEqualTo("Bob Day");
      assertThat(conflicts(workers)).isEmpty();
    }
  }

  private static List<String> conflicts(InMemoryWorkers workers) {
    List<String> names = new ArrayList<>();
    workers.run(
        (shard, exchange, sums) ->
            shard.scan(
                InferenceTables.CONFLICTS,
                (key, row) -> names.add(ShardLookup.mentionOf(row).name())));
    return names;
  }

  @Test
  void aRowThatDiffersSlightlyWithinARevisionIsAConflict() {
    Map<Map<String, String>, Map<String, String>> readings =
        Map.of(
            Map.of("batch", "march"), Map.of("_batch", "march"),
            Map.of(), Map.of("org", "Acme"),
            Map.of("dob", "1971-04-01"), Map.of("dob", "1971-04"),
            Map.of("number", "012345"), Map.of("number", "SC012345"),
            Map.of("address", "Flat 7_x000D_\n9 Mill Rd"), Map.of("address", "Flat 7\r\n9 Mill Rd"),
            Map.of("city", "\"Hull\""), Map.of("city", "Hull"),
            Map.of("until", "+5881580-07-11"), Map.of());
    readings.forEach(
        (old, now) -> assertThat(conflictsAfter(old, 0, now)).as("%s", old).isEqualTo(2));
    assertThat(conflictsAfter(Map.of("city", "Hull"), 0, Map.of("city", "York"))).isEqualTo(2);
    assertThat(conflictsAfter(Map.of(), 1, Map.of("org", "Acme"))).isEqualTo(2);
  }

  /** Sends two revisions with the first attributes, and then twice with the others. */
  private static long conflictsAfter(
      Map<String, String> first, long firstLoad, Map<String, String> later) {
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      long conflicts = 0;
      for (long load = firstLoad; load < firstLoad + 3; load++) {
        for (int revision = 1; revision <= 2; revision++) {
          Mention row =
              new Mention(
                  "x",
                  null,
                  Mention.Type.PERSON,
                  "Ann Lee",
                  load == firstLoad ? first : later,
                  null,
                  revision,
                  Map.of());
          conflicts +=
              admit(row.inLoad(load, load > 0, load > 0), workers).get(CounterNames.CONFLICTS);
        }
      }
      return conflicts;
    }
  }

  private static Mention revised(String name, long revision, long load) {
    return body(name, revision).inLoad(load, true, true);
  }

  private static List<List<Mention>> shuffles(List<Mention> mentions) {
    List<List<Mention>> orders = new ArrayList<>();
    Random random = new Random(1);
    for (int i = 0; i < 100; i++) {
      orders.add(new ArrayList<>(mentions));
      Collections.shuffle(orders.get(i), random);
    }
    return orders;
  }

  private static String resolved(InMemoryWorkers workers) {
    Counters found =
        workers.run(
            (shard, exchange, sums) ->
                sums.report(BODY, shard.get(InferenceTables.MENTIONS, ShardLookup.keyOf("x"))));
    return ShardLookup.mentionOf(found.reports(BODY).get(0)).name();
  }

  private static Counters admit(Mention mention, InMemoryWorkers workers) {
    return admit(List.of(mention), workers);
  }

  /** As a pass of its own, which begins without changes. */
  private static Counters admit(List<Mention> mentions, InMemoryWorkers workers) {
    workers.run((shard, exchange, sums) -> shard.clear(InferenceTables.CHANGES));
    workers.run(new ReadMentionsStage(TestPopulation.source(mentions), Integer.MAX_VALUE, null));
    return workers.run(new AdmitMentionsStage(0));
  }

  private static Mention body(String name, long revision) {
    return new Mention("x", null, Mention.Type.PERSON, name, Map.of(), null, revision, Map.of());
  }

  /** The shard, tallying the bytes of the rows that it returns. */
  private static Shard metered(Shard shard, Counters counters) {
    return (Shard)
        Proxy.newProxyInstance(
            Shard.class.getClassLoader(),
            new Class<?>[] {Shard.class},
            (proxy, method, arguments) -> {
              Object result = method.invoke(shard, arguments);
              counters.add("read", result instanceof byte[] row ? row.length : 0);
              return result;
            });
  }
}
