/** The program that holds every command. */
@NullMarked
package hearthcast.app.cli;

import org.jspecify.annotations.NullMarked;
