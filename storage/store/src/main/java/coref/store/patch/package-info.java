/** A row as the changes to its older version. */
package coref.store.patch;
