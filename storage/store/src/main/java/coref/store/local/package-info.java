/**
 * The storage of {@code coref serve}. {@link LocalStorage} keeps one fsynced copy of everything, in
 * one folder.
 */
package coref.store.local;
