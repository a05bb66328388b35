package coref.inference.rounds;

import coref.inference.hierarchy.Part;
import coref.inference.hierarchy.StoredEntity;
import coref.inference.hierarchy.Whole;
import coref.inference.sampler.Effort;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.Model;
import coref.model.Summary;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Scores each offer against its candidate, exactly, before anything moves. An edge is worth
 * following if the two would merge, or if the holders of a shared key would rather change sides.
 */
record Score(Context context) implements Stage {
  /** The cap on a super-entity: a host takes no more than this many bytes of visitors a round. */
  private static final long VISITOR_BYTES = 8 << 20;

  /** How many sub-entities of each side are tried for one offer. */
  private static final int SUB_ENTITIES = 3;

  /** The best that can be gained, and the key that leads to it. */
  private record Prospect(long key, long gain) {
    Prospect or(Prospect other) {
      return other.gain > gain ? other : this;
    }
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Model model = context.model();
    Effort effort = new Effort();
    Offer.Copy.receive(mail)
        .drain(
            (host, copies) -> {
              StoredEntity stored = context.load(host, shard, model);
              if (stored == null) {
                return; // Two keys shared a row of the index, and one named a retired entity.
              }
              Side ours = new Side(stored, model);
              List<Edge> edges = new ArrayList<>();
              long room = VISITOR_BYTES;
              copies.sort(Comparator.comparingLong(Offer.Copy::entity));
              for (Offer.Copy copy : copies) {
                Side theirs = new Side(context.entity(copy.entity(), copy.row(), model), model);
                Prospect best = prospect(ours, theirs, copy, effort);
                if (best.gain > 0) {
                  edges.add(new Edge(copy.entity(), host, best.key, room > 0 ? best.gain : 0));
                  room -= copy.row().length;
                }
              }
              edges.forEach(edge -> edge.send(edge.visitor(), mail));
              edges.stream().max(Edge.WEAKEST_FIRST).ifPresent(best -> best.send(host, mail));
              tally.add(Counts.EDGES, edges.size());
            });
    Counts.add(effort, tally);
  }

  private static Prospect prospect(Side host, Side visitor, Offer.Copy copy, Effort effort) {
    effort.score(Math.min(host.summary.size(), visitor.summary.size()));
    Prospect merge = new Prospect(copy.key(), host.summary.gain(visitor.summary));
    if (merge.gain > 0 || !copy.close() || host.summary.size() + visitor.summary.size() == 2) {
      return merge;
    }
    long[] keys = Part.keysOf(visitor.entity.parts());
    return merge
        .or(visitor.defection(keys, host, effort))
        .or(host.defection(keys, visitor, effort));
  }

  /** One end of an edge. */
  private static final class Side {
    private final Model model;
    private final StoredEntity entity;
    private final Summary summary;

    /** For each key, the parts that hold it, one bit each. Sealing keeps parts few enough. */
    private Long2LongMap holders;

    private final Long2ObjectMap<SubEntity> subEntities = new Long2ObjectOpenHashMap<>(0);

    /** Some of the parts, and how firmly the rest hold them. */
    private record SubEntity(Summary summary, long held) {}

    Side(StoredEntity entity, Model model) {
      this.model = model;
      this.entity = entity;
      this.summary = entity.summary();
    }

    /** The best of a few moves to the other side, each of the holders of one shared key. */
    Prospect defection(long[] keys, Side other, Effort effort) {
      Prospect best = new Prospect(0, 0);
      LongSet tried = new LongArraySet();
      for (int i = 0; i < keys.length && summary.size() > 1 && tried.size() < SUB_ENTITIES; i++) {
        long parts = holdersOf(keys[i]);
        if (isWorthTrying(parts) && other.holdersOf(keys[i]) != 0 && tried.add(parts)) {
          SubEntity leaving = subEntities.computeIfAbsent(parts, this::subEntity);
          effort.score(Math.min(leaving.summary.size(), other.summary.size()));
          long gain = other.summary.gain(leaving.summary);
          best = best.or(new Prospect(keys[i], gain > 0 ? gain - leaving.held : 0));
        }
      }
      return best;
    }

    /** Some but not all; and in a large entity one sealed part, since sums of them are dear. */
    private boolean isWorthTrying(long parts) {
      int count = Long.bitCount(parts);
      return count > 0 && count < entity.parts().size() && (count == 1 || summary.size() <= 256);
    }

    private long holdersOf(long key) {
      if (holders == null) {
        holders = new Long2LongOpenHashMap();
        for (int part = 0; part < entity.parts().size(); part++) {
          for (long held : entity.parts().get(part).keys()) {
            holders.put(held, holders.get(held) | (1L << part));
          }
        }
      }
      return holders.get(key);
    }

    private SubEntity subEntity(long parts) {
      List<Part> some = new ArrayList<>();
      for (long left = parts; left != 0; left &= left - 1) {
        some.add(entity.parts().get(Long.numberOfTrailingZeros(left)));
      }
      Summary sum = Whole.of(some, model).summary();
      return new SubEntity(sum, summary.hold(sum));
    }
  }
}
