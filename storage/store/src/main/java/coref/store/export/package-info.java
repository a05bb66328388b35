/**
 * A snapshot as a folder of plain files, and its offline verification. {@link ExportVerifier}
 * recomputes the score from the raw mentions, and uses nothing of inference but the hash of an id.
 * See docs/commands.md.
 */
package coref.store.export;
