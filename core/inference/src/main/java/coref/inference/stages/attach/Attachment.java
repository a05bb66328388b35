package coref.inference.stages.attach;

import coref.dataflow.Channel;
import coref.inference.superentities.NewMention;

/**
 * A new mention on its way to the old entity that it probably joins. Only the owner scores the two.
 *
 * @param votes of the keys that they share, rounded down to sixteenths
 * @param newKeys the mention's keys under which the index is not known to list the entity
 * @param rivalKeys keys that lead to the mention's other candidates. With the mention, the entity
 *     may gain by merging with those
 */
public record Attachment(
    long handle, byte[] summary, float votes, long[] newKeys, long[] rivalKeys) {
  private static final float STEPS_PER_VOTE = 16;

  public static final Channel<Attachment> CHANNEL =
      Channel.of(
          "attachments",
          (it, out) ->
              out.key(it.handle)
                  .bytes(it.summary)
                  .varint((long) (it.votes * STEPS_PER_VOTE))
                  .keys(it.newKeys)
                  .keys(it.rivalKeys),
          in ->
              new Attachment(
                  in.key(), in.bytes(), in.count() / STEPS_PER_VOTE, in.keys(), in.keys()));

  public NewMention toNewMention() {
    return new NewMention(handle, summary);
  }
}
