/** The box command, and the program that holds only it. */
@NullMarked
package hearthcast.box.cli;

import org.jspecify.annotations.NullMarked;
