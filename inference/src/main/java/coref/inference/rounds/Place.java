package coref.inference.rounds;

import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Table;
import coref.inference.stage.Tally;
import java.util.Collections;

/**
 * Gives each entity with an edge to exactly one owner. Only its home decides, and it sends exactly
 * one visit: to the host of its strongest edge, or to itself if that edge leads here.
 *
 * <p>So a super-entity is a host and its visitors: a star, which cannot chain. The strongest edge
 * of any neighbourhood finds its host at home, so every round makes progress.
 */
record Place(Context context) implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Table entities = context.tables().entities();
    Edge.receive(mail)
        .drain(
            (entity, edges) -> {
              Edge best = Collections.max(edges, Edge.WEAKEST_FIRST);
              boolean leaves = best.host() != entity && best.gain() > 0;
              long[] otherKeys =
                  edges.stream()
                      .filter(edge -> edge.host() != entity && !(leaves && edge.equals(best)))
                      .mapToLong(Edge::key)
                      .toArray();
              if (leaves) {
                byte[] row = shard.get(entities, entity);
                new Visit(entity, row, best.key(), best.gain(), otherKeys)
                    .travel(best.host(), shard, mail, tally);
              } else {
                new Visit(entity, new byte[0], 0, 0, otherKeys).send(entity, mail);
              }
            });
  }
}
