/** Homes that cheat for pay in the simulator, and what they gain by it. */
@NullMarked
package hearthcast.lab.collusion;

import org.jspecify.annotations.NullMarked;
