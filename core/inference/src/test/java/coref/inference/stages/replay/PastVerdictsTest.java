package coref.inference.stages.replay;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.Counters;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.Shard;
import coref.inference.schema.BucketLog;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionLog;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.AdmitMentionsStage;
import coref.inference.stages.admission.RankedBody;
import coref.inference.stages.admission.SentBody;
import coref.inference.stages.admission.Verdict;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random histories of one id, which an earlier version has judged by a random rule. */
final class PastVerdictsTest {
  private static final long KEY = ShardLookup.keyOf("x");
  private static final int EPOCHS = 6;
  private static final int HISTORIES = 1000;
  private static final int BODIES = 4;

  /** With one load in each epoch and a whole log of changes, every verdict can be told. */
  @ParameterizedTest
  @CsvSource({"1, 0, 0", "2, 0, 700", "1, 3, 700"})
  void aReplayServesWhatWasServedOrIsRefused(int loadsPerEpoch, int loggedSince, int mostRefused) {
    int refused = 0;
    for (int seed = 0; seed < HISTORIES; seed++) {
      Random random = new Random(seed);
      List<SentBody> log = new ArrayList<>();
      List<String> served = new ArrayList<>();
      List<SentBody> judged = new ArrayList<>();
      List<String> unknown = new ArrayList<>();
      int time = 1 + random.nextInt(EPOCHS);
      inShard(
          shard -> {
            for (int epoch = 1; epoch <= EPOCHS; epoch++) {
              List<SentBody> sent = new ArrayList<>();
              for (int left = 1 + random.nextInt(loadsPerEpoch); left > 0; left--) {
                sent.add(anyRow(epoch, log.size() + sent.size() + 1, random));
              }
              log.addAll(sent);
              admit(sent, epoch > loggedSince, shard);
              served.add(servedBy(shard));
            }
            new PastVerdicts(shard, EPOCHS, loggedSince, epoch -> epoch, /* isSalvaged= */ false)
                .judge(
                    log.stream().filter(it -> it.epoch() <= time).toList(),
                    handle -> null,
                    judged::add)
                .ifPresent(unknown::add);
          });
      refused += unknown.size();
      String history = "seed " + seed;
      if (unknown.isEmpty()) {
        inShard(
            shard -> {
              judged.forEach(it -> admit(List.of(it), false, shard));
              assertThat(servedBy(shard)).as(history).isEqualTo(served.get(time - 1));
            });
      }
    }
    assertThat(refused).isLessThanOrEqualTo(mostRefused);
  }

  @Test
  void rowsAfterTheUpgradeNeedNoWitness() {
    List<SentBody> log = List.of(row("Ada", 1, Verdict.OPEN), row("Eve", 2, Verdict.OPEN));
    inShard(
        empty -> {
          assertThat(unknownIn(log, new PastVerdicts(empty, 1, 2, epoch -> epoch, false)))
              .isEmpty();
          assertThat(unknownIn(log, new PastVerdicts(empty, 2, 2, epoch -> epoch, false)))
              .contains("x");
        });
  }

  @Test
  void aConflictThatASalvageMayHaveMadeProvesNothing() {
    List<SentBody> log = List.of(row("Ada", 1, Verdict.OPEN), row("Eve", 2, Verdict.STRANGER));
    inShard(
        shard -> {
          log.forEach(it -> admit(List.of(it), /* isLogged= */ false, shard));
          assertThat(unknownIn(log, new PastVerdicts(shard, 2, 3, epoch -> epoch, false)))
              .isEmpty();
          assertThat(unknownIn(log, new PastVerdicts(shard, 2, 3, epoch -> epoch, true)))
              .contains("x");
        });
  }

  private static Optional<String> unknownIn(List<SentBody> log, PastVerdicts verdicts) {
    return verdicts.judge(log, handle -> null, judged -> {});
  }

  private static SentBody row(String name, long epoch, Verdict verdict) {
    Mention row = new Mention("x", null, Mention.Type.PERSON, name, Map.of(), null);
    return new SentBody(epoch, RankedBody.rowOf(row.inLoad(epoch, /* isGuarded= */ true)), verdict);
  }

  private static SentBody anyRow(long epoch, long load, Random random) {
    String name = "Ada " + "Lovelace".repeat(1 + random.nextInt(BODIES));
    boolean isGuarded = random.nextInt(5) > 0;
    Mention row = new Mention("x", null, Mention.Type.PERSON, name, Map.of(), null);
    Verdict verdict = isGuarded && random.nextBoolean() ? Verdict.STRANGER : Verdict.CORRECTION;
    return new SentBody(epoch, RankedBody.rowOf(row.inLoad(load, isGuarded)), verdict);
  }

  private static void admit(List<SentBody> sent, boolean isLogged, Shard shard) {
    boolean isNew = shard.get(InferenceTables.MENTIONS, KEY) == null;
    shard.delete(InferenceTables.CHANGES, KEY);
    AdmitMentionsStage.admitSent(
        KEY, sent, shard, new ShardLookup(shard, InferenceTables.of(0)), new Counters());
    if (isLogged && shard.get(InferenceTables.CHANGES, KEY) != null) {
      long epoch = sent.get(0).epoch();
      BucketLog.Appender log = new BucketLog.Appender(MentionLog.ROWS, shard, epoch, true);
      new MentionLog.Entry(KEY, epoch, isNew ? EntityIds.NONE : 1, !isNew)
          .writeTo(log.entryFor(KEY));
      log.flush();
    }
  }

  private static String servedBy(Shard shard) {
    return ShardLookup.mentionOf(shard.get(InferenceTables.MENTIONS, KEY)).name();
  }

  private static void inShard(Consumer<Shard> work) {
    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      var unused = workers.run((shard, exchange, counters) -> work.accept(shard));
    }
  }
}
