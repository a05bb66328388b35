package coref.inference.sampler;

import java.io.Serializable;

/**
 * How a worker searches. Anything but {@link #STANDARD} is a baseline to measure against.
 *
 * @param informed whether candidates come from the key index, or uniformly as in the paper
 * @param subEntities whether groups of mentions move as one, in merges and splits too
 * @param temperature where annealing starts, in nats; 0 for a greedy search
 * @param sweeps how many times each mention is visited while the temperature falls to zero
 */
public record Tactics(boolean informed, boolean subEntities, double temperature, int sweeps)
    implements Serializable {

  public static final Tactics STANDARD = new Tactics(true, true, 1, 1);
}
