/**
 * Work that comes before an epoch now and then: a salvage, an upgrade, a restore, a step of a
 * purge. Each is a {@link MaintenanceTask}, and {@link Maintenance} has their order. The epoch loop
 * knows none of them.
 */
package coref.distributor.maintenance;
