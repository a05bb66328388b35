/**
 * The proposals of the sampler: moving a mention ({@link MentionMoves}) or a sub-entity ({@link
 * SubEntityMoves}), and merging or splitting entities ({@link SplitMergeMoves}). Each is scored
 * exactly on the {@link OwnedEntities} of one worker, and {@link MetropolisHastings} accepts or
 * rejects it.
 */
package coref.inference.moves;
