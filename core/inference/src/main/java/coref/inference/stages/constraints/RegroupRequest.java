package coref.inference.stages.constraints;

import coref.dataflow.Channel;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * Tells a mention to leave its entity, and to start in a group with these constraints.
 *
 * @param center the entity at whose home shard the group is sampled, with all the entities that its
 *     mentions came from
 */
record RegroupRequest(long[] constraints, Group group, long center) {
  static final Channel<RegroupRequest> CHANNEL =
      Channel.of(
          "regroup_requests",
          (it, out) -> it.group.writeTo(out.longs(it.constraints)).fixed64(it.center),
          in -> new RegroupRequest(in.longs(), Group.read(in), in.fixed64()));

  /** Tells an entity the center at which some of its mentions are regrouped, to follow them. */
  static final Channel<Long> ENTITY_REQUESTS = Channel.ofLong("regrouped_entity_requests");

  /**
   * A must-link group, as the {@link RegroupPlan} has it.
   *
   * @param anchor the entity that it has to join, or {@link coref.inference.schema.EntityIds#NONE}
   * @param complete false if further steps bring more of its mentions
   */
  record Group(int number, long anchor, boolean complete) {
    ByteWriter writeTo(ByteWriter out) {
      return out.varint(number).fixed64(anchor).varint(complete ? 1 : 0);
    }

    static Group read(ByteReader in) {
      return new Group(in.count(), in.fixed64(), in.varint() == 1);
    }
  }
}
