/** The command line. */
@NullMarked
package hearthcast.lab.cli;

import org.jspecify.annotations.NullMarked;
