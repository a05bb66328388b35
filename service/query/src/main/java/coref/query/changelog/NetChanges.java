package coref.query.changelog;

import coref.dataflow.KeyRange;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.MentionLog;
import coref.inference.schema.ShardLookup;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Adds up the {@link MentionLog} between two epochs, for the lowest handles of a range. */
public final class NetChanges implements MentionLog.EntryVisitor {
  /** In place of an entity: the mention has not changed since, so the snapshot says where it is. */
  private static final long AS_NOW = -2;

  private final NavigableMap<Long, NetChange> changes = new TreeMap<>();
  private final ShardLookup shard;
  private final KeyRange entities;
  private final long to;
  private final int most;
  private long covered;

  private NetChanges(ShardLookup shard, KeyRange entities, long to, int most, long covered) {
    this.entities = entities;
    this.shard = shard;
    this.to = to;
    this.most = most;
    this.covered = covered;
  }

  /**
   * The epochs between which to compare.
   *
   * @param snapshot the one that is read: {@code to} or a later one
   */
  public record Span(long from, long to, long snapshot) {
    public void writeTo(ByteWriter out) {
      out.varint(from).varint(to).varint(snapshot);
    }

    public static Span readFrom(ByteReader in) {
      return new Span(in.varint(), in.varint(), in.varint());
    }
  }

  /** Finds at most so many mentions, which are in these entities or were erased from them. */
  public static NetChanges of(
      ShardLookup shard, KeyRange handles, KeyRange entities, Span span, int most) {
    NetChanges net = new NetChanges(shard, entities, span.to, most, handles.last());
    if (span.from == 0) {
      net.addAll(handles);
    } else if (span.from < span.to) {
      MentionLog.scan(shard.rows(), handles, span.from, span.snapshot, net);
    }
    return net;
  }

  /** Epoch 0 is empty, so all that the snapshot has is new. A first load thus needs no log. */
  private void addAll(KeyRange handles) {
    shard
        .rows()
        .scan(
            shard.tables().assignments(),
            handles.first(),
            handles.last(),
            (handle, row) -> {
              long entity = Assignment.fromRow(row).entity();
              if (entities.contains(entity)) {
                add(new NetChange(handle, EntityIds.NONE, entity, false));
              }
              return handle <= covered;
            });
  }

  @Override
  public void visit(MentionLog.Entry entry) {
    NetChange known = changes.get(entry.handle());
    if (entry.epoch() > to) {
      if (known != null && known.entity() == AS_NOW) {
        add(new NetChange(known.handle(), known.was(), entry.was(), known.replaced()));
      }
    } else if (known == null) {
      add(new NetChange(entry.handle(), entry.was(), AS_NOW, entry.replaced()));
    } else if (entry.replaced()) {
      add(new NetChange(known.handle(), known.was(), AS_NOW, true));
    }
  }

  private void add(NetChange change) {
    changes.put(change.handle(), change);
    if (changes.size() > most) {
      covered = changes.pollLastEntry().getKey() - 1;
    }
  }

  /** The handle up to which it has every change. */
  @Override
  public long lastWanted() {
    return covered;
  }

  /** In the order of their handles, without the mentions that ended as they began. */
  public Iterator<NetChange> iterator() {
    return changes.values().stream()
        .map(this::located)
        .filter(change -> change.was() != change.entity() || change.hasNewBody())
        .filter(it -> entities.contains(it.entity() == EntityIds.NONE ? it.was() : it.entity()))
        .iterator();
  }

  private NetChange located(NetChange change) {
    if (change.entity() != AS_NOW) {
      return change;
    }
    long entity = Assignment.entityOf(shard.assignment(change.handle()));
    return new NetChange(change.handle(), change.was(), entity, change.replaced());
  }
}
