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
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Scores each offer against its candidate, exactly, before anything moves. An edge is worth
 * following if the two would merge, or if the holders of the shared key would rather change sides.
 */
record Score(Context context) implements Stage {
  /** The cap on a super-entity: a host takes no more than this many bytes of visitors a round. */
  private static final long VISITOR_BYTES = 8 << 20;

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
                long gain = gain(ours, theirs, copy, effort);
                if (gain > 0) {
                  edges.add(new Edge(copy.entity(), host, copy.key(), room > 0 ? gain : 0));
                  room -= copy.row().length;
                }
              }
              edges.forEach(edge -> edge.send(edge.visitor(), mail));
              edges.stream().max(Edge.WEAKEST_FIRST).ifPresent(best -> best.send(host, mail));
              tally.add(Counts.EDGES, edges.size());
            });
    Counts.add(effort, tally);
  }

  private static long gain(Side host, Side visitor, Offer.Copy copy, Effort effort) {
    effort.score(Math.min(host.summary.size(), visitor.summary.size()));
    long merge = host.summary.gain(visitor.summary);
    if (merge > 0 || !copy.close()) {
      return merge;
    }
    long key = copy.key();
    return Math.max(
        visitor.gainOfLeaving(key, host, effort), host.gainOfLeaving(key, visitor, effort));
  }

  /** One end of an edge. */
  private static final class Side {
    private final Model model;
    private final StoredEntity entity;
    private final Summary summary;
    private Long2ObjectMap<Holders> holders;

    /** The parts with a key, and how firmly they are held; no summary if that is all or none. */
    private record Holders(Summary summary, long held) {}

    Side(StoredEntity entity, Model model) {
      this.model = model;
      this.entity = entity;
      this.summary = entity.summary();
    }

    long gainOfLeaving(long key, Side other, Effort effort) {
      if (summary.size() == 1) {
        return 0;
      }
      if (holders == null) {
        holders = new Long2ObjectOpenHashMap<>(2);
      }
      Holders leaving = holders.computeIfAbsent(key, (long absent) -> holdersOf(key));
      if (leaving.summary == null) {
        return 0;
      }
      effort.score(Math.min(leaving.summary.size(), other.summary.size()));
      long gain = other.summary.gain(leaving.summary);
      return gain > 0 ? gain - leaving.held : 0;
    }

    private Holders holdersOf(long key) {
      List<Part> some = new ArrayList<>(entity.parts());
      some.removeIf(part -> !part.holds(key));
      if (some.isEmpty() || some.size() == entity.parts().size()) {
        return new Holders(null, 0);
      }
      Summary sum = Whole.of(some, model).summary();
      return new Holders(sum, summary.hold(sum));
    }
  }
}
