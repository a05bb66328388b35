package coref.tools.bench;

import coref.inference.context.InferenceSettings;
import coref.inference.context.InferenceSettings.PlacementStrategy;
import coref.inference.sampler.SamplerSettings;
import java.util.Locale;

/** The search that ships, and the ones that it is measured against. */
public enum Baseline {
  STANDARD(SamplerSettings.STANDARD, PlacementStrategy.EDGES),
  ZERO_TEMPERATURE(new SamplerSettings(true, true, 0, 1), PlacementStrategy.EDGES),
  LONG_ANNEALING(new SamplerSettings(true, true, 4, 20), PlacementStrategy.EDGES),
  NO_SUB_ENTITIES(new SamplerSettings(true, false, 1, 1), PlacementStrategy.EDGES),
  NO_SUPER_ENTITIES(SamplerSettings.STANDARD, PlacementStrategy.NAMES),
  RANDOM_PLACEMENT(SamplerSettings.STANDARD, PlacementStrategy.RANDOM),
  /** One worker owns everything: what distribution has to live up to. */
  ONE_WORKER(SamplerSettings.STANDARD, PlacementStrategy.RANDOM),
  /** The paper's proposals, on one worker so that placement does not hold them back too. */
  UNIFORM_PROPOSALS(new SamplerSettings(false, true, 0, 50), PlacementStrategy.RANDOM),
  /** The paper's flat model: uniform moves of mentions, and random placement. */
  PAPER(new SamplerSettings(false, false, 1, 50), PlacementStrategy.RANDOM);

  @SuppressWarnings("ImmutableEnumChecker") // A record of primitives.
  private final SamplerSettings samplerSettings;

  private final PlacementStrategy placement;

  Baseline(SamplerSettings samplerSettings, PlacementStrategy placement) {
    this.samplerSettings = samplerSettings;
    this.placement = placement;
  }

  /** One round an epoch, so that there is a whole assignment to look at after each. */
  public InferenceSettings settings(long seed) {
    return new InferenceSettings(
        seed,
        samplerSettings,
        placement,
        1,
        InferenceSettings.STANDARD.sliceMentions(),
        InferenceSettings.STANDARD.taskBytes());
  }

  public int shards(int available) {
    return this == ONE_WORKER || this == UNIFORM_PROPOSALS ? 1 : available;
  }

  /** Whether it knows when it is done. Random placement never does. */
  public boolean settles() {
    return placement == PlacementStrategy.EDGES;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
