/** Works out what the people in a home see, from what their players ask and say. */
@NullMarked
package hearthcast.box.viewing;

import org.jspecify.annotations.NullMarked;
