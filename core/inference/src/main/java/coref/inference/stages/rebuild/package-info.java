/**
 * Makes the derived tables anew from the record: the mentions, their entity ids and the decisions.
 * {@link DerivedTableRebuild} serves an upgrade, a restore and a change of sharding, and {@link
 * RecordRepair} first mends a record that has lost segments.
 */
package coref.inference.stages.rebuild;
