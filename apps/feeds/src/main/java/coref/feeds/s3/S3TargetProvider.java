package coref.feeds.s3;

import coref.store.backup.BackupTarget;

/**
 * Lets the store open a target in S3. It uses no class of the SDK itself, so it loads without them.
 */
public final class S3TargetProvider implements BackupTarget.S3Provider {
  @Override
  public BackupTarget open(String bucket, String prefix) {
    return S3Target.of(bucket, prefix);
  }
}
