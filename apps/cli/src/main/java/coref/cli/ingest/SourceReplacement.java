package coref.cli.ingest;

import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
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
 * Withdraws the mentions of a source that a load lacks. It hears all of the load, then {@linkplain
 * #plan plans} before anything is sent, and {@linkplain #withdraw withdraws} after everything is.
 * See journal/replacing-a-source.md.
 */
final class SourceReplacement implements InputObserver, Closeable {
  private final String source;
  private final boolean mayWithdrawMost;

  /** Hashes of the load's ids, and of its filings whose parties the service numbers. */
  private final LongBigArrayBigList kept = new LongBigArrayBigList();

  /** Null until it has planned. */
  private SourceSelection lacking;

  SourceReplacement(String source, boolean mayWithdrawMost) {
    this.source = source;
    this.mayWithdrawMost = mayWithdrawMost;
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

  void plan(CorefClient client, EpochFailureMonitor failures)
      throws IOException, InterruptedException {
    LongBigArrays.radixSort(kept.elements(), 0, kept.size64());
    lacking = SourceSelection.of(source, id -> !isKept(id), client, failures);
    if (2 * lacking.size() > lacking.ofSource() && !mayWithdrawMost) {
      throw new BadInputException(
          "--replace would withdraw %d of the %d mentions of %s. Check that the files are whole and have the same ids as before, or pass --yes"
              .formatted(lacking.size(), lacking.ofSource(), source));
    }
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
    lacking.withdraw(load.number());
    return "%d other mentions of %s withdrawn.".formatted(lacking.size(), source);
  }

  @Override
  public void close() throws IOException {
    if (lacking != null) {
      lacking.close();
    }
  }
}
