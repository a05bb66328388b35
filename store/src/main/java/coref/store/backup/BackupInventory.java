package coref.store.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import coref.model.codec.Hashes;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The files that a backup had at one moment, in sixteen bytes for each.
 *
 * <p>Take it before reading the newest snapshot. All its files then come from that snapshot or from
 * older ones, and one that this snapshot does not name is never named again. So deleting such files
 * is safe however late it happens, also after another distributor has taken over.
 */
public final class BackupInventory {
  private final Backup backup;

  /** By the hash of the name. */
  private final Long2LongMap sizes = new Long2LongOpenHashMap();

  public BackupInventory(Backup backup) throws IOException {
    this.backup = backup;
    backup
        .target()
        .list(
            "",
            (name, bytes) -> {
              sizes.put(hashOf(name), bytes);
              return true;
            });
  }

  private static long hashOf(String name) {
    return Hashes.of(name.getBytes(UTF_8));
  }

  /** Whether the segment's file is there, with the right length. */
  public boolean has(Segment segment) {
    return sizes.getOrDefault(hashOf(Backup.segmentFile(segment)), -1L) == segment.bytes();
  }

  /** Deletes those of the files that neither the kept points nor the newest snapshot need. */
  public void deleteAllBut(BackupRetention kept, Manifest newest) throws IOException {
    LongSet needed = new LongOpenHashSet();
    addFilesOf(newest, needed);
    for (PointName point : kept.whole()) {
      long manifest = hashOf(Backup.manifestFile(point.epoch()));
      if (sizes.containsKey(manifest) && !needed.contains(manifest)) {
        addFilesOf(backup.manifest(point.epoch()), needed);
      }
    }
    kept.points().forEach(point -> needed.add(hashOf(point.file())));
    Set<Long> numbers = kept.points().stream().map(PointName::number).collect(toSet());
    for (String folder : Backup.EXPIRING_FOLDERS) {
      List<String> garbage = new ArrayList<>();
      backup
          .target()
          .list(
              folder,
              (name, bytes) -> {
                long hash = hashOf(name);
                if (sizes.containsKey(hash)
                    && !needed.contains(hash)
                    && !numbers.contains(LogPiece.pointOf(name))) {
                  garbage.add(name);
                }
                return true;
              });
      backup.target().delete(garbage);
    }
  }

  private static void addFilesOf(Manifest snapshot, LongSet files) {
    files.add(hashOf(Backup.manifestFile(snapshot.epoch())));
    snapshot
        .resolution()
        .modelAddresses()
        .forEach(model -> files.add(hashOf(Backup.modelFile(model))));
    snapshot.segments().stream()
        .flatMap(List::stream)
        .forEach(segment -> files.add(hashOf(Backup.segmentFile(segment))));
  }
}
