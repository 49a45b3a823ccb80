/** The commands that simulate, drill, check and measure. */
@NullMarked
package hearthcast.lab.cli;

import org.jspecify.annotations.NullMarked;
