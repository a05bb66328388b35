package coref.distributor;

import coref.inference.TestPopulation;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.model.mentions.Mention;
import coref.store.Storage;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One fixed history of a service, with a step for each kind of work that an epoch does. */
final class FixedCuts {
  private static final int PEOPLE = 900;

  /** The snapshot that a step follows, with each entity's mentions. */
  record Seen(long epoch, Map<String, List<Mention>> entities) {}

  interface Action {
    void perform(Seen seen) throws IOException;
  }

  record Step(String name, Action action) {}

  private final TestPopulation population = new TestPopulation(7);
  private final SplittableRandom random = new SplittableRandom(7);
  private final Storage storage;
  private final IngestLog.Appender log;

  /** What the next snapshot has to hold, by id. */
  final Map<String, Mention> sent = new TreeMap<>();

  private final List<Decision> made = new ArrayList<>();
  private long tickets;

  FixedCuts(Storage storage) throws IOException {
    log = storage.log().appender();
    this.storage = storage;
  }

  List<Step> steps() {
    return List.of(
        new Step("a load", seen -> add("base", 3000)),
        new Step("one mention", seen -> add("single", 1)),
        new Step("a day", seen -> add("monday", 900)),
        new Step("revisions", seen -> revise(60)),
        new Step("decisions on pairs", this::decideOnPairs),
        new Step("decisions on entities", this::decideOnEntities),
        new Step("erasures", seen -> erase(40)),
        new Step("a refit", seen -> storage.pointer().requests().requestRefit()),
        new Step("another day", seen -> add("tuesday", 300)),
        new Step(
            "revisions and erasures",
            seen -> {
              revise(30);
              erase(10);
            }),
        new Step(
            "a split",
            seen -> {
              storage
                  .pointer()
                  .requests()
                  .requestShards(2 * storage.pointer().latest().sharding().shards());
              add("wednesday", 100);
            }),
        new Step("revocations", seen -> made.forEach(it -> append(it, true, List.of()))),
        new Step("a last day", seen -> add("thursday", 900)));
  }

  /** Three mentions share a filing, and two of the given names make companies. */
  private void add(String prefix, int count) {
    List<Mention> people = population.mentions(prefix, count, PEOPLE);
    send(
        IntStream.range(0, count)
            .mapToObj(i -> filed(people.get(i), prefix + "-" + i / 3))
            .toList());
  }

  private static Mention filed(Mention it, String doc) {
    boolean isCompany = it.name().contains("Henry") || it.name().contains("Olga");
    Mention.Type type = isCompany ? Mention.Type.COMPANY : Mention.Type.PERSON;
    String name = isCompany ? it.name() + " Ltd" : it.name();
    return new Mention(it.id(), doc, type, name, it.attrs(), null, it.revision(), Map.of());
  }

  /** Half of them lose an attribute, and the others come to name somebody else. */
  private void revise(int count) {
    List<Mention> revisions = new ArrayList<>();
    for (Mention old : pick(count)) {
      Map<String, String> attrs = new TreeMap<>(old.attrs());
      attrs.remove("address");
      long revision = old.revision() + 1;
      revisions.add(
          random.nextBoolean()
              ? new Mention(
                  old.id(), old.doc(), old.type(), old.name(), attrs, null, revision, Map.of())
              : filed(population.mention(old.id(), random.nextInt(PEOPLE), revision), old.doc()));
    }
    send(revisions);
  }

  private void erase(int count) throws IOException {
    List<String> ids = pick(count).stream().map(Mention::id).toList();
    ids.forEach(sent::remove);
    LogEntry.of(ids.stream().map(Mention::tombstone).toList()).forEach(this::append);
    storage.pointer().purges().countErasureRequests(1);
  }

  private void decideOnPairs(Seen seen) {
    List<List<Mention>> people = largestPeople(seen).stream().map(Map.Entry::getValue).toList();
    for (int i = 10; i < 25; i += 3) {
      String first = people.get(i).get(0).id();
      decide(new Decision(Decision.Kind.DIFFERENT, first, people.get(i).get(1).id()), List.of());
      decide(
          new Decision(
              Decision.Kind.SAME, people.get(i + 1).get(0).id(), people.get(i + 2).get(0).id()),
          List.of());
    }
  }

  private void decideOnEntities(Seen seen) {
    List<Map.Entry<String, List<Mention>>> people = largestPeople(seen);
    for (int i = 0; i < 9; i += 3) {
      List<String> apart = people.get(i).getValue().stream().limit(2).map(Mention::id).toList();
      decide(Decision.settingApart(people.get(i).getKey(), apart, seen.epoch()), apart);
      decide(
          new Decision(
              Decision.Kind.SAME,
              people.get(i + 1).getKey(),
              people.get(i + 2).getKey(),
              seen.epoch()),
          List.of());
    }
  }

  /** The order does not depend on the entities' ids. */
  private static List<Map.Entry<String, List<Mention>>> largestPeople(Seen seen) {
    Comparator<List<Mention>> bySize = Comparator.comparingInt(mentions -> -mentions.size());
    return seen.entities().entrySet().stream()
        .filter(entity -> entity.getValue().get(0).type() == Mention.Type.PERSON)
        .sorted(Map.Entry.comparingByValue(bySize.thenComparing(mentions -> mentions.get(0).id())))
        .toList();
  }

  private List<Mention> pick(int count) {
    List<Mention> all = List.copyOf(sent.values());
    return random.ints(0, all.size()).distinct().limit(count).mapToObj(all::get).toList();
  }

  private void decide(Decision decision, List<String> apart) {
    made.add(decision);
    append(decision, false, apart);
  }

  private void append(Decision decision, boolean revokes, List<String> apart) {
    var attribution = new DecisionEvent.Attribution(++tickets, 0, "", "");
    append(LogEntry.of(new DecisionEvent(decision, revokes, attribution, apart)));
  }

  private void send(List<Mention> mentions) {
    mentions.forEach(mention -> sent.put(mention.id(), mention));
    LogEntry.of(mentions).forEach(this::append);
  }

  private void append(LogEntry entry) {
    log.append(entry).join();
  }
}
