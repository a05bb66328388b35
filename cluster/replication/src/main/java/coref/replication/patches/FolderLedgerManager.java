package coref.replication.patches;

import coref.replication.bookkeeper.naming.LedgerZnodes;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.meta.AbstractZkLedgerManager;
import org.apache.bookkeeper.meta.FlatLedgerManagerFactory;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.LedgerMetadataListener;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.Processor;
import org.apache.bookkeeper.versioning.Version;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.zookeeper.AsyncCallback.VoidCallback;
import org.apache.zookeeper.ZooKeeper;

/**
 * Has BookKeeper keep ledgers' metadata in the folders of {@link LedgerZnodes}.
 *
 * <p>Only clients have one. A bookie is given none, so that BookKeeper deletes no ledger by itself.
 */
public final class FolderLedgerManager extends AbstractZkLedgerManager {
  /** BookKeeper's clients make their manager with this, by way of {@code LedgerFolders.Factory}. */
  @SuppressWarnings("deprecation") // Only the flat layout is, and that is what we replace.
  public abstract static class BaseFactory extends FlatLedgerManagerFactory {
    protected abstract AbstractConfiguration<?> settings();

    @Override
    public LedgerManager newLedgerManager() {
      return new FolderLedgerManager(settings(), zk);
    }
  }

  FolderLedgerManager(AbstractConfiguration<?> settings, ZooKeeper zooKeeper) {
    super(settings, zooKeeper);
  }

  /**
   * BookKeeper applies its choice of a new bookie to whatever the metadata has become meanwhile,
   * which may name that bookie already.
   */
  @Override
  public CompletableFuture<Versioned<LedgerMetadata>> writeLedgerMetadata(
      long id, LedgerMetadata ledger, Version replaced) {
    return LedgerZnodes.namesABookieTwice(ledger)
        ? CompletableFuture.failedFuture(new BKException.BKIllegalOpException())
        : super.writeLedgerMetadata(id, ledger, replaced);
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

  @Override
  public LedgerRangeIterator getLedgerRanges(long timeoutMillis) {
    throw new UnsupportedOperationException("Only BookKeeper's collector needs this");
  }

  @Override
  public void asyncProcessLedgers(
      Processor<Long> processor, VoidCallback done, Object context, int success, int failure) {
    throw new UnsupportedOperationException("Only BookKeeper's auto-recovery needs this");
  }
}
