package coref.store.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.dataflow.codec.Hashes;
import coref.store.AccessStore.AuditRecord;
import coref.store.AccessStore.AuditRecord.Piece;
import coref.store.Storage;
import coref.store.snapshot.Provenance.RestoreInfo;
import coref.store.snapshot.Provenance.TrailRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * An uploaded audit trail, which every attempt cuts into the same numbered pieces. An attempt goes
 * on where the earlier ones ended, and its manifest says whose copy of each piece counts. So it
 * does no harm if a piece is stored twice, by a deposed distributor or by an append that failed.
 */
record StagedTrail(Storage storage, List<StagedChunk> chunks) {
  private static final int PIECE_CHARS = 16 << 10;

  /** Of a slice that came with several trails it takes the longest, since a trail only grows. */
  static StagedTrail of(Storage storage, List<RestoreSubmission> submissions) throws IOException {
    Map<Integer, StagedTrail> longest = new TreeMap<>();
    for (RestoreSubmission slice : submissions) {
      StagedTrail trail = new StagedTrail(storage, slice.chunksOf(StagedChunk.TRAIL));
      StagedTrail other = longest.get(slice.part());
      if (other == null || trail.entries() > other.entries()) {
        longest.put(slice.part(), trail);
      }
    }
    return new StagedTrail(
        storage, longest.values().stream().flatMap(it -> it.chunks.stream()).toList());
  }

  private long entries() throws IOException {
    long entries = 0;
    for (StagedChunk chunk : chunks) {
      entries += textOf(chunk).lines().count();
    }
    return entries;
  }

  /**
   * Names the upload, and not its export. After an abort, cursors pass the pieces that were stored,
   * so those must never count.
   */
  private long upload() {
    StringBuilder names = new StringBuilder();
    chunks.forEach(chunk -> names.append(chunk.blob()).append(' ').append(chunk.checksum()));
    return Hashes.of(names.toString().getBytes(UTF_8));
  }

  List<TrailRun> stored() throws IOException {
    if (chunks.isEmpty()) {
      return List.of();
    }
    List<TrailRun> runs = new ArrayList<>();
    long upload = upload();
    for (List<AuditRecord> records = storage.access().readAudit(0);
        !records.isEmpty();
        records = storage.access().readAudit(records.get(records.size() - 1).number() + 1)) {
      for (Piece piece : records.stream().flatMap(it -> it.piece().stream()).toList()) {
        if (piece.upload() == upload && piece.index() == endOf(runs)) {
          runs.remove(new TrailRun(piece.salt(), upload, piece.index()));
          runs.add(new TrailRun(piece.salt(), upload, piece.index() + 1));
        }
      }
    }
    return runs;
  }

  private static long endOf(List<TrailRun> runs) {
    return runs.isEmpty() ? 0 : runs.get(runs.size() - 1).end();
  }

  /** Appends the pieces that are missing. It begins only if all fit. */
  void append(RestoreInfo restore) throws IOException {
    long upload = upload();
    if (restore.earlier().stream().anyMatch(run -> run.upload() != upload)) {
      throw new IOException("Another audit trail was uploaded meanwhile");
    }
    long first = endOf(restore.earlier());
    long missing = 0;
    long index = 0;
    for (StagedChunk chunk : chunks) {
      for (String piece : piecesOf(chunk)) {
        missing += index++ < first ? 0 : piece.getBytes(UTF_8).length;
      }
    }
    index = 0;
    for (StagedChunk chunk : chunks) {
      RestoredAccess.requireLead(storage); // Or a deposed one would append all the rest.
      for (String piece : piecesOf(chunk)) {
        if (index >= first) {
          storage.access().requireRoom(missing);
          storage.access().appendAudit(new Piece(restore.salt(), upload, index).with(piece));
          missing -= piece.getBytes(UTF_8).length;
        }
        index++;
      }
    }
  }

  private List<String> piecesOf(StagedChunk chunk) throws IOException {
    String entries = textOf(chunk);
    List<String> pieces = new ArrayList<>();
    for (int from = 0; from < entries.length(); ) {
      int newline = entries.indexOf('\n', from + PIECE_CHARS);
      int to = newline < 0 ? entries.length() : newline + 1;
      pieces.add(entries.substring(from, to));
      from = to;
    }
    return pieces;
  }

  private String textOf(StagedChunk chunk) throws IOException {
    return new String(chunk.read(storage.blobs()), UTF_8);
  }
}
