/** The storage of {@code coref serve}: one fsynced copy of everything, in one folder. */
package coref.store.local;
