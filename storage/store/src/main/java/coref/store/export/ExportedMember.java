package coref.store.export;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.Mention;
import java.util.stream.LongStream;

/**
 * A mention of an export, with its entity's id and the constraints of the decisions that stand on
 * it.
 */
record ExportedMember(String entity, Mention mention, long[] constraints) {
  /** Its end of each decision. */
  LongStream ends() {
    return LongStream.concat(
        LongStream.of(ConstraintFactor.pairEnds(constraints)),
        LongStream.of(ConstraintFactor.bindingsIn(constraints)));
  }

  void writeTo(ByteWriter out) {
    mention.writeTo(out.string(entity));
    out.longs(constraints);
  }

  static ExportedMember readFrom(ByteReader in) {
    return new ExportedMember(in.string(), Mention.readFrom(in), in.longs());
  }
}
