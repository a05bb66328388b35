package coref.store.export;

import java.util.ArrayList;
import java.util.List;

/** What verification counted, in all of a snapshot's entities or in a share of them. */
public record VerifiedTotals(long mentions, long entities, long score) {
  static final VerifiedTotals ZERO = new VerifiedTotals(0, 0, 0);

  VerifiedTotals plus(VerifiedTotals other) {
    return new VerifiedTotals(
        mentions + other.mentions, entities + other.entities, score + other.score);
  }

  void require(SnapshotClaim claim) {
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
