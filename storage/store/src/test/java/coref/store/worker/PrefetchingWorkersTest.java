package coref.store.worker;

import static coref.inference.schema.IndexTables.MENTION_LOG;
import static coref.inference.schema.IndexTables.POSTING_HEADS;
import static coref.inference.schema.IndexTables.PROFILES;
import static coref.inference.schema.InferenceTables.ID_HISTORIES;
import static coref.inference.schema.InferenceTables.MENTIONS;
import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Table;
import coref.inference.schema.InferenceTables;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PrefetchingWorkersTest {
  private static final InferenceTables USED = InferenceTables.of(1);

  private static final List<Table> STORED =
      List.of(
          MENTIONS,
          InferenceTables.of(0).assignments(),
          USED.assignments(),
          USED.entities(),
          USED.pages(),
          USED.keys(),
          USED.holders(),
          PROFILES,
          POSTING_HEADS,
          MENTION_LOG,
          ID_HISTORIES);

  @Test
  void theSearchAsksForItsOwnTablesOnly() {
    assertThat(PrefetchingWorkers.wanted(STORED, 1, /* ofIndex= */ false))
        .containsExactly(USED.keys(), USED.entities(), USED.assignments(), USED.pages());
  }

  @Test
  void theQueryIndexAsksForTheRestButTheTextAndTheLogs() {
    assertThat(PrefetchingWorkers.wanted(STORED, 1, /* ofIndex= */ true))
        .containsExactly(PROFILES, ID_HISTORIES, POSTING_HEADS);
  }
}
