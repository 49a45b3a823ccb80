/** Hearthcast schedules video delivery from home boxes. */
@NullMarked
package hearthcast;

import org.jspecify.annotations.NullMarked;
