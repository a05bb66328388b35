/** The stages that take erased mentions out of a snapshot. See docs/erasure.md. */
package coref.inference.stages.erasure;
