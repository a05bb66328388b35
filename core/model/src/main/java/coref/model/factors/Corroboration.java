package coref.model.factors;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.comparison.ValueWords;
import coref.model.comparison.WeightedValue;
import coref.model.features.Features;
import coref.model.text.IdentifierScope;
import coref.model.text.WordNormalizer;
import it.unimi.dsi.fastutil.ints.Int2IntArrayMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;

/**
 * Tells which of an entity's sources share more than an identifier with another of them. Two
 * registers may give one number to two companies, so across sources an identifier counts only where
 * something else agrees too. See journal/bugs/accuracy/one-number-across-sources.md.
 *
 * <p>Each mention with an identifier has a few <i>facts</i>: parts of its names, its year of birth,
 * and its heaviest values. This counts the mentions of each fact in each source.
 */
public final class Corroboration {
  private static final int SOURCE_BITS = 3;
  private static final int SOURCES = 1 << SOURCE_BITS;

  /** A fact is a hash of this many bits. */
  private static final int FACT_BITS = 20;

  private static final int HEAVIEST_VALUES = 4;

  /** So many first letters of a company's name are a fact, however its words are divided. */
  private static final int BRAND_LENGTH = 6;

  private static final int MAX_UNINDEXED = 16;

  /** By fact and source, in one int. */
  private Int2IntMap counts = new Int2IntArrayMap();

  /** A bit for each source that has a fact. */
  private int present;

  /** By source: its facts, and then those that another source has too. Null within one source. */
  private int[] tallies;

  /** Of one mention with an identifier and a name. */
  public static Corroboration of(
      Features features, WeightedValue name, MultiValuedFactor values, boolean person, int source) {
    Corroboration own = new Corroboration();
    long salt = Hashes.of(IdentifierScope.strip(features.identifier()));
    for (ValueWords words = name.words(); words != null; words = words.alias) {
      if (person) {
        own.put(salt, WordNormalizer.phoneticCode(words.first()), source);
        own.put(salt, WordNormalizer.phoneticCode(words.last()), source);
      } else {
        String joined = words.joined();
        own.put(
            salt, Hashes.of(joined.substring(0, Math.min(BRAND_LENGTH, joined.length()))), source);
        own.put(salt, Hashes.of(rarestWord(words)), source);
      }
    }
    if (features.birthDate() != null) {
      own.put(salt, Hashes.of(features.birthDate().substring(0, 4)), source);
    }
    for (int token : values.heaviest(HEAVIEST_VALUES)) {
      if (TokenEncoding.frequencyClass(token) != FrequencyClass.COMMON) {
        own.put(salt, token, source);
      }
    }
    own.present = 1 << source;
    return own;
  }

  private static String rarestWord(ValueWords name) {
    int rarest = 0;
    for (int i = 1; i < name.words.length; i++) {
      rarest = name.weights[i] > name.weights[rarest] ? i : rarest;
    }
    return name.words[rarest];
  }

  /** With the identifier as its salt, a fact that a stranger shares corroborates nothing. */
  private void put(long salt, long fact, int source) {
    counts.put(
        (int) (Hashes.of(salt, fact) >>> (Long.SIZE - FACT_BITS)) << SOURCE_BITS | source, 1);
  }

  public boolean isEmpty() {
    return present == 0;
  }

  /** A bit for each source that shares no fact with another. 0 if there is only one source. */
  public int uncorroborated() {
    return tallies == null ? 0 : uncorroborated(tallies);
  }

  /** The same if the other's mentions were added (sign 1) or taken away (sign -1). */
  public int uncorroboratedWith(Corroboration other, int sign) {
    return isOneSourceWith(other) ? 0 : uncorroborated(talliesWith(other, sign));
  }

  private static int uncorroborated(int[] tallies) {
    int sources = 0;
    for (int source = 0; source < SOURCES; source++) {
      sources |= tallies[source] > 0 && tallies[SOURCES + source] == 0 ? 1 << source : 0;
    }
    return Integer.bitCount(present(tallies)) > 1 ? sources : 0;
  }

  private static int present(int[] tallies) {
    int sources = 0;
    for (int source = 0; source < SOURCES; source++) {
      sources |= tallies[source] > 0 ? 1 << source : 0;
    }
    return sources;
  }

  private boolean isOneSourceWith(Corroboration other) {
    return Integer.bitCount(present | other.present) < 2;
  }

  private int[] talliesWith(Corroboration other, int sign) {
    int[] after = tallies == null ? new int[2 * SOURCES] : tallies.clone();
    if (tallies == null && present != 0) {
      after[Integer.numberOfTrailingZeros(present)] = counts.size();
    }
    for (Int2IntMap.Entry entry : Int2IntMaps.fastIterable(other.counts)) {
      int fact = entry.getIntKey() & -SOURCES;
      int had = 0;
      int changed = 0;
      int has = 0;
      for (int rest = present | other.present; rest != 0; rest &= rest - 1) {
        int source = Integer.numberOfTrailingZeros(rest);
        int mine = counts.get(fact | source);
        int theirs = other.counts.get(fact | source);
        had |= mine > 0 ? 1 << source : 0;
        changed |= theirs > 0 ? 1 << source : 0;
        has |= mine + sign * theirs > 0 ? 1 << source : 0;
      }
      // Once for each fact, at the first of the other's sources that has it.
      if (entry.getIntKey() == (fact | Integer.numberOfTrailingZeros(changed))) {
        tally(had, -1, after);
        tally(has, 1, after);
      }
    }
    return after;
  }

  private static void tally(int holders, int sign, int[] tallies) {
    for (int rest = holders; rest != 0; rest &= rest - 1) {
      int source = Integer.numberOfTrailingZeros(rest);
      tallies[source] += sign;
      tallies[SOURCES + source] += Integer.bitCount(holders) > 1 ? sign : 0;
    }
  }

  /** Adds the other's mentions (sign 1) or takes them away (sign -1). */
  public void add(Corroboration other, int sign) {
    int[] after = isOneSourceWith(other) ? null : talliesWith(other, sign);
    if (counts instanceof Int2IntArrayMap && counts.size() + other.counts.size() > MAX_UNINDEXED) {
      counts = new Int2IntOpenHashMap(counts);
    }
    for (Int2IntMap.Entry entry : Int2IntMaps.fastIterable(other.counts)) {
      int count = counts.get(entry.getIntKey()) + sign * entry.getIntValue();
      if (count == 0) {
        counts.remove(entry.getIntKey());
      } else {
        counts.put(entry.getIntKey(), count);
      }
    }
    present = after != null ? present(after) : counts.isEmpty() ? 0 : present | other.present;
    tallies = Integer.bitCount(present) > 1 ? after : null;
  }

  /** How many; then each fact and source as the step from the last, and unless single its count. */
  public void writeTo(ByteWriter out, boolean single) {
    int[] keys = counts.keySet().toIntArray();
    Arrays.sort(keys);
    out.varint(keys.length);
    for (int i = 0; i < keys.length; i++) {
      out.varint(keys[i] - (i == 0 ? 0 : keys[i - 1]));
      if (!single) {
        out.varint(counts.get(keys[i]));
      }
    }
  }

  public static Corroboration read(ByteReader in, boolean single) {
    int[] keys = new int[in.items()];
    int[] mentions = new int[keys.length];
    Corroboration read = new Corroboration();
    for (int i = 0; i < keys.length; i++) {
      keys[i] = in.count() + (i == 0 ? 0 : keys[i - 1]);
      mentions[i] = single ? 1 : in.count();
      read.present |= 1 << (keys[i] & (SOURCES - 1));
    }
    read.counts =
        keys.length > MAX_UNINDEXED
            ? new Int2IntOpenHashMap(keys, mentions)
            : new Int2IntArrayMap(keys, mentions);
    if (Integer.bitCount(read.present) > 1) {
      read.tallies = new Corroboration().talliesWith(read, 1);
    }
    return read;
  }
}
