package coref.cluster.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.cluster.config.NodeAddress;
import coref.cluster.config.NodeConfig;
import coref.cluster.config.NodePort;
import coref.cluster.zookeeper.VoterEnsemble;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The standalone masters, as their web pages show them. Spark has no other public way to learn
 * which one is active, or to end another driver's application.
 *
 * @param url for {@code spark.master}
 */
record SparkMasters(String url, List<URI> pages, SparkPages.Client client) {
  /** The pages of an operator's masters, with commas, unless they are on Spark's default port. */
  static final String PAGES = "spark.coref.masterPages";

  /** This many of the voters' nodes run a master. As with the data, two of them may be lost. */
  private static final int COUNT = 3;

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern VERSION = Pattern.compile("class=\"version[^>]*>\\s*(\\d[^<\\s]*)");
  private static final Pattern CSRF_TOKEN =
      Pattern.compile("name=\"csrfToken\"\\s+value=\"([^\"]*)\"");

  static List<NodeAddress> among(List<NodeAddress> voters) {
    return voters.stream().limit(COUNT).toList();
  }

  /** The operator's masters, or else those on the voters that this node last heard of. */
  static SparkMasters of(NodeConfig node) throws IOException {
    Optional<String> external = SparkSettings.externalMaster(node);
    if (external.isPresent()) {
      String url = external.get();
      String usual =
          url.substring("spark://".length()).replaceAll("([^,:]+):\\d+", "http://$1:8080");
      String pages = node.setting(PAGES).orElse(usual);
      return new SparkMasters(
          url,
          Stream.of(pages.split(",")).map(URI::create).toList(),
          SparkPages.ofExternalMasters());
    }
    List<NodeAddress> hosts = among(VoterEnsemble.known(node).voters());
    List<String> ports =
        hosts.stream().map(host -> host.hostAndPort(NodePort.SPARK_MASTER)).toList();
    return new SparkMasters(
        "spark://" + String.join(",", ports),
        hosts.stream()
            .map(at -> URI.create("http://" + at.hostAndPort(NodePort.MASTER_PAGES)))
            .toList(),
        SparkPages.ofOwnMasters(node));
  }

  /**
   * The master that takes registrations now. Spark would itself try again after 5 to 90 s.
   *
   * @throws IOException if there is none, with a message for the operator
   */
  ActiveMaster active() throws IOException, InterruptedException {
    ExecutorService pool = Executors.newFixedThreadPool(pages.size());
    try {
      List<Callable<ActiveMaster>> questions = new ArrayList<>();
      pages.forEach(page -> questions.add(() -> ask(page)));
      return pool.invokeAny(questions);
    } catch (ExecutionException e) {
      throw new IOException(
          "No Spark master is active at %s. Its pages were asked at %s: %s"
              .formatted(url, pages, e.getCause().getMessage()),
          e);
    } finally {
      pool.shutdownNow();
    }
  }

  /** Whether the master on this node says that it is recovering. */
  boolean isRecovering(NodeAddress node) {
    try {
      URI page = URI.create("http://" + node.hostAndPort(NodePort.MASTER_PAGES));
      return field(page, "status").asText().contains("RECOVER");
    } catch (IOException e) {
      return false;
    }
  }

  /** The whole state lists every worker, which is too much for each of them to ask for. */
  private JsonNode field(URI page, String name) throws IOException {
    return JSON.readTree(read(page.resolve("/json/" + name))).path(name);
  }

  private String addressOf(URI page) throws IOException {
    return field(page, "url").asText().replace("spark://", "");
  }

  private Optional<String> addressIfStandingBy(URI page) throws IOException {
    return field(page, "status").asText().equals("STANDBY")
        ? Optional.of(addressOf(page))
        : Optional.empty();
  }

  private ActiveMaster ask(URI page) throws IOException {
    String status = field(page, "status").asText();
    if (!status.matches("ALIVE|RECOVERING|COMPLETING_RECOVERY")) {
      throw new IOException(page + " has the status \"" + status + '"');
    }
    return new ActiveMaster(this, page);
  }

  /** The master that was active when it was asked. */
  record ActiveMaster(SparkMasters masters, URI page) {
    /** The state of the worker at this address, unless it knows none or has given it up. */
    Optional<String> workerState(NodeAddress node) throws IOException {
      return masters
          .field(page, "workers")
          .valueStream()
          .filter(worker -> worker.path("host").asText().equals(node.host()))
          .filter(worker -> worker.path("port").asInt() == node.port(NodePort.SPARK_WORKER))
          .map(worker -> worker.path("state").asText())
          .filter(state -> !state.equals("DEAD"))
          .findAny();
    }

    /** As in {@code spark.master}, without the scheme. */
    String address() throws IOException {
      return masters.addressOf(page);
    }

    /**
     * This master's address, and those of the others that say that they stand by. A driver
     * registers with each that it is given, and one that was paused while active still accepts when
     * it wakes. A master that is elected later finds a registered driver by itself, in ZooKeeper.
     */
    List<String> addressesToRegisterWith() throws IOException, InterruptedException {
      List<String> addresses = new ArrayList<>(List.of(address()));
      List<Callable<Optional<String>>> questions = new ArrayList<>();
      for (URI other : masters.pages) {
        if (!other.equals(page)) {
          questions.add(() -> masters.addressIfStandingBy(other));
        }
      }
      ExecutorService pool = Executors.newCachedThreadPool();
      try {
        for (Future<Optional<String>> answer : pool.invokeAll(questions, 1, SECONDS)) {
          try {
            answer.get().ifPresent(addresses::add);
          } catch (ExecutionException | CancellationException silent) {
            // It is left out.
          }
        }
      } finally {
        pool.shutdownNow();
      }
      return addresses;
    }

    Optional<String> version() throws IOException {
      return find(VERSION, masters.read(page.resolve("/")));
    }

    /** Ends the running applications of this name, as the link "kill" on the page does. */
    void kill(String name) throws IOException {
      for (JsonNode application : masters.field(page, "activeapps")) {
        if (application.path("name").asText().equals(name)) {
          String token = find(CSRF_TOKEN, masters.read(page.resolve("/"))).orElse("");
          String form =
              "terminate=true&id=%s&csrfToken=%s"
                  .formatted(encode(application.path("id").asText()), encode(token));
          int status = masters.client.send(page.resolve("/app/kill/"), form).status();
          if (status >= HttpURLConnection.HTTP_BAD_REQUEST) {
            requireEnded(application.path("id").asText(), status);
          }
        }
      }
    }

    /** The page has the token for a kill only while it knows that some application runs. */
    private void requireEnded(String id, int refusal) throws IOException {
      for (JsonNode application : masters.field(page, "activeapps")) {
        if (application.path("id").asText().equals(id)) {
          throw new IOException(
              application.path("state").asText().equals("UNKNOWN")
                  ? "The Spark master at %s is recovering, and waits to hear from %s."
                      .formatted(page, id)
                  : "%s refuses with %d to kill %s, which a former distributor left. Kill it there, and set spark.ui.killEnabled."
                      .formatted(page, refusal, id));
        }
      }
    }
  }

  private String read(URI page) throws IOException {
    SparkPages.Response response = client.send(page, null);
    if (response.status() >= HttpURLConnection.HTTP_BAD_REQUEST) {
      throw new IOException(page + " answers with " + response.status());
    }
    return response.body();
  }

  private static Optional<String> find(Pattern pattern, String page) {
    Matcher matcher = pattern.matcher(page);
    return matcher.find() ? Optional.of(matcher.group(1)) : Optional.empty();
  }

  private static String encode(String value) {
    return URLEncoder.encode(value, UTF_8);
  }
}
