package coref.model.factors;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/**
 * What an entity's long texts are about: a {@link TextSum} for each way to write its name.
 *
 * <p>Only texts about the very same name are compared. Their term grows faster than their number,
 * and would otherwise outgrow the cost of any difference between two names.
 */
public final class Topics {
  private final Long2ObjectMap<TextSum> byName = new Long2ObjectAVLTreeMap<>();
  private long score;

  /** Those of no mentions. */
  public Topics() {}

  Topics(long name, TextSum text) {
    byName.put(name, text);
  }

  public boolean isEmpty() {
    return byName.isEmpty();
  }

  public long score() {
    return score;
  }

  /** The score if the other's texts were added (sign 1) or taken away (sign -1). */
  public long scoreWith(Topics other, int sign) {
    long sum = score;
    for (Long2ObjectMap.Entry<TextSum> theirs : other.byName.long2ObjectEntrySet()) {
      TextSum ours = byName.get(theirs.getLongKey());
      sum +=
          ours == null
              ? theirs.getValue().score()
              : ours.scoreWith(theirs.getValue(), sign) - ours.score();
    }
    return sum;
  }

  /** Adds the other's texts (sign 1) or takes them away (sign -1). */
  public void add(Topics other, int sign) {
    for (Long2ObjectMap.Entry<TextSum> theirs : other.byName.long2ObjectEntrySet()) {
      TextSum ours = byName.computeIfAbsent(theirs.getLongKey(), name -> new TextSum());
      score -= ours.score();
      ours.add(theirs.getValue(), sign);
      score += ours.score();
      if (ours.isEmpty()) {
        byName.remove(theirs.getLongKey());
      }
    }
  }

  /** Of one mention: hashes of its name with each of so many words of its text. */
  public long[] keys(int most) {
    Long2ObjectMap.Entry<TextSum> only = byName.long2ObjectEntrySet().iterator().next();
    return only.getValue().keys(only.getLongKey(), most);
  }

  /** With a whole that is not null, writes less by referring to that: see {@link Bag}. */
  public void writeTo(ByteWriter out, Topics whole) {
    out.varint(byName.size());
    for (Long2ObjectMap.Entry<TextSum> entry : byName.long2ObjectEntrySet()) {
      long name = entry.getLongKey();
      entry.getValue().writeTo(out.fixed64(name), whole == null ? null : whole.byName.get(name));
    }
  }

  public static Topics read(ByteReader in, Topics whole) {
    Topics topics = new Topics();
    for (int left = in.items(); left > 0; left--) {
      long name = in.fixed64();
      TextSum texts = TextSum.read(in, whole == null ? null : whole.byName.get(name));
      topics.byName.put(name, texts);
      topics.score += texts.score();
    }
    return topics;
  }
}
