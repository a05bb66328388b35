package coref.tools.bench;

import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.evaluation.SearchLoss;
import java.util.List;
import java.util.Map;

/**
 * What a run found. It counts only if {@code failures} is empty. What was not measured is null.
 *
 * @param base loading what the service lacked before the first timed day
 * @param preparation the part of the base's time in which this client had yet to send anything
 * @param total the timed days together
 * @param queries the latencies during the timed days: of all questions, and of each kind
 * @param searchLoss after the last day; of several clients, the first measures it
 * @param passed the checks that held, in words
 */
public record BenchResult(
    CorpusSpec recipe,
    int cores,
    CatchUpResult base,
    BasePreparation preparation,
    List<CatchUpResult> days,
    CatchUpResult total,
    Map<String, Percentiles> queries,
    List<QueryCosts.Cost> queryCosts,
    EpochBreakdown epochs,
    FreshnessResult paced,
    List<QualityCheck.SliceScores> quality,
    SearchLoss searchLoss,
    List<String> passed,
    List<String> failures) {

  /**
   * @param generateSeconds to make up the mentions, which a load of real files does not need
   * @param sortSeconds to check, sample and sort them, as {@code coref ingest --base} does too. On
   *     several cores some of that is done while more are made up
   */
  public record BasePreparation(double generateSeconds, double sortSeconds) {}

  /**
   * From the first byte until a settled snapshot held it all.
   *
   * @param beganAt milliseconds since 1970, to find it in the nodes' logs
   * @param coreSeconds all cores for all that time, or the CPU time used if that was more
   * @param cpuSeconds zero if the service's processes are out of sight
   */
  public record CatchUpResult(
      String name,
      long beganAt,
      long mentions,
      double seconds,
      double ingestSeconds,
      long epochs,
      double coreSeconds,
      double cpuSeconds,
      double mentionsPerCoreSecond) {

    static CatchUpResult sum(String name, List<CatchUpResult> parts) {
      long mentions = parts.stream().mapToLong(CatchUpResult::mentions).sum();
      double coreSeconds = parts.stream().mapToDouble(CatchUpResult::coreSeconds).sum();
      return new CatchUpResult(
          name,
          parts.get(0).beganAt,
          mentions,
          parts.stream().mapToDouble(CatchUpResult::seconds).sum(),
          parts.stream().mapToDouble(CatchUpResult::ingestSeconds).sum(),
          parts.stream().mapToLong(CatchUpResult::epochs).sum(),
          coreSeconds,
          parts.stream().mapToDouble(CatchUpResult::cpuSeconds).sum(),
          mentions / coreSeconds);
    }
  }

  /**
   * With ingest at a steady rate: the time from acknowledgement until a query finds the mention.
   */
  public record FreshnessResult(
      int mentionsPerSecond, Percentiles freshness, Map<String, Percentiles> queries) {}
}
