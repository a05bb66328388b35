package coref.store;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.store.AccessStore.AuditRecord;
import coref.store.log.LogEntry;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.RecentOrders;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The erasures, decisions and revocations that were acknowledged or published, so that they outlast
 * the loss of the log or the record. A gateway copies each to the audit trail's store, after the
 * log has it and before it answers, and the distributor before it publishes. An entry of the trail
 * would not do: that is written first, also for a request that is then refused. Like the trail, an
 * order has ids and no text.
 *
 * <p>A restore or a salvage may never be published, so its copies bear its salt. The newest orders
 * are also among a snapshot's {@link RecentOrders}.
 *
 * @param erasures the ids of mentions
 * @param requestedErasures those that the trail's entries name, whatever became of the request
 * @param requestedDecisions for the id of each decision that has entries and no order, whether the
 *     last one asked that it should stand
 * @param gaps the numbers of the records that stand for lost ones, which may have been orders
 */
public record Orders(
    Set<String> erasures,
    Set<String> requestedErasures,
    List<DecisionEvent> decisions,
    Map<String, Boolean> requestedDecisions,
    Set<Long> gaps) {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Before format 6, a record had three of these octal digits for each byte, and no tag. */
  private static final String DIGITS = " \t\013\f\034\035\036\037";

  private static final int RECORD_BYTES = 16 << 10;
  private static final int RECORDS_PER_WRITE = 16;

  /** In place of a salt, for orders that count whatever was restored or salvaged. */
  public static final long OWN = 0;

  /** Gives records as {@link AccessStore#readAudit} does. */
  public interface TrailReader {
    List<AuditRecord> readAudit(long from) throws IOException;
  }

  /** Stores the orders in these entries of the log, as a gateway does. */
  public static void keep(List<LogEntry> entries, AccessStore store) throws IOException {
    append(partsOf(entries), OWN, store);
  }

  /** Stores {@link #recordsOf} these parts. */
  public static void append(List<byte[]> parts, long salt, AccessStore store) throws IOException {
    List<byte[]> records = recordsOf(parts, salt);
    for (int from = 0; from < records.size(); from += RECORDS_PER_WRITE) {
      store.appendAllToAudit(
          records.subList(from, Math.min(records.size(), from + RECORDS_PER_WRITE)));
    }
  }

  /**
   * Entries of the log that hold tombstones or a decision event, in pieces for {@link #recordsOf}.
   */
  public static List<byte[]> partsOf(List<LogEntry> entries) {
    List<LogEntry> single = new ArrayList<>();
    for (LogEntry entry : entries) {
      entry.forEach(
          tombstone -> single.addAll(LogEntry.of(List.of(tombstone))),
          event -> single.add(LogEntry.of(event.withoutText())));
    }
    List<byte[]> parts = new ArrayList<>();
    for (Iterator<LogEntry> left = single.iterator(); left.hasNext(); ) {
      ByteWriter out = new ByteWriter();
      while (left.hasNext() && out.size() < RECORD_BYTES) {
        out.bytes(left.next().bytes());
      }
      parts.add(out.toBytes());
    }
    return parts;
  }

  /** Records that count only after the restore or salvage with this salt. */
  public static List<byte[]> recordsOf(List<byte[]> parts, long salt) {
    List<byte[]> records = new ArrayList<>();
    for (Iterator<byte[]> left = parts.iterator(); left.hasNext(); ) {
      ByteWriter out = header(salt);
      while (left.hasNext() && out.size() < RECORD_BYTES) {
        byte[] part = left.next();
        out.raw(part, 0, part.length);
      }
      records.add(out.toBytes());
    }
    return records;
  }

  /** The reverse of {@link #partsOf}. */
  public static List<LogEntry> entriesIn(List<byte[]> parts) {
    List<LogEntry> entries = new ArrayList<>();
    for (byte[] part : parts) {
      for (ByteReader in = new ByteReader(part); in.hasMore(); ) {
        entries.add(new LogEntry(1, in.bytes()));
      }
    }
    return entries;
  }

  /** A salvage appends this before it reads. The next does not list earlier requests again. */
  public static byte[] startOfSalvage(long salt) {
    return header(salt).toBytes();
  }

  private static ByteWriter header(long salt) {
    return new ByteWriter().varint(AuditRecord.ORDERS_TAG).varint(salt);
  }

  private static byte[] fromBlanks(byte[] blanks) {
    byte[] bytes = new byte[blanks.length / 3];
    for (int i = 0; i < blanks.length; i++) {
      bytes[i / 3] |= (byte) (DIGITS.indexOf(blanks[i]) << (3 * (i % 3)));
    }
    return bytes;
  }

  /** The salt and the orders. Empty if the record has entries of the trail instead. */
  private static Optional<byte[]> ordersIn(AuditRecord record) {
    byte[] bytes = record.bytes();
    if (record.hasOrders()) {
      return Optional.of(Arrays.copyOfRange(bytes, 1, bytes.length));
    }
    boolean isBlank = bytes.length > 0 && DIGITS.indexOf(bytes[0]) >= 0;
    return isBlank ? Optional.of(fromBlanks(bytes)) : Optional.empty();
  }

  /** Whether it stands for lost records, which may have been orders. */
  public static boolean isGap(AuditRecord record) {
    return Arrays.equals(record.bytes(), AuditRecord.inPlaceOfLost(record.number()).bytes());
  }

  /** Reads the whole trail, for those that apply to the snapshot, and adds the snapshot's own. */
  public static Orders read(AccessStore store, Provenance snapshot) throws IOException {
    return read(store::readAudit, snapshot);
  }

  /** The same from any copy of the trail. */
  public static Orders read(TrailReader store, Provenance snapshot) throws IOException {
    Orders orders =
        new Orders(
            new TreeSet<>(), new TreeSet<>(), new ArrayList<>(), new TreeMap<>(), new TreeSet<>());
    for (List<AuditRecord> some = store.readAudit(0);
        !some.isEmpty();
        some = store.readAudit(some.get(some.size() - 1).number() + 1)) {
      for (AuditRecord record : some) {
        if (isGap(record)) {
          orders.gaps.add(record.number());
        } else {
          ordersIn(record)
              .ifPresentOrElse(
                  bytes -> orders.addOrders(bytes, snapshot),
                  () -> orders.addRequests(record, snapshot));
        }
      }
    }
    snapshot.orders().entries().forEach(orders::add);
    orders.decisions.forEach(event -> orders.requestedDecisions.remove(event.decision().id()));
    // An erasure has deleted those.
    orders.decisions.removeIf(
        event -> event.decision().mentions().stream().anyMatch(orders.erasures::contains));
    orders
        .requestedDecisions
        .keySet()
        .removeIf(
            id ->
                Decision.withId(id).stream()
                    .flatMap(it -> it.mentions().stream())
                    .anyMatch(orders.requestedErasures::contains));
    return orders;
  }

  private static long saltOfSalvage(Provenance snapshot) {
    return snapshot.salvage() == null ? OWN : snapshot.salvage().salt();
  }

  private void addOrders(byte[] bytes, Provenance snapshot) {
    long restored = snapshot.restore() == null ? OWN : snapshot.restore().salt();
    long salvaged = saltOfSalvage(snapshot);
    ByteReader in = new ByteReader(bytes);
    long salt = in.varint();
    if (salt == salvaged && !in.hasMore()) {
      requestedDecisions.clear(); // The start of the last salvage, which has listed them.
    }
    while (in.hasMore() && (salt == OWN || salt == restored || salt == salvaged)) {
      add(new LogEntry(1, in.bytes()));
    }
  }

  private void addRequests(AuditRecord record, Provenance snapshot) {
    record
        .entries(snapshot)
        .lines()
        .filter(line -> line.contains("\"erase\"") || line.contains("\"decision\""))
        .forEach(this::addRequest);
  }

  private void add(LogEntry order) {
    order.forEach(tombstone -> erasures.add(tombstone.id()), decisions::add);
  }

  private void addRequest(String line) {
    try {
      JsonNode entry = JSON.readTree(line);
      JsonNode details = entry.path("details");
      String action = entry.path("action").asText();
      if (action.equals("erase") && details.path("mention").isTextual()) {
        requestedErasures.add(details.path("mention").textValue());
      } else if (action.equals("erase")) {
        details.path("mentions").forEach(id -> requestedErasures.add(id.asText()));
      } else if (action.equals("decide") || action.equals("revoke_decision")) {
        requestedDecisions.put(details.path("decision").asText(), action.equals("decide"));
      }
    } catch (IOException e) {
      // An imported line that cannot be read must not stop a salvage.
    }
  }
}
