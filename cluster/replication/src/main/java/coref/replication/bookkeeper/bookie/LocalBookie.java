package coref.replication.bookkeeper.bookie;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.common.DurableFiles;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.ZooKeeperPurgeTracker;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.patches.BlobFiles;
import coref.replication.patches.BookieSecurity;
import coref.replication.patches.BookieStorage;
import coref.replication.patches.LogBookie;
import coref.replication.patches.TakeoverRegistrationManager;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.bookkeeper.bookie.BookieResources;
import org.apache.bookkeeper.bookie.CheckpointSource;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.UncleanShutdownDetectionImpl;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.stats.StatsLogger;
import org.apache.bookkeeper.util.DiskChecker;

/**
 * A running bookie, sized for one core and a small disk. It does not use BookKeeper's cookie check:
 * an old disk would pass it, and an empty one is acceptable, since {@link ReplicaMaintainer}
 * repairs both.
 */
public record LocalBookie(BookieId id, BookieServer server, BookieStorage storage) {
  private static final StatsLogger NO_STATS = NullStatsLogger.INSTANCE;
  private static final long MB = 1 << 20;
  static final int JOURNAL_MB = 32;
  private static final int ENTRY_LOG_MB = 16;

  /** Left free when the bookie stops taking entries, for the voter, compaction and the logs. */
  private static final long RESERVE_BYTES = 256 * MB;

  /**
   * For the index of ledgers, which BookKeeper lets only a file configure. RocksDB preallocates its
   * log by the write buffer, and the default would take 71 MiB of a full disk at the first write.
   */
  private static final String INDEX_OPTIONS =
      """
      [DBOptions]
      create_if_missing=true
      keep_log_file_num=30
      log_file_time_to_roll=86400
      [CFOptions "default"]
      write_buffer_size=1048576
      [TableOptions/BlockBasedTable "default"]
      format_version=5
      checksum=kxxHash
      """;

  /** The ledgers that it has any entry of. */
  List<Long> ledgers() throws IOException {
    List<Long> ids = new ArrayList<>();
    storage.getActiveLedgersInRange(0, Long.MAX_VALUE).forEach(ids::add);
    return ids;
  }

  static LocalBookie start(NodeConfig node, LedgerClient ledgers) throws IOException {
    for (String name : List.of("journal", "ledgers")) {
      DurableFiles.sync(
          Files.createDirectories(Bookies.folder(node).resolve(name).resolve("current")));
      DurableFiles.sync(Bookies.folder(node).resolve(name));
    }
    Files.createDirectories(BlobFiles.folder(node));
    DurableFiles.sync(Bookies.folder(node));
    DurableFiles.sync(Bookies.folder(node).getParent());
    ServerConfiguration settings = settings(node);
    return ZooKeeperClients.call(
        () -> {
          var allocator = BookieResources.createAllocator(settings);
          DiskChecker disk = BookieResources.createDiskChecker(settings);
          LedgerDirsManager dirs =
              BookieResources.createLedgerDirsManager(settings, disk, NO_STATS);
          BookieStorage storage = new BookieStorage(new BlobFiles(BlobFiles.folder(node)));
          // Without a manager of ledgers it deletes none: that is left to the LedgerCollector.
          storage.initialize(settings, null, dirs, dirs, NO_STATS, allocator);
          storage.recoverIndex();
          storage.setCheckpointSource(CheckpointSource.DEFAULT);
          var registration = new TakeoverRegistrationManager(settings, ledgers.zooKeeper());
          var bookie =
              new LogBookie(
                  settings, registration, storage, disk, dirs, allocator, ledgers.zooKeeper());
          bookie.refuseWhatWasPurged(
              new ZooKeeperPurgeTracker(() -> ledgers).lastCollected().epoch());
          BookieServer server =
              new BookieServer(
                  settings, bookie, NO_STATS, allocator, new UncleanShutdownDetectionImpl(dirs));
          server.start();
          if (!server.isRunning()) {
            throw new IOException("The bookie could not replay its journal: see logs/bookie.log");
          }
          return new LocalBookie(Bookies.id(node.address()), server, storage);
        });
  }

  private static ServerConfiguration settings(NodeConfig node) throws IOException {
    ServerConfiguration settings = new ServerConfiguration();
    settings.setMetadataServiceUri(LedgerClient.METADATA_URI);

    settings.setAdvertisedAddress(node.address().host()).setAllowLoopback(true);
    // Any name makes it bind the advertised address; without one it binds every interface.
    settings.setListeningInterface("default");
    settings.setBookiePort(node.address().port(NodePort.BOOKIE));
    BookieSecurity.configure(settings, node);
    settings.setServerNumIOThreads(1).setNumAddWorkerThreads(0).setNumReadWorkerThreads(2);
    settings.setNumHighPriorityWorkerThreads(1);

    settings.setJournalDirName(Bookies.folder(node).resolve("journal").toString());
    settings.setJournalSyncData(true).setJournalFlushWhenQueueEmpty(true);
    settings.setMaxJournalSizeMB(JOURNAL_MB).setMaxBackupJournals(0).setJournalMaxMemorySizeMb(32);
    settings.setProperty("journalPreAllocSizeMB", 4);

    settings.setLedgerDirNames(new String[] {Bookies.folder(node).resolve("ledgers").toString()});
    settings.setLedgerStorageClass(BookieStorage.class.getName());
    settings.setFlushInterval(10_000);
    settings.setProperty("dbStorage_writeCacheMaxSizeMb", 32);
    settings.setProperty("dbStorage_readAheadCacheMaxSizeMb", 8);
    settings.setProperty("dbStorage_readAheadCacheBatchSize", 0);
    settings.setProperty("dbStorage_rocksDB_blockCacheSize", 8 * MB);
    settings.setProperty("dbStorage_rocksDB_writeBufferSizeMB", 4);
    Path indexOptions = Bookies.folder(node).resolve("index-options");
    DurableFiles.replace(indexOptions, INDEX_OPTIONS.getBytes(UTF_8));
    settings.setLedgerMetadataRocksdbConf(indexOptions.toString());
    configureFastGc(settings);
    configureDiskReserve(settings, Files.getFileStore(Bookies.folder(node)).getTotalSpace());
    return settings;
  }

  /**
   * Most ledgers live for minutes. Small entry logs are then deleted whole, or are cheap to
   * compact.
   */
  private static void configureFastGc(ServerConfiguration settings) {
    settings.setEntryLogSizeLimit(ENTRY_LOG_MB * MB);
    settings.setGcWaitTime(10_000);
    settings.setMinorCompactionThreshold(0.3).setMinorCompactionInterval(20);
    settings.setMajorCompactionThreshold(0.85).setMajorCompactionInterval(60);
    settings.setIsForceGCAllowWhenNoSpace(true);
    settings.setMinUsableSizeForEntryLogCreation(MB); // A purge begins one, on a full disk too.
  }

  /** The bookie turns read-only when only the reserve is left, and back at one and a half. */
  private static void configureDiskReserve(ServerConfiguration settings, long diskBytes) {
    float reserve = (float) Math.min(0.1, (double) RESERVE_BYTES / diskBytes);
    settings.setDiskUsageThreshold(1 - reserve);
    settings.setDiskUsageWarnThreshold(1 - 2 * reserve);
    settings.setDiskLowWaterMarkUsageThreshold(1 - 1.5f * reserve);
    settings.setDiskCheckInterval(1_000);
  }
}
