package coref.model;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** An unchangeable map sorted by key, in one array. Every mention has one, so it is kept cheap. */
final class Attributes extends AbstractMap<String, String> {
  private static final Attributes NONE = new Attributes(new String[0]);

  /** Keys and values alternate. */
  private final String[] pairs;

  private Attributes(String[] pairs) {
    this.pairs = pairs;
  }

  static Attributes of(Map<String, String> map) {
    if (map instanceof Attributes attributes) {
      return attributes;
    }
    if (map.isEmpty()) {
      return NONE;
    }
    String[] pairs = new String[2 * map.size()];
    int at = 0;
    for (Map.Entry<String, String> entry : new TreeMap<>(map).entrySet()) {
      pairs[at++] = entry.getKey();
      pairs[at++] = entry.getValue();
    }
    return new Attributes(pairs);
  }

  /** Of a few keys and values that alternate, in any order. Null if a key comes twice. */
  static Attributes of(String[] few, int length) {
    String[] pairs = Arrays.copyOf(few, length);
    for (int next = 2; next < length; next += 2) {
      int at = next;
      for (int order; at > 0 && (order = pairs[at - 2].compareTo(few[next])) >= 0; at -= 2) {
        if (order == 0) {
          return null;
        }
        pairs[at] = pairs[at - 2];
        pairs[at + 1] = pairs[at - 1];
      }
      pairs[at] = few[next];
      pairs[at + 1] = few[next + 1];
    }
    return new Attributes(pairs);
  }

  void writeTo(ByteWriter out) {
    out.varint(size());
    for (String text : pairs) {
      out.string(text);
    }
  }

  static Attributes readFrom(ByteReader in) {
    int size = in.items();
    if (size == 0) {
      return NONE;
    }
    String[] pairs = new String[2 * size];
    for (int i = 0; i < pairs.length; i++) {
      pairs[i] = in.string();
    }
    return new Attributes(pairs);
  }

  @Override
  public int size() {
    return pairs.length / 2;
  }

  @Override
  public void forEach(BiConsumer<? super String, ? super String> action) {
    for (int i = 0; i < pairs.length; i += 2) {
      action.accept(pairs[i], pairs[i + 1]);
    }
  }

  @Override
  public Set<Map.Entry<String, String>> entrySet() {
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
