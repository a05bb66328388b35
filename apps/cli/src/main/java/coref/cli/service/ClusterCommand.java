package coref.cli.service;

import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Starts, stops and looks after a cluster.",
    subcommands = {
      ClusterUpCommand.class,
      ClusterDownCommand.class,
      ClusterFoundCommand.class,
      ClusterDeclareLostCommand.class,
      ClusterDrainCommand.class,
      ClusterRestartCommand.class,
      ClusterSplitCommand.class,
      ClusterTokenCommand.class
    })
public final class ClusterCommand {}
