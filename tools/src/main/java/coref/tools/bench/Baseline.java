package coref.tools.bench;

import coref.inference.context.Settings;
import coref.inference.context.Settings.Placement;
import coref.inference.sampler.Tactics;
import java.util.Locale;

/** The search that ships, and the ones that it is measured against. */
public enum Baseline {
  STANDARD(Tactics.STANDARD, Placement.EDGES),
  ZERO_TEMPERATURE(new Tactics(true, true, 0, 1), Placement.EDGES),
  LONG_ANNEALING(new Tactics(true, true, 4, 20), Placement.EDGES),
  NO_SUB_ENTITIES(new Tactics(true, false, 1, 1), Placement.EDGES),
  NO_SUPER_ENTITIES(Tactics.STANDARD, Placement.NAMES),
  RANDOM_PLACEMENT(Tactics.STANDARD, Placement.RANDOM),
  /** One worker owns everything: what distribution has to live up to. */
  ONE_WORKER(Tactics.STANDARD, Placement.RANDOM),
  /** The paper's proposals, on one worker so that placement does not hold them back too. */
  UNIFORM_PROPOSALS(new Tactics(false, true, 0, 50), Placement.RANDOM),
  /** The paper's flat model: uniform moves of mentions, and random placement. */
  PAPER(new Tactics(false, false, 1, 50), Placement.RANDOM);

  @SuppressWarnings("ImmutableEnumChecker") // A record of primitives.
  private final Tactics tactics;

  private final Placement placement;

  Baseline(Tactics tactics, Placement placement) {
    this.tactics = tactics;
    this.placement = placement;
  }

  /** One round an epoch, so that there is a whole assignment to look at after each. */
  public Settings settings(long seed) {
    return new Settings(
        seed,
        tactics,
        placement,
        1,
        Settings.STANDARD.sliceMentions(),
        Settings.STANDARD.taskBytes());
  }

  public int shards(int available) {
    return this == ONE_WORKER || this == UNIFORM_PROPOSALS ? 1 : available;
  }

  /** Whether it knows when it is done. Random placement never does. */
  public boolean settles() {
    return placement == Placement.EDGES;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
