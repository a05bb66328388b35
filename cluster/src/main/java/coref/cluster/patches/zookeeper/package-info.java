/**
 * Our changes to the insides of ZooKeeper's server. docs/patches.md has each one's reason and test.
 */
package coref.cluster.patches.zookeeper;
