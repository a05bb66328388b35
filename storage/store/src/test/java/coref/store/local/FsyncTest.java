package coref.store.local;

import static coref.store.StorageContract.batch;
import static org.assertj.core.api.Assertions.assertThat;

import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A killed process loses nothing that it wrote, so only a power cut would show a missing fsync.
 * These tests watch the calls instead, through the JDK's flight recorder.
 */
final class FsyncTest {
  private static final String WRITE = "jdk.FileWrite";
  private static final String SYNC = "jdk.FileForce";
  private static final String DONE = "coref.Done";
  private static final String RANDOM_PART = "\\.[0-9a-f-]{36}";

  @Name(DONE)
  private static final class DoneEvent extends Event {}

  @TempDir Path folder;

  @Test
  void anAppendIsAcknowledgedOnlyOnceItsFileAndThatFilesNameAreSynced() throws Exception {
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      assertThat(callsBeforeTheEndOf(() -> storage.log().appender().append(batch("a")).get()))
          .contains("sync log")
          .endsWith(
              "write log/0.log",
              "sync log/0.log",
              "write log-synced/0.end",
              "sync log-synced/0.end");
    }
  }

  @Test
  void aBlobAndItsNameAreSyncedBeforeItHasAnId() throws Exception {
    Path file = Files.write(folder.resolve("segment"), new byte[10]);
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      assertThat(callsBeforeTheEndOf(() -> storage.blobs().put(file, 7)))
          .endsWith("sync blobs/1-7.blob", "sync blobs");
    }
  }

  @Test
  void aManifestAndItsNameAreSyncedBeforeItCountsAsPublished() throws Exception {
    try (LocalStorage storage = LocalStorage.open(folder, 1)) {
      Manifest empty = storage.pointer().latest();
      Manifest next =
          new Manifest(1, 0, Cut.EMPTY, empty.resolution(), empty.segments(), EpochReport.NONE);
      Callable<?> publish =
          () -> {
            storage.pointer().publish(next);
            return null;
          };
      assertThat(callsBeforeTheEndOf(publish))
          .endsWith(
              "write epochs/.1.manifest.tmp",
              "sync epochs/.1.manifest.tmp",
              "sync epochs",
              "write epochs/.newest.tmp",
              "sync epochs/.newest.tmp",
              "sync epochs");
    }
  }

  /** The writes and syncs under the folder that had ended when the action returned, in order. */
  private List<String> callsBeforeTheEndOf(Callable<?> action) throws Exception {
    Path dump = folder.resolve("calls.jfr");
    try (Recording recording = new Recording()) {
      List.of(WRITE, SYNC, DONE).forEach(event -> recording.enable(event).withoutThreshold());
      recording.start();
      action.call();
      new DoneEvent().commit();
      recording.stop();
      recording.dump(dump);
    }
    List<RecordedEvent> events = new ArrayList<>(RecordingFile.readAllEvents(dump));
    events.sort(Comparator.comparing(RecordedEvent::getEndTime));
    List<String> calls = new ArrayList<>();
    for (RecordedEvent event : events) {
      String type = event.getEventType().getName();
      if (type.equals(DONE)) {
        break;
      }
      String path = event.getString("path");
      if (path != null && Path.of(path).startsWith(folder)) {
        String name = folder.relativize(Path.of(path)).toString().replaceAll(RANDOM_PART, "");
        calls.add((type.equals(SYNC) ? "sync " : "write ") + name);
      }
    }
    return calls;
  }
}
