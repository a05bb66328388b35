/**
 * The distributor's side of the resident workers: which of them are usable, who runs each shard,
 * and what happens when one fails. Begin with {@link coref.workers.ResidentAttempt}.
 */
package coref.workers;
