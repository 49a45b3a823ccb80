/** Virtual time, machines and a modelled network on which any core can run. Each machine belongs to one {@link hearthcast.lab.sim.net.Lane}. */
@NullMarked
package hearthcast.lab.sim.net;

import org.jspecify.annotations.NullMarked;
