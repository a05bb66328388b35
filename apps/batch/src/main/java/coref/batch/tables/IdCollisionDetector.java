package coref.batch.tables;

import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Optional;

/**
 * Finds different rows of different tables that have the same id, as when two databases both count
 * their rows from 0. Only one row of each such pair would be resolved. A row with another revision
 * passes as a correction if it has the same name.
 *
 * <p>Memory is bounded: when too many ids have been seen, only those whose hash ends in one more
 * zero bit are kept. The others are left to further passes over the tables. Thread-safe.
 */
public final class IdCollisionDetector {
  /** An eighth of the heap, at 32 bytes an entry. */
  private static final int MAX_IDS =
      (int) Math.min(1 << 28, Runtime.getRuntime().maxMemory() / 8 / 32);

  /** Flags beside the first row's table: some later row had another table, or another hash. */
  private static final int OTHER_TABLE = 1 << 30;

  private static final int OTHER_HASH = 1 << 29;
  private static final int BOTH = OTHER_TABLE | OTHER_HASH;

  private final List<?> tables;
  private final int maxIds;

  /** The flags that make two rows of one id and revision a collision. */
  private int conflicting = BOTH;

  /**
   * From the hash of an id and revision to its first row: the body's hash, then the table. And from
   * the hash of the id alone, which ends alike: the name's hash, then the table.
   */
  private final Long2LongMap firstRows = new Long2LongOpenHashMap();

  private volatile long sampleMask;
  private volatile long pass;
  private long collisions;
  private boolean withinOneTable;
  private String exampleId;
  private int exampleFirst;
  private int exampleLast;

  /** The tables serve only to be named in the message. */
  public IdCollisionDetector(List<?> tables) {
    this(tables, MAX_IDS);
  }

  IdCollisionDetector(List<?> tables, int maxIds) {
    this.tables = tables;
    this.maxIds = maxIds;
  }

  /** One that also finds different rows of one table with the same id and revision. */
  public static IdCollisionDetector alsoWithinEach(List<?> tables) {
    IdCollisionDetector detector = new IdCollisionDetector(tables);
    detector.conflicting = OTHER_HASH;
    return detector;
  }

  /** Notes a row of the table with this index. */
  public void add(int table, Mention mention) {
    long id = Hashes.of(mention.id());
    if ((id & sampleMask) == pass) {
      add(id, table, (int) bodyHash(mention), (int) Hashes.of(mention.name()), mention);
    }
  }

  public static long bodyHash(Mention mention) {
    ByteWriter body = new ByteWriter();
    mention.writeTo(body);
    return Hashes.of(body.toBytes());
  }

  /** Whether all rows have to be added once more, for ids that there was no room for. */
  public synchronized boolean nextPass() {
    if (collisions > 0 || pass == sampleMask) {
      return false;
    }
    firstRows.clear();
    pass = pass + 1;
    return true;
  }

  private synchronized void add(long id, int table, int body, int name, Mention mention) {
    int ofRevision = note(id ^ Hashes.of(id, mention.revision()) << Integer.SIZE, body, table);
    int ofId = note(id, name, table);
    boolean isConflict = (ofRevision & conflicting) == conflicting;
    int found = isConflict ? ofRevision : ofId;
    if ((isConflict || (ofId & BOTH) == BOTH) && collisions++ == 0) {
      withinOneTable = (found & OTHER_TABLE) == 0;
      exampleId = mention.id();
      exampleFirst = Math.min(table, found & ~BOTH);
      exampleLast = Math.max(table, found & ~BOTH);
    }
    if (pass == 0 && firstRows.size() > maxIds) {
      long mask = sampleMask << 1 | 1;
      sampleMask = mask;
      firstRows.keySet().removeIf((long kept) -> (kept & mask) != 0);
    }
  }

  /** Returns the first row's table, with the flags. */
  private int note(long key, int hash, int table) {
    long first = firstRows.getOrDefault(key, (long) hash << Integer.SIZE | table);
    first |= ((int) first & ~BOTH) == table ? 0 : OTHER_TABLE;
    first |= (int) (first >>> Integer.SIZE) == hash ? 0 : OTHER_HASH;
    firstRows.put(key, first);
    return (int) first;
  }

  /** Whether the first collision that was found is of two rows of the same table. */
  public synchronized boolean isWithinOneTable() {
    return withinOneTable;
  }

  /** What was found, for the user; empty if nothing was. */
  public synchronized Optional<String> describe() {
    if (collisions == 0) {
      return Optional.empty();
    }
    if (withinOneTable) {
      return Optional.of(
          "%s: different rows have the same id, such as \"%s\""
              .formatted(tables.get(exampleFirst), exampleId));
    }
    Object other = exampleLast == exampleFirst ? "another" : tables.get(exampleLast);
    return Optional.of(
        (sampleMask == 0 ? "" : "at least ")
            + describe(collisions, exampleId, tables.get(exampleFirst), other));
  }

  public static String describe(long rows, String id, Object table, Object otherTable) {
    return "%d rows have the id of a different row of another table, such as \"%s\" in %s and %s"
        .formatted(rows, id, table, otherTable);
  }
}
