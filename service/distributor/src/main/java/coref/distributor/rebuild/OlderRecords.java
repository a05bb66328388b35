package coref.distributor.rebuild;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import coref.dataflow.Sharding;
import coref.store.compaction.LostSegment;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds what fills the holes of the record's lost segments. For each it goes back through the
 * retained snapshots and those of the backups, until every key has had one that is intact.
 *
 * <p>It also goes back past a purge, a salvage or an upgrade. {@link
 * coref.inference.stages.rebuild.RecordRepair} takes out again what those had left out.
 */
final class OlderRecords {
  private static final Logger LOG = LoggerFactory.getLogger(OlderRecords.class);

  private static final int MANIFEST_ATTEMPTS = 3;

  /** Says whether a segment can be read whole, here or in a backup. */
  interface IntactCheck {
    boolean isIntact(Segment segment) throws IOException;
  }

  /**
   * A snapshot's segments for the keys of a lost one, oldest first.
   *
   * @param loggedSince its log of mentions has every move after this epoch
   */
  record OlderSnapshot(
      long epoch, long loggedSince, int generation, List<Segment> intact, List<Segment> damaged)
      implements Serializable {
    /** Whether it says which mentions each entity had in that epoch. */
    boolean knowsEntitiesOf(long earlier) {
      return earlier == epoch || (loggedSince <= earlier && earlier < epoch);
    }

    boolean isIntactAt(long key) {
      return isIntactIn(key, key);
    }

    boolean isIntactIn(long first, long last) {
      return damaged.stream().noneMatch(it -> it.firstKey() <= last && first <= it.lastKey());
    }
  }

  /** The search for one lost segment. */
  private final class Search {
    private final DataLoss.LostLedger ledger;

    /** Its keys that no snapshot has given whole so far. */
    private final RangeSet<Long> open = TreeRangeSet.create();

    /** Those that were the first to give any of its keys whole, the newest first. */
    private final List<OlderSnapshot> snapshots = new ArrayList<>();

    /** One stack of all the snapshots that were taken, or null before the first. */
    private List<Segment> stack;

    Search(DataLoss.LostLedger ledger) {
      this.ledger = ledger;
    }

    /** Returns whether it has taken anything of the snapshot. */
    boolean take(Manifest older) throws IOException {
      List<Segment> record = recordOf(older, open);
      if (record.stream().anyMatch(it -> it.blob() == ledger.id())) {
        return false;
      }
      RangeSet<Long> damaged = TreeRangeSet.create();
      for (Segment segment : record) {
        if (!isIntact(segment)) {
          damaged.add(keysOf(segment));
        }
      }
      List<Segment> both = stack == null ? record : withOlder(stack, record, open);
      if (!damaged.enclosesAll(open)) {
        snapshots.add(snapshotOf(older, open));
      }
      open.removeAll(damaged.complement());
      boolean addsRows =
          stack == null
              || both.stream().anyMatch(it -> !stack.contains(it) && intact.get(it.blob()));
      if (addsRows) {
        stack = both;
      }
      return addsRows;
    }
  }

  private final IntactCheck check;
  private final Map<Long, Boolean> intact = new HashMap<>();
  private final Map<Long, Search> searches = new TreeMap<>();
  private final Manifest published;
  private long oldestTaken;
  private long oldestSeen;
  private long lastEpochOfOtherRule;
  private long lastEpochOfPastNumbering;

  OlderRecords(Manifest published, DataLoss loss, IntactCheck check) {
    this.published = published;
    this.check = check;
    this.oldestTaken = published.epoch();
    this.lastEpochOfOtherRule =
        published.provenance().format().judgesRowsAsToday() ? 0 : published.epoch();
    this.lastEpochOfPastNumbering = numbersPartiesAsToday(published) ? 0 : published.epoch();
    loss.only(DataLoss.Kind.RECORD::equals)
        .ledgers()
        .forEach(it -> searches.put(it.id(), new Search(it)));
    for (List<Segment> stack : published.segments()) {
      for (Segment segment : Segment.recordOf(stack)) {
        Search search = searches.get(segment.blob());
        intact.put(segment.blob(), search == null);
        if (search != null) {
          search.open.add(keysOf(segment));
        }
      }
    }
  }

  /**
   * @param savedEpochs those of which {@code saved} may give a backup's snapshot
   */
  void search(EpochPointer pointer, Set<Long> savedEpochs, LongFunction<Optional<Manifest>> saved)
      throws IOException {
    NavigableSet<Long> epochs = new TreeSet<>(savedEpochs).headSet(published.epoch(), false);
    epochs.add(published.epoch() - 1);
    while (!epochs.isEmpty() && !unfinished().isEmpty()) {
      long epoch = epochs.pollLast();
      Optional<Manifest> older = Optional.empty();
      boolean isRetained = true;
      try {
        older = retained(pointer, epoch);
        isRetained = older.isPresent();
      } catch (IOException e) {
        // A manifest may have been lost with the segment. This fails if the pointer is out of
        // reach.
        var unused = pointer.progress().attempts();
        LOG.warn("The salvage cannot read epoch {}: {}", epoch, e.toString());
      }
      if (isRetained && epoch > 0) {
        epochs.add(epoch - 1);
      }
      if (older.isEmpty() && savedEpochs.contains(epoch)) {
        older = saved.apply(epoch);
      }
      if (older.filter(this::hasTheSameTables).isPresent()) {
        take(older.get());
      }
    }
  }

  private void take(Manifest older) throws IOException {
    if (lastEpochOfOtherRule == 0 && !older.provenance().format().judgesRowsAsToday()) {
      lastEpochOfOtherRule = (oldestSeen == 0 ? published.epoch() : oldestSeen) - 1;
    }
    if (lastEpochOfPastNumbering == 0 && !numbersPartiesAsToday(older)) {
      lastEpochOfPastNumbering = (oldestSeen == 0 ? published.epoch() : oldestSeen) - 1;
    }
    oldestSeen = older.epoch();
    for (Search search : unfinished()) {
      if (search.take(older)) {
        oldestTaken = older.epoch();
      }
    }
  }

  /** It has whole buckets, since a mention's moves are logged at the start of its bucket. */
  private OlderSnapshot snapshotOf(Manifest older, RangeSet<Long> keys) throws IOException {
    ContiguousSet<Long> span = ContiguousSet.create(keys.span(), DiscreteDomain.longs());
    Range<Long> buckets =
        Range.closed(
            Sharding.colocatedKey(span.first(), 0), Sharding.colocatedKey(span.last(), -1));
    List<Segment> whole = new ArrayList<>();
    List<Segment> damaged = new ArrayList<>();
    for (Segment segment : recordOf(older, ImmutableRangeSet.of(buckets))) {
      (isIntact(segment) ? whole : damaged).add(segment);
    }
    var restore = older.provenance().restore();
    // A restore may have formed other entities than the decisions from before it name.
    long loggedSince = Math.max(older.changeLog().since(), restore == null ? 0 : restore.epoch());
    return new OlderSnapshot(
        older.epoch(), loggedSince, older.resolution().generation(), whole, damaged);
  }

  private List<Search> unfinished() {
    return searches.values().stream().filter(it -> !it.open.isEmpty()).toList();
  }

  /** Every format of the record is read, but the first had other tables in it. */
  private boolean hasTheSameTables(Manifest older) {
    return !older.provenance().format().equals(FormatVersions.FIRST)
        || published.provenance().format().equals(FormatVersions.FIRST);
  }

  /** By blob. */
  Map<Long, LostSegment> found() {
    Map<Long, LostSegment> found = new TreeMap<>();
    searches.forEach(
        (blob, it) ->
            found.put(
                blob,
                new LostSegment(it.ledger.downNodes(), it.stack == null ? List.of() : it.stack)));
    return found;
  }

  /** By lost blob. For each key, the first that is intact there is the last to have it whole. */
  Map<Long, List<OlderSnapshot>> snapshots() {
    return Maps.transformValues(searches, it -> it.snapshots);
  }

  /** The oldest epoch whose rows may come back. */
  long oldestEpoch() {
    return oldestTaken;
  }

  /**
   * The last since the oldest snapshot that was found whose rows an earlier version may have
   * judged, or 0.
   */
  long lastEpochOfOtherRule() {
    return lastEpochOfOtherRule;
  }

  /** The same for the numbers of filings' parties. */
  long lastEpochOfPastNumbering() {
    return lastEpochOfPastNumbering;
  }

  private static boolean numbersPartiesAsToday(Manifest snapshot) {
    return FormatVersions.numbersPartiesAsToday(snapshot.provenance().format().model());
  }

  /** What was found has all that the snapshot of this epoch had in the holes. */
  long completeEpoch() {
    return unfinished().isEmpty() ? oldestSeen : 0;
  }

  private boolean isIntact(Segment segment) throws IOException {
    if (!intact.containsKey(segment.blob())) {
      intact.put(segment.blob(), check.isIntact(segment));
    }
    return intact.get(segment.blob());
  }

  private static Range<Long> keysOf(Segment segment) {
    return Range.closed(segment.firstKey(), segment.lastKey()).canonical(DiscreteDomain.longs());
  }

  /** The shards may have been split since. */
  private static List<Segment> recordOf(Manifest snapshot, RangeSet<Long> keys) {
    ContiguousSet<Long> span = ContiguousSet.create(keys.span(), DiscreteDomain.longs());
    Sharding sharding = snapshot.sharding();
    return snapshot
        .segments()
        .subList(sharding.shardOf(span.first()), sharding.shardOf(span.last()) + 1)
        .stream()
        .flatMap(stack -> Segment.recordOf(stack).stream())
        .filter(it -> keys.intersects(keysOf(it)))
        .toList();
  }

  /**
   * Adds what only the older stack has for these keys. Each such piece goes as low as it can: just
   * above those that lay beneath it, so that it hides no newer row.
   */
  private static List<Segment> withOlder(
      List<Segment> newer, List<Segment> older, RangeSet<Long> keys) {
    List<Segment> both = new ArrayList<>(newer);
    Set<Long> beneath = new HashSet<>();
    for (Segment segment : older) {
      RangeSet<Long> missing = TreeRangeSet.create(keys.subRangeSet(keysOf(segment)));
      newer.stream()
          .filter(it -> it.blob() == segment.blob())
          .forEach(it -> missing.remove(keysOf(it)));
      for (int at = both.size(); at >= 0; at--) {
        if (at == 0 || beneath.contains(both.get(at - 1).blob())) {
          RangeSet<Long> above = at == 0 ? missing : missing.subRangeSet(keysOf(both.get(at - 1)));
          for (Range<Long> range : above.asRanges()) {
            ContiguousSet<Long> piece = ContiguousSet.create(range, DiscreteDomain.longs());
            both.add(at, segment.forKeys(piece.first(), piece.last()));
          }
          above.clear();
        }
      }
      beneath.add(segment.blob());
    }
    return both;
  }

  /** With its segments read. */
  private static Optional<Manifest> retained(EpochPointer pointer, long epoch) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return pointer.at(epoch).map(it -> it.withSegments(it.segments()));
      } catch (IOException | UncheckedIOException e) {
        if (attempt == MANIFEST_ATTEMPTS) {
          throw new IOException(e);
        }
      }
    }
  }
}
