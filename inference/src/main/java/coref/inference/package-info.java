/** The sampler, its moves, the hierarchy, placement and rounds. */
package coref.inference;
