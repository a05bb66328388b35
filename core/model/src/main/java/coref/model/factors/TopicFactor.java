package coref.model.factors;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/**
 * What an entity's long texts are about: a {@link TfIdfSum} for each way to write its name.
 *
 * <p>Only texts about the very same name are compared. Their term grows faster than their number,
 * and would otherwise outgrow the cost of any difference between two names.
 */
public final class TopicFactor {
  private final Long2ObjectMap<TfIdfSum> byName = new Long2ObjectAVLTreeMap<>();
  private long score;

  /** Those of no mentions. */
  public TopicFactor() {}

  TopicFactor(long name, TfIdfSum text) {
    byName.put(name, text);
  }

  public boolean isEmpty() {
    return byName.isEmpty();
  }

  public long score() {
    return score;
  }

  /** The score if the other's texts were added (sign 1) or taken away (sign -1). */
  public long scoreWith(TopicFactor other, int sign) {
    long sum = score;
    for (Long2ObjectMap.Entry<TfIdfSum> theirs : other.byName.long2ObjectEntrySet()) {
      TfIdfSum ours = byName.get(theirs.getLongKey());
      sum +=
          ours == null
              ? theirs.getValue().score()
              : ours.scoreWith(theirs.getValue(), sign) - ours.score();
    }
    return sum;
  }

  /** Adds the other's texts (sign 1) or takes them away (sign -1). */
  public void add(TopicFactor other, int sign) {
    for (Long2ObjectMap.Entry<TfIdfSum> theirs : other.byName.long2ObjectEntrySet()) {
      TfIdfSum ours = byName.computeIfAbsent(theirs.getLongKey(), name -> new TfIdfSum());
      score -= ours.score();
      ours.add(theirs.getValue(), sign);
      score += ours.score();
      if (ours.isEmpty()) {
        byName.remove(theirs.getLongKey());
      }
    }
  }

  /** Of one mention: hashes of its name with each of this many words of its text. */
  public long[] keys(int most) {
    Long2ObjectMap.Entry<TfIdfSum> only = byName.long2ObjectEntrySet().iterator().next();
    return only.getValue().keys(only.getLongKey(), most);
  }

  /** With a whole that is not null, writes less by referring to that: see {@link TokenBag}. */
  public void writeTo(ByteWriter out, TopicFactor whole) {
    out.varint(byName.size());
    for (Long2ObjectMap.Entry<TfIdfSum> entry : byName.long2ObjectEntrySet()) {
      long name = entry.getLongKey();
      entry.getValue().writeTo(out.fixed64(name), whole == null ? null : whole.byName.get(name));
    }
  }

  public static TopicFactor read(ByteReader in, TopicFactor whole) {
    TopicFactor topics = new TopicFactor();
    for (int left = in.items(); left > 0; left--) {
      long name = in.fixed64();
      TfIdfSum texts = TfIdfSum.read(in, whole == null ? null : whole.byName.get(name));
      topics.byName.put(name, texts);
      topics.score += texts.score();
    }
    return topics;
  }
}
