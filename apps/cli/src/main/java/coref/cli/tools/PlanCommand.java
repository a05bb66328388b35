package coref.cli.tools;

import coref.dataflow.KeyRange;
import coref.inference.EpochResolver;
import coref.inference.context.RecoveryPass;
import coref.inference.context.RecoveryPass.RecoveryAction;
import coref.inference.pass.PassKind;
import coref.inference.stages.idle.IdleSearch;
import coref.inference.stages.ids.SettleIds;
import coref.query.index.PassPosition;
import coref.query.index.QueryIndex;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "plan",
    hidden = true,
    description = {
      "Prints the stages of a pass, as far as the one that writes its segments.",
      "Stages share a task until one takes the mail of another, or until an await."
    })
public final class PlanCommand implements Runnable {
  /** The plans that the distributor runs for a pass, at its usual place in an epoch. */
  enum Kind {
    DAY(EpochResolver.describe(PassKind.ORDINARY), PassPosition.ONLY),
    FEED(EpochResolver.describe(PassKind.FEED), PassPosition.ONLY),
    BASE(EpochResolver.describe(new PassKind.ByName(null)), PassPosition.ONLY),
    RECOVERY(
        recovery(new RecoveryPass(RecoveryAction.RESOLVE, KeyRange.ALL, null)),
        PassPosition.EARLIER),
    REGROUP(recovery(RecoveryPass.STEP), PassPosition.EARLIER),
    IDLE(IdleSearch.describe() + "\n" + SettleIds.PLAN, PassPosition.ONLY);

    private final String text;

    Kind(String inference, PassPosition position) {
      text = inference + "\n" + QueryIndex.describe(position);
    }

    private static String recovery(RecoveryPass pass) {
      return EpochResolver.describe(new PassKind.Recovery(pass));
    }
  }

  @Spec CommandSpec spec;

  @Parameters(
      paramLabel = "KIND",
      description = "day, feed, base, recovery, regroup or idle. Default: all.")
  List<Kind> plans = List.of(Kind.values());

  @Override
  public void run() {
    List<String> texts = plans.stream().map(plan -> plan.text).toList();
    spec.commandLine().getOut().println(String.join("\n\n", texts));
  }
}
