package coref.store.worker;

import coref.inference.dataflow.Workers;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.List;

/** The workers of one attempt at an epoch. Each stage is a {@link ShardTask} for every shard. */
public interface EpochWorkers extends Workers, AutoCloseable {
  /** A thread pool, or Spark. */
  interface Factory {
    /** Workers whose shards start as those of this snapshot, for about so many new mentions. */
    EpochWorkers begin(Manifest base, long mentions) throws IOException;
  }

  /** The stages so far. */
  List<StageReport> reports();

  /** Drops the stages' writes and messages. */
  @Override
  void close();
}
