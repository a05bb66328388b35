package coref.inference.sampler;

import java.io.Serializable;

/**
 * How a worker searches. Anything but {@link #STANDARD} is a baseline to measure against.
 *
 * @param informed whether candidates come from the blocking index, or uniformly as in the paper
 * @param subEntities whether groups of mentions move as one, in merges and splits too
 * @param temperature where annealing starts, in nats; 0 for a greedy search
 * @param sweeps how many times each mention is visited while the temperature falls to zero
 * @param reheats whether entities that have settled are annealed once more, keeping only gains
 */
public record SamplerSettings(
    boolean informed, boolean subEntities, double temperature, int sweeps, boolean reheats)
    implements Serializable {

  public static final SamplerSettings STANDARD = new SamplerSettings(true, true, 1, 1);

  /** The idle search has the time to start this many times hotter, and to anneal longer. */
  private static final int IDLE_TEMPERATURE = 3;

  private static final int IDLE_SWEEPS = 5;

  public SamplerSettings(boolean informed, boolean subEntities, double temperature, int sweeps) {
    this(informed, subEntities, temperature, sweeps, false);
  }

  /** The same for the idle search. Greedy settings stay greedy. */
  public SamplerSettings forIdleSearch() {
    return new SamplerSettings(
        informed,
        subEntities,
        IDLE_TEMPERATURE * temperature,
        IDLE_SWEEPS * sweeps,
        temperature > 0);
  }
}
