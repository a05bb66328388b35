/**
 * Makes the derived tables anew from the record: the mentions, their entity ids and the decisions.
 * {@link Rebuild} serves an upgrade, a restore and a change of sharding, and {@link RecordRepair}
 * first mends a record that has lost segments.
 */
package coref.inference.stages.rebuild;
