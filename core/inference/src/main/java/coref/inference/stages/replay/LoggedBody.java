package coref.inference.stages.replay;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import coref.inference.schema.Presence;
import coref.inference.stages.admission.RankedBody;
import coref.inference.stages.admission.SentBody;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A body that is replayed, with its {@link SentBody#epoch}. */
record LoggedBody(long arrival, RankedBody body) {
  private static final Comparator<LoggedBody> ORDER =
      Comparator.comparingLong(LoggedBody::arrival)
          .thenComparing(LoggedBody::body, RankedBody.ADMISSION_ORDER);

  /** Within an epoch, the commands on an id apply in the order of their numbers. */
  static final Comparator<LoggedBody> BY_NUMBER =
      Comparator.comparingLong(LoggedBody::arrival)
          .thenComparingLong(it -> Presence.numberOf(it.body.mention()));

  /** The bodies of each id, in the order in which they were admitted. */
  static Map<String, List<LoggedBody>> byId(List<SentBody> sent) {
    return sent.stream()
        .map(it -> new LoggedBody(it.epoch(), new RankedBody(it.body())))
        .sorted(ORDER)
        .collect(groupingBy(it -> it.body.id(), TreeMap::new, toList()));
  }
}
