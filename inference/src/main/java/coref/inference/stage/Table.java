package coref.inference.stage;

import java.io.Serializable;

/**
 * A sorted map from non-negative keys to rows of bytes, divided among the shards by key.
 *
 * @param id what files call it: below 32 for the tables of inference, 32 to 63 for the store's
 */
public record Table(int id, String name, Kind kind) implements Serializable {
  public static final int MAX_TABLES = 64;

  /** How the rows are best kept. */
  public enum Kind {
    /** Mostly words: worth compressing. */
    TEXT,
    /** Mostly hashes. */
    PACKED,
    /** Notes from one stage to a later one, gone when the epoch ends. */
    SCRATCH
  }
}
