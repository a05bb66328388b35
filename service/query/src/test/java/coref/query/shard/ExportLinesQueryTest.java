package coref.query.shard;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Table;
import coref.inference.schema.IndexTables;
import coref.inference.schema.InferenceTables;
import coref.store.export.ExportFile;
import coref.store.snapshot.TableFamily;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ExportLinesQueryTest {
  /** Their lines are written while another table is scanned, or by another query. */
  private static final List<Table> EXPORTED_OTHERWISE =
      List.of(InferenceTables.DECISION_STATES, InferenceTables.AMBIGUOUS_FILINGS);

  private static final List<Table> MADE_AGAIN_BY_A_RESTORE =
      List.of(
          InferenceTables.CONTRADICTED_DECISIONS,
          InferenceTables.DECISIONS_BY_MENTION,
          InferenceTables.STALE_DECISIONS,
          InferenceTables.CHAIN_SIZES,
          InferenceTables.CONSTRAINTS,
          InferenceTables.BINDINGS_TO_CHECK,
          InferenceTables.VALUE_SKETCHES,
          InferenceTables.SHARED_IDENTIFIERS);

  /** Only the search that was left depends on them. */
  private static final List<Table> PENDING_WORK =
      List.of(InferenceTables.UNSETTLED, InferenceTables.MENTIONS_TO_EXPAND);

  private static final List<Table> EMPTY_IN_A_SNAPSHOT =
      List.of(
          InferenceTables.ERASED_WITH_BODIES,
          InferenceTables.IDS_IN_DOUBT,
          InferenceTables.OBSOLETE);

  @Test
  void everyTableOfTheRecordIsExportedOrKnownToBeDispensable() throws IllegalAccessException {
    List<Table> accounted = new ArrayList<>();
    for (ExportFile file : EnumSet.complementOf(EnumSet.of(ExportFile.DECISIONS))) {
      accounted.add(new ExportLinesQuery(null, 0, file, true).table());
    }
    List.of(EXPORTED_OTHERWISE, MADE_AGAIN_BY_A_RESTORE, PENDING_WORK, EMPTY_IN_A_SNAPSHOT)
        .forEach(accounted::addAll);
    accounted.addAll(IndexTables.OF_THE_PAST); // docs/backup.md says that an export lacks them.

    assertThat(tablesOfTheRecord()).hasSameElementsAs(accounted);
  }

  private static List<Table> tablesOfTheRecord() throws IllegalAccessException {
    List<Table> tables = new ArrayList<>();
    for (Class<?> schema : List.of(InferenceTables.class, IndexTables.class)) {
      for (Field field : schema.getFields()) {
        if (field.get(null) instanceof Table table
            && table.kind() != Table.Kind.SCRATCH
            && TableFamily.of(table.id()) == TableFamily.RECORD) {
          tables.add(table);
        }
      }
    }
    return tables;
  }
}
