package coref.store.backup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.AccessStore.AuditRecord;
import coref.store.watchlists.WatchlistTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The users and the audit trail in a backup. The trail's records include every erasure and
 * revocation. They belong to no point, since a restore to any time needs the newest.
 *
 * <p>The file {@code access/FIRST-END} has the records with those numbers, and a table of users
 * that is at least as new. The last file is replaced by a longer one until it is full.
 */
public final class AccessArchive {
  public static final String FOLDER = "access/";
  static final Pattern FILE = Pattern.compile(FOLDER + "([0-9]{12,18})-([0-9]{12,18})");

  /** The numbers of one file's records. */
  public record RecordRange(long first, long end) {
    public static Optional<RecordRange> parse(String file) {
      return Optional.of(FILE.matcher(file))
          .filter(Matcher::matches)
          .map(it -> new RecordRange(Long.parseLong(it.group(1)), Long.parseLong(it.group(2))));
    }

    public String file() {
      return String.format(Locale.ROOT, "%s%012d-%012d", FOLDER, first, end);
    }
  }

  /**
   * What each file says of the service as a whole.
   *
   * @param issuer the fingerprint of its secret
   * @param lastTicket no decision or load until then has a higher one
   */
  public record AccessHead(String issuer, long lastTicket, byte[] users) {
    /** They travel as a field of the table of users, up to the restored service's store. */
    public AccessHead withWatchlists(byte[] watchlists) throws IOException {
      if (watchlists.length == 0) {
        return this;
      }
      ObjectNode table =
          users.length == 0
              ? Backup.JSON.createObjectNode()
              : Backup.JSON.readValue(users, ObjectNode.class);
      table.put(WatchlistTable.BACKUP_FIELD, watchlists);
      return new AccessHead(issuer, lastTicket, Backup.JSON.writeValueAsBytes(table));
    }
  }

  /** One file. */
  public record AccessFile(AccessHead head, List<AuditRecord> records) {}

  private final Backup backup;

  public AccessArchive(Backup backup) {
    this.backup = backup;
  }

  /** The files, in order. It fails unless they hold the whole trail, at least up to that record. */
  public List<RecordRange> ranges(long leastEnd) throws IOException {
    List<RecordRange> ranges = backup.catalog().access();
    long reached = ranges.isEmpty() ? 0 : ranges.get(ranges.size() - 1).end;
    if (ranges.isEmpty() || reached < leastEnd) {
      throw DamagedFileException.absent(
          String.format(Locale.ROOT, "%s%012d-*", FOLDER, reached), null);
    }
    return ranges;
  }

  public AccessFile read(RecordRange range) throws IOException {
    ByteReader in = new ByteReader(backup.readPacked(range.file()));
    AccessHead head = new AccessHead(in.string(), in.varint(), in.bytes());
    List<AuditRecord> records = new ArrayList<>();
    while (in.hasMore()) {
      records.add(new AuditRecord(in.varint(), in.bytes()));
    }
    return new AccessFile(head, records);
  }

  /** Returns the file's size. */
  public long write(RecordRange range, AccessFile file) throws IOException {
    ByteWriter out =
        new ByteWriter()
            .string(file.head.issuer)
            .varint(file.head.lastTicket)
            .bytes(file.head.users);
    file.records.forEach(record -> out.varint(record.number()).bytes(record.bytes()));
    return backup.putPacked(range.file(), out.toBytes());
  }
}
