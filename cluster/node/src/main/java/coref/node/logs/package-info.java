/** How a node's processes write their logs. {@code log4j2.properties} names this package. */
package coref.node.logs;
