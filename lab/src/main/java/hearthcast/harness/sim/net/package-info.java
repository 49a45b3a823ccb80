/** Virtual time, machines and a modelled network on which any core can run. Each machine belongs to one {@link hearthcast.harness.sim.net.Lane}. */
@NullMarked
package hearthcast.harness.sim.net;

import org.jspecify.annotations.NullMarked;
