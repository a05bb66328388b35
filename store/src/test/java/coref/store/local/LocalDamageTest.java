package coref.store.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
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
      storage.access().replaceUsers(storage.access().readUsers().version(), USERS, USERS);
      storage.pointer().nextTicket();
      storage.pointer().purges().requestPurge();
      storage.pointer().purges().countErasureRequest();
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
            assertThat(storage.pointer().nextTicket()).as("%s", file).isEqualTo(++lastTicket);
          }
        }
      }
    }
  }
}
