package coref.store.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.store.log.Cut;
import coref.store.log.LogEntry;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.FormatVersions;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The loss of a small file must not take the service back in time. */
class LocalDamageTest {
  private static final byte[] USERS = "{\"users\":[\"zoë\"]}".getBytes(UTF_8);

  @TempDir Path folder;

  @Test
  void withoutTheNewestManifestItStartsOnlyWithConsent() throws Exception {
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      Manifest empty = storage.pointer().latest();
      storage
          .pointer()
          .publish(
              new Manifest(
                  1, 0, Cut.EMPTY, empty.resolution(), empty.segments(), EpochReport.NONE));
    }
    Files.delete(folder.resolve("epochs/1.manifest"));

    assertThatThrownBy(() -> LocalStorage.open(folder, 1).close())
        .hasMessageContaining("1.manifest is missing");

    Files.delete(folder.resolve("epochs/newest"));
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      assertThat(storage.pointer().latest().epoch()).isZero();
    }
  }

  @Test
  void usersAndCountersOutlastDamageToAnyOneFile() throws Exception {
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      storage.access().replaceUsers(storage.access().readUsers(), USERS, USERS);
      storage.pointer().tickets().nextTicket();
      storage.pointer().purges().requestPurge();
      storage.pointer().purges().countErasureRequests(1);
    }
    long lastTicket = 1;
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        if (Files.size(file) == 0 || file.toString().endsWith(".manifest")) {
          continue;
        }
        for (boolean deleted : new boolean[] {true, false}) {
          byte[] sound = Files.readAllBytes(file);
          byte[] flipped = sound.clone();
          flipped[0] ^= 1;
          Files.write(file, flipped);
          if (deleted) {
            Files.delete(file);
          }
          try (LocalStorage storage = LocalStorage.open(folder, 1)) {
            assertThat(storage.access().readUsers().bytes()).as("%s", file).isEqualTo(USERS);
            assertThat(storage.pointer().purges().purgeRequests()).as("%s", file).isOne();
            assertThat(storage.pointer().purges().erasureRequests()).as("%s", file).isOne();
            Files.write(file, sound);
            assertThat(storage.pointer().tickets().nextTicket())
                .as("%s", file)
                .isEqualTo(++lastTicket);
          }
        }
      }
    }
  }

  @Test
  void whatAnOlderVersionWroteAfterAnUpgradeWasGivenUpCounts() throws Exception {
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      publish(storage, Cut.EMPTY, new FormatVersions(4, 4, 1, 0));
      storage.access().replaceUsers(storage.access().readUsers(), new byte[1], USERS);
      storage.pointer().tickets().nextTicket();
      storage.pointer().purges().requestPurge();
    }
    Files.write(folder.resolve("access/users.json"), USERS);
    Files.writeString(folder.resolve("epochs/tickets"), "20\n");
    Files.writeString(folder.resolve("epochs/erasures/purge-requests"), "3\n");

    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      assertThat(storage.pointer().tickets().nextTicket()).isEqualTo(21);
      assertThat(storage.pointer().purges().purgeRequests()).isEqualTo(3);
      assertThat(storage.access().readUsers().bytes()).isEqualTo(USERS);
    }
  }

  @Test
  void aLogThatAnOlderVersionTrimmedIsNotLost() throws Exception {
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      storage.log().appender().append(new LogEntry(1, USERS)).get();
      Cut later = new Cut(new TreeMap<>(Map.of(1L, new Cut.StreamPosition(0, 0))));
      publish(storage, later, FormatVersions.CURRENT);
    }
    Files.createFile(folder.resolve("log/1.log")); // No version trims the newest.
    Files.move(folder.resolve("log/0.log"), folder.resolve("trimmed"));

    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      assertThat(storage.suspectsDamage()).isFalse();
    }
  }

  private static void publish(LocalStorage storage, Cut cut, FormatVersions format)
      throws Exception {
    Manifest empty = storage.pointer().latest();
    storage
        .pointer()
        .publish(
            new Manifest(1, 0, cut, empty.resolution(), empty.segments(), EpochReport.NONE)
                .with(new Provenance(format, null)));
  }
}
