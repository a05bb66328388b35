package coref.batch.formats;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * The time zones of a Parquet file's columns. Parquet itself has none; pandas, Polars and all that
 * write by way of Arrow add their schema to the metadata, as a FlatBuffer of Arrow's Message.fbs.
 */
final class ArrowZones {
  /** Zones of the tz database that Java leaves out. */
  private static final Map<String, String> FIXED_ZONES =
      Map.of("EST", "-05:00", "MST", "-07:00", "HST", "-10:00");

  /** A forged schema can lead in circles. */
  private static final int MAX_FIELDS = 1 << 20;

  private static final int MAX_DEPTH = 64;

  /** For each column, the zones of its leaves in their order. Most have UTC, which is none. */
  private final Map<String, List<ZoneId>> zones = new HashMap<>();

  private final Set<String> coded = new HashSet<>();
  private int fields;

  private ArrowZones() {}

  /**
   * By the identity of this schema's leaves. Arrow has other names for some, but the same order.
   */
  @SuppressWarnings("IdentityHashMapUsage")
  Map<Type, ZoneId> zones(MessageType schema) {
    Map<Type, ZoneId> byLeaf = new IdentityHashMap<>();
    for (Type column : schema.getFields()) {
      List<ZoneId> ofColumn = zones.getOrDefault(column.getName(), List.of());
      if (ofColumn.stream().anyMatch(zone -> !zone.equals(ZoneOffset.UTC))) {
        List<Type> leaves = leavesOf(column).toList();
        if (leaves.size() != ofColumn.size()) {
          throw new IllegalArgumentException("the Arrow schema does not fit " + column.getName());
        }
        for (int i = 0; i < leaves.size(); i++) {
          byLeaf.put(leaves.get(i), ofColumn.get(i));
        }
      }
    }
    return byLeaf;
  }

  private static Stream<Type> leavesOf(Type type) {
    return type.isPrimitive()
        ? Stream.of(type)
        : type.asGroupType().getFields().stream().flatMap(ArrowZones::leavesOf);
  }

  /** The columns that hold durations or very wide integers, which Parquet has as bare numbers. */
  Set<String> coded() {
    return coded;
  }

  /** Without a schema they are in pandas' description of the columns, as fastparquet writes it. */
  static ArrowZones of(String encoded, JsonNode pandasColumns) {
    if (encoded == null) {
      ArrowZones described = new ArrowZones();
      for (JsonNode column : pandasColumns) {
        String zone = column.at("/metadata/timezone").textValue();
        if (zone != null) {
          described.zones.put(
              column.path("field_name").asText(), List.of(ZoneId.of(zone, FIXED_ZONES)));
        }
      }
      return described;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(encoded));
    // The message follows its length, and in newer files a marker before that.
    bytes.position(bytes.getInt(0) == -1 ? 8 : 4);
    Schema schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
    ArrowZones reader = new ArrowZones();
    for (int i = 0; i < schema.fieldsLength(); i++) {
      Field column = schema.fields(i);
      reader.visit(Objects.toString(column.name(), ""), column, 0);
    }
    return reader;
  }

  private void visit(String column, Field field, int depth) {
    if (++fields > MAX_FIELDS || depth > MAX_DEPTH) {
      throw new IllegalArgumentException("the Arrow schema has no end");
    }
    if (field.typeType() == org.apache.arrow.flatbuf.Type.Duration
        || (field.typeType() == org.apache.arrow.flatbuf.Type.Int
            && ((Int) field.type(new Int())).bitWidth() > Long.SIZE)) {
      coded.add(column);
    }
    if (field.childrenLength() == 0) {
      zones.computeIfAbsent(column, name -> new ArrayList<>()).add(zoneOf(field));
    }
    for (int i = 0; i < field.childrenLength(); i++) {
      visit(column, field.children(i), depth + 1);
    }
  }

  private static ZoneId zoneOf(Field leaf) {
    String zone =
        leaf.typeType() == org.apache.arrow.flatbuf.Type.Timestamp
            ? ((Timestamp) leaf.type(new Timestamp())).timezone()
            : null;
    return zone == null || zone.isEmpty() ? ZoneOffset.UTC : ZoneId.of(zone, FIXED_ZONES);
  }
}
