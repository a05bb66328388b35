/**
 * The commands that start and stop the service. {@code serve} is one process, {@code node} is one
 * node of a cluster, and {@code cluster} manages several.
 */
package coref.cli.service;
