package coref.inference.stages.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.InMemoryWorkers;
import coref.inference.TestPopulation;
import coref.inference.schema.InferenceTables;
import coref.model.mentions.FilingJson;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import coref.model.mentions.WithheldParties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the real admission on every sequence of three lines over four parties. One party may be
 * erased between two lines, and one line may be cut anywhere. Each history is a filing of its own,
 * so a pass takes one step of thousands of them.
 *
 * <p>{@code -Dparties=4} lets a line have all four parties, which takes ten times as long.
 */
@Tag("slow")
final class AllFilingHistoriesTest {
  private static final List<String> NAMES = List.of("Ann Lee", "Bob Day", "Cy Fox", "Di Orr");
  private static final int MAX_PARTIES = Integer.getInteger("parties", 3);
  private static final int HISTORIES_AT_ONCE = 2000;

  private sealed interface Step {}

  /** The places of a line from {@code from} up to {@code to}, counted from 0. */
  private record Send(long revision, List<String> line, int from, int to) implements Step {
    boolean isWhole() {
      return to - from == line.size();
    }
  }

  private record Erase(String name) implements Step {}

  @ParameterizedTest
  @CsvSource({"0, 1, 2", "1, 3, 2", "2, 1, 3"})
  void eachPartyIsServedOrReportedOrErased(long first, long second, long third) {
    List<String> wrong = new ArrayList<>();
    List<List<Step>> histories = new ArrayList<>();
    List<List<String>> lines = linesAfter(List.of()).toList();
    // The names are alike, so the first line has them in order.
    for (int size = 0; size <= MAX_PARTIES; size++) {
      for (List<String> b : lines) {
        for (List<String> c : lines) {
          List<Send> sends =
              List.of(whole(first, NAMES.subList(0, size)), whole(second, b), whole(third, c));
          addVariants(sends, histories);
          if (histories.size() >= HISTORIES_AT_ONCE) {
            run(histories, wrong);
            histories.clear();
          }
        }
      }
    }
    run(histories, wrong);

    assertThat(wrong.stream().limit(5)).as("%d histories break a rule", wrong.size()).isEmpty();
  }

  private static Send whole(long revision, List<String> line) {
    return new Send(revision, line, 0, line.size());
  }

  private static Stream<List<String>> linesAfter(List<String> start) {
    Stream<List<String>> longer =
        NAMES.stream()
            .filter(name -> start.size() < MAX_PARTIES && !start.contains(name))
            .flatMap(name -> linesAfter(Stream.concat(start.stream(), Stream.of(name)).toList()));
    return Stream.concat(Stream.of(start), longer);
  }

  private static void addVariants(List<Send> sends, List<List<Step>> histories) {
    List<List<List<Send>>> cuts = new ArrayList<>();
    cuts.add(sends.stream().map(List::of).toList());
    for (int index = 0; index < sends.size(); index++) {
      Send line = sends.get(index);
      for (int at = 1; at < line.to; at++) {
        Send head = new Send(line.revision, line.line, 0, at);
        Send tail = new Send(line.revision, line.line, at, line.to);
        // Either piece may come first, and the last line is then sent again.
        List<Send> pieces = index == 0 ? List.of(tail, head) : List.of(head, tail);
        List<List<Send>> cut = new ArrayList<>(cuts.get(0));
        cut.set(index, index == 2 ? List.of(head, tail, line) : pieces);
        cuts.add(cut);
      }
    }
    for (List<List<Send>> cut : cuts) {
      histories.add(cut.stream().<Step>flatMap(List::stream).toList());
      for (int lines = 1; lines < sends.size(); lines++) {
        for (String name : sends.get(lines - 1).line) {
          List<Step> steps = new ArrayList<>();
          cut.subList(0, lines).forEach(steps::addAll);
          steps.add(new Erase(name));
          cut.subList(lines, cut.size()).forEach(steps::addAll);
          histories.add(steps);
        }
      }
    }
  }

  private static void run(List<List<Step>> histories, List<String> wrong) {
    List<Oracle> oracles =
        IntStream.range(0, histories.size())
            .mapToObj(i -> new Oracle("f" + i, histories.get(i)))
            .toList();
    int steps = histories.stream().mapToInt(List::size).max().orElse(0);
    try (InMemoryWorkers workers = new InMemoryWorkers(4, 4)) {
      for (int step = 0; step < steps; step++) {
        List<Mention> sent = oracles.stream().flatMap(it -> it.next().stream()).toList();
        var unused = PartyNumberingTest.admit(TestPopulation.source(sent), workers);
        var served = byFiling(PartyNumberingTest.rowsOf(InferenceTables.MENTIONS, workers));
        var conflicts = byFiling(PartyNumberingTest.rowsOf(InferenceTables.CONFLICTS, workers));
        for (Oracle oracle : oracles) {
          oracle.check(
              served.getOrDefault(oracle.filing, List.of()),
              conflicts.getOrDefault(oracle.filing, List.of()));
        }
      }
    }
    oracles.stream()
        .filter(it -> it.broken != null)
        .forEach(it -> wrong.add(it.broken + ": " + it.steps));
  }

  private static Map<String, List<Mention>> byFiling(List<Mention> rows) {
    return rows.stream().collect(groupingBy(it -> it.id().substring(0, it.id().indexOf('#'))));
  }

  /** Knows one history's parties by their names alone. */
  private static final class Oracle {
    final String filing;
    final List<Step> steps;
    String broken;

    private final Map<String, String> nameById = new HashMap<>();
    private final Set<String> sentBefore = new HashSet<>();
    private Map<String, String> idByName = Map.of();
    private int done;
    private String erased;
    private long newest = Long.MIN_VALUE;
    private boolean newestCameWhole;

    /** Those of the newest line that have been served. */
    private final Set<String> ofNewest = new HashSet<>();

    Oracle(String filing, List<Step> steps) {
      this.filing = filing;
      this.steps = steps;
    }

    List<Mention> next() {
      if (done == steps.size()) {
        return List.of();
      }
      if (steps.get(done) instanceof Send send) {
        String parties =
            send.line.stream()
                .map(name -> "{\"type\":\"person\",\"name\":\"" + name + "\"}")
                .collect(joining(","));
        byte[] json =
            ("{\"doc\":\""
                    + filing
                    + "\",\"revision\":"
                    + send.revision
                    + ",\"mentions\":["
                    + parties
                    + "]}")
                .getBytes(UTF_8);
        List<Mention> line = FilingJson.parse(json, 0, json.length).orElseThrow();
        return send.isWhole() ? line : line.subList(send.from, send.to);
      }
      String name = ((Erase) steps.get(done)).name;
      erased = idByName.containsKey(name) ? name : null;
      return erased == null ? List.of() : List.of(Mention.tombstone(idByName.get(name)));
    }

    void check(List<Mention> served, List<Mention> conflicts) {
      if (done == steps.size()) {
        return;
      }
      Set<String> before = idByName.keySet();
      idByName = new HashMap<>();
      for (Mention party : served) {
        require(idByName.put(party.name(), party.id()) == null, "a party has two ids");
        require(PartyId.parse(party.id()).isPresent(), "an id is no party's");
        String earlier = nameById.put(party.id(), party.name());
        require(earlier == null || earlier.equals(party.name()), "an id names another party");
      }
      require(
          new HashSet<>(nameById.values()).size() == nameById.size(), "a party has changed its id");
      require(!idByName.containsKey(erased), "the erased party is served");
      ofNewest.remove(erased);
      if (steps.get(done++) instanceof Send send) {
        check(send, before, conflicts);
      }
      require(idByName.keySet().containsAll(ofNewest), "a party of the newest line is withdrawn");
    }

    private void check(Send send, Set<String> before, List<Mention> conflicts) {
      Set<String> now = idByName.keySet();
      List<String> piece = send.line.subList(send.from, send.to);
      require(send.isWhole() || now.containsAll(before), "a piece withdraws a party");
      if (send.revision < newest) {
        require(!newestCameWhole || now.equals(before), "an outdated line changes who is served");
      } else {
        if (send.revision > newest) {
          ofNewest.clear();
        }
        newest = send.revision;
        newestCameWhole = send.isWhole();
        Set<String> reported = reported(send, conflicts);
        boolean isInDoubt = erased != null && !piece.contains(erased);
        for (String name : piece) {
          if (now.contains(name)) {
            ofNewest.add(name);
            require(!isInDoubt || sentBefore.contains(name), "a doubtful party is served");
          } else if (!name.equals(erased)) {
            require(reported.contains(name), "a party is dropped in silence");
            require(isInDoubt && !nameById.containsValue(name), "a party is withheld for nothing");
          }
        }
        require(!send.isWhole() || send.line.containsAll(now), "a party that is left out stays");
      }
      sentBefore.addAll(piece);
    }

    private static Set<String> reported(Send send, List<Mention> conflicts) {
      return conflicts.stream()
          .filter(it -> it.revision() == send.revision)
          .flatMap(it -> Stream.ofNullable(it.extra().get(WithheldParties.DETAILS)))
          .flatMap(details -> details.chars().filter(Character::isDigit).boxed())
          .map(place -> send.line.get(place - '1'))
          .collect(toSet());
    }

    private void require(boolean holds, String otherwise) {
      broken = holds || broken != null ? broken : otherwise + " at step " + done;
    }
  }
}
