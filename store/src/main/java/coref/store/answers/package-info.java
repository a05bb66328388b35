/**
 * Answers from a snapshot. {@link coref.store.answers.Directory} keeps what queries need at the end
 * of each epoch, {@link coref.store.answers.SnapshotReader} asks the shards on a gateway's behalf,
 * and {@link coref.store.answers.ShardAnswers} replies for one shard. Only {@link
 * coref.store.answers.Scorer} needs the model, at the gateway.
 */
package coref.store.answers;
