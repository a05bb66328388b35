package coref.inference.pass;

import coref.inference.context.RefitDiskSpace;
import java.util.function.Supplier;

/**
 * How much of a refit a pass may take on.
 *
 * @param diskSpace whether there is room for the tables of a second model. It is asked as late as
 *     possible, so that measuring the disks takes no stage of its own
 * @param atOnce whether a refit may replace the tables before the search. It may not after an
 *     earlier pass of the epoch, since the new tables would not record which entities the mentions
 *     had in the last snapshot
 */
public record RefitAllowance(Supplier<RefitDiskSpace> diskSpace, boolean atOnce) {
  public static final RefitAllowance UNLIMITED =
      new RefitAllowance(() -> RefitDiskSpace.ENOUGH, true);
}
