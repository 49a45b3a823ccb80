/** Writes down what clients sent and got back during a run, as evidence for the five promises. */
@NullMarked
package hearthcast.lab.record;

import org.jspecify.annotations.NullMarked;
