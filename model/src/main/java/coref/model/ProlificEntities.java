package coref.model;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.features.Features;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/**
 * The identifiers and companies' names under which so many distinct values occur that no entity's
 * row could list them all, as a bank's customers. Their mentions are summarized without lists,
 * texts and fields that change from filing to filing. So such an entity's row stops growing, and
 * its score still depends only on its mentions and the model. Immutable.
 */
public final class ProlificEntities {
  public static final ProlificEntities NONE = new ProlificEntities(new long[0]);

  private final LongSet keys;

  /** Each of the keys is one of {@link #keysOf} some mention. */
  public ProlificEntities(long[] keys) {
    this.keys = new LongOpenHashSet(keys);
  }

  /**
   * The hashes of the mention's identifier and of a company's name, where it has them. Not that of
   * a person's name, whose many bearers need all their values to be told apart.
   */
  public static long[] keysOf(Features features, boolean person) {
    LongArrayList keys = new LongArrayList(2);
    if (features.identifier() != null) {
      keys.add(CommonValues.identifierOf(features, person));
    }
    if (!person && !features.name().isMissing()) {
      keys.add(CommonValues.nameOf(features, false));
    }
    return keys.toLongArray();
  }

  /** A placeholder does not count, for the same reason. */
  boolean includes(Features features, boolean person, CommonValues common) {
    return !isEmpty()
        && Arrays.stream(keysOf(features, person))
            .anyMatch(key -> keys.contains(key) && common.count(key) == 0);
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  void writeTo(ByteWriter out) {
    long[] sorted = keys.toLongArray();
    Arrays.sort(sorted);
    out.longs(sorted);
  }

  static ProlificEntities read(ByteReader in) {
    return new ProlificEntities(in.longs());
  }
}
