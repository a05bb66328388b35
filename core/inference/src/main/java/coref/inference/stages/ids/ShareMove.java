package coref.inference.stages.ids;

import coref.dataflow.Channel;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.IdHistory;
import coref.inference.schema.IdHistory.Role;
import coref.inference.schema.IdHistory.Share;

/**
 * Tells an id that so many of the mentions which it named in one period have gone from one entity
 * to another, or have another role now.
 *
 * @param until {@link #NOW} if the id named them in the last snapshot
 */
record ShareMove(long since, long until, Role was, long from, Role is, long to, long mentions) {
  static final long NOW = Long.MAX_VALUE;

  private static final Role[] ROLES = Role.values();

  static final Channel<ShareMove> CHANNEL =
      Channel.of("share_moves", ShareMove::writeTo, ShareMove::read);

  boolean endsNow() {
    return until == NOW;
  }

  Share shareBefore(IdHistory history) {
    int end = endsNow() ? IdHistory.OPEN : history.viewAt(until);
    return new Share(from, history.firstViewFrom(since), Math.max(0, end), was);
  }

  /** A mention that is gone stays where it was, until the rule lets it follow its neighbours. */
  Share shareAfter(IdHistory history) {
    int end = endsNow() ? history.views().size() : history.viewAt(until);
    return new Share(
        is == Role.GONE ? from : to, history.firstViewFrom(since), Math.max(0, end), is);
  }

  ShareMove times(long count) {
    return new ShareMove(since, until, was, from, is, to, count);
  }

  private static ShareMove read(ByteReader in) {
    return new ShareMove(
        in.signed(),
        in.signed(),
        ROLES[in.count()],
        in.signed(),
        ROLES[in.count()],
        in.signed(),
        in.varint());
  }

  @SuppressWarnings("EnumOrdinal") // The message is never stored.
  private void writeTo(ByteWriter out) {
    out.signed(since).signed(until).varint(was.ordinal()).signed(from);
    out.varint(is.ordinal()).signed(to).varint(mentions);
  }
}
