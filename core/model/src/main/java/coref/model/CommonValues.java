package coref.model;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.comparison.WeightedValue;
import coref.model.features.Features;
import coref.model.text.RoleWords;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * The names and identifiers that far more entities have than the fit knew, such as a source's
 * placeholders, each with an estimate of how many. Such an identifier is ignored, and such a name
 * weighs no more than its count allows. It also lists the {@link CommonContacts}, by their
 * mentions. Immutable.
 */
public final class CommonValues {
  public static final CommonValues NONE = new CommonValues(new Long2LongOpenHashMap());

  /** Keeps the model bounded. A full list drops the values that the fewest entities have. */
  private static final int MAX_VALUES = 100_000;

  /**
   * A value's bearers are told apart by their names, and namesakes by their birth dates or
   * identifiers. Those who give none would hide those who do, so the latter are counted apart,
   * under the hash with this bit flipped. The table of holders reads only lower bits.
   */
  static final long CODED = 1L << 40;

  private final Long2LongMap entityCounts;

  private CommonValues(Long2LongMap entityCounts) {
    this.entityCounts = entityCounts;
  }

  /** The hash under which a mention's name is listed. */
  static long nameOf(Features features, boolean person) {
    return hash(person ? 0 : 1, features.name().hash());
  }

  /** The hash under which an identifier is listed. */
  static long identifierOf(Features features, boolean person) {
    return identifierOf(features.identifier(), person);
  }

  static long identifierOf(String identifier, boolean person) {
    return hash(person ? 2 : 3, Hashes.of(identifier));
  }

  /**
   * Gives the hashes of a mention's name, identifier and contacts, and of the stem if only that is
   * kept.
   */
  static void forEachValue(Features all, Features kept, boolean person, LongConsumer consumer) {
    consumer.accept(nameOf(all, person));
    if (all.identifier() != null) {
      consumer.accept(identifierOf(all, person));
    }
    if (!kept.name().words().equals(all.name().words())) {
      consumer.accept(nameOf(kept, person));
    }
    CommonContacts.forEachValue(kept.fields(), person, consumer);
  }

  static long hash(int kind, long text) {
    return Hashes.of(kind, text) & Long.MAX_VALUE;
  }

  /** These values and some more, each with the higher of its counts. */
  public CommonValues with(Map<Long, Long> more) {
    Long2LongMap all = new Long2LongOpenHashMap(entityCounts);
    more.forEach((value, count) -> all.mergeLong(value, count, Math::max));
    if (all.size() > MAX_VALUES) {
      // Among equals the listed ones stay, so that they do not take turns.
      List<Long> dropped =
          all.keySet()
              .longStream()
              .boxed()
              .sorted(
                  Comparator.<Long>comparingLong(value -> all.get((long) value))
                      .thenComparingLong(this::count)
                      .thenComparing(Comparator.naturalOrder()))
              .limit(all.size() - MAX_VALUES)
              .toList();
      dropped.forEach(value -> all.remove((long) value));
    }
    return all.equals(entityCounts) ? this : new CommonValues(all);
  }

  public CommonValues with(CommonValues other) {
    return with(other.entityCounts);
  }

  public int size() {
    return entityCounts.size();
  }

  /** The listed values, ascending. */
  public long[] values() {
    return entityCounts.keySet().longStream().sorted().toArray();
  }

  /** The values that the two lists count differently. */
  public long[] differences(CommonValues other) {
    return LongStream.concat(
            entityCounts.keySet().longStream(), other.entityCounts.keySet().longStream())
        .filter(value -> count(value) != other.count(value))
        .toArray();
  }

  /** How many entities have the value, or 0 if it is not listed. */
  public long count(long value) {
    return entityCounts.get(value);
  }

  /** The sum of the value's two counts: see {@link #CODED}. */
  long countBoth(long value) {
    return count(value) + count(value ^ CODED);
  }

  /** Whether these features are weighed differently under the other list. */
  boolean differsFor(Features features, boolean person, CommonValues other) {
    long name = nameOf(features, person);
    return entityCounts.get(name) != other.entityCounts.get(name)
        || ignoresIdentifier(features, person) != other.ignoresIdentifier(features, person);
  }

  /**
   * Whether the mention's name is listed, and nothing but a contact tells who bears it. It may then
   * be a role, such as "Occupant", that the fit has not seen.
   */
  boolean mayNameNobody(Features features, boolean person) {
    return !entityCounts.isEmpty()
        && mayBeRole(features, person)
        && entityCounts.containsKey(nameOf(features, person))
        && SafeEvidence.hasContact(features);
  }

  /** Whether it has no birth date, identifier, generation or legal form, and is no chain's name. */
  static boolean mayBeRole(Features features, boolean person) {
    return !features.hasDateOrIdentifier()
        && features.name().qualifier() == null
        && (person || RoleWords.anyIn(features.name().words()));
  }

  boolean ignoresIdentifier(Features features, boolean person) {
    return features.identifier() != null
        && !entityCounts.isEmpty()
        && countBoth(identifierOf(features, person)) > 0;
  }

  /**
   * The mention's name, with its weight capped if it is listed.
   *
   * @param unique in nats: the weight of a value that one entity alone has
   */
  WeightedValue capWeight(WeightedValue name, Features features, boolean person, double unique) {
    long count = entityCounts.isEmpty() ? 0 : entityCounts.get(nameOf(features, person));
    return count == 0 ? name : name.atMost(unique - StrictMath.log((double) count));
  }

  /** How many; then each hash and its count, by ascending hash. */
  void writeTo(ByteWriter out) {
    out.varint(entityCounts.size());
    Arrays.stream(values()).forEach(v -> out.fixed64(v).varint(entityCounts.get(v)));
  }

  static CommonValues read(ByteReader in) {
    Long2LongMap bearers = new Long2LongOpenHashMap();
    for (int left = in.items(); left > 0; left--) {
      bearers.put(in.fixed64(), in.varint());
    }
    return new CommonValues(bearers);
  }
}
