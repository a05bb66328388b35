package coref.server.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.model.features.AttributeKeys;
import coref.model.text.EditDistance;
import coref.server.gateway.access.AuditTrail;
import coref.server.gateway.http.ProblemException;
import coref.server.gateway.http.Route;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The query parameters that one route takes. A request with any other is refused, since a filter
 * that is ignored gives a wrong answer that looks right.
 *
 * <p>The OpenAPI file is the only list: to give a route a parameter, describe it there.
 *
 * @param prefixes of the families of parameters, such as {@code attr.}. The file describes a family
 *     as an object, whose {@code propertyNames} have the pattern {@code ^PREFIX}
 */
record KnownParameters(Set<String> names, List<String> prefixes) {
  private static final int MAX_EDITS = 2;

  static Map<Route, KnownParameters> of(List<Route> routes) throws IOException {
    JsonNode api = new ObjectMapper().readTree(KnownParameters.class.getResource("/openapi.json"));
    Map<Route, KnownParameters> known = new HashMap<>();
    routes.forEach(route -> known.put(route, of(route, api)));
    return known;
  }

  private static KnownParameters of(Route route, JsonNode api) {
    JsonNode operation =
        api.path("paths").path(route.path()).path(route.method().toLowerCase(Locale.ROOT));
    List<JsonNode> described = new ArrayList<>();
    for (JsonNode given : operation.path("parameters")) {
      described.add(given.has("$ref") ? api.at(given.get("$ref").asText().substring(1)) : given);
    }
    for (JsonNode way : operation.path("security")) {
      way.forEachEntry(
          (scheme, scopes) -> described.add(api.at("/components/securitySchemes/" + scheme)));
    }
    described.removeIf(parameter -> !parameter.path("in").asText().equals("query"));

    Set<String> names = new LinkedHashSet<>();
    List<String> prefixes = new ArrayList<>();
    for (JsonNode parameter : described) {
      if (parameter.at("/schema/type").asText().equals("object")) {
        String pattern = parameter.at("/schema/propertyNames/pattern").asText();
        prefixes.add(pattern.replace("^", "").replace("\\", ""));
      } else {
        names.add(parameter.path("name").asText());
      }
    }
    if (route.right() != null) {
      names.add(AuditTrail.REFERENCE_PARAMETER);
    }
    return new KnownParameters(names, prefixes);
  }

  /** Throws a 400 that names the first parameter that is not known. */
  void check(Set<String> given) {
    for (String name : given) {
      if (!names.contains(name) && prefixes.stream().noneMatch(name::startsWith)) {
        throw refusal(name);
      }
    }
  }

  private ProblemException refusal(String name) {
    List<String> all = new ArrayList<>(names);
    prefixes.forEach(prefix -> all.add(prefix + "KEY"));
    return new ProblemException(
        400,
        "This request has no parameter \"%s\".%s It takes %s. Nothing was done."
            .formatted(
                name,
                meant(name).map(" Did you mean \"%s\"?"::formatted).orElse(""),
                all.isEmpty() ? "none" : String.join(", ", all)));
  }

  private Optional<String> meant(String name) {
    String lower = name.toLowerCase(Locale.ROOT);
    int most = Math.min(MAX_EDITS, lower.length() / 3);
    return names.stream()
        .filter(known -> EditDistance.between(lower, known, most) <= most)
        .min(Comparator.comparingInt(known -> EditDistance.between(lower, known, most)))
        .or(
            () ->
                prefixes.stream()
                    .flatMap(it -> attribute(lower).map(it::concat).stream())
                    .findAny());
  }

  /** The well-known key in a name such as "city", "dob", "attrs.city" or "attr[city]". */
  private static Optional<String> attribute(String name) {
    String key = AttributeKeys.identity(name.replaceFirst("^attr[a-z]*[^a-z]", ""));
    return Optional.of(key).filter(AttributeKeys.wellKnown()::containsValue);
  }
}
