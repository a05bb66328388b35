package coref.store.snapshot;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.stages.decisions.DecisionEvent;
import coref.store.log.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A snapshot's newest {@linkplain coref.store.Orders orders}. The audit trail's copies can be lost
 * together with a segment. These cannot, since there is no salvage without the newest manifest. But
 * each epoch writes them again and each node fetches them, so the oldest make room.
 *
 * @param packed entries of the log with one order each, the oldest first, in Base64
 */
public record RecentOrders(String packed) {
  public static final RecentOrders NONE = new RecentOrders("");

  /** About a thousand orders. */
  public static final int MAX_BYTES = 32 << 10;

  /** An order has two ids of 256 bytes at most, and a few numbers. */
  private static final int MAX_ORDER_BYTES = 600;

  public List<LogEntry> entries() {
    List<LogEntry> entries = new ArrayList<>();
    for (ByteReader in = new ByteReader(Base64.getDecoder().decode(packed)); in.hasMore(); ) {
      entries.add(new LogEntry(1, in.bytes()));
    }
    return entries;
  }

  /** Whether they are so many that older ones may have had to make room. */
  public boolean mayLackOlderOnes() {
    int bytes = entries().stream().mapToInt(entry -> entry.bytes().length).sum();
    return bytes > MAX_BYTES - MAX_ORDER_BYTES;
  }

  /** With those of one more epoch. */
  public RecentOrders plus(List<LogEntry> added) {
    List<LogEntry> all = entries();
    all.addAll(inOrder(added));
    return newestOf(all);
  }

  /** From all that a record has. Those that are here already count as its newest. */
  public RecentOrders replacedBy(List<LogEntry> whole) {
    Set<ByteBuffer> kept = whole.stream().map(RecentOrders::key).collect(Collectors.toSet());
    List<LogEntry> all = new ArrayList<>(inOrder(whole));
    entries().stream().filter(entry -> kept.contains(key(entry))).forEach(all::add);
    return newestOf(all);
  }

  /** By ticket, so that no decision stays longer than its revocation. Erasures come last. */
  private static List<LogEntry> inOrder(List<LogEntry> entries) {
    return entries.stream()
        .map(RecentOrders::shortened)
        .sorted(Comparator.comparingLong(RecentOrders::rank))
        .toList();
  }

  /** Without the mentions that a decision sets apart, which may be many. */
  private static LogEntry shortened(LogEntry entry) {
    LogEntry[] kept = {entry};
    entry.forEach(
        tombstone -> {},
        event ->
            kept[0] =
                LogEntry.of(
                    new DecisionEvent(event.decision(), event.revokes(), event.attribution())));
    return kept[0];
  }

  private static long rank(LogEntry entry) {
    long[] ticket = {Long.MAX_VALUE};
    entry.forEach(tombstone -> {}, event -> ticket[0] = event.attribution().ticket());
    return ticket[0];
  }

  private static RecentOrders newestOf(List<LogEntry> all) {
    List<LogEntry> newestFirst = new ArrayList<>();
    Set<ByteBuffer> seen = new HashSet<>();
    for (int at = all.size() - 1, bytes = 0; at >= 0; at--) {
      if (seen.add(key(all.get(at)))) {
        bytes += all.get(at).bytes().length;
        if (bytes > MAX_BYTES) {
          break;
        }
        newestFirst.add(all.get(at));
      }
    }
    ByteWriter out = new ByteWriter();
    for (int at = newestFirst.size() - 1; at >= 0; at--) {
      out.bytes(newestFirst.get(at).bytes());
    }
    return new RecentOrders(Base64.getEncoder().encodeToString(out.toBytes()));
  }

  private static ByteBuffer key(LogEntry entry) {
    return ByteBuffer.wrap(entry.bytes());
  }
}
