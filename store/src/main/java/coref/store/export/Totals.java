package coref.store.export;

import java.util.ArrayList;
import java.util.List;

/** What verification counted, in all of a snapshot's entities or in a share of them. */
public record Totals(long mentions, long entities, long score) {
  static final Totals ZERO = new Totals(0, 0, 0);

  Totals plus(Totals other) {
    return new Totals(mentions + other.mentions, entities + other.entities, score + other.score);
  }

  void require(Claim claim) {
    List<String> problems = new ArrayList<>();
    compare("mentions", mentions, claim.mentions(), problems);
    compare("entities", entities, claim.entities(), problems);
    compare("score", score, claim.score(), problems);
    if (!problems.isEmpty()) {
      throw new InvalidExportException(String.join("; ", problems));
    }
  }

  private static void compare(String name, long found, long claimed, List<String> problems) {
    if (found != claimed) {
      problems.add(
          "snapshot.json has \"" + name + "\": " + claimed + ", but the files give " + found);
    }
  }
}
