package coref.inference.rounds;

import coref.inference.stage.Mail;
import java.util.Comparator;

/**
 * What a visitor and a host would gain by being sampled together.
 *
 * @param gain positive, or 0 if the host has no room for the visitor in this round
 */
record Edge(long visitor, long host, long key, long gain) {
  /** A total order that both ends agree on. */
  static final Comparator<Edge> WEAKEST_FIRST =
      Comparator.comparingLong(Edge::gain)
          .thenComparingLong(Edge::visitor)
          .thenComparingLong(Edge::host);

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
