package coref.cluster.spark;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.cluster.node.Jvm;
import coref.cluster.node.NodeConfig;
import coref.cluster.placement.Placement;
import coref.cluster.placement.Placement.Copies;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.store.Manifest;
import coref.store.Storage;
import coref.store.epoch.EpochWorkers;
import coref.store.epoch.Site;
import coref.store.local.LocalStorage;
import coref.store.segment.SegmentFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a driver that does not lead yet run empty stages, on an executor that is started for the
 * purpose. Loading and first compiling its code takes half a minute of a busy core, which would
 * otherwise fall into the epoch that is late already.
 */
public final class Rehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

  private static final String ROLE = "rehearsal";
  private static final int SHARDS = 4;
  private static final int STAGES = 200;
  private static final long POLL_MILLIS = 100;

  private record Empty() implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      mail.send(0, 0).varint(0);
      tally.add(ROLE, 1);
    }
  }

  private Rehearsal() {}

  /** Returns when it is done or the driver is needed, and the executor has left. */
  public static void run(NodeConfig node, SparkDriver driver, BooleanSupplier needed)
      throws IOException, InterruptedException {
    List<String> self = List.of(ROLE);
    driver.follow(() -> new Placement(Collections.nCopies(SHARDS, new Copies(self, self))));
    Process executor = start(node);
    try {
      while (!driver.executors().contains(ROLE)) {
        if (needed.getAsBoolean() || !executor.isAlive()) {
          return;
        }
        MILLISECONDS.sleep(POLL_MILLIS);
      }
      try (EpochWorkers workers = driver.begin(Manifest.empty(SHARDS, 0), 0)) {
        for (int stage = 0; stage < STAGES && !needed.getAsBoolean(); stage++) {
          workers.run(new Empty());
        }
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("The rehearsal failed, which costs only time: {}", e.getMessage());
    } finally {
      executor.destroyForcibly().waitFor();
    }
  }

  private static Process start(NodeConfig node) throws IOException {
    List<String> command = new ArrayList<>(List.of(Jvm.java(), "-Xms32m", "-Xmx512m"));
    command.add(Jvm.QUICK_COMPILER_ONLY);
    command.addAll(Jvm.options(node, ROLE));
    command.addAll(Jvm.untilParentEnds(Rehearsal.class, node));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(Redirect.DISCARD);
    builder.environment().put("CLASSPATH", Jvm.classPath());
    return builder.start();
  }

  /** The executor. */
  public static void main(String[] args) throws IOException, InterruptedException {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    Path folder = SparkSettings.applyToRehearsal(node, ROLE);
    Storage storage = LocalStorage.open(folder.resolve("storage"), SHARDS);
    Site site = new Site(storage, new SegmentFolder(folder.resolve("segments"), storage.blobs()));
    new SparkExecutor(ROLE, node.address(), 1, site).serve(node.address(), () -> true);
  }
}
