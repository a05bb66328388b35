/**
 * Super-entities: sets of entities that go to one worker to be sampled together. {@link
 * FormSuperEntitiesStage} forms them along the strongest edges, and gives each entity to exactly
 * one worker, so no locks are needed. {@link SuperEntityWorker} samples them, and sends the results
 * to each entity's home, the shard of its id.
 */
package coref.inference.superentities;
