/**
 * Our changes to the internals of BookKeeper. docs/patches.md gives each one's reason, and the test
 * that fails if it stops working.
 */
package coref.replication.patches;
