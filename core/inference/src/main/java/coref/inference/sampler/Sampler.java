package coref.inference.sampler;

import coref.common.ThreadPools;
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
import coref.inference.schema.EntityIds;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Searches for the best partition of the entities that one worker owns, by simulated annealing.
 * {@link #initialize} or {@link #anneal} makes Metropolis-Hastings moves at falling temperatures,
 * and {@link #finishGreedily} then makes only moves that gain. The result depends only on the
 * entities, the settings and the seed.
 */
public final class Sampler {
  /** While annealing, the share of proposals that are of sub-entities, and of merges or splits. */
  private static final double GROUP_MOVES = 0.05;

  /**
   * The budget of a greedy finish for each mention. It bounds the worst case, and is rarely met.
   */
  private static final int WORK_PER_MENTION = 400;

  /**
   * The budget of {@link #tryEdgeMoves} for sub-entities, for each unit. Such a move costs the size
   * of the sub-entity, so trying it for every edge of a large entity would take quadratic time.
   */
  private static final int EDGE_WORK_PER_UNIT = 64;

  /** That budget's minimum, which entities of an ordinary size do not use up. */
  private static final int MIN_EDGE_WORK = 1 << 14;

  /** In mentions. Sweeps over large collapsed units are expensive, and hardly ever move them. */
  private static final int MAX_REHEATED_UNIT = 4096;

  private static final int MAX_FOLLOWED_UNITS = 64;
  private static final int MAX_REFUSED = 64;

  private final OwnedEntities entities;
  private final SamplerSettings samplerSettings;
  private final WorkCounter work;
  private final SplittableRandom random;
  private final MetropolisHastings acceptance;
  private final LocalBlockingIndex index;
  private final WorkQueue queue;
  private final GreedyInitializer initializer;
  private final MentionMoves mentions;
  private final SubEntityMoves subEntities;
  private final SplitMergeMoves splitMerge;
  private final Move move = new Move();

  /** Hashes of the moves by a key that were tried since the last move. Many keys give the same. */
  private final IntList refused = new IntArrayList(0);

  private Observer observer = (made, gained) -> {};
  private long gained;
  private long edgeWorkLeft;

  /** Sees each move after it was made, with the gain so far. For checks against recomputation. */
  interface Observer {
    void moved(Move move, long gained);
  }

  public Sampler(
      OwnedEntities entities, SamplerSettings samplerSettings, long seed, WorkCounter work) {
    this.entities = entities;
    this.samplerSettings = samplerSettings;
    this.work = work;
    edgeWorkLeft = MIN_EDGE_WORK + (long) EDGE_WORK_PER_UNIT * entities.units();
    random = new SplittableRandom(seed);
    acceptance = new MetropolisHastings(random);
    index = new LocalBlockingIndex(entities);
    queue = new WorkQueue(entities, index);
    CandidateSampler candidates =
        new CandidateSampler(entities, index, random, samplerSettings.informed());
    initializer = new GreedyInitializer(entities, candidates, work);
    mentions = new MentionMoves(entities, candidates, random, work);
    subEntities = new SubEntityMoves(entities, index, candidates, random, work);
    splitMerge = new SplitMergeMoves(entities, candidates, random, work);
  }

  /**
   * New mentions, each alone, in the order for {@link #initialize}: those with the most evidence
   * first.
   */
  public static List<UnpackedEntity> initializationOrder(List<MoveUnit> mentions) {
    long[] order = new long[mentions.size()];
    Arrays.setAll(
        order, i -> (long) -mentions.get(i).summary().distinctiveness() << Integer.SIZE | i);
    Arrays.sort(order);
    List<UnpackedEntity> alone = new ArrayList<>(order.length);
    for (long entry : order) {
      alone.add(UnpackedEntity.of(mentions.get((int) entry)));
    }
    return alone;
  }

  /**
   * Assigns the mentions greedily, in {@linkplain #initializationOrder order}, and anneals those
   * without a clear choice.
   */
  public void initialize() {
    if (!samplerSettings.informed()) {
      anneal();
      return;
    }
    IntList founders = IntArrayList.of(0);
    IntList doubtful = new IntArrayList();
    for (int unit = 1; unit < entities.units(); unit++) {
      switch (initializer.propose(unit, move)) {
        case CLEAR -> apply();
        case AMBIGUOUS -> doubtful.add(unit);
        case NONE -> founders.add(unit);
      }
    }
    founders.forEach(unit -> queue.onFormed(entities.entityOf(unit)));
    doubtful.forEach(unit -> queue.onFormed(entities.entityOf(unit)));
    for (int left = samplerSettings.sweeps(); left > 0; left--) {
      double temperature = temperature(left);
      doubtful.forEach(unit -> visit(unit, temperature));
    }
    doubtful.forEach(queue::onAdded);
  }

  /**
   * Visits every unit at each of the falling temperatures, and queues all for the greedy finish.
   */
  public void anneal() {
    for (int left = samplerSettings.sweeps(); left > 0; left--) {
      sweep(temperature(left));
    }
    enqueueAll();
  }

  /**
   * One proposal for each unit. Its stationary distribution is proportional to exp(score /
   * temperature).
   */
  public void sweep(double temperature) {
    for (int unit = 0; unit < entities.units(); unit++) {
      visit(unit, temperature);
    }
  }

  /**
   * Makes moves that raise the score, until the work queue is empty or the budget is spent. If the
   * settings say so it then anneals once more, to escape a local optimum, and undoes whatever does
   * not end with a higher score.
   */
  public void finishGreedily() {
    long size = 0;
    long largest = 0;
    for (int unit = 0; unit < entities.units(); unit++) {
      size += entities.unit(unit).size();
      largest = Math.max(largest, entities.unit(unit).size());
    }
    hillClimb(size);
    if (samplerSettings.reheats() && entities.units() > 2 && largest <= MAX_REHEATED_UNIT) {
      PartitionCheckpoint checkpoint = new PartitionCheckpoint(entities);
      for (int left = samplerSettings.sweeps(); left > 0; left--) {
        sweep(temperature(left));
      }
      hillClimb(size);
      gained += checkpoint.revertLosses();
    }
  }

  private void hillClimb(long size) {
    long budget = work.work() + WORK_PER_MENTION * size;
    while (work.work() < budget && proposeFromQueue()) {
      ThreadPools.checkInterrupted();
      int unit = move.units.getInt(0);
      OwnedEntity source = entities.entityOf(unit);
      if (acceptOrReject(0) && entities.unit(unit).entity() != EntityIds.NONE) {
        moveFollowers(unit, source);
      }
    }
  }

  /**
   * Has an old unit that just left an entity take along those that share a key with it. Once both
   * sides hold their values, none of them would gain by following alone.
   */
  private void moveFollowers(int unit, OwnedEntity source) {
    for (int block : index.blocksOf(unit)) {
      if (!samplerSettings.subEntities()
          || source.units.size() > MAX_FOLLOWED_UNITS
          || moveUnitsWithKey(block, source, entities.entityOf(unit))) {
        return;
      }
    }
  }

  /** Adds a unit to the work queue. */
  public void enqueue(int unit) {
    queue.onAdded(unit);
  }

  public void enqueueAll() {
    queue.enqueueAll();
  }

  /**
   * Tries the moves by which an edge between two units' entities was scored: their merge, or else
   * moving the units with one of the keys from either to the other. Returns whether a move was
   * made.
   */
  public boolean tryEdgeMoves(int unit, int other, long... keys) {
    OwnedEntity ours = entities.entityOf(unit);
    OwnedEntity theirs = entities.entityOf(other);
    if (ours == theirs || !samplerSettings.subEntities()) {
      return false;
    }
    splitMerge.merge(ours, theirs, move);
    if (acceptOrReject(0)) {
      return true;
    }
    for (int i = 0; i < keys.length && edgeWorkLeft > 0; i++) {
      int block = index.blockOf(keys[i]);
      long before = work.work();
      boolean moved =
          block >= 0
              && (moveUnitsWithKey(block, ours, theirs) || moveUnitsWithKey(block, theirs, ours));
      edgeWorkLeft -= work.work() - before;
      if (moved) {
        return true;
      }
    }
    return false;
  }

  /** Moves some of one entity's units to that of another unit, or to a new one, if that gains. */
  public void tryMove(IntList units, int other) {
    if (subEntities.proposeBest(units, List.of(entities.entityOf(other)), move)) {
      acceptOrReject(0);
    }
  }

  void observe(Observer observer) {
    this.observer = observer;
  }

  private double temperature(int sweepsLeft) {
    return samplerSettings.temperature() * sweepsLeft / samplerSettings.sweeps();
  }

  private void visit(int unit, double temperature) {
    if (proposeAtRandom(unit, temperature)) {
      acceptOrReject(temperature);
    }
  }

  private boolean acceptOrReject(double temperature) {
    if (!acceptance.accepts(move.delta, move.logProposalRatio, temperature)
        || entities.breaksDecision(move)) {
      return false;
    }
    OwnedEntity source = entities.entityOf(move.units.getInt(0));
    queue.onMoved(move, source, apply());
    return true;
  }

  /** Makes the move that was proposed, and returns the entity that it led to. */
  private OwnedEntity apply() {
    OwnedEntity target = entities.move(move.units, move.target);
    refused.clear();
    work.countAccepted();
    gained += move.delta;
    observer.moved(move, gained);
    return target;
  }

  private boolean proposeAtRandom(int unit, double temperature) {
    double kind = temperature > 0 && samplerSettings.subEntities() ? random.nextDouble() : 1;
    if (kind < GROUP_MOVES) {
      return subEntities.proposeAtRandom(unit, move);
    }
    if (kind < 2 * GROUP_MOVES) {
      return splitMerge.proposeAtRandom(unit, temperature, move);
    }
    return mentions.propose(unit, temperature, move);
  }

  /**
   * Tries the cheapest kind of move first, so that the expensive ones start from a local optimum.
   */
  private boolean proposeFromQueue() {
    while (true) {
      int unit = queue.nextUnit();
      OwnedEntity entity;
      if (unit >= 0) {
        if (mentions.propose(unit, 0, move)) {
          return true;
        }
      } else if ((entity = queue.nextToMerge()) != null) {
        if (samplerSettings.subEntities() && splitMerge.proposeBestMerge(entity, move)) {
          return true;
        }
      } else if ((entity = queue.nextToSplit()) != null) {
        if (samplerSettings.subEntities() && proposeSplit(entity)) {
          return true;
        }
      } else {
        return false;
      }
    }
  }

  /** Proposes a split that is anchored at one unit, preferring a unit that has just joined. */
  private boolean proposeSplit(OwnedEntity entity) {
    IntList anchors = new IntArrayList(entity.units);
    anchors.removeIf(unit -> !queue.isNewlyPlaced(unit));
    if (anchors.isEmpty()) {
      anchors.addAll(entity.units);
    }
    work.addWork(entity.units.size() / 16);
    int anchor = anchors.getInt(random.nextInt(anchors.size()));
    return subEntities.proposeBetter(anchor, move) || splitMerge.proposeSplit(anchor, move);
  }

  private boolean moveUnitsWithKey(int block, OwnedEntity from, OwnedEntity to) {
    IntList units = subEntities.unitsInBlock(from, block);
    if (units.isEmpty() || units.size() == from.units.size()) {
      return false;
    }
    int trial = 31 * units.hashCode() + (to.units.isEmpty() ? -1 : to.units.getInt(0));
    if (refused.contains(trial)) {
      return false;
    }
    if (refused.size() < MAX_REFUSED) {
      refused.add(trial);
    }
    return subEntities.proposeBest(units, List.of(to), move) && acceptOrReject(0);
  }
}
