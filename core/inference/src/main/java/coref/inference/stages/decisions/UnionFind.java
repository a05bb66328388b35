package coref.inference.stages.decisions;

import java.util.stream.IntStream;

/** Disjoint sets of the numbers below a size. */
public final class UnionFind {
  private final int[] parents;

  public UnionFind(int size) {
    parents = IntStream.range(0, size).toArray();
  }

  /** The member that stands for the set. */
  public int find(int member) {
    while (parents[member] != member) {
      parents[member] = parents[parents[member]];
      member = parents[member];
    }
    return member;
  }

  /** The second one's root stands for both. */
  public void union(int member, int other) {
    parents[find(member)] = find(other);
  }
}
