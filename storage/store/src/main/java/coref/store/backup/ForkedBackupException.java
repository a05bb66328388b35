package coref.store.backup;

/**
 * A copy of the service has continued the backup, and nothing tells which of the two is the
 * original. The service may go on in a {@link BackupBranch}.
 */
public final class ForkedBackupException extends BackupRefusedException {
  private static final long serialVersionUID = 1L;

  public ForkedBackupException(String address) {
    super(
        ("%s has a backup that this service does not know. The service may run on an old copy of its data, or a copy of it has written there."
                + " That backup stays as it is, and gets no later erasure. Requested and scheduled backups go to %s instead."
                + " Once you know which is right, stop the other service, name a new target and `--forget` these.")
            .formatted(address, BackupBranch.addressIn(address)));
  }
}
