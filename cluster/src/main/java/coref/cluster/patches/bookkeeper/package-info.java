/** Our changes to the insides of BookKeeper. docs/patches.md has each one's reason and test. */
package coref.cluster.patches.bookkeeper;
