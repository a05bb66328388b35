package coref.cluster.patches.bookkeeper;

import coref.cluster.bookkeeper.naming.LedgerZnodes;
import coref.cluster.zookeeper.ZooKeeperClients;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.meta.AbstractZkLedgerManager;
import org.apache.bookkeeper.meta.FlatLedgerManagerFactory;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.LedgerMetadataListener;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.Processor;
import org.apache.zookeeper.AsyncCallback.VoidCallback;
import org.apache.zookeeper.ZooKeeper;

/**
 * Has BookKeeper keep ledgers' metadata in the folders of {@link LedgerZnodes}.
 *
 * <p>Every few seconds a bookie lists ledgers, to find which of its own are deleted. In
 * BookKeeper's layouts it lists all of the cluster's, and may ask a deposed leader. Here it lists
 * only the folders that it has ledgers of, after a round of ZooKeeper's quorum.
 */
public final class FolderLedgerManager extends AbstractZkLedgerManager {
  /** BookKeeper's clients make their manager with this, by way of {@code LedgerFolders.Factory}. */
  @SuppressWarnings("deprecation") // Only the flat layout is, and that is what we replace.
  public abstract static class BaseFactory extends FlatLedgerManagerFactory {
    protected abstract AbstractConfiguration<?> settings();

    @Override
    public LedgerManager newLedgerManager() {
      return new FolderLedgerManager(settings(), zk, () -> LedgerZnodes.listAll(zk));
    }
  }

  private final Callable<List<Long>> ofInterest;

  /** Lists, for BookKeeper, the folders of the ledgers that are of interest at the time. */
  public FolderLedgerManager(
      AbstractConfiguration<?> settings, ZooKeeper zooKeeper, Callable<List<Long>> ofInterest) {
    super(settings, zooKeeper);
    this.ofInterest = ofInterest;
  }

  /** A reader wants only entries that were written before it began, and so needs no watch. */
  @Override
  public void registerLedgerMetadataListener(long ledger, LedgerMetadataListener listener) {}

  @Override
  public void unregisterLedgerMetadataListener(long ledger, LedgerMetadataListener listener) {}

  @Override
  public String getLedgerPath(long id) {
    return LedgerZnodes.znodeOf(id);
  }

  @Override
  protected long getLedgerId(String path) {
    return Long.parseLong(path.substring(path.lastIndexOf('/') + 1));
  }

  @Override
  protected String getLedgerParentNodeRegex() {
    return LedgerZnodes.FOLDER + "\\d+";
  }

  /** All in one range, since the folders' ids are interleaved. */
  @Override
  public LedgerRangeIterator getLedgerRanges(long timeoutMillis) {
    return new LedgerRangeIterator() {
      private List<Long> left;

      @Override
      public boolean hasNext() throws IOException {
        if (left == null) {
          left = LedgerZnodes.listSameFolders(zk, ZooKeeperClients.call(ofInterest));
        }
        return !left.isEmpty();
      }

      @Override
      public LedgerRange next() {
        LedgerRange range = new LedgerRange(new HashSet<>(left));
        left = List.of();
        return range;
      }
    };
  }

  @Override
  public void asyncProcessLedgers(
      Processor<Long> processor, VoidCallback done, Object context, int success, int failure) {
    throw new UnsupportedOperationException("Only BookKeeper's auto-recovery needs this");
  }
}
