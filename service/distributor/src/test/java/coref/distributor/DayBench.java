package coref.distributor;

import static java.util.concurrent.TimeUnit.HOURS;

import coref.dataflow.Table;
import coref.distributor.disk.GarbageCollector;
import coref.inference.context.InferenceSettings;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionFiles;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.lsm.LayerStack;
import coref.store.lsm.ShardView;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes files into a local store of two shards, and prints what each costs: task time by stage,
 * bytes written, and the size of the snapshot by table. Give a base of 1.2 million mentions for
 * shards of the target's size, and then, in a copy of the folder, its days.
 *
 * <p>Arguments: the store's folder, the most mentions in an epoch, and files.
 */
final class DayBench {
  private final LocalTestEnvironment local;
  private final IngestLog.Appender appender;
  private final EpochBuilder builder;
  private final GarbageCollector collector;
  private final Map<String, Long> millis = new LinkedHashMap<>();
  private Manifest manifest;
  private long hours;
  private long written;

  private DayBench(LocalTestEnvironment local) throws IOException {
    this.local = local;
    appender = local.storage.log().appender();
    builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            InferenceSettings.STANDARD,
            models -> EpochBuilder.inference(models, InferenceSettings.STANDARD));
    collector = new GarbageCollector(local.storage, Duration.ZERO, () -> HOURS.toNanos(hours));
    manifest = local.storage.pointer().latest();
  }

  public static void main(String[] args) throws IOException, DeposedException {
    try (LocalTestEnvironment local = new LocalTestEnvironment(Path.of(args[0]), 2)) {
      DayBench bench = new DayBench(local);
      for (String file : List.of(args).subList(2, args.length)) {
        bench.take(Path.of(file), Integer.parseInt(args[1]));
      }
      bench.printTables();
    }
  }

  private void take(Path file, int perEpoch) throws IOException, DeposedException {
    List<Mention> mentions = new ArrayList<>();
    MentionFiles.read(file, mentions::add);
    millis.clear();
    written = 0;
    for (int from = 0; from < mentions.size(); from += perEpoch) {
      for (LogEntry batch :
          LogEntry.of(mentions.subList(from, Math.min(mentions.size(), from + perEpoch)))) {
        appender.append(batch).join();
      }
      publish();
    }
    while (!manifest.resolution().settled()) {
      publish();
    }
    long stored =
        manifest.segments().stream()
            .flatMap(List::stream)
            .map(segment -> Map.entry(segment.blob(), segment.bytes()))
            .distinct()
            .mapToLong(Map.Entry::getValue)
            .sum();
    millis.replaceAll((stage, time) -> 1000 * time / mentions.size());
    System.out.printf(
        "%s: a new mention took %d us %s and wrote %d B; then %d B a mention in %d segments%n",
        file.getFileName(),
        millis.values().stream().mapToLong(time -> time).sum(),
        millis,
        written / mentions.size(),
        stored / manifest.resolution().mentions(),
        manifest.segments().get(0).size());
  }

  private void publish() throws IOException, DeposedException {
    manifest = builder.build(manifest, local.storage.log().cut(manifest.cut()), 0);
    local.storage.pointer().publish(manifest);
    collector.onPublished(manifest);
    hours++;
    collector.collect();
    local.environment.segments().deleteReleased();
    written += manifest.report().bytesWritten();
    manifest
        .report()
        .stages()
        .forEach(stage -> millis.merge(stage.name(), stage.taskMillis(), Long::sum));
  }

  private void printTables() throws IOException {
    double mentions = manifest.resolution().mentions() / 2.0;
    List<Segment> segments = manifest.segments().get(0);
    try (ShardView view = local.environment.segments().open(segments)) {
      for (Table table : new LayerStack(view.layers()).tables()) {
        long stored =
            view.layers().stream()
                .mapToLong(layer -> layer.bytes(table.id(), layer.firstKey(), layer.lastKey()))
                .sum();
        long[] rowsAndBytes = new long[2];
        view.scan(
            table,
            (key, row) -> {
              rowsAndBytes[0]++;
              rowsAndBytes[1] += row.length;
              return true;
            });
        System.out.printf(
            "%-12s a mention: %.2f rows, with %.1f B, stored in %.1f B%n",
            table.name(),
            rowsAndBytes[0] / mentions,
            rowsAndBytes[1] / mentions,
            stored / mentions);
      }
    }
  }
}
