package coref.tools.bench;

import coref.dataflow.codec.Hashes;
import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.EntityIds;
import coref.tools.corpus.GroundTruth;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.evaluation.DayEvaluation;
import coref.tools.evaluation.EvaluationSlice;
import coref.tools.evaluation.FalseMerge;
import coref.tools.evaluation.QualityScores;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Judges an export of the base and the days up to the last against the planted truth. */
public final class QualityCheck {
  /** How far each slice's F1 may fall short of resolving from scratch. */
  private static final Map<EvaluationSlice, Double> TOLERANCE =
      Map.of(
          EvaluationSlice.OVERALL,
          0.005,
          EvaluationSlice.DAY,
          0.005,
          EvaluationSlice.TOUCHED,
          0.005,
          EvaluationSlice.REVISED,
          0.02);

  private static final double MAX_RENAMED = 0.001;
  private static final int SHARDS = 64;

  /** B-cubed scores of one slice. {@code scratchF1} is null unless it was asked for. */
  public record SliceScores(
      String slice, long mentions, double precision, double recall, double f1, Double scratchF1) {}

  private final MentionSequence mentionSequence;
  private final SyntheticCorpus corpus;
  private final int firstDay;
  private final int lastDay;
  private final Path export;
  private final CheckResults results;

  QualityCheck(
      MentionSequence mentionSequence,
      int firstDay,
      int lastDay,
      Path export,
      CheckResults results) {
    this.mentionSequence = mentionSequence;
    this.corpus = mentionSequence.corpus();
    this.firstDay = firstDay;
    this.lastDay = lastDay;
    this.export = export;
    this.results = results;
  }

  List<SliceScores> score(boolean againstScratch) throws IOException {
    DayEvaluation service = new DayEvaluation(corpus, firstDay, lastDay);
    AssignmentReader.readExport(export, service::add);
    Map<EvaluationSlice, QualityScores> found = service.scores();
    Map<EvaluationSlice, QualityScores> scratch = againstScratch ? fromScratch() : Map.of();
    long crowd = Math.max(1, service.largestCrowd().trueEntities());
    results.check(
        crowd <= FalseMerge.MAX_TRUE_ENTITIES,
        "the worst entity holds %,d true entities; %d are allowed"
            .formatted(crowd, FalseMerge.MAX_TRUE_ENTITIES));
    List<SliceScores> rows = new ArrayList<>();
    found.forEach(
        (slice, scores) -> {
          QualityScores.PrecisionRecall measure = scores.bCubed();
          Double rival = againstScratch ? Double.valueOf(scratch.get(slice).bCubed().f1()) : null;
          rows.add(
              new SliceScores(
                  slice.label(),
                  scores.mentions(),
                  measure.precision(),
                  measure.recall(),
                  measure.f1(),
                  rival));
          if (rival != null && TOLERANCE.containsKey(slice)) {
            results.check(
                measure.f1() >= rival - TOLERANCE.get(slice),
                String.format(
                    Locale.ROOT,
                    "F1 on \"%s\" is %+.4f from that of resolving from scratch; -%s is allowed",
                    slice.label(),
                    measure.f1() - rival,
                    TOLERANCE.get(slice)));
          }
        });
    return rows;
  }

  private Map<EvaluationSlice, QualityScores> fromScratch() {
    int threads = Runtime.getRuntime().availableProcessors();
    MentionSequence source = mentionSequence;
    long mentions = mentionSequence.through(lastDay);
    try (InMemoryResolver resolver =
        new InMemoryResolver(SHARDS, threads, InferenceSettings.STANDARD, null)) {
      resolver.resolve(
          (part, parts, consumer) ->
              source.forEach(mentions * part / parts, mentions * (part + 1) / parts, consumer));
      DayEvaluation evaluation = new DayEvaluation(corpus, firstDay, lastDay);
      resolver.forEachAssignment(
          (mention, entity) -> evaluation.add(mention, EntityIds.format(entity)));
      return evaluation.scores();
    }
  }

  /**
   * Checks that ids last. An entity is untouched if the days name none of the true entities that it
   * holds mentions of, and none of their mentions joins one of its own. It has kept its id if one
   * of its mentions still has it.
   *
   * @param earlier the assignment before the first day
   */
  void checkIds(Path earlier) throws IOException {
    LongSet named = new LongOpenHashSet();
    for (int day = firstDay; day <= lastDay; day++) {
      corpus.forEachEntity(day, named::add);
    }
    long[] before = new long[Math.toIntExact(mentionSequence.through(lastDay))];
    LongSet untouched = new LongOpenHashSet();
    LongSet touched = new LongOpenHashSet();
    AssignmentReader.read(
        earlier,
        (mention, entity) -> {
          GroundTruth truth = corpus.truth(mention);
          before[(int) truth.number()] = Hashes.of(entity);
          (named.contains(truth.entity()) ? touched : untouched).add(Hashes.of(entity));
        });
    long[] after = new long[before.length];
    AssignmentReader.readExport(
        export,
        (mention, entity) -> after[(int) corpus.truth(mention).number()] = Hashes.of(entity));
    int old = (int) mentionSequence.through(firstDay - 1);
    LongSet joined = new LongOpenHashSet(after, old, after.length - old);
    LongSet kept = new LongOpenHashSet();
    for (int mention = 0; mention < old; mention++) {
      if (joined.contains(after[mention])) {
        touched.add(before[mention]);
      } else if (after[mention] == before[mention]) {
        kept.add(before[mention]);
      }
    }
    untouched.removeAll(touched);
    int all = untouched.size();
    untouched.removeAll(kept);
    results.check(
        untouched.isEmpty() || untouched.size() < MAX_RENAMED * all,
        "%,d of the %,d entities that no day touched changed their id; under 0.1%% may"
            .formatted(untouched.size(), all));
  }
}
