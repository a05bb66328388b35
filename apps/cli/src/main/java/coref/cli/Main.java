package coref.cli;

import coref.batch.ResolveCommand;
import coref.batch.options.ExitCodes;
import coref.cli.client.AuditCommand;
import coref.cli.client.BackupCommand;
import coref.cli.client.EraseCommand;
import coref.cli.client.FilingsCommand;
import coref.cli.client.MatchCommand;
import coref.cli.client.PurgeCommand;
import coref.cli.client.QuarantineCommand;
import coref.cli.client.RestoreCommand;
import coref.cli.client.SalvageCommand;
import coref.cli.client.SearchCommand;
import coref.cli.client.SourceCommand;
import coref.cli.client.StatusCommand;
import coref.cli.client.TokenCommand;
import coref.cli.client.UserCommand;
import coref.cli.client.VerifyCommand;
import coref.cli.demo.DemoCommand;
import coref.cli.export.ExportCommand;
import coref.cli.ingest.ExtractCommand;
import coref.cli.ingest.IngestCommand;
import coref.cli.links.LinksCommand;
import coref.cli.links.NetworkCommand;
import coref.cli.links.OwnersCommand;
import coref.cli.links.PathsCommand;
import coref.cli.service.ClusterCommand;
import coref.cli.service.NodeCommand;
import coref.cli.service.ServeCommand;
import coref.cli.tools.AblateCommand;
import coref.cli.tools.BenchCommand;
import coref.cli.tools.EvaluateCommand;
import coref.cli.tools.EvaluateSharesCommand;
import coref.cli.tools.GenerateCommand;
import coref.cli.tools.PlanCommand;
import coref.cli.tools.SearchLossCommand;
import coref.cli.tuning.QuestionsCommand;
import coref.cli.tuning.SuggestionsCommand;
import coref.cli.tuning.TuneCommand;
import coref.cli.watch.WatchCommand;
import coref.client.ErrorResponseException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code coref} command. Exit codes: 0 done, 1 failed, 2 bad usage or bad input. */
@Command(
    name = "coref",
    description = "Decides which mentions in public records name the same person or company.",
    mixinStandardHelpOptions = true,
    versionProvider = ReleaseVersion.class,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          GenerateCommand.class,
          ResolveCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          AblateCommand.class,
          EvaluateCommand.class,
          EvaluateSharesCommand.class,
          SearchLossCommand.class,
          VerifyCommand.class,
          ServeCommand.class,
          ExtractCommand.class,
          IngestCommand.class,
          SearchCommand.class,
          FilingsCommand.class,
          LinksCommand.class,
          PathsCommand.class,
          NetworkCommand.class,
          OwnersCommand.class,
          MatchCommand.class,
          WatchCommand.class,
          SuggestionsCommand.class,
          QuestionsCommand.class,
          TuneCommand.class,
          StatusCommand.class,
          QuarantineCommand.class,
          SourceCommand.class,
          EraseCommand.class,
          PurgeCommand.class,
          ExportCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          SalvageCommand.class,
          UserCommand.class,
          TokenCommand.class,
          AuditCommand.class,
          BenchCommand.class,
          PlanCommand.class,
          CommandLine.HelpCommand.class);

  private Main() {}

  public static void main(String[] args) {
    int code = ExitCodes.run(commandLine(args), args);
    stopHttpClients();
    System.exit(code);
  }

  /**
   * The JVM's exit waits 0.3 s for a thread that selects, and Java 17 cannot close such a client.
   */
  private static void stopHttpClients() {
    Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().endsWith("-SelectorManager"))
        .forEach(Thread::interrupt);
  }

  /** Setting up every command takes a second, so it has only the one that the arguments name. */
  static CommandLine commandLine(String... args) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                command ->
                    args.length > 0 && command.getAnnotation(Command.class).name().equals(args[0]))
            .filter(command -> command != CommandLine.HelpCommand.class)
            .toList();
    CommandLine main = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(main::addSubcommand);
    var report = ExitCodes.configure(main).getExecutionExceptionHandler();
    return main.setExecutionExceptionHandler(
        (failure, command, parsed) -> {
          int code = report.handleExecutionException(failure, command, parsed);
          return failure instanceof ErrorResponseException refused && refused.status() == 400
              ? 2
              : code;
        });
  }
}
