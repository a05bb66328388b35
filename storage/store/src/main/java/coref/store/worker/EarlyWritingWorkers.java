package coref.store.worker;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Workers that ask for {@link EarlySegments} along with one stage.
 *
 * @param isLastChange whether no stage after this one is expected to change the request's family
 */
public record EarlyWritingWorkers(
    Workers workers, Predicate<Stage> isLastChange, Supplier<EarlySegments.Request> request)
    implements Workers {

  @Override
  public Sharding sharding() {
    return workers.sharding();
  }

  @Override
  public Counters run(Stage stage) {
    return workers.run(
        isLastChange.test(stage) ? new RequestingStage(stage, request.get()) : stage);
  }

  private record RequestingStage(Stage stage, EarlySegments.Request request) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      stage.run(shard, exchange, counters);
      EarlySegments.current().ifPresent(early -> early.request(request));
    }

    @Override
    public Channels channels() {
      return stage.channels();
    }

    @Override
    public boolean waitsForStorage() {
      return stage.waitsForStorage();
    }

    @Override
    public String name() {
      return stage.name();
    }
  }
}
