package coref.store.compaction;

import coref.dataflow.Table;
import coref.dataflow.TableSet;
import coref.store.segment.Layer;
import coref.store.segment.LayerRow;
import coref.store.segment.RowCursor;
import coref.store.snapshot.TableFamily;
import java.util.List;

/** What one stage's writes say of one family's tables. */
record FamilyLayer(Layer writes, List<Table> tables, TableSet cleared) implements Layer {
  static Layer of(Layer writes, TableFamily family) {
    List<Table> tables =
        writes.tables().stream().filter(table -> TableFamily.of(table.id()) == family).toList();
    return new FamilyLayer(writes, tables, writes.cleared().intersection(family.tables()));
  }

  @Override
  public LayerRow get(int table, long key) {
    return writes.get(table, key);
  }

  @Override
  public RowCursor cursor(int table, long first, long last) {
    return writes.cursor(table, first, last);
  }

  @Override
  public Layer asPatches() {
    return new FamilyLayer(writes.asPatches(), tables, cleared);
  }

  /** As it will be in a segment, where text takes about half. */
  @Override
  public long bytes(int table, long first, long last) {
    boolean text = tables.stream().anyMatch(held -> held.id() == table && held.kind().isText());
    return writes.bytes(table, first, last) / (text ? 2 : 1);
  }
}
