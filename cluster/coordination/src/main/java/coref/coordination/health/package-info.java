/**
 * Finds the nodes that are alive but would hold everyone up, through a slow link or a hung disk.
 * Each node judges itself, and the leaders go around the few that say so. See
 * journal/slow-is-a-fault.md.
 */
package coref.coordination.health;
