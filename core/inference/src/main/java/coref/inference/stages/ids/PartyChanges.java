package coref.inference.stages.ids;

import coref.dataflow.Sharding;
import coref.inference.schema.FormerId;
import coref.inference.schema.FormerIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.corrections.Detail;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Judges whether a revised mention still names the party that its entity id was shown for.
 *
 * <p>A body without a name or without attributes fits almost anybody, so it must not be a bridge
 * between two parties. A new body that says more than the one it replaces is therefore also
 * compared with the last earlier bodies that said more.
 *
 * <p>It holds the superseded bodies of one bucket, so ask in the order of the handles.
 */
final class PartyChanges {
  private final ShardLookup shard;
  private final Map<String, List<byte[]>> superseded = new HashMap<>();
  private int bucket = -1;

  PartyChanges(ShardLookup shard) {
    this.shard = shard;
  }

  /** The party that the mention named before this epoch's first correction to another. */
  long correctedFrom(long handle, FormerIds ids, Mention replaced) {
    if (replaced == null || ids.correctedFrom() != FormerId.UNCORRECTED) {
      return ids.correctedFrom();
    }
    Mention now = MentionMove.readableMention(shard, handle);
    if (now == null || replaced.isPlaceholder()) {
      return FormerId.UNCORRECTED;
    }
    if (PartyComparison.isReplacement(replaced, now)) {
      return MentionMove.partyOf(replaced);
    }
    if (!Detail.of(now).exceeds(Detail.of(replaced))) {
      return FormerId.UNCORRECTED;
    }
    return fullerBodies(handle, replaced).stream()
        .filter(earlier -> PartyComparison.isReplacement(earlier, now))
        .mapToLong(MentionMove::partyOf)
        .findFirst()
        .orElse(FormerId.UNCORRECTED);
  }

  /**
   * The last body with a name, and the last with attributes too, unless a correction to another
   * party has come since. Nothing says in which order the rows of one revision came, so all count.
   */
  private List<Mention> fullerBodies(long handle, Mention sparse) {
    List<Mention> found = new ArrayList<>();
    Mention last = sparse;
    for (Mention earlier : bodiesUpTo(handle, sparse)) {
      boolean isOlder = earlier.revision() < last.revision();
      if (isOlder
          && (Detail.of(last) == Detail.ATTRIBUTES
              || PartyComparison.isReplacement(earlier, last))) {
        break;
      }
      if (Detail.of(earlier).exceeds(Detail.of(isOlder ? last : sparse))) {
        found.add(earlier);
        last = Detail.of(earlier).exceeds(Detail.of(last)) ? earlier : last;
      }
    }
    return found;
  }

  /** The id's superseded bodies up to this one's revision, the newest first. */
  private List<Mention> bodiesUpTo(long handle, Mention body) {
    if (bucket != Sharding.bucketOf(handle)) {
      bucket = Sharding.bucketOf(handle);
      superseded.clear();
      shard
          .rows()
          .scan(
              InferenceTables.SUPERSEDED,
              Sharding.colocatedKey(handle, 0),
              Sharding.colocatedKey(handle, -1),
              (key, row) ->
                  superseded
                      .computeIfAbsent(ShardLookup.idOf(row), id -> new ArrayList<>())
                      .add(row));
    }
    return superseded.getOrDefault(body.id(), List.of()).stream()
        .map(ShardLookup::mentionOf)
        .filter(earlier -> earlier.revision() <= body.revision())
        .sorted(Comparator.comparingLong(Mention::revision).reversed())
        .toList();
  }
}
