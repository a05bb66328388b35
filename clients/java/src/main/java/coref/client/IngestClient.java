package coref.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.CorefClient.AcknowledgingGateway;
import coref.common.BadInputException;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import coref.model.mentions.LineReader;
import coref.model.mentions.Mention;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.zip.ZipException;

/** Sends files of mentions, and can then wait until a settled snapshot holds them. */
public final class IngestClient {
  /** So few lines are checked at a time that their mentions seldom outlive a collection. */
  private static final int CHECKED_BYTES = 128 << 10;

  /** Reads a file as lines of NDJSON. */
  public interface LineFormat {
    LineFormat NDJSON = IngestClient::readLines;

    void read(InputFile file, LineConsumer lines) throws IOException, InterruptedException;

    /** It is asked only once the file has given a line, since a pipe can be opened just once. */
    default LineKind kindOf(InputFile file) {
      return LineKind.MENTIONS;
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

  private final CorefClient client;
  private final int parallel;
  private final int requestBytes;
  private final AtomicLong acknowledged = new AtomicLong();
  private final AtomicLong mentions = new AtomicLong();

  /** Those that {@link #isWaitingAt} has to ask. A silent one is to hold it up only once. */
  private final Set<AcknowledgingGateway> perhapsWaiting = ConcurrentHashMap.newKeySet();

  /** If the service has lost nothing since it gave this one, it has lost no later request. */
  private final AtomicReference<String> firstReceipt = new AtomicReference<>();

  private TableLoad load;
  private Receipts receipts;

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

  /** Names the load of the tables. Call it before any is sent. */
  public void sendTablesAs(TableLoad tables) {
    load = tables;
  }

  /** Asks for a receipt for every request. Call it before any is sent. */
  public void keepReceiptsIn(Receipts kept) {
    receipts = kept;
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
    send(name, LineKind.MENTIONS, lines);
  }

  public void send(String name, LineKind kind, LineSource lines)
      throws IOException, InterruptedException {
    send(batchesOf(name, lines, () -> kind, requestBytes));
  }

  void send(BatchSource batches) throws IOException, InterruptedException {
    long before = acknowledged.get();
    forEachBatch(batches, parallel, this::sendBatch);
    if (acknowledged.get() > before) {
      requireNotLost();
    }
  }

  private void requireNotLost() throws IOException, InterruptedException {
    if (firstReceipt.get() != null) {
      Receipts.requireNotLost(firstReceipt.get(), client);
    }
  }

  /** How many mentions the service has counted so far. A filing that names nobody adds none. */
  public long acknowledgedMentions() {
    return mentions.get();
  }

  /** How many lines have been acknowledged so far. Any thread may ask. */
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
        batchesOf(file, lines -> format.read(file, lines), () -> format.kindOf(file), bytes)
            .forEach(batches);
      }
    };
  }

  private static BatchSource batchesOf(
      Object origin, LineSource lines, Supplier<LineKind> kind, int bytes) {
    return batches -> {
      IngestBatch[] filling = {null};
      lines.read(
          (line, number) -> {
            if (filling[0] != null && filling[0].endsBefore(number, bytes)) {
              batches.accept(filling[0]);
              filling[0] = null;
            }
            if (filling[0] == null) {
              filling[0] = new IngestBatch(kind.get());
            }
            filling[0].add(origin, number, line);
          });
      if (filling[0] != null) {
        batches.accept(filling[0]);
      }
    };
  }

  private void sendBatch(IngestBatch batch) throws IOException, InterruptedException {
    List<String> parameters = new ArrayList<>();
    if (load != null) {
      parameters.addAll(load.parameters(batch.kind()));
    }
    if (receipts != null) {
      receipts.begin(client);
    }
    if (receipts != null || firstReceipt.get() == null) {
      parameters.add("receipt=true");
    }
    try {
      CorefClient.Acknowledgement answer = client.ingest(batch.body(), parameters);
      mentions.addAndGet(answer.mentions());
      perhapsWaiting.add(answer.from());
      firstReceipt.compareAndSet(null, answer.receipt());
      if (receipts != null) {
        receipts.add(answer.receipt());
      }
    } catch (ErrorResponseException e) {
      JsonNode error = e.problem().path("errors").path(0);
      if (error.isMissingNode()) {
        throw e;
      }
      throw batch.badLine(error.path("line").asInt() - 1, error.path("detail").asText());
    }
    acknowledged.addAndGet(batch.lines().size());
  }

  /**
   * {@link #awaitSettled(EpochFailureMonitor)}, giving up on an epoch that has been failing for ten
   * minutes.
   */
  public JsonNode awaitSettled() throws IOException, InterruptedException {
    return awaitSettled(new EpochFailureMonitor(client, Duration.ofMinutes(10)));
  }

  /** Returns a settled snapshot that holds all that was sent, by an earlier run too. */
  public JsonNode awaitSettled(EpochFailureMonitor failures)
      throws IOException, InterruptedException {
    JsonNode snapshot = Barrier.awaitSettled(client, failures);
    requireNotLost();
    return snapshot;
  }

  /**
   * Whether a gateway that has acknowledged mentions has some that this epoch lacks. It only paces
   * a base.
   */
  boolean isWaitingAt(long epoch) throws InterruptedException {
    for (AcknowledgingGateway acknowledger : perhapsWaiting) {
      if (isWaitingAt(epoch, acknowledger)) {
        return true;
      }
      perhapsWaiting.remove(acknowledger);
    }
    return false;
  }

  private boolean isWaitingAt(long epoch, AcknowledgingGateway acknowledger)
      throws InterruptedException {
    try {
      JsonNode backlog = client.pinnedTo(acknowledger.url()).get("/v1/backlog");
      return backlog.path("gateway").asText().equals(acknowledger.gateway())
          && (backlog.path("epoch").asLong() != epoch || backlog.path("waiting").asLong() > 0);
    } catch (IOException gone) {
      return false;
    }
  }
}
