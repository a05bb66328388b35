/**
 * Our changes to the internals of ZooKeeper's server. docs/patches.md gives each one's reason, and
 * the test that fails if it stops working.
 */
package coref.coordination.patches;
