package coref.batch.tables;

import coref.model.codec.ByteWriter;
import coref.model.codec.Hashes;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Optional;

/**
 * Finds rows of different tables that have the same id and revision but differ otherwise, as when
 * two databases both count their rows from 0. Only one row of each such pair would be resolved.
 *
 * <p>Memory is bounded: when too many ids have been seen, only those whose hash ends in one more
 * zero bit are kept. A few collisions in a huge input may then be missed, but not a systematic
 * overlap. Thread-safe.
 */
public final class IdCollisionDetector {
  private static final int MAX_IDS = 1 << 21;

  private final List<?> tables;
  private final int maxIds;

  /** From the hash of an id and revision to its first row: the body's hash, then the table. */
  private final Long2LongMap firstRows = new Long2LongOpenHashMap();

  private volatile long sampleMask;
  private long collisions;
  private String example;

  /** The tables serve only to be named in the message. */
  public IdCollisionDetector(List<?> tables) {
    this(tables, MAX_IDS);
  }

  IdCollisionDetector(List<?> tables, int maxIds) {
    this.tables = tables;
    this.maxIds = maxIds;
  }

  /** Notes a row of the table with this index. */
  public void add(int table, Mention mention) {
    long id = Hashes.of(Hashes.of(mention.id()), mention.revision());
    if ((id & sampleMask) == 0) {
      ByteWriter body = new ByteWriter();
      mention.writeTo(body);
      add(id, Hashes.of(body.toBytes()) << Integer.SIZE | table, mention);
    }
  }

  private synchronized void add(long id, long row, Mention mention) {
    long first = firstRows.computeIfAbsent(id, (long absent) -> row);
    int table = (int) row;
    int firstTable = (int) first;
    boolean sameBody = first >>> Integer.SIZE == row >>> Integer.SIZE;
    if (table != firstTable && !sameBody && collisions++ == 0) {
      example =
          "\"%s\" in %s and %s"
              .formatted(
                  mention.id(),
                  tables.get(Math.min(table, firstTable)),
                  tables.get(Math.max(table, firstTable)));
    }
    if (firstRows.size() > maxIds) {
      long mask = sampleMask << 1 | 1;
      sampleMask = mask;
      firstRows.keySet().removeIf((long kept) -> (kept & mask) != 0);
    }
  }

  /** What was found, for the user; empty if nothing was. */
  public synchronized Optional<String> describe() {
    if (collisions == 0) {
      return Optional.empty();
    }
    return Optional.of(
        "%s%d rows have the id of a different row of another table, such as %s"
            .formatted(sampleMask == 0 ? "" : "at least ", collisions, example));
  }
}
