package coref.server.gateway.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.model.features.AttributeKeys;
import coref.server.gateway.http.Json;
import coref.server.gateway.http.Problem;
import coref.server.gateway.http.Reply;
import coref.server.gateway.http.Request;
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
public final class Pages {
  private static final String START = "index.html";
  private static final List<String> FILES =
      List.of(
          """
          index.html icon.svg style.css api.js changes.js compare.js csv.js decisions.js dom.js
          entity.js filing.js format.js freshness.js main.js mention.js operations.js parts.js
          search.js selection.js sign-in.js waterfall.js"""
              .split("\\s"));
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  /** Only our own files run, they speak only to this gateway, and no string can become markup. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private final Map<String, Reply> replies = new HashMap<>();

  public Pages() throws IOException {
    for (String name : FILES) {
      try (InputStream file = Pages.class.getResourceAsStream("/pages/" + name)) {
        add(name, file.readAllBytes());
      }
    }
    // Generated, so that the pages and the model have one list of synonyms.
    String synonyms = new String(Json.bytes(AttributeKeys.wellKnown()), UTF_8);
    add("synonyms.js", ("export default " + synonyms + ";\n").getBytes(UTF_8));
  }

  private void add(String name, byte[] contents) {
    String type = TYPES.get(name.substring(name.indexOf('.') + 1)) + "; charset=utf-8";
    replies.put(
        name,
        Reply.of(type, contents)
            .withHeader("Content-Security-Policy", POLICY)
            .withHeader("X-Content-Type-Options", "nosniff"));
  }

  public CompletableFuture<Reply> start(Request request) {
    return completedFuture(replies.get(START));
  }

  public CompletableFuture<Reply> file(Request request) {
    Reply reply = replies.get(request.argument());
    if (reply == null) {
      throw new Problem(404, "The pages have no such file; they begin at /.");
    }
    return completedFuture(reply);
  }
}
