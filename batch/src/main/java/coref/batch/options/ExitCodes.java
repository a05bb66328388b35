package coref.batch.options;

import coref.model.mentions.BadInputException;
import picocli.CommandLine;

/** How every command ends: 0 done, 1 failed, 2 bad usage or bad input. */
public final class ExitCodes {
  private ExitCodes() {}

  /** Sets how the command and its subcommands read arguments and report failures. */
  public static CommandLine configure(CommandLine command) {
    return command
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((failure, failed, parsed) -> report(failure, failed));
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
