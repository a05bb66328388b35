package coref.inference.rounds;

import coref.inference.hierarchy.Part;
import coref.inference.hierarchy.Sealing;
import coref.inference.hierarchy.StoredEntity;
import coref.inference.hierarchy.Whole;
import coref.model.Summary;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The commonest super-entity of a day: an old host, and newcomers that simply join it. The sampler
 * would unpack and index all of the host's mentions to come to the same end. This needs only its
 * sum.
 */
final class Joining {
  private Joining() {}

  /**
   * Joins all the visitors to the host, which is first. If the sampler would look any closer, it
   * does nothing and returns false.
   */
  static boolean tryAll(
      List<Visit> visits,
      List<StoredEntity> entities,
      LongSet probes,
      Context context,
      Owner owner) {
    StoredEntity host = entities.get(0);
    List<StoredEntity> newcomers = entities.subList(1, entities.size());
    if (newcomers.isEmpty()
        || !context.lists(host)
        || newcomers.stream().anyMatch(context::lists)) {
      return false;
    }
    List<Part> parts = new ArrayList<>(host.parts());
    long size = host.size();
    for (StoredEntity newcomer : newcomers) {
      parts.addAll(newcomer.parts());
      size += newcomer.size();
    }
    boolean resized = size > 2 && Long.highestOneBit(size) != Long.highestOneBit(host.size());
    if (resized || !Sealing.areFew(parts)) {
      return false;
    }
    Summary sum = host.ownSum();
    long dissent = sum.dissent();
    long gain = 0;
    LongSet keys = new LongOpenHashSet();
    for (int i = 1; i < entities.size(); i++) {
      Summary newcomer = entities.get(i).summary();
      long apart = sum.score() + newcomer.score();
      sum.add(newcomer);
      if (sum.score() <= apart || sum.dissent() > dissent) {
        return false;
      }
      gain += sum.score() - apart;
      entities.get(i).parts().forEach(part -> keys.addAll(LongArrayList.wrap(part.keys())));
    }
    visits.forEach(visit -> keys.removeAll(LongArrayList.wrap(visit.keys())));
    keys.addAll(probes);
    owner.join(host, newcomers, new Whole(parts, sum, false), gain);
    owner
        .postings(host.id(), host.id())
        .tell(Postings.News.HOLDS, keys.toLongArray(), Postings.rank(size), probes::contains);
    return true;
  }
}
