package coref.cluster.shifts;

import coref.inference.stage.Packet;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.model.ByteReader;
import coref.store.Segment;
import coref.store.epoch.ShardTask;
import coref.store.epoch.Site;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** What the tasks of one step do on their executors. */
sealed interface Work extends Serializable {
  String name();

  /**
   * Carries out one task's order, and returns the outcome of each shard that it ran.
   *
   * @param mayBegin is asked before each shard but the first, since another node may have taken it
   */
  List<Outcome> run(Order order, Site site, Exchange exchange, IntPredicate mayBegin)
      throws IOException, InterruptedException;

  /** A stage. {@link Routes} says what the partitions of its shuffle file hold. */
  record RunStage(Stage stage, Routes routes) implements Work {
    @Override
    public String name() {
      return stage.name();
    }

    @Override
    public List<Outcome> run(Order order, Site site, Exchange exchange, IntPredicate mayBegin)
        throws IOException, InterruptedException {
      Map<Integer, List<Packet>> mail = exchange.receive(order, Packet::to);
      int[] partitions = routes.partitions();
      List<Outcome> outcomes = new ArrayList<>();
      for (int place = 0; place < order.parts().size(); place++) {
        int shard = order.parts().get(place);
        if (place > 0 && !mayBegin.test(shard)) {
          continue;
        }
        Order.Rows rows = order.rows().get(place);
        List<Segment> base = Segment.read(new ByteReader(rows.segments()));
        ShardTask.Result result =
            new ShardTask(stage, new Sharding(routes.shards()), shard, base)
                .run(
                    site,
                    exchange.writes(Block.unpack(rows.writes()), order.patience()),
                    mail.remove(shard));
        Outcome outcome = Outcome.of(shard, result);
        boolean relayed = routes.isRelayed(outcome);
        for (Packet packet : result.packets()) {
          int row = routes.row(routes.bundleOf()[packet.to()]);
          exchange.send(relayed ? routes.relayPartition(row) : partitions[packet.to()], packet);
        }
        exchange.keep(routes.writesPartition(outcomes.size()), result.writes());
        outcomes.add(outcome);
      }
      return outcomes;
    }
  }

  /** The middle of two hops. */
  record Relay(Routes routes) implements Work {
    @Override
    public String name() {
      return "Relay";
    }

    @Override
    public List<Outcome> run(Order order, Site site, Exchange exchange, IntPredicate mayBegin)
        throws IOException, InterruptedException {
      char[] bundleOf = routes.bundleOf();
      int[] partitions = routes.partitions();
      exchange
          .receive(
              order,
              packet -> routes.relay(bundleOf[packet.from()], routes.row(bundleOf[packet.to()])))
          .values()
          .stream()
          .flatMap(List::stream)
          .forEach(packet -> exchange.send(partitions[packet.to()], packet));
      return List.of();
    }
  }

  /** Does nothing. But as the first task of the next shuffle, it ends the last. */
  record Sweep() implements Work {
    @Override
    public String name() {
      return "Sweep";
    }

    @Override
    public List<Outcome> run(Order order, Site site, Exchange exchange, IntPredicate mayBegin) {
      return List.of();
    }
  }
}
