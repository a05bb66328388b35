/**
 * The first phase of an epoch, which stores the new mentions. {@link ReadMentionsStage} sends each
 * to the shard of its id, and {@link AdmitMentionsStage} drops repeats and settles revisions and
 * conflicts.
 */
package coref.inference.stages.admission;
