/** Runs a scenario in real time on real processes: who runs where, what befalls the servers, and the final check. */
@NullMarked
package hearthcast.lab.drill;

import org.jspecify.annotations.NullMarked;
