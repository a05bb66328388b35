package coref.inference.stages.rebuild;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.inference.context.RoundContext;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.ShardLookup;
import coref.model.Model;
import coref.model.Summary;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.Serializable;

/**
 * Finds the mentions whose surviving body is not the party that their entity lists. A lost
 * correction leaves an older body, and the entity's id must not open that. The entity's row still
 * has the summary of the lost body, unless that is part of a collapsed sub-entity.
 *
 * @param context has the model that the entities were written under. Null if that cannot be read
 */
public record ReplacedBodyCheck(RoundContext context) implements Serializable {
  public static final ReplacedBodyCheck NONE = new ReplacedBodyCheck(null);

  /** Tells an entity the surviving body of a member whose rows are known to be out of date. */
  record Survivor(long handle, byte[] body) {
    static final Channel<Survivor> CHANNEL =
        Channel.of(
            "surviving_bodies",
            (it, out) -> out.fixed64(it.handle).bytes(it.body),
            in -> new Survivor(in.fixed64(), in.bytes()));
  }

  void ask(long entity, long handle, byte[] body, Exchange exchange) {
    if (context != null) {
      exchange.send(Survivor.CHANNEL, entity, new Survivor(handle, body));
    }
  }

  /** Returns the handles of those that were asked about, and are somebody else. */
  LongSet findStrangers(Shard home, Exchange exchange) {
    LongSet strangers = new LongOpenHashSet();
    exchange.forEachKey(
        Survivor.CHANNEL,
        (id, survivors) -> {
          Model model = context.model();
          StoredEntity entity = context.load(id, home, model);
          for (Survivor survivor : survivors) {
            Summary body = model.summarize(ShardLookup.mentionOf(survivor.body));
            // Even a copy of itself may not attract a body, such as that of a bare common name.
            long least = Math.min(0, body.gain(body));
            if (entity != null
                && entity.units().stream()
                    .anyMatch(
                        unit ->
                            unit.handle() == survivor.handle
                                && unit.summary().gain(body) < least)) {
              strangers.add(survivor.handle);
            }
          }
        });
    return strangers;
  }
}
