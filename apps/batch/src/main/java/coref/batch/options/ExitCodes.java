package coref.batch.options;

import coref.batch.output.Destination;
import coref.batch.output.LocalPaths;
import coref.common.BadInputException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Help;

/** How every command ends: 0 done, 1 failed, 2 bad usage or bad input. */
public final class ExitCodes {
  private ExitCodes() {}

  /** Sets how the command and its subcommands read arguments and report failures. */
  public static CommandLine configure(CommandLine command) {
    return command
        .setExpandAtFiles(false)
        .registerConverter(Path.class, LocalPaths::parse)
        .registerConverter(Destination.class, Destination::of)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((failure, failed, parsed) -> report(failure, failed));
  }

  /** Runs a command on this process's streams. A result that could not be written is a failure. */
  public static int run(CommandLine command, String... args) {
    PrintWriter out =
        new PrintWriter(new TerminalWriter(new FileOutputStream(FileDescriptor.out)), true);
    PrintWriter err = new PrintWriter(new TerminalWriter(System.err), true);
    command.setOut(out).setErr(err).setColorScheme(Help.defaultColorScheme(Help.Ansi.OFF));
    int code = command.execute(args);
    if (out.checkError() || System.out.checkError()) {
      err.println("coref: the result could not be written to standard output.");
      code = Math.max(code, 1);
    }
    err.flush();
    return code;
  }

  /** One line for the user. The stack trace is for us, and shown if COREF_DEBUG is set. */
  private static int report(Exception failure, CommandLine command) {
    if (failure instanceof BadInputException) {
      command.getErr().println(failure.getMessage());
      return 2;
    }
    String message = failure.getMessage() == null ? failure.toString() : failure.getMessage();
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
    // Shows where a failure arose. Off, since a trace buries the message. Turn it on to report a
    // bug. No gain was measured, and the journal has no entry on it.
    if (System.getenv("COREF_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return 1;
  }
}
