package coref.query.suggestions;

import coref.inference.confidence.Finding;
import coref.inference.confidence.PosedQuestion;
import coref.inference.confidence.QuestionDraw;
import coref.inference.schema.EntityIds;
import coref.model.mentions.Mention;
import coref.query.CompletableFutures;
import coref.query.shard.MentionByHandleQuery;
import coref.query.suggestions.EntityScan.Position;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Draws questions from a random sample of a snapshot's entities. */
public record QuestionReader(DoubtFinder finder) {
  public static final int MAX_LIMIT = 50;

  // Neighbouring ids may be of like names, so the sample is many short stretches.
  private static final int STRETCHES = 64;
  private static final int STRETCH = 16;

  /** A mention with more bytes is not shown. Nobody could judge a side by it at a glance. */
  private static final int MAX_MENTION_BYTES = 16 << 10;

  /** A question, and the ids of the entities that it is about. */
  public record DrawnQuestion(PosedQuestion question, List<String> entities) {}

  /** The same seed gives the same questions in one snapshot. */
  public CompletableFuture<List<DrawnQuestion>> draw(int limit, long seed) {
    EntityScan scan = new EntityScan(finder.reader().shards(), List.of(1L));
    return CompletableFutures.all(
            new SplittableRandom(seed)
                .longs(STRETCHES, 0, Long.MAX_VALUE)
                .mapToObj(key -> scan.read(new Position(0, key), STRETCH))
                .toList())
        .thenApply(
            all -> all.stream().flatMap(stretch -> stretch.entities().stream()).distinct().toList())
        .thenCompose(finder::findings)
        .thenApply(findings -> QuestionDraw.of(findings, limit, seed))
        .thenCompose(drawn -> CompletableFutures.all(drawn.stream().map(this::posed).toList()))
        .thenApply(posed -> posed.stream().filter(QuestionReader::showsBothSides).toList());
  }

  private static boolean showsBothSides(DrawnQuestion drawn) {
    return !drawn.question.first().isEmpty() && !drawn.question.second().isEmpty();
  }

  private CompletableFuture<DrawnQuestion> posed(Finding finding) {
    String id = finding.question(finder.scorer().model().tuning()).id();
    List<String> entities =
        finding.sides().stream().map(side -> EntityIds.format(side.entity())).distinct().toList();
    return shown(finding.first())
        .thenCombine(
            shown(finding.second()),
            (first, second) -> new DrawnQuestion(new PosedQuestion(id, first, second), entities));
  }

  private CompletableFuture<List<Mention>> shown(Finding.Side side) {
    return finder
        .handles(side, PosedQuestion.SHOWN)
        .thenApply(
            handles ->
                LongStream.of(handles)
                    .mapToObj(handle -> new MentionByHandleQuery(handle, MAX_MENTION_BYTES))
                    .toList())
        .thenCompose(queries -> finder.reader().shards().queryAll(queries))
        .thenApply(
            answers ->
                answers.stream()
                    .map(MentionByHandleQuery.Answer::mention)
                    .filter(Objects::nonNull)
                    .toList());
  }
}
