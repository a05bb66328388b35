package coref.cluster.bookkeeper;

import coref.replication.bookkeeper.LedgerClient;
import coref.replication.patches.FolderLedgerManager;
import org.apache.bookkeeper.conf.ClientConfiguration;

/** Makes BookKeeper's clients use the {@link FolderLedgerManager}. */
public final class LedgerFolders {
  /** Existing clusters hold this class's full name in ZooKeeper. Do not move or rename it. */
  @SuppressWarnings("deprecation") // See the superclass.
  public static final class Factory extends FolderLedgerManager.BaseFactory {
    @Override
    protected ClientConfiguration settings() {
      return LedgerClient.settings();
    }
  }

  private LedgerFolders() {}
}
