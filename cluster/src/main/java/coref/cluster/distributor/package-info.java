/** The distributor's process: its election, and what it does for as long as it leads. */
package coref.cluster.distributor;
