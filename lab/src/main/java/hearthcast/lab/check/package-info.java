/** Holds a record against the five promises. The rules are written once, and are fed either from files or as a run goes. */
@NullMarked
package hearthcast.lab.check;

import org.jspecify.annotations.NullMarked;
