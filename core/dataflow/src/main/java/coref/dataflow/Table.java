package coref.dataflow;

import java.io.Serializable;

/**
 * A sorted map from non-negative keys to rows of bytes, divided among the shards by key.
 *
 * @param id what files call it. Its range decides which files hold the table: see {@code
 *     TableFamily}
 */
public record Table(int id, String name, Kind kind) implements Serializable {
  public static final int MAX_TABLES = 256;

  /** Keys that differ only in this many of their lowest bits form a group. */
  public static final int GROUP_BITS = 25;

  /** How the rows are best kept. */
  public enum Kind {
    /** Mostly words: worth compressing. */
    TEXT,
    /** Mostly hashes. */
    PACKED,
    /** Read by short scans, which are cheapest within one {@linkplain #GROUP_BITS group}. */
    GROUPED,
    /** The same, and mostly words. */
    GROUPED_TEXT,
    /** Passes data from one stage to a later one, and is dropped when the epoch ends. */
    SCRATCH;

    public boolean isText() {
      return this == TEXT || this == GROUPED_TEXT;
    }

    public boolean isGrouped() {
      return this == GROUPED || this == GROUPED_TEXT;
    }
  }
}
