package coref.model.tuning;

import coref.model.comparison.FixedPoint;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the most probable {@link Calibration} for some answers: a logistic regression, by
 * coordinate descent. Its priors keep it near {@link Calibration#WITHOUT_ANSWERS} while the answers
 * are few. The same answers give the same result on any JVM.
 */
@SuppressWarnings("EnumOrdinal")
final class CalibrationFit {
  /** The share of answers that are taken to be wrong. */
  private static final double SLIPS = 0.02;

  // The standard deviations of the normal priors.
  private static final double OFFSET_DEVIATION = 2;
  private static final double LOG_TEMPERATURE_DEVIATION = 0.5;
  private static final double LOG_WEIGHT_DEVIATION = 0.2;

  /** No parameter goes further from its prior's mean, in standard deviations. */
  private static final double MAX_DEVIATIONS = 4;

  private static final double SMALLEST_STEP = 1.0 / 128;
  private static final int MAX_SWEEPS_PER_STEP = 16;

  // The places of the parameters. The weights come first.
  private static final int OFFSET = Evidence.ALL.size();
  private static final int TEMPERATURE = OFFSET + 1;

  private CalibrationFit() {}

  static Calibration of(List<Answer> answers) {
    double[] best = new double[TEMPERATURE + 1];
    for (double step = 1; step >= SMALLEST_STEP; step /= 2) {
      boolean improved = true;
      for (int sweep = 0; improved && sweep < MAX_SWEEPS_PER_STEP; sweep++) {
        double[] next = sweep(best, step, answers);
        improved = !Arrays.equals(next, best);
        best = next;
      }
    }
    return calibration(best);
  }

  /** Tries a step up and a step down for each parameter. */
  private static double[] sweep(double[] start, double step, List<Answer> answers) {
    double[] best = start;
    double least = loss(best, answers);
    for (int i = 0; i < 2 * start.length; i++) {
      double[] trial = best.clone();
      trial[i / 2] += i % 2 == 0 ? step : -step;
      double loss = loss(trial, answers);
      if (loss < least && Math.abs(trial[i / 2]) <= MAX_DEVIATIONS) {
        least = loss;
        best = trial;
      }
    }
    return best;
  }

  /** The parameters are in standard deviations from their priors' means. */
  private static Calibration calibration(double[] parameters) {
    double temperature = (double) Calibration.WITHOUT_ANSWERS.temperature() / FixedPoint.NAT;
    return Calibration.of(
        OFFSET_DEVIATION * parameters[OFFSET],
        temperature * StrictMath.exp(LOG_TEMPERATURE_DEVIATION * parameters[TEMPERATURE]),
        kind -> StrictMath.exp(LOG_WEIGHT_DEVIATION * parameters[kind.ordinal()]));
  }

  private static double loss(double[] parameters, List<Answer> answers) {
    Calibration trial = calibration(parameters);
    double loss = 0;
    for (double parameter : parameters) {
      loss += parameter * parameter / 2;
    }
    for (Answer answer : answers) {
      double same = SLIPS + (1 - 2 * SLIPS) * trial.probability(answer.question());
      loss -= StrictMath.log(answer.same() ? same : 1 - same);
    }
    return loss;
  }
}
