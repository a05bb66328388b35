package coref.inference.stages.decisions;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.model.Decision;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How many decisions stand on the mentions that a chain of "same" joins. One worker judges and
 * samples a chain as a whole, so the gateway refuses to extend a long one. An epoch refuses
 * nothing, since what it reads was acknowledged.
 *
 * @param chain alike for the mentions of one chain
 * @param ends the standing decisions, counted at each of their ends that is in the chain
 */
public record ChainSize(long chain, long ends) {
  /** A chain with more decisions than this takes no further one. */
  public static final int MAX_DECISIONS = 10_000;

  /** Whether these chains of its two mentions are too long for a further decision already. */
  public static boolean isOverLimit(Decision.Kind kind, ChainSize one, ChainSize other) {
    boolean joins = kind == Decision.Kind.SAME && one.chain != other.chain;
    return (joins ? one.ends + other.ends : Math.max(one.ends, other.ends)) > 2 * MAX_DECISIONS;
  }

  /**
   * About the bytes that so many of an entity's mentions bring to the row of their chain. A row of
   * several mentions has each value in a unit, and again in its sum.
   */
  public static long rowShare(long mentions, long ofEntity, long rowBytes) {
    return ofEntity <= 1 ? 2 * rowBytes : rowBytes * Math.min(ofEntity, mentions) / ofEntity;
  }

  /** A mention's row names its chain. Only the row under that name has the count. */
  public static ChainSize of(String mention, RowReader store) {
    long chain = at(DecisionStore.keyOf(mention), store).chain;
    return new ChainSize(chain, at(chain, store).ends);
  }

  private static ChainSize at(long key, RowReader store) {
    byte[] row = store.get(InferenceTables.CHAIN_SIZES, key);
    if (row == null) {
      return new ChainSize(key, 0);
    }
    ByteReader in = new ByteReader(row);
    return new ChainSize(in.fixed64(), in.varint());
  }

  private byte[] toRow() {
    return new ByteWriter().fixed64(chain).varint(ends).toBytes();
  }

  /** For a decision on this mention that is deleted, though its chain is not rechecked. */
  static void removeEnd(String mention, Shard shard) {
    ChainSize size = of(mention, shard);
    if (size.ends > 0) {
      shard.put(
          InferenceTables.CHAIN_SIZES,
          size.chain,
          new ChainSize(size.chain, size.ends - 1).toRow());
    }
  }

  private static Map<String, Integer> numbered(List<String> mentions) {
    Map<String, Integer> numbers = new HashMap<>();
    mentions.forEach(mention -> numbers.put(mention, numbers.size()));
    return numbers;
  }

  /** Joins the mentions, by their indexes, along each "same" among these decisions on pairs. */
  public static UnionFind chains(List<String> mentions, List<Decision> pairs) {
    Map<String, Integer> numbers = numbered(mentions);
    UnionFind chains = new UnionFind(mentions.size());
    for (Decision link : pairs) {
      if (link.kind() == Decision.Kind.SAME && numbers.keySet().containsAll(link.mentions())) {
        chains.union(numbers.get(link.first()), numbers.get(link.second()));
      }
    }
    return chains;
  }

  /** Takes the mentions of whole chains, and all decisions on pairs that stand on them. */
  public static void store(List<String> mentions, List<Decision> standing, Shard shard) {
    Map<String, Integer> numbers = numbered(mentions);
    UnionFind chains = chains(mentions, standing);
    long[] ends = new long[mentions.size()];
    standing.stream()
        .flatMap(decision -> decision.mentions().stream())
        .filter(numbers::containsKey)
        .forEach(mention -> ends[chains.find(numbers.get(mention))]++);
    for (int i = 0; i < mentions.size(); i++) {
      long key = DecisionStore.keyOf(mentions.get(i));
      long chain = DecisionStore.keyOf(mentions.get(chains.find(i)));
      byte[] row = new ChainSize(chain, ends[i]).toRow();
      if (!Arrays.equals(row, shard.get(InferenceTables.CHAIN_SIZES, key))) {
        shard.put(InferenceTables.CHAIN_SIZES, key, row);
      }
    }
  }
}
