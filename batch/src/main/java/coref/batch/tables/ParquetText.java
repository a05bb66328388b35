package coref.batch.tables;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;

/** Parquet's values as the text that a CSV of the same table would hold. */
final class ParquetText {
  private static final long JULIAN_DAY_OF_1970 = 2_440_588;

  private ParquetText() {}

  /** A list's items are joined by ";", as associates are, and a struct's fields by spaces. */
  static String of(Group parent, int field) {
    StringJoiner items = new StringJoiner("; ");
    Type type = parent.getType().getType(field);
    for (int i = 0; i < parent.getFieldRepetitionCount(field); i++) {
      String item =
          type.isPrimitive()
              ? primitive(parent, field, i, type.asPrimitiveType())
              : struct(parent.getGroup(field, i));
      if (!item.isEmpty()) {
        items.add(item);
      }
    }
    return items.toString();
  }

  static boolean isMap(Type type) {
    return type.getLogicalTypeAnnotation() instanceof MapLogicalTypeAnnotation;
  }

  static Map<String, String> pairs(Group parent, int field) {
    Map<String, String> pairs = new HashMap<>();
    if (parent.getFieldRepetitionCount(field) > 0) {
      Group map = parent.getGroup(field, 0);
      for (int i = 0; i < map.getFieldRepetitionCount(0); i++) {
        pairs.put(of(map.getGroup(0, i), 0), of(map.getGroup(0, i), 1));
      }
    }
    return pairs;
  }

  private static String struct(Group group) {
    StringJoiner fields = new StringJoiner(" ");
    for (int field = 0; field < group.getType().getFieldCount(); field++) {
      String text = of(group, field);
      if (!text.isEmpty()) {
        fields.add(text);
      }
    }
    return fields.toString();
  }

  private static String primitive(Group parent, int field, int i, PrimitiveType type) {
    LogicalTypeAnnotation meaning = type.getLogicalTypeAnnotation();
    return switch (type.getPrimitiveTypeName()) {
      case BOOLEAN -> String.valueOf(parent.getBoolean(field, i));
      case FLOAT -> real(Float.toString(parent.getFloat(field, i)));
      case DOUBLE -> real(Double.toString(parent.getDouble(field, i)));
      case INT32 -> integer(parent.getInteger(field, i), 0xFFFF_FFFFL, meaning);
      case INT64 -> integer(parent.getLong(field, i), -1L, meaning);
      case INT96 -> legacyTimestamp(parent.getInt96(field, i));
      case BINARY, FIXED_LEN_BYTE_ARRAY -> binary(parent.getBinary(field, i), type);
    };
  }

  /** Pandas keeps whole numbers as doubles once one is missing: 1971.0 is 1971, and NaN none. */
  private static String real(String text) {
    return text.equals("NaN") || text.endsWith("Infinity")
        ? ""
        : new BigDecimal(text).stripTrailingZeros().toPlainString();
  }

  private static String integer(long value, long mask, LogicalTypeAnnotation meaning) {
    if (meaning instanceof DateLogicalTypeAnnotation) {
      return LocalDate.ofEpochDay(value).toString();
    }
    if (meaning instanceof TimestampLogicalTypeAnnotation timestamp) {
      return time(Instant.EPOCH.plus(value, ChronoUnit.valueOf(timestamp.getUnit().name())));
    }
    if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      return BigDecimal.valueOf(value, decimal.getScale()).toPlainString();
    }
    return meaning instanceof IntLogicalTypeAnnotation integer && !integer.isSigned()
        ? Long.toUnsignedString(value & mask)
        : Long.toString(value);
  }

  private static String legacyTimestamp(Binary value) {
    ByteBuffer bytes = ByteBuffer.wrap(value.getBytes()).order(LITTLE_ENDIAN);
    Instant timeOfDay = Instant.EPOCH.plusNanos(bytes.getLong());
    return time(timeOfDay.plus(bytes.getInt() - JULIAN_DAY_OF_1970, ChronoUnit.DAYS));
  }

  /** Pandas keeps a date as its midnight. */
  private static String time(Instant instant) {
    return instant.toString().replace("T00:00:00Z", "");
  }

  private static String binary(Binary value, PrimitiveType type) {
    LogicalTypeAnnotation meaning = type.getLogicalTypeAnnotation();
    if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      return new BigDecimal(new BigInteger(value.getBytes()), decimal.getScale()).toPlainString();
    }
    // Older writers do not mark their strings. The library has a text for UUIDs and the like.
    return meaning == null ? value.toStringUsingUTF8() : type.stringifier().stringify(value);
  }
}
