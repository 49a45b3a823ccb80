/** Runs a scenario on the product's own cores in virtual time. The same scenario, seed and policy give the same record. */
@NullMarked
package hearthcast.lab.sim;

import org.jspecify.annotations.NullMarked;
