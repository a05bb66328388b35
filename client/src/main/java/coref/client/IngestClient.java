package coref.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.CorefClient.AcknowledgingGateway;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import coref.model.mentions.BadInputException;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.zip.ZipException;

/** Sends files of mentions, and can then wait until a settled snapshot holds them. */
public final class IngestClient {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** How long a settled system may stand still before it is asked for another epoch. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

  /** So few lines are checked at a time that their mentions seldom outlive a collection. */
  private static final int CHECKED_BYTES = 128 << 10;

  /** Reads a file as lines of NDJSON. */
  public interface LineFormat {
    LineFormat NDJSON = IngestClient::readLines;

    void read(InputFile file, LineConsumer lines) throws IOException, InterruptedException;

    /**
     * Whether the file is a table without revisions, whose rows replace those of earlier loads. It
     * is asked only once the file has given a line, since a pipe can be opened just once.
     */
    default boolean isReplacing(InputFile file) {
      return false;
    }
  }

  /** Takes a line, with the number by which a message names its place in the file. */
  public interface LineConsumer {
    void accept(byte[] line, long number) throws IOException, InterruptedException;
  }

  /** Gives lines, one after another. */
  public interface LineSource {
    void read(LineConsumer lines) throws IOException, InterruptedException;
  }

  interface BatchConsumer {
    void accept(IngestBatch batch) throws IOException, InterruptedException;
  }

  /** Gives batches, one after another. */
  interface BatchSource {
    void forEach(BatchConsumer consumer) throws IOException, InterruptedException;
  }

  /** Takes a batch that is good, with the mentions of its lines. Several threads call it. */
  interface CheckedBatchConsumer {
    void accept(IngestBatch batch, List<Mention> mentions) throws IOException, InterruptedException;
  }

  private enum Coverage {
    HELD,
    WAITING,
    UNKNOWN
  }

  /** An acknowledged line, which changes nothing if it is sent again. */
  private record Repeat(byte[] line, long load) {}

  private final CorefClient client;
  private final int parallel;
  private final int requestBytes;
  private final AtomicLong acknowledged = new AtomicLong();
  private final Set<AcknowledgingGateway> acknowledgers = ConcurrentHashMap.newKeySet();

  /** Those that {@link #isWaitingAt} has to ask. A silent one is to hold it up only once. */
  private final Set<AcknowledgingGateway> perhapsWaiting = ConcurrentHashMap.newKeySet();

  private volatile Repeat repeat;

  /** The number of the one load that all of this client's tables make, once it has begun. */
  private long load;

  /** The epoch of the last salvage before anything was sent, or 0. */
  private volatile long salvagedBefore;

  /** Keeps this many requests under way. */
  public IngestClient(CorefClient client, int parallel) {
    this(client, parallel, 1);
  }

  /** One of so many clients that send at the same time. */
  public IngestClient(CorefClient client, int parallel, int clients) {
    this.requestBytes = IngestBatch.bytesAmong(clients);
    this.client = client;
    this.parallel = parallel;
  }

  /** Throws {@link BadInputException} for a bad line. */
  public void check(List<InputFile> files, LineFormat format)
      throws IOException, InterruptedException {
    check(files, format, (batch, mentions) -> {});
  }

  void check(List<InputFile> files, LineFormat format, CheckedBatchConsumer consumer)
      throws IOException, InterruptedException {
    int threads = Math.min(Runtime.getRuntime().availableProcessors(), 8);
    forEachBatch(
        batchesOf(files, format, CHECKED_BYTES),
        threads,
        batch -> consumer.accept(batch, batch.check(client)));
  }

  /** Returns once every mention of these files of NDJSON is acknowledged. */
  public void send(List<Path> files) throws IOException, InterruptedException {
    send(files.stream().<InputFile>map(LocalFile::of).toList(), LineFormat.NDJSON);
  }

  public void send(List<InputFile> files, LineFormat format)
      throws IOException, InterruptedException {
    send(batchesOf(files, format, requestBytes));
  }

  /** Returns once all of these lines are acknowledged. Messages call them by the name. */
  public void send(String name, LineSource lines) throws IOException, InterruptedException {
    send(batchesOf(name, lines, () -> false, requestBytes));
  }

  void send(BatchSource batches) throws IOException, InterruptedException {
    if (repeat == null) {
      salvagedBefore = lastSalvage();
    }
    forEachBatch(batches, parallel, this::sendBatch);
  }

  /** How many mentions have been acknowledged so far. Any thread may ask. */
  public long acknowledged() {
    return acknowledged.get();
  }

  /** Reads NDJSON, plain or gzipped. A line that is too long is cut one byte over the limit. */
  public static void readLines(InputFile file, LineConsumer consumer)
      throws IOException, InterruptedException {
    try (InputStream stored = file.open(0);
        InputStream in = FileMentionInput.unzipped(file, stored)) {
      LineReader lines = new LineReader(in).truncatingLongLines();
      while (lines.next()) {
        consumer.accept(lines.bytes(), lines.number());
      }
    } catch (ZipException | EOFException e) {
      throw new BadInputException(file + ": the file is damaged or cut short; fetch it again");
    }
  }

  private static void forEachBatch(BatchSource batches, int threads, BatchConsumer task)
      throws IOException, InterruptedException {
    try (ParallelTasks tasks = new ParallelTasks(threads)) {
      batches.forEach(batch -> tasks.start(() -> task.accept(batch)));
      tasks.awaitAll();
    }
  }

  int requestBytes() {
    return requestBytes;
  }

  /** Each batch has lines of one file. */
  private static BatchSource batchesOf(List<InputFile> files, LineFormat format, int bytes) {
    return batches -> {
      for (InputFile file : files) {
        batchesOf(file, lines -> format.read(file, lines), () -> format.isReplacing(file), bytes)
            .forEach(batches);
      }
    };
  }

  private static BatchSource batchesOf(
      Object origin, LineSource lines, BooleanSupplier replacing, int bytes) {
    return batches -> {
      IngestBatch[] filling = {null};
      lines.read(
          (line, number) -> {
            if (filling[0] == null) {
              filling[0] = new IngestBatch(replacing.getAsBoolean());
            }
            filling[0].add(origin, number, line);
            if (filling[0].holds(bytes)) {
              batches.accept(filling[0]);
              filling[0] = null;
            }
          });
      if (filling[0] != null) {
        batches.accept(filling[0]);
      }
    };
  }

  private synchronized long load() throws IOException, InterruptedException {
    if (load == 0) {
      load = client.beginLoad(new TableSample()).number();
    }
    return load;
  }

  private void sendBatch(IngestBatch batch) throws IOException, InterruptedException {
    long number = batch.isReplacing() ? load() : 0;
    try {
      AcknowledgingGateway acknowledger = client.ingest(batch.body(), number);
      acknowledgers.add(acknowledger);
      perhapsWaiting.add(acknowledger);
    } catch (ErrorResponseException e) {
      JsonNode error = e.problem().path("errors").path(0);
      if (error.isMissingNode()) {
        throw e;
      }
      throw batch.badLine(error.path("line").asInt() - 1, error.path("detail").asText());
    }
    repeat = new Repeat(batch.lines().get(0), number);
    acknowledged.addAndGet(batch.lines().size());
  }

  /**
   * {@link #awaitSettled(EpochFailureMonitor)}, giving up on an epoch that has been failing for ten
   * minutes.
   */
  public JsonNode awaitSettled() throws IOException, InterruptedException {
    return awaitSettled(new EpochFailureMonitor(client, Duration.ofMinutes(10)));
  }

  /**
   * Returns a settled snapshot that holds all that was sent.
   *
   * <p>Counting mentions would not tell, given repeats and other writers. Two epochs from now they
   * are certainly held, but an idle system publishes no more, so the gateways that acknowledged
   * them are asked as well. If one of those is gone, a repeated mention brings on another epoch.
   */
  public JsonNode awaitSettled(EpochFailureMonitor failures)
      throws IOException, InterruptedException {
    JsonNode snapshot = client.latest();
    long certain = epoch(snapshot) + 2;
    long prompted = -1;
    long seenAt = System.nanoTime();
    while (true) {
      long epoch = epoch(snapshot);
      if (snapshot.path("settled").asBoolean()) {
        Coverage coverage = epoch >= certain ? Coverage.HELD : coverage(epoch);
        if (coverage == Coverage.HELD) {
          requireNoSalvage();
          return snapshot;
        }
        boolean still = System.nanoTime() - seenAt > STALL_TIMEOUT.toNanos();
        if (prompted != epoch && (coverage == Coverage.UNKNOWN || still)) {
          client.ingest(repeat.line(), repeat.load());
          prompted = epoch;
        }
      }
      failures.check();
      Thread.sleep(POLL_INTERVAL.toMillis());
      snapshot = client.latest();
      seenAt = epoch(snapshot) == epoch ? seenAt : System.nanoTime();
    }
  }

  private long lastSalvage() throws IOException, InterruptedException {
    return epoch(client.get("/v1/salvage", "lost").path("lost").path("last_salvage"));
  }

  private void requireNoSalvage() throws IOException, InterruptedException {
    long salvaged = lastSalvage();
    if (repeat != null && salvaged != salvagedBefore) {
      throw new IOException(
          "The salvage at epoch %d may have given up mentions that were acknowledged. Send them again."
              .formatted(salvaged));
    }
  }

  /** Whether a gateway that has acknowledged mentions has some that this epoch lacks. */
  boolean isWaitingAt(long epoch) throws InterruptedException {
    for (AcknowledgingGateway acknowledger : perhapsWaiting) {
      if (coverage(acknowledger, epoch) == Coverage.WAITING) {
        return true;
      }
      perhapsWaiting.remove(acknowledger);
    }
    return false;
  }

  private Coverage coverage(long epoch) throws InterruptedException {
    for (AcknowledgingGateway acknowledger : acknowledgers) {
      Coverage own = coverage(acknowledger, epoch);
      if (own != Coverage.HELD) {
        return own;
      }
    }
    return Coverage.HELD;
  }

  private Coverage coverage(AcknowledgingGateway acknowledger, long epoch)
      throws InterruptedException {
    JsonNode backlog;
    try {
      backlog = client.pinnedTo(acknowledger.url()).get("/v1/backlog");
    } catch (IOException gone) {
      return Coverage.UNKNOWN;
    }
    if (!backlog.path("gateway").asText().equals(acknowledger.gateway())) {
      return Coverage.UNKNOWN;
    }
    return epoch(backlog) != epoch || backlog.path("waiting").asLong() > 0
        ? Coverage.WAITING
        : Coverage.HELD;
  }

  private static long epoch(JsonNode answer) {
    return answer.path("epoch").asLong();
  }
}
