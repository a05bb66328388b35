package coref.store.backup;

import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Which files each part of a backup needs, and which names a backup can have written. */
public final class BackupFiles {
  private static final String NUMBER = "(?:0|[1-9][0-9]{0,17})";
  private static final Pattern MANIFEST = Pattern.compile(Backup.MANIFESTS + "(" + NUMBER + ")");
  private static final Pattern OWN =
      Pattern.compile(
          String.join(
              "|",
              CatalogFiles.NAMES,
              AccessArchive.FILE.pattern(),
              PointName.FILE.pattern(),
              LogPiece.FILE.pattern(),
              MANIFEST.pattern(),
              Backup.MODELS + "-?[0-9]+-[0-9a-f]{8,}",
              Backup.SEGMENTS + "[0-9a-f]{2}/-?[0-9]+-[0-9a-f]{16}"));

  /** What a {@link FolderTarget} leaves if it dies during a write. */
  private static final Pattern TEMPORARY =
      Pattern.compile("(.*/)\\.+([^./]+)(\\.[0-9a-f-]{36}\\.tmp)+");

  /** Reads a whole file, and fails with a {@link DamagedFileException} unless it is intact. */
  public interface Verifier {
    void verify() throws IOException;
  }

  /**
   * @param bytes its size, or -1 if that is not recorded
   */
  public record NeededFile(String name, long bytes, Verifier verifier) {}

  private BackupFiles() {}

  /** The manifest, and all that it names. */
  public static List<NeededFile> of(Backup backup, Manifest snapshot) {
    long epoch = snapshot.epoch();
    List<NeededFile> files = new ArrayList<>();
    files.add(new NeededFile(Backup.manifestFile(epoch), -1, () -> backup.manifest(epoch)));
    for (String model : snapshot.resolution().modelAddresses()) {
      files.add(new NeededFile(Backup.modelFile(model), -1, () -> backup.model(model)));
    }
    for (Segment segment : snapshot.segments().stream().flatMap(List::stream).toList()) {
      files.add(
          new NeededFile(
              Backup.segmentFile(segment),
              segment.bytes(),
              () -> backup.copy(segment, OutputStream.nullOutputStream())));
    }
    return files;
  }

  /** None if the log is null. */
  public static List<NeededFile> of(Backup backup, List<LogPiece> log) {
    return log == null
        ? List.of()
        : log.stream()
            .map(piece -> new NeededFile(piece.file(), -1, () -> piece.requireIntactIn(backup)))
            .toList();
  }

  /**
   * The name itself, or that of the file which a temporary one was to become. Empty if no backup
   * writes such a name.
   */
  public static Optional<String> ownName(String name) {
    Matcher temporary = TEMPORARY.matcher(name);
    return Optional.of(temporary.matches() ? temporary.group(1) + temporary.group(2) : name)
        .filter(OWN.asMatchPredicate());
  }

  /** Whether a folder lies where a backup can have made one. */
  static boolean isOwnFolder(String name) {
    return name.matches("[a-z]+|" + Backup.SEGMENTS + "[0-9a-f]{2}");
  }

  /** The epoch of a manifest, or -1 for any other file. */
  public static long epochOf(String name) {
    Matcher parts = MANIFEST.matcher(name);
    return parts.matches() ? Long.parseLong(parts.group(1)) : -1;
  }
}
