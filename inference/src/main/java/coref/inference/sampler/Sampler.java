package coref.inference.sampler;

import coref.inference.moves.CandidateSampler;
import coref.inference.moves.LocalBlockingIndex;
import coref.inference.moves.MentionMoves;
import coref.inference.moves.MetropolisHastings;
import coref.inference.moves.Move;
import coref.inference.moves.OwnedEntities;
import coref.inference.moves.OwnedEntities.OwnedEntity;
import coref.inference.moves.SplitMergeMoves;
import coref.inference.moves.SubEntityMoves;
import coref.inference.moves.WorkCounter;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Searches for the best partition of the entities that one worker owns: {@link #place} or {@link
 * #anneal} samples at falling temperatures, and {@link #settle} finishes greedily. The result
 * depends only on the entities, the tactics and the seed.
 */
public final class Sampler {
  /** While annealing, the share of proposals that are of sub-entities, and of merges or splits. */
  private static final double GROUP_MOVES = 0.05;

  /**
   * The budget of a greedy finish for each mention. It bounds the worst case, and is rarely met.
   */
  private static final int WORK_PER_MENTION = 400;

  /** In mentions. Sweeps over large sealed parts are dear, and hardly ever move them. */
  private static final int MAX_REHEATED_PART = 4096;

  private final OwnedEntities entities;
  private final SamplerSettings tactics;
  private final WorkCounter effort;
  private final SplittableRandom random;
  private final MetropolisHastings acceptance;
  private final LocalBlockingIndex index;
  private final WorkQueue agenda;
  private final GreedyInitializer placing;
  private final MentionMoves mentions;
  private final SubEntityMoves subEntities;
  private final SplitMergeMoves mergesAndSplits;
  private final Move move = new Move();
  private Observer observer = (made, gained) -> {};
  private long gained;

  /** Sees each move after it was made, with the gain so far. For checks against recomputation. */
  interface Observer {
    void moved(Move move, long gained);
  }

  public Sampler(OwnedEntities entities, SamplerSettings tactics, long seed, WorkCounter effort) {
    this.entities = entities;
    this.tactics = tactics;
    this.effort = effort;
    random = new SplittableRandom(seed);
    acceptance = new MetropolisHastings(random);
    index = new LocalBlockingIndex(entities);
    agenda = new WorkQueue(entities, index);
    CandidateSampler destinations =
        new CandidateSampler(entities, index, random, tactics.informed());
    placing = new GreedyInitializer(entities, destinations, effort);
    mentions = new MentionMoves(entities, destinations, random, effort);
    subEntities = new SubEntityMoves(entities, index, destinations, random, effort);
    mergesAndSplits = new SplitMergeMoves(entities, destinations, random, effort);
  }

  /** New mentions, each alone, in the order for {@link #place}: the most telling first. */
  public static List<UnpackedEntity> lineUp(List<MoveUnit> mentions) {
    long[] order = new long[mentions.size()];
    Arrays.setAll(order, i -> (long) -mentions.get(i).summary().telling() << Integer.SIZE | i);
    Arrays.sort(order);
    List<UnpackedEntity> alone = new ArrayList<>(order.length);
    for (long entry : order) {
      alone.add(UnpackedEntity.of(mentions.get((int) entry)));
    }
    return alone;
  }

  /** Places the mentions that were {@linkplain #lineUp lined up}, and anneals those in doubt. */
  public void place() {
    if (!tactics.informed()) {
      anneal();
      return;
    }
    IntList founders = IntArrayList.of(0);
    IntList doubtful = new IntArrayList();
    for (int part = 1; part < entities.parts(); part++) {
      switch (placing.propose(part, move)) {
        case OBVIOUS -> make();
        case DOUBTFUL -> doubtful.add(part);
        case NONE -> founders.add(part);
      }
    }
    founders.forEach(part -> agenda.formed(entities.entityOf(part)));
    doubtful.forEach(part -> agenda.formed(entities.entityOf(part)));
    for (int left = tactics.sweeps(); left > 0; left--) {
      double temperature = temperature(left);
      doubtful.forEach(part -> visit(part, temperature));
    }
    doubtful.forEach(agenda::arrived);
  }

  /** Visits every part at each of the falling temperatures, and leaves all of them to settle. */
  public void anneal() {
    for (int left = tactics.sweeps(); left > 0; left--) {
      sweep(temperature(left));
    }
    reconsiderAll();
  }

  /** One proposal for each part. Repeated, it visits partitions at exp(score / temperature). */
  public void sweep(double temperature) {
    for (int part = 0; part < entities.parts(); part++) {
      visit(part, temperature);
    }
  }

  /**
   * Makes moves that raise the score, until nothing that changed has one or the budget is spent. If
   * the tactics say so it then anneals, to get past moves that lose on the way to one that gains,
   * and undoes whatever does not end with a higher score.
   */
  public void settle() {
    long size = 0;
    long largest = 0;
    for (int part = 0; part < entities.parts(); part++) {
      size += entities.part(part).size();
      largest = Math.max(largest, entities.part(part).size());
    }
    climb(size);
    if (tactics.reheats() && entities.parts() > 2 && largest <= MAX_REHEATED_PART) {
      PartitionCheckpoint checkpoint = new PartitionCheckpoint(entities);
      for (int left = tactics.sweeps(); left > 0; left--) {
        sweep(temperature(left));
      }
      climb(size);
      gained += checkpoint.undoLosses();
    }
  }

  private void climb(long size) {
    long budget = effort.work() + WORK_PER_MENTION * size;
    while (effort.work() < budget && proposeFromAgenda()) {
      decide(0);
    }
  }

  /** Puts a part on the agenda. */
  public void reconsider(int part) {
    agenda.arrived(part);
  }

  public void reconsiderAll() {
    agenda.doubtEverything();
  }

  /**
   * Tries the moves that an edge between two parts' entities was scored by: their merge, or else
   * the holders of the key going from either to the other. Returns whether one was made.
   */
  public boolean follow(int part, int other, long key) {
    OwnedEntity ours = entities.entityOf(part);
    OwnedEntity theirs = entities.entityOf(other);
    if (ours == theirs || !tactics.subEntities()) {
      return false;
    }
    mergesAndSplits.merge(ours, theirs, move);
    int block = index.blockOf(key);
    return decide(0)
        || (block >= 0 && (sendHolders(block, ours, theirs) || sendHolders(block, theirs, ours)));
  }

  void observe(Observer observer) {
    this.observer = observer;
  }

  private double temperature(int sweepsLeft) {
    return tactics.temperature() * sweepsLeft / tactics.sweeps();
  }

  private void visit(int part, double temperature) {
    if (proposeAtRandom(part, temperature)) {
      decide(temperature);
    }
  }

  private boolean decide(double temperature) {
    if (!acceptance.accepts(move.delta, move.logProposalRatio, temperature)) {
      return false;
    }
    OwnedEntity source = entities.entityOf(move.parts.getInt(0));
    agenda.moved(move, source, make());
    return true;
  }

  /** Makes the move that was proposed, and returns the entity that it led to. */
  private OwnedEntity make() {
    OwnedEntity target = entities.move(move.parts, move.target);
    effort.accept();
    gained += move.delta;
    observer.moved(move, gained);
    return target;
  }

  private boolean proposeAtRandom(int part, double temperature) {
    double kind = temperature > 0 && tactics.subEntities() ? random.nextDouble() : 1;
    if (kind < GROUP_MOVES) {
      return subEntities.proposeAtRandom(part, move);
    }
    if (kind < 2 * GROUP_MOVES) {
      return mergesAndSplits.proposeAtRandom(part, temperature, move);
    }
    return mentions.propose(part, temperature, move);
  }

  /** The cheapest kind of move first, so that the dearer ones meet entities that are tidy. */
  private boolean proposeFromAgenda() {
    while (true) {
      int part = agenda.nextPart();
      OwnedEntity entity;
      if (part >= 0) {
        if (mentions.propose(part, 0, move)) {
          return true;
        }
      } else if ((entity = agenda.nextToMerge()) != null) {
        if (tactics.subEntities() && mergesAndSplits.proposeBestMerge(entity, move)) {
          return true;
        }
      } else if ((entity = agenda.nextToSplit()) != null) {
        if (tactics.subEntities() && proposeParting(entity)) {
          return true;
        }
      } else {
        return false;
      }
    }
  }

  /** Looks for a fault line from one part, which has just come if any has. */
  private boolean proposeParting(OwnedEntity entity) {
    IntList anchors = new IntArrayList(entity.parts);
    anchors.removeIf(part -> !agenda.isUnsure(part));
    if (anchors.isEmpty()) {
      anchors.addAll(entity.parts);
    }
    effort.spend(entity.parts.size() / 16);
    int anchor = anchors.getInt(random.nextInt(anchors.size()));
    return subEntities.proposeBetter(anchor, move) || mergesAndSplits.proposeSplit(anchor, move);
  }

  private boolean sendHolders(int block, OwnedEntity from, OwnedEntity to) {
    return subEntities.proposeBest(subEntities.holders(from, block), List.of(to), move)
        && decide(0);
  }
}
