/** Thousands of the product's homes in one process, on real sockets whose traffic is shaped as the scenario's world says. */
@NullMarked
package hearthcast.lab.fleet;

import org.jspecify.annotations.NullMarked;
