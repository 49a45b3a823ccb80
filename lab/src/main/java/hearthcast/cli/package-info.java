/** The command line. */
@NullMarked
package hearthcast.cli;

import org.jspecify.annotations.NullMarked;
