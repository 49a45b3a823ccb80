/** Searches random worlds for those in which viewers get less than the world could give. */
@NullMarked
package hearthcast.lab.search;

import org.jspecify.annotations.NullMarked;
