package coref.store.worker;

import coref.dataflow.Workers;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** The workers of one attempt at an epoch. Each stage is a {@link ShardTask} for every shard. */
public interface EpochWorkers extends Workers, AutoCloseable {
  /** For each shard. From there on an epoch may be a day's, whose tables are read ahead. */
  long MAX_LIGHT_MENTIONS = 1000;

  /** A thread pool, or a cluster's resident workers. */
  interface Factory {
    /** Workers whose shards start as those of this snapshot, for about so many new mentions. */
    EpochWorkers begin(Manifest base, long mentions) throws IOException;

    /**
     * The input of the attempt that an earlier distributor has left unfinished. If the next attempt
     * runs the same stages on the same base, the workers answer with the results that they have.
     */
    default Optional<EpochInput> unfinished() {
      return Optional.empty();
    }

    /**
     * The workers keep the next attempt for a successor, even once it is closed: until {@link
     * #release}, or until another attempt runs more than one stage.
     */
    default void keepForSuccessor(EpochInput input) {}

    /** The attempt that is kept, and under way, has a further cut. */
    default void amendKept(EpochInput input) {}

    /** The epoch is published, or has failed. */
    default void release() {}

    /** How many tasks the workers can run at once, or 0 if that is not known. */
    default int cores() {
      return 0;
    }

    /** How many tasks of a {@linkplain coref.dataflow.Stage#isLight light} stage share a core. */
    default int lightTasksPerCore() {
      return 1;
    }

    /**
     * While a caller waits for other processes: a figure that changes whenever those get anywhere.
     * Empty while the work is this process's own.
     */
    default OptionalLong remoteProgress() {
      return OptionalLong.empty();
    }
  }

  /** The stages so far. */
  List<StageReport> reports();

  /** Drops the stages' writes and messages. */
  @Override
  void close();
}
