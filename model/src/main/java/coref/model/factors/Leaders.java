package coref.model.factors;

import coref.model.factors.Ballot.Entry;
import java.util.Arrays;

/**
 * A slot's commonest values in order, each linked to one before it. They explain all the others.
 */
final class Leaders {
  static final Leaders NONE = of();

  private final Entry[] ranked;

  /** By rank; null for the first. */
  private final Link[] links;

  private Leaders(Entry[] ranked) {
    this.ranked = ranked;
    this.links = new Link[ranked.length];
  }

  /** Of entries that hold their links already. */
  static Leaders of(Entry... ranked) {
    Leaders leaders = new Leaders(ranked);
    for (int rank = 1; rank < ranked.length; rank++) {
      leaders.links[rank] = ranked[rank].link;
    }
    return leaders;
  }

  /** The leaders under a new ranking: these very ones if it is the same. */
  Leaders after(Entry[] ranking, Noise noise) {
    int unchanged = Arrays.mismatch(ranking, ranked);
    if (unchanged < 0) {
      return this;
    }
    Leaders after = new Leaders(ranking);
    for (int rank = 1; rank < ranking.length; rank++) {
      after.links[rank] = rank < unchanged ? links[rank] : after.link(ranking[rank], rank, noise);
    }
    return after;
  }

  Value first() {
    return ranked.length == 0 ? null : ranked[0].value;
  }

  /** A value's best link; null for the first leader's. */
  Link explain(Entry entry, Noise noise) {
    for (int rank = 0; rank < ranked.length; rank++) {
      if (ranked[rank] == entry) {
        return links[rank];
      }
    }
    return link(entry, ranked.length, noise);
  }

  /** What the others pay for being as common as they are. */
  long rivalry(long mentions, Noise noise) {
    long sum = 0;
    for (int rank = 1; rank < ranked.length; rank++) {
      sum += noise.rivalry(links[rank].relation(), ranked[rank].count, mentions);
    }
    return sum;
  }

  /** The best link to one of the first few. */
  private Link link(Entry entry, int few, Noise noise) {
    Link[] options = new Link[few];
    for (int rank = 0; rank < few; rank++) {
      options[rank] = entry.compareWith(ranked[rank], noise);
      if (options[rank].relation() == Relation.PART
          && options[rank].evidence() >= entry.value.weight
          && !Link.dissents(links[rank])) {
        // None can do better.
        return options[rank];
      }
    }
    Link best = null;
    for (int rank = 0; rank < few; rank++) {
      Link link = options[rank].after(links[rank]);
      if ((best == null || noise.score(link) > noise.score(best))
          && !(link.relation() == Relation.REFINEMENT && isTaken(rank, options, noise))) {
        best = link;
      }
    }
    return best == null ? Link.CONFLICT : best;
  }

  /** Whether a rival fits a vague leader too: "J. Smith" may be John or Jane, but not both. */
  private boolean isTaken(int vague, Link[] options, Noise noise) {
    for (int rank = 0; rank < options.length; rank++) {
      if (options[rank].relation().isRivalry()
          && !ranked[rank].compareWith(ranked[vague], noise).relation().isNoise()) {
        return true;
      }
    }
    return false;
  }
}
