/** Reading a box's small files. */
@NullMarked
package hearthcast.box.files;

import org.jspecify.annotations.NullMarked;
