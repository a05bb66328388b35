package coref.replication.replicas.store;

import static coref.config.NodeConfig.REPLICATION_FACTOR;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import coref.config.NodeConfig;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.patches.BlobFiles;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.DerivedCopies;
import coref.replication.replicas.ReplicaPlan;
import coref.store.BlobStore;
import coref.store.SegmentCatalogue;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Each blob is a plain file on three nodes, or as many as the plan says if it is derived. Segments
 * are known from the manifests alone, and the other blobs from the {@link BlobRegistry}. Those that
 * a {@link LedgerMigration} has yet to register are read from their ledgers.
 */
public final class ReplicaBlobStore implements BlobStore {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaBlobStore.class);

  private final NodeConfig node;
  private final ReplicaStore store;
  private final BlobRegistry registry;
  private final LedgerBlobs ledgers;

  ReplicaBlobStore(
      NodeConfig node, ReplicaStore store, BlobRegistry registry, LedgerBlobs ledgers) {
    this.node = node;
    this.store = store;
    this.registry = registry;
    this.ledgers = ledgers;
  }

  @Override
  public int replicationFactor() {
    return REPLICATION_FACTOR;
  }

  @Override
  public boolean keepsRebuildReserve() {
    return node.keepsRebuildReserve();
  }

  @Override
  public int copiesOf(TableFamily family) {
    return store.derivedCopies().keptOf(family);
  }

  @Override
  public int spareCopies() {
    return node.derivedCopies().isPresent()
        ? 0
        : store.derivedCopies().kept() - DerivedCopies.TWO.kept();
  }

  @Override
  public void borrowSpareCopies() {
    store.leader().ifPresent(ReplicaLeader::borrowThirdCopies);
  }

  @Override
  public Closeable writeDerivedOnce(long epoch) {
    return store.leader().orElseThrow().writeDerivedOnce(epoch);
  }

  @Override
  public Optional<Path> folderOnThisNode() {
    return Optional.of(BlobFiles.folder(node));
  }

  @Override
  public void reportCorrupt(long id, FileCheck check) {
    try {
      BlobFiles.requestCheck(node, id);
    } catch (IOException e) {
      LOG.warn("Blob {} will not be checked until the next scrub: {}", id, e.toString());
    }
  }

  @Override
  public SegmentCatalogue catalogue() {
    return store
        .leader()
        .<SegmentCatalogue>map(ReplicaLeader::coordinator)
        .orElse(SegmentCatalogue.UNUSED);
  }

  @Override
  public StoredSegment putSegment(
      Path file, int checksum, long epoch, int shard, TableFamily family, long firstKey)
      throws IOException {
    ReplicaPlan plan = store.plan();
    BlobFile segment = new BlobFile(store.newId(epoch), Files.size(file), checksum);
    return new StoredSegment(
        segment.id(), store.client().store(segment, file, plan, plan.shardOf(firstKey), family));
  }

  @Override
  public long put(Path file, long epoch) throws IOException {
    ReplicaPlan plan = store.plan();
    long id = store.newId(epoch);
    while (!registry.begin(id)) {
      id = store.newId(epoch);
    }
    RegisteredBlob blob = RegisteredBlob.of(id, file);
    var unusedSubstitutes =
        store.client().store(blob.file(), file, plan, plan.homeOf(id), TableFamily.RECORD);
    registry.complete(blob);
    return id;
  }

  @Override
  public void fetch(Segment segment, Path file) throws IOException {
    store.client().fetchSegment(segment, store.plan(), file);
  }

  @Override
  public void fetch(long id, Path file) throws IOException {
    Optional<RegisteredBlob> blob = registry.find(id);
    if (blob.isEmpty() && store.mayHaveLedgers()) {
      try {
        ledgers.fetch(id, file);
        return;
      } catch (IOException e) {
        blob = Optional.of(registry.find(id).orElseThrow(() -> e)); // It has just been migrated.
      }
    }
    if (blob.isEmpty()) {
      throw new IOException("There is no blob " + id);
    }
    store.client().fetchBlob(blob.get().file(), store.plan(), file);
  }

  @Override
  public void readSurvivors(Segment segment, Predicate<String> isGone, PartConsumer parts)
      throws IOException {
    readSurvivors(new RegisteredBlob(BlobFile.of(segment), List.of()), isGone, parts);
  }

  /** A segment that is named by its id alone cannot be checked, so each copy counts as damaged. */
  @Override
  public void readSurvivors(long id, Predicate<String> isGone, PartConsumer parts)
      throws IOException {
    if (!store.stillLedgers(Set.of(id)).isEmpty()) {
      ledgers.readSurvivors(id, isGone, parts);
      if (registry.find(id).isPresent()) {
        throw new IOException("Blob %d was migrated while it was read".formatted(id));
      }
      return;
    }
    RegisteredBlob unknown = new RegisteredBlob(new BlobFile(id, 0, /* checksum= */ -1), List.of());
    readSurvivors(registry.find(id).orElse(unknown), isGone, parts);
  }

  private void readSurvivors(RegisteredBlob blob, Predicate<String> isGone, PartConsumer parts)
      throws IOException {
    new SurvivorReader(store.client().network(), blob, parts).read(store.disks(), isGone);
  }

  @Override
  public boolean hasAll(List<List<Segment>> stacks) throws IOException {
    for (List<Segment> stack : stacks) {
      if (!store.client().hasAll(stack, store.plan())) {
        return false;
      }
    }
    return true;
  }

  /** One that may still be a ledger counts as present. */
  @Override
  public boolean has(long id) throws IOException {
    ReplicaPlan plan = store.plan();
    return !store.stillLedgers(Set.of(id)).isEmpty()
        || store.client().hasAll(List.of(id), plan.homeOf(id), plan);
  }

  @Override
  public List<ListedBlob> list() throws IOException {
    // Ledgers come first here, since a migration registers a blob before it deletes the ledger.
    return union(store.mayHaveLedgers() ? ledgers.list() : List.of(), registry.list());
  }

  @Override
  public List<ListedBlob> listStaged(long kind) throws IOException {
    return union(store.mayHaveLedgers() ? ledgers.listFew() : List.of(), registry.listFew())
        .stream()
        .filter(blob -> blob.epoch() == kind)
        .toList();
  }

  private static List<ListedBlob> union(List<Long> ledgers, List<Long> registered) {
    LongOpenHashSet ids = new LongOpenHashSet(registered);
    ids.addAll(ledgers);
    return Lists.transform(
        Longs.asList(ids.toLongArray()), id -> new ListedBlob(id, LedgerIds.epochOf(id)));
  }

  @Override
  public void delete(long id) throws IOException {
    deleteAll(List.of(id));
  }

  /** A published segment is deleted only by leaving the {@link #catalogue}. */
  @Override
  public void deleteAll(List<Long> ids) throws IOException {
    if (ids.isEmpty()) {
      return;
    }
    if (store.mayHaveLedgers()) {
      ledgers.deleteAll(ids);
    }
    registry.delete(ids);
    Optional<ReplicaLeader> leader = store.leader();
    if (leader.isPresent()) {
      leader.get().coordinator().discard(ids);
    }
  }
}
