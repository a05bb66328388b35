package coref.store.epoch;

import coref.inference.rounds.Settings;
import coref.inference.rounds.Source;
import coref.inference.rows.Resolution;
import coref.inference.stage.Pipeline;
import coref.inference.stage.Shard;
import coref.inference.stage.Tally;
import coref.model.Mention;
import coref.model.MentionFiles;
import coref.store.Cut;
import coref.store.EpochReport;
import coref.store.Manifest;
import coref.store.compaction.Compactor;
import coref.store.segment.LayerStack;
import coref.store.segment.SegmentWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Resolves one shard at the target's size, a quarter of a node, through a base, three days and ten
 * minutes of paced ingest. It saves what each epoch wrote, for {@link DiskBench} to replay.
 *
 * <p>Arguments: a file of 850,000 mentions or more, an empty folder for the writes, and one to work
 * in.
 */
final class RecordWrites {
  private final StoredModels models = new StoredModels();
  private final EpochBuilder.Resolver resolver = EpochBuilder.inference(models, Settings.STANDARD);
  private final List<Mention> corpus = new ArrayList<>();
  private final LocalSite local;
  private final Path folder;
  private Manifest manifest = Manifest.empty(1, 0);
  private int taken;

  private RecordWrites(LocalSite local, Path folder) {
    this.local = local;
    this.folder = folder;
  }

  public static void main(String[] args) throws IOException {
    Path folder = Path.of(args[1]);
    try (LocalSite local = new LocalSite(Path.of(args[2]), 1)) {
      RecordWrites recorder = new RecordWrites(local, folder);
      MentionFiles.read(Path.of(args[0]), recorder.corpus::add);
      recorder.phase("base", 15, 50_000);
      while (!recorder.manifest.resolution().settled()) {
        recorder.phase("refit", 1, 0);
      }
      recorder.phase("days", 3, 22_500);
      recorder.phase("paced", 120, 190);
    }
  }

  private void phase(String name, int epochs, int mentions) throws IOException {
    for (int i = 0; i < epochs; i++, taken += mentions) {
      long epoch = manifest.epoch() + 1;
      models.follow(manifest);
      List<Mention> batch = corpus.subList(taken, taken + mentions);
      Source source = (part, parts, consumer) -> batch.forEach(consumer);
      Path file = folder.resolve("%04d-%s-%d".formatted(epoch, name, mentions));
      try (EpochWorkers workers = local.workers.begin(manifest, mentions)) {
        Resolution resolution =
            local
                .site
                .host(
                    () ->
                        resolver.resolve(
                            new Pipeline(workers),
                            manifest.epoch() + 1,
                            manifest.resolution(),
                            source,
                            false))
                .resolution();
        workers.run((shard, mail, tally) -> save(shard, file));
        Tally written = workers.run(new WriteSegments(epoch, Compactor.Limits.DEFAULT));
        manifest =
            new Manifest(
                epoch, 0, Cut.EMPTY, resolution, WriteSegments.stacks(written), EpochReport.NONE);
      }
    }
  }

  private static void save(Shard shard, Path file) {
    try (OutputStream out = Files.newOutputStream(file)) {
      SegmentWriter writer = new SegmentWriter(out, false);
      new LayerStack(((EpochShard) shard).written()).mergeInto(writer, 0, Long.MAX_VALUE, false);
      writer.finish();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
