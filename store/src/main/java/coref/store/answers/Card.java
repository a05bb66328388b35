package coref.store.answers;

import coref.inference.rows.Ids;
import coref.inference.stage.Rows;
import coref.inference.stage.Table;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a list of results shows of an entity. It is kept apart from the counts of the {@link
 * EntityProfile}, so that all that most queries read is small enough to stay in memory.
 *
 * @param tier see {@link Namesake#tier}
 */
record Card(long size, int tier, Spelling name, List<Highlight> highlights) {
  static final Table TABLE = new Table(38, "cards", Table.Kind.PACKED);

  /** The card, or null. */
  static Card of(Rows rows, long entity) {
    byte[] row = rows.get(TABLE, entity);
    return row == null ? null : readFrom(new ByteReader(row));
  }

  Entity describe(long entity) {
    Map<String, String> attrs = new LinkedHashMap<>();
    highlights.forEach(highlight -> attrs.put(highlight.key(), highlight.value()));
    return new Entity(Ids.format(entity), name.type(), name.text(), size, attrs);
  }

  byte[] toRow() {
    ByteWriter out = new ByteWriter();
    out.varint(size).varint(tier << 1 | TypeBit.of(name.type())).string(name.text());
    Highlight.write(highlights, out);
    return out.toBytes();
  }

  static Card readFrom(ByteReader in) {
    long size = in.varint();
    int tier = in.count();
    return new Card(
        size, tier >> 1, new Spelling(TypeBit.in(tier), in.string()), Highlight.read(in));
  }
}
