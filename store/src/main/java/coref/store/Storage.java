package coref.store;

/** All that is durable: on BookKeeper and ZooKeeper in a cluster, in one folder otherwise. */
public interface Storage extends AutoCloseable {
  IngestLog log();

  Blobs blobs();

  EpochPointer pointer();

  @Override
  void close();
}
