package coref.dataflow;

import java.io.Serializable;
import java.util.List;

/** The keys from first to last. The ranges made here are all keys that have some prefix of bits. */
public record KeyRange(long first, long last) implements Serializable {
  public static final KeyRange ALL = new KeyRange(0, Long.MAX_VALUE);
  public static final KeyRange NONE = new KeyRange(0, -1);

  /** The keys that have the common prefix of these two. */
  public static KeyRange around(long least, long most) {
    long free = least == most ? 0 : -1L >>> Long.numberOfLeadingZeros(least ^ most);
    return new KeyRange(least & ~free, least | free);
  }

  public boolean contains(long key) {
    return first <= key && key <= last;
  }

  public boolean contains(KeyRange other) {
    return first <= other.first && other.last <= last;
  }

  public boolean hasOneKey() {
    return first == last;
  }

  /** Its two halves, or itself if it has only one key. */
  public List<KeyRange> halves() {
    long middle = first + (last - first) / 2;
    return hasOneKey()
        ? List.of(this)
        : List.of(new KeyRange(first, middle), new KeyRange(middle + 1, last));
  }
}
