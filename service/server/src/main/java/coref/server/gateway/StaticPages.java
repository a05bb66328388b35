package coref.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.model.features.AttributeKeys;
import coref.server.gateway.http.ApiJson;
import coref.server.gateway.http.ApiRequest;
import coref.server.gateway.http.ApiResponse;
import coref.server.gateway.http.ProblemException;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The files of the analysts' and operators' pages, as they are in {@code resources/pages}. They
 * hold no data, so they need no token: the pages ask the API as any other client does.
 */
final class StaticPages {
  private static final String START = "index.html";
  private static final List<String> FILES =
      List.of(
          """
          answered.js choice.js confidence.js removal.js review.js tuning.js
          following.js graph.js network.js paths.js picker.js ties.js watchlists.js
          index.html icon.svg style.css api.js changes.js compare.js csv.js decisions.js dom.js
          document.js dossier.js entity.js filing.js format.js freshness.js links.js main.js
          mention.js operations.js parts.js search.js selection.js sign-in.js waterfall.js"""
              .split("\\s"));

  /** By name, the version of each WebJar that pom.xml has. */
  private static final Map<String, String> LIBRARIES =
      Map.of(
          "d3-force", "3.0.0", "d3-dispatch", "3.0.1", "d3-quadtree", "3.0.1", "d3-timer", "3.0.1");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  /** Only our own files run, they speak only to this gateway, and no string can become markup. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private final Map<String, ApiResponse> replies = new HashMap<>();

  StaticPages() throws IOException {
    for (String name : FILES) {
      add(name, read("/pages/" + name));
    }
    for (Map.Entry<String, String> library : LIBRARIES.entrySet()) {
      String name = library.getKey();
      add(
          name + ".js",
          read(
              "/META-INF/resources/webjars/%s/%s/dist/%s.min.js"
                  .formatted(name, library.getValue(), name)));
    }
    // Generated, so that the pages and the model have one list of synonyms.
    String synonyms = new String(ApiJson.bytes(AttributeKeys.wellKnown()), UTF_8);
    add("synonyms.js", ("export default " + synonyms + ";\n").getBytes(UTF_8));
  }

  private static byte[] read(String resource) throws IOException {
    try (InputStream file = StaticPages.class.getResourceAsStream(resource)) {
      return file.readAllBytes();
    }
  }

  private void add(String name, byte[] contents) {
    String type = TYPES.get(name.substring(name.indexOf('.') + 1)) + "; charset=utf-8";
    replies.put(
        name,
        ApiResponse.of(type, contents)
            .withHeader("Content-Security-Policy", POLICY)
            .withHeader("X-Content-Type-Options", "nosniff"));
  }

  CompletableFuture<ApiResponse> start(ApiRequest request) {
    return completedFuture(replies.get(START));
  }

  CompletableFuture<ApiResponse> file(ApiRequest request) {
    ApiResponse reply = replies.get(request.argument());
    if (reply == null) {
      throw new ProblemException(404, "The pages have no such file; they begin at /.");
    }
    return completedFuture(reply);
  }
}
