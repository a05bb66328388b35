package coref.batch.formats;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.batch.formats.InputTable.Reading;
import coref.common.BadInputException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntervalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapKeyValueTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.VariantLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;
import org.joda.time.DateTimeZone;

/**
 * One column's values as the text that a CSV of the same table would hold.
 *
 * @param zones see {@link ArrowZones}
 */
record ParquetText(Map<Type, ZoneId> zones, Reading reading) {
  private static final long JULIAN_DAY_OF_1970 = 2_440_588;
  private static final MathContext ONE_DIGIT = new MathContext(1);
  private static final Set<LogicalTypeAnnotation> TEXTS =
      Set.of(
          LogicalTypeAnnotation.stringType(),
          LogicalTypeAnnotation.enumType(),
          LogicalTypeAnnotation.jsonType());

  /** A list's items are joined by ";", as associates are, and a struct's fields by spaces. */
  String of(Group parent, int field) {
    StringJoiner items = new StringJoiner("; ");
    Type type = parent.getType().getType(field);
    if (reading.isKey() && parent.getFieldRepetitionCount(field) > 1) {
      throw new BadInputException("an id cannot be a list");
    }
    if (type.getLogicalTypeAnnotation() instanceof VariantLogicalTypeAnnotation
        || type.getLogicalTypeAnnotation() instanceof IntervalLogicalTypeAnnotation) {
      throw new BadInputException("its type is " + type.getLogicalTypeAnnotation());
    }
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

  /**
   * A list of structs with several fields as a list of JSON objects, and any other value as text.
   */
  String keepingObjects(Group parent, int field) {
    Type type = parent.getType().getType(field);
    if (type.isPrimitive() || holdsPairs(type)) {
      return of(parent, field);
    }
    ArrayNode objects = JsonNodeFactory.instance.arrayNode();
    addObjects(parent, field, objects);
    return objects.isEmpty() ? of(parent, field) : objects.toString();
  }

  /** Writers wrap a list's items in one or two groups of a single field. */
  private void addObjects(Group parent, int field, ArrayNode objects) {
    if (parent.getType().getType(field).isPrimitive()) {
      return;
    }
    for (int i = 0; i < parent.getFieldRepetitionCount(field); i++) {
      Group group = parent.getGroup(field, i);
      if (group.getType().getFieldCount() == 1) {
        addObjects(group, 0, objects);
        continue;
      }
      ObjectNode object = objects.addObject();
      for (int entry = 0; entry < group.getType().getFieldCount(); entry++) {
        if (!of(group, entry).isEmpty()) {
          object.put(group.getType().getFieldName(entry), of(group, entry));
        }
      }
    }
  }

  static boolean isStruct(Type type) {
    return !type.isPrimitive()
        && type.getLogicalTypeAnnotation() == null
        && !type.isRepetition(Type.Repetition.REPEATED);
  }

  static boolean holdsPairs(Type type) {
    // Old writers mark the map itself as MAP_KEY_VALUE, and the format says to read that as MAP.
    return isStruct(type)
        || type.getLogicalTypeAnnotation() instanceof MapLogicalTypeAnnotation
        || (type.getLogicalTypeAnnotation() instanceof MapKeyValueTypeAnnotation
            && !type.isRepetition(Type.Repetition.REPEATED));
  }

  Map<String, String> pairs(Group parent, int field) {
    Map<String, String> pairs = new LinkedHashMap<>();
    if (parent.getFieldRepetitionCount(field) == 0) {
      return pairs;
    }
    Group group = parent.getGroup(field, 0);
    if (isStruct(group.getType())) {
      for (int i = 0; i < group.getType().getFieldCount(); i++) {
        pairs.put(group.getType().getFieldName(i), of(group, i));
      }
      pairs.values().removeIf(String::isEmpty);
    } else {
      for (int i = 0; i < group.getFieldRepetitionCount(0); i++) {
        Group entry = group.getGroup(0, i);
        pairs.merge(of(entry, 0), of(entry, 1), (first, second) -> first + "; " + second);
      }
    }
    return pairs;
  }

  private String struct(Group group) {
    StringJoiner fields = new StringJoiner(" ");
    for (int field = 0; field < group.getType().getFieldCount(); field++) {
      String text = of(group, field);
      if (!text.isEmpty()) {
        fields.add(text);
      }
    }
    return fields.toString();
  }

  private static boolean isRounded(Group parent, int field, int i, PrimitiveType type) {
    return switch (type.getPrimitiveTypeName()) {
      case FLOAT -> Math.ulp(parent.getFloat(field, i)) > 1;
      case DOUBLE -> Math.ulp(parent.getDouble(field, i)) > 1;
      default -> false;
    };
  }

  private String primitive(Group parent, int field, int i, PrimitiveType type) {
    LogicalTypeAnnotation meaning = type.getLogicalTypeAnnotation();
    if ((reading == Reading.DOC || reading == Reading.LABEL) && isRounded(parent, field, i, type)) {
      throw new BadInputException(
          "a float this large has lost digits, so %s would run together"
              .formatted(reading == Reading.DOC ? "filings" : "labels"));
    }
    if (reading == Reading.ID && !hasOneSpelling(type)) {
      throw new BadInputException("an id has to be text, an integer, a decimal or a date");
    }
    return switch (type.getPrimitiveTypeName()) {
      case BOOLEAN -> String.valueOf(parent.getBoolean(field, i));
      case FLOAT -> real(digits(parent.getFloat(field, i)));
      case DOUBLE -> real(digits(parent.getDouble(field, i)));
      case INT32 -> integer(parent.getInteger(field, i), 0xFFFF_FFFFL, meaning, zone(type));
      case INT64 -> integer(parent.getLong(field, i), -1L, meaning, zone(type));
      case INT96 -> legacyTimestamp(parent.getInt96(field, i), zone(type));
      case BINARY, FIXED_LEN_BYTE_ARRAY -> binary(parent.getBinary(field, i), type);
    };
  }

  /**
   * The fewest digits, as Python gives. Java 17 has more for 2e23. Jackson does not, but has never
   * fewer than two, which matters for the very smallest numbers: 4.9e-324 is 5e-324.
   */
  private String digits(double value) {
    if (Math.abs(value) < Double.MIN_NORMAL) {
      String one = new BigDecimal(value, ONE_DIGIT).toString();
      if (Double.parseDouble(one) == value) {
        return one;
      }
    }
    return NumberOutput.toString(value, true);
  }

  private String digits(float value) {
    if (Math.abs(value) < Float.MIN_NORMAL) {
      String one = new BigDecimal(value, ONE_DIGIT).toString();
      if (Float.parseFloat(one) == value) {
        return one;
      }
    }
    return NumberOutput.toString(value, true);
  }

  /** Pandas keeps whole numbers as doubles once one is missing: 1971.0 is 1971, and NaN none. */
  private String real(String text) {
    return switch (text) {
      case "NaN" -> "";
      case "Infinity" -> "inf";
      case "-Infinity" -> "-inf";
      default -> new BigDecimal(text).stripTrailingZeros().toPlainString();
    };
  }

  private String integer(long value, long mask, LogicalTypeAnnotation meaning, ZoneId zone) {
    if (meaning instanceof DateLogicalTypeAnnotation) {
      // Databases write "infinity" so.
      return Math.abs(value) >= Integer.MAX_VALUE ? "" : LocalDate.ofEpochDay(value).toString();
    }
    if (meaning instanceof TimestampLogicalTypeAnnotation timestamp) {
      return time(Instant.EPOCH.plus(value, ChronoUnit.valueOf(timestamp.getUnit().name())), zone);
    }
    if (meaning instanceof TimeLogicalTypeAnnotation time) {
      return LocalTime.MIDNIGHT
          .plus(value, ChronoUnit.valueOf(time.getUnit().name()))
          .format(DateTimeFormatter.ISO_LOCAL_TIME);
    }
    if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      return BigDecimal.valueOf(value, decimal.getScale()).toPlainString();
    }
    return meaning instanceof IntLogicalTypeAnnotation integer && !integer.isSigned()
        ? Long.toUnsignedString(value & mask)
        : Long.toString(value);
  }

  private String legacyTimestamp(Binary value, ZoneId zone) {
    ByteBuffer bytes = ByteBuffer.wrap(value.getBytes()).order(LITTLE_ENDIAN);
    Instant timeOfDay = Instant.EPOCH.plusNanos(bytes.getLong());
    return time(timeOfDay.plus(bytes.getInt() - JULIAN_DAY_OF_1970, ChronoUnit.DAYS), zone);
  }

  private ZoneId zone(PrimitiveType type) {
    return zones.getOrDefault(type, ZoneOffset.UTC);
  }

  /** Pandas keeps a date as its midnight, in the column's zone. */
  private String time(Instant instant, ZoneId zone) {
    ZonedDateTime local = instant.atZone(zone);
    if (local.equals(local.toLocalDate().atStartOfDay(zone))) {
      return local.toLocalDate().toString();
    }
    // Before 1970, Java gives some cities the clocks of others. Joda, as many writers, does not.
    if (instant.isBefore(Instant.EPOCH) && DateTimeZone.getAvailableIDs().contains(zone.getId())) {
      int millis = DateTimeZone.forID(zone.getId()).getOffset(instant.toEpochMilli());
      LocalDateTime own = LocalDateTime.ofInstant(instant.plusMillis(millis), ZoneOffset.UTC);
      if (own.toLocalTime().equals(LocalTime.MIDNIGHT)) {
        return own.toLocalDate().toString();
      }
    }
    return local.getOffset().equals(ZoneOffset.UTC)
        ? instant.toString()
        : local.format(DateTimeFormatter.ISO_OFFSET_DATE_TIME);
  }

  private static boolean hasOneSpelling(PrimitiveType type) {
    LogicalTypeAnnotation meaning = type.getLogicalTypeAnnotation();
    return switch (type.getPrimitiveTypeName()) {
      case BOOLEAN, FLOAT, DOUBLE, INT96 -> false;
      default ->
          !(meaning instanceof TimestampLogicalTypeAnnotation
              || meaning instanceof TimeLogicalTypeAnnotation
              || LogicalTypeAnnotation.float16Type().equals(meaning));
    };
  }

  private String binary(Binary value, PrimitiveType type) {
    LogicalTypeAnnotation meaning = type.getLogicalTypeAnnotation();
    if (meaning instanceof DecimalLogicalTypeAnnotation decimal) {
      return new BigDecimal(new BigInteger(value.getBytes()), decimal.getScale()).toPlainString();
    }
    if (LogicalTypeAnnotation.float16Type().equals(meaning)) {
      return real(digits((double) Float.parseFloat(type.stringifier().stringify(value))));
    }
    // Older writers do not mark their strings. The library has a text for UUIDs and the like.
    if (meaning != null && !TEXTS.contains(meaning)) {
      return type.stringifier().stringify(value);
    }
    byte[] bytes = value.getBytes();
    String text = new String(bytes, UTF_8);
    try {
      // Only a text with the replacement character can have had bytes that are not UTF-8.
      return text.indexOf('\uFFFD') < 0
          ? text
          : UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new BadInputException("its bytes are not UTF-8");
    }
  }
}
