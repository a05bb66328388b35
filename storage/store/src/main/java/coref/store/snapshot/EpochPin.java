package coref.store.snapshot;

/**
 * Keeps an older snapshot, with all of its families, for as long as the newest manifest lists the
 * pin. It is for the distributor's own jobs, which outlast a restart, and so needs no renewal as
 * {@link EpochLeases} do. A purge retires the snapshot all the same.
 *
 * @param holder names the job
 */
public record EpochPin(String holder, long epoch) {}
