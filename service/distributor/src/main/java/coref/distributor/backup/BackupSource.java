package coref.distributor.backup;

import coref.store.FolderIdentity;
import coref.store.backup.UploadTask;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The service, as a backup needs it beside its storage.
 *
 * @param location tells the service from a copy of its folder. Empty for a cluster
 * @param issuer the fingerprint of its secret
 * @param failoverTime how long its own storage may fail after a node has. Work that fails is tried
 *     again for so long
 */
public record BackupSource(
    String location,
    FolderIdentity.Source folders,
    String issuer,
    Uploaders uploaders,
    Duration failoverTime) {
  /** The processes that copy files. */
  public interface Uploaders {
    /** The nodes to ask for the files of this key, best first. */
    List<String> nodesFor(long key);

    /** The node may leave a part of the task. */
    CompletableFuture<UploadTask.Progress> upload(String node, UploadTask task);
  }
}
