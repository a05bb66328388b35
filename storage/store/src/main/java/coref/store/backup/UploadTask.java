package coref.store.backup;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.store.log.IngestLog;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Files that one node is to put into a backup. Any node can do it, and several may at once.
 *
 * @param checksFirst whether a segment is read from the backup, and stored only if it is damaged
 */
public record UploadTask(
    String address, String owner, List<Segment> segments, List<LogPiece> log, boolean checksFirst) {
  /**
   * What one run has done.
   *
   * @param segments so many of the first are in the backup now
   */
  public record Progress(long storedBytes, int segments) {
    public byte[] toBytes() {
      return new ByteWriter().varint(storedBytes).varint(segments).toBytes();
    }

    public static Progress fromBytes(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Progress(in.varint(), Math.toIntExact(in.varint()));
    }
  }

  /** The segments that a run has left. */
  public Optional<UploadTask> after(Progress run) {
    List<Segment> left = segments.subList(run.segments, segments.size());
    return left.isEmpty()
        ? Optional.empty()
        : Optional.of(new UploadTask(address, owner, left, List.of(), checksFirst));
  }

  /**
   * It stores the log, and at least one segment. It begins no further one once the time has passed,
   * so that a slow target can be told from a silent one, and a task that was given up ends.
   */
  public Progress run(SegmentCache cache, IngestLog source, Duration time) throws IOException {
    long began = System.nanoTime();
    // This also shows that the node sees the same folder as the distributor.
    Backup backup = Backup.openOwn(address, owner);
    long bytes = 0;
    int done = 0;
    while (done < segments.size() && (done == 0 || System.nanoTime() - began < time.toNanos())) {
      Segment segment = segments.get(done++);
      if (!checksFirst || !backup.hasIntact(segment)) {
        cache.withIntactFile(
            segment, file -> backup.target().put(Backup.segmentFile(segment), file));
        bytes += segment.bytes();
      }
    }
    for (LogPiece piece : log) {
      try (SegmentCache.TemporaryFile file = cache.temporaryFile()) {
        LogPiece.write(
            entries -> source.read(piece.stream(), piece.first(), piece.end(), entries),
            file.path());
        backup.target().put(piece.file(), file.path());
        bytes += Files.size(file.path());
      }
    }
    return new Progress(bytes, done);
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().string(address).string(owner);
    Segment.write(segments, out);
    out.varint(log.size());
    for (LogPiece piece : log) {
      out.varint(piece.point())
          .fixed64(piece.stream())
          .varint(piece.first())
          .varint(piece.end())
          .varint(piece.mentions());
    }
    return out.varint(checksFirst ? 1 : 0).toBytes();
  }

  public static UploadTask fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new UploadTask(
        in.string(),
        in.string(),
        Segment.read(in),
        Stream.generate(
                () ->
                    new LogPiece(in.varint(), in.fixed64(), in.varint(), in.varint(), in.varint()))
            .limit(in.count())
            .toList(),
        in.varint() == 1);
  }
}
