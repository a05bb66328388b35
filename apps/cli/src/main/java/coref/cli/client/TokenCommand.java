package coref.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import coref.cli.options.ClientOptions;
import coref.client.CorefClient;
import coref.common.BadInputException;
import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.TokenRole;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "token", description = "Creates, revokes and confirms tokens.")
public final class TokenCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Spec CommandSpec spec;

  @Command(name = "create", description = "Prints a new token for a user. It is shown only once.")
  void create(
      @Mixin ClientOptions service,
      @Parameters(paramLabel = "USER") String user,
      // Limits what a leaked token can do. Off, since its user can then decide nothing. Turn it on
      // for a token in a URL, since OpenRefine cannot send a header. No gain was measured. See
      // journal/explanations-and-reconciliation.md.
      @Option(names = "--read-only", description = "One that may stand in a URL, for OpenRefine.")
          boolean readOnly,
      @Option(
              names = "--source",
              paramLabel = "NAME",
              description =
                  "One for a feed: it sends only ids of this source, and may at most read besides.")
          String source,
      @Option(
              names = "--expires",
              paramLabel = "TIME",
              description = "How long it works, such as 12h or 90d. Default: until it is revoked.")
          String expires)
      throws IOException, InterruptedException {
    JsonNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("user", user)
            .put("read_only", readOnly)
            .put("source", source)
            .put("expires_in", BackupCommand.seconds("--expires", expires));
    JsonNode created = service.client(TIMEOUT).post("/v1/tokens", body.toString());
    if (expires != null) {
      // An older service would ignore the lifetime.
      String end = CorefClient.confirm(created, "expires").asText();
      spec.commandLine().getErr().println("It expires at " + end + ".");
    }
    spec.commandLine().getOut().println(CorefClient.confirm(created, "token").asText());
    spec.commandLine()
        .getErr()
        .println("To revoke it: coref token revoke " + created.path("id").asText());
  }

  @Command(name = "revoke", description = "Revokes a token. When it returns, no node accepts it.")
  void revoke(
      @Mixin ClientOptions service,
      @Parameters(
              paramLabel = "ID",
              description = "As `coref user list` shows it; or read or write, for a shared token.")
          String id)
      throws IOException, InterruptedException {
    service.client(TIMEOUT).revokeToken(id);
    spec.commandLine().getOut().println("The token " + id + " is revoked.");
  }

  @Command(
      name = "confirm",
      description =
          "Lets the tokens work again that the restore of a backup, or an upgrade from before format 5, has suspended.")
  void confirm(@Mixin ClientOptions service) throws IOException, InterruptedException {
    CorefClient.confirm(
        service.client(TIMEOUT).post("/v1/token-confirmations", ""), "status", "confirmed");
    spec.commandLine().getOut().println("No token is suspended any more.");
  }

  @Command(name = "read", description = "Derives the shared token that may read.")
  void read() {
    derive(TokenRole.READ);
  }

  @Command(
      name = "write",
      description = "Derives the shared token that may read, decide and ingest.")
  void write() {
    derive(TokenRole.WRITE);
  }

  private void derive(TokenRole role) {
    String admin = ClientOptions.token();
    if (AccessTokens.isLesser(admin)) {
      throw new BadInputException("COREF_TOKEN is a lesser token; set it to the admin token.");
    }
    spec.commandLine().getOut().println(new AccessTokens(admin).of(role));
  }
}
