package coref.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.KeyRange;
import coref.inference.schema.ResolutionState;
import coref.model.mentions.Mention;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.log.Precondition;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PassScope;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What every {@link Storage} does. The tests do not need it empty, and so may share one cluster.
 */
public abstract class StorageContract {
  @TempDir Path files;
  private Storage storage;

  /** Opens the same durable state each time, as a distributor that leads. */
  protected abstract Storage open() throws Exception;

  @BeforeEach
  final void openStorage() throws Exception {
    storage = open();
  }

  @AfterEach
  final void closeStorage() {
    storage.close();
  }

  private void reopen() throws Exception {
    storage.close();
    storage = open();
  }

  public static LogEntry batch(String... ids) {
    List<Mention> mentions = new ArrayList<>();
    for (String id : ids) {
      mentions.add(new Mention(id, null, Mention.Type.PERSON, "Maria Okafor", Map.of(), null));
    }
    return LogEntry.of(mentions).get(0);
  }

  public static List<String> idsBetween(IngestLog log, Cut from, Cut to) throws IOException {
    List<String> ids = new ArrayList<>();
    for (long stream : to.streams().keySet()) {
      if (to.of(stream).entries() > from.of(stream).entries()) {
        log.read(
            stream,
            from.of(stream).entries(),
            to.of(stream).entries(),
            batch -> batch.forEach(mention -> ids.add(mention.id()), event -> {}));
      }
    }
    return ids;
  }

  private Cut cutNow() throws IOException {
    return storage.log().cut(storage.pointer().latest().cut());
  }

  private Manifest following(Cut cut) throws IOException {
    Manifest base = storage.pointer().latest();
    return new Manifest(
        base.epoch() + 1, 7, cut, ResolutionState.EMPTY, base.segments(), EpochReport.NONE);
  }

  @Test
  void aCutHoldsEveryAppendThatCompletedBeforeIt() throws Exception {
    Cut cut = cutNow();
    try (IngestLog.Appender appender = storage.log().appender()) {
      for (int i = 0; i < 20; i++) {
        appender.append(batch("a" + i, "b" + i)).get();
        Cut next = storage.log().cut(cut);
        assertThat(next.mentionsSince(cut)).isEqualTo(2);
        assertThat(idsBetween(storage.log(), cut, next)).containsExactly("a" + i, "b" + i);
        cut = next;
      }
    }
    assertThat(storage.log().cut(cut).mentionsSince(cut)).isZero();
  }

  /**
   * The append stalls just after its check. The first one finds no open stream, the second does.
   */
  @Test
  void noAppendIsStoredOnceItsPreconditionIsFalseAndTheStreamsAreSealed() throws Exception {
    IngestLog log = storage.log();
    try (IngestLog.Appender appender = log.appender()) {
      for (int round = 0; round < 2; round++) {
        AtomicBoolean holds = new AtomicBoolean(true);
        CompletableFuture<Void> checked = new CompletableFuture<>();
        CompletableFuture<Void> stall = new CompletableFuture<>();
        Precondition stalling =
            () -> {
              if (!holds.get()) {
                throw new IOException("fenced");
              }
              checked.complete(null);
              // A log whose seal waits for the append would otherwise never end the stall.
              stall.completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
            };
        CompletableFuture<Void> late = appender.append(batch("late"), stalling);
        checked.get();

        holds.set(false);
        log.seal(log.streams());
        Cut fenced = cutNow();
        stall.complete(null);
        late.exceptionally(refused -> null).get();

        assertThatThrownBy(appender.append(batch("later"), stalling)::get)
            .hasMessageContaining("fenced");
        appender.append(batch("plain")).get();
        assertThat(idsBetween(log, fenced, log.cut(fenced))).containsExactly("plain");
      }
    }
  }

  @Test
  void overlappingAppendsAreEachReadOnceAfterARestart() throws Exception {
    Cut before = cutNow();
    List<String> sent = new ArrayList<>();
    try (IngestLog.Appender one = storage.log().appender();
        IngestLog.Appender other = storage.log().appender()) {
      List<CompletableFuture<Void>> appends = new ArrayList<>();
      for (int i = 0; i < 200; i++) {
        sent.add("m" + i);
        appends.add((i % 2 == 0 ? one : other).append(batch("m" + i)));
      }
      appends.forEach(CompletableFuture::join);
    }
    reopen();
    assertThat(idsBetween(storage.log(), before, storage.log().cut(before)))
        .containsExactlyInAnyOrderElementsOf(sent);
  }

  @Test
  void theBacklogIsWhatAPublishedCutLacks() throws Exception {
    try (IngestLog.Appender appender = storage.log().appender()) {
      Cut before = cutNow();
      appender.append(batch("a", "b", "c")).get();
      assertThat(appender.backlog(before)).isEqualTo(3);
      assertThat(appender.backlog(storage.log().cut(before))).isZero();
    }
  }

  @Test
  void trimmingKeepsWhatIsNotPublishedAndBringsNothingBack() throws Exception {
    try (IngestLog.Appender appender = storage.log().appender()) {
      appender.append(batch("old")).get();
    }
    reopen();
    Cut published;
    try (IngestLog.Appender appender = storage.log().appender()) {
      appender.append(batch("published")).get();
      published = cutNow();
      appender.append(batch("waiting")).get();
    }
    storage.pointer().publish(following(published));
    storage.log().trim(published);
    reopen();
    try (IngestLog.Appender appender = storage.log().appender()) {
      appender.append(batch("new")).get();
    }
    storage.log().trim(published);
    assertThat(idsBetween(storage.log(), published, storage.log().cut(published)))
        .containsExactlyInAnyOrder("waiting", "new");
  }

  @Test
  void aBlobOutlivesItsFileAndARestartUntilItIsDeleted() throws Exception {
    Random random = TestSeeds.random();
    for (int size : new int[] {1, 5_000_003}) {
      byte[] bytes = new byte[size];
      random.nextBytes(bytes);
      Path file = Files.write(files.resolve("put"), bytes);
      long id = storage.blobs().put(file, 41);
      Files.delete(file);
      reopen();

      assertThat(storage.blobs().list()).contains(new BlobStore.ListedBlob(id, 41));
      storage.blobs().fetch(id, files.resolve("fetched" + size));
      assertThat(files.resolve("fetched" + size)).hasBinaryContent(bytes);

      storage.blobs().delete(id);
      storage.blobs().delete(id);
      assertThat(storage.blobs().list()).noneMatch(blob -> blob.id() == id);
      assertThatThrownBy(() -> storage.blobs().fetch(id, files.resolve("gone")))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void onlyTheNextEpochCanBePublishedAndOnlyOnce() throws Exception {
    Manifest base = storage.pointer().latest();
    List<List<Segment>> segments =
        Collections.nCopies(
            base.segments().size(),
            List.of(new Segment(TableFamily.DIRECTORY, 9, 100, -5, 0, Long.MAX_VALUE)));
    Manifest next =
        new Manifest(
            base.epoch() + 1, 1, base.cut(), ResolutionState.EMPTY, segments, EpochReport.NONE);
    Manifest rival = following(base.cut());
    Manifest tooFar =
        new Manifest(
            base.epoch() + 2, 1, base.cut(), ResolutionState.EMPTY, segments, EpochReport.NONE);

    assertThatThrownBy(() -> storage.pointer().publish(tooFar))
        .isInstanceOf(DeposedException.class);
    storage.pointer().publish(next);
    assertThat(storage.pointer().latest()).isEqualTo(next);
    assertThatThrownBy(() -> storage.pointer().publish(rival)).isInstanceOf(DeposedException.class);
    reopen();
    assertThat(storage.pointer().latest()).isEqualTo(next);
    assertThat(storage.pointer().at(base.epoch())).contains(base);
    assertThat(storage.pointer().at(next.epoch() + 1)).isEmpty();
  }

  @Test
  void retiredEpochsStayRetired() throws Exception {
    for (int i = 0; i < 3; i++) {
      storage.pointer().publish(following(cutNow()));
    }
    long kept = storage.pointer().latest().epoch() - 1;
    storage.pointer().retireBefore(kept);
    storage.pointer().retireBefore(kept - 1);
    reopen();
    assertThat(storage.pointer().oldest()).isEqualTo(kept);
    assertThat(storage.pointer().at(kept - 1)).isEmpty();
    assertThat(storage.pointer().at(kept)).isPresent();
  }

  @Test
  void aKeptEpochIsHeldUntilItIsLeftOutAndNeverComesBack() throws Exception {
    List<Manifest> published = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      published.add(following(cutNow()));
      storage.pointer().publish(published.get(i));
    }
    long kept = published.get(0).epoch();
    storage.pointer().leases().renew(kept);
    storage.pointer().retireBefore(kept + 2, storage.pointer().leases().age(1, 10));
    storage.pointer().retireBefore(0);
    storage.pointer().publish(following(cutNow()));
    reopen();
    assertThat(storage.pointer().held()).containsExactly(kept);
    assertThat(storage.pointer().at(kept)).contains(published.get(0));
    assertThat(storage.pointer().at(kept + 1)).isEmpty();

    storage.pointer().retireBefore(kept + 2);
    storage.pointer().retireBefore(kept + 3, Set.of(kept));
    assertThat(storage.pointer().held()).isEmpty();
    assertThat(storage.pointer().at(kept)).isEmpty();
  }

  @Test
  void aLeaseHoldsFromItsFirstMomentOrSaysThatItIsTooLate() throws Exception {
    for (int i = 0; i < 3; i++) {
      storage.pointer().publish(following(cutNow()));
    }
    long leased = storage.pointer().latest().epoch() - 2;
    Set<Long> knownToCollector = storage.pointer().leases().age(1, 10);
    assertThat(storage.pointer().leases().renew(leased)).isTrue();
    reopen();
    storage.pointer().retireBefore(leased + 2, knownToCollector, 0);

    assertThat(storage.pointer().at(leased)).isPresent();
    assertThat(storage.pointer().leases().renew(leased + 1)).isFalse();
    storage.pointer().retireBefore(leased + 2);
    assertThat(storage.pointer().at(leased)).as("after a purge").isEmpty();
  }

  @Test
  void aLeaseEndsOnceItHasBeenIdleForTheLimitWhoeverCounts() throws Exception {
    storage.pointer().leases().renew(77);
    assertThat(storage.pointer().leases().age(1000, 10)).contains(77L);
    assertThat(storage.pointer().leases().age(9, 10)).contains(77L);
    storage.pointer().leases().renew(77);
    assertThat(storage.pointer().leases().age(9, 10)).contains(77L);
    assertThat(storage.pointer().leases().age(9, 10)).contains(77L);
    reopen();
    assertThat(storage.pointer().leases().age(1, 10)).contains(77L);
    assertThat(storage.pointer().leases().age(1, 10)).doesNotContain(77L);
  }

  @Test
  void aRestorePassesOverEpochsOnlyFromTheOneThatItNames() throws Exception {
    Manifest base = storage.pointer().latest();
    long epoch = base.epoch() + 1000;

    assertThatThrownBy(() -> storage.pointer().publish(restored(base, base.epoch() + 1, epoch)))
        .isInstanceOf(DeposedException.class);
    Manifest restored = restored(base, base.epoch(), epoch);
    storage.pointer().publish(restored);
    reopen();

    assertThat(storage.pointer().latest()).isEqualTo(restored);
    assertThat(storage.pointer().oldest()).isEqualTo(epoch);
    assertThat(storage.pointer().at(epoch - 1)).isEmpty();
    storage.pointer().publish(following(cutNow()));
    storage.pointer().retireBefore(epoch + 1);
  }

  private static Manifest restored(Manifest base, long emptyEpoch, long epoch) {
    Provenance.RestoreInfo restore =
        new Provenance.RestoreInfo("an export", emptyEpoch, epoch, 0, 0);
    return new Manifest(
        epoch,
        0,
        base.cut(),
        base.resolution(),
        0,
        base.stacks(),
        base.report(),
        new Provenance(FormatVersions.CURRENT, restore));
  }

  @Test
  void aRequestForARefitOutlivesARestart() throws Exception {
    long before = storage.pointer().requests().refitRequests();
    storage.pointer().requests().requestRefit();
    reopen();
    assertThat(storage.pointer().requests().refitRequests()).isEqualTo(before + 1);
  }

  @Test
  void requestsForARetryAreCountedAndOutliveARestart() throws Exception {
    long before = storage.pointer().requests().retryRequests();
    storage.pointer().requests().requestRetry();
    storage.pointer().requests().requestRetry();
    reopen();
    assertThat(storage.pointer().requests().retryRequests()).isEqualTo(before + 2);
  }

  @Test
  void theHighestRequestForSettlingCounts() throws Exception {
    long before = storage.pointer().requests().settlingRequestedUntil();
    storage.pointer().requests().requestSettlingUntil(before + 3);
    storage.pointer().requests().requestSettlingUntil(before + 2);
    assertThat(storage.pointer().requests().settlingRequestedUntil()).isEqualTo(before + 3);
  }

  @Test
  void theRecordOfAttemptsOutlivesARestart() throws Exception {
    EpochAttempts attempts =
        EpochAttempts.of(7).running(PassScope.of(PassScope.Kind.ISOLATED, KeyRange.ALL));
    storage.pointer().progress().record(attempts);
    attempts = attempts.failed("IOException", "no room", 1);
    storage.pointer().progress().record(attempts);
    reopen();
    assertThat(storage.pointer().progress().attempts()).isEqualTo(attempts);
  }

  @Test
  void ticketsRiseThroughARestart() throws Exception {
    long first = storage.pointer().tickets().nextTicket();
    long second = storage.pointer().tickets().nextTicket();
    reopen();
    assertThat(first).isPositive();
    assertThat(storage.pointer().tickets().lastTicket()).isEqualTo(second);
    assertThat(second).isStrictlyBetween(first, storage.pointer().tickets().nextTicket());
  }
}
