package coref.store.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.store.AccessStore;
import coref.store.AccessStore.AuditRecord;
import coref.store.Storage;
import coref.store.export.SnapshotClaim;
import coref.store.local.LocalStorage;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Provenance.RestoreInfo;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each entry here is long enough to fill a record. */
final class RestoredAccessTest {
  @TempDir Path folder;
  private LocalStorage storage;
  private RestoreStaging staging;
  private RestoredAccess access;
  private int appendsLeft = Integer.MAX_VALUE;
  private long room = Long.MAX_VALUE;

  @BeforeEach
  void open() throws IOException {
    storage = LocalStorage.open(folder, 1);
    staging = new RestoreStaging(storage.blobs());
    AccessStore failing =
        proxy(
            AccessStore.class,
            (self, method, arguments) -> {
              if (method.getName().equals("appendAudit") && appendsLeft-- == 0) {
                throw new IOException("killed");
              }
              if (method.getName().equals("requireRoom") && (long) arguments[0] > room) {
                throw new IOException("No space left");
              }
              return method.invoke(storage.access(), arguments);
            });
    access =
        new RestoredAccess(
            proxy(
                Storage.class,
                (self, method, arguments) ->
                    method.getName().equals("access")
                        ? failing
                        : method.invoke(storage, arguments)));
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @AfterEach
  void close() {
    storage.close();
  }

  @Test
  void tokensThatAnOlderVersionHasStagedAsValidAreSuspended() throws IOException {
    byte[] users = "{\"tokens\":{\"t1\":{\"issuer\":\"this secret\"}}}".getBytes(UTF_8);
    List<StagedChunk> chunks = List.of(staging.upload(StagedChunk.USERS, users));

    access.store(
        List.of(new RestoreSubmission(new SnapshotClaim(1, 0, 0, 0, null), 0, 1, 0, chunks)),
        new RestoreInfo("", 0, 10, 0, 0));

    assertThat(new String(storage.access().readUsers().bytes(), UTF_8))
        .contains("\"t1\":{\"issuer\":null}");
  }

  private void submit(int entries) throws IOException {
    List<StagedChunk> chunks = new ArrayList<>();
    for (int first = 0; first < entries; first += 3) {
      StringBuilder lines = new StringBuilder();
      for (int i = first; i < Math.min(entries, first + 3); i++) {
        lines.append(i).append(" ".repeat(20_000)).append('\n');
      }
      chunks.add(
          staging.upload(
              StagedChunk.TRAIL, new ByteArrayInputStream(lines.toString().getBytes(UTF_8))));
    }
    staging.submit(new RestoreSubmission(new SnapshotClaim(9, 1, 1, 0, null), 0, 1, 0, chunks));
  }

  private RestoreInfo begin() throws IOException {
    return new RestoreInfo("", 0, 10, 0, 0)
        .after(access.storedEarlier(staging.state().submissions()));
  }

  private void store(RestoreInfo attempt) throws IOException {
    access.store(
        staging.claim(staging.state().slices().get(0).export(), 10).orElseThrow(), attempt);
  }

  private void dieAfter(int appends) {
    appendsLeft = appends;
    assertThatThrownBy(() -> store(begin())).hasMessage("killed");
  }

  private void assertShown(RestoreInfo published, int entries) throws IOException {
    List<Integer> shown = new ArrayList<>();
    for (AuditRecord stored : storage.access().readAudit(0)) {
      stored
          .entries(new Provenance(FormatVersions.CURRENT, published))
          .lines()
          .forEach(line -> shown.add(Integer.valueOf(line.strip())));
    }
    assertThat(shown).isEqualTo(IntStream.range(0, entries).boxed().toList());
  }

  @ParameterizedTest
  @CsvSource({"0,7", "7,0", "4,7", "7,4", "7,7"})
  void aSliceThatIsSentTwiceHasTheLongerTrail(int first, int second) throws IOException {
    submit(first);
    submit(second);
    RestoreInfo attempt = begin();
    store(attempt);

    assertShown(attempt, 7);
  }

  @Test
  void anAttemptGoesOnWhereTheLastEnded() throws IOException {
    submit(10);
    dieAfter(4);
    dieAfter(0);
    dieAfter(3);
    RestoreInfo last = begin();
    store(last);

    assertShown(last, 10);
    assertThat(storage.access().auditEnd()).isEqualTo(10);
  }

  @Test
  void whatIsStoredLateOrTwiceIsShownOnce() throws IOException {
    submit(10);
    RestoreInfo deposed = begin();
    dieAfter(4);
    RestoreInfo last = begin();
    dieAfter(2);
    store(last);
    store(deposed);

    assertShown(last, 10);
    assertShown(begin(), 10);
  }

  @Test
  void nothingOfAnAbortedUploadIsTakenOver() throws IOException {
    submit(10);
    dieAfter(4);
    RestoreInfo overtaken = begin();
    staging.clear();
    submit(2);

    assertThatThrownBy(() -> store(overtaken)).hasMessageContaining("Another audit trail");
    RestoreInfo last = begin();
    store(last);
    assertShown(last, 2);
  }

  @Test
  void anAbortFreesWhatWasAppendedAndTheOtherRecordsKeepTheirNumbers() throws IOException {
    submit(10);
    dieAfter(4);
    storage.access().appendAudit("own".getBytes(UTF_8));

    storage.access().dropPiecesBefore(5);

    storage.access().appendAudit("later".getBytes(UTF_8));
    storage.close();
    storage = LocalStorage.open(folder, 1);
    assertThat(storage.access().readAudit(0).stream().mapToLong(it -> it.bytes().length).sum())
        .isLessThan(100);
    assertThat(storage.access().readAudit(4).get(0).bytes()).asString(UTF_8).isEqualTo("own");
    assertThat(storage.access().readAudit(5).get(0).bytes()).asString(UTF_8).isEqualTo("later");
  }

  @Test
  void nothingIsAppendedUnlessAllTheRestFits() throws IOException {
    submit(10);
    dieAfter(4);
    room = 110_000;
    assertThatThrownBy(() -> store(begin())).hasMessage("No space left");
    assertThat(storage.access().auditEnd()).isEqualTo(4);

    room = 130_000;
    store(begin());
    assertThatThrownBy(() -> storage.access().requireRoom(1L << 60))
        .hasMessageStartingWith("No space left");
  }
}
