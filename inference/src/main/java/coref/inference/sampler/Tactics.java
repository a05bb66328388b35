package coref.inference.sampler;

import java.io.Serializable;

/**
 * How a worker searches. Anything but the two constants is a baseline to measure against.
 *
 * @param informed whether candidates come from the key index, or uniformly as in the paper
 * @param subEntities whether groups of mentions move as one, in merges and splits too
 * @param temperature where annealing starts, in nats; 0 for a greedy search
 * @param sweeps how many times each mention is visited while the temperature falls to zero
 * @param reheats whether entities that have settled are annealed once more, keeping only gains
 */
public record Tactics(
    boolean informed, boolean subEntities, double temperature, int sweeps, boolean reheats)
    implements Serializable {

  public static final Tactics STANDARD = new Tactics(true, true, 1, 1);

  /** For the idle search, which has the time. */
  public static final Tactics REHEATING = new Tactics(true, true, 3, 5, true);

  public Tactics(boolean informed, boolean subEntities, double temperature, int sweeps) {
    this(informed, subEntities, temperature, sweeps, false);
  }
}
