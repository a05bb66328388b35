/**
 * What the distributor does when it cannot build on the newest snapshot as it is. {@link
 * SnapshotRebuilder} makes the derived tables anew after an upgrade, {@link Restorer} fills an
 * empty service from an export, and {@link Salvager} goes on without data that has lost every
 * replica.
 */
package coref.distributor.rebuild;
