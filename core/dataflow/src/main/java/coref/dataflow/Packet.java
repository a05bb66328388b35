package coref.dataflow;

import java.io.Serializable;
import java.util.Comparator;

/** Messages of one channel from one shard to another, back to back: the unit of an exchange. */
public record Packet(int from, int to, int channel, int sequence, byte[] bytes)
    implements Serializable {

  /** The order in which a stage reads its packets, however they arrived. */
  public static final Comparator<Packet> ORDER =
      Comparator.comparingInt(Packet::from).thenComparingInt(Packet::sequence);
}
