package coref.distributor.backup;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import coref.distributor.backup.OwnBackups.SavedPiece;
import coref.store.backup.BackupPoint.PublishedCut;
import coref.store.backup.BackupState;
import coref.store.backup.LogPiece;
import coref.store.backup.ReplayedLog;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries that a snapshot has taken from the log, as far as the backups have them or the log is
 * held for the next backup. A salvage replays them.
 */
public record PublishedLog(
    TaskEnvironment environment, OwnBackups backups, Manifest published, DataLoss loss) {
  private static final Logger LOG = LoggerFactory.getLogger(PublishedLog.class);

  /**
   * The entries that were found.
   *
   * @param streams as {@link ReplayedLog} reads them
   * @param gaplessUpTo an entry with a higher {@link ArrivalOrder} may follow one that is missing.
   *     It is {@link Long#MAX_VALUE} if none is
   */
  public record Stored(Cut streams, long gaplessUpTo) {
    public boolean isProvenWhole() {
      return gaplessUpTo == Long.MAX_VALUE;
    }
  }

  /**
   * Stores those since that epoch, and maybe earlier ones, with their {@link ArrivalOrder}.
   *
   * @param now the log's cut. A stream that it lacks was trimmed, and so was taken whole
   */
  public Stored storeAfter(long epoch, Cut now) throws IOException {
    PublishedCut hold =
        BackupState.read(environment.storage().pointer().requests())
            .oldestHold()
            .orElse(PublishedCut.of(published));
    NavigableMap<Long, Cut> cuts = knownCuts(epoch, hold);
    List<SavedPiece> saved = backups.logAfter(epoch);
    Set<Long> stored = environment.storage().log().streams();
    Cut start = cuts.floorEntry(Math.max(epoch, hold.epoch())).getValue();
    List<LogPiece> held =
        LogPiece.between(0, start, published.cut()).stream()
            .filter(it -> stored.contains(it.stream()))
            .toList();
    ArrivalOrder order =
        new ArrivalOrder(
            cuts, Stream.concat(saved.stream().map(SavedPiece::piece), held.stream()).toList());

    SortedMap<Long, Cut.StreamPosition> streams = new TreeMap<>();
    Map<Long, RangeSet<Long>> entries = new TreeMap<>();
    LongFunction<RangeSet<Long>> found =
        stream -> entries.computeIfAbsent(stream, it -> TreeRangeSet.create());
    long next = published.epoch() + 1;
    for (SavedPiece piece : saved) {
      List<LogEntry> fetched = fetch(piece, order, now, found.apply(piece.piece().stream()));
      streams.putAll(ReplayedLog.store(fetched, environment, next));
    }
    for (LogPiece piece : held) {
      List<LogEntry> read = read(piece, order, found.apply(piece.stream()));
      streams.putAll(ReplayedLog.store(read, environment, next));
    }
    long gapless = lastGaplessEpoch(epoch, cuts, found);
    return new Stored(
        new Cut(streams),
        gapless == published.epoch() ? Long.MAX_VALUE : ArrivalOrder.endOf(gapless));
  }

  /**
   * The last epoch up to which every entry since the given one was found. An unknown cut counts as
   * a gap: it may have named a stream that was trimmed or lost since, which later cuts leave out.
   */
  private long lastGaplessEpoch(
      long since, NavigableMap<Long, Cut> cuts, LongFunction<RangeSet<Long>> found) {
    Long last = cuts.floorKey(since);
    if (last == null) {
      return since;
    }
    for (long epoch : cuts.subMap(last, false, published.epoch(), true).keySet()) {
      if (epoch != last + 1
          || !LogPiece.between(0, cuts.get(last), cuts.get(epoch)).stream()
              .allMatch(
                  it ->
                      found.apply(it.stream()).encloses(Range.closedOpen(it.first(), it.end())))) {
        break;
      }
      last = epoch;
    }
    return last;
  }

  /** One list serves all pieces, since an entry may be in several. */
  private NavigableMap<Long, Cut> knownCuts(long after, PublishedCut hold) throws IOException {
    EpochPointer pointer = environment.storage().pointer();
    long oldest = pointer.oldest();
    List<PublishedCut> known = new ArrayList<>(List.of(hold, PublishedCut.of(published)));
    known.addAll(backups.cutsFrom(after));
    known.addAll(HeldHistory.savedCutsBefore(oldest, pointer));
    for (long epoch = Math.max(hold.epoch() + 1, oldest); epoch < published.epoch(); epoch++) {
      try {
        pointer.at(epoch).map(PublishedCut::of).ifPresent(known::add);
      } catch (IOException e) {
        LOG.debug("The cut of epoch {} is not known", epoch, e);
      }
    }
    NavigableMap<Long, Cut> cuts = new TreeMap<>();
    known.forEach(it -> cuts.put(it.epoch(), it.cut()));
    return cuts;
  }

  private List<LogEntry> fetch(
      SavedPiece saved, ArrivalOrder order, Cut now, RangeSet<Long> found) {
    LogPiece piece = saved.piece();
    long end =
        now.streams().containsKey(piece.stream())
            ? Math.min(piece.end(), published.cut().of(piece.stream()).entries())
            : piece.end();
    long takenBy = saved.point().name().epoch() + OwnBackups.MAX_EPOCHS_OF_WAITING;
    OwnBackups.Read<List<LogEntry>> fetch =
        () -> {
          List<LogEntry> entries = new ArrayList<>();
          ReplayedLog.fetch(
              piece,
              saved.backup(),
              piece.first(),
              end,
              environment.segments(),
              ReplayedLog.marking(
                  piece.first(), entry -> order.of(piece.stream(), entry, takenBy), entries::add));
          found.add(Range.closedOpen(piece.first(), end));
          return entries;
        };
    return piece.first() < end ? backups.read(saved.backup(), fetch).orElse(List.of()) : List.of();
  }

  private List<LogEntry> read(LogPiece piece, ArrivalOrder order, RangeSet<Long> found)
      throws IOException {
    return read(
        piece.stream(),
        piece.first(),
        piece.end(),
        entry -> order.of(piece.stream(), entry, published.epoch()),
        found);
  }

  /** The log does not say which entries it has skipped, so a range that lacks some is halved. */
  private List<LogEntry> read(
      long stream, long first, long end, LongUnaryOperator order, RangeSet<Long> found)
      throws IOException {
    IngestLog log = environment.storage().log();
    List<LogEntry> survivors = new ArrayList<>();
    log.readSurvivors(stream, first, end, loss.awaitedNodes(), survivors::add);
    List<LogEntry> marked = new ArrayList<>();
    if (survivors.isEmpty() || survivors.size() >= end - first) {
      survivors.forEach(ReplayedLog.marking(first, order, marked::add));
      found.add(Range.closedOpen(first, first + survivors.size()));
    } else {
      long middle = (first + end) / 2;
      marked.addAll(read(stream, first, middle, order, found));
      marked.addAll(read(stream, middle, end, order, found));
    }
    return marked;
  }
}
