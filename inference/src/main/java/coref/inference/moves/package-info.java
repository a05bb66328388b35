/**
 * The proposals of the sampler: moving a mention ({@link MentionMoves}) or a sub-entity ({@link
 * SubEntityMoves}), and merging or splitting entities ({@link MergesAndSplits}). Each is scored
 * exactly on the {@link OwnedEntities} of one worker, and {@link Acceptance} accepts or rejects it.
 */
package coref.inference.moves;
