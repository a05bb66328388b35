package coref.replication.replicas;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * Names one plan of one distributor.
 *
 * @param term a random number that the distributor drew when it took over, or 0 for none
 */
public record PlanStamp(long term, long version) {
  public static final PlanStamp NONE = new PlanStamp(0, 0);

  ByteWriter writeTo(ByteWriter out) {
    return out.fixed64(term).varint(version);
  }

  static PlanStamp read(ByteReader in) {
    return new PlanStamp(in.fixed64(), in.varint());
  }
}
