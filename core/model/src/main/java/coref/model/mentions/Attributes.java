package coref.model.mentions;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * An unchangeable map sorted by key. Most are only passed on, so it stays in its binary form until
 * it is read: a count, then keys and values by turns.
 */
final class Attributes extends AbstractMap<String, String> {
  static final Attributes NONE = new Attributes(new byte[1]);

  private final byte[] packed;

  /** Keys and values alternate. Null until they are asked for. */
  private volatile String[] unpacked;

  /** Takes the binary form over. Its keys are distinct, and in order. */
  Attributes(byte[] packed) {
    this.packed = packed;
  }

  static Attributes of(Map<String, String> map) {
    if (map instanceof Attributes attributes) {
      return attributes;
    }
    if (map.isEmpty()) {
      return NONE;
    }
    ByteWriter out = new ByteWriter(256).varint(map.size());
    boolean sorted = map instanceof TreeMap<String, String> tree && tree.comparator() == null;
    (sorted ? map : new TreeMap<>(map)).forEach((key, value) -> out.string(key).string(value));
    return new Attributes(out.toBytes());
  }

  void writeTo(ByteWriter out) {
    out.raw(packed, 0, packed.length);
  }

  static Attributes readFrom(ByteReader in) {
    int start = in.position();
    int size = in.items();
    for (int left = 2 * size; left > 0; left--) {
      in.skipBytes();
    }
    return size == 0 ? NONE : new Attributes(in.since(start));
  }

  private String[] pairs() {
    String[] pairs = unpacked;
    if (pairs == null) {
      ByteReader in = new ByteReader(packed);
      pairs = new String[2 * in.count()];
      for (int i = 0; i < pairs.length; i += 2) {
        pairs[i] = in.internedString();
        pairs[i + 1] = in.string();
      }
      unpacked = pairs;
    }
    return pairs;
  }

  @Override
  public int size() {
    return new ByteReader(packed).count();
  }

  @Override
  public void forEach(BiConsumer<? super String, ? super String> action) {
    String[] pairs = pairs();
    for (int i = 0; i < pairs.length; i += 2) {
      action.accept(pairs[i], pairs[i + 1]);
    }
  }

  @Override
  public Set<Map.Entry<String, String>> entrySet() {
    String[] pairs = pairs();
    return new AbstractSet<>() {
      @Override
      public int size() {
        return pairs.length / 2;
      }

      @Override
      public Iterator<Map.Entry<String, String>> iterator() {
        return new Iterator<>() {
          private int at;

          @Override
          public boolean hasNext() {
            return at < pairs.length;
          }

          @Override
          public Map.Entry<String, String> next() {
            if (!hasNext()) {
              throw new NoSuchElementException();
            }
            at += 2;
            return new SimpleImmutableEntry<>(pairs[at - 2], pairs[at - 1]);
          }
        };
      }
    };
  }
}
