package coref.dataflow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Workers on a thread pool, with their rows in memory. Shards share nothing but packets. */
public final class InMemoryWorkers implements BatchWorkers, AutoCloseable {
  private final Sharding sharding;
  private final ExecutorService pool;
  private final StageOrder order = new StageOrder();
  private final List<InMemoryShard> shards = new ArrayList<>();

  public InMemoryWorkers(int shards, int threads) {
    this.sharding = new Sharding(shards);
    this.pool = Executors.newFixedThreadPool(Math.min(shards, threads));
    for (int index = 0; index < shards; index++) {
      this.shards.add(new InMemoryShard(index, sharding));
    }
  }

  @Override
  public Sharding sharding() {
    return sharding;
  }

  @Override
  public Counters run(Stage stage) {
    order.advanceTo(stage);
    List<Callable<Counters>> tasks = new ArrayList<>();
    shards.forEach(shard -> tasks.add(() -> shard.run(stage)));
    Counters total = new Counters();
    try {
      for (Future<Counters> task : pool.invokeAll(tasks)) {
        total.add(task.get());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted during " + stage.name(), e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) e.getCause();
    }
    for (InMemoryShard shard : shards) {
      shard.sent.forEach(packet -> shards.get(packet.to()).received.add(packet));
      shard.sent = List.of();
    }
    return total;
  }

  /** One shard's rows, to read between stages. */
  public RowReader rows(int shard) {
    return shards.get(shard);
  }

  @Override
  public void endEpoch() {
    run(new EndEpochStage());
  }

  /** As a stage, it fails if the epoch's last one has left mail. */
  private record EndEpochStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ((InMemoryShard) shard).scratch.forEach(shard::clear);
    }
  }

  @Override
  public void close() {
    pool.shutdownNow();
  }

  private static final class InMemoryShard implements Shard {
    private final int index;
    private final Sharding sharding;
    private final List<PackedRows> tables =
        new ArrayList<>(Collections.nCopies(Table.MAX_TABLES, null));
    private final Set<Table> scratch = new HashSet<>();
    private final List<Packet> received = new ArrayList<>();
    private List<Packet> sent = List.of();

    InMemoryShard(int index, Sharding sharding) {
      this.index = index;
      this.sharding = sharding;
    }

    Counters run(Stage stage) {
      Exchange exchange = new Exchange(index, sharding, received, new MemoryBudget());
      received.clear();
      Counters counters = new Counters();
      sent = exchange.run(stage, this, counters);
      return counters;
    }

    @Override
    public int index() {
      return index;
    }

    @Override
    public Sharding sharding() {
      return sharding;
    }

    @Override
    public byte[] get(Table table, long key) {
      PackedRows rows = tables.get(table.id());
      return rows == null ? null : rows.get(key);
    }

    @Override
    public void scan(Table table, long first, long last, Visitor visitor) {
      PackedRows rows = tables.get(table.id());
      if (rows != null) {
        rows.scan(first, last, visitor);
      }
    }

    @Override
    public void put(Table table, long key, byte[] row) {
      if (key < 0 || sharding.shardOf(key) != index) {
        throw new IllegalArgumentException(
            "key " + key + " of " + table.name() + " does not belong on shard " + index);
      }
      if (tables.get(table.id()) == null) {
        tables.set(table.id(), new PackedRows());
        if (table.kind() == Table.Kind.SCRATCH) {
          scratch.add(table);
        }
      }
      tables.get(table.id()).put(key, row);
    }

    @Override
    public void delete(Table table, long key) {
      if (tables.get(table.id()) != null) {
        tables.get(table.id()).delete(key);
      }
    }

    @Override
    public void clear(Table table) {
      tables.set(table.id(), null);
    }
  }
}
