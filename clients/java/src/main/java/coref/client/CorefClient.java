package coref.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The calls of the HTTP API. A {@link RetryingSender} takes each to any of several gateways, and
 * this class checks that the answer is one of coref's. Thread-safe.
 */
public final class CorefClient {
  /** More than a user has rights, since each that is taken away can make a try fail. */
  private static final int MAX_REMOVAL_TRIES = 12;

  /** Who acknowledged a request: the URL, and which run of the gateway behind it. */
  public record AcknowledgingGateway(URI url, String gateway) {}

  /** {@code receipt} is null unless the request asked for one. */
  record Acknowledgement(AcknowledgingGateway from, String receipt, long mentions) {}

  /**
   * @param erased how many of the sample's ids are erased
   * @param strangers how many of them name someone else
   */
  public record Load(long number, long erased, long strangers) {}

  private final RetryingSender sender;

  public CorefClient(List<URI> urls, String token, Duration timeout) {
    this(urls, token, timeout, notice -> {});
  }

  /** A client that tells {@code user} why it waits, when a request gets 429 for minutes. */
  public CorefClient(List<URI> urls, String token, Duration timeout, Consumer<String> user) {
    this(new RetryingSender(urls, token, timeout, user));
  }

  private CorefClient(RetryingSender sender) {
    this.sender = sender;
  }

  /** A client that asks this gateway alone, and does not wait for it. */
  CorefClient pinnedTo(URI url) {
    return new CorefClient(sender.pinnedTo(url));
  }

  /** Prefers this one of its gateways, as long as that works and is no busier than the others. */
  public void setNearest(URI url) {
    sender.setNearest(url);
  }

  /** Waits the whole timeout even for a service that has never answered this client. */
  public void trustUrls() {
    sender.trustUrls();
  }

  /** Text as one segment of a path, or as the value of a parameter. */
  public static String encode(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace(".", "%2E");
  }

  /** The answer to a path with its query, such as {@code /v1/snapshots/latest}. */
  public JsonNode get(String path) throws IOException, InterruptedException {
    return call(path, HttpRequest.newBuilder());
  }

  /** The same, if it has this field. A proxy's maintenance page would pass for an empty answer. */
  public JsonNode get(String path, String field) throws IOException, InterruptedException {
    JsonNode answer = get(path);
    if (!answer.has(field)) {
      throw new IOException("The answer was none of coref's; check the URL.");
    }
    return answer;
  }

  /** The same, or empty for a 404. */
  public Optional<JsonNode> find(String path, String field)
      throws IOException, InterruptedException {
    try {
      return Optional.of(get(path, field));
    } catch (ErrorResponseException e) {
      if (e.is(404)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  public JsonNode latest() throws IOException, InterruptedException {
    return get("/v1/snapshots/latest", "epoch");
  }

  /** The same once it is a later one than this epoch, or a few seconds have passed. */
  public JsonNode latestAfter(long epoch) throws IOException, InterruptedException {
    return get("/v1/snapshots/latest?after=" + epoch, "epoch");
  }

  /** Fails with a 409 if the sample's ids mostly name other people already. */
  public Load beginLoad(byte[] sample) throws IOException, InterruptedException {
    JsonNode answer = post("/v1/loads", sample);
    return new Load(
        confirm(answer, "load").asLong(),
        answer.path("erased").asLong(),
        answer.path("strangers").asLong());
  }

  /**
   * Leaves a note for other runs, and returns all of its kind, the last written last.
   *
   * @param replaces whether a key that has a value gets this one instead
   */
  public Map<String, String> note(String kind, String key, String value, boolean replaces)
      throws IOException, InterruptedException {
    return notes(
        "%s?key=%s&value=%s&replace=%b".formatted(kind, encode(key), encode(value), replaces));
  }

  /** The same without a new one. */
  public Map<String, String> notes(String kind) throws IOException, InterruptedException {
    Map<String, String> notes = new LinkedHashMap<>();
    confirm(post("/v1/notes/" + kind, ""), "notes")
        .forEachEntry((key, value) -> notes.put(key, value.asText()));
    return notes;
  }

  /** Returns once these lines of NDJSON are acknowledged. */
  public AcknowledgingGateway ingest(byte[] lines) throws IOException, InterruptedException {
    return ingest(lines, List.of()).from();
  }

  /** The same with parameters, each as NAME=VALUE. */
  Acknowledgement ingest(byte[] lines, List<String> parameters)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .header("Content-Type", "application/x-ndjson")
            .POST(BodyPublishers.ofByteArray(lines));
    String path = "/v1/mentions" + (parameters.isEmpty() ? "" : "?") + String.join("&", parameters);
    HttpResponse<byte[]> response = sender.send(path, request, ResponseReceiver.inMemory());
    String url = response.uri().toString();
    URI gateway = URI.create(url.substring(0, url.length() - path.length()));
    JsonNode answer = ClientJson.parse(response.body());
    if (!answer.has("acknowledged")) {
      throw new ErrorResponseException(gateway, response.statusCode(), MissingNode.getInstance());
    }
    String run = response.headers().firstValue("Coref-Gateway").orElse("");
    return new Acknowledgement(
        new AcknowledgingGateway(gateway, run),
        answer.path("receipt").textValue(),
        answer.path("acknowledged").asLong());
  }

  /** Returns once the mention's erasure is acknowledged. */
  public void erase(String id) throws IOException, InterruptedException {
    erase(id, null);
  }

  /** The same, with a case number for the audit trail, or null. */
  public void erase(String id, String reference) throws IOException, InterruptedException {
    String query = reference == null ? "" : "?reference=" + encode(reference);
    confirm(delete("/v1/mentions/" + encode(id) + query), "status", "pending", "erased");
  }

  /** Whether the newest snapshot has the id as erased. */
  public boolean isErased(String id) throws IOException, InterruptedException {
    try {
      find("/v1/mentions/" + encode(id), "mention");
      return false;
    } catch (ErrorResponseException e) {
      if (e.is(410)) {
        return true;
      }
      throw e;
    }
  }

  public void requestRefit() throws IOException, InterruptedException {
    request("/v1/refit");
  }

  /** Asks for work that the service does later, such as a purge. */
  public void request(String path) throws IOException, InterruptedException {
    confirm(post(path, ""), "status", "requested");
  }

  public void revokeToken(String id) throws IOException, InterruptedException {
    confirm(delete("/v1/tokens/" + encode(id)), "status", "revoked");
  }

  /**
   * Returns the field by which the service confirms a change. A proxy's maintenance page can be
   * JSON too.
   *
   * @param values what it may be, if not anything
   */
  public static JsonNode confirm(JsonNode answer, String field, String... values)
      throws IOException {
    if (!answer.has(field)
        || (values.length > 0 && !List.of(values).contains(answer.get(field).asText()))) {
      throw new IOException("The change was not confirmed as coref does it; check the URL.");
    }
    return answer.get(field);
  }

  /** Sends a request that may safely be repeated. */
  public JsonNode post(String path, String body) throws IOException, InterruptedException {
    return post(path, body.getBytes(UTF_8));
  }

  public JsonNode post(String path, byte[] body) throws IOException, InterruptedException {
    HttpRequest.Builder request = HttpRequest.newBuilder().POST(BodyPublishers.ofByteArray(body));
    return call(path, request);
  }

  /** Sends lines of NDJSON to be answered from a snapshot, and returns the answer's lines. */
  List<JsonNode> postLines(String path, byte[] lines) throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .header("Content-Type", "application/x-ndjson")
            .POST(BodyPublishers.ofByteArray(lines));
    HttpResponse<byte[]> response = sender.send(path, request, ResponseReceiver.inMemory());
    if (response.headers().firstValue(ApiConstants.EPOCH_HEADER).isEmpty()) {
      throw notOurs(response);
    }
    return ClientJson.parseLines(response.body());
  }

  public JsonNode put(String path, Map<String, ?> body) throws IOException, InterruptedException {
    return send("PUT", path, body);
  }

  /** Sends a request that may safely be repeated, with these fields as its body. */
  public JsonNode send(String method, String path, Map<String, ?> body)
      throws IOException, InterruptedException {
    BodyPublisher json =
        method.equals("DELETE")
            ? BodyPublishers.noBody()
            : BodyPublishers.ofByteArray(ClientJson.write(body));
    return call(path, HttpRequest.newBuilder().method(method, json));
  }

  /** A change of users or settings that undoes no later one, however late a try of it arrives. */
  public JsonNode putInOrder(String path, Map<String, ?> body)
      throws IOException, InterruptedException {
    JsonNode answer = put(withTicket(path), body);
    for (String field : body.keySet()) {
      confirm(answer, field);
    }
    return answer;
  }

  /** A try that arrives late undoes no later grant, and no other administrator can hold it off. */
  public void removeUser(String name) throws IOException, InterruptedException {
    String path = "/v1/users/" + encode(name);
    for (int tries = 1; ; tries++) {
      try {
        confirm(delete(withTicket(path) + (tries > 1 ? "&pause_grants=true" : "")), "rights");
        return;
      } catch (ErrorResponseException e) {
        if (!e.is(409) || tries == MAX_REMOVAL_TRIES) {
          throw e;
        }
      }
    }
  }

  private String withTicket(String path) throws IOException, InterruptedException {
    return path + "?ticket=" + confirm(post("/v1/tickets/users", ""), "ticket").asLong();
  }

  public JsonNode delete(String path) throws IOException, InterruptedException {
    return call(path, HttpRequest.newBuilder().DELETE());
  }

  /** A success that is not JSON, such as a proxy's maintenance page, confirms nothing. */
  private JsonNode call(String path, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response = sender.send(path, request, ResponseReceiver.inMemory());
    JsonNode answer = ClientJson.parse(response.body());
    if (!answer.isObject()) {
      throw notOurs(response);
    }
    return answer;
  }

  private static ErrorResponseException notOurs(HttpResponse<?> response) {
    return new ErrorResponseException(
        response.uri().resolve("/"), response.statusCode(), MissingNode.getInstance());
  }

  /** Saves an answer in a file. A stream that breaks is fetched again from its start. */
  public void download(String path, Path file) throws IOException, InterruptedException {
    download(path, ResponseReceiver.toFile(file));
  }

  /** The lines of a short stream. */
  public Stream<String> lines(String path) throws IOException, InterruptedException {
    return new String(bytes(path), UTF_8).lines();
  }

  /** The whole of a short download. */
  public byte[] bytes(String path) throws IOException, InterruptedException {
    return download(path, ResponseReceiver.inMemory());
  }

  /** The length of an answer, of which nothing is kept. */
  public long sizeOf(String path) throws IOException, InterruptedException {
    ResponseReceiver counting = ResponseReceiver.counting();
    download(path, counting);
    return counting.progress().getAsLong();
  }

  private byte[] download(String path, ResponseReceiver receiver)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder().header(ApiConstants.BLANK_LINES_HEADER, "true");
    HttpResponse<byte[]> response = sender.send(path, request, receiver.withoutBlankLines());
    boolean ours =
        path.startsWith("/v1/snapshots/") || path.startsWith("/v1/changes/")
            ? response.headers().firstValue(ApiConstants.EPOCH_HEADER).isPresent()
            : !response.headers().firstValue("Content-Type").orElse("").startsWith("text/html");
    if (!ours) {
      throw notOurs(response);
    }
    return response.body();
  }
}
