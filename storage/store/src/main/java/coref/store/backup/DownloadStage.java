package coref.store.backup;

import coref.common.RemoteWaits;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.stages.decisions.DecisionEvent;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.Segment;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Stores files of a backup as blobs of this service. Each task takes the segments that begin in its
 * shard, whatever the backup's own shards are, and its share of the log.
 */
public record DownloadStage(String address, long epoch, List<Segment> segments, List<LogPiece> log)
    implements Stage {
  private static final Report<String> REFUSALS = Report.ofString("download_refusals");
  private static final Report<byte[]> DECISIONS = Report.ofBytes("downloaded_decisions");
  private static final int MAX_TRIES = 4;

  /** A stage is sent to every worker, so it names no more files than this. */
  private static final int MAX_FILES = 20_000;

  /**
   * What was stored.
   *
   * @param copies by the blob that each had in the backup
   * @param log its mentions, as {@link ReplayedLog} reads them
   * @param decisions the log's other entries
   */
  public record Downloads(
      Map<Long, Segment> copies,
      SortedMap<Long, Cut.StreamPosition> log,
      Set<DecisionEvent> decisions) {
    public Downloads() {
      this(new HashMap<>(), new TreeMap<>(), new LinkedHashSet<>());
    }

    /** The same stacks, in which the copies take the places of their originals. */
    public List<List<Segment>> substitutedIn(List<List<Segment>> stacks) {
      return stacks.stream().map(stack -> stack.stream().map(this::substitute).toList()).toList();
    }

    private Segment substitute(Segment entry) {
      return copies.getOrDefault(entry.blob(), entry).forKeys(entry.firstKey(), entry.lastKey());
    }
  }

  private record Copy(long original, Segment stored) {
    static final Report<Copy> REPORT =
        Report.of(
            "downloaded_segments",
            (it, out) -> Segment.write(List.of(it.stored), out.fixed64(it.original)),
            in -> new Copy(in.fixed64(), Segment.read(in).get(0)));
  }

  private record Piece(long stream, Cut.StreamPosition end) {
    static final Report<Piece> REPORT =
        Report.of(
            "downloaded_log_pieces",
            (it, out) -> out.fixed64(it.stream).varint(it.end.entries()).varint(it.end.mentions()),
            in -> new Piece(in.fixed64(), new Cut.StreamPosition(in.varint(), in.varint())));
  }

  /** Gives what {@link #fetchOn} gives for a part of the files. */
  public interface PartFetcher {
    Counters fetch(DownloadStage part) throws IOException;
  }

  public Downloads runOn(Workers workers) throws IOException {
    return inParts(part -> part.fetchOn(workers));
  }

  /** Fetches all files in one stage. */
  public Counters fetchOn(Workers workers) throws BackupRefusedException {
    Counters fetched = workers.run(this);
    List<String> refusals = fetched.reports(REFUSALS);
    if (!refusals.isEmpty()) {
      throw new BackupRefusedException(refusals.get(0));
    }
    return fetched;
  }

  /** The blobs that {@link #fetchOn} has stored. */
  public static LongStream blobsIn(Counters fetched) {
    return LongStream.concat(
        fetched.reports(Copy.REPORT).stream().mapToLong(copy -> copy.stored.blob()),
        fetched.reports(Piece.REPORT).stream().mapToLong(piece -> ~piece.stream));
  }

  /** A file that several of the segments share is fetched once. */
  public Downloads inParts(PartFetcher parts) throws IOException {
    Set<Long> seen = new HashSet<>();
    List<Segment> files = segments.stream().filter(it -> seen.add(it.blob())).toList();
    Downloads done = new Downloads();
    int stages = (files.size() + log.size()) / MAX_FILES + 1;
    for (int stage = 0; stage < stages; stage++) {
      DownloadStage some =
          new DownloadStage(
              address, epoch, shareOf(files, stage, stages), shareOf(log, stage, stages));
      Counters fetched = parts.fetch(some);
      fetched.reports(Copy.REPORT).forEach(copy -> done.copies.put(copy.original, copy.stored));
      fetched.reports(Piece.REPORT).forEach(piece -> done.log.put(piece.stream, piece.end));
      for (byte[] decision : fetched.reports(DECISIONS)) {
        new LogEntry(1, decision).forEach(mention -> {}, done.decisions::add);
      }
    }
    return done;
  }

  private interface Download<T> {
    T run() throws IOException;
  }

  /** Some of a million downloads break off, and a failed attempt would begin all of them again. */
  private static <T> T withRetries(Download<T> download) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return download.run();
      } catch (IOException e) {
        if (tries == MAX_TRIES) {
          throw e;
        }
      }
    }
  }

  private static <T> List<T> shareOf(List<T> all, int part, int parts) {
    return IntStream.iterate(part, at -> at < all.size(), at -> at + parts)
        .mapToObj(all::get)
        .toList();
  }

  @Override
  public boolean waitsForStorage() {
    return true;
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    SegmentCache cache = TaskEnvironment.current().segments();
    try (RemoteWaits unused = RemoteWaits.expect()) {
      Backup backup = Backup.open(address);
      for (Segment segment : segments) {
        if (shard.sharding().shardOf(segment.firstKey()) == shard.index()) {
          Segment copy =
              withRetries(
                  () ->
                      cache.storeCopy(
                          segment, epoch, shard.index(), out -> backup.copy(segment, out)));
          counters.report(Copy.REPORT, new Copy(segment.blob(), copy));
        }
      }
      Consumer<LogEntry> report = decision -> counters.report(DECISIONS, decision.bytes());
      BackupPoint point = null;
      for (LogPiece piece : shareOf(log, shard.index(), shard.sharding().shards())) {
        if (point == null || point.name().number() != piece.point()) {
          point = withRetries(() -> backup.pointOf(piece));
        }
        BackupPoint own = point;
        var stream = withRetries(() -> ReplayedLog.store(piece, own, backup, epoch, report));
        counters.report(Piece.REPORT, new Piece(stream.getKey(), stream.getValue()));
      }
    } catch (BackupRefusedException e) {
      counters.report(REFUSALS, e.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
