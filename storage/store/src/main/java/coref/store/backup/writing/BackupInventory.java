package coref.store.backup.writing;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.dataflow.codec.Hashes;
import coref.store.backup.Backup;
import coref.store.backup.BackupFiles;
import coref.store.backup.LogPiece;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.List;

/** The files that a target has, in sixteen bytes for each. */
public final class BackupInventory {
  /** By the hash of the file's name. */
  private final Long2LongMap sizes = new Long2LongOpenHashMap();

  private BackupInventory() {}

  public static BackupInventory empty() {
    return new BackupInventory();
  }

  /** Lists the target. That takes minutes for millions of files. */
  public static BackupInventory listed(Backup backup) throws IOException {
    BackupInventory inventory = new BackupInventory();
    for (String folder : List.of(Backup.SEGMENTS, Backup.MODELS, LogPiece.FOLDER)) {
      backup
          .target()
          .list(
              folder,
              (name, bytes) -> {
                inventory.sizes.put(hashOf(name), bytes);
                return true;
              });
    }
    return inventory;
  }

  /** Takes the word of a snapshot that the backup has whole. */
  public static BackupInventory of(Manifest saved) {
    BackupInventory inventory = new BackupInventory();
    saved.segments().stream()
        .flatMap(List::stream)
        .forEach(it -> inventory.sizes.put(hashOf(Backup.segmentFile(it)), it.bytes()));
    return inventory;
  }

  static long hashOf(String name) {
    return Hashes.of(name.getBytes(UTF_8));
  }

  /** Whether the segment's file is there, with the right length. */
  public boolean has(Segment segment) {
    return sizes.getOrDefault(hashOf(Backup.segmentFile(segment)), -1L) == segment.bytes();
  }

  boolean has(BackupFiles.NeededFile file) {
    long bytes = sizes.getOrDefault(hashOf(file.name()), -1L);
    return file.bytes() < 0 ? bytes > 0 : bytes == file.bytes();
  }
}
