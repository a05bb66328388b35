package coref.replication.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.common.DurableFiles;
import coref.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.curator.utils.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest epoch that a node has known. If ZooKeeper ever names an older one, its voters have
 * gone back in time, and the node answers nothing from it.
 *
 * <p>It is kept as the name of an empty file, {@code newest-epoch/N.epoch}. So the node's processes
 * need no lock, and a full disk takes it.
 */
final class EpochFloor {
  private static final Logger LOG = LoggerFactory.getLogger(EpochFloor.class);
  private static final String EXTENSION = "epoch";

  /** A slow or broken disk must not stop queries. */
  private static final long SAVE_MILLIS = 200;

  private static final Executor OWN_THREAD =
      task -> ThreadUtils.newGenericThreadFactory("epoch-floor").newThread(task).start();

  private final Path folder;
  private volatile long floor;
  private volatile Optional<String> refusal = Optional.empty();
  private CompletableFuture<Void> saving = CompletableFuture.completedFuture(null);
  private volatile long saved;

  EpochFloor(NodeConfig node) {
    this.folder = node.path("newest-epoch");
    try {
      floor = Files.isDirectory(folder) ? Arrays.stream(onDisk()).max().orElse(0) : 0;
    } catch (IOException e) {
      LOG.warn("Could not read {}: {}", folder, e.toString());
    }
    saved = floor;
  }

  /** Whether this epoch passes, and no refusal stands that an outdated read could lift. */
  boolean wouldAdmit(long epoch) {
    return epoch >= floor && refusal.isEmpty();
  }

  /**
   * Call it on one thread. Unless it {@link #wouldAdmit} the epoch, that must be from a round that
   * began after the last call.
   */
  void admit(long epoch) throws IOException {
    if (epoch < floor) {
      String why =
          ("ZooKeeper's voters are at epoch %d, but this node has known epoch %d: they have gone"
                  + " back in time. Start the nodes that have the newer disks. See \"The cluster"
                  + " has gone back\" in docs/operations.md.")
              .formatted(epoch, floor);
      if (refusal.isEmpty()) {
        LOG.error(why);
      }
      refusal = Optional.of(why);
      throw new IOException(why);
    }
    refusal = Optional.empty();
    floor = epoch;
    if (saved < epoch && saving.isDone()) {
      saving = CompletableFuture.runAsync(() -> save(epoch), OWN_THREAD);
      saving.copy().completeOnTimeout(null, SAVE_MILLIS, MILLISECONDS).join();
    }
  }

  /** Whether admitting this epoch again would change nothing. Any thread may ask. */
  boolean isSavedAt(long epoch) {
    return floor == epoch && saved == epoch && refusal.isEmpty();
  }

  /** Why the last epoch was refused, if it was. */
  Optional<String> refusal() {
    return refusal;
  }

  private void save(long epoch) {
    try {
      Files.write(DurableFiles.createFolder(folder).resolve(epoch + "." + EXTENSION), new byte[0]);
      DurableFiles.sync(folder);
      for (long older : onDisk()) {
        if (older < epoch) {
          Files.deleteIfExists(folder.resolve(older + "." + EXTENSION));
        }
      }
    } catch (IOException e) {
      LOG.warn("Could not note epoch {} in {}: {}", epoch, folder, e.toString());
    }
    saved = epoch;
  }

  private long[] onDisk() throws IOException {
    return DurableFiles.numbers(folder, EXTENSION);
  }
}
