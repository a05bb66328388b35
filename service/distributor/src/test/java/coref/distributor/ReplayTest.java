package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.distributor.backup.BackupRestorer;
import coref.inference.context.InferenceSettings;
import coref.inference.sampler.SamplerSettings;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.decisions.DecisionStages;
import coref.model.Decision;
import coref.model.mentions.Mention;
import coref.store.backup.ReplayedLog;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The epoch that is built on a restored base. */
final class ReplayTest {
  private static final int PAIRS = 30;

  /** A pass takes about ten mentions. */
  private static final InferenceSettings SMALL_PASSES =
      new InferenceSettings(
          0,
          SamplerSettings.STANDARD,
          InferenceSettings.PlacementStrategy.EDGES,
          12,
          50_000,
          10,
          512 << 20,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          0);

  @TempDir Path folder;
  private LocalTestEnvironment local;
  private EpochBuilder builder;
  private Manifest restored;

  @BeforeEach
  void replayPairs() throws IOException {
    local = new LocalTestEnvironment(folder, 1);
    builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            SMALL_PASSES,
            models -> EpochBuilder.inference(models, SMALL_PASSES));
    List<Mention> mentions =
        IntStream.range(0, 2 * PAIRS)
            .mapToObj(
                i ->
                    new Mention(
                        "m" + i,
                        null,
                        Mention.Type.PERSON,
                        "Ada " + Integer.toString(7919 * i + 50_000, 26),
                        Map.of(),
                        null))
            .toList();
    List<LogEntry> decisions =
        IntStream.range(0, PAIRS).mapToObj(i -> same(i, PAIRS + i, false)).toList();
    restored = build(replaying(local.storage.pointer().latest(), LogEntry.of(mentions), decisions));
  }

  @AfterEach
  void close() {
    local.close();
  }

  private static LogEntry same(int one, int other, boolean revokes) {
    Decision decision = new Decision(Decision.Kind.SAME, "m" + one, "m" + other);
    return LogEntry.of(
        new DecisionEvent(
            decision,
            revokes,
            new DecisionEvent.Attribution(one + (revokes ? 1000 : 1), 0, "", "")));
  }

  private Cut stored(List<LogEntry> entries, long epoch) throws IOException {
    return new Cut(new TreeMap<>(ReplayedLog.store(entries, local.environment, epoch)));
  }

  private Manifest replaying(Manifest saved, List<LogEntry> mentions, List<LogEntry> orders)
      throws IOException {
    long epoch = saved.epoch() + 1;
    var replay =
        new Provenance.Replay(stored(mentions, epoch), stored(orders, epoch), mentions.isEmpty());
    var restore =
        new Provenance.RestoreInfo("", 0, epoch, 0, 0)
            .ofBackup(saved.provenance().knownEpochs(saved.epoch()), replay);
    return saved.with(saved.provenance().restoredAs(restore));
  }

  private Manifest build(Manifest base) throws IOException {
    return builder.build(base, base.cut(), 0);
  }

  @Test
  void noDecisionIsReadBeforeItsMentionsHoweverManyPassesThereAre() {
    assertThat(restored.report().totals().get("passes")).isGreaterThan(4);
    assertThat(restored.resolution().decisions()).isEqualTo(PAIRS);
  }

  @Test
  void revokingWhatWasNeverDecidedRegroupsNothing() throws IOException {
    Manifest base = replaying(restored, List.of(), List.of(same(0, 1, true)));

    Manifest again = build(base);

    assertThat(again.report().totals().getOrDefault(DecisionStages.RECHECKED, 0L)).isZero();
    BackupRestorer.requireAsBackedUp(base, again);
  }

  @Test
  void anEpochThatDiffersIsRefusedUnlessAnOrderWasNew() throws IOException {
    while (!restored.resolution().settled()) {
      restored = build(restored);
    }
    Manifest plain = replaying(restored, List.of(), List.of());
    Manifest same = build(plain);
    Manifest moved = same.with(same.resolution().afterMoves(1, 1));
    assertThatThrownBy(() -> BackupRestorer.requireAsBackedUp(plain, moved))
        .hasMessageContaining("restoring it has changed");

    Manifest revoking = replaying(restored, List.of(), List.of(same(0, PAIRS, true)));
    Manifest changed = build(revoking);
    assertThat(changed.resolution().score()).isNotEqualTo(restored.resolution().score());
    BackupRestorer.requireAsBackedUp(revoking, changed);
  }
}
