/** A home's side of health: it notes which servers serve it and which fail it, and puts that into words. */
@NullMarked
package hearthcast.client.health;

import org.jspecify.annotations.NullMarked;
