package coref.cli.ingest;

import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
import coref.client.HeldSnapshot;
import coref.client.ParallelTasks;
import coref.client.TableLoad;
import coref.client.removal.SourceSelection;
import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import coref.model.mentions.PartyId;
import it.unimi.dsi.fastutil.longs.LongBigArrayBigList;
import it.unimi.dsi.fastutil.longs.LongBigArrays;
import java.io.Closeable;
import java.io.IOException;

/**
 * Withdraws the mentions of a source that a load lacks. It {@linkplain #begin begins} by fixing the
 * one snapshot that it judges by, hears all of the load, then {@linkplain #plan plans} before
 * anything is sent, and {@linkplain #withdraw withdraws} after everything is. See
 * journal/replacing-a-source.md.
 */
final class SourceReplacement implements InputObserver, Closeable {
  /** What a replacement judges by: the mentions of an epoch that came before a ticket. */
  record Plan(long epoch, long before) {
    static Plan parse(String note) {
      int dot = note.indexOf('.');
      return new Plan(
          Long.parseLong(note.substring(0, dot)), Long.parseLong(note.substring(dot + 1)));
    }

    String toNote() {
      return epoch + "." + before;
    }
  }

  private final String source;
  private final boolean mayWithdrawMost;

  /** Hashes of the load's ids, and of its filings whose parties the service numbers. */
  private final LongBigArrayBigList kept = new LongBigArrayBigList();

  private final ParallelTasks beginning = new ParallelTasks(1);

  private long plannedByOther;
  private volatile long before;

  /** Null until it is fixed. */
  private volatile HeldSnapshot snapshot;

  /** Null until it has planned. */
  private SourceSelection lacking;

  SourceReplacement(String source, boolean mayWithdrawMost) {
    this.source = source;
    this.mayWithdrawMost = mayWithdrawMost;
  }

  /**
   * Fences out earlier replacements, and then takes a snapshot with all that they and others have
   * stored. The snapshot may hold what others have added since, which the listing leaves out.
   *
   * @param id what the parts have in common, or null if this is the only one
   */
  void begin(TableLoad load, String id, CorefClient client, EpochFailureMonitor failures)
      throws IOException, InterruptedException {
    beginning.start(
        () -> {
          before = load.beginListing(source, id);
          snapshot = HeldSnapshot.ofAllAcknowledged(client, failures);
        });
  }

  /** Takes the snapshot by which another part has planned, in case that one dies. */
  void join(TableLoad load, String id, CorefClient client, Plan plan)
      throws IOException, InterruptedException {
    load.beginReplacing(source, id);
    plannedByOther = plan.epoch;
    before = plan.before;
    try {
      snapshot = new HeldSnapshot(client, Long.toString(plannedByOther));
    } catch (IOException retired) {
      // That part may have finished long ago. If this one has to plan, it asks again.
    }
  }

  @Override
  public void mention(Mention mention) {
    kept.add(
        PartyId.ofUnnumbered(mention)
            .map(SourceReplacement::hashOfFiling)
            .orElseGet(() -> Hashes.of(mention.id())));
  }

  private static long hashOfFiling(PartyId party) {
    return Hashes.of(Hashes.of(party.filing()), 1);
  }

  boolean isPlanned() {
    return lacking != null;
  }

  Plan plan(CorefClient client) throws IOException, InterruptedException {
    beginning.awaitAll();
    if (snapshot == null) {
      snapshot = new HeldSnapshot(client, Long.toString(plannedByOther));
    }
    LongBigArrays.radixSort(kept.elements(), 0, kept.size64());
    lacking = SourceSelection.of(source, before, id -> !isKept(id), client, snapshot);
    snapshot.close();
    if (2 * lacking.size() > lacking.ofSource() && !mayWithdrawMost) {
      throw new BadInputException(
          "--replace would withdraw %d of the %d mentions of %s. Check that the files are whole and have the same ids as before, or pass --yes"
              .formatted(lacking.size(), lacking.ofSource(), source));
    }
    return new Plan(snapshot.epoch(), before);
  }

  /** Which parties a numbered filing keeps is for its revisions to say. */
  private boolean isKept(String id) {
    return has(Hashes.of(id)) || PartyId.parse(id).filter(it -> has(hashOfFiling(it))).isPresent();
  }

  private boolean has(long hash) {
    return LongBigArrays.binarySearch(kept.elements(), 0, kept.size64(), hash) >= 0;
  }

  /** Returns what to tell the user. */
  String withdraw(TableLoad load) throws IOException, InterruptedException {
    lacking.withdraw(load);
    return "%d other mentions of %s withdrawn.".formatted(lacking.size(), source);
  }

  @Override
  public void close() throws IOException {
    beginning.close();
    if (snapshot != null) {
      snapshot.close();
    }
    if (lacking != null) {
      lacking.close();
    }
  }
}
