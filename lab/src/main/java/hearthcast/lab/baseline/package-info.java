/** The usual designs, for the simulator to compare with: trackers hand out lists of peers, and nothing is leased. */
@NullMarked
package hearthcast.lab.baseline;

import org.jspecify.annotations.NullMarked;
