package coref.cluster.bookkeeper;

import coref.cluster.patches.bookkeeper.FolderLedgerManager;
import java.io.IOException;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.meta.LedgerLayout;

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

  /** The contents of the znode in which BookKeeper looks up its factory. */
  static byte[] layout() throws IOException {
    return new LedgerLayout(Factory.class.getName(), new Factory().getCurrentVersion()).serialize();
  }
}
