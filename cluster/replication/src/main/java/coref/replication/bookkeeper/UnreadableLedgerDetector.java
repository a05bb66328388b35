package coref.replication.bookkeeper;

import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;

import com.google.common.collect.Sets;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.replication.patches.RawEntryReader;
import coref.store.Storage.UnreadableData;
import coref.store.log.Cut;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.zookeeper.ZooKeeper;

/**
 * Finds the ledgers of which no copy can be read. Whoever fails to read an entry, be it a task, a
 * server or a bookie under repair, reports that in a znode. The distributor checks each report by
 * asking the entry's bookies itself, so a healthy cluster pays only for listing an empty folder.
 */
public final class UnreadableLedgerDetector {
  static final String REPORTS = "/coref/unreadable";

  /** A failed read of this entry, or of one of the next {@link LedgerClient#READ_BATCH_SIZE}. */
  private record ReadFailure(long ledger, long entry) {
    static ReadFailure parse(String name) {
      String[] parts = name.split("-", -1);
      return new ReadFailure(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
    }

    String znode() {
      return REPORTS + "/" + ledger + "-" + entry;
    }
  }

  /** The entries from {@code first} up to, but not including, {@code end}. */
  private record EntryRange(long first, long end) {}

  /**
   * An intact copy of an entry, or else the nodes that may have one. A node whose disk fails the
   * read counts as down: the error may pass, and only the operator can say that it will not.
   */
  private record EntryLookup(Optional<byte[]> stored, List<String> downNodes) {}

  /** Takes an entry that can be read, with its number. */
  public interface SurvivorConsumer {
    void accept(long entry, byte[] bytes) throws IOException;
  }

  private final LedgerClient ledgers;

  /** The unreadable ledgers, when their bookies' other ledgers were last tried. */
  private Set<Long> lastScanned = Set.of();

  public UnreadableLedgerDetector(LedgerClient ledgers) {
    this.ledgers = ledgers;
  }

  /** Does not wait, and may fail unnoticed: the next failed read reports it again. */
  public static void report(ZooKeeper zooKeeper, long ledger, long entry) {
    String znode = new ReadFailure(ledger, entry).znode();
    zooKeeper.exists(
        znode,
        false,
        (code, path, context, stat) -> {
          if (stat == null) {
            zooKeeper.create(
                znode, new byte[0], OPEN_ACL_UNSAFE, PERSISTENT, (a, b, c, d) -> {}, null);
          }
        },
        null);
  }

  public boolean anyReported() throws IOException {
    return !reports().isEmpty();
  }

  private List<ReadFailure> reports() throws IOException {
    return ZooKeeperClients.call(() -> ledgers.zooKeeper().getChildren(REPORTS, false)).stream()
        .map(ReadFailure::parse)
        .toList();
  }

  /**
   * Those of the blobs, and of the streams between the two cuts, that cannot be read. Fails if a
   * bookie that is registered does not answer, since it is not yet known to be down.
   */
  public List<UnreadableData> find(Set<Long> blobs, Cut published, Cut cut) throws IOException {
    Map<Long, EntryRange> needed = new HashMap<>();
    blobs.forEach(blob -> needed.put(blob, new EntryRange(0, Long.MAX_VALUE)));
    cut.streams()
        .forEach(
            (stream, to) -> {
              if (to.entries() > published.of(stream).entries()) {
                needed.put(stream, new EntryRange(published.of(stream).entries(), to.entries()));
              }
            });
    CheckRound probe = new CheckRound(needed);
    probe.check(reports());
    if (!lastScanned.containsAll(probe.found.keySet())) {
      probe.scanOtherLedgers();
    }
    lastScanned = Set.copyOf(probe.found.keySet());
    return List.copyOf(probe.found.values());
  }

  /**
   * Reads the entries that some bookie has intact. If another may be on a node that is down and not
   * known to be gone, it reports the entry and fails.
   */
  public void readSurvivors(
      long id, long first, long end, Predicate<String> isGone, SurvivorConsumer consumer)
      throws IOException {
    LedgerZnodes.sync(ledgers.zooKeeper());
    Set<BookieId> up = new LedgerInventory(ledgers).bookiesUp();
    for (LedgerMetadata ledger : new LedgerInventory(ledgers).describe(List.of(id))) {
      long stop = LedgerIds.isStream(id) ? end : Math.min(end, ledger.getLastEntryId() + 1);
      RawEntryReader entries = new RawEntryReader(ledgers.client(), ledger);
      for (long entry = first; entry < stop; entry++) {
        EntryLookup lookup = read(ledger, entry, up, entries);
        if (lookup.stored.isPresent()) {
          consumer.accept(entry, RawEntryReader.payloadOf(lookup.stored.get()));
        } else if (!lookup.downNodes.stream().allMatch(isGone)) {
          report(ledgers.zooKeeper(), id, entry);
          throw new IOException(
              "Entry %d of ledger %d may survive on the nodes %s, which are down"
                  .formatted(entry, id, lookup.downNodes));
        }
      }
    }
  }

  private EntryLookup read(
      LedgerMetadata ledger, long entry, Set<BookieId> up, RawEntryReader entries)
      throws IOException {
    EntryLookup lookup = readHolders(ledger, entry, up, entries);
    return lookup.stored.isPresent() ? lookup : readFormerCopy(ledger, entry, up, entries, lookup);
  }

  /**
   * A bookie keeps a copy that has moved away. If one has the entry, it takes the place of one that
   * has not. Readers then find it, the others are refilled from it, and so is what it lacks itself.
   * One that cannot be asked is named with the present holders that are down.
   */
  private EntryLookup readFormerCopy(
      LedgerMetadata ledger,
      long entry,
      Set<BookieId> up,
      RawEntryReader entries,
      EntryLookup otherwise)
      throws IOException {
    List<BookieId> holders = ledger.getEnsembleAt(entry);
    Set<BookieId> others = Sets.difference(up, Set.copyOf(holders));
    var answers = entries.readEach(others, entry);
    Set<BookieId> accountedFor = new HashSet<>(holders);
    IOException silence = null;
    for (var answer : answers.entrySet()) {
      Optional<byte[]> stored = Optional.empty();
      try {
        stored = LedgerClient.await(answer.getValue());
        accountedFor.add(answer.getKey());
      } catch (IOException e) {
        if (!RawEntryReader.isDiskError(e)) {
          silence = new IOException("The bookie %s does not answer".formatted(answer.getKey()), e);
        }
      }
      if (stored.isPresent()) {
        reinstate(ledger, entry, answer.getKey(), up);
        return new EntryLookup(stored, List.of());
      }
    }
    if (silence != null) {
      throw silence;
    }
    List<String> down = new ArrayList<>(otherwise.downNodes);
    Sets.difference(LedgerClient.earlierHolders(ledger), accountedFor)
        .forEach(it -> down.add(LedgerInventory.nodeOf(it).toString()));
    if (!LedgerClient.namesAllHolders(ledger)) {
      down.addAll(nodesWithout(accountedFor));
    }
    return new EntryLookup(Optional.empty(), down);
  }

  /** The nodes that may have a disk and run none of these bookies. Only their ids are known. */
  private List<String> nodesWithout(Set<BookieId> bookies) throws IOException {
    List<String> nodes = new ArrayList<>(new ZooKeeperPurgeTracker(() -> ledgers).nodes());
    MembershipCache.live(ledgers.zooKeeper()).stream()
        .filter(node -> bookies.contains(Bookies.id(node.address())))
        .forEach(node -> nodes.remove(node.id()));
    return nodes;
  }

  /** It comes first, and the last goes, or one that is down. */
  private void reinstate(LedgerMetadata ledger, long entry, BookieId former, Set<BookieId> up)
      throws IOException {
    if (ledgers.closed(ledger).isPresent()) {
      long fragment = ledger.getAllEnsembles().floorKey(entry);
      ledgers.changeEnsembles(
          ledger.getLedgerId(),
          (first, ensemble) ->
              first != fragment || ensemble.contains(former)
                  ? ensemble
                  : Stream.concat(
                          Stream.of(former),
                          ensemble.stream().sorted(Comparator.comparing(it -> !up.contains(it))))
                      .limit(ensemble.size())
                      .toList());
    }
  }

  private EntryLookup readHolders(
      LedgerMetadata ledger, long entry, Set<BookieId> up, RawEntryReader entries)
      throws IOException {
    List<String> down = new ArrayList<>();
    IOException silence = null;
    for (BookieId bookie : ledger.getEnsembleAt(entry)) {
      String node = LedgerInventory.nodeOf(bookie).toString();
      if (!up.contains(bookie)) {
        down.add(node);
        continue;
      }
      try {
        Optional<byte[]> stored = LedgerClient.await(entries.read(bookie, entry));
        if (stored.isPresent()) {
          return new EntryLookup(stored, List.of());
        }
      } catch (IOException e) {
        if (RawEntryReader.isDiskError(e)) {
          down.add(node);
        } else {
          silence = new IOException("The bookie %s does not answer".formatted(bookie), e);
        }
      }
    }
    if (silence != null) {
      throw silence;
    }
    return new EntryLookup(Optional.empty(), down);
  }

  /** One round of checks. */
  private final class CheckRound {
    private final Map<Long, EntryRange> needed;
    private final Set<BookieId> up;
    private final Map<Long, UnreadableData> found = new TreeMap<>();

    /** Those that are down, or have been seen to lack an entry. */
    private final Set<BookieId> failing = new HashSet<>();

    CheckRound(Map<Long, EntryRange> needed) throws IOException {
      LedgerZnodes.sync(ledgers.zooKeeper());
      this.needed = needed;
      this.up = new LedgerInventory(ledgers).bookiesUp();
    }

    /**
     * A report on a ledger that is no longer needed is kept while the ledger exists, or it would be
     * made again.
     */
    void check(List<ReadFailure> reports) throws IOException {
      Map<Long, LedgerMetadata> existing = new HashMap<>();
      new LedgerInventory(ledgers)
          .describe(reports.stream().map(ReadFailure::ledger).distinct().toList())
          .forEach(ledger -> existing.put(ledger.getLedgerId(), ledger));
      for (ReadFailure report : reports) {
        long id = report.ledger;
        boolean stands;
        if (!needed.containsKey(id)) {
          stands = existing.containsKey(id);
        } else if (existing.containsKey(id)) {
          stands = lacks(existing.get(id), report.entry, LedgerClient.READ_BATCH_SIZE);
        } else {
          found.put(id, new UnreadableData(id, LedgerIds.isStream(id), List.of()));
          stands = true;
        }
        if (!stands) {
          ledgers.zooKeeper().delete(report.znode(), -1, (code, path, context) -> {}, null);
        }
      }
    }

    /** A reader stops at its first failure, so most of what three bookies held is unreported. */
    void scanOtherLedgers() throws IOException {
      List<Long> ids = new ArrayList<>(needed.keySet());
      ids.removeAll(found.keySet());
      new LedgerInventory(ledgers)
          .forEach(
              ids,
              ledger -> {
                if (ledger.getAllEnsembles().values().stream().anyMatch(this::areFailing)) {
                  EntryRange range = rangeOf(ledger);
                  for (long entry : Stream.of(range.first, range.end - 1).distinct().toList()) {
                    if (lacks(ledger, entry, 1)) {
                      report(ledgers.zooKeeper(), ledger.getLedgerId(), entry);
                      break;
                    }
                  }
                }
              });
    }

    private boolean areFailing(List<BookieId> ensemble) {
      return ensemble.stream().allMatch(it -> failing.contains(it) || !up.contains(it));
    }

    private EntryRange rangeOf(LedgerMetadata ledger) {
      long id = ledger.getLedgerId();
      return LedgerIds.isStream(id)
          ? needed.get(id)
          : new EntryRange(0, ledger.getLastEntryId() + 1);
    }

    /** Whether one of this many needed entries, from about this one on, has no readable copy. */
    private boolean lacks(LedgerMetadata ledger, long from, int entries) throws IOException {
      long id = ledger.getLedgerId();
      EntryRange range = rangeOf(ledger);
      long first = Math.max(from, range.first);
      for (long entry = first; entry < Math.min(first + entries, range.end); entry++) {
        EntryLookup lookup = read(ledger, entry, up, new RawEntryReader(ledgers.client(), ledger));
        if (lookup.stored.isEmpty()) {
          failing.addAll(ledger.getEnsembleAt(entry));
          Stream<String> down = lookup.downNodes.stream();
          List<String> earlier = found.containsKey(id) ? found.get(id).downNodes() : List.of();
          found.put(
              id,
              new UnreadableData(
                  id,
                  LedgerIds.isStream(id),
                  Stream.concat(earlier.stream(), down).distinct().sorted().toList()));
          return true;
        }
      }
      return false;
    }
  }
}
