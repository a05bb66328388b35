package coref.server.gateway.ingest;

import coref.server.gateway.ingest.VersionVector.Stamp;
import coref.store.log.Cut;
import coref.store.snapshot.Manifest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.LongBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * A moment in the log, as a client keeps it.
 *
 * @param certain an epoch that is known to hold all that was acknowledged before
 * @param entriesByStream how far the streams reached that had unpublished entries. It is empty if
 *     that was not noted
 * @param stamp null unless the client has asked for one
 * @param rolledBack whether the disks lack the stamp
 */
record LogBarrier(
    Lineage lineage,
    long certain,
    Map<Long, Long> entriesByStream,
    Stamp stamp,
    boolean rolledBack) {
  /** It has to fit into a URL. */
  private static final int MAX_STREAMS = 100;

  /** Keeps the stamp's place in front of the streams. Every disk has it. */
  private static final Stamp NO_STAMP = new Stamp(0, 0);

  static LogBarrier takenAt(Manifest snapshot, Stamp stamp) {
    return new LogBarrier(Lineage.of(snapshot), snapshot.epoch() + 2, Map.of(), stamp, false);
  }

  /**
   * Notes how far the log reaches, so that an earlier epoch than the certain one can be seen to
   * hold it. The log leaves out what is trimmed, so ask that only of a snapshot read afterwards.
   */
  LogBarrier upTo(Cut log, Cut published) {
    Map<Long, Long> beyond = new HashMap<>();
    log.streams()
        .forEach(
            (id, position) -> {
              if (position.entries() > published.of(id).entries()) {
                beyond.put(id, position.entries());
              }
            });
    return beyond.size() > MAX_STREAMS
        ? this
        : new LogBarrier(lineage, certain, beyond, stamp, rolledBack);
  }

  boolean isInCutOf(Manifest snapshot) {
    return !isLost(snapshot)
        && !entriesByStream.isEmpty()
        && entriesByStream.entrySet().stream()
            .allMatch(it -> snapshot.cut().of(it.getKey()).entries() >= it.getValue());
  }

  boolean isLost(Manifest snapshot) {
    return rolledBack || !lineage.leadsTo(snapshot);
  }

  LogBarrier heldBy(long epoch) {
    return new LogBarrier(lineage, epoch, Map.of(), stamp, rolledBack);
  }

  LogBarrier asRolledBack() {
    return new LogBarrier(lineage, certain, entriesByStream, stamp, true);
  }

  String encode() {
    LongList values = LongArrayList.of(certain);
    if (stamp != null || !entriesByStream.isEmpty()) {
      Stamp written = stamp == null ? NO_STAMP : stamp;
      values.addAll(LongList.of(written.process(), written.count()));
    }
    entriesByStream.forEach((id, entries) -> values.addAll(LongList.of(id, entries)));
    return new Lineage.Token(lineage, LongBuffer.wrap(values.toLongArray())).encode();
  }

  static LogBarrier decode(String text) {
    Lineage.Token token = Lineage.Token.decode(text, "barrier");
    LongBuffer values = token.values();
    long certain = values.get();
    Stamp stamp = values.remaining() < 2 ? NO_STAMP : new Stamp(values.get(), values.get());
    Map<Long, Long> streams = new HashMap<>();
    while (values.remaining() >= 2) {
      streams.put(values.get(), values.get());
    }
    return new LogBarrier(
        token.lineage(), certain, streams, stamp.equals(NO_STAMP) ? null : stamp, false);
  }
}
