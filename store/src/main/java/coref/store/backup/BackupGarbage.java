package coref.store.backup;

import static java.util.stream.Collectors.toSet;

import coref.store.snapshot.Manifest;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The files of a backup that neither the kept points nor the newest snapshot need.
 *
 * <p>Delete them only if this distributor is confirmed to lead after they were listed. They then
 * come from that snapshot or from older ones, so no later snapshot names them, and deleting them is
 * safe however late it happens.
 *
 * @param files folder by folder, so that a point goes before the files that it names
 */
public record BackupGarbage(Backup backup, List<List<String>> files) {
  public static BackupGarbage list(Backup backup, BackupRetention kept, Manifest newest)
      throws IOException {
    LongSet needed = new LongOpenHashSet();
    Consumer<String> keep = name -> needed.add(BackupInventory.hashOf(name));
    filesOf(newest, keep);
    Set<Long> epochs = new HashSet<>(Set.of(newest.epoch()));
    for (PointName point : backup.wholeAmong(kept.whole())) {
      if (epochs.add(point.epoch())) {
        filesOf(backup.manifest(point.epoch()), keep);
      }
    }
    kept.points().stream().map(PointName::file).forEach(keep);
    Set<Long> numbers = kept.points().stream().map(PointName::number).collect(toSet());
    List<List<String>> files = new ArrayList<>();
    for (String folder : Backup.EXPIRING_FOLDERS) {
      List<String> garbage = new ArrayList<>();
      backup
          .target()
          .list(
              folder,
              (name, bytes) ->
                  needed.contains(BackupInventory.hashOf(name))
                      || numbers.contains(LogPiece.pointOf(name))
                      || garbage.add(name));
      files.add(garbage);
    }
    return new BackupGarbage(backup, files);
  }

  private static void filesOf(Manifest snapshot, Consumer<String> files) {
    files.accept(Backup.manifestFile(snapshot.epoch()));
    snapshot.resolution().modelAddresses().stream().map(Backup::modelFile).forEach(files);
    snapshot.segments().stream().flatMap(List::stream).map(Backup::segmentFile).forEach(files);
  }

  public void delete() throws IOException {
    for (List<String> some : files) {
      backup.target().delete(some);
    }
  }
}
