package coref.store.backup;

import java.io.IOException;

/** A backup cannot be made or restored as it was asked for, and no retry would mend that. */
public sealed class BackupRefusedException extends IOException
    permits DamagedFileException, ForkedBackupException {
  private static final long serialVersionUID = 1L;

  public BackupRefusedException(String reason) {
    super(reason);
  }

  public BackupRefusedException(String reason, Throwable cause) {
    super(reason, cause);
  }
}
