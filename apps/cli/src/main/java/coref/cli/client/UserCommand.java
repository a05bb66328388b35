package coref.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.cli.options.ClientOptions;
import coref.client.CorefClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "user", description = "Adds, lists and removes users, and sets their rights.")
public final class UserCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Spec CommandSpec spec;

  @Command(name = "set", description = "Adds a user, or replaces their rights.")
  void set(
      @Mixin ClientOptions service,
      @Parameters(index = "0", paramLabel = "NAME") String name,
      @Parameters(
              index = "1",
              arity = "1",
              split = ",",
              paramLabel = "RIGHT",
              description = "Any of read, export, decide, ingest, erase and admin; or proxy.")
          List<String> rights)
      throws IOException, InterruptedException {
    JsonNode user = service.client(TIMEOUT).putInOrder(path(name), Map.of("rights", rights));
    spec.commandLine().getOut().println(name + "\t" + rightsOf(user));
  }

  @Command(name = "remove", description = "Takes all rights from a user, and revokes their tokens.")
  void remove(@Mixin ClientOptions service, @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    service.client(TIMEOUT).removeUser(name);
    spec.commandLine().getOut().println(name + " has no rights and no tokens now.");
  }

  @Command(name = "list", description = "Prints each user's name, rights and token ids, as TSV.")
  void list(@Mixin ClientOptions service) throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    for (JsonNode user : service.client(TIMEOUT).get("/v1/users", "users").path("users")) {
      StringJoiner tokens = new StringJoiner(",");
      for (JsonNode token : user.path("tokens")) {
        if (!token.path("revoked").asBoolean()) {
          tokens.add(token.path("id").asText());
        }
      }
      if (!user.path("rights").isEmpty() || tokens.length() > 0) {
        out.println(user.path("name").asText() + "\t" + rightsOf(user) + "\t" + tokens);
      }
    }
  }

  private static String path(String name) {
    return "/v1/users/" + CorefClient.encode(name);
  }

  private static String rightsOf(JsonNode user) {
    StringJoiner rights = new StringJoiner(",");
    user.path("rights").forEach(right -> rights.add(right.asText()));
    return rights.toString();
  }
}
