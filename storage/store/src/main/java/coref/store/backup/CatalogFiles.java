package coref.store.backup;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/**
 * Stores a {@link BackupCatalog} twice. Creating {@code catalogs/SEQUENCE} is the commit, which
 * only one of two writers can win. The copy in {@code catalog} can be found without a listing.
 * Either is enough for a reader.
 */
public record CatalogFiles(Backup backup) {
  static final String FOLDER = "catalogs/";
  public static final String NAMES = FOLDER + "[0-9]{12}";

  private static final int MAX_READS = 5;

  /** The newest catalog. */
  public BackupCatalog read() throws IOException {
    for (int reads = 1; ; reads++) {
      long listed = lastListed();
      try {
        return readAtLeast(listed);
      } catch (DamagedFileException e) {
        if (lastListed() == listed) {
          throw e;
        }
        if (reads == MAX_READS) {
          throw new IOException("The backup's catalog keeps changing", e);
        }
      }
    }
  }

  private BackupCatalog readAtLeast(long sequence) throws IOException {
    try {
      BackupCatalog copy = parse(Backup.CATALOG);
      if (copy.id().sequence() >= sequence) {
        return copy;
      }
    } catch (DamagedFileException e) {
      if (sequence == 0) {
        throw e;
      }
    }
    return parse(fileOf(sequence));
  }

  /** Whether both files have this catalog. */
  public boolean hasBothCopiesOf(BackupCatalog catalog) throws IOException {
    try {
      return parse(Backup.CATALOG).equals(catalog)
          && parse(fileOf(catalog.id().sequence())).equals(catalog);
    } catch (DamagedFileException e) {
      return false;
    }
  }

  BackupCatalog parse(String file) throws IOException {
    return Backup.JSON.readValue(backup.readPacked(file), BackupCatalog.class);
  }

  /** The highest sequence number among the files' names, or 0. */
  long lastListed() throws IOException {
    return backup.names(FOLDER).stream()
        .filter(name -> name.matches(NAMES))
        .mapToLong(CatalogFiles::sequenceOf)
        .max()
        .orElse(0);
  }

  /** Fails if another catalog has taken its sequence number. */
  public void write(BackupCatalog catalog) throws IOException {
    long sequence = catalog.id().sequence();
    byte[] bytes = Backup.pack(Backup.JSON.writeValueAsBytes(catalog));
    BackupTarget target = backup.target();
    target.putFirst(fileOf(sequence), bytes);
    // The number is free again once a later commit has deleted its file.
    if (!Arrays.equals(target.read(fileOf(sequence)), bytes) || lastListed() > sequence) {
      throw new IOException("Another process has just written to " + backup.address());
    }
    target.put(Backup.CATALOG, bytes);
    List<String> replaced =
        backup.names(FOLDER).stream()
            .filter(
                name ->
                    BackupFiles.ownName(name).filter(it -> sequenceOf(it) < sequence).isPresent())
            .toList();
    target.delete(replaced);
  }

  /** A name that no file has had. The next commit deletes such a file. */
  public static String newTemporaryName() {
    return String.format(Locale.ROOT, "%s.%012d.%s.tmp", FOLDER, 0, UUID.randomUUID());
  }

  private static long sequenceOf(String file) {
    return Long.parseLong(file.substring(FOLDER.length()));
  }

  private static String fileOf(long sequence) {
    return String.format(Locale.ROOT, "%s%012d", FOLDER, sequence);
  }
}
