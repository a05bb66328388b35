/**
 * A snapshot as a folder of plain files, and its verification, which knows of the model and of
 * nothing in inference but the hash of an id. See docs/verify.md.
 */
package coref.store.export;
