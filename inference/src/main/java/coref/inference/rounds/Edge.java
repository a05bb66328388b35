package coref.inference.rounds;

import coref.inference.stage.Mail;
import coref.model.Model;
import java.util.Comparator;

/**
 * What a visitor and a host would gain by being sampled together.
 *
 * @param gain positive, or 0 if the host has no room for the visitor in this round
 */
record Edge(long visitor, long host, long key, long gain) {
  /**
   * A total order that both ends agree on. Among gains of the same whole nats the lowest host wins,
   * as it does in the key index, so that many like pieces all make for one of them.
   */
  static final Comparator<Edge> WEAKEST_FIRST =
      Comparator.comparingLong((Edge edge) -> (edge.gain + Model.NAT - 1) / Model.NAT)
          .thenComparingLong(edge -> -edge.host)
          .thenComparingLong(Edge::visitor);

  /** Tells one of the two ends. */
  void send(long end, Mail mail) {
    mail.send(Channels.EDGES, end)
        .fixed64(end)
        .fixed64(visitor)
        .fixed64(host)
        .fixed64(key)
        .varint(gain);
  }

  /** By the end that is told. */
  static Groups<Edge> receive(Mail mail) {
    Groups<Edge> edges = new Groups<>();
    mail.receive(
        Channels.EDGES,
        in ->
            edges.add(
                in.fixed64(), new Edge(in.fixed64(), in.fixed64(), in.fixed64(), in.varint())));
    return edges;
  }
}
