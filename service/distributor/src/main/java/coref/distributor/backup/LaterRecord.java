package coref.distributor.backup;

import coref.dataflow.Workers;
import coref.store.backup.DownloadStage;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/**
 * Lets a restore read the record of a backup's snapshot that is later than its base. The files that
 * the base lacks are stored only for so long.
 *
 * @param epoch the one that is being restored
 * @param empty the service's snapshot
 * @param base what has been stored of the plan's base and log
 */
record LaterRecord(
    TaskEnvironment environment,
    EpochWorkers.Factory workers,
    String address,
    long epoch,
    Manifest empty,
    DownloadStage.Downloads base) {
  <T> T read(Manifest later, Function<Workers, T> stages) throws IOException {
    List<List<Segment>> record = later.segments().stream().map(Segment::recordOf).toList();
    List<Segment> missing =
        record.stream()
            .flatMap(List::stream)
            .filter(it -> !base.copies().containsKey(it.blob()))
            .toList();
    DownloadStage.Downloads all;
    try (EpochWorkers running = workers.begin(empty, later.resolution().mentions())) {
      all = new DownloadStage(address, epoch, missing, List.of()).runOn(running);
    }
    List<Long> borrowed = all.copies().values().stream().map(Segment::blob).toList();
    all.copies().putAll(base.copies());
    Manifest readable =
        new Manifest(
                epoch - 1,
                0,
                empty.cut(),
                later.resolution(),
                all.substitutedIn(record),
                EpochReport.NONE)
            .with(later.provenance());
    T result;
    try (EpochWorkers running = workers.begin(readable, 0)) {
      result = stages.apply(running);
    }
    environment.storage().blobs().deleteAll(borrowed);
    environment.segments().dropCopies(borrowed);
    return result;
  }
}
