package coref.distributor;

import coref.distributor.PreemptibleWorkers.PreemptedException;
import coref.distributor.PreemptibleWorkers.PreemptionSignal;
import coref.distributor.disk.MergeTiming;
import coref.distributor.maintenance.ExpansionSchedule;
import coref.distributor.maintenance.ExpansionSchedule.Waiting;
import coref.store.log.Cut;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The epochs that nobody waits for: the queued expansions, the merges that are owed, and the slices
 * of the idle search, in that order.
 *
 * <p>Each is abandoned in any of its stages as soon as other work comes. Nobody has asked for it,
 * so one that fails is no failed {@link AttemptLog attempt}: it quarantines nothing and deposes
 * nobody. See journal/idle-work-yields.md.
 */
record IdleWork(
    EpochBuilder builder,
    ExpansionSchedule expansions,
    IdleSearchScheduler search,
    SnapshotPublisher publisher,
    Leftovers leftovers) {
  private static final Logger LOG = LoggerFactory.getLogger(IdleWork.class);

  /** What unpublished attempts have stored. */
  interface Leftovers {
    void discard() throws DeposedException;
  }

  /** One piece of idle work. */
  interface Job {
    /** For the log. */
    String name();

    /** The next snapshot, or nothing if that is not worth publishing. */
    Optional<Manifest> build(EpochWorkers.Factory workers) throws IOException;

    /** Called with what {@link #build} gave, once that is published. */
    default void finished(Optional<Manifest> published) throws DeposedException {}

    void failed(Throwable failure) throws DeposedException;
  }

  /**
   * Does one piece of work, if any is due, and returns whether it was.
   *
   * @param cut taken after the base was published, and with nothing new in it
   */
  boolean advance(Manifest base, Cut cut, PreemptionSignal signal)
      throws IOException, DeposedException, InterruptedException {
    Optional<Job> job = nextDue(base, cut);
    if (job.isPresent()) {
      run(job.get(), new PreemptibleWorkers(builder.workers(), signal));
    }
    return job.isPresent();
  }

  private Optional<Job> nextDue(Manifest base, Cut cut) throws IOException, DeposedException {
    if (base.resolution().settled() && expansions.isDue(base, Waiting.NOTHING)) {
      return Optional.of(expand(base, cut));
    }
    return builder.isCompactionDue(base)
        ? Optional.of(merge(base, cut))
        : search.nextSlice(base, cut);
  }

  private void run(Job job, PreemptibleWorkers workers)
      throws IOException, DeposedException, InterruptedException {
    Optional<Manifest> next = Optional.empty();
    boolean finished = false;
    try {
      next = job.build(workers);
      finished = true;
    } catch (PreemptedException e) {
      LOG.info("{}: abandoned for other work", job.name());
    } catch (IOException | RuntimeException | VirtualMachineError e) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedException();
      }
      job.failed(e);
    }
    if (next.isPresent()) {
      publisher.publish(next.get());
    } else if (workers.mayHaveStored()) {
      leftovers.discard();
    }
    if (finished) {
      job.finished(next);
    }
  }

  private Job expand(Manifest base, Cut cut) {
    return new Job() {
      @Override
      public String name() {
        return "queued expansions";
      }

      @Override
      public Optional<Manifest> build(EpochWorkers.Factory workers) throws IOException {
        return Optional.of(builder.buildExpansions(base, cut, workers));
      }

      @Override
      public void finished(Optional<Manifest> published) throws DeposedException {
        search.epochPublished();
        expansions.epochPublished(base, Waiting.NOTHING, published.orElseThrow());
      }

      @Override
      public void failed(Throwable failure) {
        LOG.warn("the queued expansions failed, and get an ordinary epoch: {}", failure.toString());
        expansions.failedAlone();
      }
    };
  }

  private Job merge(Manifest base, Cut cut) {
    return new Job() {
      @Override
      public String name() {
        return "idle merges";
      }

      @Override
      public Optional<Manifest> build(EpochWorkers.Factory workers) throws IOException {
        return Optional.of(builder.buildMerges(base, cut, workers)).filter(MergeTiming::hasMerged);
      }

      @Override
      public void failed(Throwable failure) {
        LOG.warn(
            "the merges of an idle service failed, and will be repeated: {}", failure.toString());
        builder.mergesFailed();
      }
    };
  }
}
