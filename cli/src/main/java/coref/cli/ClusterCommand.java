package coref.cli;

import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Starts, stops and looks after a cluster.",
    subcommands = {
      ClusterUpCommand.class,
      ClusterDownCommand.class,
      ClusterDrainCommand.class,
      ClusterTokenCommand.class
    })
final class ClusterCommand {}
