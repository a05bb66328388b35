package coref.cli;

import coref.model.BadInputException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code coref} command. Exit codes: 0 done, 1 failed, 2 bad usage or bad input. */
@Command(
    name = "coref",
    description = "Decides which mentions in public records name the same person or company.",
    mixinStandardHelpOptions = true,
    version = "coref 0.1.0",
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      GenerateCommand.class,
      ResolveCommand.class,
      ClusterCommand.class,
      NodeCommand.class,
      AblateCommand.class,
      EvaluateCommand.class,
      EvaluateSharesCommand.class,
      VerifyCommand.class,
      ServeCommand.class,
      IngestCommand.class,
      SearchCommand.class,
      StatusCommand.class,
      ExportCommand.class,
      TokenCommand.class,
      BenchCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  static CommandLine commandLine() {
    return new CommandLine(new Main())
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((failure, command, parsed) -> report(failure, command));
  }

  /** One line for the user. The stack trace is for us, and shown if COREF_DEBUG is set. */
  private static int report(Exception failure, CommandLine command) {
    if (failure instanceof BadInputException) {
      command.getErr().println(failure.getMessage());
      return 2;
    }
    String message = failure.getMessage() == null ? failure.toString() : failure.getMessage();
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
    if (System.getenv("COREF_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return 1;
  }
}
