package coref.store.backup;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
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

/**
 * Stores files of a backup as blobs of this service. Each task takes the segments that begin in its
 * shard, whatever the backup's own shards are, and its share of the log.
 */
public record DownloadStage(String address, long epoch, List<Segment> segments, List<LogPiece> log)
    implements Stage {
  private static final int REFUSAL = 0;
  private static final int SEGMENT = 1;
  private static final int PIECE = 2;
  private static final int DECISION = 3;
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

  /** A file that several of the segments share is fetched once. */
  public Downloads runOn(Workers workers) throws BackupRefusedException {
    Set<Long> seen = new HashSet<>();
    List<Segment> files = segments.stream().filter(it -> seen.add(it.blob())).toList();
    Downloads done = new Downloads();
    int stages = (files.size() + log.size()) / MAX_FILES + 1;
    for (int stage = 0; stage < stages; stage++) {
      DownloadStage some =
          new DownloadStage(
              address, epoch, shareOf(files, stage, stages), shareOf(log, stage, stages));
      for (byte[] note : workers.run(some).payloads()) {
        ByteReader in = new ByteReader(note);
        switch (in.count()) {
          case SEGMENT -> done.copies.put(in.fixed64(), Segment.read(in).get(0));
          case PIECE ->
              done.log.put(in.fixed64(), new Cut.StreamPosition(in.varint(), in.varint()));
          case DECISION -> new LogEntry(1, in.bytes()).forEach(mention -> {}, done.decisions::add);
          default -> throw new BackupRefusedException(in.string());
        }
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
    try {
      Backup backup = Backup.open(address);
      for (Segment segment : segments) {
        if (shard.sharding().shardOf(segment.firstKey()) == shard.index()) {
          Segment copy =
              withRetries(
                  () ->
                      cache.storeCopy(
                          segment, epoch, shard.index(), out -> backup.copy(segment, out)));
          ByteWriter note = new ByteWriter().varint(SEGMENT).fixed64(segment.blob());
          Segment.write(List.of(copy), note);
          counters.addPayload(note.toBytes());
        }
      }
      Consumer<LogEntry> report =
          decision ->
              counters.addPayload(
                  new ByteWriter().varint(DECISION).bytes(decision.bytes()).toBytes());
      BackupPoint point = null;
      for (LogPiece piece : shareOf(log, shard.index(), shard.sharding().shards())) {
        if (point == null || point.name().number() != piece.point()) {
          point = withRetries(() -> backup.pointOf(piece));
        }
        BackupPoint own = point;
        var stream = withRetries(() -> ReplayedLog.store(piece, own, backup, epoch, report));
        ByteWriter note = new ByteWriter().varint(PIECE).fixed64(stream.getKey());
        counters.addPayload(
            note.varint(stream.getValue().entries())
                .varint(stream.getValue().mentions())
                .toBytes());
      }
    } catch (BackupRefusedException e) {
      counters.addPayload(new ByteWriter().varint(REFUSAL).string(e.getMessage()).toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
