package coref.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.IngestClient.LineFormat;
import coref.client.LineSorter.Line;
import coref.inference.batch.InputFile;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.DoublePredicate;

/**
 * Sends one part of a base. It surveys the files, sorts them by name on disk, uploads the survey,
 * waits for those of the other parts, and sends the mentions in order as ordinary requests, in step
 * with the other parts. The service fits its first model to the surveys, so the load needs no
 * refit.
 *
 * <p>A filing on one line that has a revision may correct another, which only the whole line can
 * do. Such lines follow the rest, unsorted.
 *
 * <p>Any step may be repeated, so a load that has failed is resumed by running it again.
 */
public final class BaseClient implements Closeable {
  private static final long RUN_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 16, 32 << 20);

  /** All clients together ask how far the load has come at most so often in a second. */
  private static final int POLLS_PER_SECOND = 200;

  private static final long MIN_POLL_MILLIS = 500;

  /** Full disks allow no epoch at all. The client then sends anyway, and is told to wait. */
  private static final double MIN_EPOCH_SHARE = 1e-4;

  /** The least time without a further survey after which the missing parts are not waited for. */
  private static final Duration MIN_PART_TIMEOUT = Duration.ofSeconds(30);

  /** One part in so many is not waited for. Its survey hardly matters, and it catches up. */
  private static final int PARTS_PER_LATE_ONE = 50;

  /**
   * Dozens of surveys tell enough of the others, so beyond these more may be late. They catch up
   * during the fit, while the nodes have little to do. See journal/lost-machines-in-a-run.md.
   */
  private static final int MANY_PARTS = 40;

  private static final int FURTHER_PARTS_PER_LATE_ONE = 4;

  private static final int LINE_NUMBER_BITS = 40;

  private final CorefClient client;
  private final IngestClient ingest;
  private final int parts;
  private final PartSurvey survey;
  private final Consumer<String> progress;
  private final long startedNanos = System.nanoTime();
  private final LineSorter byName;

  /** In the order of the files. */
  private final LineSorter revisedFilings;

  private List<InputFile> files;
  private LineFormat format;

  /**
   * @param progress is told of each step
   */
  public BaseClient(
      CorefClient client, IngestClient ingest, int part, int parts, Consumer<String> progress)
      throws IOException {
    this.byName = new LineSorter(RUN_BYTES);
    this.revisedFilings = new LineSorter(RUN_BYTES);
    this.client = client;
    this.ingest = ingest;
    this.parts = parts;
    this.survey = new PartSurvey(part, parts);
    this.progress = progress;
  }

  /**
   * Whether a large input is best sent as a base: the token may, and the service is empty or has
   * less than half of a base.
   */
  public static boolean isAdvisable(CorefClient client) throws IOException, InterruptedException {
    try {
      JsonNode state = stateOf(client);
      return isEmpty(state)
          || 2 * state.path("mentions").asLong() < state.path("fitted_to").asLong();
    } catch (ErrorResponseException e) {
      if (e.is(403) || e.is(404)) {
        return false;
      }
      throw e;
    }
  }

  private static JsonNode stateOf(CorefClient client) throws IOException, InterruptedException {
    return client.get("/v1/base", "empty");
  }

  private static boolean isEmpty(JsonNode state) {
    return state.path("empty").asBoolean();
  }

  /** Reads the files, once, and checks every line as {@link IngestClient#check} does. */
  public void read(List<InputFile> files, LineFormat format)
      throws IOException, InterruptedException {
    this.files = files;
    this.format = format;
    ingest.check(files, format, this::sort);
  }

  private void sort(IngestBatch batch, List<Mention> mentions) throws IOException {
    PartSurvey.Places places = survey.count(mentions);
    int file = files.indexOf(batch.file(0));
    Set<Long> revised = new HashSet<>();
    for (int i = 0; i < mentions.size(); i++) {
      if (mentions.get(i).revision() != 0 && PartyId.ofUnnumbered(mentions.get(i)).isPresent()) {
        revised.add(batch.number(i));
      }
    }
    List<Line> sorted = new ArrayList<>();
    List<Line> whole = new ArrayList<>();
    for (int i = 0; i < mentions.size(); i++) {
      long number = batch.number(i);
      boolean staysWhole = !revised.isEmpty() && revised.contains(number);
      long position = staysWhole ? (long) file << LINE_NUMBER_BITS | number : places.positions()[i];
      (staysWhole ? whole : sorted)
          .add(new Line(position, places.nameKeys()[i], file, number, batch.lines().get(i)));
    }
    byName.addAll(sorted);
    if (!whole.isEmpty()) {
      revisedFilings.addAll(whole);
    }
  }

  /** Returns once every mention that was {@linkplain #read read} is acknowledged. */
  public void send() throws IOException, InterruptedException {
    if (survey.endCounting()) {
      progress.accept("sampling the sources");
      for (LineSorter sorter : List.of(byName, revisedFilings)) {
        for (LineSorter.Cursor lines = sorter.sorted(); lines.hasNext(); ) {
          survey.revisit(lines.next());
        }
      }
    }
    LineSorter.Cursor lines = byName.sorted();
    if (isEmpty(stateOf(client))) {
      announce();
    }
    progress.accept("sending the mentions");
    sendByName(lines);
    ingest.send(this::sendRevisedFilings);
  }

  private void sendRevisedFilings(IngestClient.BatchConsumer batches)
      throws IOException, InterruptedException {
    IngestBatch batch = null;
    for (LineSorter.Cursor lines = revisedFilings.sorted(); lines.hasNext(); ) {
      Line line = lines.next();
      if (batch != null && batch.endsBefore(line.number(), ingest.requestBytes())) {
        batches.accept(batch);
        batch = null;
      }
      batch = batch == null ? new IngestBatch(LineKind.MENTIONS) : batch;
      batch.add(files.get(line.file()), line.number(), line.bytes());
    }
    if (batch != null) {
      batches.accept(batch);
    }
  }

  private void sendByName(LineSorter.Cursor lines) throws IOException, InterruptedException {
    if (parts == 1) {
      ingest.send(batches -> sendInOrder(lines, share -> true, batches));
      return;
    }
    PartPacer pacer = new PartPacer(new PacedService(), System::nanoTime);
    while (lines.hasNext()) {
      pacer.advance();
      ingest.send(
          batches ->
              sendInOrder(
                  lines,
                  pacer::allows,
                  batch -> {
                    NANOSECONDS.sleep(pacer.nanosUntilDue(shareTaken(lines)));
                    batches.accept(batch);
                  }));
    }
  }

  private double shareTaken(LineSorter.Cursor lines) {
    return (double) lines.taken() / survey.mentions();
  }

  /** Uploads the survey, and returns when the first mention may be sent. */
  private void announce() throws IOException, InterruptedException {
    progress.accept("sending the sample for the model");
    try {
      survey.upload(client);
    } catch (ErrorResponseException e) {
      if (e.is(409)) {
        return; // The other parts have begun without this one.
      }
      throw e;
    }
    // Another client may take twice as long as this one has.
    long timeout = Math.max(MIN_PART_TIMEOUT.toNanos(), System.nanoTime() - startedNanos);
    long deadline = 0;
    for (int seen = -1; ; pause()) {
      JsonNode state = stateOf(client);
      int surveys = state.path("surveys").asInt();
      if (surveys > seen) {
        progress.accept("the samples of %d of %d parts are there".formatted(surveys, parts));
        seen = surveys;
        deadline = System.nanoTime() + timeout;
      }
      if (!isEmpty(state)
          || seen >= parts - latePartsAllowed()
          || System.nanoTime() - deadline > 0) {
        return;
      }
    }
  }

  private int latePartsAllowed() {
    return Math.max(parts / PARTS_PER_LATE_ONE, (parts - MANY_PARTS) / FURTHER_PARTS_PER_LATE_ONE);
  }

  private void pause() throws InterruptedException {
    Thread.sleep(MIN_POLL_MILLIS + 1000L * parts / POLLS_PER_SECOND);
  }

  private void sendInOrder(
      LineSorter.Cursor lines, DoublePredicate allowed, IngestClient.BatchConsumer batches)
      throws IOException, InterruptedException {
    Map<LineKind, Request> requests = new EnumMap<>(LineKind.class);
    while (lines.hasNext() && allowed.test(shareTaken(lines))) {
      Line line = lines.next();
      requests
          .computeIfAbsent(
              format.kindOf(files.get(line.file())), kind -> new Request(files, kind, batches))
          .add(line);
    }
    for (Request request : requests.values()) {
      request.flush();
    }
  }

  @Override
  public void close() throws IOException {
    try (revisedFilings) {
      byName.close();
    }
  }

  private final class PacedService implements PartPacer.Service {
    @Override
    public PartPacer.Progress progress() throws IOException, InterruptedException {
      JsonNode state = stateOf(client);
      double base =
          (double)
              Math.max(
                  1, isEmpty(state) ? survey.mentions() * parts : state.path("fitted_to").asLong());
      return new PartPacer.Progress(
          state.path("epoch").asLong(),
          (state.path("mentions").asDouble() + state.path("resolving").asDouble()) / base,
          Math.max(MIN_EPOCH_SHARE, state.path("epoch_size").asDouble() / base));
    }

    @Override
    public boolean lacksSent(long epoch) throws InterruptedException {
      return ingest.isWaitingAt(epoch);
    }

    @Override
    public void pause() throws InterruptedException {
      BaseClient.this.pause();
    }
  }

  /** The request that is being filled. */
  private final class Request {
    private final List<InputFile> files;
    private final LineKind kind;
    private final IngestClient.BatchConsumer batches;
    private final List<Line> lines = new ArrayList<>();
    private int bytes;

    Request(List<InputFile> files, LineKind kind, IngestClient.BatchConsumer batches) {
      this.files = files;
      this.kind = kind;
      this.batches = batches;
    }

    void add(Line line) throws IOException, InterruptedException {
      lines.add(line);
      bytes += line.bytes().length;
      if (bytes >= ingest.requestBytes()) {
        flush();
      }
    }

    /** The service knows a base by its order, so hot names take their places within a request. */
    void flush() throws IOException, InterruptedException {
      if (!lines.isEmpty()) {
        lines.sort(Comparator.comparingLong(Line::nameKey));
        IngestBatch batch = new IngestBatch(kind);
        lines.forEach(line -> batch.add(files.get(line.file()), line.number(), line.bytes()));
        batches.accept(batch);
        lines.clear();
        bytes = 0;
      }
    }
  }
}
