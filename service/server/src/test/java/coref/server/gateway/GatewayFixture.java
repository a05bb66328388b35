package coref.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.client.CorefClient;
import coref.distributor.EpochLoop;
import coref.query.transport.ShardTransport;
import coref.rpc.EventLoop;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.ListenAddress;
import coref.server.gateway.http.TokenRole;
import coref.server.shards.ShardReadRequest;
import coref.server.shards.ShardServer;
import coref.store.AccessStore;
import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.local.LocalStorage;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.log.Precondition;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A real gateway on a real socket and real files, whose parts a test can hold up or break. */
final class GatewayFixture implements Deployment, AutoCloseable {
  static final AccessTokens TOKENS = new AccessTokens("the admin token");
  static final int SHARDS = 3;

  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** A reply, as a test looks at it. */
  record TestResponse(HttpResponse<String> response) {
    int status() {
      return response.statusCode();
    }

    String header(String name) {
      return response.headers().firstValue(name).orElse(null);
    }

    JsonNode json() throws IOException {
      return new ObjectMapper().readTree(response.body());
    }
  }

  volatile boolean epochsHeld;
  volatile boolean epochsBroken;
  volatile boolean cutOff;
  volatile boolean logBroken;

  /** A gateway keeps the switch that was here when it started. */
  AtomicBoolean accessCutOff = new AtomicBoolean();

  final AtomicInteger refusedAccesses = new AtomicInteger();

  /** Whether the next gateway is told that others share its table of users. */
  volatile boolean clustered;

  /** How often a request has asked for the newest epoch, apart from the table of users. */
  final AtomicInteger epochConfirmations = new AtomicInteger();

  volatile Runnable afterReadingUsers = () -> {};

  volatile boolean usersOnTwoDisks;

  /** Whether the table would reach a third disk, if anybody saw to it. */
  volatile boolean thirdDiskIsBack;

  volatile CompletableFuture<Void> shardsWaitFor = completedFuture(null);
  volatile Duration bulkReadDelay = Duration.ZERO;
  final AtomicInteger unansweredReads = new AtomicInteger();
  final AtomicInteger readsUntilFailure = new AtomicInteger(-1);

  final LocalStorage files;
  private final SegmentCache segments;
  private SegmentCache emptyFolder;
  private final Path folder;
  private volatile ShardServer server;
  private final ThreadPoolWorkers workers;
  private final EpochLoop epochs;
  private final GatewayLimits limits;
  private EventLoop loop;
  Gateway gateway;
  volatile long room = Long.MAX_VALUE;
  volatile long backlogOfOthers;

  /**
   * Once, the backlog is that of another cut, as when a cluster's appender has seen a later one.
   */
  final AtomicReference<UnaryOperator<Cut>> forgetsUpTo = new AtomicReference<>(cut -> cut);

  volatile boolean stalled;
  volatile boolean hasBuiltAnEpoch;

  /** Each epoch takes one before it is published. */
  volatile Semaphore epochPermits = new Semaphore(Integer.MAX_VALUE);

  URI url;

  GatewayFixture(Path folder, GatewayLimits limits) throws IOException {
    this(folder, limits, ListenAddress.loopback());
  }

  GatewayFixture(Path folder, GatewayLimits limits, ListenAddress listener) throws IOException {
    this(folder, limits, listener, false);
  }

  /** Publishes nothing, even of what the folder holds already. */
  static GatewayFixture withEpochsHeld(Path folder) throws IOException {
    return new GatewayFixture(folder, GatewayLimits.DEFAULT, ListenAddress.loopback(), true);
  }

  private GatewayFixture(
      Path folder, GatewayLimits limits, ListenAddress listener, boolean epochsHeld)
      throws IOException {
    this.epochsHeld = epochsHeld;
    this.limits = limits;
    this.folder = folder;
    files = LocalStorage.open(folder, SHARDS);
    segments = new SegmentCache(folder.resolve("segments"), files.blobs());
    server = new ShardServer(segments, files.pointer());
    TaskEnvironment environment = new TaskEnvironment(files, segments);
    workers = new ThreadPoolWorkers(environment, 2);
    epochs =
        new EpochLoop(environment, workers, next -> awaitRelease(), EpochLoop.Settings.DEFAULT);
    new Thread(this::publish).start();
    listen(listener);
  }

  private void listen(ListenAddress listener) throws IOException {
    loop = new EventLoop();
    gateway = new Gateway(this, limits);
    url = gateway.listen(loop, listener, TOKENS);
  }

  void restartGateway() throws IOException {
    restartGateway(() -> {});
  }

  void restartGateway(Runnable meanwhile) throws IOException {
    loop.close();
    gateway.close();
    meanwhile.run();
    listen(new ListenAddress(url.getHost(), url.getPort(), null, null));
  }

  /** Deletes all of an epoch but its record, and serves from a folder that has no copies. */
  void strip(long epoch) throws IOException {
    for (List<Segment> stack : files.pointer().at(epoch).orElseThrow().segments()) {
      for (Segment segment : stack) {
        if (segment.family() != TableFamily.RECORD) {
          files.blobs().delete(segment.blob());
        }
      }
    }
    server.close();
    emptyFolder = new SegmentCache(folder.resolve("empty"), files.blobs());
    server = new ShardServer(emptyFolder, files.pointer());
  }

  private void publish() {
    try {
      epochs.run();
    } catch (DeposedException e) {
      throw new AssertionError(e);
    }
  }

  private void awaitRelease() throws IOException, InterruptedException {
    hasBuiltAnEpoch = true;
    if (epochsBroken) {
      throw new IOException("the disk is on fire");
    }
    while (epochsHeld) {
      Thread.sleep(10);
    }
    epochPermits.acquire();
  }

  static String mention(String id, String name) {
    return new ObjectMapper()
            .createObjectNode()
            .put("id", id)
            .put("type", "person")
            .put("name", name)
        + "\n";
  }

  /** Mentions of strangers, with the ids from {@code m<first>} on. */
  static String mentions(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(i -> mention("m" + i, "Person " + Integer.toString(i * 7919 + 50_000, 26)))
        .collect(joining());
  }

  CorefClient client() {
    return new CorefClient(List.of(url), TOKENS.of(TokenRole.ADMIN), Duration.ofSeconds(60));
  }

  TestResponse get(String path) throws IOException, InterruptedException {
    return send(request(path, TOKENS.of(TokenRole.READ)));
  }

  TestResponse post(String lines) throws IOException, InterruptedException {
    return send(
        request("/v1/mentions", TOKENS.of(TokenRole.WRITE)).POST(BodyPublishers.ofString(lines)));
  }

  HttpRequest.Builder request(String path, String token) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path)).timeout(Duration.ofSeconds(60));
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }

  static TestResponse send(HttpRequest.Builder request) throws IOException, InterruptedException {
    return new TestResponse(HTTP.send(request.build(), BodyHandlers.ofString()));
  }

  /** A connection on which this much has been sent. */
  Socket connect(String sent) throws IOException {
    Socket socket = new Socket(url.getHost(), url.getPort());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(sent.getBytes(UTF_8));
    return socket;
  }

  /** Sends the lines, and returns the epoch at which they are settled. */
  long resolve(String lines) throws Exception {
    client().ingest(lines.getBytes(UTF_8));
    await(() -> waiting() == 0 && files.pointer().latest().resolution().settled());
    return files.pointer().latest().epoch();
  }

  /** Returns once a snapshot has twice as many shards. */
  void split() throws Exception {
    int wanted = 2 * files.pointer().latest().sharding().shards();
    client().request("/v1/split?shards=" + wanted);
    await(() -> files.pointer().latest().sharding().shards() == wanted);
  }

  /** How many mentions are in the log and in no snapshot. */
  long waiting() throws IOException {
    Cut published = files.pointer().latest().cut();
    return files.log().cut(published).mentionsSince(published);
  }

  /** How many mentions were ever written to the log. */
  long stored() throws IOException {
    return files.log().cut(Cut.EMPTY).mentionsSince(Cut.EMPTY);
  }

  static void await(Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + SECONDS.toNanos(120);
    while (!condition.call()) {
      if (System.nanoTime() > deadline) {
        throw new AssertionError("the condition did not come true in two minutes");
      }
      Thread.sleep(10);
    }
  }

  @Override
  public Storage storage() {
    return new Storage() {
      @Override
      public IngestLog log() {
        return new BreakableLog();
      }

      @Override
      public BlobStore blobs() {
        return files.blobs();
      }

      @Override
      public EpochPointer pointer() {
        return pointerThatCanBeCutOff();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public AccessStore access() {
    AtomicBoolean unreachable = accessCutOff;
    return new AccessStore() {
      @Override
      public void dropPiecesBefore(long end) throws IOException {
        reachable().dropPiecesBefore(end);
      }

      private AccessStore reachable() throws IOException {
        if (unreachable.get()) {
          refusedAccesses.incrementAndGet();
          throw new IOException("no quorum");
        }
        return files.access();
      }

      @Override
      public boolean isShared() {
        return clustered;
      }

      @Override
      public Versioned readUsers() throws IOException {
        Versioned users = reachable().readUsers();
        afterReadingUsers.run();
        return users;
      }

      @Override
      public Versioned readDurableUsers() throws IOException {
        if (usersOnTwoDisks) {
          throw new IOException("fewer than three voters");
        }
        return readUsers();
      }

      @Override
      public void makeUsersDurable() throws IOException {
        if (thirdDiskIsBack) {
          usersOnTwoDisks = false;
        } else if (usersOnTwoDisks) {
          throw new IOException("fewer than three voters");
        }
      }

      @Override
      public boolean replaceUsers(Versioned base, byte[] users, byte[] entry) throws IOException {
        return reachable().replaceUsers(base, users, entry);
      }

      @Override
      public Versioned readWatchlists() throws IOException {
        return reachable().readWatchlists();
      }

      @Override
      public boolean replaceWatchlists(Versioned base, byte[] lists, byte[] entry)
          throws IOException {
        return reachable().replaceWatchlists(base, lists, entry);
      }

      @Override
      public void appendAudit(byte[] entry) throws IOException {
        reachable().appendAudit(entry);
      }

      @Override
      public List<AuditRecord> readAudit(long from) throws IOException {
        return reachable().readAudit(from);
      }

      @Override
      public long auditEnd() throws IOException {
        return reachable().auditEnd();
      }
    };
  }

  private EpochPointer pointerThatCanBeCutOff() {
    return isolatable(EpochPointer.class, () -> files.pointer());
  }

  /** Fails while it is cut off, and so do the parts of it that would need a quorum. */
  private <T> T isolatable(Class<T> type, Supplier<?> real) {
    return type.cast(
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              boolean isPart = Set.of("progress", "requests", "tickets").contains(method.getName());
              if (cutOff
                  && !isPart
                  && !Set.of("pollInterval", "leases").contains(method.getName())) {
                if (method.getExceptionTypes().length == 0) {
                  return Optional.empty();
                }
                throw new IOException("no quorum");
              }
              if (method.getName().equals("latestIfKnown")) {
                epochConfirmations.incrementAndGet();
              } else if (clustered && method.getName().equals("latestAsOfUsers")) {
                return Optional.of(files.pointer().latest());
              }
              try {
                Object result = method.invoke(real.get(), arguments);
                return isPart ? isolatable(method.getReturnType(), () -> result) : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  private final class BreakableLog implements IngestLog, IngestLog.Appender {
    private Appender real;

    @Override
    public Appender appender() throws IOException {
      real = files.log().appender();
      return this;
    }

    @Override
    public CompletableFuture<Void> append(LogEntry batch, Precondition precondition) {
      return logBroken
          ? failedFuture(new IOException("two bookies"))
          : real.append(batch, precondition);
    }

    @Override
    public long backlog(Cut published) {
      return real.backlog(forgetsUpTo.getAndSet(cut -> cut).apply(published)) - backlogOfOthers;
    }

    @Override
    public void close() {
      real.close();
    }

    @Override
    public Cut cut(Cut previous) throws IOException {
      return files.log().cut(previous);
    }

    @Override
    public Set<Long> streams() throws IOException {
      return files.log().streams();
    }

    @Override
    public void seal(Set<Long> streams) throws IOException {
      files.log().seal(streams);
    }

    @Override
    public void read(long stream, long first, long end, Consumer<LogEntry> consumer)
        throws IOException {
      files.log().read(stream, first, end, consumer);
    }

    @Override
    public void trim(Cut published) {
      throw new AssertionError("a gateway only appends");
    }
  }

  @Override
  public ShardTransport shards(Manifest snapshot, boolean bulk) {
    if (bulk && !bulkReadDelay.isZero()) {
      Executor later = CompletableFuture.delayedExecutor(bulkReadDelay.toMillis(), MILLISECONDS);
      return (epoch, shard, request) ->
          server
              .answer(ShardReadRequest.of(snapshot, shard, bulk, request))
              .thenApplyAsync(answer -> answer, later);
    }
    if (!shardsWaitFor.isDone()) {
      unansweredReads.incrementAndGet();
      return (epoch, shard, request) ->
          shardsWaitFor.thenCompose(over -> shards(snapshot, bulk).send(epoch, shard, request));
    }
    return (epoch, shard, request) ->
        readsUntilFailure.getAndDecrement() == 0
            ? failedFuture(new IOException("the shard is away"))
            : server.answer(ShardReadRequest.of(snapshot, shard, bulk, request));
  }

  @Override
  public Optional<String> notReadyReason() {
    return Optional.empty();
  }

  @Override
  public CompletableFuture<Long> backlogAllowed(long bearable, long wanted) {
    return completedFuture(backlogThatFits(bearable));
  }

  @Override
  public boolean isStalled(Duration oldestWaiting) {
    return stalled;
  }

  @Override
  public long mentionsResolving() {
    return 0;
  }

  @Override
  public long mentionCapacity() {
    return room;
  }

  @Override
  public void wake() {
    epochs.wake();
  }

  @Override
  public Path dataFolder() {
    return folder;
  }

  @Override
  public Map<String, Object> describe() {
    return Map.of("copies", 1);
  }

  @Override
  public void close() {
    loop.close();
    gateway.close();
    epochs.close();
    workers.close();
    server.close();
    segments.close();
    if (emptyFolder != null) {
      emptyFolder.close();
    }
    files.close();
  }
}
