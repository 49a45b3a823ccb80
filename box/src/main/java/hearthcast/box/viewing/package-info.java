/** Works out starts and stalls from what players ask for, are given, and say. */
@NullMarked
package hearthcast.box.viewing;

import org.jspecify.annotations.NullMarked;
