package coref.store.backup;

import java.io.IOException;

/** A backup cannot be made or restored as it was asked for, and no retry would mend that. */
public final class BackupRefusedException extends IOException {
  private static final long serialVersionUID = 1L;

  public BackupRefusedException(String reason) {
    super(reason);
  }

  public BackupRefusedException(String reason, Throwable cause) {
    super(reason, cause);
  }

  static BackupRefusedException damaged(String file, Throwable cause) {
    return new BackupRefusedException(
        "The backup's file %s is missing or damaged.".formatted(file), cause);
  }
}
