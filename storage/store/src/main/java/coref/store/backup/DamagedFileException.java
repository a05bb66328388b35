package coref.store.backup;

/**
 * The target has answered, and a file of the backup is not there or fails its checksum. A file that
 * could not be read gives a plain {@link java.io.IOException} instead.
 */
public final class DamagedFileException extends BackupRefusedException {
  private static final long serialVersionUID = 1L;

  private final boolean isAbsent;

  private DamagedFileException(String file, boolean isAbsent, Throwable cause) {
    super("The backup's file %s is %s.".formatted(file, isAbsent ? "missing" : "damaged"), cause);
    this.isAbsent = isAbsent;
  }

  public static DamagedFileException absent(String file, Throwable cause) {
    return new DamagedFileException(file, true, cause);
  }

  static DamagedFileException corrupt(String file, Throwable cause) {
    return new DamagedFileException(file, false, cause);
  }

  public boolean isAbsent() {
    return isAbsent;
  }
}
