package coref.workers.stragglers;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * A node that is starved in the stage under way.
 *
 * @param node its place in the view
 * @param usualNanos how long half of its row has taken; in a replay, its own CPU time
 * @param lateNanos the time since then
 * @param leftNanos how long it may yet need
 */
public record Straggler(int node, long usualNanos, long lateNanos, long leftNanos) {
  /** The least by which it is slower than its row. */
  public double slowness() {
    return 1 + lateNanos / (usualNanos + 1.0);
  }

  public void writeTo(ByteWriter out) {
    out.varint(node).varint(usualNanos).varint(lateNanos).varint(leftNanos);
  }

  public static Straggler read(ByteReader in) {
    return new Straggler(in.count(), in.varint(), in.varint(), in.varint());
  }
}
