/** What is true in a scenario, as a pure function of its file and seed. Drills and the simulator share it, and product code never sees it. */
@NullMarked
package hearthcast.lab.world;

import org.jspecify.annotations.NullMarked;
