package coref.batch.formats;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * The time zones of a Parquet file's columns. Parquet itself has none; pandas, Polars and all that
 * write by way of Arrow add their schema to the metadata, as a FlatBuffer of Arrow's Message.fbs.
 */
final class ArrowZones {
  private static final int MESSAGE_HEADER = 2;
  private static final int SCHEMA_FIELDS = 1;
  private static final int FIELD_NAME = 0;
  private static final int FIELD_TYPE_TAG = 2;
  private static final int FIELD_TYPE = 3;
  private static final int FIELD_CHILDREN = 5;
  private static final int INTEGER_TAG = 2;
  private static final int INTEGER_BITS = 0;
  private static final int TIMESTAMP_TAG = 10;
  private static final int TIMESTAMP_ZONE = 1;
  private static final int DURATION_TAG = 18;

  /** Zones of the tz database that Java leaves out. */
  private static final Map<String, String> FIXED_ZONES =
      Map.of("EST", "-05:00", "MST", "-07:00", "HST", "-10:00");

  /** A forged schema can lead in circles. */
  private static final int MAX_FIELDS = 1 << 20;

  private static final int MAX_DEPTH = 64;

  private final ByteBuffer bytes;

  /** For each column, the zones of its leaves in their order. Most have UTC, which is none. */
  private final Map<String, List<ZoneId>> zones = new HashMap<>();

  private final Set<String> coded = new HashSet<>();
  private int fields;

  private ArrowZones(byte[] message) {
    bytes = ByteBuffer.wrap(message).order(LITTLE_ENDIAN);
  }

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
      ArrowZones described = new ArrowZones(new byte[0]);
      for (JsonNode column : pandasColumns) {
        String zone = column.at("/metadata/timezone").textValue();
        if (zone != null) {
          described.zones.put(
              column.path("field_name").asText(), List.of(ZoneId.of(zone, FIXED_ZONES)));
        }
      }
      return described;
    }
    ArrowZones reader = new ArrowZones(Base64.getDecoder().decode(encoded));
    int message = reader.follow(reader.bytes.getInt(0) == -1 ? 8 : 4);
    int schema = reader.follow(reader.slot(message, MESSAGE_HEADER));
    reader
        .tables(schema, SCHEMA_FIELDS)
        .forEach(field -> reader.visit(reader.text(field, FIELD_NAME), field, 0));
    return reader;
  }

  private void visit(String column, int field, int depth) {
    if (++fields > MAX_FIELDS || depth > MAX_DEPTH) {
      throw new IllegalArgumentException("the Arrow schema has no end");
    }
    int tag = slot(field, FIELD_TYPE_TAG);
    if (tag != 0
        && (bytes.get(tag) == DURATION_TAG || (bytes.get(tag) == INTEGER_TAG && isWide(field)))) {
      coded.add(column);
    }
    if (tables(field, FIELD_CHILDREN).findAny().isEmpty()) {
      boolean isTime = tag != 0 && bytes.get(tag) == TIMESTAMP_TAG;
      String zone = isTime ? text(follow(slot(field, FIELD_TYPE)), TIMESTAMP_ZONE) : "";
      zones
          .computeIfAbsent(column, name -> new ArrayList<>())
          .add(zone.isEmpty() ? ZoneOffset.UTC : ZoneId.of(zone, FIXED_ZONES));
    }
    tables(field, FIELD_CHILDREN).forEach(child -> visit(column, child, depth + 1));
  }

  private boolean isWide(int integerField) {
    int bits = slot(follow(slot(integerField, FIELD_TYPE)), INTEGER_BITS);
    return bits != 0 && bytes.getInt(bits) > Long.SIZE;
  }

  /** Where a table keeps one of its values, or 0 if it has none. */
  private int slot(int table, int index) {
    int layout = table - bytes.getInt(table);
    int entry = 4 + 2 * index;
    int offset = entry < bytes.getChar(layout) ? bytes.getChar(layout + entry) : 0;
    return offset == 0 ? 0 : table + offset;
  }

  private int follow(int position) {
    return position + bytes.getInt(position);
  }

  private IntStream tables(int table, int index) {
    if (slot(table, index) == 0) {
      return IntStream.empty();
    }
    int vector = follow(slot(table, index));
    return IntStream.range(0, bytes.getInt(vector)).map(i -> follow(vector + 4 + 4 * i));
  }

  private String text(int table, int index) {
    if (slot(table, index) == 0) {
      return "";
    }
    int text = follow(slot(table, index));
    return new String(bytes.array(), text + 4, bytes.getInt(text), UTF_8);
  }
}
