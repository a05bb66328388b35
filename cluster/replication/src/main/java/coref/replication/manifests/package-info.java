/**
 * The segments of a cluster's manifests, kept in ZooKeeper as the changes from epoch to epoch.
 * Begin with {@link PageIndex}.
 */
package coref.replication.manifests;
