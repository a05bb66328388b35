package coref.cluster.spark;

import coref.inference.stage.Packet;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.model.ByteReader;
import coref.store.Segment;
import coref.store.epoch.ShardTask;
import coref.store.epoch.Site;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What the tasks of one Spark job do on their executors. */
sealed interface Work extends Serializable {
  String name();

  /** Carries out one task's order, and returns each shard's outcome. */
  List<Outcome> run(Order order, Site site, Exchange exchange)
      throws IOException, InterruptedException;

  /**
   * A stage. Its shuffle file has a partition for the mail to each bundle, then one for the relay
   * in each row, and then one for the writes of each of its shards.
   */
  record RunStage(Stage stage, Routes routes) implements Work {
    @Override
    public String name() {
      return stage.name();
    }

    /** Where the writes of the order's first, second ... shard go. */
    int writesPartition(int place) {
      return routes.bundles() + routes.rows() + place;
    }

    @Override
    public List<Outcome> run(Order order, Site site, Exchange exchange)
        throws IOException, InterruptedException {
      Map<Integer, List<Packet>> mail = exchange.receive(order, Packet::to);
      Outcome[] outcomes = new Outcome[order.parts().size()];
      for (int place = 0; place < outcomes.length; place++) {
        int shard = order.parts().get(place);
        Order.Rows rows = order.rows().get(place);
        List<Segment> base = Segment.read(new ByteReader(rows.segments()));
        ShardTask.Result result =
            new ShardTask(stage, new Sharding(routes.shards()), shard, base)
                .run(
                    site,
                    exchange.writes(Block.unpack(rows.writes()), order.patience()),
                    mail.remove(shard));
        outcomes[place] = Outcome.of(result);
        boolean relayed = routes.isRelayed(outcomes[place]);
        for (Packet packet : result.packets()) {
          int to = routes.bundleOf()[packet.to()];
          exchange.send(relayed ? routes.bundles() + routes.row(to) : to, packet);
        }
        exchange.keep(writesPartition(place), result.writes());
      }
      return List.of(outcomes);
    }
  }

  /** The middle of two hops. */
  record Relay(Routes routes) implements Work {
    @Override
    public String name() {
      return "Relay";
    }

    /** The shards whose mail passes through a relay. */
    IntStream senders(int relay) {
      return IntStream.range(0, routes.shards())
          .filter(shard -> routes.relay(routes.bundleOf()[shard], routes.row(relay)) == relay);
    }

    @Override
    public List<Outcome> run(Order order, Site site, Exchange exchange)
        throws IOException, InterruptedException {
      char[] bundleOf = routes.bundleOf();
      exchange
          .receive(
              order,
              packet -> routes.relay(bundleOf[packet.from()], routes.row(bundleOf[packet.to()])))
          .values()
          .stream()
          .flatMap(List::stream)
          .forEach(packet -> exchange.send(routes.column(bundleOf[packet.to()]), packet));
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
    public List<Outcome> run(Order order, Site site, Exchange exchange) {
      return List.of();
    }
  }
}
