/** Scenario files: the world that a drill or a simulation runs in. Times are in microseconds and rates in bytes a second, before shrinking. */
@NullMarked
package hearthcast.lab.scenario;

import org.jspecify.annotations.NullMarked;
