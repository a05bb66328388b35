package coref.store;

import static java.lang.Long.parseLong;
import static java.nio.charset.StandardCharsets.UTF_8;

import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the table of users, their watchlists and the audit trail, as bytes that the gateway
 * interprets. None is part of a snapshot, so all can be written while epochs are failing. The trail
 * has no operation that changes or removes an entry which can be shown. After an {@link
 * IOException}, a write may or may not be stored.
 */
public interface AccessStore {
  /** The table of users, or that of watchlists. Each change raises the version by one. */
  record Versioned(int version, byte[] bytes) {
    public static final Versioned NONE = new Versioned(-1, new byte[0]);

    /** A change that is lost before it is durable leaves its version to another. */
    public boolean isSameAs(Versioned other) {
      return version == other.version && Arrays.equals(bytes, other.bytes);
    }
  }

  /** One append to the audit trail. A later append has a higher number. */
  record AuditRecord(long number, byte[] bytes) {
    private static final String RESTORE = "restore ";

    /** The first byte of a record that has {@link Orders}, and no entries. */
    static final byte ORDERS_TAG = 1;

    public boolean hasOrders() {
      return bytes.length > 0 && bytes[0] == ORDERS_TAG;
    }

    /** Lines that count only if the attempt at a restore with this salt is published. */
    public static byte[] ofRestore(long salt, String entries) {
      return (RESTORE + salt + "\n" + entries).getBytes(UTF_8);
    }

    /** For a write to a table that changes nothing in it. */
    public static byte[] withoutEntries() {
      return ofRestore(0, "");
    }

    /** A part of an uploaded trail, as the attempt with this salt has stored it. */
    public record Piece(long salt, long upload, long index) {
      public byte[] with(String entries) {
        return (RESTORE + salt + " " + upload + " " + index + "\n" + entries).getBytes(UTF_8);
      }
    }

    public Optional<Piece> piece() {
      if (!isOfARestore()) {
        return Optional.empty();
      }
      String[] words = new String(bytes, UTF_8).lines().findFirst().orElseThrow().split(" ", -1);
      return words.length < 4
          ? Optional.empty()
          : Optional.of(new Piece(parseLong(words[1]), parseLong(words[2]), parseLong(words[3])));
    }

    /** The same, without its entries if it is a {@link Piece} with a number below {@code end}. */
    public AuditRecord withoutPieceBefore(long end) {
      return number < end && piece().isPresent() ? new AuditRecord(number, ofRestore(0, "")) : this;
    }

    public boolean isOfARestore() {
      return new String(bytes, 0, Math.min(bytes.length, RESTORE.length()), UTF_8).equals(RESTORE);
    }

    /** Its lines, or none if it is of a restore that has not led to this snapshot. */
    public String entries(Provenance snapshot) {
      String text = hasOrders() ? "" : new String(bytes, UTF_8);
      if (!isOfARestore()) {
        return text;
      }
      Provenance.RestoreInfo restore = snapshot.restore();
      boolean published =
          restore != null
              && piece()
                  .map(it -> it.salt == restore.writerOf(it.index))
                  .orElseGet(() -> text.startsWith(RESTORE + restore.salt() + "\n"));
      return published ? text.substring(text.indexOf('\n') + 1) : "";
    }

    /** The entry that stands where records were lost. It sorts first by time, which is unknown. */
    public static AuditRecord inPlaceOfLost(long number) {
      String entry =
          "{\"id\":\"lost-%d\",\"time\":\"1970-01-01T00:00:00Z\",\"user\":null,\"token\":\"coref\","
              + "\"action\":\"entries_lost\",\"details\":{}}\n";
      return new AuditRecord(number, String.format(Locale.ROOT, entry, number).getBytes(UTF_8));
    }
  }

  /** Whether other processes may change the table of users too. If not, it is read from memory. */
  boolean isShared();

  /** A table at least as new as any that was stored before this call began. */
  Versioned readUsers() throws IOException;

  /**
   * The same, for a caller that begins further reads meanwhile. It may block, or else complete on a
   * thread that must not.
   */
  default CompletableFuture<Versioned> readUsersAsync() throws IOException {
    return CompletableFuture.completedFuture(readUsers());
  }

  /** The same, but one that will last. It fails while the newest cannot be made durable. */
  default Versioned readDurableUsers() throws IOException {
    return readUsers();
  }

  /**
   * Does what a writer of the table has left undone, so that {@link #readDurableUsers} needs no
   * third disk later. It is cheap if there is nothing to do.
   */
  default void makeUsersDurable() throws IOException {}

  /**
   * Replaces the table and appends to the trail. The table never changes without that record.
   *
   * @return false, with nothing stored, if the table is no longer the expected one
   */
  boolean replaceUsers(Versioned expected, byte[] users, byte[] auditRecord) throws IOException;

  /** As {@link #readUsers}. It is no part of those, so that no reader can delay a revocation. */
  Versioned readWatchlists() throws IOException;

  /** As {@link #readDurableUsers}. */
  default Versioned readDurableWatchlists() throws IOException {
    return readWatchlists();
  }

  /** As {@link #replaceUsers}. */
  boolean replaceWatchlists(Versioned expected, byte[] watchlists, byte[] auditRecord)
      throws IOException;

  /**
   * Returns once all that can be read is durable. A write that has failed may be in force without
   * being so, and a request that finds its change made must not be confirmed before this.
   */
  default void awaitDurable() throws IOException {}

  /**
   * Fails if so many bytes of records would take a disk's {@linkplain DiskReserve reserve}. A store
   * whose appends stop before that need not tell.
   */
  default void requireRoom(long bytes) throws IOException {}

  /** Returns once the record is durable. */
  void appendAudit(byte[] auditRecord) throws IOException;

  /** The same for several, of up to a megabyte in all. A cluster stores them in one write. */
  default void appendAllToAudit(List<byte[]> auditRecords) throws IOException {
    for (byte[] auditRecord : auditRecords) {
      appendAudit(auditRecord);
    }
  }

  /**
   * The next few MiB of records at most, in order, from this number on. Only durable ones are
   * given, and the list is empty only if no such record was confirmed or given before this call
   * began.
   */
  List<AuditRecord> readAudit(long from) throws IOException;

  /** A number above that of every record that was confirmed or given before this call began. */
  long auditEnd() throws IOException;

  /**
   * {@linkplain AuditRecord#withoutPieceBefore Empties} the pieces of uploaded trails before that
   * record. The caller has to know that none of them can be published any more.
   */
  void dropPiecesBefore(long end) throws IOException;

  /** The blobs to which old records were moved. */
  default List<Long> archives() throws IOException {
    return List.of();
  }

  /**
   * Replaces one of the {@link #archives} by its records that can be read, and {@linkplain
   * AuditRecord#inPlaceOfLost one} for the others. It fails if a node may have more that is down,
   * and not among those that are gone.
   */
  default void salvageArchive(long blob, List<String> goneNodes) throws IOException {}
}
