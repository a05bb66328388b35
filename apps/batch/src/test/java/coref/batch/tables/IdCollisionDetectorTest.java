package coref.batch.tables;

import static org.assertj.core.api.Assertions.assertThat;

import coref.model.mentions.Mention;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class IdCollisionDetectorTest {
  private final IdCollisionDetector collisions =
      new IdCollisionDetector(List.of(Path.of("a.csv"), Path.of("b.csv")), 100);

  @Test
  void repeatsRevisionsAndConflictsWithinOneTableAreNoCollisions() {
    collisions.add(0, row(1, "Ann Lee", 0));
    collisions.add(0, row(1, "Bo Day", 0));
    collisions.add(0, row(1, "Ann B. Lee", 1));
    collisions.add(0, row(2, "Cy Fox", 0));
    collisions.add(1, row(2, "Cy Fox", 0));
    collisions.add(1, row(2, "Cy Fox", 1));
    assertThat(collisions.describe()).isEmpty();
  }

  /** Tables are read side by side, and Spark has no order at all. */
  @Test
  void theOrderOfTheRowsDoesNotMatter() {
    collisions.add(0, row(1, "Ann Lee", 0));
    collisions.add(0, row(1, "Bo Day", 0));
    collisions.add(1, row(1, "Ann Lee", 0));
    assertThat(collisions.describe()).isPresent();
  }

  @Test
  void strangersAreNoRevisions() {
    collisions.add(0, row(1, "Acme Ltd", 0));
    collisions.add(1, row(1, "Dorsen Ltd", 2));
    assertThat(collisions.describe().orElseThrow()).contains("a.csv and b.csv");
  }

  @Test
  void anOverlapIsFoundAmongFarMoreIdsThanAreKept() {
    for (int table = 0; table < 2; table++) {
      for (int id = 0; id < 10_000; id++) {
        collisions.add(table, row(id + 5000 * table, "Name " + table, 0));
      }
    }
    assertThat(collisions.describe().orElseThrow())
        .matches("at least \\d\\d rows .* a.csv and b.csv");
  }

  @Test
  void aSingleCollisionIsFoundInALaterPass() {
    do {
      for (int id = 0; id < 2000; id++) {
        collisions.add(0, row(id, "Ann Lee", 0));
      }
      collisions.add(1, row(1234, "Bo Day", 0));
    } while (collisions.nextPass());
    assertThat(collisions.describe().orElseThrow()).contains("\"1234\"");
  }

  private static Mention row(int id, String name, long revision) {
    return new Mention(
        "" + id, null, Mention.Type.PERSON, name, Map.of(), null, revision, Map.of());
  }
}
