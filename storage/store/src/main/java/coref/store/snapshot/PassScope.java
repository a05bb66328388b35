package coref.store.snapshot;

import coref.dataflow.KeyRange;
import java.util.List;

/**
 * The work of one pass of an epoch: the mentions whose ids have some keys, and of those about one
 * in {@code every}, chosen by a hash of their id or filing.
 */
public record PassScope(Kind kind, KeyRange keys, long index, long every) {
  /** Which mentions it is a share of, and what is done with them. */
  public enum Kind {
    /** Of the cut, with the optional work: a refit, and the search that was carried over. */
    ORDINARY,
    /** Of the cut, without the optional work. */
    ISOLATED,
    /** Of the cut, quarantined unread because it failed as a whole. */
    SUSPECTED,
    /** One id of the cut, quarantined unread because it failed alone. */
    QUARANTINED,
    /** Of the pending mentions in the quarantine. */
    RETRIED,
    /** One pending mention, which stays since it failed alone. */
    CONFIRMED,
    /** No mentions: the optional work, after passes that left it out. */
    CLOSING,
    /** No mentions, and the optional work is given up. */
    ABANDONING
  }

  public static PassScope of(Kind kind, KeyRange keys) {
    return new PassScope(kind, keys, 0, 1);
  }

  public PassScope as(Kind kind) {
    return new PassScope(kind, keys, index, every);
  }

  public PassScope within(KeyRange keys) {
    return new PassScope(kind, keys, index, every);
  }

  /** Together they hold just what this one does. */
  public List<PassScope> halves() {
    return List.of(
        new PassScope(kind, keys, index, 2 * every),
        new PassScope(kind, keys, index + every, 2 * every));
  }

  /** Whether the other is this one, or a part of it. */
  public boolean contains(PassScope other) {
    return kind == other.kind
        && keys.contains(other.keys)
        && other.every % every == 0
        && other.index % every == index;
  }
}
