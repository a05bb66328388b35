package coref.cli.client;

import coref.cli.options.ClientOptions;
import coref.model.mentions.BadInputException;
import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.TokenRole;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "token",
    description = "Derives a lesser token from the admin token in COREF_TOKEN.")
public final class TokenCommand implements Runnable {
  @Spec CommandSpec spec;

  @Parameters(paramLabel = "ROLE", description = "read, for analysts; or write, for feeds.")
  TokenRole role;

  @Override
  public void run() {
    String admin = ClientOptions.token();
    if (AccessTokens.isDerived(admin)) {
      throw new BadInputException("COREF_TOKEN is a lesser token; set it to the admin token.");
    }
    spec.commandLine().getOut().println(new AccessTokens(admin).of(role));
  }
}
